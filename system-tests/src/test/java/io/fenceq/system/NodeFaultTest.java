package io.fenceq.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.cli.cluster.LocalCluster;
import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.client.ClientOptions;
import io.fenceq.client.FenceqClient;
import io.fenceq.client.FenceqException;
import io.fenceq.client.Task;
import io.fenceq.client.TaskRequest;
import io.fenceq.client.Worker;
import io.fenceq.client.WorkerOptions;
import io.fenceq.protocol.v1.CompleteTaskRequest;
import io.fenceq.protocol.v1.CreateQueueRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.ExtendLeaseRequest;
import io.fenceq.protocol.v1.LeaseTasksRequest;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Partition;
import io.fenceq.protocol.v1.ReleaseTaskRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.tools.run.TemporaryCluster;
import io.fenceq.verification.load.LoadRun;
import io.fenceq.verification.load.RunOptions;
import io.fenceq.verification.report.Counter;
import io.fenceq.verification.report.ReportSummary;
import io.fenceq.verification.report.RunResult;
import io.fenceq.verification.workload.WorkloadReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Faults on one cluster of real processes, in which 5% of the store's writes time out. Each test runs beside a load
 * whose history is checked, which must drain without a violation or a failed enqueue. Its leases outlast the test,
 * so a hand-out that is lost in a crash must be recovered by a notice, and no task may run twice.
 */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
@ExtendWith(NodeClassArchive.class)
class NodeFaultTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Map<String, String> LOAD_OVERRIDES = Map.of(
            "ratePerSecond", "200",
            "warmupSeconds", "0",
            "measuredSeconds", "600",
            "requiresStoreTimeouts", "false",
            "queues.count", "20",
            "queues.leaseMillis", "600000",
            "workers.count", "6",
            "workers.slotCount", "16");

    private static TemporaryCluster temporary;
    private static LocalCluster cluster;
    private FenceqClient client;
    private LoadRun load;

    @BeforeAll
    static void startCluster() throws Exception {
        temporary = TemporaryCluster.start(0.05, 1000, UnaryOperator.identity());
        cluster = temporary.getCluster();
    }

    @AfterAll
    static void stopCluster() {
        temporary.close();
    }

    @BeforeEach
    void startLoad() throws Exception {
        for (ClusterNode node : temporary.getNodes()) {
            if (!cluster.isRunning(node.name())) {
                cluster.restartNode(node.name());
            }
        }
        cluster.waitUntilSettled(TIMEOUT);
        client = connect(cluster.getHttpAddresses());
        load = LoadRun.start(
                WorkloadReader.readBuiltIn("demo", LOAD_OVERRIDES),
                RunOptions.of(cluster.getHttpAddresses(), 1, line -> {}));
        waitForProgress();
    }

    @AfterEach
    void checkLoad() throws Exception {
        try (LoadRun run = load) {
            client.close();
            waitForProgress();
            run.stopLoad();
            RunResult result = run.finishRun();
            String summary = ReportSummary.formatResult(result, result.getCorrectnessFailures());
            assertEquals(List.of(), result.getCorrectnessFailures(), summary);
            assertEquals(0, result.getCount(Counter.FAILED_ENQUEUE), summary);
            assertEquals(0, result.getCount(Counter.LATER_ATTEMPT), summary);
        }
    }

    @Test
    void keepsLeaseAndOrderWhenOwnerIsKilled() throws Exception {
        LeasedTask charge = enqueuePairAndLeaseFirst("owner-killed");
        Partition before = getPartition("owner-killed");

        cluster.killNode(before.getOwner());

        Partition after = getPartition("owner-killed");
        assertNotEquals(before.getOwner(), after.getOwner());
        assertTrue(after.getEpoch() > before.getEpoch());
        assertEquals(before.getReadWatermark(), after.getReadWatermark());
        assertEquals(ErrorCode.STALE_EPOCH, getErrorCode(client, createCompletion(charge.getReceipt())));
        finishPair("owner-killed", charge);
    }

    @Test
    void keepsTasksWhenStoreLeaderIsKilled() throws Exception {
        LeasedTask charge = enqueuePairAndLeaseFirst("leader-killed");
        String leaderName = temporary.findStoreLeaderName(0);

        cluster.killNode(leaderName);

        assertNotEquals(leaderName, temporary.findStoreLeaderName(0));
        finishPair("leader-killed", charge);
    }

    @Test
    void keepsTasksLeasesAndTaskKeysWhenAllNodesAreKilled() throws Exception {
        LeasedTask charge = enqueuePairAndLeaseFirst("all-killed");

        for (ClusterNode node : temporary.getNodes()) {
            cluster.killNode(node.name());
        }
        for (ClusterNode node : temporary.getNodes()) {
            cluster.restartNode(node.name());
        }

        cluster.waitUntilSettled(TIMEOUT);
        var repeat = client.enqueueTask("all-killed", createTask("charge"));
        assertTrue(repeat.getDuplicate());
        assertEquals(charge.getTaskId(), repeat.getTaskId());
        finishPair("all-killed", charge);
    }

    @Test
    void fencesPausedOwnerThatResumesAfterItWasReplaced() throws Exception {
        LeasedTask charge = enqueuePairAndLeaseFirst("owner-paused");
        ClusterNode owner = cluster.findNode(getPartition("owner-paused").getOwner());
        try (FenceqClient ownerClient = connect(List.of(owner.httpAddress()))) {
            cluster.pauseNode(owner.name());
            try {
                assertNotEquals(owner.name(), getPartition("owner-paused").getOwner());
                callWithCurrentReceipt(charge, NodeFaultTest::createRelease);
                assertEquals(charge.getAttempt() + 1, leaseTask("owner-paused").getAttempt());
                waitForProgress();
            } finally {
                cluster.resumeNode(owner.name());
            }
            // In the former owner's memory, this receipt is still current.
            assertEquals(ErrorCode.STALE_ATTEMPT, getErrorCode(ownerClient, createCompletion(charge.getReceipt())));
            assertEquals(
                    TaskState.WAITING,
                    ownerClient.getTask("owner-paused", "refund", "account").getState());
        }
    }

    @Test
    void neitherSkipsNorDuplicatesTasksWhenWritesLandAfterTheirTimeout() throws Exception {
        // A third of the timed-out writes land up to 2 s late; among 45, none does with a probability of 1e-8.
        waitUntil("45 store timeouts", () -> load.getCount(Counter.STORE_TIMEOUT) >= 45);
        assertTrue(load.getCount(Counter.UNCERTAIN_WRITE) > 0);

        // Its last late writes land after a new owner has begun.
        cluster.killNode("broker-0");

        long timeoutCount = load.getCount(Counter.STORE_TIMEOUT);
        Thread.sleep(3_000);
        waitUntil("further store timeouts", () -> load.getCount(Counter.STORE_TIMEOUT) > timeoutCount);
    }

    @Test
    void answersEveryEnqueueWithoutErrorDuringRollingRestart() throws Exception {
        client.createQueue(CreateQueueRequest.newBuilder()
                .setQueue("rolling")
                .setOrderingGroup("rolling")
                .setPartitionCount(64)
                .build());
        // Plain HTTP, because the SDK would hide a retryable error.
        var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        URI uri = URI.create("http://" + cluster.getHttpAddresses().get(0) + "/v1/queues/rolling/tasks");
        var restarts = new FutureTask<>(() -> {
            for (String name : List.of("broker-1", "broker-2")) {
                assertEquals(0, cluster.stopNode(name));
                cluster.restartNode(name);
                cluster.waitUntilSettled(TIMEOUT);
            }
            return true;
        });
        new Thread(restarts).start();
        try {
            while (!restarts.isDone()) {
                String body = "{\"taskKey\": \"" + UUID.randomUUID() + "\", \"payload\": \"\"}";
                var request = HttpRequest.newBuilder(uri)
                        .header("Content-Type", "application/json")
                        .POST(HttpRequest.BodyPublishers.ofString(body));
                var response = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
                assertEquals(200, response.statusCode(), response.body());
            }
        } finally {
            restarts.get();
        }
    }

    @Test
    void redeliversSameTaskBeforeItsSuccessorWhenWorkerIsKilled() throws Exception {
        client.createQueue("worker-killed", "worker-killed");
        long chargeId =
                client.enqueueTask("worker-killed", createTask("charge")).getTaskId();
        client.enqueueTask("worker-killed", createTask("refund"));
        Process process = StuckWorker.startProcess(String.join(",", cluster.getHttpAddresses()), "worker-killed");
        try {
            assertEquals(StuckWorker.OUTPUT_PREFIX + "charge", StuckWorker.readFirstTask(process));
        } finally {
            process.destroyForcibly().waitFor();
        }

        BlockingQueue<Task> tasks = new LinkedBlockingQueue<>();
        try (Worker unused = client.startWorker("worker-killed", WorkerOptions.getDefaults(), tasks::add)) {
            Task first = takeTask(tasks);
            assertEquals(chargeId, first.taskId());
            assertTrue(first.attempt() > 1);
            assertEquals("refund", takeTask(tasks).taskKey());
        }
    }

    @Test
    void holdsRefundUntilChargeInAnotherQueueIsCompleted() throws Exception {
        client.createQueue("charges", "payments");
        client.createQueue("refunds", "payments");
        client.enqueueTask("charges", createTask("charge"));
        assertEquals(
                TaskState.WAITING,
                client.enqueueTask("refunds", createTask("refund")).getState());
        client.enqueueTask("refunds", TaskRequest.of("unrelated", "{}").withOrderingKey("other-account"));

        BlockingQueue<Task> refunds = new LinkedBlockingQueue<>();
        try (Worker unused = client.startWorker("refunds", WorkerOptions.getDefaults(), refunds::add)) {
            assertEquals("unrelated", takeTask(refunds).taskKey());
            LeasedTask charge = leaseTask("charges");
            assertEquals(
                    TaskState.WAITING,
                    client.getTask("refunds", "refund", "account").getState());
            assertTrue(refunds.isEmpty());

            completeTask(charge);
            assertEquals("refund", takeTask(refunds).taskKey());
        }
    }

    private static FenceqClient connect(List<String> addresses) {
        return FenceqClient.connect(ClientOptions.of(addresses).withCallTimeout(TIMEOUT));
    }

    private static TaskRequest createTask(String taskKey) {
        return TaskRequest.of(taskKey, "{}").withOrderingKey("account");
    }

    private LeasedTask enqueuePairAndLeaseFirst(String queue) {
        client.createQueue(queue, queue);
        client.enqueueTask(queue, createTask("charge"));
        client.enqueueTask(queue, createTask("refund"));
        LeasedTask charge = leaseTask(queue);
        assertEquals("charge", charge.getTaskKey());
        return charge;
    }

    /** Checks that the refund still waits for the leased charge, completes both, and checks the watermarks. */
    private void finishPair(String queue, LeasedTask charge) {
        assertEquals(
                TaskState.WAITING, client.getTask(queue, "refund", "account").getState());
        completeTask(charge);
        LeasedTask refund = leaseTask(queue);
        assertEquals("refund", refund.getTaskKey());
        completeTask(refund);
        assertEquals(refund.getTaskId(), getPartition(queue).getAckWatermark());
    }

    private Partition getPartition(String queue) {
        return client.getQueue(queue).getPartitions(0);
    }

    private LeasedTask leaseTask(String queue) {
        var request = LeaseTasksRequest.newBuilder()
                .addQueues(queue)
                .setWaitMillis(60_000)
                .setLeaseMillis(600_000);
        List<LeasedTask> tasks = call(client, Request.newBuilder().setLeaseTasks(request))
                .getLeaseTasks()
                .getTasksList();
        assertFalse(tasks.isEmpty(), "no task in " + queue);
        return tasks.get(0);
    }

    private String exchangeReceipt(String receipt) {
        var request = Request.newBuilder()
                .setExtendLease(ExtendLeaseRequest.newBuilder().setReceipt(receipt));
        return call(client, request).getExtendLease().getReceipt();
    }

    private void completeTask(LeasedTask task) {
        callWithCurrentReceipt(task, NodeFaultTest::createCompletion);
    }

    /** Exchanges the receipt after each change of the owner, as the SDK's worker does. */
    private void callWithCurrentReceipt(LeasedTask task, Function<String, Request.Builder> createRequest) {
        for (String receipt = task.getReceipt(); ; receipt = exchangeReceipt(receipt)) {
            try {
                call(client, createRequest.apply(receipt));
                return;
            } catch (FenceqException e) {
                assertEquals(ErrorCode.STALE_EPOCH, e.getCode(), e.getMessage());
            }
        }
    }

    private static Request.Builder createCompletion(String receipt) {
        return Request.newBuilder()
                .setCompleteTask(CompleteTaskRequest.newBuilder().setReceipt(receipt));
    }

    private static Request.Builder createRelease(String receipt) {
        return Request.newBuilder()
                .setReleaseTask(ReleaseTaskRequest.newBuilder().setReceipt(receipt));
    }

    private static ErrorCode getErrorCode(FenceqClient target, Request.Builder request) {
        return assertThrows(FenceqException.class, () -> call(target, request)).getCode();
    }

    private static Response call(FenceqClient target, Request.Builder request) {
        try {
            return target.callAsync(request.build()).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof FenceqException failure ? failure : e;
        }
    }

    private static Task takeTask(BlockingQueue<Task> tasks) throws InterruptedException {
        Task task = tasks.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        assertNotNull(task, "no task within " + TIMEOUT);
        return task;
    }

    /** Waits until tasks that are enqueued from now on are being completed. */
    private void waitForProgress() throws Exception {
        long expectedCount = load.getCount(Counter.SENT) + 100;
        waitUntil(expectedCount + " completed tasks", () -> load.getCount(Counter.COMPLETED) >= expectedCount);
    }

    private static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.call()) {
            assertTrue(System.nanoTime() < deadlineNanos, "timed out waiting for " + description);
            Thread.sleep(20);
        }
    }
}
