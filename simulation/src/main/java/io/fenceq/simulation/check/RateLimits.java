package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Table;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * At most rate * T + max(1, rate) committed leases start in any T seconds under one rate limit. The times are those of
 * the LEASED events, so only runs with accurate clocks are checked.
 */
final class RateLimits implements Invariant {
    /** How long after its commit a changed rate of a shared limit holds. */
    private static final long CHANGE_DELAY_MILLIS = 2_000;

    /** A limit during one period in which its rate is constant. */
    private record Limit(String name, long version, double rate) {}

    private record SharedPeriod(Limit limit, long commitMillis, long startMillis) {}

    private record QueueLimits(double rate, String sharedLimitName) {
        static QueueLimits of(QueueDescriptor queue) {
            return new QueueLimits(
                    queue.getSettings().getMaxDispatchPerSecond(),
                    queue.getSettings().getRateLimit());
        }
    }

    /** By queue ID, the first version of the catalog's descriptor that had each combination of limits. */
    private final Table<Long, QueueLimits, Long> firstVersions = HashBasedTable.create();

    private final CommittedState state;
    private final Scheduler scheduler;
    private final Map<String, List<SharedPeriod>> periodsByName = new HashMap<>();
    private final BooleanSupplier areClocksAccurate;
    private final Map<Limit, List<Long>> leaseMillisByLimit = new HashMap<>();

    RateLimits(CommittedState state, Scheduler scheduler, BooleanSupplier areClocksAccurate) {
        this.state = state;
        this.scheduler = scheduler;
        this.areClocksAccurate = areClocksAccurate;
    }

    @Override
    public void checkCommit(AppliedCommit commit) {
        checkCatalog();
        if (!areClocksAccurate.getAsBoolean()) return;
        for (AppliedCommit.TaskChange change : commit.changes()) {
            if (!change.hasNewAttempt()) continue;
            long queueId = change.after().getQueueId();
            var partition = commit.shard().partitionsByQueueId.get(queueId);
            var previous = commit.previousPartitions().get(queueId);
            // In the commit that changes the settings, a lease may precede the change. That can be a partition's first
            // commit.
            if (partition == null
                    || (previous == null
                            ? hadOtherLimits(partition.queue())
                            : !previous.queue().equals(partition.queue()))) continue;
            for (TaskEvent event : change.after().getHistoryList()) {
                if (event.getType() == TaskEvent.Type.LEASED
                        && event.getAttempt() > change.before().getAttempt())
                    checkLease(partition.queue(), event.getTime());
            }
        }
    }

    private boolean hadOtherLimits(QueueDescriptor queue) {
        return firstVersions.row(queue.getQueueId()).entrySet().stream()
                .anyMatch(entry ->
                        entry.getValue() < queue.getVersion() && !entry.getKey().equals(QueueLimits.of(queue)));
    }

    private void checkCatalog() {
        Multiset<String> namedLimits = HashMultiset.create();
        for (QueueDescriptor queue : state.queuesByName.values()) {
            String name = queue.getSettings().getRateLimit();
            checkInvariant(
                    name.isEmpty() || state.rateLimitsByName.containsKey(name), "%s names an absent limit", queue);
            namedLimits.add(name);
            firstVersions.row(queue.getQueueId()).putIfAbsent(QueueLimits.of(queue), queue.getVersion());
        }
        state.rateLimitsByName.forEach((name, record) -> {
            checkInvariant(record.getQueueCount() == namedLimits.count(name), "wrong queue count in %s", record);
            var limit = new Limit(
                    name, record.getRate().getVersion(), record.getRate().getPerSecond());
            List<SharedPeriod> periods = periodsByName.computeIfAbsent(name, key -> new ArrayList<>());
            if (!periods.isEmpty() && periods.get(0).limit.equals(limit)) return;
            long nowMillis = scheduler.getWallClockMillis();
            periods.add(
                    0,
                    new SharedPeriod(
                            limit, nowMillis, periods.isEmpty() ? nowMillis : nowMillis + CHANGE_DELAY_MILLIS));
        });
    }

    private void checkLease(QueueDescriptor queue, long leaseMillis) {
        double rate = queue.getSettings().getMaxDispatchPerSecond();
        if (rate > 0) addLease(new Limit("queueId=" + queue.getQueueId(), queue.getVersion(), rate), leaseMillis);
        periodsByName.getOrDefault(queue.getSettings().getRateLimit(), List.of()).stream()
                .filter(period -> period.commitMillis <= leaseMillis)
                .findFirst()
                .filter(period -> period.startMillis <= leaseMillis && period.limit.rate > 0)
                .ifPresent(period -> addLease(period.limit, leaseMillis));
    }

    /** Checks every window that contains the new lease. */
    private void addLease(Limit limit, long leaseMillis) {
        List<Long> times = leaseMillisByLimit.computeIfAbsent(limit, key -> new ArrayList<>());
        times.add(leaseMillis);
        Collections.sort(times);
        int newIndex = times.lastIndexOf(leaseMillis);
        for (int first = 0; first <= newIndex; first++) {
            for (int last = newIndex; last < times.size(); last++) {
                // Event times are rounded down to a millisecond.
                long windowMillis = times.get(last) - times.get(first) + 1;
                int leaseCount = last - first + 1;
                checkInvariant(
                        leaseCount <= limit.rate * windowMillis / 1000 + Math.max(1, limit.rate),
                        "%s leases started within %s ms under %s",
                        leaseCount,
                        windowMillis,
                        limit);
            }
        }
    }
}
