package io.fenceq.core.ratelimit;

import static io.fenceq.core.common.Context.MILLISECOND;
import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.proto.BucketRecord.Waiter;
import io.fenceq.core.proto.PermitResponse;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The holders that a {@link TokenBucket} or a {@link LeaseLedger} has refused and that have used no permit since, oldest first. Each has a
 * reservation until shortly after its retry delay. A holder asks only with a worker's credit, which a busy worker offers
 * later than that. Such a late waiter keeps its position, and if it is late repeatedly, its reservations last long enough.
 */
final class WaiterQueue {
    /** How long after its retry delay a reservation lasts at least. */
    private static final long MIN_GRACE_NANOS = 200 * MILLISECOND;

    /** Bounds how long a waiter that has left can withhold a permit. */
    private static final long MAX_GRACE_NANOS = 30 * SECOND;

    /** How long a waiter keeps its position after its reservation. */
    private static final long MAX_ABSENCE_NANOS = 3_600 * SECOND;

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
        waitersById.values().removeIf(waiter -> waiter.getExpiryNanos() + MAX_ABSENCE_NANOS <= nowNanos);
    }

    /** Removes a waiter that has used its previous grant. It returns all of that if its credit has gone to another queue meanwhile. */
    void settleGrant(
            long holderId, int grantedCount, int returnedCount, long nowNanos, PermitResponse.Builder response) {
        if (grantedCount == 0 || !waitersById.containsKey(holderId)) return;
        if (returnedCount >= grantedCount) reserveGrant(holderId, nowNanos, 0, response);
        else waitersById.remove(holderId);
    }

    /** Returns the holders that have a reservation, oldest first. */
    List<Long> listReservations(long nowNanos) {
        return waitersById.values().stream()
                .filter(waiter -> waiter.getExpiryNanos() > nowNanos)
                .map(Waiter::getHolderId)
                .toList();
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

    /** Reserves a grant for a holder that may ask again after {@code retryDelayNanos}, and says so in {@code response}. */
    void reserveGrant(long holderId, long nowNanos, long retryDelayNanos, PermitResponse.Builder response) {
        Waiter waiter = waitersById.getOrDefault(holderId, Waiter.getDefaultInstance());
        long expiryNanos = nowNanos + retryDelayNanos + computeGraceNanos(waiter);
        waitersById.put(
                holderId,
                waiter.toBuilder()
                        .setHolderId(holderId)
                        .setExpiryNanos(expiryNanos)
                        .build());
        response.setRetryDelayNanos(retryDelayNanos).setReservationNanos(expiryNanos - nowNanos);
    }

    private static long computeGraceNanos(Waiter waiter) {
        if (waiter.getLateCount() < MIN_LATE_COUNT) return MIN_GRACE_NANOS;
        return Math.min(MAX_GRACE_NANOS, 2 * waiter.getMaxLatenessNanos());
    }
}
