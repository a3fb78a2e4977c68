package io.fenceq.store.postgres;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A disposable PostgreSQL server on loopback, for tests and chaos runs. It trusts every connection. Closing it, or the
 * exit of this JVM, kills it and deletes its data.
 */
public final class LocalPostgres implements AutoCloseable {
    /** The environment variable that names the directory with initdb, postgres and pg_basebackup. */
    public static final String BIN_VARIABLE = "FENCEQ_POSTGRES_BIN";

    private static final Duration TIMEOUT = Duration.ofSeconds(90);
    private static final long POLL_INTERVAL_MILLIS = 50;
    /** PostgreSQL refuses to run as root. */
    private static final int UNPRIVILEGED_ID = 65_534;
    // Below the ports that the operating system gives to outgoing connections, so the port stays free during a restart.
    private static final int MIN_PORT = 10_000;
    private static final int MAX_PORT = 20_000;
    private static final int MAX_PORT_ATTEMPTS = 100;

    /** Without System V and POSIX segments, little shared memory outlives a killed server. */
    private static final String SETTINGS = """
            listen_addresses = '127.0.0.1'
            unix_socket_directories = ''
            dynamic_shared_memory_type = mmap
            autovacuum_naptime = 5s
            wal_keep_size = 512MB
            wal_retrieve_retry_interval = 100ms
            """;

    private final Path directory = Files.createTempDirectory("fenceq-postgres-");
    private final boolean isRoot = Files.getAttribute(directory, "unix:uid").equals(0);
    private final DatagramSocket portReservation = reservePort();
    private final int port = portReservation.getLocalPort();
    private final Thread shutdownHook = new Thread(this::destroyServer, "local-postgres-cleanup");
    private @Nullable Process process;

    /** Creates a server that has no data and is not running. */
    public LocalPostgres() throws IOException {
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        if (isRoot) Files.setAttribute(directory, "unix:uid", UNPRIVILEGED_ID);
    }

    /** Starts on new data, with the superuser {@code postgres}. */
    public void startAsPrimary() throws IOException, InterruptedException {
        runProgram("initdb", "--username=postgres", "--auth=trust", "--encoding=UTF8", "--no-locale", "--no-sync");
        Files.writeString(getDataDirectory().resolve("postgresql.conf"), SETTINGS, StandardOpenOption.APPEND);
        restart();
    }

    /** Replaces this server's data, and returns once {@code primary} confirms no commit without this standby. */
    public void startAsSynchronousStandby(LocalPostgres primary) throws IOException, InterruptedException {
        kill();
        primary.changeSetting("synchronous_standby_names", "*");
        startAsStandby(primary, "standby");
        primary.waitUntilTrue("SELECT count(*) = 1 FROM pg_stat_replication WHERE sync_state = 'sync'");
    }

    /** Replaces the data of this server, which must not be running. {@code name} is its application_name at {@code primary}. */
    void startAsStandby(LocalPostgres primary, String name) throws IOException, InterruptedException {
        copyBaseBackup(primary, name);
        restart();
        primary.waitUntilTrue(
                "SELECT count(*) > 0 FROM pg_stat_replication WHERE replay_lsn IS NOT NULL AND application_name = '"
                        + name + "'");
    }

    /** Replaces the data of this server, which must not be running, with a copy that is configured as the standby {@code name}. */
    void copyBaseBackup(LocalPostgres primary, String name) throws IOException, InterruptedException {
        deleteDirectory(getDataDirectory());
        runProgram(
                "pg_basebackup",
                "--dbname=host=127.0.0.1 user=postgres port=" + primary.port + " application_name=" + name,
                "--write-recovery-conf",
                "--checkpoint=fast",
                "--no-sync");
    }

    /** Restarts {@code primary} with continuous archiving into this server's directory, and takes a base backup of it. */
    public void startArchivingOf(LocalPostgres primary) throws IOException, InterruptedException {
        Path archive = directory.resolve("archive");
        Files.writeString(
                primary.getDataDirectory().resolve("postgresql.conf"),
                "archive_mode = on\narchive_command = 'mkdir -p " + archive + " && cp %p " + archive + "/%f'\n",
                StandardOpenOption.APPEND);
        primary.kill();
        primary.restart();
        copyBaseBackup(primary, "archive");
    }

    /** Follows {@link #startArchivingOf}. Replays the archive up to {@code time}, and then serves as a primary. */
    public void startAtTime(Instant time) throws IOException, InterruptedException {
        Files.delete(getDataDirectory().resolve("standby.signal"));
        Files.createFile(getDataDirectory().resolve("recovery.signal"));
        Files.writeString(
                getDataDirectory().resolve("postgresql.conf"),
                "restore_command = 'cp " + directory.resolve("archive") + "/%f %p'\nrecovery_target_time = '"
                        + time.toString().replace("Z", "+00") + "'\nrecovery_target_action = promote\n",
                StandardOpenOption.APPEND);
        restart();
        waitUntilTrue("SELECT NOT pg_is_in_recovery()");
    }

    /** Starts on the existing data, and returns once the server accepts connections. */
    public void restart() throws IOException, InterruptedException {
        synchronized (this) {
            // A killed process that nothing has reaped yet would look like a running server.
            Files.deleteIfExists(getDataDirectory().resolve("postmaster.pid"));
            process = startProgram("postgres", "-p", Integer.toString(port));
        }
        waitUntilTrue("SELECT true");
    }

    public void promote() throws IOException, InterruptedException {
        // A query that waited for the promotion would hold up the replay with its snapshot.
        waitUntilTrue("SELECT pg_promote(wait => false)");
        waitUntilTrue("SELECT NOT pg_is_in_recovery()");
    }

    /** Changes a setting of the running server. */
    public void changeSetting(String name, String value) throws IOException, InterruptedException {
        try (Connection connection = openConnection("postgres");
                Statement statement = connection.createStatement()) {
            statement.execute("ALTER SYSTEM SET " + name + " = " + statement.enquoteLiteral(value));
            statement.execute("SELECT pg_reload_conf()");
            waitUntilTrue("SELECT current_setting('" + name + "') = " + statement.enquoteLiteral(value));
        } catch (SQLException e) {
            throw new IOException("cannot set " + name + ": " + e.getMessage(), e);
        }
    }

    /** Returns the server's processes, its parent process first. */
    public synchronized List<ProcessHandle> getProcesses() {
        return process == null
                ? List.of()
                : Stream.concat(Stream.of(process.toHandle()), process.descendants())
                        .toList();
    }

    /** Sends SIGKILL to all of the server's processes, and returns once none uses its shared memory. */
    public synchronized void kill() {
        if (process == null) return;
        try {
            // A running parent could fork a child that the list lacks.
            if (process.isAlive())
                new ProcessBuilder("sh", "-c", "kill -STOP " + process.pid())
                        .start()
                        .onExit()
                        .join();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        List<ProcessHandle> processes = getProcesses();
        processes.forEach(ProcessHandle::destroyForcibly);
        process.onExit().join();
        // A process that nothing has reaped is alive, but has no command line.
        while (processes.stream().anyMatch(child -> child.info().commandLine().isPresent()))
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(POLL_INTERVAL_MILLIS));
        process = null;
    }

    public int getPort() {
        return port;
    }

    public String getUrl(String database) {
        return "jdbc:postgresql://127.0.0.1:" + port + "/" + database + "?user=postgres";
    }

    public Connection openConnection(String database) throws SQLException {
        return DriverManager.getConnection(getUrl(database));
    }

    /** Repeats {@code query} in the database {@code postgres} until it succeeds and returns true. */
    public void waitUntilTrue(String query) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (true) {
            String failure = "false";
            try (Connection connection = openConnection("postgres");
                    Statement statement = connection.createStatement();
                    ResultSet result = statement.executeQuery(query)) {
                if (result.next() && result.getBoolean(1)) return;
            } catch (SQLException e) {
                failure = e.getMessage();
            }
            if (System.nanoTime() - deadlineNanos > 0 || getProcesses().stream().noneMatch(ProcessHandle::isAlive)) {
                throw new IOException(query + ": " + failure + "\n" + Files.readString(getLogFile()));
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }

    Path getDataDirectory() {
        return directory.resolve("data");
    }

    @Override
    public void close() {
        destroyServer();
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException e) {
            // The JVM is already running its shutdown hooks.
        }
    }

    private synchronized void destroyServer() {
        kill();
        portReservation.close();
        try {
            deleteDirectory(directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path getLogFile() {
        return directory.resolve("server.log");
    }

    private void runProgram(String program, String... arguments) throws IOException, InterruptedException {
        if (startProgram(program, arguments).waitFor() != 0) {
            throw new IOException(program + " failed: " + Files.readString(getLogFile()));
        }
    }

    private Process startProgram(String program, String... arguments) throws IOException {
        String binDirectory = System.getenv(BIN_VARIABLE);
        if (binDirectory == null) {
            throw new IOException("set " + BIN_VARIABLE + " to the directory of PostgreSQL's " + program);
        }
        List<String> command = new ArrayList<>();
        if (isRoot) {
            command.addAll(
                    List.of("setpriv", "--reuid=" + UNPRIVILEGED_ID, "--regid=" + UNPRIVILEGED_ID, "--clear-groups"));
        }
        command.addAll(List.of(
                Path.of(binDirectory, program).toAbsolutePath().toString(),
                "-D",
                getDataDirectory().toString()));
        command.addAll(List.of(arguments));
        return new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
                .start();
    }

    private static void deleteDirectory(Path path) throws IOException {
        if (Files.exists(path)) MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    /**
     * Binds the UDP port with the number of a free TCP port. The TCP port is unbound before the server's start and after a
     * kill, and only this socket keeps other instances, in any process, from selecting it.
     */
    private static DatagramSocket reservePort() throws IOException {
        for (int attempt = 1; ; attempt++) {
            int candidate = ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT);
            var reservation = new DatagramSocket(/* bindaddr= */ null);
            try {
                reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), candidate));
                new ServerSocket(candidate, 1, InetAddress.getLoopbackAddress()).close();
                return reservation;
            } catch (IOException e) {
                reservation.close();
                if (attempt == MAX_PORT_ATTEMPTS) throw e;
            }
        }
    }
}
