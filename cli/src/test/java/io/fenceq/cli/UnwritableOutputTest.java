package io.fenceq.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class UnwritableOutputTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void failsIfNewTokenCannotBePrinted(@TempDir Path directory) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        FenceqCommand.class.getName(),
                        "token",
                        "create",
                        "billing",
                        "--actions=consume",
                        "--queues=billing")
                .directory(directory.toFile())
                .redirectOutput(new File("/dev/full"))
                .start();

        String error = new String(process.getErrorStream().readAllBytes(), UTF_8);
        assertEquals(1, process.waitFor(), error);
        assertTrue(error.contains("standard output could not be written"), error);
    }
}
