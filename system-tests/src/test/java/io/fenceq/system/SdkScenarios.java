package io.fenceq.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.fenceq.cli.cluster.ClusterLayout;
import io.fenceq.cli.cluster.ClusterOptions;
import io.fenceq.cli.cluster.LocalCluster;
import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.cli.cluster.files.LocalSecurity;
import io.fenceq.client.ClientOptions;
import io.fenceq.client.FenceqClient;
import io.fenceq.client.FenceqException;
import io.fenceq.client.TaskRequest;
import io.fenceq.protocol.v1.CreateQueueRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The behavior that every SDK must have, against real processes that demand TLS and a token. */
@Timeout(180)
@ExtendWith(NodeClassArchive.class)
abstract class SdkScenarios {
    static final String KEY = "account-7";
    static final long LONG_MILLIS = 150_000;
    private static final String TRACEPARENT = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";

    @TempDir
    static Path directory;

    private static LocalCluster cluster;
    private static FenceqClient observer;

    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    String queue;
    private boolean usesDirectRouting = true;

    abstract SdkDriver startDriver() throws Exception;

    /** Whether the SDK also connects to the addresses that brokers advertise. */
    boolean followsRouteHints() {
        return true;
    }

    @BeforeAll
    static void startCluster() throws Exception {
        var options = new ClusterOptions(directory, 2, 1, 0, 0, 1_000);
        LocalSecurity.createFiles(directory, ClusterLayout.planNodes(options));
        cluster = LocalCluster.start(options, node -> LocalSecurity.configureNode(directory, node));
        observer = FenceqClient.connect(
                ClientOptions.of(cluster.getHttpAddresses()).withSecurity(LocalSecurity.loadClientSecurity(directory)));
    }

    @AfterAll
    static void stopCluster() {
        observer.close();
        cluster.close();
    }

    @BeforeEach
    void createQueue(TestInfo test) {
        queue = test.getDisplayName().replaceAll("\\W", "");
        observer.createQueue(CreateQueueRequest.newBuilder()
                .setQueue(queue)
                .setOrderingGroup(queue)
                .setSettings(QueueSettings.newBuilder().setRetryInitialMillis(10))
                .build());
    }

    @AfterEach
    void closeResources() throws Exception {
        while (!resources.isEmpty()) resources.pop().close();
    }

    @Test
    void deliversTaskOnce() throws Exception {
        SdkDriver sdk = connect();
        String taskKey = "\uFEFFcapture-€";
        String payload = "€".repeat(300_000);
        Map<String, String> trace = Map.of("traceparent", TRACEPARENT, "tracestate", "vendor=7");
        assertEquals("OK", enqueueTask(sdk, queue, taskKey, payload, trace).get());
        assertEquals(
                "DUPLICATE", enqueueTask(sdk, queue, taskKey, payload, Map.of()).get());
        startWorker(sdk, 4, LONG_MILLIS, LONG_MILLIS);

        JsonNode task = takeTask(sdk, taskKey, 1);
        assertTrue(payload.equals(task.get("payload").asText()));
        assertEquals(SdkDriver.JSON.valueToTree(trace), task.get("traceContext"));
        assertEquals(
                "dc42e86a3c7a4ca042a8448d7fe26bd184623919cdeedfafd60393f74532e6ea",
                task.get("idempotencyKey").asText());
        finishTask(sdk, taskKey, "return");
        assertEquals(
                waitForState(taskKey, TaskState.COMPLETED).getTaskId(),
                task.get("taskId").asLong());
    }

    @Test
    void continuesTaskBeforeItsSuccessorAndFailsTheAttemptOfARefusedStep() throws Exception {
        SdkDriver sdk = connect();
        Map<String, String> trace = Map.of("traceparent", TRACEPARENT);
        assertEquals("OK", enqueueTask(sdk, queue, "payment", "", trace).get());
        assertEquals("OK", enqueueTask(sdk, "refund").get());
        startWorker(sdk, 4, LONG_MILLIS, LONG_MILLIS);
        String largestPayload = "x".repeat(1 << 20);
        int attempt = 0;
        for (var step : List.of(
                Map.entry("absent", ""),
                Map.entry(queue, largestPayload.repeat(9)),
                Map.entry(queue, largestPayload))) {
            takeTask(sdk, "payment", ++attempt);
            assertEquals(
                    "OK",
                    sdk.runCommand("continueTask", Map.of("queue", step.getKey(), "payload", step.getValue()))
                            .get());
            finishTask(sdk, "payment", "return");
        }

        String stepKey = "fenceq:" + queue + "/step-2/" + queue + "/payment";
        JsonNode step = takeTask(sdk, stepKey, 4);
        assertTrue(largestPayload.equals(step.get("payload").asText()));
        assertEquals(SdkDriver.JSON.valueToTree(trace), step.get("traceContext"));
        finishTask(sdk, stepKey, "return");
        takeTask(sdk, "refund", 1);
        String history = waitForState("payment", TaskState.COMPLETED).toString();
        assertTrue(history.contains("QUEUE_NOT_FOUND") && history.contains("PAYLOAD_TOO_LARGE"), history);
    }

    @Test
    void scheduledTaskJoinsItsKeyWhenItIsRunOrDue() throws Exception {
        SdkDriver sdk = connect();
        long tomorrowMillis = System.currentTimeMillis() + 86_400_000;
        for (String taskKey : List.of("due", "run")) {
            Map<String, ?> task = Map.of(
                    "queue",
                    queue,
                    "taskKey",
                    taskKey,
                    "orderingKey",
                    KEY,
                    "payload",
                    "",
                    "traceContext",
                    Map.of(),
                    "scheduleAt",
                    tomorrowMillis);
            assertEquals("OK", sdk.runCommand("enqueueTask", task).get());
        }
        assertEquals("OK", enqueueTask(sdk, "charge").get());
        assertEquals(
                "OK",
                sdk.runCommand("runTaskNow", Map.of("queue", queue, "taskKey", "run"))
                        .get());
        assertEquals(
                "OK",
                sdk.runCommand("rescheduleTask", Map.of("queue", queue, "taskKey", "due"))
                        .get());

        startWorker(sdk, 4, LONG_MILLIS, LONG_MILLIS);
        for (String taskKey : List.of("charge", "run", "due")) {
            takeTask(sdk, taskKey, 1);
            finishTask(sdk, taskKey, "return");
        }
    }

    @Test
    void dropsInvalidTraceContext() throws Exception {
        SdkDriver sdk = connect();
        startWorker(sdk, 1, LONG_MILLIS, LONG_MILLIS);
        for (String parent : List.of("junk", TRACEPARENT + "-00", "00-" + "0".repeat(32) + "-b7ad6b7169203331-01")) {
            assertEquals(
                    "OK",
                    enqueueTask(sdk, queue, parent, "", Map.of("traceparent", parent))
                            .get());
            assertEquals("{}", takeTask(sdk, parent, 1).get("traceContext").toString());
            finishTask(sdk, parent, "return");
        }
    }

    @Test
    void suspendsKeyUntilFailedTaskIsEnqueued() throws Exception {
        SdkDriver sdk = connect();
        var charge = enqueueTask(sdk, queue, "charge", "x".repeat(2 << 20), Map.of());
        var refund = enqueueTask(sdk, "refund");
        assertEquals(List.of("PAYLOAD_TOO_LARGE", "SUSPENDED"), List.of(charge.get(), refund.get()));
        assertEquals("SUSPENDED", enqueueTask(sdk, "refund").get());
        assertEquals("OK", enqueueTask(sdk, "charge").get());
        assertEquals("OK", enqueueTask(sdk, "refund").get());

        assertEquals(
                "TASK_KEY_CONFLICT",
                enqueueTask(sdk, queue, "refund", "other", Map.of()).get());
        assertEquals("SUSPENDED", enqueueTask(sdk, "payout").get());
        sdk.runCommand("resumeOrderingKey", Map.of("queue", queue, "orderingKey", KEY))
                .get();
        assertEquals("OK", enqueueTask(sdk, "payout").get());
    }

    @Test
    void resumesKeyOnceAnotherClientHasCommittedEveryFailedTask() throws Exception {
        SdkDriver sdk = connect();
        queue += "-late";
        assertEquals(
                "QUEUE_NOT_FOUND",
                enqueueTask(sdk, queue, "charge", "12 €", Map.of()).get());
        observer.createQueue(queue, queue);
        assertEquals("SUSPENDED", enqueueTask(sdk, "capture").get());
        assertEquals(0, observer.getQueue(queue).getCounts().getReady(), "the lookup enqueued a failed task");

        observer.enqueueTask(queue, TaskRequest.of("charge", "12 €").withOrderingKey(KEY));
        assertEquals("SUSPENDED", enqueueTask(sdk, "refund").get());
        observer.enqueueTask(queue, TaskRequest.of("capture", "").withOrderingKey(KEY));
        assertEquals("OK", enqueueTask(sdk, "refund").get());
        assertEquals("OK", enqueueTask(sdk, "payout").get());

        assertEquals(
                "TASK_KEY_CONFLICT",
                enqueueTask(sdk, queue, "payout", "other", Map.of()).get());
        assertEquals("DUPLICATE", enqueueTask(sdk, "capture").get());
    }

    @ParameterizedTest
    @ValueSource(strings = {"throwUnreadable", "rejectUnreadable"})
    void failsAttemptWhoseExceptionIsUnreadable(String payload) throws Exception {
        observer.getAdmin()
                .updateQueue(queue, QueueSettings.newBuilder().setMaxAttempts(2).build());
        observer.enqueueTask(queue, TaskRequest.of("charge", payload));
        startWorker(connect(), 1, LONG_MILLIS, LONG_MILLIS);

        TaskStatus status = waitForState("charge", TaskState.BLOCKED);
        assertTrue(status.getHistory(1).getDetail().endsWith("the message is unreadable"), status.toString());
    }

    @Test
    void releasesTaskWithDelayAndWithoutFailure() throws Exception {
        SdkDriver sdk = connect();
        observer.enqueueTask(queue, TaskRequest.of("charge", ""));
        startWorker(sdk, 1, LONG_MILLIS, LONG_MILLIS);
        takeTask(sdk, "charge", 1);
        finishTask(sdk, "charge", "release");
        takeTask(sdk, "charge", 2);
        finishTask(sdk, "charge", "releaseWithDelay");

        TaskStatus status = waitForState("charge", TaskState.DELAYED);
        assertEquals(0, status.getFailureCount());
        assertTrue(status.getRemainingMillis() > Duration.ofMinutes(50).toMillis());
    }

    /** Runs 16 tasks at once, with a lease of 3 s. The driver's handler interprets {@code payload}. */
    void assertCompletedAtFirstAttempt(String payload) throws Exception {
        for (int index = 0; index < 16; index++) observer.enqueueTask(queue, TaskRequest.of("task-" + index, payload));
        startWorker(connect(), 16, 3_000, LONG_MILLIS);
        for (int index = 0; index < 16; index++) {
            TaskStatus status = waitForState("task-" + index, TaskState.COMPLETED);
            assertEquals(List.of(1, 0), List.of(status.getAttempt(), status.getFailureCount()));
        }
    }

    @Test
    void commitsBatchOfOneKeyAtomically() throws Exception {
        SdkDriver sdk = connect();
        observer.enqueueTask(queue, TaskRequest.of("capture", "12.50 EUR").withOrderingKey(KEY));
        assertEquals("TASK_KEY_CONFLICT", enqueueTasks(sdk, "charge", "capture"));
        assertEquals(0, observer.getQueue(queue).getCounts().getWaiting());
        sdk.runCommand("resumeOrderingKey", Map.of("queue", queue, "orderingKey", KEY))
                .get();
        assertEquals("OK", enqueueTasks(sdk, "charge", "refund"));
        assertEquals(2, observer.getQueue(queue).getCounts().getWaiting());
    }

    @Test
    void keepsCallOrderAcrossQueuesAndLostResponses() throws Exception {
        LossyProxy proxy = startProxy();
        SdkDriver sdk = connect(List.of(proxy.getAddress()), LONG_MILLIS);
        List<String> queues = List.of(queue, queue + "-refunds");
        observer.createQueue(queues.get(1), queue);
        assertEquals("OK", enqueueTask(sdk, "first").get());
        proxy.dropResponses();
        List<CompletableFuture<String>> results = new ArrayList<>();
        for (int index = 0; index < 40; index++) {
            results.add(enqueueTask(sdk, queues.get(index % 2), "task-" + index, "", Map.of()));
        }
        waitForState("task-0", TaskState.WAITING);
        proxy.resetConnections();

        long previousTaskId = 0;
        for (int index = 0; index < 40; index++) {
            assertEquals(index == 0 ? "DUPLICATE" : "OK", results.get(index).get());
            long taskId = observer.getTask(queues.get(index % 2), "task-" + index, KEY)
                    .getTaskId();
            assertTrue(taskId > previousTaskId, "task-" + index + " overtook its predecessor");
            previousTaskId = taskId;
        }
    }

    @Test
    void distinguishesUnknownOutcomeFromUnavailability() throws Exception {
        LossyProxy proxy = startProxy();
        SdkDriver sdk = connect(List.of(proxy.getAddress()), 4_000);
        while (!List.of("OK", "DUPLICATE").contains(enqueueTask(sdk, "first").get())) Thread.sleep(10);
        proxy.dropResponses();
        var sent = enqueueTask(sdk, "sent");
        waitForState("sent", TaskState.WAITING);
        proxy.close();
        SdkDriver unconnectedSdk = connect(List.of(proxy.getAddress()), 300);
        assertEquals("UNAVAILABLE", enqueueTask(unconnectedSdk, "unsent").get());
        assertEquals("OUTCOME_UNKNOWN", sent.get());
    }

    @Test
    void appliesEachKindOfHandlerFailure() throws Exception {
        SdkDriver sdk = connect();
        observer.enqueueTask(queue, TaskRequest.of("blocked", ""));
        startWorker(sdk, 1, LONG_MILLIS, LONG_MILLIS);
        takeTask(sdk, "blocked", 1);
        // Tasks without a common ordering key can start in any order.
        observer.enqueueTask(queue, TaskRequest.of("delayed", "").withOrderingKey(KEY));
        assertNull(sdk.startedTasks.poll(300, TimeUnit.MILLISECONDS), "concurrency=1 was exceeded");
        finishTask(sdk, "blocked", "permanent");
        takeTask(sdk, "delayed", 1);
        finishTask(sdk, "delayed", "throw");
        takeTask(sdk, "delayed", 2);
        finishTask(sdk, "delayed", "retryAfter");

        waitForState("blocked", TaskState.BLOCKED);
        TaskStatus delayed = waitForState("delayed", TaskState.DELAYED);
        assertTrue(delayed.getRemainingMillis() > Duration.ofMinutes(50).toMillis());
        assertTrue(delayed.getHistory(1).getDetail().endsWith(": declined"), delayed.toString());
    }

    @Test
    void extendsLeaseUntilAttemptTimeout() throws Exception {
        SdkDriver sdk = connect();
        observer.enqueueTask(queue, TaskRequest.of("slow", ""));
        startWorker(sdk, 1, 3_000, 5_000);
        takeTask(sdk, "slow", 1);
        sdk.cancelledTasks.take();
        takeTask(sdk, "slow", 2);
        TaskStatus status = observer.getTask(queue, "slow", null);
        assertTrue(status.getHistory(1).getDetail().contains("exceeded attemptTimeout"), status.toString());
    }

    @Test
    void cancelsHandlerThatCannotConfirmItsLease() throws Exception {
        LossyProxy proxy = startProxy();
        SdkDriver sdk = connect(List.of(proxy.getAddress()), LONG_MILLIS);
        observer.enqueueTask(queue, TaskRequest.of("charge", ""));
        startWorker(sdk, 1, 2_000, 2 * LONG_MILLIS);
        takeTask(sdk, "charge", 1);
        proxy.dropResponses();
        assertEquals(1, sdk.cancelledTasks.take().get("attempt").asInt());
        proxy.resetConnections();
        takeTask(sdk, "charge", 2);
    }

    @Test
    void claimsTaskWhosePushWasLost() throws Exception {
        LossyProxy proxy = startProxy();
        SdkDriver sdk = connect(List.of(proxy.getAddress()), LONG_MILLIS);
        startWorker(sdk, 4, LONG_MILLIS, LONG_MILLIS);
        observer.enqueueTask(queue, TaskRequest.of("first", ""));
        takeTask(sdk, "first", 1);
        proxy.dropResponses();
        observer.enqueueTask(queue, TaskRequest.of("lost", "12.50 EUR"));
        waitForState("lost", TaskState.LEASED);
        proxy.resetConnections();
        assertEquals("12.50 EUR", takeTask(sdk, "lost", 1).get("payload").asText());
        assertNull(sdk.startedTasks.poll(300, TimeUnit.MILLISECONDS), "a notice started a running task again");
    }

    @Test
    void finishesRunningTaskAtShutdown() throws Exception {
        SdkDriver sdk = connect();
        observer.enqueueTask(queue, TaskRequest.of("charge", "").withOrderingKey(KEY));
        observer.enqueueTask(queue, TaskRequest.of("refund", "").withOrderingKey(KEY));
        startWorker(sdk, 4, LONG_MILLIS, LONG_MILLIS);
        takeTask(sdk, "charge", 1);
        var shutdown = sdk.runCommand("shutdownWorker", Map.of());
        Thread.sleep(300);
        assertFalse(shutdown.isDone());
        finishTask(sdk, "charge", "return");
        assertEquals("OK", shutdown.get());
        assertEquals(TaskState.COMPLETED, observer.getTask(queue, "charge", KEY).getState());
        waitForState("refund", TaskState.READY);
        assertNull(sdk.startedTasks.poll());
    }

    @ParameterizedTest
    @ValueSource(strings = {"SIGKILL", "SIGTERM"})
    void completesRunningTaskAfterOwnerExits(String signal) throws Exception {
        String ownerName = observer.getQueue(queue).getPartitions(0).getOwner();
        List<String> addresses = new ArrayList<>();
        for (ClusterNode broker : cluster.getBrokers()) {
            addresses.add(broker.name().equals(ownerName) ? 0 : addresses.size(), broker.httpAddress());
        }
        SdkDriver sdk = connect(addresses, LONG_MILLIS);
        assertEquals("OK", enqueueTask(sdk, "charge").get());
        startWorker(sdk, 4, LONG_MILLIS, LONG_MILLIS);
        takeTask(sdk, "charge", 1);

        if (signal.equals("SIGKILL")) cluster.killNode(ownerName);
        else cluster.stopNode(ownerName);
        try {
            var refund = enqueueTask(sdk, "refund");
            finishTask(sdk, "charge", "return");
            assertTrue(List.of("OK", "DUPLICATE").contains(refund.get()));
            takeTask(sdk, "refund", 1);
            assertEquals(1, waitForState("charge", TaskState.COMPLETED).getAttempt());
        } finally {
            cluster.restartNode(ownerName);
            cluster.waitUntilSettled(Duration.ofMillis(LONG_MILLIS));
        }
    }

    @Test
    void reachesOwnersBehindItsOnlyConfiguredAddress() throws Exception {
        assumeTrue(followsRouteHints());
        queue += "-partitioned";
        observer.createQueue(CreateQueueRequest.newBuilder()
                .setQueue(queue)
                .setOrderingGroup(queue)
                .setPartitionCount(64)
                .build());
        LossyProxy proxy = startProxy();
        usesDirectRouting = true;
        SdkDriver sdk = connect(List.of(proxy.getAddress()), LONG_MILLIS);
        startWorker(sdk, 100, LONG_MILLIS, LONG_MILLIS);
        for (int index = 0; index < 80; index++) {
            if (index == 60) proxy.close();
            String key = "key-" + index;
            Map<String, ?> task =
                    Map.of("queue", queue, "taskKey", key, "orderingKey", key, "payload", "", "traceContext", Map.of());
            assertEquals("OK", sdk.runCommand("enqueueTask", task).get());
            takeTask(sdk, key, 1);
            finishTask(sdk, key, "return");
            waitForCompletedCount(index + 1);
        }
    }

    private void waitForCompletedCount(int count) throws InterruptedException {
        while (observer.getQueue(queue).getCounts().getCompleted() < count) Thread.sleep(10);
    }

    @Test
    void reportsUnknownToken(@TempDir Path tokenDirectory) throws Exception {
        Path tokenFile = Files.writeString(tokenDirectory.resolve("token"), "UNKNOWN.secret\n");
        SdkDriver sdk = connect(cluster.getHttpAddresses(), LONG_MILLIS, tokenFile);
        assertEquals("UNAUTHENTICATED", enqueueTask(sdk, "charge").get());
        assertEquals("UNAUTHENTICATED", startWorker(sdk, 1, LONG_MILLIS, LONG_MILLIS));

        Files.writeString(tokenFile, Files.readString(LocalSecurity.getAdminTokenFile(directory)));
        while (!enqueueTask(sdk, "charge").get().equals("OK")) Thread.sleep(10);
    }

    private LossyProxy startProxy() throws IOException {
        var proxy = new LossyProxy(cluster.getHttpAddresses().get(0));
        resources.add(proxy);
        usesDirectRouting = false; // Hints would bypass the proxy.
        return proxy;
    }

    SdkDriver connect() throws Exception {
        return connect(cluster.getHttpAddresses(), LONG_MILLIS);
    }

    private SdkDriver connect(List<String> addresses, long callTimeoutMillis) throws Exception {
        return connect(addresses, callTimeoutMillis, LocalSecurity.getAdminTokenFile(directory));
    }

    private SdkDriver connect(List<String> addresses, long callTimeoutMillis, Path tokenFile) throws Exception {
        SdkDriver sdk = startDriver();
        resources.push(sdk);
        Map<String, ?> options = Map.of(
                "addresses",
                addresses,
                "callTimeoutMillis",
                callTimeoutMillis,
                "directRouting",
                usesDirectRouting,
                "tlsCaFile",
                LocalSecurity.getAuthorityFile(directory).toString(),
                "tokenFile",
                tokenFile.toString());
        assertEquals("OK", sdk.runCommand("connect", options).get());
        return sdk;
    }

    CompletableFuture<String> enqueueTask(SdkDriver sdk, String taskKey) {
        return enqueueTask(sdk, queue, taskKey, "", Map.of());
    }

    private static CompletableFuture<String> enqueueTask(
            SdkDriver sdk, String queue, String taskKey, String payload, Map<String, String> trace) {
        return sdk.runCommand(
                "enqueueTask",
                Map.of(
                        "queue",
                        queue,
                        "taskKey",
                        taskKey,
                        "orderingKey",
                        KEY,
                        "payload",
                        payload,
                        "traceContext",
                        trace));
    }

    private String enqueueTasks(SdkDriver sdk, String... taskKeys) throws Exception {
        List<?> tasks = Stream.of(taskKeys)
                .map(taskKey -> Map.of("taskKey", taskKey, "orderingKey", KEY, "payload", "", "traceContext", Map.of()))
                .toList();
        return sdk.runCommand("enqueueTasks", Map.of("queue", queue, "tasks", tasks))
                .get();
    }

    String startWorker(SdkDriver sdk, int concurrency, long leaseMillis, long attemptTimeoutMillis) throws Exception {
        Map<String, ?> options = Map.of(
                "queue", queue,
                "concurrency", concurrency,
                "leaseMillis", leaseMillis,
                "attemptTimeoutMillis", attemptTimeoutMillis);
        return sdk.runCommand("startWorker", options).get();
    }

    static JsonNode takeTask(SdkDriver sdk, String taskKey, int attempt) throws InterruptedException {
        JsonNode task = sdk.startedTasks.take();
        assertEquals(taskKey + " " + attempt, task.get("taskKey").asText() + " " + task.get("attempt"));
        return task;
    }

    static void finishTask(SdkDriver sdk, String taskKey, String outcome) throws Exception {
        assertEquals(
                "OK",
                sdk.runCommand("finishTask", Map.of("taskKey", taskKey, "outcome", outcome))
                        .get());
    }

    private TaskStatus waitForState(String taskKey, TaskState state) throws InterruptedException {
        while (true) {
            try {
                TaskStatus status = observer.getTask(queue, taskKey, null);
                if (status.getState() == state) return status;
            } catch (FenceqException e) {
                if (e.getCode() != ErrorCode.TASK_NOT_FOUND) throw e;
            }
            Thread.sleep(10);
        }
    }
}
