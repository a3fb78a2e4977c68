package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.fenceq.client.WorkerOptions;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.Request;
import io.fenceq.store.testing.KnownIssue;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker with one slot, which payouts keep busy, offers its credit long after a rate limit has a permit for it. */
class RateLimitStarvationScenarioTest {
    private static final String PAYOUTS = "bank.payouts";
    private static final String REFUNDS = "bank.refunds";
    /** Shares a limit with the refunds, and has a worker that is always free. */
    private static final String WIRES = "wires";

    private static final int TASK_COUNT = 120;

    private final Multiset<String> handledQueues = HashMultiset.create();
    private final Set<Integer> refundPartitions = new HashSet<>();
    private Scenario scenario;
    private long handlerNanos;
    private boolean isPollingStopped;
    private boolean isLagAllowed = true;

    @ParameterizedTest(name = "rate={0}, handlerMillis={1}, isStream={2}")
    @CsvSource({"1, 400, true", "1, 400, false", "3, 400, true", "0.2, 1500, true", "1, 3000, false"})
    void servesEveryPartitionOfEveryOwner(double rate, int handlerMillis, boolean isStream) {
        scenario = new Scenario(3, 6);
        scenario.createQueueWithTasks(REFUNDS, 6, QueueSettings.newBuilder().setMaxDispatchPerSecond(rate), TASK_COUNT);
        runBusyWorker(handlerMillis, isStream);

        assertEquals(6, refundPartitions.size(), handledQueues::toString);
    }

    @ParameterizedTest(name = "rate={0}, isStream={1}")
    @CsvSource({"1, true", "1, false", "3, true"})
    void servesEveryQueueOfASharedLimit(double rate, boolean isStream) {
        scenario = new Scenario(3, 6);
        QueueSettings.Builder settings = createSharedLimit(rate);
        for (int index = 0; index < 3; index++)
            scenario.createQueueWithTasks(REFUNDS + index, 2, settings, TASK_COUNT / 2);
        runBusyWorker(400, isStream);

        for (int index = 0; index < 3; index++)
            assertTrue(handledQueues.count(REFUNDS + index) >= 3, handledQueues::toString);
    }

    @ParameterizedTest(name = "brokerCount={0}, rate={1}, ownRate={2}, isStream={3}")
    @CsvSource({"1, 1, 0, true", "1, 1, 0, false", "1, 10, 0, true", "1, 1, 1, true", "3, 1, 0, true", "3, 3, 0, false"
    })
    void getsPermitsBesideAQueueWithAFreeWorker(int brokerCount, double rate, double ownRate, boolean isStream) {
        scenario = new Scenario(brokerCount, 3);
        createQueuesOfOneLimit(rate, ownRate);
        long startNanos = scenario.scheduler.getTimeNanos();
        runBusyWorker(400, isStream);

        double permitCount = rate * (scenario.scheduler.getTimeNanos() - startNanos) / SECOND;
        assertTrue(handledQueues.count(REFUNDS) >= 5, handledQueues::toString);
        assertTrue(handledQueues.count(WIRES) >= permitCount / 2, handledQueues + " of " + permitCount);
    }

    @ParameterizedTest(name = "rate={0}, isStream={1}")
    @CsvSource({"1, true", "1, false", "0.05, true"})
    void getsPermitsAlthoughItsWorkerIsBusyForOver30Seconds(double rate, boolean isStream) {
        scenario = new Scenario(1, 3);
        createQueuesOfOneLimit(rate, 0);
        scenario.enqueueToQueue(WIRES, (int) (600 * rate));
        startBusyWorker(32_000, isStream);

        scenario.scheduler.runFor(16 * handlerNanos);

        assertTrue(handledQueues.contains(REFUNDS), handledQueues::toString);
    }

    @Test
    void keepsUpWithItsTurnsBesideAQueueWithAFreeWorker() {
        isLagAllowed = false;
        scenario = new Scenario(1, 3);
        createQueuesOfOneLimit(1, 0);

        runBusyWorker(400, /* isStream= */ true);
    }

    @Test
    void keepsUpWithItsTurnsInEveryQueueOfASharedLimit() {
        isLagAllowed = false;

        KnownIssue.expectFailure("is behind its turns", () -> servesEveryQueueOfASharedLimit(1, /* isStream= */ true));
    }

    @ParameterizedTest(name = "handlerMillis={0}")
    @ValueSource(ints = {15_000, 320_000})
    void servesEveryQueueOfRarePolls(int handlerMillis) {
        scenario = new Scenario(1, 1);
        scenario.createQueueWithTasks(REFUNDS, 1, QueueSettings.newBuilder(), 10);
        startBusyWorker(handlerMillis, /* isStream= */ false);

        scenario.scheduler.runFor(3 * handlerNanos);

        assertEquals(2, handledQueues.elementSet().size(), "a queue starves");
    }

    @Test
    void workerThatHasLeftTakesNoShare() {
        scenario = new Scenario(3, 3);
        createQueuesOfOneLimit(1, 0);
        runBusyWorker(400, /* isStream= */ false);
        isPollingStopped = true;
        scenario.scheduler.runFor(5 * SECOND);
        handledQueues.clear();
        scenario.scheduler.runFor(20 * SECOND);

        assertTrue(handledQueues.count(WIRES) >= 19, handledQueues::toString);
    }

    private void createQueuesOfOneLimit(double rate, double ownRate) {
        QueueSettings.Builder settings = createSharedLimit(rate);
        scenario.createQueueWithTasks(WIRES, 3, settings, (int) (100 * rate));
        scenario.createQueueWithTasks(REFUNDS, 1, settings.setMaxDispatchPerSecond(ownRate), TASK_COUNT / 2);
        scenario.startWorker("free-worker", scenario.getOwner(), WIRES, WorkerOptions.getDefaults(), task -> {
            handledQueues.add(WIRES);
            return CompletableFuture.completedFuture(null);
        });
    }

    private void startBusyWorker(int handlerMillis, boolean isStream) {
        handlerNanos = handlerMillis * MILLI;
        scenario.createQueueWithTasks(PAYOUTS, 1, QueueSettings.newBuilder(), TASK_COUNT);
        scenario.cluster.getCheckers().setLagAllowed(isLagAllowed);
        scenario.cluster.getCheckers().startStarvationCheck();
        if (isStream) startStream();
        else pollRepeatedly();
    }

    /** Returns once all payouts are handled. */
    private void runBusyWorker(int handlerMillis, boolean isStream) {
        startBusyWorker(handlerMillis, isStream);
        assertTrue(
                scenario.scheduler.runUntil(
                        () -> handledQueues.count(PAYOUTS) == TASK_COUNT, 4 * TASK_COUNT * handlerNanos),
                handledQueues::toString);
    }

    private void startStream() {
        scenario.startWorker(
                "busy-worker",
                scenario.getOwner(),
                "bank.*",
                WorkerOptions.getDefaults().withConcurrency(1),
                task -> {
                    var result = new CompletableFuture<Void>();
                    recordHandOut(task.queue(), task.partition());
                    scenario.scheduler.schedule(handlerNanos, () -> result.complete(null));
                    return result;
                });
    }

    private void pollRepeatedly() {
        if (isPollingStopped) return;
        Request.Builder poll = Request.newBuilder();
        poll.getLeaseTasksBuilder().addQueues("bank.*").setWaitMillis(2_000);
        var unused = scenario.submit(scenario.getOwner(), poll).thenAccept(response -> {
            List<LeasedTask> tasks = response.getLeaseTasks().getTasksList();
            for (LeasedTask task : tasks) {
                recordHandOut(task.getQueue(), task.getPartition());
                var unusedCompletion = scenario.submit(scenario.getOwner(), Scenario.createCompletion(task));
            }
            scenario.scheduler.schedule(handlerNanos, this::pollRepeatedly);
        });
    }

    private void recordHandOut(String queue, int partition) {
        handledQueues.add(queue);
        if (queue.equals(REFUNDS)) refundPartitions.add(partition);
    }

    private QueueSettings.Builder createSharedLimit(double rate) {
        Request.Builder request = Request.newBuilder();
        request.getSetRateLimitBuilder().setRateLimit("bank").setMaxDispatchPerSecond(rate);
        scenario.callSuccessfully(request);
        return QueueSettings.newBuilder().setRateLimit("bank");
    }
}
