package io.fenceq.core.ratelimit;

import static io.fenceq.core.common.Context.MILLISECOND;
import static io.fenceq.core.common.Context.SECOND;

import com.google.protobuf.ByteString;
import io.fenceq.core.proto.LeaseLedgerRecord;
import io.fenceq.core.proto.LeaseLedgerRecord.Holder;
import io.fenceq.core.proto.LeaseLimitNotice;
import io.fenceq.core.proto.LimitReference;
import io.fenceq.core.proto.PermitRequest;
import io.fenceq.core.proto.PermitResponse;
import io.fenceq.core.proto.VersionedRate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongToIntFunction;

/**
 * Grants the permits of one limit on leased tasks. Its holders are the two pools of each shard. Nothing expires, because a
 * permit may have become a lease: only a later report of the same shard lowers a count. See journal/concurrency-limits.md.
 *
 * <p>Invariant: once a shard has reported, its holders' counts cover its leases and all permits that can still become one. A
 * permit is granted only while all shards have reported and the sum of the counts is below {@code maxLeased}. A shard
 * may reuse its {@link FreedPermits} only if that sum has not been above {@code maxLeased}.
 */
public final class LeaseLedger {
    public static final int MAX_LEASED = 1_000_000;

    /** How often a holder is asked for a report while others wait. Its owner may have failed with unused permits. */
    private static final long REPORT_INTERVAL_NANOS = SECOND;

    private static final long MIN_COUNTING_RETRY_DELAY_NANOS = 5 * MILLISECOND;

    // A waiter is told of its permit, so its retries only renew its reservation, and replace a lost notice.
    private static final long MIN_RETRY_DELAY_NANOS = 200 * MILLISECOND;
    private static final long RETRY_DELAY_PER_WAITER_NANOS = 4 * MILLISECOND;
    private static final long MAX_RETRY_DELAY_NANOS = SECOND;

    private static final Comparator<Holder> REPORT_ORDER =
            Comparator.comparingLong(Holder::getTenureEpoch).thenComparingLong(Holder::getSequence);

    private final Map<Long, Holder> holdersById = new LinkedHashMap<>();
    private final WaiterQueue waiters = new WaiterQueue();
    private VersionedRate rate = VersionedRate.getDefaultInstance();
    private long historyId;
    private boolean isShared;
    private BitSet uncountedShards = new BitSet();

    // These only space notices and retries, and are not stored.
    private final Set<Long> notifiedWaiterIds = new HashSet<>();
    private long countStartNanos;
    private long nextCountNanos;

    static long toHolderId(int shard, boolean isForSkipped) {
        return 2L * shard + (isForSkipped ? 1 : 0);
    }

    public static int getShard(long holderId) {
        return (int) (holderId / 2);
    }

    static boolean isForSkipped(long holderId) {
        return holderId % 2 == 1;
    }

    public void decode(LeaseLedgerRecord record) {
        rate = record.getRate();
        historyId = record.getHistoryId();
        record.getHoldersList().forEach(holder -> holdersById.put(holder.getId(), holder));
        waiters.decode(record.getWaitersList());
        uncountedShards = BitSet.valueOf(record.getUncountedShards().toByteArray());
    }

    public LeaseLedgerRecord encode() {
        return LeaseLedgerRecord.newBuilder()
                .setRate(rate)
                .setHistoryId(historyId)
                .addAllHolders(holdersById.values())
                .addAllWaiters(waiters.getWaiters())
                .setUncountedShards(ByteString.copyFrom(uncountedShards.toByteArray()))
                .build();
    }

    /**
     * Call before each request. A new ledger, a new version of the limit and a restored store all need a report from each shard of
     * {@code limit}, which may have leases that began without a permit.
     */
    public void updateLimit(LimitReference limit, int shardCount, long currentHistoryId, long shardNanos) {
        isShared = !limit.getSharedName().isEmpty();
        if (currentHistoryId != historyId) {
            historyId = currentHistoryId;
            rate = VersionedRate.getDefaultInstance();
            holdersById.clear();
        }
        if (limit.getRate().getVersion() <= rate.getVersion()) return;
        rate = limit.getRate();
        for (int index = 0; index < limit.getPartitionCount(); index++)
            uncountedShards.set((limit.getFirstShard() + index) % shardCount);
        countStartNanos = shardNanos;
        nextCountNanos = 0;
    }

    public VersionedRate getRate() {
        return rate;
    }

    /** Returns whether a shard has yet to report. */
    public boolean isCounting() {
        return !uncountedShards.isEmpty();
    }

    /** Counts all shards but {@code shardsInUse} as having reported. */
    public void skipUnusedShards(BitSet shardsInUse) {
        uncountedShards.and(shardsInUse);
    }

    /** Applies a request that may be a delayed or repeated copy. The caller commits the ledger before it responds. */
    public PermitResponse exchangePermits(PermitRequest request, long shardNanos) {
        long holderId = request.getHolderId();
        Holder.Builder holder = Holder.newBuilder()
                .setId(holderId)
                .setTenureEpoch(request.getLeases().getTenureEpoch())
                .setSequence(request.getSequence())
                .setLeasedCount(request.getLeases().getLeasedCount())
                .setReadyCount(request.getLeases().getReadyCount())
                .setPendingCount(request.getPendingCount())
                .setStaleNanos(shardNanos + REPORT_INTERVAL_NANOS);
        Holder previous = holdersById.getOrDefault(holderId, Holder.getDefaultInstance());
        PermitResponse.Builder response = PermitResponse.newBuilder();
        int order = REPORT_ORDER.compare(holder.build(), previous);
        if (order < 0) return response.setRetryDelayNanos(MIN_RETRY_DELAY_NANOS).build();
        if (order == 0 && previous.getGrantedCount() > 0)
            return response.setGrantedCount(previous.getGrantedCount()).build();

        keepLatestLeasedCount(holder);
        putHolder(holder);
        // A report of an earlier version can precede leases that began while there was no limit.
        if (request.getLimit().getRate().getVersion() >= rate.getVersion()) uncountedShards.clear(getShard(holderId));
        waiters.removeAbsentWaiters(shardNanos);
        waiters.settleGrant(holderId, previous.getGrantedCount(), request.getReturnedCount(), shardNanos, response);
        if (request.getRequestedCount() > 0) grantPermits(holderId, request.getRequestedCount(), shardNanos, response);
        putHolder(holder.setGrantedCount(response.getGrantedCount()));
        int reusableCount = computeReusableCounts(shardNanos).applyAsInt(holderId);
        putHolder(holder.setReusableCount(reusableCount));
        return response.setReusableCount(reusableCount)
                .setIsMostlyFree(2 * countFreePermits() > rate.getMaxLeased())
                .build();
    }

    /** Returns the notices that are due after a request. The caller sets their limit. */
    public List<LeaseLimitNotice.Builder> collectNotices(long shardNanos) {
        List<LeaseLimitNotice.Builder> notices = new ArrayList<>();
        if (!uncountedShards.isEmpty()) {
            if (shardNanos < nextCountNanos) return notices;
            nextCountNanos = shardNanos + REPORT_INTERVAL_NANOS;
            uncountedShards.stream()
                    .forEach(shard -> notices.add(LeaseLimitNotice.newBuilder().setHolderId(toHolderId(shard, false))));
            return notices;
        }
        List<Long> waiterIds = waiters.listReservations(shardNanos);
        long freeCount = countFreePermits();
        for (long waiterId : waiterIds.subList(0, (int) Math.min(freeCount, waiterIds.size()))) {
            if (notifiedWaiterIds.add(waiterId))
                notices.add(LeaseLimitNotice.newBuilder().setHolderId(waiterId).setHasPermit(true));
        }
        if (waiterIds.size() <= freeCount) return notices;
        LongToIntFunction reusableCounts = computeReusableCounts(shardNanos);
        holdersById.replaceAll((id, holder) -> {
            int reusableCount = reusableCounts.applyAsInt(id);
            boolean keepsTooMany = Math.min(countPermits(holder), holder.getReusableCount()) > reusableCount;
            if (!keepsTooMany && shardNanos < holder.getStaleNanos()) return holder;
            notices.add(LeaseLimitNotice.newBuilder().setHolderId(id));
            return holder.toBuilder()
                    .setReusableCount(Math.min(holder.getReusableCount(), reusableCount))
                    .setStaleNanos(shardNanos + REPORT_INTERVAL_NANOS)
                    .build();
        });
        return notices;
    }

    /** Both holders of a shard report all of its leases. A new tenure also ends the permits of the earlier ones. */
    private void keepLatestLeasedCount(Holder.Builder holder) {
        long id = holder.getId();
        Holder other = holdersById.get(toHolderId(getShard(id), !isForSkipped(id)));
        if (other == null) return;
        if (REPORT_ORDER.compare(other, holder.build()) > 0) holder.clearLeasedCount();
        else if (other.getTenureEpoch() < holder.getTenureEpoch()) holdersById.remove(other.getId());
        else putHolder(other.toBuilder().clearLeasedCount());
    }

    /** One permit is reserved for each earlier waiter, and all waiters get equal shares of the rest. */
    private void grantPermits(long holderId, int requestedCount, long shardNanos, PermitResponse.Builder response) {
        notifiedWaiterIds.remove(holderId);
        if (!uncountedShards.isEmpty()) {
            long delayNanos = Math.max(MIN_COUNTING_RETRY_DELAY_NANOS, (shardNanos - countStartNanos) / 4);
            response.setIsCounting(true).setRetryDelayNanos(Math.min(MIN_RETRY_DELAY_NANOS, delayNanos));
            return;
        }
        long freeCount = countFreePermits();
        long availableCount = freeCount - waiters.countEarlierReservations(holderId, shardNanos);
        waiters.endReservation(holderId, shardNanos);
        int waiterCount = waiters.listReservations(shardNanos).size();
        if (availableCount > 0) {
            long shareCount = Math.max(1, freeCount / (waiterCount + 1));
            response.setGrantedCount((int) Math.min(requestedCount, Math.min(availableCount, shareCount)));
            return;
        }
        long delayNanos = Math.max(MIN_RETRY_DELAY_NANOS, waiterCount * RETRY_DELAY_PER_WAITER_NANOS);
        waiters.reserveGrant(holderId, shardNanos, Math.min(MAX_RETRY_DELAY_NANOS, delayNanos), response);
    }

    /** Returns how many permits each holder may keep, by its ID. */
    private LongToIntFunction computeReusableCounts(long shardNanos) {
        long freeCount = rate.getMaxLeased() - countUsedPermits();
        if (!uncountedShards.isEmpty() || freeCount < 0) return holderId -> 0;
        List<Long> waiterIds = waiters.listReservations(shardNanos);
        if (waiterIds.size() <= freeCount) return holderId -> rate.getMaxLeased();
        return new PermitShares(rate.getMaxLeased(), isShared, holdersById, waiterIds)::computeReusableCount;
    }

    private long countFreePermits() {
        return Math.max(0, rate.getMaxLeased() - countUsedPermits());
    }

    private long countUsedPermits() {
        long usedCount = 0;
        for (Holder holder : holdersById.values()) usedCount += countPermits(holder);
        return usedCount;
    }

    private void putHolder(Holder.Builder builder) {
        Holder holder = builder.build();
        if (countPermits(holder) == 0) holdersById.remove(holder.getId());
        else holdersById.put(holder.getId(), holder);
    }

    static long countPermits(Holder holder) {
        return (long) holder.getLeasedCount() + holder.getPendingCount() + holder.getGrantedCount();
    }
}
