package io.fenceq.core.gateway;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.core.common.Timers;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The open streams of a gateway, each of which is checked every 100 ms. The checks are spread over that interval: the
 * heartbeats of a thousand streams would otherwise stop the gateway for milliseconds.
 */
final class ClientStreams {
    private static final long CHECK_INTERVAL = 100 * MILLISECOND;
    private static final int STREAMS_PER_STEP = 32;
    // Each worker's new connection costs another gateway about a millisecond. See journal/failover.md.
    private static final long MAX_DRAINING_TIME = 5_000 * MILLISECOND;
    private static final long MAX_GO_AWAY_INTERVAL = 25 * MILLISECOND;

    private final Router router;
    private final Timers.Timer stepTimer;
    private final Timers.Timer goAwayTimer;
    private final Set<ClientStream> streams = new LinkedHashSet<>();
    private final ArrayDeque<ClientStream> uncheckedStreams = new ArrayDeque<>();
    private final ArrayDeque<ClientStream> undrainedStreams = new ArrayDeque<>();
    private long stepIntervalNanos;
    private long nextStepNanos;
    private long goAwayIntervalNanos;
    private long nextGoAwayNanos;
    private boolean isDraining;

    ClientStreams(Router router) {
        this.router = router;
        stepTimer = router.context.timers.create(this::checkDueStreams);
        goAwayTimer = router.context.timers.create(this::sendDueGoAways);
    }

    void add(ClientStream stream) {
        if (streams.isEmpty()) stepTimer.scheduleWithin(CHECK_INTERVAL);
        streams.add(stream);
        if (isDraining || router.isIsolated()) stream.sendGoAway();
    }

    void remove(ClientStream stream) {
        streams.remove(stream);
    }

    boolean isEmpty() {
        return streams.isEmpty();
    }

    void startDraining() {
        isDraining = true;
        undrainedStreams.addAll(streams);
        goAwayIntervalNanos = Math.min(MAX_GO_AWAY_INTERVAL, MAX_DRAINING_TIME / Math.max(1, streams.size()));
        nextGoAwayNanos = router.context.getNanos();
        sendDueGoAways();
    }

    private void sendDueGoAways() {
        while (!undrainedStreams.isEmpty() && nextGoAwayNanos <= router.context.getNanos()) {
            ClientStream stream = undrainedStreams.remove();
            if (!streams.contains(stream)) continue;
            stream.sendGoAway();
            nextGoAwayNanos += goAwayIntervalNanos;
        }
        if (!undrainedStreams.isEmpty()) goAwayTimer.scheduleBy(nextGoAwayNanos);
    }

    /**
     * Runs every step of the round that is due. With one step per event loop iteration, long iterations would delay the
     * heartbeats until clients leave a working broker.
     */
    private void checkDueStreams() {
        long nowNanos = router.context.getNanos();
        if (uncheckedStreams.isEmpty()) {
            if (router.isIsolated()) List.copyOf(streams).forEach(ClientStream::sendGoAway);
            uncheckedStreams.addAll(streams);
            stepIntervalNanos = CHECK_INTERVAL / (streams.size() / STREAMS_PER_STEP + 1);
            // A late round is shortened by its delay, but no round is repeated after a pause.
            nextStepNanos = Math.max(nextStepNanos, nowNanos - CHECK_INTERVAL);
        }
        do {
            for (int count = 0; count < STREAMS_PER_STEP && !uncheckedStreams.isEmpty(); count++) {
                ClientStream stream = uncheckedStreams.remove();
                if (streams.contains(stream)) stream.checkLiveness();
            }
            nextStepNanos += stepIntervalNanos;
        } while (!uncheckedStreams.isEmpty() && nextStepNanos <= nowNanos);
        if (!streams.isEmpty()) stepTimer.scheduleBy(nextStepNanos);
    }
}
