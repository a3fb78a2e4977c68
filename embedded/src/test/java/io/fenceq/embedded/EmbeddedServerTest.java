package io.fenceq.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.client.FenceqClient;
import io.fenceq.client.TaskRequest;
import io.fenceq.client.WorkerOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(FenceqExtension.class)
@Timeout(180)
class EmbeddedServerTest {
    private static final TaskRequest TASK = TaskRequest.of("capture-81", "12.50 EUR");

    @TempDir
    Path directory;

    @Test
    void injectsConnectedClient(FenceqClient client) throws Exception {
        client.createQueue("payments", "accounts");
        client.enqueueTask("payments", TASK);
        assertEquals("12.50 EUR", receivePayload(client));
    }

    @Test
    void refusesAddressBeyondLoopback() {
        var failure = assertThrows(IllegalArgumentException.class, () -> startServer("0.0.0.0:0"));
        assertTrue(failure.getMessage().contains("must be on loopback"), failure.getMessage());
    }

    @Test
    void keepsTasksAcrossRestart() throws Exception {
        try (var server = startServer("127.0.0.1:0");
                var client = FenceqClient.connect(server.getAddress())) {
            client.createQueue("payments", "accounts");
            client.enqueueTask("payments", TASK);
        }
        try (var server = startServer("127.0.0.1:0");
                var client = FenceqClient.connect(server.getAddress())) {
            assertTrue(client.enqueueTask("payments", TASK).getDuplicate());
            assertEquals("12.50 EUR", receivePayload(client));
        }
    }

    @Test
    void pausesTheQueuesOfACopy(@TempDir Path copy) throws Exception {
        try (var server = startServer("127.0.0.1:0");
                var client = FenceqClient.connect(server.getAddress())) {
            client.createQueue("payments", "accounts");
            client.enqueueTask("payments", TASK);
        }
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.skip(1).toList()) Files.copy(path, copy.resolve(directory.relativize(path)));
        }
        try (var server = EmbeddedServer.start(copy, "127.0.0.1:0", Throwable::printStackTrace);
                var client = FenceqClient.connect(server.getAddress())) {
            assertTrue(client.getQueue("payments").getSettings().getPaused());

            client.getAdmin().setQueuePaused("payments", false);

            assertEquals("12.50 EUR", receivePayload(client));
        }
    }

    @Test
    void refusesPortOrDirectoryInUse(EmbeddedServer otherServer) throws Exception {
        var portFailure = assertThrows(IOException.class, () -> startServer(otherServer.getAddress()));
        assertTrue(portFailure.getMessage().contains(otherServer.getAddress()), portFailure.getMessage());
        // The failed start has released the directory.
        try (var unusedServer = startServer("127.0.0.1:0")) {
            var directoryFailure = assertThrows(IOException.class, () -> startServer("127.0.0.1:0"));
            assertTrue(directoryFailure.getMessage().contains(directory.toString()), directoryFailure.getMessage());
        }
    }

    private EmbeddedServer startServer(String address) throws IOException, InterruptedException {
        return EmbeddedServer.start(directory, address, Throwable::printStackTrace);
    }

    private static String receivePayload(FenceqClient client) throws Exception {
        var payload = new CompletableFuture<String>();
        client.startWorker(
                "payments",
                WorkerOptions.getDefaults(),
                task -> payload.complete(task.payload().toStringUtf8()));
        return payload.get();
    }
}
