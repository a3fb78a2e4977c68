package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;
import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.fenceq.core.common.Selectors;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.RateLimitRecord;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.simulation.runtime.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * While a worker receives tasks, every queue that it subscribes to and that has ready tasks leases one within a bounded
 * time. A fault can keep a queue's owner from the worker, so this is checked only from {@link #start} on.
 */
final class NoStarvedQueue implements Invariant {
    /** A queue starves once it has waited this long, and one worker has received this many tasks meanwhile. */
    private static final long MAX_WAIT_NANOS = 1_000 * MILLI;

    private static final int MAX_OTHER_HAND_OUTS = 50;

    /** The period in which a queue has had ready tasks and no lease. It counts hand-outs by the client's name. */
    private record Wait(long startNanos, Multiset<String> clientNames) {}

    private final CommittedState state;
    private final Scheduler scheduler;
    private final Map<Long, Wait> waitsByQueueId = new HashMap<>();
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
            if (change.hasNewAttempt()) waitsByQueueId.remove(change.after().getQueueId());
        }
    }

    /** {@code selectors} are those of the stream or the poll that has received {@code handOut}. */
    void checkTurns(String clientName, List<String> selectors, LeasedTask handOut) {
        if (!isStarted) return;
        for (QueueDescriptor queue : state.queuesByName.values()) {
            if (!hasReadyTasks(queue)) {
                waitsByQueueId.remove(queue.getQueueId());
            } else if (Selectors.includesSelector(selectors, queue.getName())) {
                Wait wait = waitsByQueueId.computeIfAbsent(
                        queue.getQueueId(), queueId -> new Wait(scheduler.getTimeNanos(), HashMultiset.create()));
                wait.clientNames.add(clientName);
                long waitNanos = scheduler.getTimeNanos() - wait.startNanos;
                checkInvariant(
                        wait.clientNames.count(clientName) <= MAX_OTHER_HAND_OUTS
                                || waitNanos <= MAX_WAIT_NANOS + computePermitIntervalNanos(queue),
                        "queue=%s starves: it has had ready tasks and no lease for %s ms, in which %s received %s tasks, the last from queue=%s",
                        queue.getName(),
                        waitNanos / MILLI,
                        clientName,
                        wait.clientNames.count(clientName),
                        handOut.getQueue());
            }
        }
    }

    private boolean hasReadyTasks(QueueDescriptor queue) {
        return state.shards.stream()
                .map(shard -> shard.partitionsByQueueId.get(queue.getQueueId()))
                .anyMatch(partition -> partition != null
                        && !partition.queue().getSettings().getPaused()
                        && partition.record().getTaskCountsCount() > TaskState.READY_VALUE
                        && partition.record().getTaskCounts(TaskState.READY_VALUE) > 0);
    }

    /** Returns how long the rate limits of {@code queue} may withhold its next lease. */
    private long computePermitIntervalNanos(QueueDescriptor queue) {
        double rate = queue.getSettings().getMaxDispatchPerSecond();
        double seconds = rate > 0 ? 1 / rate : 0;
        RateLimitRecord limit = state.rateLimitsByName.get(queue.getSettings().getRateLimit());
        if (limit != null) seconds += limit.getQueueCount() / limit.getRate().getPerSecond();
        return (long) (seconds * SECOND);
    }
}
