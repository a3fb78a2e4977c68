package io.fenceq.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.cli.cluster.NodeJvm;
import io.fenceq.cli.cluster.files.ClusterNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The exit status and combined output of a command that ran as a process. */
record CommandOutcome(int exitStatus, String output) {
    static CommandOutcome runCommand(String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(
                NodeJvm.createJavaCommand(Runtime.getRuntime().availableProcessors() + 1, ClusterNode.BROKER_ROLE));
        command.addAll(List.of(arguments));
        return runProcess(new ProcessBuilder(command));
    }

    static CommandOutcome runProcess(ProcessBuilder builder) throws IOException, InterruptedException {
        Process process = builder.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new CommandOutcome(process.waitFor(), output);
    }

    void assertSuccess(String expectedText) {
        assertEquals(0, exitStatus, output);
        assertTrue(output.contains(expectedText), output);
    }

    /** Returns the time of the cut that a successful restore has printed, on the clock of {@link System#nanoTime}. */
    long parseCutNanos() {
        Matcher time = Pattern.compile("last cut is as of (\\S+)\\.\n").matcher(output);
        assertTrue(exitStatus == 0 && time.find(), output);
        return System.nanoTime()
                - Duration.between(Instant.parse(time.group(1)), Instant.now()).toNanos();
    }

    void assertFailure(String expectedText) {
        assertEquals(1, exitStatus, output);
        assertTrue(output.contains(expectedText), output);
    }
}
