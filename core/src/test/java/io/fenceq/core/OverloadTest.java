package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.fenceq.core.access.Principal;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.metrics.CoreMetrics;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.EnqueueResult;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.protocol.v1.Subscription;
import io.fenceq.protocol.v1.TaskCounts;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OverloadTest {
    private static final int FLOOD_TASK_COUNT = 5_000;
    private static final int WINDOW_BYTES = 4 << 20;

    private final SingleBroker broker = new SingleBroker();
    private int nextTaskIndex;

    @BeforeEach
    void createQueues() {
        broker.createQueue("flooded", "");
        broker.call("create_queue {queue: 'other' ordering_group: 'other'}");
    }

    @Test
    void reservesCapacityAtTheGatewayForOtherQueuesAndForCompletions() {
        broker.enqueueTasks("flooded", "account", "charge");
        LeasedTask leased = broker.leaseTask("charge");

        List<List<Response>> flood = submitEnqueues("flooded", FLOOD_TASK_COUNT);
        List<List<Response>> others = submitEnqueues("other", 20);
        broker.completeTask(leased);

        long refusedCount = countRefusals(flood);
        assertTrue(refusedCount > 0 && refusedCount < FLOOD_TASK_COUNT, "refusedCount=" + refusedCount);
        assertEquals(0, countRefusals(others));
        assertEquals(FLOOD_TASK_COUNT - refusedCount, getCounts("flooded").getReady());
        broker.advanceMillis(1_000);
        assertEquals(0, countRefusals(submitEnqueues("flooded", 1_000)));
    }

    @Test
    void answersOtherQueuesOfAFloodedStreamAtOnceAndSpreadsItsRefusalsOverASecond() {
        broker.enqueueTasks("other", "account", "charge");
        var producer = new WorkerLink();
        ClientFrame.Builder frame = ClientFrame.newBuilder();
        int floodCount = 20_000;
        for (int id = 0; id <= floodCount; id++) {
            frame.addRequestsBuilder()
                    .setId(id)
                    .getEnqueueTaskBuilder()
                    .setQueue(id < floodCount ? "flooded" : "other")
                    .setTaskKey("task-" + id)
                    .setPayload(ByteString.EMPTY);
        }
        broker.getGateway().acceptClient(Principal.ANONYMOUS, producer).onFrame(frame.build());

        broker.advanceMillis(1);
        assertTrue(producer.responses.stream()
                .anyMatch(response -> response.getId() == floodCount && response.hasEnqueueTask()));
        broker.advanceMillis(500);
        assertTrue(producer.responses.size() < floodCount * 3 / 4, "responseCount=" + producer.responses.size());
        broker.advanceMillis(700);
        assertEquals(floodCount + 1, producer.responses.size());
        assertEquals(
                producer.responses.stream().filter(Response::hasEnqueueTask).count() - 1,
                getCounts("flooded").getReady());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void pausesTheInputOfARefusedProducerWhileTheGatewayLags(int batchSize) {
        assertEquals(
                List.of(64 << 10, 0, 64 << 10, Integer.MAX_VALUE),
                recordInputWindows(batchSize, 200, ClientFrame.newBuilder()));
    }

    @Test
    void keepsTheInputWindowWhileTheGatewayHasSpareCpu() {
        assertEquals(List.of(), recordInputWindows(1, 0, ClientFrame.newBuilder()));
    }

    @ParameterizedTest
    @CsvSource({
        "0, true, 500, true",
        "1, true, 500, false",
        "1, false, 500, false",
        "0, false, 500, false",
        "0, true, 6000, false"
    })
    void throttlesDuplicatesOnlyIfAStreamWithoutClockRepeatsItsRecentTasks(
            int workerTimeMillis, boolean isSameStream, int delayMillis, boolean isThrottled) {
        ClientFrame.Builder frame = ClientFrame.newBuilder().setWorkerTimeMillis(workerTimeMillis);
        for (int id = 0; id < 100; id++) {
            var task = EnqueueTaskRequest.newBuilder().setQueue("flooded").setPayload(ByteString.EMPTY);
            frame.addRequestsBuilder().setId(id).setEnqueueTask(task.setTaskKey("task-" + id));
        }
        var link = new WorkerLink();
        var stream = broker.getGateway().acceptClient(Principal.ANONYMOUS, link);
        stream.onFrame(frame.build());
        broker.advanceMillis(delayMillis);
        broker.pauseMillis(200);
        broker.advanceMillis(1);

        if (!isSameStream) stream = broker.getGateway().acceptClient(Principal.ANONYMOUS, link);
        stream.onFrame(frame.build());
        broker.advanceMillis(500);

        assertEquals(200, link.responses.size());
        assertEquals(isThrottled, !link.inputWindows.isEmpty());
    }

    @ParameterizedTest
    @CsvSource({"200, 0", "1000, 0", "1000, 4000"})
    void acceptsAWholeBatchAtAnIdleOwnerWithSmallLimits(int taskCount, int payloadBytes) {
        BrokerOptions defaults = BrokerOptions.getDefaults();
        var smallBroker = new SingleBroker(defaults.scaleLimits(256.0 / defaults.maxPendingEnqueues()));
        smallBroker.createQueue("orders", "");
        Request.Builder request = Request.newBuilder();
        for (int index = 0; index < taskCount; index++) {
            request.getEnqueueTasksBuilder()
                    .addTasksBuilder()
                    .setQueue("orders")
                    .setTaskKey("task-" + index)
                    .setPayload(ByteString.copyFrom(new byte[payloadBytes]));
        }

        Response response = smallBroker.await(smallBroker.submit(request.build()));

        assertEquals(
                taskCount,
                response.getEnqueueTasks().getResultsList().stream()
                        .filter(EnqueueResult::hasTask)
                        .count());
    }

    @Test
    void keepsTheInputWindowOfAnSdkThatHasItsOwnWindows() {
        ClientFrame.Builder frame = ClientFrame.newBuilder().setRequestsRouteHints(true);

        assertEquals(List.of(), recordInputWindows(1, 200, frame));
    }

    @Test
    void tellsAnSdkThePartitionsOfAnOverloadedQueueOnce() {
        broker.enqueueTasks("flooded", "account", "charge");
        broker.setSpaceLow(true);
        broker.advanceMillis(1);
        ClientFrame.Builder frame = ClientFrame.newBuilder().setRequestsRouteHints(true);
        for (int id = 0; id < 10; id++) {
            var task = EnqueueTaskRequest.newBuilder().setQueue("flooded").setPayload(ByteString.EMPTY);
            frame.addRequestsBuilder().setId(id).setEnqueueTask(task.setTaskKey("task-" + id));
        }
        var link = new WorkerLink();

        broker.getGateway().acceptClient(Principal.ANONYMOUS, link).onFrame(frame.build());
        broker.advanceMillis(500);

        assertEquals(10, link.responses.stream().filter(Response::hasProblem).count());
        assertEquals(List.of("flooded"), link.hintedQueues);
    }

    @Test
    void keepsTheInputWindowOfAWorker() {
        ClientFrame.Builder subscription = ClientFrame.newBuilder();
        subscription.getSubscriptionBuilder().addQueues("other").setSessionId(1);
        assertEquals(List.of(), recordInputWindows(1, 200, subscription));

        ClientFrame.Builder completion = ClientFrame.newBuilder();
        completion.addRequestsBuilder().getCompleteTaskBuilder();
        assertEquals(List.of(), recordInputWindows(1, 200, completion));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void delaysExcessUnaryRefusalsForHalfASecondUnlessACallerHasDisconnected(boolean hasDisconnected) {
        broker.setSpaceLow(true);
        submitEnqueues("flooded", 2 * FLOOD_TASK_COUNT);
        Request.Builder request = Request.newBuilder();
        request.getEnqueueTaskBuilder().setQueue("flooded").setTaskKey("last").setPayload(ByteString.EMPTY);
        Runnable disconnect = broker.getGateway().submit(Principal.ANONYMOUS, request.build(), response -> {});
        broker.advanceMillis(100);
        if (hasDisconnected) disconnect.run();
        broker.advanceMillis(500);

        List<List<Response>> responses = submitEnqueues("flooded", FLOOD_TASK_COUNT);
        broker.advanceMillis(200);
        assertEquals(hasDisconnected, responses.stream().noneMatch(List::isEmpty));
        broker.advanceMillis(350);
        assertTrue(responses.stream().noneMatch(List::isEmpty));
        assertEquals(FLOOD_TASK_COUNT, countRefusals(responses));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void delaysExcessRefusalsOfBatches(boolean usesStream) {
        broker.setSpaceLow(true);
        var link = new WorkerLink();
        var stream = broker.getGateway().acceptClient(Principal.ANONYMOUS, link);
        for (int id = 0; id < FLOOD_TASK_COUNT; id++) {
            Request.Builder request = Request.newBuilder().setId(id);
            for (int index = 0; index < 2; index++)
                request.getEnqueueTasksBuilder()
                        .addTasksBuilder()
                        .setQueue("flooded")
                        .setTaskKey("task-" + nextTaskIndex++)
                        .setPayload(ByteString.EMPTY);
            if (usesStream)
                stream.onFrame(ClientFrame.newBuilder().addRequests(request).build());
            else broker.getGateway().submit(Principal.ANONYMOUS, request.build(), link.responses::add);
            broker.advanceMillis(0);
        }

        broker.advanceMillis(200);
        assertTrue(link.responses.size() < FLOOD_TASK_COUNT / 2, "responseCount=" + link.responses.size());
        broker.advanceMillis(1_000);
        assertEquals(FLOOD_TASK_COUNT, link.responses.size());
        for (Response response : link.responses) {
            assertEquals(
                    List.of(ErrorCode.OVERLOADED, ErrorCode.OVERLOADED),
                    response.getEnqueueTasks().getResultsList().stream()
                            .map(result -> result.getProblem().getCode())
                            .toList());
        }
    }

    /** One stream is paused after a twentieth of these refusals. */
    @Test
    void pausesProducersThatExceedTheRefusalBudgetOnlyTogether() {
        broker.setSpaceLow(true);
        broker.pauseMillis(200);
        broker.advanceMillis(1);
        var link = new WorkerLink();
        for (int streamIndex = 0; streamIndex < 40; streamIndex++) {
            ClientFrame.Builder frame = ClientFrame.newBuilder();
            for (int id = 0; id < 1_000; id++)
                frame.addRequestsBuilder()
                        .setId(id)
                        .getEnqueueTaskBuilder()
                        .setQueue("flooded")
                        .setTaskKey("task-" + nextTaskIndex++)
                        .setPayload(ByteString.EMPTY);
            broker.getGateway().acceptClient(Principal.ANONYMOUS, link).onFrame(frame.build());
        }
        broker.advanceMillis(50);

        assertTrue(link.inputWindows.contains(64 << 10), "the gateway does not lag");
        assertTrue(link.inputWindows.contains(0), "no stream was paused");
    }

    @Test
    void completesATaskWhilePollsFillTheLimitOnPendingRequests() {
        broker.enqueueTasks("flooded", "account", "charge");
        LeasedTask leased = broker.leaseTask("charge");
        List<Response> responses;
        do {
            responses = broker.submit("lease_tasks {queues: 'other' wait_millis: 60000}");
        } while (responses.isEmpty());
        assertEquals(1, countRefusals(List.of(responses)));

        broker.completeTask(leased);
    }

    @Test
    void admitsACompletionWhileAnotherShardFillsItsLimitOnReceipts() {
        var smallBroker = new SingleBroker(BrokerOptions.getDefaults().scaleLimits(0.01));
        for (String queue : List.of("flooded", "other"))
            smallBroker.call("create_queue {queue: '" + queue + "' ordering_group: '" + queue + "'}");
        smallBroker.enqueueTasks("flooded", "account", "charge");
        String extension =
                "extend_lease {receipt: '" + smallBroker.leaseTask("charge").getReceipt() + "'}";
        smallBroker.enqueueTasks("other", "account", "payout");
        String completion =
                "complete_task {receipt: '" + smallBroker.leaseTask("payout").getReceipt() + "'}";
        smallBroker.setWritesFailing(true);
        List<Response> responses;
        do {
            responses = smallBroker.submit(extension);
            smallBroker.advanceMillis(0);
        } while (responses.isEmpty());
        assertEquals(1, countRefusals(List.of(responses)));

        List<Response> completionResponses = smallBroker.submit(completion);
        smallBroker.advanceMillis(0);
        assertEquals(List.of(), completionResponses);
    }

    @Test
    void refusesNewTasksButDrainsWhileTheDiskIsNearlyFull() {
        broker.enqueueTasks("flooded", "account", "charge", "refund");
        broker.setSpaceLow(true);

        assertEquals(1, countRefusals(submitEnqueues("other", 1)));
        broker.enqueueTasks("flooded", "account", "charge");
        assertEquals(List.of("charge", "refund"), broker.drainTasks());
        broker.setSpaceLow(false);
        assertEquals(0, countRefusals(submitEnqueues("other", 1)));
    }

    @Test
    void leasesBoundedBytesToAWorkerThatDoesNotReadAndTheRestOnceItDoes() {
        int taskCount = 400;
        var task = EnqueueTaskRequest.newBuilder()
                .setQueue("flooded")
                .setPayload(ByteString.copyFrom(new byte[256 << 10]));
        for (int index = 0; index < taskCount; index++) {
            Request request = Request.newBuilder()
                    .setEnqueueTask(task.setTaskKey("task-" + index))
                    .build();
            assertTrue(broker.await(broker.submit(request)).hasEnqueueTask());
        }
        WorkerLink worker = subscribeWorker(4_096);

        broker.advanceMillis(1_000);
        assertTrue(
                worker.unreadBytes > 0 && worker.unreadBytes <= 4 * WINDOW_BYTES, "unreadBytes=" + worker.unreadBytes);
        assertEquals(worker.taskCount, getCounts("flooded").getLeased());
        for (int index = 0; index < 100; index++) {
            worker.unreadBytes = 0;
            broker.advanceMillis(100);
        }
        assertEquals(taskCount, worker.taskCount);
    }

    @Test
    void leasesOtherQueuesTasksWhileASlowWorkerHoldsAllItCan() {
        for (int index = 0; index < 5; index++) assertEquals(0, countRefusals(submitEnqueues("flooded", 1_000)));
        WorkerLink worker = subscribeWorker(5_000);
        broker.advanceMillis(1_000);
        assertTrue(worker.taskCount > 1_000 && worker.taskCount < 5_000, "taskCount=" + worker.taskCount);

        broker.enqueueTasks("other", "account", "charge");
        assertEquals(
                1, broker.call("lease_tasks {queues: 'other'}").getLeaseTasks().getTasksCount());
    }

    @Test
    void writesNoMoreToTheStoreForIdleQueues() {
        long emptyWriteCount = countWritesInOneMinute();
        for (int index = 0; index < 1_000; index++) {
            broker.call("create_queue {queue: 'idle-" + index + "' ordering_group: 'idle-" + index + "'}");
        }

        long writeCount = countWritesInOneMinute();
        assertTrue(writeCount <= emptyWriteCount + 1, writeCount + " writes, against " + emptyWriteCount);
    }

    /** Adds 5,000 tasks to {@code frame}, all of which are refused, and returns the resulting limits of its stream's window. */
    private List<Integer> recordInputWindows(int batchSize, int lagMillis, ClientFrame.Builder frame) {
        broker.setSpaceLow(true);
        broker.pauseMillis(lagMillis);
        broker.advanceMillis(1);
        var task = EnqueueTaskRequest.newBuilder().setQueue("flooded").setPayload(ByteString.EMPTY);
        for (int id = 0; id < FLOOD_TASK_COUNT / batchSize; id++) {
            Request.Builder request = frame.addRequestsBuilder().setId(id);
            for (int index = 0; index < batchSize; index++) {
                task.setTaskKey("task-" + nextTaskIndex++);
                if (batchSize == 1) request.setEnqueueTask(task);
                else request.getEnqueueTasksBuilder().addTasks(task);
            }
        }
        var link = new WorkerLink();
        broker.getGateway().acceptClient(Principal.ANONYMOUS, link).onFrame(frame.build());
        broker.advanceMillis(500);
        return link.inputWindows;
    }

    private WorkerLink subscribeWorker(int slotCount) {
        var worker = new WorkerLink();
        broker.getGateway()
                .acceptClient(Principal.ANONYMOUS, worker)
                .onFrame(ClientFrame.newBuilder()
                        .setSubscription(
                                Subscription.newBuilder().addQueues("flooded").setSessionId(1))
                        .setCredits(slotCount)
                        .build());
        return worker;
    }

    private long countWritesInOneMinute() {
        broker.advanceMillis(20_000);
        long countBefore = broker.getCore().getMetrics().get(CoreMetrics.Counter.STORE_WRITES);
        broker.advanceMillis(60_000);
        return broker.getCore().getMetrics().get(CoreMetrics.Counter.STORE_WRITES) - countBefore;
    }

    private List<List<Response>> submitEnqueues(String queue, int count) {
        List<List<Response>> responses = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            responses.add(broker.submit(
                    "enqueue_task {queue: '" + queue + "' task_key: 'task-" + nextTaskIndex++ + "' payload: ''}"));
        }
        return responses;
    }

    private long countRefusals(List<List<Response>> responses) {
        List<Problem> problems = responses.stream()
                .map(broker::await)
                .filter(Response::hasProblem)
                .map(Response::getProblem)
                .toList();
        problems.forEach(problem -> assertEquals(ErrorCode.OVERLOADED, problem.getCode()));
        return problems.size();
    }

    private TaskCounts getCounts(String queue) {
        return broker.call("get_queue {queue: '" + queue + "'}").getGetQueue().getCounts();
    }

    private static final class WorkerLink implements Link<ServerFrame> {
        final List<Response> responses = new ArrayList<>();
        final List<Integer> inputWindows = new ArrayList<>();
        final List<String> hintedQueues = new ArrayList<>();
        long unreadBytes;
        int taskCount;

        @Override
        public void send(ServerFrame frame) {
            unreadBytes += frame.getSerializedSize();
            taskCount += frame.getTasksCount();
            responses.addAll(frame.getResponsesList());
            frame.getQueueShardsList().forEach(shards -> hintedQueues.add(shards.getQueue()));
        }

        @Override
        public boolean isWritable() {
            return unreadBytes < WINDOW_BYTES / 2;
        }

        @Override
        public void limitInputWindow(int maxBytes) {
            inputWindows.add(maxBytes);
        }

        @Override
        public void close() {
            throw new AssertionError("the broker closed the worker's stream");
        }
    }
}
