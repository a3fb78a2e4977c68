package io.fenceq.core.gateway;

import static io.fenceq.core.common.Context.MILLISECOND;

import com.google.common.collect.ObjectArrays;
import io.fenceq.core.common.Timers;
import io.fenceq.core.gateway.routing.Router;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The open streams of a gateway, each of which is checked every 100 ms. The checks are spread over that interval: the
 * heartbeats of a thousand streams would otherwise stop the gateway for milliseconds. The streams of one connection are
 * checked together, so that their heartbeats share a packet.
 */
final class ClientStreams {
    private static final long CHECK_INTERVAL_NANOS = 100 * MILLISECOND;
    private static final int STREAMS_PER_BATCH = 32;
    private static final ClientStream[] NO_STREAMS = {};
    // Each worker's new connection costs another gateway about a millisecond. See journal/failover.md.
    private static final long MAX_DRAINING_TIME_NANOS = 5_000 * MILLISECOND;
    private static final long MAX_GO_AWAY_INTERVAL_NANOS = 25 * MILLISECOND;

    private final Router router;
    private final Timers.Timer batchTimer;
    private final Timers.Timer goAwayTimer;
    private final Set<ClientStream> streams = new LinkedHashSet<>();
    /** The arrays are replaced, not changed. */
    private final Long2ObjectMap<ClientStream[]> streamsByConnectionId = new Long2ObjectLinkedOpenHashMap<>();

    private final ArrayDeque<ClientStream[]> uncheckedConnections = new ArrayDeque<>();
    private final ArrayDeque<ClientStream> undrainedStreams = new ArrayDeque<>();
    private long streamIntervalNanos;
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
        long connectionId = stream.getConnectionId();
        streamsByConnectionId.put(
                connectionId,
                ObjectArrays.concat(streamsByConnectionId.getOrDefault(connectionId, NO_STREAMS), stream));
        if (isDraining || router.isIsolated()) stream.sendGoAway();
    }

    void remove(ClientStream stream) {
        streams.remove(stream);
        ClientStream[] others = Arrays.stream(streamsByConnectionId.get(stream.getConnectionId()))
                .filter(other -> !other.equals(stream))
                .toArray(ClientStream[]::new);
        if (others.length == 0) streamsByConnectionId.remove(stream.getConnectionId());
        else streamsByConnectionId.put(stream.getConnectionId(), others);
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
        if (uncheckedConnections.isEmpty()) {
            if (router.isIsolated()) List.copyOf(streams).forEach(ClientStream::sendGoAway);
            uncheckedConnections.addAll(streamsByConnectionId.values());
            streamIntervalNanos = CHECK_INTERVAL_NANOS / Math.max(1, streams.size());
            // A late round is shortened by its delay, but no round is repeated after a pause.
            nextBatchNanos = Math.max(nextBatchNanos, nowNanos - CHECK_INTERVAL_NANOS);
        }
        do {
            int streamCount = 0;
            while (streamCount < STREAMS_PER_BATCH && !uncheckedConnections.isEmpty())
                streamCount += checkConnection(uncheckedConnections.remove());
            nextBatchNanos += streamCount * streamIntervalNanos;
        } while (!uncheckedConnections.isEmpty() && nextBatchNanos <= nowNanos);
        if (!streams.isEmpty()) batchTimer.scheduleBy(nextBatchNanos);
    }

    /** Returns the number of {@code connectionStreams}. */
    private static int checkConnection(ClientStream[] connectionStreams) {
        boolean hasDueHeartbeat = false;
        for (ClientStream stream : connectionStreams) hasDueHeartbeat |= !stream.isClosed() && stream.isHeartbeatDue();
        for (ClientStream stream : connectionStreams) {
            if (!stream.isClosed()) stream.checkLiveness(hasDueHeartbeat);
        }
        return connectionStreams.length;
    }
}
