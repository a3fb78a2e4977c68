package io.fenceq.core.ratelimit;

import com.google.common.collect.Sets;
import io.fenceq.core.common.Context;
import io.fenceq.core.lease.Tenure;
import io.fenceq.core.proto.LeaseLimitNotice;
import io.fenceq.core.proto.LimitReference;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.protocol.v1.QueueSettings;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Counts the leases of one shard under each limit, for one tenure. A partition does not know whether its shared limit restricts
 * leased tasks, so those of every shared limit are counted.
 */
public final class ShardLeaseLimits {
    /** A queue's own limit has no name, and a shared one no queue ID. */
    record LimitId(long queueId, String sharedName) {}

    /** Outlasts the permits of a rate limit that were granted before its shared limit got a limit on leased tasks. */
    private static final long REPORTING_PERIOD_NANOS = 5 * Context.SECOND;

    final PermitPools pools;
    final Tenure tenure;
    private final Map<LimitId, LimitedLeases> leasesByLimit = new HashMap<>();

    /** The leases of evicted partitions. They need no {@link LimitedLeases} until a ledger asks for them. */
    private final Object2LongOpenHashMap<LimitId> evictedCountsByLimit = new Object2LongOpenHashMap<>(0);

    private @Nullable SharedLimitSurvey survey;
    private long reportingEndNanos = Long.MIN_VALUE;
    private long sequence;
    private boolean isOpen;

    public ShardLeaseLimits(PermitPools pools, Tenure tenure) {
        this.pools = pools;
        this.tenure = tenure;
    }

    public static boolean mayHaveLimit(QueueSettings settings) {
        return settings.getMaxLeased() > 0 || !settings.getRateLimit().isEmpty();
    }

    /** Changes before this call are ignored. The caller then adds the leases that exist. */
    public void open() {
        isOpen = true;
    }

    public void close() {
        isOpen = false;
    }

    public void addExistingLeases(QueueDescriptor queue, long count) {
        if (count > 0) forEachLimit(queue, leases -> leases.addExistingLeases(count));
    }

    /** Call when a partition with {@code count} leases is evicted, and with the negated count when it is loaded again. */
    public void addEvictedLeases(QueueDescriptor queue, long count) {
        if (count == 0) return;
        if (queue.getSettings().getMaxLeased() > 0) addEvictedCount(new LimitId(queue.getQueueId(), ""), count);
        String sharedName = queue.getSettings().getRateLimit();
        if (!sharedName.isEmpty()) addEvictedCount(new LimitId(0, sharedName), count);
        forEachLimit(queue, leases -> {
            if (count > 0) leases.removeEvictedLeases(count);
            else leases.addExistingLeases(-count);
        });
    }

    private void addEvictedCount(LimitId id, long count) {
        if (evictedCountsByLimit.addTo(id, count) + count == 0) evictedCountsByLimit.removeLong(id);
    }

    long countEvictedLeases(LimitId id) {
        return evictedCountsByLimit.getLong(id);
    }

    public void addNewLease(QueueDescriptor queue) {
        forEachLimit(queue, LimitedLeases::addNewLease);
    }

    /** The shard's next lease may take the permit of the ended one. */
    public void endLease(QueueDescriptor queue) {
        forEachLimit(queue, leases -> leases.freedPermits.addPermit());
    }

    /** Removes leases that continue under other settings. */
    public void removeLeases(QueueDescriptor queue, long count) {
        if (count == 0) return;
        forEachLimit(queue, leases -> {
            leases.beginRelease(count);
            tenure.afterCommit(() -> leases.endRelease(count));
        });
    }

    public void handleNotice(LeaseLimitNotice notice) {
        int limitCount = leasesByLimit.size();
        LimitedLeases leases = getLeases(notice.getLimit());
        leases.handleNotice(notice);
        if (leasesByLimit.size() > limitCount) leases.endUse();
    }

    /** Only the catalog's shard has the ledgers of shared limits. */
    public SharedLimitSurvey getSurvey() {
        if (survey == null) survey = new SharedLimitSurvey(this);
        return survey;
    }

    /** Returns the hashed names of the shared limits in use. For a while, the shard then reports the leases under all others. */
    public List<Long> listSharedLimits() {
        reportingEndNanos = pools.context.getNanos() + REPORTING_PERIOD_NANOS;
        return Sets.union(leasesByLimit.keySet(), evictedCountsByLimit.keySet()).stream()
                .map(LimitId::sharedName)
                .filter(name -> !name.isEmpty())
                .map(SharedLimitSurvey::hashName)
                .toList();
    }

    /** Returns whether a ledger may have counted this shard as unused, although it has permits from before that ledger. */
    boolean isReportingAllLimits() {
        return pools.context.getNanos() < reportingEndNanos;
    }

    boolean isOpen() {
        return isOpen;
    }

    long allocateSequence() {
        return ++sequence;
    }

    LimitedLeases getOwnLeases(QueueDescriptor queue) {
        LimitedLeases known = leasesByLimit.get(new LimitId(queue.getQueueId(), ""));
        if (known != null && known.getVersion() >= queue.getVersion()) {
            known.recordUse();
            return known;
        }
        var limit = LimitReference.newBuilder()
                .setQueueId(queue.getQueueId())
                .setFirstShard(queue.getGroup().getFirstShard())
                .setPartitionCount(queue.getGroup().getPartitionCount());
        limit.getRateBuilder()
                .setVersion(queue.getVersion())
                .setMaxLeased(queue.getSettings().getMaxLeased());
        return getLeases(limit.build());
    }

    LimitedLeases getSharedLeases(QueueDescriptor queue) {
        return getLeases(LimitReference.newBuilder()
                .setSharedName(queue.getSettings().getRateLimit())
                .build());
    }

    private void forEachLimit(QueueDescriptor queue, Consumer<LimitedLeases> action) {
        if (!isOpen) return;
        if (queue.getSettings().getMaxLeased() > 0) action.accept(getOwnLeases(queue));
        if (!queue.getSettings().getRateLimit().isEmpty()) action.accept(getSharedLeases(queue));
    }

    private LimitedLeases getLeases(LimitReference limit) {
        LimitedLeases leases = leasesByLimit.computeIfAbsent(
                new LimitId(limit.getQueueId(), limit.getSharedName()),
                id -> new LimitedLeases(this, id, limit, () -> leasesByLimit.remove(id)));
        leases.updateLimit(limit);
        return leases;
    }
}
