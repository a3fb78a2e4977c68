package io.fenceq.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.cli.cluster.NodeJvm;
import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.transport.LoopbackPorts;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Runs {@code backup follow} or {@code backup restore --follow}. */
final class FollowerProcess implements AutoCloseable {
    private final String httpAddress = LoopbackPorts.reserveAddress();
    private final List<String> command = new ArrayList<>(
            NodeJvm.createJavaCommand(Runtime.getRuntime().availableProcessors() + 1, ClusterNode.BROKER_ROLE));
    private final Path logFile;
    private Process process;

    FollowerProcess(Path logDirectory, String storeOption, String backupDirectory) throws IOException {
        this(logDirectory.resolve("follower.log"), List.of("backup", "follow", storeOption, backupDirectory));
    }

    private FollowerProcess(Path logFile, List<String> arguments) throws IOException {
        this.logFile = logFile;
        command.addAll(arguments);
        command.add("--http-listen=" + httpAddress);
    }

    static FollowerProcess createStandby(Path logDirectory, String storeOption, String backupDirectory)
            throws IOException {
        return new FollowerProcess(
                logDirectory.resolve("standby.log"),
                List.of("backup", "restore", "--follow", storeOption, backupDirectory));
    }

    /** Runs the command with a limit on the size of a file, at which a write fails as on a full disk. */
    CommandOutcome runWithFileLimit(int kibibytes) throws IOException, InterruptedException {
        List<String> limited =
                new ArrayList<>(List.of("bash", "-c", "ulimit -f " + kibibytes + " && exec \"$@\"", "bash"));
        limited.addAll(command);
        return CommandOutcome.runProcess(new ProcessBuilder(limited));
    }

    void addArguments(List<String> arguments) {
        command.addAll(arguments);
    }

    void startProcess() throws IOException {
        process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
    }

    void killProcess() {
        process.destroyForcibly().onExit().join();
    }

    /** Sends SIGTERM, and returns the exit status. */
    int stopProcess() throws InterruptedException {
        process.destroy();
        return process.waitFor();
    }

    void waitForCutAfter(Instant time) throws IOException, InterruptedException {
        while (readGauge("fenceq_backup_last_cut_timestamp_seconds") * 1000 <= (double) time.toEpochMilli() + 1) {
            assertTrue(process.isAlive(), Files.readString(logFile));
            Thread.sleep(50);
        }
    }

    /** Returns -1 while the port is closed. */
    double readGauge(String name) throws IOException {
        try (InputStream page =
                URI.create("http://" + httpAddress + "/metrics").toURL().openStream()) {
            return new String(page.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> line.startsWith(name + " "))
                    .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
                    .findFirst()
                    .orElseThrow();
        } catch (ConnectException e) {
            return -1;
        }
    }

    @Override
    public void close() {
        if (process != null) killProcess();
    }
}
