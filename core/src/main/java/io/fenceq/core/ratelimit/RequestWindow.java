package io.fenceq.core.ratelimit;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits one owner's requests for permits that are in flight. One credit makes every limited partition ask, and among tens of thousands
 * of requests each permit would expire before its response arrives.
 *
 * <p>Invariant: a shard with a waiting request has one in flight, so shards that do not answer cannot stop the others.
 */
final class RequestWindow {
    private static final int MAX_IN_FLIGHT_COUNT = 256;

    private static final class ShardRequests {
        final ArrayDeque<Runnable> sendActions = new ArrayDeque<>(2);
        int inFlightCount;
    }

    private final Map<Integer, ShardRequests> requestsByShard = new HashMap<>();
    private int inFlightCount;

    /** Runs {@code sendAction} now or later. Call {@link #endRequest} once its request has ended. */
    void startRequest(int shard, Runnable sendAction) {
        ShardRequests requests = requestsByShard.computeIfAbsent(shard, key -> new ShardRequests());
        requests.sendActions.add(sendAction);
        sendRequests(requests);
    }

    void endRequest(int shard) {
        ShardRequests requests = requireNonNull(requestsByShard.get(shard));
        requests.inFlightCount--;
        inFlightCount--;
        sendRequests(requests);
    }

    private void sendRequests(ShardRequests requests) {
        while (!requests.sendActions.isEmpty()
                && (inFlightCount < MAX_IN_FLIGHT_COUNT || requests.inFlightCount == 0)) {
            requests.inFlightCount++;
            inFlightCount++;
            requests.sendActions.remove().run();
        }
    }
}
