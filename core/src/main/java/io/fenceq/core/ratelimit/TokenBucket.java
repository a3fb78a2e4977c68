package io.fenceq.core.ratelimit;

import static io.fenceq.core.common.Context.MILLISECOND;
import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.proto.BucketRecord;
import io.fenceq.core.proto.BucketRecord.Holder;
import io.fenceq.core.proto.PermitRequest;
import io.fenceq.core.proto.PermitResponse;
import io.fenceq.core.proto.VersionedRate;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Grants the permits of one rate limit. Its capacity is max(1, rate).
 *
 * <p>Invariant: tokenCount grows only while tokenCount + held permits is below the capacity. A permit is held until its
 * holder reports it as used or it has expired. So the tokens and the unused permits together never exceed those of an
 * ideal bucket that sees each lease when it starts, and at most rate * T + capacity leases start in any T seconds.
 */
public final class TokenBucket {
    public static final double MIN_RATE = 0.001;

    /** How long after sending its request a holder may start a lease with a permit. */
    static final long PERMIT_VALIDITY_NANOS = 2 * SECOND;

    /** Exceeds the validity, which allows for a holder whose clock runs a third slower. */
    private static final long HOLD_NANOS = 3 * SECOND;

    /** An exhausted bucket grants the tokens of this period together, which bounds its commits per second. */
    private static final double GRANT_PERIOD_SECONDS = 0.02;

    private static final long MIN_RETRY_DELAY_NANOS = 5 * MILLISECOND;
    private static final long MAX_RETRY_DELAY_NANOS = SECOND;

    private final Map<Long, Holder> holdersById = new LinkedHashMap<>();
    private final WaiterQueue waiters = new WaiterQueue();
    private VersionedRate rate = VersionedRate.getDefaultInstance();
    private double tokenCount = Double.MAX_VALUE;
    private long refillNanos;

    public void decode(BucketRecord record) {
        rate = record.getRate();
        tokenCount = record.getTokenCount();
        refillNanos = record.getRefillNanos();
        record.getHoldersList().forEach(holder -> holdersById.put(holder.getId(), holder));
        waiters.decode(record.getWaitersList());
    }

    public BucketRecord encode() {
        return BucketRecord.newBuilder()
                .setRate(rate)
                .setTokenCount(tokenCount)
                .setRefillNanos(refillNanos)
                .addAllHolders(holdersById.values())
                .addAllWaiters(waiters.getWaiters())
                .build();
    }

    /** Returns the shard time from which the bucket is full and has no holder or reservation, unless another request arrives. */
    public long getIdleNanos() {
        return Math.max(refillNanos + HOLD_NANOS + toRefillNanos(getCapacity()), waiters.getLastExpiryNanos());
    }

    /** Applies a request that may be a delayed or repeated copy. The caller commits the bucket before it responds. */
    public PermitResponse exchangePermits(PermitRequest request, VersionedRate knownRate, long shardNanos) {
        refill(knownRate, shardNanos);
        long holderId = request.getHolderId();
        Holder previous = holdersById.getOrDefault(holderId, Holder.getDefaultInstance());
        PermitResponse.Builder response = PermitResponse.newBuilder();
        if (request.getSequence() < previous.getSequence()) return response.build();
        boolean isRepeat = request.getSequence() == previous.getSequence();
        if (isRepeat && previous.getGrantedCount() > 0)
            return response.setGrantedCount(previous.getGrantedCount()).build();

        Holder.Builder holder = Holder.newBuilder()
                .setId(holderId)
                .setSequence(request.getSequence())
                .setPendingCount(request.getPendingCount())
                .setExpiryNanos(refillNanos + HOLD_NANOS);
        holdersById.put(holderId, holder.build());
        int returnedCount = isRepeat ? 0 : Math.min(request.getReturnedCount(), previous.getReturnableCount());
        addTokens(returnedCount);
        waiters.settleGrant(holderId, previous.getGrantedCount(), returnedCount, refillNanos, response);
        if (request.getRequestedCount() > 0) grantPermits(holderId, request.getRequestedCount(), response);
        int keptCount = Math.min(request.getPendingCount(), previous.getReturnableCount() - returnedCount);
        holder.setGrantedCount(response.getGrantedCount()).setReturnableCount(keptCount + response.getGrantedCount());
        if (holder.getGrantedCount() + holder.getPendingCount() == 0) holdersById.remove(holderId);
        else holdersById.put(holderId, holder.build());
        return response.build();
    }

    /** One grant is reserved for each earlier waiter, so a holder with a shorter round trip starves no other. */
    private void grantPermits(long holderId, int requestedCount, PermitResponse.Builder response) {
        double maxCount = Math.min(requestedCount, Math.ceil(getCapacity() / (2 * holdersById.size())));
        double batchCount = Math.max(1, Math.floor(rate.getPerSecond() * GRANT_PERIOD_SECONDS));
        double availableCount = tokenCount - batchCount * waiters.countEarlierReservations(holderId, refillNanos);
        waiters.endReservation(holderId, refillNanos);
        double missingCount = Math.min(batchCount, maxCount) - availableCount;
        if (missingCount <= 0) {
            response.setGrantedCount((int) Math.min(maxCount, availableCount));
            tokenCount -= response.getGrantedCount();
            return;
        }
        long delayNanos = Math.max(MIN_RETRY_DELAY_NANOS, Math.min(MAX_RETRY_DELAY_NANOS, toRefillNanos(missingCount)));
        waiters.reserveGrant(
                holderId, refillNanos, delayNanos, response.setExpectedWaitNanos(toRefillNanos(missingCount)));
    }

    private void refill(VersionedRate knownRate, long shardNanos) {
        // The capacity that a holder occupies refills only from its expiry on.
        holdersById.values().stream()
                .filter(holder -> holder.getExpiryNanos() <= shardNanos)
                .sorted(Comparator.comparingLong(Holder::getExpiryNanos))
                .toList()
                .forEach(holder -> {
                    refillUntil(holder.getExpiryNanos());
                    holdersById.remove(holder.getId());
                });
        waiters.removeAbsentWaiters(shardNanos);
        if (knownRate.getVersion() > rate.getVersion()) {
            // A higher rate applies at once, without a wait for the first refill.
            tokenCount += Math.max(0, knownRate.getPerSecond() - getCapacity());
            rate = knownRate;
        }
        refillUntil(shardNanos);
    }

    /** After a takeover, {@code shardNanos} can be up to a millisecond before the last refill. */
    private void refillUntil(long shardNanos) {
        long elapsedNanos = Math.max(0, shardNanos - refillNanos);
        refillNanos += elapsedNanos;
        addTokens(elapsedNanos / (double) SECOND * rate.getPerSecond());
    }

    private void addTokens(double addedCount) {
        long heldCount = 0;
        for (Holder holder : holdersById.values()) heldCount += holder.getGrantedCount() + holder.getPendingCount();
        tokenCount = Math.max(0, Math.min(tokenCount + addedCount, getCapacity() - heldCount));
    }

    private double getCapacity() {
        return Math.max(1, rate.getPerSecond());
    }

    private long toRefillNanos(double count) {
        return (long) Math.ceil(count / rate.getPerSecond() * SECOND);
    }
}
