package io.fenceq.core.gateway;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.core.common.Timers;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The open streams of a gateway, each of which is checked every 100 ms. The checks are spread over that interval: the
 * heartbeats of a thousand streams would otherwise stop the gateway for milliseconds.
 */
final class ClientStreams {
    private static final long CHECK_INTERVAL = 100 * MILLISECOND;
    private static final int STREAMS_PER_STEP = 32;

    // 2,000 workers that reconnect at once delay all tasks by a second. See journal/placement.md.
    private static final int MAX_DRAINING_CHECKS = 50;
    private static final int MIN_GO_AWAYS_PER_CHECK = 4;

    private final Router router;
    private final Timers.Timer stepTimer;
    private final Set<ClientStream> streams = new LinkedHashSet<>();
    private final ArrayDeque<ClientStream> uncheckedStreams = new ArrayDeque<>();
    private long stepIntervalNanos;
    private long nextStepNanos;
    private int goAwaysPerCheck;
    private boolean isDraining;

    ClientStreams(Router router) {
        this.router = router;
        stepTimer = router.context.timers.create(this::checkNextStreams);
    }

    void add(ClientStream stream) {
        streams.add(stream);
        if (isDraining || router.isIsolated()) stream.sendGoAway();
        stepTimer.scheduleWithin(CHECK_INTERVAL);
    }

    void remove(ClientStream stream) {
        streams.remove(stream);
    }

    boolean isEmpty() {
        return streams.isEmpty();
    }

    void startDraining() {
        isDraining = true;
        goAwaysPerCheck = Math.max(MIN_GO_AWAYS_PER_CHECK, streams.size() / MAX_DRAINING_CHECKS + 1);
        sendGoAways(goAwaysPerCheck);
    }

    private void sendGoAways(int maxCount) {
        streams.stream()
                .filter(stream -> !stream.isGoingAway())
                .limit(maxCount)
                .toList()
                .forEach(ClientStream::sendGoAway);
    }

    private void checkNextStreams() {
        if (uncheckedStreams.isEmpty()) {
            if (router.isIsolated()) sendGoAways(streams.size());
            else if (isDraining) sendGoAways(goAwaysPerCheck);
            uncheckedStreams.addAll(streams);
            stepIntervalNanos = CHECK_INTERVAL / (streams.size() / STREAMS_PER_STEP + 1);
            nextStepNanos = router.context.getNanos();
        }
        for (int count = 0; count < STREAMS_PER_STEP && !uncheckedStreams.isEmpty(); count++) {
            ClientStream stream = uncheckedStreams.remove();
            if (streams.contains(stream)) stream.checkLiveness();
        }
        // Late steps catch up within their round, so that heartbeats stay on time under load.
        nextStepNanos += stepIntervalNanos;
        if (!streams.isEmpty()) stepTimer.scheduleBy(nextStepNanos);
    }
}
