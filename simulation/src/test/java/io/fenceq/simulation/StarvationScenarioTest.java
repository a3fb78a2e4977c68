package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.fenceq.client.WorkerOptions;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Request;
import io.fenceq.simulation.cluster.SimulatedBroker;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A worker that the queue of payouts keeps busy also subscribes to queues of refunds, whose leases must wait for something. */
class StarvationScenarioTest {
    private static final String PAYOUTS = "bank.payouts";
    private static final List<String> REFUND_QUEUES = List.of("bank.refunds-0", "bank.refunds-1");
    private static final int UNFINISHED_PAYOUT_COUNT = 24;
    private static final int MEASURED_TASK_COUNT = 100;
    private static final int MIN_REFUND_COUNT = 5;

    /** Longer than an owner keeps an unused permit. */
    private static final long HANDLER_NANOS = 200 * MILLI;

    enum Cause {
        BACKLOG,
        RETRIES,
        RATE_LIMIT,
        EVICTED_BACKLOG,
        /** Pulls end at their size limit, before their last credit. */
        RETRIES_BESIDE_LARGE_TASKS
    }

    enum Consumer {
        STREAM_WITH_ONE_SLOT(1),
        STREAM(8),
        POLL_OF_ONE_TASK(1),
        POLL(8);

        final int slotCount;

        Consumer(int slotCount) {
            this.slotCount = slotCount;
        }
    }

    private final Multiset<String> handledQueues = HashMultiset.create();
    private Scenario scenario;
    private ByteString payoutPayload = ByteString.EMPTY;
    private int enqueuedCount;

    static Stream<Arguments> listCases() {
        return Lists.<Object>cartesianProduct(List.of(Cause.values()), List.of(Consumer.values()), List.of(true, false))
                .stream()
                // A pull of one credit cannot end early, and large tasks are slow to check.
                .filter(values -> values.get(0) != Cause.RETRIES_BESIDE_LARGE_TASKS
                        || (((Consumer) values.get(1)).slotCount > 1
                                && values.get(2).equals(true)))
                .map(values -> Arguments.of(values.toArray()));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void servesEverySubscribedQueue(Cause cause, Consumer consumer, boolean isLocal) {
        scenario = new Scenario(3, 1, 1, /* limitFactor= */ cause == Cause.EVICTED_BACKLOG ? 0.05 : 20);
        for (String queue : REFUND_QUEUES) createRefunds(queue, cause);
        // A new owner has no prepaid hand-outs.
        if (cause == Cause.BACKLOG) scenario.crashOwner();
        if (cause == Cause.EVICTED_BACKLOG) {
            for (int index = 0; index < 40; index++) scenario.createQueueWithTasks("other" + index, 1);
            scenario.scheduler.runFor(SECOND);
        }
        if (cause == Cause.RETRIES_BESIDE_LARGE_TASKS) payoutPayload = ByteString.copyFrom(new byte[900 << 10]);
        scenario.createQueueWithTasks(PAYOUTS, 0);
        for (int index = 0; index < UNFINISHED_PAYOUT_COUNT; index++) enqueueTask(PAYOUTS, payoutPayload);

        scenario.cluster.getCheckers().startStarvationCheck();
        SimulatedBroker gateway = isLocal ? scenario.getOwner() : findOtherLiveBroker();
        switch (consumer) {
            case STREAM_WITH_ONE_SLOT, STREAM -> startStream(gateway, consumer.slotCount);
            case POLL_OF_ONE_TASK, POLL -> pollRepeatedly(gateway, consumer.slotCount);
        }
        scenario.runUntil(() -> handledQueues.size() >= MEASURED_TASK_COUNT);

        for (String queue : REFUND_QUEUES)
            assertTrue(handledQueues.count(queue) >= MIN_REFUND_COUNT, handledQueues::toString);
        assertTrue(handledQueues.count(PAYOUTS) >= MEASURED_TASK_COUNT / 4, handledQueues::toString);
    }

    private SimulatedBroker findOtherLiveBroker() {
        return scenario.cluster.getBrokers().stream()
                .filter(broker -> broker.getNode().isAlive() && !broker.equals(scenario.getOwner()))
                .findFirst()
                .orElseThrow();
    }

    private void createRefunds(String queue, Cause cause) {
        Request.Builder creation = Request.newBuilder();
        var settings = creation.getCreateQueueBuilder()
                .setQueue(queue)
                .setOrderingGroup(queue)
                .getSettingsBuilder();
        if (cause == Cause.RATE_LIMIT) settings.setMaxDispatchPerSecond(100);
        assertTrue(scenario.call(scenario.getOwner(), creation).hasCreateQueue());
        int taskCount = cause == Cause.BACKLOG || cause == Cause.EVICTED_BACKLOG ? 110 : 40;
        for (int index = 0; index < taskCount; index++) enqueueTask(queue, ByteString.EMPTY);
        if (cause != Cause.RETRIES && cause != Cause.RETRIES_BESIDE_LARGE_TASKS) return;

        // These attempts use up the prepaid hand-outs.
        Request.Builder poll = Request.newBuilder();
        poll.getLeaseTasksBuilder().addQueues(queue).setMaxTasks(taskCount).setWaitMillis(1_000);
        for (int failureCount = 0; failureCount < 2 * taskCount; ) {
            for (LeasedTask task :
                    scenario.call(scenario.getOwner(), poll).getLeaseTasks().getTasksList()) {
                Request.Builder failure = Request.newBuilder();
                failure.getFailTaskBuilder().setReceipt(task.getReceipt()).setRetryDelayMillis(1);
                assertTrue(scenario.call(scenario.getOwner(), failure).hasFailTask());
                failureCount++;
            }
        }
    }

    private void startStream(SimulatedBroker gateway, int slotCount) {
        scenario.startWorker(
                "worker", gateway, "bank.*", WorkerOptions.getDefaults().withConcurrency(slotCount), task -> {
                    var result = new CompletableFuture<Void>();
                    recordHandOut(task.queue());
                    scenario.scheduler.schedule(HANDLER_NANOS, () -> result.complete(null));
                    return result;
                });
    }

    private void pollRepeatedly(SimulatedBroker gateway, int maxTaskCount) {
        Request.Builder poll = Request.newBuilder();
        poll.getLeaseTasksBuilder()
                .addQueues(PAYOUTS)
                .addAllQueues(REFUND_QUEUES)
                .setMaxTasks(maxTaskCount);
        var unused = scenario.submit(gateway, poll).thenAccept(response -> {
            for (LeasedTask task : response.getLeaseTasks().getTasksList()) {
                recordHandOut(task.getQueue());
                var unusedCompletion = scenario.submit(gateway, Scenario.createCompletion(task));
            }
            scenario.scheduler.schedule(HANDLER_NANOS, () -> pollRepeatedly(gateway, maxTaskCount));
        });
    }

    /** Replaces each payout with a new one. */
    private void recordHandOut(String queue) {
        handledQueues.add(queue);
        if (!queue.equals(PAYOUTS)) return;
        var unused = scenario.submit(scenario.getOwner(), createEnqueue(PAYOUTS, payoutPayload));
    }

    private void enqueueTask(String queue, ByteString payload) {
        assertTrue(scenario.call(scenario.getOwner(), createEnqueue(queue, payload))
                .hasEnqueueTask());
    }

    private Request.Builder createEnqueue(String queue, ByteString payload) {
        String key = "task" + enqueuedCount++;
        Request.Builder enqueue = Scenario.createEnqueue(key, key);
        enqueue.getEnqueueTaskBuilder().setQueue(queue).setPayload(payload);
        return enqueue;
    }
}
