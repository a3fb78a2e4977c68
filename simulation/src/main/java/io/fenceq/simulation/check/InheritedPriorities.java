package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.fenceq.core.format.Priorities;
import io.fenceq.core.proto.KeyRecord;
import io.fenceq.core.proto.PriorityCount;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.protocol.v1.TaskState;
import java.util.Map;
import java.util.OptionalInt;

/**
 * A successor has the priority of its queue, and its key's row counts it. A key's current task has at least the priority of its
 * successors whenever it becomes ready, and whenever a successor with a priority arrives while it is ready.
 */
final class InheritedPriorities implements Invariant {
    static long getRank(TaskRecord record) {
        return record.getInheritedPriority() == 0 ? 0 : Priorities.toRank(record.getInheritedPriority());
    }

    @Override
    public void checkCommit(AppliedCommit commit) {
        CommittedShard shard = commit.shard();
        checkKeyRows(shard);
        shard.partitionsByQueueId.forEach((queueId, partition) -> FairTurns.checkIndex(
                shard, queueId, partition.record().getInheritingTasks(), InheritedPriorities::getRank));
        for (AppliedCommit.TaskChange change : commit.changes()) {
            TaskRecord record = change.after();
            checkInvariant(
                    record.getInheritedPriority() == 0 || record.getState() == TaskState.READY,
                    "%s has an inherited priority",
                    change.task());
            boolean isNewSuccessor = record.getIsSuccessor() && change.hasNewId();
            if (isNewSuccessor) {
                findConstantPriority(commit, record)
                        .ifPresent(priority -> checkInvariant(
                                record.getSuccessorPriority() == priority,
                                "%s lacks priority=%s",
                                change.task(),
                                priority));
            }
            KeyRecord key = shard.keysByRow.get(record.getKeyRow());
            if (key != null
                    && (change.hasEntered(TaskState.READY) || (isNewSuccessor && record.getSuccessorPriority() > 0)))
                checkCurrentTask(commit, key);
        }
    }

    private static void checkKeyRows(CommittedShard shard) {
        Multiset<Map.Entry<ByteString, Integer>> expected = HashMultiset.create();
        for (CommittedTask task : shard.liveTasks) {
            if (task.record.getSuccessorPriority() == 0) continue;
            checkInvariant(task.record.getIsSuccessor(), "%s has a successorPriority", task);
            expected.add(Map.entry(task.record.getKeyRow(), task.record.getSuccessorPriority()));
        }
        Multiset<Map.Entry<ByteString, Integer>> actual = HashMultiset.create();
        shard.keysByRow.forEach((row, key) -> key.getSuccessorPrioritiesList()
                .forEach(count -> actual.add(Map.entry(row, count.getPriority()), (int) count.getTaskCount())));
        checkInvariant(expected.equals(actual), "the key rows count the priorities %s, expected %s", actual, expected);
    }

    private static void checkCurrentTask(AppliedCommit commit, KeyRecord key) {
        CommittedTask current = requireNonNull(commit.shard().tasksByRow.get(key.getCurrentTaskRow()));
        if (current.record.getState() != TaskState.READY) return;
        int expected = key.getSuccessorPrioritiesList().stream()
                .mapToInt(PriorityCount::getPriority)
                .max()
                .orElse(0);
        findConstantPriority(commit, current.record)
                .ifPresent(priority -> checkInvariant(
                        Math.max(priority, current.record.getInheritedPriority()) >= expected,
                        "%s has not inherited priority=%s",
                        current,
                        expected));
    }

    /** Returns the priority of the task's queue, unless the commit has created or changed its partition's settings. */
    private static OptionalInt findConstantPriority(AppliedCommit commit, TaskRecord record) {
        var partition = requireNonNull(commit.shard().partitionsByQueueId.get(record.getQueueId()));
        var previous = commit.previousPartitions().get(record.getQueueId());
        return previous != null && previous.queue().equals(partition.queue())
                ? OptionalInt.of(partition.queue().getSettings().getPriority())
                : OptionalInt.empty();
    }
}
