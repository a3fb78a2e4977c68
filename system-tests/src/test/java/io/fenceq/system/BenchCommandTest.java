package io.fenceq.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertLinesMatch;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.fenceq.cli.cluster.ClusterOptions;
import io.fenceq.cli.cluster.ExistingCluster;
import io.fenceq.cli.cluster.LocalCluster;
import io.fenceq.tools.run.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class BenchCommandTest extends CheckedCommands {
    private static final String SMALL_REFERENCE = " --workload ../workloads/reference.json --rate 200"
            + " --warmup-seconds 0 --seconds 2 --set queues.count=40 --set workers.count=40";

    @Test
    void backlogAndOverloadBenchmarksPass() throws Exception {
        try (var cluster = LocalCluster.start(new ClusterOptions(directory, 2, 1, 0, 0, 1_000))) {
            String overload = "bench overload --data-dir DIR --warmup-seconds 0 --seconds 1";
            runCommand(0, overload + " --cases FLOODS,STALLED_WORKERS --flood-counts 1 --stalled-tasks 20");
            String output = runCommand(
                    0,
                    overload + " --cases ALL_QUEUES,FLOODS,LARGE_TASKS,RETRY_STORM,BACKLOG --isolation-seconds 1"
                            + " --flood-counts 3,10 --failing-tasks 1000 --backlog-rate 1000");
            assertTrue(output.contains("3.0 times capacity"), output);
            output = runCommand(0, "bench fairness --data-dir DIR --tasks 2000 --probe-seconds 1");
            assertTrue(output.contains("Batch of 2,000 tasks"), output);
            String repeats = "bench repeats --data-dir DIR --tasks 100";
            output = runCommand(0, repeats);
            assertTrue(output.contains("Completed 100 tasks"), output);
            output = runCommand(0, "bench task-keys --data-dir DIR --keys 10000");
            assertTrue(output.contains("Loaded 10,240 task keys"), output);
            output = runCommand(0, repeats);
            assertTrue(output.contains("100 repeated enqueues were duplicates"), output);
            output = runCommand(
                    0,
                    "bench backlog --data-dir DIR --tasks 3000 --keys 100 --queues 4 --probe-seconds 1 --block-keys");
            assertTrue(output.contains("Drained 3,000 tasks"), output);
        } finally {
            // The benchmark has restarted a broker.
            ExistingCluster.stopCluster(directory);
        }
    }

    @Test
    void benchRunsRepeatedlyAndMergesConcurrentGenerators() throws Exception {
        try (var temporary = TemporaryCluster.start(0, 1000, UnaryOperator.identity())) {
            String bench =
                    "bench --address " + String.join(",", temporary.getCluster().getHttpAddresses());
            String output = runCommand(1, bench + SMALL_REFERENCE + " --report DIR/alone.json");
            assertTrue(output.contains("requires store timeouts, but none occurred"), output);
            assertEquals(1, readReport("alone.json").get("failures").size());
            output = runCommand(1, bench + SMALL_REFERENCE + " --start-at 1");
            assertTrue(output.contains("ms after its start time"), output);

            String share = bench + SMALL_REFERENCE + " --set requiresStoreTimeouts=false --generator-count 2";
            var first = CompletableFuture.runAsync(() -> runCommand(0, share + " --report DIR/0.json"));
            runCommand(0, share + " --generator-index 1 --report DIR/1.json --data-dir " + temporary.getDirectory());
            first.get();
            runCommand(0, "bench merge DIR/0.json DIR/1.json --report DIR/merged.json");
        }
        JsonNode merged = readReport("merged.json");
        assertEquals(200, merged.get("offeredPerSecond").asInt());
        assertEquals(0, merged.get("violationCount").asInt());
        assertEquals(merged.get("sentCount"), merged.get("completedCount"));
        assertTrue(merged.at("/dispatchLatencyMillis/max").isNumber());
        assertTrue(merged.get("serverCpuSeconds").asDouble() > 0);
    }

    @Test
    void benchRunsCasesThroughUnaryGrpcAndHttp() throws Exception {
        try (var cluster = LocalCluster.start(new ClusterOptions(directory, 2, 1, 0, 0, 1_000))) {
            // The slow handlers outlast half of a lease, and so extend it.
            String output = runCommand(
                    0,
                    "bench --data-dir DIR --workload ../workloads/peer.json --rate 100 --warmup-seconds 0 --seconds 1"
                            + " --set keys.hotCount=100 --set queues.leaseMillis=1000 --set workers.slowFraction=0.1"
                            + " --case api=grpc --case api=http,payloadBytes=4096");
            assertLinesMatch(
                    List.of("NAME +API .*", "peer +grpc +256 +100 .*", "peer +http +4096 +100 .*"),
                    output.lines().toList());
        }
    }

    @Test
    void benchRefusesBadInputBeforeItConnects() throws IOException {
        Files.writeString(directory.resolve("bad.json"), "{\"queues\": {\"size\": 5}}");
        assertTrue(runCommand(1, "bench --workload DIR/bad.json").contains("unknown field queues.size"));
        assertTrue(runCommand(1, "bench --workload DIR/missing.json").contains("does not exist"));
        assertTrue(runCommand(1, "bench" + SMALL_REFERENCE).contains("requires --address or --data-dir"));
        assertTrue(runCommand(1, "bench" + SMALL_REFERENCE + " --report DIR/no/r.json")
                .contains("cannot write"));
        assertTrue(runCommand(1, "bench" + SMALL_REFERENCE + " --case api=smtp").contains("api is invalid"));
        assertTrue(runCommand(1, "bench merge DIR/bad.json").contains("reads only version 1"));
    }
}
