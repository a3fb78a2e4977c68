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
        for (int index = 0; index < count; index++) {
            String taskKey = "task-" + taskCount++;
            Request.Builder request = Request.newBuilder();
            request.getEnqueueTaskBuilder().setQueue(queue).setTaskKey(taskKey).setPayload(ByteString.EMPTY);
            assertTrue(broker.await(broker.submit(request.build())).hasEnqueueTask());
            enqueueStepsByTaskKey.put(taskKey, step);
        }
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
