package io.fenceq.store.postgres;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.net.InetAddresses;
import java.net.URLDecoder;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;
import org.postgresql.Driver;
import org.postgresql.PGProperty;

/**
 * A JDBC URL whose parameters, which may include passwords, never appear in a message. The driver logs a URL that it
 * cannot parse, so it receives the parameters separately.
 */
public final class DatabaseUrl {
    private static final String HOST = "([\\w.-]+|\\[[\\p{XDigit}:.]+])(:\\d{1,5})?";
    private static final Pattern LOCATION_PATTERN =
            Pattern.compile("jdbc:postgresql://" + HOST + "(," + HOST + ")*/[\\w.%$-]*");
    private static final Map<String, String> DEFAULT_PARAMETERS =
            Map.of("connectTimeout", "2", "socketTimeout", "10", "tcpKeepAlive", "true", "ApplicationName", "fenceq");
    /** The detail of a server error can quote a row. Prepared statements transfer rows in binary. */
    private static final Map<String, String> FIXED_PARAMETERS =
            Map.of("targetServerType", "primary", "logServerErrorDetail", "false", "prepareThreshold", "1");

    private final String location;
    private final Map<String, String> parameters;

    private DatabaseUrl(String location, Map<String, String> parameters) {
        this.location = location;
        this.parameters = parameters;
    }

    /** Returns whether {@code store} is meant as a database URL rather than as the addresses of store nodes. */
    public static boolean isUrl(String store) {
        return store.startsWith("jdbc:") || store.contains("://");
    }

    /** Throws {@link IllegalArgumentException} if {@code url} is malformed, or names a remote host and no sslmode. */
    public static DatabaseUrl parse(String url) {
        List<String> parts = Splitter.on('?').limit(2).splitToList(url);
        if (!LOCATION_PATTERN.matcher(parts.get(0)).matches()) throw createSyntaxError();
        Map<String, String> parameters = new HashMap<>(DEFAULT_PARAMETERS);
        for (String parameter : Splitter.on('&').omitEmptyStrings().split(parts.size() == 2 ? parts.get(1) : "")) {
            List<String> pair = Splitter.on('=').limit(2).splitToList(parameter);
            try {
                parameters.put(pair.get(0), pair.size() == 2 ? URLDecoder.decode(pair.get(1), UTF_8) : "");
            } catch (IllegalArgumentException quotesValue) {
                throw createSyntaxError();
            }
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

    /** Connects to the primary among the URL's hosts. */
    Connection openConnection() throws SQLException {
        Properties properties = new Properties();
        properties.putAll(parameters);
        return new Driver().connect(location, properties);
    }

    /** Returns the URL without its parameters. */
    @Override
    public String toString() {
        return location;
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
