package io.fenceq.core.ratelimit;

import io.fenceq.core.lease.Tenure;
import io.fenceq.core.proto.LeaseLimitNotice;
import io.fenceq.core.proto.LimitReference;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.protocol.v1.QueueSettings;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Counts the leases of one shard under each limit, for one tenure. A partition does not know whether its shared limit restricts
 * leased tasks, so those of every shared limit are counted.
 */
public final class ShardLeaseLimits {
    /** A queue's own limit has no name, and a shared one no queue ID. */
    private record LimitId(long queueId, String sharedName) {}

    final PermitPools pools;
    final Tenure tenure;
    private final Map<LimitId, LimitedLeases> leasesByLimit = new HashMap<>();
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
        getLeases(notice.getLimit()).handleNotice(notice);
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
                id -> new LimitedLeases(this, limit, () -> leasesByLimit.remove(id)));
        leases.updateLimit(limit);
        return leases;
    }
}
