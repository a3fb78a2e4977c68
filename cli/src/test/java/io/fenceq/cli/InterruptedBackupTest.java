package io.fenceq.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class InterruptedBackupTest {
    @Test
    void leavesNoPartialFileAfterSigterm(@TempDir Path directory) throws Exception {
        try (var silentStore = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            silentStore.setSoTimeout(100_000);
            Process command = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-cp",
                            System.getProperty("java.class.path"),
                            FenceqCommand.class.getName(),
                            "backup",
                            "create",
                            "--store=127.0.0.1:" + silentStore.getLocalPort(),
                            directory.resolve("backup").toString())
                    .start();
            // The command creates its file before it connects.
            try (Socket connection = silentStore.accept()) {
                command.destroy();
                connection.getInputStream().readAllBytes();
                command.waitFor();
            } finally {
                command.destroyForcibly();
            }
        }

        assertEquals(List.of(), List.of(directory.toFile().list()));
    }
}
