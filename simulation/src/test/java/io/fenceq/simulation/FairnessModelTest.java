package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.RepairAction;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.SuccessorAction;
import io.fenceq.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the leases of one partition with a model: each fairness key has a list of tasks, and the lists take turns. Tasks leave
 * their lists early, by a cancellation or by inheriting a priority. The priorities have lists too, and the lower ones share one turn in eight.
 */
class FairnessModelTest {
    private static final List<String> FAIRNESS_KEYS = List.of("", "a", "b", "c");
    private static final List<Integer> PRIORITIES = List.of(3, 5, 7);

    /** The turns by which a key may differ from another one: a gap that is too short to be closed, and the duration of a scan. */
    private static final int MAX_TURN_DIFFERENCE = 8;

    private final Map<String, List<String>> taskKeysByFairnessKey = new TreeMap<>();
    private final TreeMap<Integer, List<String>> taskKeysByPriority = new TreeMap<>();

    /** The leases of the second key less those of the first, since both have had tasks. */
    private final Map<List<String>, Integer> leadsByKeys = new HashMap<>();

    /** The leases since each priority had one, where 0 stands for the tasks that inherit none. */
    private final Multiset<Integer> waitsByPriority = HashMultiset.create();

    private Scenario scenario;
    private Random random;
    private int taskCount;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("fenceq.seedCount", 24));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void servesKeysAndPrioritiesInTurn(long seed) {
        random = new Random(new Random(seed).nextLong());
        scenario = new Scenario(seed, new SimulatedCluster.Topology(2, 1, 1, BrokerOptions.getDefaults()));
        for (int priority : PRIORITIES) {
            Request.Builder creation = Request.newBuilder();
            creation.getCreateQueueBuilder()
                    .setQueue("refunds" + priority)
                    .setOrderingGroup(Scenario.QUEUE)
                    .getSettingsBuilder()
                    .setPriority(priority);
            scenario.callSuccessfully(creation);
        }
        for (int step = 0; step < 30; step++) {
            String fairnessKey = FAIRNESS_KEYS.get(random.nextInt(FAIRNESS_KEYS.size()));
            switch (step < 4 ? 0 : random.nextInt(6)) {
                case 0, 1, 2 -> enqueueTasks(fairnessKey, random.nextInt(1, 60));
                case 3 -> removeTasks(fairnessKey).forEach(this::cancelTask);
                case 4 -> inheritPriority(removeTasks(fairnessKey), PRIORITIES.get(random.nextInt(PRIORITIES.size())));
                default -> leaseTasks(random.nextInt(40));
            }
        }
        // A new owner forgets most keys, which matters only for their further tasks.
        if (random.nextBoolean()) scenario.crashOwner();
        leaseTasks(Integer.MAX_VALUE);
    }

    private void enqueueTasks(String fairnessKey, int count) {
        Request.Builder batch = Request.newBuilder();
        for (int index = 0; index < count; index++) {
            String taskKey = fairnessKey + "-" + taskCount++;
            var task = Scenario.createEnqueue(taskKey, taskKey).getEnqueueTaskBuilder();
            batch.getEnqueueTasksBuilder().addTasks(fairnessKey.isEmpty() ? task : task.setFairnessKey(fairnessKey));
            taskKeysByFairnessKey
                    .computeIfAbsent(fairnessKey, key -> new ArrayList<>())
                    .add(taskKey);
        }
        scenario.callSuccessfully(batch);
    }

    /** Takes some consecutive tasks out of the model, often the first or the last ones, and returns them in one of three orders. */
    private List<String> removeTasks(String fairnessKey) {
        List<String> all = taskKeysByFairnessKey.getOrDefault(fairnessKey, new ArrayList<>());
        int fromIndex = random.nextBoolean() ? 0 : random.nextInt(all.size() + 1);
        int toIndex = random.nextInt(3) == 0 ? all.size() : random.nextInt(fromIndex, all.size() + 1);
        List<String> removed = new ArrayList<>(all.subList(fromIndex, toIndex));
        all.removeAll(removed);
        forgetEmptyLists();
        if (random.nextBoolean()) Collections.reverse(removed);
        else if (random.nextBoolean()) Collections.shuffle(removed, random);
        return removed;
    }

    private void cancelTask(String taskKey) {
        Request.Builder repair = Request.newBuilder();
        repair.getRepairTaskBuilder()
                .setQueue(Scenario.QUEUE)
                .setTaskKey(taskKey)
                .setAction(RepairAction.CANCEL)
                .setSuccessors(SuccessorAction.RELEASE_SUCCESSORS);
        scenario.callSuccessfully(repair);
    }

    private void inheritPriority(List<String> taskKeys, int priority) {
        for (String taskKey : taskKeys) {
            Request.Builder refund = Scenario.createEnqueue(taskKey, "refund" + taskKey);
            refund.getEnqueueTaskBuilder().setQueue("refunds" + priority);
            scenario.callSuccessfully(refund);
            taskKeysByPriority
                    .computeIfAbsent(priority, key -> new ArrayList<>())
                    .add(taskKey);
        }
    }

    private void leaseTasks(int maxCount) {
        scenario.scheduler.runFor(SECOND);
        Request.Builder poll = Scenario.createPoll();
        poll.getLeaseTasksBuilder().setLeaseMillis(3_600_000);
        for (int count = 0;
                count < maxCount && !(taskKeysByFairnessKey.isEmpty() && taskKeysByPriority.isEmpty());
                count++) {
            LeasedTask task = scenario.callSuccessfully(poll).getLeaseTasks().getTasks(0);
            int priority = taskKeysByPriority.keySet().stream()
                    .filter(key -> taskKeysByPriority.get(key).remove(task.getTaskKey()))
                    .findFirst()
                    .orElse(0);
            checkPriorityTurn(priority);
            if (priority == 0) checkFairTurn(task.getTaskKey());
            forgetEmptyLists();
        }
    }

    /** A turn that is meant for a task without a fairness key can go to an inheriting one, until a scan has found the former. */
    private void checkPriorityTurn(int leasedPriority) {
        waitsByPriority.addAll(taskKeysByPriority.keySet());
        if (!taskKeysByFairnessKey.isEmpty()) waitsByPriority.add(0);
        waitsByPriority.setCount(leasedPriority, 0);
        for (int priority : waitsByPriority.elementSet()) {
            int maxWait = 8 * PRIORITIES.size() * (priority == 0 ? 2 : 1) + 8;
            assertTrue(waitsByPriority.count(priority) <= maxWait, "the waits by priority are " + waitsByPriority);
        }
    }

    private void checkFairTurn(String taskKey) {
        String leasedKey = taskKey.substring(0, taskKey.indexOf('-'));
        List<String> taskKeys = taskKeysByFairnessKey.get(leasedKey);
        if (leasedKey.isEmpty())
            assertTrue(taskKeys.indexOf(taskKey) <= MAX_TURN_DIFFERENCE, taskKey + " in " + taskKeys);
        else assertEquals(taskKeys.get(0), taskKey);
        taskKeys.remove(taskKey);
        for (String otherKey : taskKeysByFairnessKey.keySet()) {
            if (otherKey.equals(leasedKey)) continue;
            leadsByKeys.merge(List.of(leasedKey, otherKey), -1, Integer::sum);
            int lead = leadsByKeys.merge(List.of(otherKey, leasedKey), 1, Integer::sum);
            assertTrue(lead <= MAX_TURN_DIFFERENCE, taskKey + " has given the leads " + leadsByKeys);
        }
    }

    private void forgetEmptyLists() {
        taskKeysByFairnessKey.values().removeIf(List::isEmpty);
        taskKeysByPriority.values().removeIf(List::isEmpty);
        leadsByKeys.keySet().removeIf(keys -> !taskKeysByFairnessKey.keySet().containsAll(keys));
        waitsByPriority.removeIf(priority ->
                priority == 0 ? taskKeysByFairnessKey.isEmpty() : !taskKeysByPriority.containsKey(priority));
    }
}
