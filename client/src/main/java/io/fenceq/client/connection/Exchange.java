package io.fenceq.client.connection;

import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One try of a request. It ends with exactly one call of {@link #onResponse}, unless the connection is closed. */
public abstract class Exchange {
    public final Request.Builder request;

    /** The time at which the connection stops waiting, whether or not it has sent the request. */
    public long deadlineMillis;

    long sentMillis;

    /** Orders the unsent exchanges with one deadline. */
    long queueIndex;

    /** The size of the requests in its frame. */
    int frameBytes;

    /** See {@link ResponseTimer}. */
    long waitedMillis;

    /** How long the broker may hold the request by design. Each tick reads it, so it is a copy from {@link #request}. */
    long requestedWaitMillis;

    /** See {@link ResponseTimer}. Also derived from {@link #request}. */
    long unansweredTimeoutMillis;

    protected Exchange(Request.Builder request, long deadlineMillis) {
        this.request = request;
        this.deadlineMillis = deadlineMillis;
    }

    /** Returns whether the request is no longer worth sending. If it is not sent, it gets no response. */
    protected boolean isAbandoned() {
        return false;
    }

    /** Sets the fields of {@link #request} that depend on the stream's {@code history} or the time. */
    protected void prepareRequest(StreamHistory history, long nowMillis) {}

    /** Returns the problem with which the exchange ends instead of being sent, or null. */
    protected @Nullable Problem findRefusal() {
        return null;
    }

    /** Called before {@code sentRequest} is written. */
    protected void onSent(Request sentRequest) {}

    /**
     * Receives the broker's response, or a problem created locally.
     *
     * @param isStreamLost whether the stream ended first, so that a retry needs no backoff beyond the reconnection
     */
    protected abstract void onResponse(Response response, boolean isStreamLost);

    static List<Exchange> removeExpired(Collection<Exchange> exchanges, long nowMillis) {
        if (exchanges.isEmpty()) return List.of();
        List<Exchange> expired = new ArrayList<>();
        exchanges.removeIf(exchange -> exchange.deadlineMillis <= nowMillis && expired.add(exchange));
        return expired;
    }
}
