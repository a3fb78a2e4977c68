package io.fenceq.system;

import static io.fenceq.system.CommandOutcome.runCommand;
import static io.fenceq.system.ReplicaSetCluster.joinAddresses;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.client.FenceqClient;
import io.fenceq.system.ReplicaSetCluster.Replica;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@EnabledIfEnvironmentVariable(named = HttpSdk.DIRECTORY_VARIABLE, matches = ".+")
@ExtendWith(NodeClassArchive.class)
class HttpSdkRestoreTest {
    private static final String QUEUE = "payments";

    private final List<Producer> producers = new ArrayList<>();

    @AfterEach
    void closeDrivers() {
        producers.forEach(producer -> producer.driver.close());
    }

    @Test
    @Timeout(400)
    void callFromBeforeRestoreCannotOvertakeLostTask(@TempDir Path directory) throws Exception {
        try (var cluster = new ReplicaSetCluster(directory)) {
            cluster.startNewStore();
            cluster.startBroker();
            try (var observer = FenceqClient.connect(cluster.brokerAddress)) {
                observer.createQueue(QUEUE, "accounts");
            }
            String storeOption = "--store=" + joinAddresses(cluster.replicas);
            String backup = directory.resolve("backup").toString();
            runCommand("backup", "create", storeOption, backup).assertSuccess("Wrote");
            // During the outage, the short timeout makes the refund fail, and the long one keeps it pending.
            for (HttpSdk sdk : List.of(HttpSdk.PYTHON_ASYNCIO, HttpSdk.GO)) {
                for (int timeoutMillis : List.of(2_000, 300_000)) {
                    var producer = new Producer(sdk.startDriver(Redirect.DISCARD), sdk + "-" + timeoutMillis);
                    producers.add(producer);
                    var options =
                            Map.of("addresses", List.of(cluster.brokerAddress), "callTimeoutMillis", timeoutMillis);
                    assertEquals(
                            "OK", producer.driver.runCommand("connect", options).get());
                    producer.expectAnswer("charge", "OK");
                }
            }

            cluster.killBroker();
            var refunds = producers.stream()
                    .map(producer -> producer.enqueueTask("refund"))
                    .toList();
            refunds.get(0).get();
            refunds.get(2).get();
            cluster.stopNodes(cluster.replicas);
            for (Replica replica : cluster.replicas) replica.deleteData();
            cluster.startNewStore();
            runCommand("backup", "restore", storeOption, backup).assertSuccess("Restored");
            cluster.startBroker();

            assertEquals(
                    List.of("SUSPENDED", "SUSPENDED"),
                    List.of(refunds.get(1).get(), refunds.get(3).get()));
            for (Producer producer : producers) {
                producer.expectAnswer("refund", "SUSPENDED");
                producer.expectAnswer("charge", "SUSPENDED");
                var key = Map.of("queue", QUEUE, "orderingKey", producer.key);
                assertEquals(
                        "OK",
                        producer.driver.runCommand("resumeOrderingKey", key).get());
                producer.expectAnswer("charge", "OK");
                producer.expectAnswer("refund", "OK");
            }
        }
    }

    private record Producer(SdkDriver driver, String key) {
        CompletableFuture<String> enqueueTask(String name) {
            return driver.runCommand(
                    "enqueueTask",
                    Map.of(
                            "queue",
                            QUEUE,
                            "taskKey",
                            key + name,
                            "orderingKey",
                            key,
                            "payload",
                            "",
                            "traceContext",
                            Map.of()));
        }

        /** Repeats the enqueue after timeouts. Only an earlier try of it can make it a duplicate. */
        void expectAnswer(String name, String expectedResult) throws Exception {
            String result = enqueueTask(name).get();
            while (result.equals("UNAVAILABLE") || result.equals("OUTCOME_UNKNOWN")) {
                result = enqueueTask(name).get().replace("DUPLICATE", "OK");
            }
            assertEquals(expectedResult, result, key + ": " + name);
        }
    }
}
