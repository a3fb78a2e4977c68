package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.proto.ReadyIndexRecord;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.protocol.v1.TaskState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * A task keeps its fairness key, and has a round while it is ready. Once a key without ready tasks gets one, no other key of
 * the partition has more than a few leases before it. A fault can delay one lease's reads without a bound, so that is checked
 * only from {@link #start} on.
 */
final class FairTurns implements Invariant {
    /** Two rounds, and the leases that overtake one whose rows are read. */
    private static final int MAX_LEASES_OF_OTHER_KEY = 12;

    private record Key(long queueId, String fairnessKey) {
        static Key of(TaskRecord record) {
            return new Key(record.getQueueId(), record.getFairnessKey());
        }
    }

    private static final class ShardKeys {
        Set<Key> readyKeys = Set.of();

        /** The leases of other keys since each key got its first ready task, until one of its tasks leaves that state. */
        final Map<Key, Multiset<Key>> leasesByWaitingKey = new HashMap<>();
    }

    private final Map<Integer, ShardKeys> keysByShardId = new HashMap<>();
    private boolean isStarted;

    void start() {
        isStarted = true;
    }

    @Override
    public void checkCommit(AppliedCommit commit) {
        CommittedShard shard = commit.shard();
        Set<Key> readyKeys = new HashSet<>();
        for (CommittedTask task : shard.liveTasks) {
            TaskRecord record = task.record;
            boolean isReady = record.getState() == TaskState.READY;
            boolean needsRound = isReady && record.getInheritedPriority() == 0;
            checkInvariant(
                    record.getFairnessKey().equals(task.request.getFairnessKey()), "%s has a wrong fairnessKey", task);
            checkInvariant(
                    record.getFairnessRound() == 0
                            ? !needsRound || record.getFairnessKey().isEmpty()
                            : needsRound,
                    "%s has fairnessRound=%s",
                    task,
                    record.getFairnessRound());
            if (isReady) readyKeys.add(Key.of(record));
        }
        shard.partitionsByQueueId.forEach((queueId, partition) ->
                checkIndex(shard, queueId, partition.record().getFairTasks().getIndex(), TaskRecord::getFairnessRound));
        ShardKeys keys = keysByShardId.computeIfAbsent(shard.id, id -> new ShardKeys());
        if (isStarted) checkTurns(commit.changes(), keys);
        keys.readyKeys = readyKeys;
    }

    /** Checks the record of the index of the tasks whose rank is not 0. */
    static void checkIndex(
            CommittedShard shard, long queueId, ReadyIndexRecord index, ToLongFunction<TaskRecord> toRank) {
        IndexEntry minPosition = IndexEntry.createPosition(index.getMinRank(), index.getMinTaskId());
        int taskCount = 0;
        for (CommittedTask task : shard.liveTasks) {
            long rank = toRank.applyAsLong(task.record);
            if (task.record.getQueueId() != queueId || rank == 0) continue;
            taskCount++;
            checkInvariant(
                    IndexEntry.comparePositions(IndexEntry.createPosition(rank, task.record.getTaskId()), minPosition)
                            >= 0,
                    "%s with rank=%s is before the start of its index: %s",
                    task,
                    rank,
                    index);
        }
        checkInvariant(
                taskCount == index.getTaskCount(), "queueId=%s has %s ranked tasks: %s", queueId, taskCount, index);
    }

    private static void checkTurns(List<AppliedCommit.TaskChange> changes, ShardKeys keys) {
        for (AppliedCommit.TaskChange change : changes) {
            if (change.before().getState() == TaskState.READY) keys.leasesByWaitingKey.remove(Key.of(change.before()));
        }
        for (AppliedCommit.TaskChange change : changes) {
            if (!change.hasNewAttempt() || change.before().getInheritedPriority() > 0) continue;
            Key leasedKey = Key.of(change.after());
            keys.leasesByWaitingKey.forEach((key, leases) -> checkInvariant(
                    key.queueId != leasedKey.queueId || leases.add(leasedKey, 1) < MAX_LEASES_OF_OTHER_KEY,
                    "%s has waited for the leases %s",
                    key,
                    leases));
        }
        for (AppliedCommit.TaskChange change : changes) {
            Key key = Key.of(change.after());
            if (change.after().getFairnessRound() != 0 && !keys.readyKeys.contains(key))
                keys.leasesByWaitingKey.put(key, HashMultiset.create());
        }
    }
}
