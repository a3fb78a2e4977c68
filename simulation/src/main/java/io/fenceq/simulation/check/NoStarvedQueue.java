package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;
import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Table;
import io.fenceq.core.common.PriorityShare;
import io.fenceq.core.common.Selectors;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.RateLimitRecord;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * While a worker receives tasks, every queue that it subscribes to and that has ready tasks keeps up with its turns, and so does each
 * of its partitions. A lease makes up for one turn only, so a task's age is bounded by the number of tasks before it. A fault can keep a
 * queue's owner from the worker, so this is checked only from {@link #start} on.
 */
final class NoStarvedQueue implements Invariant {
    /** A queue starves once it has waited this long, and one worker has received this many tasks meanwhile. */
    private static final long MAX_WAIT_NANOS = 1_000 * MILLI;

    private static final int MAX_OTHER_HAND_OUTS = 50;

    /** A partition may wait for this many more with each other partition of its queue. */
    private static final int HAND_OUTS_PER_PARTITION = 10;

    /** A lease makes up for this many hand-outs per partition that takes turns, and for the time that a permit needs. */
    private static final int HAND_OUTS_PER_TURN = 2;

    private static final long NANOS_PER_TURN = 100 * MILLI;

    /** The hand-outs that a wait counts. A reached maxLeased excuses only those that did not take one of its permits. */
    private enum Competitors {
        ALL_QUEUES,
        SAME_SHARED_LIMIT,
        SAME_QUEUE
    }

    /** The partition of a queue in {@code shard}, or the whole queue if that is null. */
    private record Scope(long queueId, @Nullable CommittedShard shard) {}

    /**
     * How far a scope with ready tasks is behind its turns. It counts hand-outs by the client's name: all of them, and those of a
     * higher priority.
     */
    private static final class Wait {
        final Multiset<String> clientNames = HashMultiset.create();
        final Multiset<String> higherPriorityClientNames = HashMultiset.create();
        long startNanos;

        Wait(long startNanos) {
            this.startNanos = startNanos;
        }

        void removeTurns(int turnCount) {
            for (String name : List.copyOf(clientNames.elementSet())) {
                int higherCount = higherPriorityClientNames.count(name);
                int removedCount = turnCount + Math.min(higherCount, turnCount * (PriorityShare.TURNS_PER_ROUND - 1));
                clientNames.remove(name, removedCount);
                higherPriorityClientNames.setCount(
                        name, Math.min(clientNames.count(name), Math.max(0, higherCount - removedCount + turnCount)));
            }
        }
    }

    private record Lease(long queueId, long taskId, int attempt) {}

    private final CommittedState state;
    private final Scheduler scheduler;
    private final Table<Scope, Competitors, Wait> waits = HashBasedTable.create();
    private final Map<Lease, Integer> inheritedPrioritiesByLease = new HashMap<>();
    private boolean isStarted;

    /** If set, a lease makes up for all earlier turns. */
    boolean allowsLag;

    NoStarvedQueue(CommittedState state, Scheduler scheduler) {
        this.state = state;
        this.scheduler = scheduler;
    }

    void start() {
        isStarted = true;
    }

    @Override
    public void checkCommit(AppliedCommit commit) {
        for (AppliedCommit.TaskChange change : commit.changes()) {
            if (!change.hasNewAttempt()) continue;
            TaskRecord task = change.after();
            recordLease(change.task().getCurrentQueue(), new Scope(task.getQueueId(), null));
            recordLease(change.task().getCurrentQueue(), new Scope(task.getQueueId(), commit.shard()));
            int priority = change.before().getInheritedPriority();
            if (priority > 0)
                inheritedPrioritiesByLease.put(
                        new Lease(task.getQueueId(), task.getTaskId(), task.getAttempt()), priority);
        }
    }

    private void recordLease(QueueDescriptor queue, Scope scope) {
        if (allowsLag) waits.rowMap().remove(scope);
        if (!waits.containsRow(scope)) return;
        int partitionCount = state.shards.stream()
                .mapToInt(shard -> shard.partitionsByQueueId.size())
                .sum();
        long turnNanos = countSharingPartitions(queue, scope) * (NANOS_PER_TURN + computePermitIntervalNanos(queue));
        for (Wait wait : waits.row(scope).values()) {
            wait.removeTurns(HAND_OUTS_PER_TURN * partitionCount);
            wait.startNanos = Math.min(scheduler.getTimeNanos(), wait.startNanos + turnNanos);
        }
    }

    /** A partition shares the turns and the permits of its queue with the other partitions. */
    private static long countSharingPartitions(QueueDescriptor queue, Scope scope) {
        return scope.shard == null ? 1 : queue.getGroup().getPartitionCount();
    }

    /** {@code selectors} are those of the stream or the poll that has received {@code handOut}. */
    void checkTurns(String clientName, List<String> selectors, LeasedTask handOut) {
        if (!isStarted) return;
        QueueDescriptor source = state.queuesByName.get(handOut.getQueue());
        int priority = source == null ? 0 : findPriority(source, handOut);
        for (QueueDescriptor queue : state.queuesByName.values()) {
            for (Competitors competitors : Competitors.values()) {
                List<Scope> readyScopes = listReadyScopes(queue, competitors);
                if (!Selectors.includesSelector(selectors, queue.getName())
                        || !isCompetitor(source, queue, competitors)) continue;
                for (Scope scope : readyScopes) {
                    Wait wait =
                            waits.row(scope).computeIfAbsent(competitors, key -> new Wait(scheduler.getTimeNanos()));
                    wait.clientNames.add(clientName);
                    if (priority > queue.getSettings().getPriority()) wait.higherPriorityClientNames.add(clientName);
                    checkWait(queue, scope, wait, clientName, handOut);
                }
            }
        }
    }

    private void checkWait(QueueDescriptor queue, Scope scope, Wait wait, String clientName, LeasedTask handOut) {
        long waitNanos = scheduler.getTimeNanos() - wait.startNanos;
        long factor = countSharingPartitions(queue, scope);
        long maxTurnCount = MAX_OTHER_HAND_OUTS + (factor - 1) * HAND_OUTS_PER_PARTITION;
        // Each task of a higher priority that this worker receives can extend one turn to a round.
        long roundCount = Math.min(maxTurnCount, wait.higherPriorityClientNames.count(clientName));
        checkInvariant(
                wait.clientNames.count(clientName) <= maxTurnCount + roundCount * (PriorityShare.TURNS_PER_ROUND - 1)
                        || waitNanos <= MAX_WAIT_NANOS + factor * computePermitIntervalNanos(queue),
                "queue=%s starves in shard=%s: it is behind its turns by %s ms, and for %s by %s tasks, the last from queue=%s",
                queue.getName(),
                scope.shard == null ? "any" : scope.shard.id,
                waitNanos / MILLI,
                clientName,
                wait.clientNames.count(clientName),
                handOut.getQueue());
    }

    private int findPriority(QueueDescriptor queue, LeasedTask handOut) {
        var lease = new Lease(queue.getQueueId(), handOut.getTaskId(), handOut.getAttempt());
        return Math.max(queue.getSettings().getPriority(), inheritedPrioritiesByLease.getOrDefault(lease, 0));
    }

    /** {@code source} is null if the queue of the hand-out has been deleted. */
    private static boolean isCompetitor(
            @Nullable QueueDescriptor source, QueueDescriptor queue, Competitors competitors) {
        return switch (competitors) {
            case ALL_QUEUES -> true;
            case SAME_SHARED_LIMIT -> source != null && hasSameSharedLimit(source, queue);
            case SAME_QUEUE -> source != null && source.getQueueId() == queue.getQueueId();
        };
    }

    private static boolean hasSameSharedLimit(QueueDescriptor first, QueueDescriptor second) {
        String name = first.getSettings().getRateLimit();
        return !name.isEmpty() && name.equals(second.getSettings().getRateLimit());
    }

    /** Returns the scopes of {@code queue} that have ready tasks and wait for {@code competitors}, and ends the waits of the others. */
    private List<Scope> listReadyScopes(QueueDescriptor queue, Competitors competitors) {
        List<Scope> scopes = new ArrayList<>();
        boolean isExcused = switch (competitors) {
            case ALL_QUEUES -> isAtOwnLeaseLimit(queue) || isAtSharedLeaseLimit(queue);
            case SAME_SHARED_LIMIT -> isAtOwnLeaseLimit(queue);
            case SAME_QUEUE -> false;
        };
        for (CommittedShard shard : state.shards) {
            var scope = new Scope(queue.getQueueId(), shard);
            if (!isExcused && hasReadyTasks(shard.partitionsByQueueId.get(queue.getQueueId()))) scopes.add(scope);
            else waits.remove(scope, competitors);
        }
        var queueScope = new Scope(queue.getQueueId(), null);
        if (scopes.isEmpty()) waits.remove(queueScope, competitors);
        else scopes.add(queueScope);
        return scopes;
    }

    private boolean isAtOwnLeaseLimit(QueueDescriptor queue) {
        return isAtLeaseLimit(queue.getSettings().getMaxLeased(), other -> other.getQueueId() == queue.getQueueId());
    }

    private boolean isAtSharedLeaseLimit(QueueDescriptor queue) {
        RateLimitRecord shared = state.rateLimitsByName.get(queue.getSettings().getRateLimit());
        return shared != null
                && isAtLeaseLimit(shared.getRate().getMaxLeased(), other -> hasSameSharedLimit(other, queue));
    }

    private boolean isAtLeaseLimit(int maxLeased, Predicate<QueueDescriptor> isIncluded) {
        return maxLeased > 0
                && maxLeased
                        <= state.shards.stream()
                                .flatMap(shard -> shard.partitionsByQueueId.values().stream())
                                .filter(partition -> isIncluded.test(partition.queue()))
                                .mapToLong(partition -> partition.record().getTaskCounts(TaskState.LEASED_VALUE))
                                .sum();
    }

    private static boolean hasReadyTasks(CommittedShard.@Nullable QueuePartition partition) {
        return partition != null
                && !partition.queue().getSettings().getPaused()
                && partition.record().getTaskCountsCount() > TaskState.READY_VALUE
                && partition.record().getTaskCounts(TaskState.READY_VALUE) > 0;
    }

    /** Returns how long the rate limits of {@code queue} may withhold its next lease. */
    private long computePermitIntervalNanos(QueueDescriptor queue) {
        double rate = queue.getSettings().getMaxDispatchPerSecond();
        double seconds = rate > 0 ? 1 / rate : 0;
        RateLimitRecord limit = state.rateLimitsByName.get(queue.getSettings().getRateLimit());
        if (limit != null && limit.getRate().getPerSecond() > 0)
            seconds += limit.getQueueCount() / limit.getRate().getPerSecond();
        return (long) (seconds * SECOND);
    }
}
