package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.proto.ReadyIndexRecord;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.protocol.v1.TaskState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * A task keeps its fairness key, and has a round while it is ready. While a key has a ready task that inherits no priority, no other
 * key of the partition has more than a few leases before the key's next one. Nor do more than a few later tasks of its own key overtake
 * such a task. A fault can delay one lease's reads without a bound, so that is checked only from {@link #start} on.
 */
final class FairTurns implements Invariant {
    /** Two rounds, a gap that is too short to be closed, and the leases that pass while a longer one is. */
    private static final int MAX_LEASES_OF_OTHER_KEY = 12;

    /** As many as the workers have slots, because all their leases can start while the rows of one are read. */
    private static final int MAX_OVERTAKING_LEASES = 20;

    /** Further leases can be committed while the rows of a task that has had its turn are read. Their number is bounded for an idle key. */
    private static final long MAX_READ_MILLIS = 100;

    private record Key(long queueId, String fairnessKey) {
        static Key of(TaskRecord record) {
            return new Key(record.getQueueId(), record.getFairnessKey());
        }
    }

    /** The leases of other keys since a key got its first ready task, or since one of its tasks left that state. */
    private record Wait(long startMillis, boolean wasKeyIdle, Multiset<Key> leases, Multiset<Key> leasesDuringRead) {}

    private static final class ShardKeys {
        Set<Key> readyKeys = Set.of();

        final Map<Key, Wait> waitsByKey = new HashMap<>();

        /** The number of later tasks that have overtaken a ready task, by its ID. */
        final Multiset<Long> overtakenTaskIds = HashMultiset.create();

        long tenureEpoch;

        /** A new owner forgets the positions of the keys, so later tasks may overtake those that were ready by then. */
        long tenureStartMillis;
    }

    private final Map<Integer, ShardKeys> keysByShardId = new HashMap<>();
    private boolean isStarted;

    void start() {
        isStarted = true;
    }

    @Override
    public void checkCommit(AppliedCommit commit) {
        CommittedShard shard = commit.shard();
        List<TaskRecord> regularTasks = new ArrayList<>();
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
            if (needsRound) regularTasks.add(record);
        }
        shard.partitionsByQueueId.forEach((queueId, partition) ->
                checkIndex(shard, queueId, partition.record().getFairTasks().getIndex(), TaskRecord::getFairnessRound));
        ShardKeys keys = keysByShardId.computeIfAbsent(shard.id, id -> new ShardKeys());
        Set<Key> previousReadyKeys = keys.readyKeys;
        keys.readyKeys = readyKeys;
        if (!isStarted) return;
        if (keys.tenureEpoch != 0 && keys.tenureEpoch != commit.lease().tenureEpoch())
            keys.tenureStartMillis = commit.lease().shardTimeMillis();
        keys.tenureEpoch = commit.lease().tenureEpoch();
        checkTurns(commit, regularTasks, previousReadyKeys, keys);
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

    /** {@code regularTasks} are ready after the commit, and inherit no priority. */
    private static void checkTurns(
            AppliedCommit commit, List<TaskRecord> regularTasks, Set<Key> previousReadyKeys, ShardKeys keys) {
        List<AppliedCommit.TaskChange> changes = commit.changes();
        for (AppliedCommit.TaskChange change : changes) {
            if (change.before().getState() != TaskState.READY) continue;
            if (change.after().getState() == TaskState.READY && change.after().getInheritedPriority() == 0) continue;
            keys.waitsByKey.remove(Key.of(change.before()));
            keys.overtakenTaskIds.setCount(change.before().getTaskId(), 0);
        }
        for (AppliedCommit.TaskChange change : changes) {
            if (!change.hasNewAttempt() || change.before().getInheritedPriority() > 0) continue;
            Key leasedKey = Key.of(change.after());
            keys.waitsByKey.forEach((key, wait) -> checkInvariant(
                    key.queueId != leasedKey.queueId
                            || (isReading(commit, regularTasks, key, wait)
                                    ? wait.leasesDuringRead.add(leasedKey, 1) < MAX_OVERTAKING_LEASES
                                            || !wait.wasKeyIdle
                                    : wait.leases.add(leasedKey, 1) < MAX_LEASES_OF_OTHER_KEY),
                    "%s has waited for the leases %s, and during a read for %s",
                    key,
                    wait.leases,
                    wait.leasesDuringRead));
            if (change.before().getState() == TaskState.READY) checkOrder(change.before(), regularTasks, keys);
        }
        for (TaskRecord task : regularTasks)
            keys.waitsByKey.computeIfAbsent(
                    Key.of(task),
                    key -> new Wait(
                            commit.lease().shardTimeMillis(),
                            task.getFairnessRound() != 0 && !previousReadyKeys.contains(key),
                            HashMultiset.create(),
                            HashMultiset.create()));
    }

    /** Returns whether the round of a task of {@code key} has passed, and its lease or its rank can still be waiting for a read. */
    private static boolean isReading(AppliedCommit commit, List<TaskRecord> regularTasks, Key key, Wait wait) {
        if (commit.lease().shardTimeMillis() - wait.startMillis > MAX_READ_MILLIS) return false;
        long currentRound = requireNonNull(commit.shard().partitionsByQueueId.get(key.queueId))
                .record()
                .getFairTasks()
                .getCurrentRound();
        return regularTasks.stream()
                .anyMatch(task ->
                        task.getFairnessRound() < currentRound && Key.of(task).equals(key));
    }

    /**
     * The deadline of a ready task is the time at which it became ready. That ranked tasks can overtake an unranked one is a known
     * issue, which FairnessScenarioTest shows.
     */
    private static void checkOrder(TaskRecord leased, List<TaskRecord> regularTasks, ShardKeys keys) {
        for (TaskRecord task : regularTasks) {
            boolean isOvertaken = task.getTaskId() < leased.getTaskId()
                    && task.getDeadlineMillis() < leased.getDeadlineMillis()
                    && (task.getFairnessRound() != 0 || leased.getFairnessRound() == 0)
                    && task.getDeadlineMillis() > keys.tenureStartMillis
                    && Key.of(task).equals(Key.of(leased));
            checkInvariant(
                    !isOvertaken || keys.overtakenTaskIds.add(task.getTaskId(), 1) < MAX_OVERTAKING_LEASES,
                    "later tasks of %s keep overtaking taskKey=%s",
                    Key.of(task),
                    task.getTaskKey());
        }
    }
}
