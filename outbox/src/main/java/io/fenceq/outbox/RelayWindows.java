package io.fenceq.outbox;

import static com.google.common.base.Preconditions.checkState;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds the batches that a relay has in flight, of which each key has at most one. Retries have a window of their own, because
 * the client can retry a batch for its whole call timeout, and must not delay the other keys meanwhile. One thread uses it.
 */
final class RelayWindows {
    private static final int MAX_WINDOW_ROWS = 20_000;
    /** Both windows, and the batch by which each can exceed this, fit into the default buffer of a client. */
    private static final long MAX_WINDOW_BYTES = 24 << 20;
    /** After this time without a result, the client is assumed to be retrying a batch. */
    private static final Duration FIRST_TRY_DURATION = Duration.ofSeconds(1);

    private record Reservation(int rowCount, long byteCount, long startNanos) {}

    private final Window firstTries = new Window();
    private final Window retries = new Window();

    boolean isEmpty() {
        return firstTries.reservationsByKey.isEmpty() && retries.reservationsByKey.isEmpty();
    }

    boolean containsKey(String relayKey) {
        return firstTries.reservationsByKey.containsKey(relayKey) || retries.reservationsByKey.containsKey(relayKey);
    }

    boolean isFull(boolean isRetry) {
        return (isRetry ? retries : firstTries).isFull();
    }

    void addBatch(String relayKey, boolean isRetry, int rowCount, long byteCount) {
        checkState(!containsKey(relayKey), "a key has two batches in flight");
        (isRetry ? retries : firstTries)
                .addReservation(relayKey, new Reservation(rowCount, byteCount, System.nanoTime()));
    }

    void removeBatch(String relayKey) {
        var unused =
                (retries.reservationsByKey.containsKey(relayKey) ? retries : firstTries).removeReservation(relayKey);
    }

    /** Counts the overdue batches as retries, as far as that window has capacity. */
    void reclassifyOverdueBatches() {
        while (!firstTries.reservationsByKey.isEmpty() && !retries.isFull()) {
            var oldest = firstTries.reservationsByKey.entrySet().iterator().next();
            if (System.nanoTime() - oldest.getValue().startNanos() < FIRST_TRY_DURATION.toNanos()) return;
            retries.addReservation(oldest.getKey(), firstTries.removeReservation(oldest.getKey()));
        }
    }

    private static final class Window {
        /** Oldest first. */
        final Map<String, Reservation> reservationsByKey = new LinkedHashMap<>();

        private int rowCount;
        private long byteCount;

        boolean isFull() {
            return rowCount >= MAX_WINDOW_ROWS || byteCount >= MAX_WINDOW_BYTES;
        }

        void addReservation(String relayKey, Reservation reservation) {
            reservationsByKey.put(relayKey, reservation);
            rowCount += reservation.rowCount();
            byteCount += reservation.byteCount();
        }

        Reservation removeReservation(String relayKey) {
            Reservation reservation = reservationsByKey.remove(relayKey);
            checkState(reservation != null, "the key has no batch in flight");
            rowCount -= reservation.rowCount();
            byteCount -= reservation.byteCount();
            return reservation;
        }
    }
}
