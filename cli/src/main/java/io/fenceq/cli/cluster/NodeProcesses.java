package io.fenceq.cli.cluster;

import io.fenceq.cli.cluster.files.ClusterNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Signals and stops node processes. */
public final class NodeProcesses {
    /** Longer than the timeouts of a graceful stop together. */
    static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);

    private static final long POLL_INTERVAL_MILLIS = 10;

    private NodeProcesses() {}

    static Process startNode(Path dataDirectory, ClusterNode node) throws IOException {
        try {
            return new ProcessBuilder(node.command())
                    .directory(dataDirectory.toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(new File(node.logFile())))
                    .start();
        } catch (IOException e) {
            Throwable reason = e.getCause() != null ? e.getCause() : e;
            throw new IOException("cannot start " + node.name() + ": " + reason.getMessage(), e);
        }
    }

    /** Sends a signal that {@link ProcessHandle} has no method for, such as "STOP". Does nothing after the exit. */
    public static void sendSignal(ProcessHandle process, String signal) throws IOException, InterruptedException {
        if (!process.isAlive()) return;
        new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start()
                .waitFor();
    }

    /** Sends SIGTERM to all {@code processes}, including paused ones, and SIGKILL after {@link #STOP_TIMEOUT}. */
    static void stopProcesses(List<ProcessHandle> processes) throws IOException, InterruptedException {
        for (ProcessHandle process : processes) {
            process.destroy();
            sendSignal(process, "CONT");
        }
        long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
        for (ProcessHandle process : processes) {
            // A process that has exited stays "alive" until its parent reaps it, but no longer has a command.
            while (process.isAlive() && process.info().command().isPresent()) {
                if (System.nanoTime() - deadlineNanos > 0) process.destroyForcibly();
                Thread.sleep(POLL_INTERVAL_MILLIS);
            }
        }
    }
}
