package io.fenceq.store.postgres;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.net.InetAddresses;
import java.net.URLDecoder;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.postgresql.Driver;
import org.postgresql.PGProperty;

/**
 * A JDBC URL whose parameters, which may include passwords, never appear in a message. The driver logs a URL that it
 * cannot parse, so it receives the parameters separately.
 */
public final class DatabaseUrl {
    /** The only parameter that is fenceq's own. */
    static final String ACCEPT_ASYNCHRONOUS_STANDBYS = "acceptAsynchronousStandbys";

    private static final String HOST = "([\\w.-]+|\\[[\\p{XDigit}:.]+])(:\\d{1,5})?";
    private static final Pattern LOCATION_PATTERN =
            Pattern.compile("jdbc:postgresql://" + HOST + "(," + HOST + ")*/[\\w.%$-]*");
    private static final Map<String, String> DEFAULT_PARAMETERS =
            Map.of("connectTimeout", "2", "socketTimeout", "10", "tcpKeepAlive", "true", "ApplicationName", "fenceq");
    /**
     * The driver would find the primary by the parameters of the login, which a pooler keeps beyond a promotion. The detail of
     * a server error can quote a row. Prepared statements transfer rows in binary.
     */
    private static final Map<String, String> FIXED_PARAMETERS =
            Map.of("targetServerType", "any", "logServerErrorDetail", "false", "prepareThreshold", "1");
    /** The properties for which the driver accepts more than their choices, default value or fixed value suggest. */
    private static final Map<PGProperty, String> VALUE_PATTERNS = Map.of(
            PGProperty.SSL, "(true|false)?",
            PGProperty.LOGIN_TIMEOUT, "-?[0-9]*[.]?[0-9]+",
            PGProperty.PROTOCOL_VERSION, "3([.][02])?",
            PGProperty.TARGET_SERVER_TYPE, "primary|master",
            PGProperty.REQUIRE_AUTH,
                    "( *(%s) *(,|$))+".formatted(String.join("|", PGProperty.REQUIRE_AUTH.getChoices())));
    /** The driver reads these only from a URL, or lets the URL override them. */
    private static final Set<String> ADDRESS_PARAMETERS =
            Set.of("host", "port", "dbname", "service", "PGHOST", "PGPORT", "PGDBNAME");
    /** The SQLSTATE of a server that is unreachable or is not the primary. */
    private static final String UNABLE_TO_CONNECT_STATE = "08001";

    interface ConnectionInitializer {
        void initializeConnection(Connection connection) throws SQLException;
    }

    private final String location;
    /** One location per host, because the driver finds no entry of the password file for a list of hosts. */
    private final List<String> hostLocations;

    private final Map<String, String> parameters;
    private volatile int lastPrimaryIndex;

    private DatabaseUrl(String location, Map<String, String> parameters) {
        this.location = location;
        List<String> segments = Splitter.on('/').splitToList(location);
        hostLocations = Splitter.on(',')
                .splitToStream(segments.get(2))
                .map(host -> segments.get(0) + "//" + host + "/" + segments.get(3))
                .toList();
        this.parameters = parameters;
    }

    /** Returns whether {@code store} is meant as a database URL rather than as the addresses of store nodes. */
    public static boolean isUrl(String store) {
        return store.startsWith("jdbc:") || store.contains("://");
    }

    /** Throws {@link IllegalArgumentException} if {@code url} is malformed, has an invalid parameter, or names a remote host and no sslmode. */
    public static DatabaseUrl parse(String url) {
        List<String> parts = Splitter.on('?').limit(2).splitToList(url);
        if (!LOCATION_PATTERN.matcher(parts.get(0)).matches()) throw createSyntaxError();
        Map<String, String> parameters = new HashMap<>(DEFAULT_PARAMETERS);
        int parameterNumber = 0;
        for (String parameter : Splitter.on('&').omitEmptyStrings().split(parts.size() == 2 ? parts.get(1) : "")) {
            List<String> pair = Splitter.on('=').limit(2).splitToList(parameter);
            String encodedValue = pair.size() == 2 ? pair.get(1) : "";
            String value = decodeValue(encodedValue);
            checkParameter(++parameterNumber, pair.get(0), value);
            checkArgument(
                    !pair.get(0).equals("user") || encodedValue.matches("[^:;?=]*"),
                    "the parameter user of the database URL may include a password; give that as \"&password=\", and percent-encode any of :;?= in the role's name");
            parameters.put(pair.get(0), value);
        }
        parameters.putAll(FIXED_PARAMETERS);
        Properties location = Driver.parseURL(parts.get(0), new Properties());
        if (location == null) throw createSyntaxError();
        // The driver's default, prefer, accepts any certificate and falls back to plaintext. ssl means verify-full.
        boolean hasTlsChoice = parameters.containsKey("sslmode")
                || Set.of("", "true").contains(parameters.getOrDefault("ssl", "false"));
        for (String host : Splitter.on(',').split(PGProperty.PG_HOST.getOrDefault(location))) {
            checkArgument(
                    hasTlsChoice || isLoopback(host),
                    "the database host %s is not a loopback address, so the URL requires sslmode=verify-full, or another"
                            + " sslmode to accept that the network can read and change all tasks",
                    host);
        }
        return new DatabaseUrl(parts.get(0), parameters);
    }

    public boolean hasPassword() {
        return parameters.containsKey("password") || parameters.containsKey("sslpassword");
    }

    boolean acceptsAsynchronousStandbys() {
        return Boolean.parseBoolean(parameters.get(ACCEPT_ASYNCHRONOUS_STANDBYS));
    }

    /**
     * Connects to the primary among the URL's hosts, and tries the last one that was the primary first. If {@code initializer}
     * refuses that server, which may be a former primary, this call fails and the next one starts at the following host. So it does after
     * a connection to a primary whose commits wait for a missing standby, because that standby may have been promoted.
     */
    Connection openConnection(ConnectionInitializer initializer) throws SQLException {
        Properties properties = new Properties();
        properties.putAll(parameters);
        List<SQLException> failures = new ArrayList<>();
        int firstIndex = lastPrimaryIndex;
        for (int offset = 0; offset < hostLocations.size(); offset++) {
            int index = (firstIndex + offset) % hostLocations.size();
            int nextIndex = (index + 1) % hostLocations.size();
            Connection connection;
            try {
                connection = connectToPrimary(hostLocations.get(index), properties);
            } catch (SQLException e) {
                failures.add(e);
                continue;
            }
            try {
                boolean canCommit = nextIndex == index || Standbys.hasQuorum(connection);
                if (!canCommit) lastPrimaryIndex = nextIndex;
                initializer.initializeConnection(connection);
                if (canCommit && index != firstIndex) lastPrimaryIndex = index;
                return connection;
            } catch (SQLException | RuntimeException e) {
                Session.closeConnection(connection);
                if (Schema.isRefusal(e)) lastPrimaryIndex = nextIndex;
                throw e;
            }
        }
        throw failures.stream()
                .filter(failure -> !UNABLE_TO_CONNECT_STATE.equals(failure.getSQLState()))
                .findFirst()
                .orElse(failures.get(0));
    }

    /** Returns the action for a timeout of {@code connection}, whose commit may wait for a silent standby that has been promoted. */
    Runnable createTimeoutHandler(Connection connection) throws SQLException {
        int index = hostLocations.indexOf(connection.getMetaData().getURL());
        return () -> {
            if (lastPrimaryIndex == index) lastPrimaryIndex = (index + 1) % hostLocations.size();
        };
    }

    private static Connection connectToPrimary(String hostLocation, Properties properties) throws SQLException {
        Connection connection = new Driver().connect(hostLocation, properties);
        try (Statement statement = connection.createStatement()) {
            // A standby's transactions are read-only too.
            if (Schema.queryLong(statement, "SELECT current_setting('transaction_read_only')::boolean::int") != 0)
                throw new SQLException(hostLocation + " is a standby or read-only", UNABLE_TO_CONNECT_STATE);
            Session.configureConnection(connection);
            return connection;
        } catch (SQLException | RuntimeException e) {
            Session.closeConnection(connection);
            throw e;
        }
    }

    /** Returns one URL per host. */
    List<DatabaseUrl> splitByHost() {
        return hostLocations.stream()
                .map(hostLocation -> new DatabaseUrl(hostLocation, parameters))
                .toList();
    }

    /** Returns the URL without its parameters. */
    @Override
    public String toString() {
        return location;
    }

    private static String decodeValue(String value) {
        try {
            return URLDecoder.decode(value, UTF_8);
        } catch (IllegalArgumentException quotesValue) {
            throw createSyntaxError();
        }
    }

    /** Refuses what the driver would ignore or misread. An unknown name may be the rest of a password, so it is not quoted. */
    private static void checkParameter(int number, String name, String value) {
        checkArgument(
                !ADDRESS_PARAMETERS.contains(name),
                "the database URL cannot have the parameter %s; give the hosts, ports and database before the \"?\"",
                name);
        PGProperty property = PGProperty.forName(name);
        checkArgument(
                property != null || name.equals(ACCEPT_ASYNCHRONOUS_STANDBYS),
                "parameter number %s of the database URL has an unknown name; names are case-sensitive, and values must be percent-encoded",
                number);
        // Errors of the server and the driver quote the values of other parameters.
        checkArgument(
                name.endsWith("password") || !value.matches("(?is).*password=.*"),
                "the parameter %s of the database URL includes a password; separate parameters with \"&\"",
                name);
        String pattern = property == null ? "true|false" : getValuePattern(property);
        checkArgument(
                value.matches("(?is)" + pattern), "the parameter %s of the database URL must match %s", name, pattern);
    }

    /** The driver declares the type of a property only by its choices and its default value. */
    private static String getValuePattern(PGProperty property) {
        String pattern = VALUE_PATTERNS.getOrDefault(property, FIXED_PARAMETERS.get(property.getName()));
        if (pattern != null) return pattern;
        if (property.getChoices() != null) return String.join("|", property.getChoices());
        String defaultValue = String.valueOf(property.getDefaultValue());
        return Stream.of("true|false", "-?[0-9]+")
                .filter(defaultValue::matches)
                .findFirst()
                .orElse(".*");
    }

    private static boolean isLoopback(String host) {
        return host.equals("localhost")
                || (InetAddresses.isUriInetAddress(host)
                        && InetAddresses.forUriString(host).isLoopbackAddress());
    }

    private static IllegalArgumentException createSyntaxError() {
        return new IllegalArgumentException(
                "the database URL must have the form"
                        + " jdbc:postgresql://HOST[:PORT][,HOST[:PORT]...]/DATABASE[?user=USER&...], with percent-encoded values");
    }
}
