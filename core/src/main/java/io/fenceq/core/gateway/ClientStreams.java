package io.fenceq.core.gateway;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.core.common.Timers;
import io.fenceq.core.gateway.routing.Router;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The open streams of a gateway, each of which is checked every 100 ms. The checks are spread over that interval: the
 * heartbeats of a thousand streams would otherwise stop the gateway for milliseconds.
 */
final class ClientStreams {
    private static final long CHECK_INTERVAL_NANOS = 100 * MILLISECOND;
    private static final int STREAMS_PER_BATCH = 32;
    // Each worker's new connection costs another gateway about a millisecond. See journal/failover.md.
    private static final long MAX_DRAINING_TIME_NANOS = 5_000 * MILLISECOND;
    private static final long MAX_GO_AWAY_INTERVAL_NANOS = 25 * MILLISECOND;

    private final Router router;
    private final Timers.Timer batchTimer;
    private final Timers.Timer goAwayTimer;
    private final Set<ClientStream> streams = new LinkedHashSet<>();
    private final ArrayDeque<ClientStream> uncheckedStreams = new ArrayDeque<>();
    private final ArrayDeque<ClientStream> undrainedStreams = new ArrayDeque<>();
    private long batchIntervalNanos;
    private long nextBatchNanos;
    private long goAwayIntervalNanos;
    private long nextGoAwayNanos;
    private boolean isDraining;

    ClientStreams(Router router) {
        this.router = router;
        batchTimer = router.context.timers.create(this::checkDueStreams);
        goAwayTimer = router.context.timers.create(this::sendDueGoAways);
    }

    void add(ClientStream stream) {
        if (streams.isEmpty()) batchTimer.scheduleWithin(CHECK_INTERVAL_NANOS);
        streams.add(stream);
        if (isDraining || router.isIsolated()) stream.sendGoAway();
    }

    void remove(ClientStream stream) {
        streams.remove(stream);
    }

    int size() {
        return streams.size();
    }

    boolean isEmpty() {
        return streams.isEmpty();
    }

    void startDraining() {
        isDraining = true;
        undrainedStreams.addAll(streams);
        goAwayIntervalNanos =
                Math.min(MAX_GO_AWAY_INTERVAL_NANOS, MAX_DRAINING_TIME_NANOS / Math.max(1, streams.size()));
        nextGoAwayNanos = router.context.getNanos();
        sendDueGoAways();
    }

    private void sendDueGoAways() {
        while (!undrainedStreams.isEmpty() && nextGoAwayNanos <= router.context.getNanos()) {
            ClientStream stream = undrainedStreams.remove();
            if (stream.isClosed()) continue;
            stream.sendGoAway();
            nextGoAwayNanos += goAwayIntervalNanos;
        }
        if (!undrainedStreams.isEmpty()) goAwayTimer.scheduleBy(nextGoAwayNanos);
    }

    /**
     * Runs every batch of the round that is due. With one batch per event loop iteration, long iterations would delay the
     * heartbeats until clients leave a working broker.
     */
    private void checkDueStreams() {
        long nowNanos = router.context.getNanos();
        if (uncheckedStreams.isEmpty()) {
            if (router.isIsolated()) List.copyOf(streams).forEach(ClientStream::sendGoAway);
            uncheckedStreams.addAll(streams);
            batchIntervalNanos = CHECK_INTERVAL_NANOS / (streams.size() / STREAMS_PER_BATCH + 1);
            // A late round is shortened by its delay, but no round is repeated after a pause.
            nextBatchNanos = Math.max(nextBatchNanos, nowNanos - CHECK_INTERVAL_NANOS);
        }
        do {
            for (int count = 0; count < STREAMS_PER_BATCH && !uncheckedStreams.isEmpty(); count++) {
                ClientStream stream = uncheckedStreams.remove();
                if (!stream.isClosed()) stream.checkLiveness();
            }
            nextBatchNanos += batchIntervalNanos;
        } while (!uncheckedStreams.isEmpty() && nextBatchNanos <= nowNanos);
        if (!streams.isEmpty()) batchTimer.scheduleBy(nextBatchNanos);
    }
}
