package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.simulation.runtime.Scheduler;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * After every commit, the store has at most maxLeased leased tasks under each limit. This counts the leases that began, or were
 * restored, since the limit has had its value.
 */
final class LeaseLimits implements Invariant {
    /** How long after its commit a changed shared limit holds. */
    private static final long CHANGE_DELAY_MILLIS = 2_000;

    /** A limit while its value is constant. */
    private static final class Period {
        final int maxLeased;

        /** The first version of a queue's descriptor, or the wall time from which a shared limit holds. */
        final long start;

        long version;

        /** Each lease, with the descriptor of its partition when it began. */
        final Map<CommittedTask, QueueDescriptor> queuesByTask = new LinkedHashMap<>();

        Period(int maxLeased, long start, long version) {
            this.maxLeased = maxLeased;
            this.start = start;
            this.version = version;
        }
    }

    private final CommittedState state;
    private final Scheduler scheduler;
    private final BooleanSupplier areClocksAccurate;
    private final Map<Long, Period> periodsByQueueId = new HashMap<>();
    private final Map<String, Period> periodsByName = new HashMap<>();

    LeaseLimits(CommittedState state, Scheduler scheduler, BooleanSupplier areClocksAccurate) {
        this.state = state;
        this.scheduler = scheduler;
        this.areClocksAccurate = areClocksAccurate;
    }

    @Override
    public void checkCommit(AppliedCommit commit) {
        updatePeriods();
        for (AppliedCommit.TaskChange change : commit.changes()) {
            if (change.after().getState() == TaskState.LEASED
                    && !change.hasNewAttempt()
                    && !change.hasEntered(TaskState.LEASED)) continue;
            periodsByQueueId.values().forEach(period -> period.queuesByTask.remove(change.task()));
            periodsByName.values().forEach(period -> period.queuesByTask.remove(change.task()));
            if (change.after().getState() == TaskState.LEASED) addLease(commit, change);
        }
        periodsByQueueId.forEach((queueId, period) -> checkCount("queueId=" + queueId, period));
        periodsByName.forEach((name, period) -> {
            // The queue may have left the limit.
            period.queuesByTask
                    .entrySet()
                    .removeIf(entry -> !findQueue(entry.getKey()).equals(entry.getValue()));
            checkCount("rateLimit=" + name, period);
        });
    }

    private void updatePeriods() {
        for (QueueDescriptor queue : state.queuesByName.values()) {
            Period period = periodsByQueueId.get(queue.getQueueId());
            int maxLeased = queue.getSettings().getMaxLeased();
            // A version that no commit shows may have had another value.
            if (period != null && period.maxLeased == maxLeased && queue.getVersion() <= period.version + 1)
                period.version = queue.getVersion();
            else
                periodsByQueueId.put(queue.getQueueId(), new Period(maxLeased, queue.getVersion(), queue.getVersion()));
        }
        periodsByName.replaceAll(
                (name, period) -> state.rateLimitsByName.containsKey(name) ? period : new Period(0, 0, 0));
        state.rateLimitsByName.forEach((name, limit) -> {
            Period period = periodsByName.get(name);
            long version = limit.getRate().getVersion();
            if (period != null && period.version == version) return;
            long startMillis = period == null ? 0 : scheduler.getWallClockMillis() + CHANGE_DELAY_MILLIS;
            periodsByName.put(name, new Period(limit.getRate().getMaxLeased(), startMillis, version));
        });
    }

    private void addLease(AppliedCommit commit, AppliedCommit.TaskChange change) {
        QueueDescriptor queue = findQueue(change.task());
        var previous = commit.previousPartitions().get(queue.getQueueId());
        // In the commit that changes the settings, a lease may precede the change.
        if (previous == null ? queue.getVersion() > 1 : !previous.queue().equals(queue)) return;
        Period own = periodsByQueueId.get(queue.getQueueId());
        if (own != null && queue.getVersion() >= own.start) own.queuesByTask.put(change.task(), queue);
        Period shared = periodsByName.get(queue.getSettings().getRateLimit());
        if (shared != null
                && (shared.start == 0 || (areClocksAccurate.getAsBoolean() && findStartMillis(change) >= shared.start)))
            shared.queuesByTask.put(change.task(), queue);
    }

    /** Returns when the latest attempt began, which precedes a restoration of its lease. */
    private static long findStartMillis(AppliedCommit.TaskChange change) {
        return change.after().getHistoryList().stream()
                .filter(event -> event.getType() == TaskEvent.Type.LEASED)
                .mapToLong(TaskEvent::getTime)
                .reduce(0, (earlier, later) -> later);
    }

    private static QueueDescriptor findQueue(CommittedTask task) {
        return requireNonNull(task.shard.partitionsByQueueId.get(task.record.getQueueId()))
                .queue();
    }

    private static void checkCount(String limit, Period period) {
        checkInvariant(
                period.maxLeased == 0 || period.queuesByTask.size() <= period.maxLeased,
                "%s has maxLeased=%s, but these tasks are leased: %s",
                limit,
                period.maxLeased,
                period.queuesByTask.keySet());
    }
}
