package io.fenceq.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.Resources;
import io.fenceq.cli.cluster.ExistingCluster;
import io.fenceq.cli.cluster.LocalCluster;
import io.fenceq.cli.cluster.files.ClusterFile;
import io.fenceq.client.FenceqClient;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
@ExtendWith(NodeClassArchive.class)
class ClusterScaleTest {
    private static final Path FIXTURE = Path.of("src/test/fixtures/0.4.1.zip");

    @TempDir
    Path directory;

    @AfterEach
    void stopCluster() throws Exception {
        ExistingCluster.stopCluster(directory);
    }

    @Test
    void growsAStoreOfRelease041AcrossARestartAndShrinksIt() throws Exception {
        FormatFixture.extractArchive(FIXTURE, directory);
        FormatFixture.markAsOriginal(directory);
        LocalCluster.start(FormatFixture.createClusterOptions(directory)).detach();

        runClusterCommand("scale", "--replica-sets=2", "--brokers=2").assertSuccess("Finished 512 of 512 moves");
        runClusterCommand("down").assertSuccess("Stopped 4 nodes");
        // The nodes get other ports.
        runClusterCommand("up", "--stores=1", "--brokers=1", "--base-port=0", "--detach")
                .assertSuccess("store-1");
        checkTasks(FormatFixture.QUEUE_PREFIXES.get(0), List.of(512, 512));

        runClusterCommand("scale", "--replica-sets=1").assertSuccess("Finished 512 of 512 moves");
        checkTasks(FormatFixture.QUEUE_PREFIXES.get(1), List.of(1024));
        assertEquals(2, ClusterFile.readFrom(directory).orElseThrow().nodes().size());
        assertFalse(Files.exists(directory.resolve("store-1")));
    }

    private void checkTasks(String queuePrefix, List<Integer> shardCounts) throws Exception {
        String address =
                ClusterFile.readFrom(directory).orElseThrow().nodes().get(0).httpAddress();
        try (var client = FenceqClient.connect(address)) {
            FormatFixture.checkAndRunAllTasks(client, FIXTURE, directory, queuePrefix);
        }
        JsonNode sets = new ObjectMapper()
                .readTree(URI.create("http://" + address + "/v1/cluster").toURL())
                .get("replicaSets");
        String metrics =
                Resources.toString(URI.create("http://" + address + "/metrics").toURL(), StandardCharsets.UTF_8);
        assertTrue(metrics.contains("fenceq_replica_set_shards{replica_set=\"0\"} " + shardCounts.get(0)), metrics);
        assertEquals(shardCounts.size(), sets.size());
        for (int index = 0; index < sets.size(); index++) {
            assertEquals(index, sets.get(index).get("index").intValue());
            assertEquals(
                    shardCounts.get(index), sets.get(index).get("shardCount").intValue());
        }
    }

    private CommandOutcome runClusterCommand(String... arguments) throws Exception {
        return CommandOutcome.runCommand(
                Stream.of(Stream.of("cluster"), Stream.of(arguments), Stream.of("--data-dir=" + directory))
                        .flatMap(Function.identity())
                        .toArray(String[]::new));
    }
}
