package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;
import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.fenceq.core.common.PriorityShare;
import io.fenceq.core.common.Selectors;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.RateLimitRecord;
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
 * While a worker receives tasks, every queue that it subscribes to and that has ready tasks leases one within a bounded
 * time, and so does each of its partitions. A fault can keep a queue's owner from the worker, so this is checked only from {@link #start} on.
 */
final class NoStarvedQueue implements Invariant {
    /** A queue starves once it has waited this long, and one worker has received this many tasks meanwhile. */
    private static final long MAX_WAIT_NANOS = 1_000 * MILLI;

    private static final int MAX_OTHER_HAND_OUTS = 50;

    /** A partition may wait for this many more with each other partition of its queue. */
    private static final int HAND_OUTS_PER_PARTITION = 10;

    /** The partition of a queue in {@code shard}, or the whole queue if that is null. */
    private record Scope(long queueId, @Nullable CommittedShard shard) {}

    /** The period in which a scope has had ready tasks and no lease. It counts hand-outs by the client's name. */
    private record Wait(long startNanos, Multiset<String> clientNames) {}

    private final CommittedState state;
    private final Scheduler scheduler;
    private final Map<Scope, Wait> waitsByScope = new HashMap<>();
    private boolean isStarted;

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
            waitsByScope.remove(new Scope(change.after().getQueueId(), null));
            waitsByScope.remove(new Scope(change.after().getQueueId(), commit.shard()));
        }
    }

    /** {@code selectors} are those of the stream or the poll that has received {@code handOut}. */
    void checkTurns(String clientName, List<String> selectors, LeasedTask handOut) {
        if (!isStarted) return;
        for (QueueDescriptor queue : state.queuesByName.values()) {
            List<Scope> readyScopes = listReadyScopes(queue);
            if (!Selectors.includesSelector(selectors, queue.getName())) continue;
            for (Scope scope : readyScopes) {
                Wait wait = waitsByScope.computeIfAbsent(
                        scope, key -> new Wait(scheduler.getTimeNanos(), HashMultiset.create()));
                wait.clientNames.add(clientName);
                long waitNanos = scheduler.getTimeNanos() - wait.startNanos;
                // A partition shares the turns and the permits of its queue with the other partitions.
                long factor = scope.shard == null ? 1 : queue.getGroup().getPartitionCount();
                checkInvariant(
                        wait.clientNames.count(clientName)
                                        <= (MAX_OTHER_HAND_OUTS + (factor - 1) * HAND_OUTS_PER_PARTITION)
                                                * countTurnsPerRound(queue)
                                || waitNanos <= MAX_WAIT_NANOS + factor * computePermitIntervalNanos(queue),
                        "queue=%s starves in shard=%s: it has had ready tasks and no lease for %s ms, in which %s received %s tasks, the last from queue=%s",
                        queue.getName(),
                        scope.shard == null ? "any" : scope.shard.id,
                        waitNanos / MILLI,
                        clientName,
                        wait.clientNames.count(clientName),
                        handOut.getQueue());
            }
        }
    }

    /** Returns the scopes of {@code queue} that have ready tasks, and ends the waits of the others. */
    private List<Scope> listReadyScopes(QueueDescriptor queue) {
        List<Scope> scopes = new ArrayList<>();
        boolean mayLease = !isAtLeaseLimit(queue);
        for (CommittedShard shard : state.shards) {
            var scope = new Scope(queue.getQueueId(), shard);
            if (mayLease && hasReadyTasks(shard.partitionsByQueueId.get(queue.getQueueId()))) scopes.add(scope);
            else waitsByScope.remove(scope);
        }
        var queueScope = new Scope(queue.getQueueId(), null);
        if (scopes.isEmpty()) waitsByScope.remove(queueScope);
        else scopes.add(queueScope);
        return scopes;
    }

    /** Beside a higher priority, a queue has only a share of its turns. */
    private int countTurnsPerRound(QueueDescriptor queue) {
        int priority = queue.getSettings().getPriority();
        return state.queuesByName.values().stream()
                        .anyMatch(other -> other.getSettings().getPriority() > priority)
                ? PriorityShare.TURNS_PER_ROUND
                : 1;
    }

    private boolean isAtLeaseLimit(QueueDescriptor queue) {
        RateLimitRecord shared = state.rateLimitsByName.get(queue.getSettings().getRateLimit());
        return isAtLeaseLimit(queue.getSettings().getMaxLeased(), other -> other.getQueueId() == queue.getQueueId())
                || (shared != null
                        && isAtLeaseLimit(
                                shared.getRate().getMaxLeased(),
                                other -> other.getSettings().getRateLimit().equals(shared.getName())));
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
