package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.store.WriteOperation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Splits a group while tasks run, and returns random shards to a random earlier instant. Partition n is in shard n. */
class RandomSplitLossTest {
    private static final int KEY_COUNT = 12;
    private static final int STEP_COUNT = 120;

    /** Its task key is its index in {@link #tasks}. */
    private record Task(int key, int partition) {}

    private final SingleBroker broker = SingleBroker.createWithPageRows(4);
    private final List<Task> tasks = new ArrayList<>();
    private final BitSet completedTasks = new BitSet();

    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, 40);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsTheOrderOfIntactShardsAndRunsEveryTask(int seed) {
        var random = new SplittableRandom(seed);
        List<WriteOperation> snapshot = runUntilLoss(random);
        int lostShardBits = random.nextInt(1 << SingleBroker.SHARD_COUNT);
        IntPredicate isLost = shard -> (lostShardBits >> shard & 1) == 1;
        broker.restoreShards(snapshot, isLost);

        int[] latestTaskByKey = new int[KEY_COUNT];
        BitSet finalCompletions = new BitSet();
        completedTasks.stream()
                .filter(index -> !isLost.test(tasks.get(index).partition()))
                .forEach(index -> {
                    finalCompletions.set(index);
                    latestTaskByKey[tasks.get(index).key()] = index + 1;
                });
        for (List<Integer> round = runRound(); !round.isEmpty(); round = runRound()) {
            for (int index : round) {
                int key = tasks.get(index).key();
                assertTrue(index >= latestTaskByKey[key], "taskKey=" + index + " ran after a successor");
                latestTaskByKey[key] = index + 1;
                finalCompletions.set(index);
            }
        }

        for (int index = 0; index < tasks.size(); index++)
            enqueueTask(index, tasks.get(index).key());
        for (List<Integer> round = runRound(); !round.isEmpty(); round = runRound()) {
            for (int index : round) assertFalse(finalCompletions.get(index), "taskKey=" + index + " ran again");
        }
        assertEquals(tasks.size(), completedTasks.cardinality(), "the tasks that have run");
    }

    /** Returns a snapshot from a random step. */
    private List<WriteOperation> runUntilLoss(SplittableRandom random) {
        broker.createQueue("charges", "");
        int snapshotStep = random.nextInt(STEP_COUNT);
        List<WriteOperation> snapshot = List.of();
        int partitionCount = 1;
        for (int step = 0; step < STEP_COUNT; step++) {
            if (step == snapshotStep) snapshot = broker.takeSnapshot();
            int choice = random.nextInt(30);
            if (choice == 0 && partitionCount < SingleBroker.SHARD_COUNT) {
                partitionCount *= 2;
                broker.call("update_group {group: 'payments' partition_count: " + partitionCount + "}");
            } else if (choice < 5) {
                runRound();
                broker.advanceMillis(random.nextInt(300));
            } else {
                int key = random.nextInt(KEY_COUNT);
                tasks.add(new Task(key, enqueueTask(tasks.size(), key).getPartition()));
            }
        }
        return snapshot;
    }

    /** Leases and completes the ready tasks, and returns their indexes. */
    private List<Integer> runRound() {
        List<LeasedTask> leased = broker.leaseTasks();
        assertEquals(
                leased.size(),
                leased.stream().map(LeasedTask::getOrderingKey).distinct().count(),
                "the keys of concurrent leases");
        leased.forEach(broker::completeTask);
        List<Integer> indexes =
                leased.stream().map(task -> Integer.parseInt(task.getTaskKey())).toList();
        indexes.forEach(completedTasks::set);
        return indexes;
    }

    private EnqueueTaskResponse enqueueTask(int index, int key) {
        return broker.call("enqueue_task {queue: 'charges' ordering_key: 'key-" + key + "' task_key: '" + index
                        + "' payload: ''}")
                .getEnqueueTask();
    }
}
