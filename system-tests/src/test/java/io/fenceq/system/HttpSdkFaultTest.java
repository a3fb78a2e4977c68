package io.fenceq.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.fenceq.cli.cluster.ClusterLayout;
import io.fenceq.cli.cluster.ClusterOptions;
import io.fenceq.cli.cluster.LocalCluster;
import io.fenceq.cli.cluster.files.LocalSecurity;
import io.fenceq.client.ClientOptions;
import io.fenceq.client.FenceqClient;
import io.fenceq.protocol.v1.CreateQueueRequest;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Runs a producer and a worker of each SDK while store writes time out, and brokers are paused, killed and stopped. */
@EnabledIfEnvironmentVariable(named = HttpSdk.DIRECTORY_VARIABLE, matches = ".+")
@ExtendWith(NodeClassArchive.class)
class HttpSdkFaultTest {
    private static final int KEY_COUNT = 16;
    private static final int TASKS_PER_FAULT = 100;
    private static final Duration SETTLE_TIMEOUT = Duration.ofMinutes(2);

    @TempDir
    Path directory;

    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final List<Load> loads = new ArrayList<>();
    private volatile boolean isStopping;

    @Test
    @Timeout(400)
    void handlesEveryTaskInCallOrderAndLogsNoSecret() throws Exception {
        var options = new ClusterOptions(directory, 3, 1, 0, 0.01, 300);
        LocalSecurity.createFiles(directory, ClusterLayout.planNodes(options));
        try (var cluster = LocalCluster.start(options, node -> LocalSecurity.configureNode(directory, node));
                var observer = FenceqClient.connect(ClientOptions.of(cluster.getHttpAddresses())
                        .withSecurity(LocalSecurity.loadClientSecurity(directory)))) {
            try {
                for (HttpSdk sdk : HttpSdk.values()) loads.add(new Load(sdk, cluster, observer));
                for (Load load : loads) load.start();
                injectFaults(cluster);
                isStopping = true;
                for (Load load : loads) load.checkHistory();
            } finally {
                executor.shutdownNow();
                for (Load load : loads) load.driver.close();
            }
        }
        String token =
                Files.readString(LocalSecurity.getAdminTokenFile(directory)).strip();
        for (Load load : loads) {
            String log = Files.readString(load.logFile);
            assertTrue(log.contains("Continuing at"), load.group + " logged no failover");
            assertFalse(log.contains(token) || log.contains(SdkApplication.PAYLOAD), load.group + " logged a secret");
        }
    }

    /** The clients start at broker-0, and then try the brokers in order. */
    private void injectFaults(LocalCluster cluster) throws Exception {
        waitForProgress();
        cluster.pauseNode("broker-0");
        Thread.sleep(4_000);
        waitForProgress();
        cluster.resumeNode("broker-0");
        cluster.killNode("broker-1");
        waitForProgress();
        cluster.restartNode("broker-1");
        cluster.waitUntilSettled(SETTLE_TIMEOUT);
        cluster.stopNode("broker-2");
        waitForProgress();
    }

    private void waitForProgress() throws ExecutionException, InterruptedException {
        for (Load load : loads) {
            int expectedCount = load.handledCount.get() + TASKS_PER_FAULT;
            while (load.handledCount.get() < expectedCount) {
                if (load.worker.isDone()) load.worker.get();
                Thread.sleep(10);
            }
        }
    }

    private final class Load {
        final String group;
        final Path logFile;
        final SdkDriver driver;
        final FenceqClient observer;
        final List<String> queues;
        final List<Future<SdkApplication>> producers = new ArrayList<>();
        final AtomicInteger handledCount = new AtomicInteger();
        Future<?> worker;

        Load(HttpSdk sdk, LocalCluster cluster, FenceqClient observer) throws Exception {
            this.observer = observer;
            group = sdk.name();
            queues = List.of(group + ".charges", group + ".refunds");
            for (String queue : queues) {
                observer.createQueue(CreateQueueRequest.newBuilder()
                        .setQueue(queue)
                        .setOrderingGroup(group)
                        .setPartitionCount(8)
                        .build());
            }
            logFile = directory.resolve(group + ".log");
            driver = sdk.startDriver(Redirect.to(logFile.toFile()));
            // The call timeout is below the time in which a client leaves a paused broker, so that keys are suspended.
            Map<String, ?> options = Map.of(
                    "addresses", cluster.getHttpAddresses(),
                    "callTimeoutMillis", 1_500,
                    "tlsCaFile", LocalSecurity.getAuthorityFile(directory).toString(),
                    "tokenFile", LocalSecurity.getAdminTokenFile(directory).toString());
            assertEquals("OK", driver.runCommand("connect", options).get());
        }

        void start() throws Exception {
            Map<String, ?> options = Map.of(
                    "queue", group + ".*", "concurrency", 16, "leaseMillis", 3_000, "attemptTimeoutMillis", 60_000);
            assertEquals("OK", driver.runCommand("startWorker", options).get());
            worker = executor.submit(this::handleTasks);
            for (int index = 0; index < KEY_COUNT; index++) {
                int keyIndex = index;
                producers.add(executor.submit(() -> enqueueTasks(keyIndex)));
            }
        }

        SdkApplication enqueueTasks(int keyIndex) throws Exception {
            var application = new SdkApplication(driver, "key-" + keyIndex);
            var random = new Random(keyIndex);
            while (!isStopping) {
                if (random.nextBoolean()) application.repeatFailedCalls();
                for (int count = 0; count < 3; count++) {
                    application.enqueueTask(application.createTask(queues.get(random.nextInt(2))));
                }
                application.awaitResults();
                Thread.sleep(200);
            }
            while (application.repeatFailedCalls()) application.awaitResults();
            return application;
        }

        /** Each key's tasks must start in call order, without a gap, and with one task ID each. */
        Void handleTasks() throws InterruptedException {
            Map<String, List<Long>> taskIdsByKey = new HashMap<>();
            while (true) {
                JsonNode task = driver.startedTasks.take();
                String taskKey = task.get("taskKey").asText();
                int separatorIndex = taskKey.indexOf('/');
                int index = Integer.parseInt(taskKey.substring(separatorIndex + 1));
                var taskIds =
                        taskIdsByKey.computeIfAbsent(taskKey.substring(0, separatorIndex), key -> new ArrayList<>());
                if (index == taskIds.size()) {
                    taskIds.add(task.get("taskId").asLong());
                    handledCount.incrementAndGet();
                }
                assertEquals(taskIds.size() - 1, index, group + ": " + taskKey + " started out of order");
                assertEquals(taskIds.get(index), task.get("taskId").asLong(), group + ": " + taskKey + " has two IDs");
                var unused = driver.runCommand("finishTask", Map.of("taskKey", taskKey, "outcome", "return"));
            }
        }

        void checkHistory() throws Exception {
            int taskCount = 0;
            List<String> results = new ArrayList<>();
            for (Future<SdkApplication> producer : producers) {
                taskCount += producer.get().tasks.size();
                results.addAll(producer.get().results);
            }
            while (countCompletedTasks() < taskCount) {
                if (worker.isDone()) worker.get();
                TimeUnit.MILLISECONDS.sleep(50);
            }
            if (worker.isDone()) worker.get();
            assertEquals(List.of(taskCount, taskCount), List.of(countCompletedTasks(), handledCount.get()), group);
            List<String> expectedResults =
                    List.of("OK", "DUPLICATE", "SUSPENDED", "OUTCOME_UNKNOWN", "UNAVAILABLE", "OVERLOADED");
            assertEquals(
                    List.of(),
                    results.stream()
                            .filter(result -> !expectedResults.contains(result))
                            .toList());
            assertTrue(Collections.frequency(results, "SUSPENDED") > 0, group + " suspended no key");
        }

        int countCompletedTasks() {
            return queues.stream()
                    .mapToInt(
                            queue -> (int) observer.getQueue(queue).getCounts().getCompleted())
                    .sum();
        }
    }
}
