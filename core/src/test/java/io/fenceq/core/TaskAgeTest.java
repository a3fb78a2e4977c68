package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.protocol.v1.Subscription;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The waits and shares of queues whose worker handles one task per step, and so is the bottleneck. */
class TaskAgeTest {
    private static final int STEP_MILLIS = 2;
    private static final int STEPS_PER_SECOND = 1_000 / STEP_MILLIS;

    private final SingleBroker broker = new SingleBroker(BrokerOptions.getDefaults());
    private final List<ServerFrame> frames = new ArrayList<>();
    private final Map<String, Integer> enqueueStepsByTaskKey = new HashMap<>();
    private final Map<String, Integer> maxWaitStepsByQueue = new HashMap<>();
    private final Multiset<String> leasedQueues = HashMultiset.create();
    private LinkListener<ClientFrame> stream;
    private int step;
    private int taskCount;

    /** The model is one FIFO queue for all tasks, in which the longest wait is about the stall. */
    @ParameterizedTest(name = "listsNames={0}, hasHigherPriority={1}")
    @CsvSource({"false, false", "true, false", "false, true"})
    void sharesTheBacklogOfAStallBetweenBusyAndQuietQueues(boolean listsNames, boolean hasHigherPriority) {
        List<String> queues = createQueues("bank.queue", 200, "");
        if (hasHigherPriority) createQueues("bank.urgent", 1, "priority: 9");
        startWorker(listsNames ? queues : List.of("bank.*"));
        var random = new Random(1);
        var model = new ArrayDeque<Integer>();
        int maxModelWaitSteps = 0;

        for (int index = 0; index < 24 * STEPS_PER_SECOND; index++) {
            if (random.nextDouble() < 0.9) {
                boolean isUrgent = hasHigherPriority && random.nextInt(10) == 0;
                int zipfIndex = (int) Math.pow(queues.size() + 1, random.nextDouble()) - 1;
                enqueueTasks(isUrgent ? "bank.urgent0" : queues.get(zipfIndex), 1);
                model.add(step);
            }
            boolean isStalled = index >= STEPS_PER_SECOND && index < 3 * STEPS_PER_SECOND;
            if (!isStalled && !model.isEmpty()) maxModelWaitSteps = Math.max(maxModelWaitSteps, step - model.remove());
            runStep(/* hasFreeSlot= */ !isStalled);
        }

        for (String queue : queues)
            assertTrue(
                    maxWaitStepsByQueue.getOrDefault(queue, 0) <= 2 * maxModelWaitSteps,
                    queue + " waited for " + maxWaitStepsByQueue.get(queue) + " steps, the model for "
                            + maxModelWaitSteps);
    }

    @ParameterizedTest(name = "liveQueueCount={0}")
    @ValueSource(ints = {1, 10})
    void keepsUpWithLiveQueuesBesideAnOlderBacklog(int liveQueueCount) {
        createQueues("bank.batch", 1, "");
        List<String> queues = createQueues("bank.live", liveQueueCount, "");
        startWorker(List.of("bank.*"));
        enqueueTasks("bank.batch0", 2_500);

        for (int index = 0; index < 6 * STEPS_PER_SECOND; index++) {
            if (index % 5 < 2) enqueueTasks(queues.get(taskCount % liveQueueCount), 1);
            runStep(/* hasFreeSlot= */ true);
        }

        for (String queue : queues) assertTrue(maxWaitStepsByQueue.get(queue) <= 10, maxWaitStepsByQueue::toString);
    }

    @Test
    void givesEqualSharesToStandingBacklogsOfUnequalAges() {
        List<String> queues = createQueues("bank.batch", 3, "");
        startWorker(List.of("bank.*"));
        for (String queue : queues) {
            enqueueTasks(queue, 400);
            for (int index = 0; index < 21 * STEPS_PER_SECOND; index++) runStep(/* hasFreeSlot= */ false);
        }

        while (leasedQueues.size() < 300) runStep(/* hasFreeSlot= */ true);

        for (String queue : queues) assertEquals(100, leasedQueues.count(queue), 2, leasedQueues::toString);
    }

    @ParameterizedTest(name = "listsNames={0}")
    @ValueSource(booleans = {false, true})
    void givesLowPriorityItsEighthBesideManyQueuesOfAHigherOne(boolean listsNames) {
        List<String> queues = new ArrayList<>(createQueues("bank.urgent", 900, "priority: 9"));
        for (String queue : queues) enqueueTasks(queue, 3);
        queues.addAll(createQueues("bank.low", 1, ""));
        enqueueTasks("bank.low0", 400);
        broker.advanceMillis(1_000);
        startWorker(listsNames ? queues : List.of("bank.*"));

        while (leasedQueues.size() < 2_400) runStep(/* hasFreeSlot= */ true);

        assertEquals(2_400 / 8.0, leasedQueues.count("bank.low0"), 5);
    }

    enum YoungTask {
        IDLE_FAIRNESS_KEY,
        INHERITING,
        SUCCESSOR
    }

    /** The backlog has half of the turns, and its young tasks take up to half of those. */
    @ParameterizedTest
    @EnumSource(YoungTask.class)
    void givesTurnsByAgeToABacklogThatYoungTasksPass(YoungTask type) {
        for (String queue : createQueues("bank.standing", 40, "")) enqueueTasks(queue, 50);
        createQueues("bank.stalled", 1, "");
        createQueues("urgent", 1, "priority: 9");
        broker.advanceMillis(1_000);
        startWorker(List.of("bank.*"));
        for (int index = 0; index < 200; index++) {
            enqueueTask("bank.stalled0", "", type == YoungTask.IDLE_FAIRNESS_KEY ? "batch" : "");
            // Each task of this key becomes ready at the completion of its predecessor.
            if (type == YoungTask.SUCCESSOR && index % 8 == 0) enqueueTask("bank.stalled0", "account", "");
        }
        List<String> backlog = enqueueStepsByTaskKey.keySet().stream()
                .filter(taskKey -> Integer.parseInt(taskKey.substring("task-".length())) >= 40 * 50)
                .toList();
        broker.advanceMillis(1_000);

        for (int index = 0; index < 4 * 200; index++) {
            if (index % 8 == 0 && type == YoungTask.IDLE_FAIRNESS_KEY) enqueueTask("bank.stalled0", "", "live");
            if (index % 8 == 0 && type == YoungTask.INHERITING) {
                enqueueTask("bank.stalled0", "account" + index, "");
                enqueueTask("urgent0", "account" + index, "");
            }
            runStep(/* hasFreeSlot= */ true);
        }

        assertEquals(
                0, backlog.stream().filter(enqueueStepsByTaskKey::containsKey).count());
    }

    /** The worker leases 1,000 tasks in 20 s, and each live queue always has one. */
    @ParameterizedTest(name = "backlogTaskCount={0}")
    @CsvSource({"1000, 200, 300", "3000, 5, 20"})
    void givesTurnsByAgeAfter20SecondsOnlyToAShortBacklog(int backlogTaskCount, int minLeaseCount, int maxLeaseCount) {
        createQueues("bank.stalled", 1, "");
        List<String> queues = createQueues("bank.live", 40, "");
        startWorker(List.of("bank.*"));
        enqueueTasks("bank.stalled0", backlogTaskCount);
        for (String queue : queues) enqueueTasks(queue, 2);
        int leaseCount = 0;

        for (int index = 0; index < 35 * STEPS_PER_SECOND; index++) {
            runStep(/* hasFreeSlot= */ index % 10 == 0);
            for (String queue : leasedQueues) {
                if (queues.contains(queue)) enqueueTasks(queue, 1);
                else if (index >= 25 * STEPS_PER_SECOND) leaseCount++;
            }
            leasedQueues.clear();
        }

        assertTrue(minLeaseCount <= leaseCount && leaseCount <= maxLeaseCount, "leaseCount=" + leaseCount);
    }

    private List<String> createQueues(String prefix, int count, String settings) {
        List<String> queues =
                IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
        for (String queue : queues) broker.createQueue(queue, settings);
        return queues;
    }

    private void startWorker(List<String> selectors) {
        stream = broker.openStream(frames);
        stream.onFrame(ClientFrame.newBuilder()
                .setSubscription(
                        Subscription.newBuilder().addAllQueues(selectors).setSessionId(1))
                .build());
        broker.advanceMillis(1_000);
    }

    private void enqueueTasks(String queue, int count) {
        for (int index = 0; index < count; index++) enqueueTask(queue, "", "");
    }

    private void enqueueTask(String queue, String orderingKey, String fairnessKey) {
        String taskKey = "task-" + taskCount++;
        Request.Builder request = Request.newBuilder();
        request.getEnqueueTaskBuilder().setQueue(queue).setTaskKey(taskKey).setPayload(ByteString.EMPTY);
        if (!orderingKey.isEmpty()) request.getEnqueueTaskBuilder().setOrderingKey(orderingKey);
        if (!fairnessKey.isEmpty()) request.getEnqueueTaskBuilder().setFairnessKey(fairnessKey);
        assertTrue(broker.await(broker.submit(request.build())).hasEnqueueTask());
        enqueueStepsByTaskKey.put(taskKey, step);
    }

    /** An unused slot does not accumulate. */
    private void runStep(boolean hasFreeSlot) {
        stream.onFrame(ClientFrame.newBuilder()
                .setCredits(hasFreeSlot && !enqueueStepsByTaskKey.isEmpty() ? 1 : 0)
                .build());
        broker.advanceMillis(STEP_MILLIS);
        ClientFrame.Builder completions = ClientFrame.newBuilder();
        for (ServerFrame frame : frames) {
            for (LeasedTask task : frame.getTasksList()) {
                leasedQueues.add(task.getQueue());
                maxWaitStepsByQueue.merge(
                        task.getQueue(), step - enqueueStepsByTaskKey.remove(task.getTaskKey()), Math::max);
                completions.addRequestsBuilder().getCompleteTaskBuilder().setReceipt(task.getReceipt());
            }
        }
        frames.clear();
        stream.onFrame(completions.build());
        step++;
    }
}
