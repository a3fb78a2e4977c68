package io.fenceq.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.io.MoreFiles;
import io.fenceq.cli.cluster.ExistingCluster;
import io.fenceq.cli.cluster.NodeJvm;
import io.fenceq.cli.cluster.files.ClusterFile;
import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.store.raft.client.StoreAdmin;
import io.fenceq.transport.Handshake;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands as processes, with one broker and one store node. */
@Timeout(300)
@ExtendWith(NodeClassArchive.class)
class ClusterCommandTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @TempDir
    Path directory;

    private record Outcome(int exitStatus, String output) {}

    @AfterEach
    void stopRemainingNodes() throws Exception {
        if (Files.exists(ClusterFile.getPath(directory))) ExistingCluster.stopCluster(directory);
    }

    @Test
    void keepsDataAcrossDownAndUpAndNeverInitializesAgain() throws Exception {
        Outcome up = runClusterUp();
        assertEquals(0, up.exitStatus(), up.output());
        assertTrue(up.output().contains(findNode("broker").httpAddress()), up.output());
        assertEquals("ready\n", sendRequest(findNode("store"), "GET", "/readyz", ""));
        sendRequest("PUT", "/v1/queues/q", "{\"orderingGroup\":\"q\"}");
        sendRequest("POST", "/v1/queues/q/tasks", "{\"taskKey\":\"a\",\"payload\":\"kept\"}");
        assertEquals(
                new Outcome(0, "store-0\n"),
                runCommand("store", "replicas", "--address=" + findNode("store").address()));
        assertOneLineFailure(
                "--address must be a replica that stays",
                runCommand("store", "replicas", "--address=" + findNode("store").address(), "--remove=store-0"));
        assertOneLineFailure(
                "runs with --single-replica",
                runCommand("store", "replicas", "--address=" + findNode("store").address(), "--add=store-1"));
        assertOneLineFailure(
                "--add and --remove both name [store-1]",
                runCommand(
                        "store",
                        "replicas",
                        "--address=" + findNode("store").address(),
                        "--add=store-1",
                        "--remove=store-1"));
        Outcome verification =
                runCommand("store", "verify", "--address=" + findNode("store").address());
        assertEquals(0, verification.exitStatus(), verification.output());
        assertTrue(verification.output().contains("[store-0] agree at index"), verification.output());
        assertOneLineFailure("a cluster is running", runClusterUp());
        assertOneLineFailure("already running", runProcess(findNode("broker").command()));
        assertStopsNodes(2);

        // Another cluster could now listen on the addresses in cluster.json.
        Outcome listing = runCommand("queue", "list", "--data-dir=" + directory);
        assertTrue(listing.output().contains("is not running"), listing.output());
        assertEquals(6, listing.exitStatus());
        assertOneLineFailure("has 1 store nodes", runCommand("cluster", "up", "--data-dir=" + directory));
        assertEquals(0, runClusterUp().exitStatus());
        assertTrue(sendRequest("POST", "/v1/leases", "{\"queues\":[\"q\"],\"waitMillis\":30000}")
                .contains("kept"));
        assertStopsNodes(2);

        ClusterNode store = findNode("store");
        MoreFiles.deleteRecursively(Path.of(store.dataDirectory()));
        assertOneLineFailure("are empty", runClusterUp());
        Process restarted = new ProcessBuilder(store.command())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        assertEquals(
                Handshake.UNKNOWN_CLUSTER_ID,
                new StoreAdmin(TransportSecurity.PLAINTEXT)
                        .getStatus(store.address(), TIMEOUT)
                        .clusterId());
        assertStopsNodes(1);
        assertEquals(0, restarted.waitFor());
    }

    @Test
    void explainsPortInUse() throws Exception {
        try (ServerSocket boundSocket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            String address = "127.0.0.1:" + boundSocket.getLocalPort();
            String expected = "cannot listen on " + address;
            assertOneLineFailure(
                    expected,
                    runCommand(
                            "cluster", "up", "--data-dir=" + directory, "--base-port=" + boundSocket.getLocalPort()));
            assertOneLineFailure(
                    expected, runCommand("broker", "--name=a", "--store=" + address, "--listen=" + address));
            assertOneLineFailure(
                    expected, runCommand("store", "--name=a", "--nodes=a=" + address, "--data-dir=" + directory));
        }
    }

    @Test
    void explainsUnwritableStoreDirectoryAndLeavesNothingRunning() throws Exception {
        Path file = Files.createFile(directory.resolve("store-0"));
        assertOneLineFailure("store-0 stopped", runClusterUp());
        for (ClusterNode node : ClusterFile.readFrom(directory).orElseThrow().nodes()) {
            assertFalse(ProcessHandle.of(node.pid()).isPresent(), node.name());
        }
        assertOneLineFailure(file.toString(), runCommand("cluster", "up", "--base-port=0", "--data-dir=" + file));
    }

    @Test
    void refusesInvalidOptionAndUnknownFormat() throws Exception {
        assertOneLineFailure(
                "--store-timeout-rate",
                runCommand("cluster", "up", "--store-timeout-rate=5", "--base-port=0", "--data-dir=" + directory));
        Path newerDirectory = Files.createDirectory(directory.resolve("newer"));
        Files.writeString(ClusterFile.getPath(newerDirectory), "{\"formatVersion\":2}");
        assertOneLineFailure("formatVersion 2", runCommand("cluster", "down", "--data-dir=" + newerDirectory));
    }

    private void assertStopsNodes(int nodeCount) throws Exception {
        Outcome down = runCommand("cluster", "down", "--data-dir=" + directory);
        assertEquals(0, down.exitStatus(), down.output());
        assertTrue(down.output().startsWith("Stopped " + nodeCount), down.output());
    }

    private static void assertOneLineFailure(String expectedText, Outcome outcome) {
        assertEquals(1, outcome.exitStatus(), outcome.output());
        assertEquals(1, outcome.output().lines().count(), outcome.output());
        assertTrue(outcome.output().contains(expectedText), outcome.output());
    }

    private ClusterNode findNode(String role) throws IOException {
        return ClusterFile.readFrom(directory).orElseThrow().findNodes(role).get(0);
    }

    private String sendRequest(String method, String path, String body) throws Exception {
        return sendRequest(findNode("broker"), method, path, body);
    }

    private static String sendRequest(ClusterNode node, String method, String path, String body) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + node.httpAddress() + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        HttpResponse<String> response = HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString());
        assertEquals(200, response.statusCode(), response.body());
        return response.body();
    }

    private Outcome runClusterUp() throws Exception {
        return runCommand(
                "cluster", "up", "--detach", "--brokers=1", "--stores=1", "--base-port=0", "--data-dir=" + directory);
    }

    private static Outcome runCommand(String... arguments) throws Exception {
        List<String> command = new ArrayList<>(NodeJvm.createJavaCommand(Integer.MAX_VALUE, ClusterNode.BROKER_ROLE));
        command.addAll(List.of(arguments));
        return runProcess(command);
    }

    private static Outcome runProcess(List<String> command) throws Exception {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new Outcome(process.waitFor(), output);
    }
}
