package io.fenceq.core.ratelimit;

import static io.fenceq.core.common.Context.MILLISECOND;
import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.proto.BucketRecord.Waiter;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The holders that a {@link TokenBucket} has refused and that have used no permit since, oldest first. Each has a
 * reservation until shortly after its retry delay. A holder asks only with a worker's credit, which a busy worker offers
 * later than that. Such a late waiter keeps its position, and if it is late repeatedly, its reservations last long enough.
 */
final class WaiterQueue {
    /** How long after its retry delay a reservation lasts at least. */
    private static final long MIN_GRACE_NANOS = 200 * MILLISECOND;

    /** Bounds how long a waiter that has left can withhold a token, and keeps its position after that. */
    private static final long MAX_GRACE_NANOS = 30 * SECOND;

    /** A reserved token can stop a small bucket, so a single late request does not extend the reservations. */
    private static final int MIN_LATE_COUNT = 2;

    private final Map<Long, Waiter> waitersById = new LinkedHashMap<>();

    void decode(List<Waiter> waiters) {
        waiters.forEach(waiter -> waitersById.put(waiter.getHolderId(), waiter));
    }

    Collection<Waiter> getWaiters() {
        return waitersById.values();
    }

    /** Returns the shard time at which the last reservation ends. */
    long getLastExpiryNanos() {
        return waitersById.values().stream()
                .mapToLong(Waiter::getExpiryNanos)
                .max()
                .orElse(0);
    }

    void removeAbsentWaiters(long nowNanos) {
        waitersById.values().removeIf(waiter -> waiter.getExpiryNanos() + MAX_GRACE_NANOS <= nowNanos);
    }

    void removeWaiter(long holderId) {
        waitersById.remove(holderId);
    }

    boolean containsWaiter(long holderId) {
        return waitersById.containsKey(holderId);
    }

    int countEarlierReservations(long holderId, long nowNanos) {
        int reservationCount = 0;
        for (Waiter waiter : waitersById.values()) {
            if (waiter.getHolderId() == holderId) break;
            if (waiter.getExpiryNanos() > nowNanos) reservationCount++;
        }
        return reservationCount;
    }

    /** Ends the reservation of a holder that asks for permits, and records whether it is late. */
    void endReservation(long holderId, long nowNanos) {
        Waiter waiter = waitersById.get(holderId);
        if (waiter == null) return;
        Waiter.Builder updated = waiter.toBuilder().setExpiryNanos(nowNanos);
        if (waiter.getExpiryNanos() <= nowNanos) {
            long retryNanos = waiter.getExpiryNanos() - computeGraceNanos(waiter);
            updated.setLateCount(waiter.getLateCount() + 1)
                    .setMaxLatenessNanos(Math.max(waiter.getMaxLatenessNanos(), nowNanos - retryNanos));
        }
        waitersById.put(holderId, updated.build());
    }

    /** Reserves a grant for a holder that may ask again at {@code retryNanos}, and returns when that reservation ends. */
    long reserveGrant(long holderId, long retryNanos) {
        Waiter waiter = waitersById.getOrDefault(holderId, Waiter.getDefaultInstance());
        long expiryNanos = retryNanos + computeGraceNanos(waiter);
        waitersById.put(
                holderId,
                waiter.toBuilder()
                        .setHolderId(holderId)
                        .setExpiryNanos(expiryNanos)
                        .build());
        return expiryNanos;
    }

    private static long computeGraceNanos(Waiter waiter) {
        if (waiter.getLateCount() < MIN_LATE_COUNT) return MIN_GRACE_NANOS;
        return Math.min(MAX_GRACE_NANOS, 2 * waiter.getMaxLatenessNanos());
    }
}
