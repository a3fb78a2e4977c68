package io.fenceq.core.gateway.routing;

import io.fenceq.core.access.Principal;
import io.fenceq.protocol.v1.CallOrder;
import org.jspecify.annotations.Nullable;

/**
 * The first try of an enqueue of one task, or of a completion. Nothing else is kept while it awaits its owner. At any
 * outcome but a success it becomes a {@link Call} with one subrequest, so retries and errors have one implementation.
 */
public abstract class EncodedCall extends Router.SentRequest {
    /** The client's {@code Request}. */
    protected final byte[] request;

    /** Null for a completion. */
    protected final @Nullable QueueRoute route;

    protected final @Nullable CallOrder callOrder;
    protected final int callId;
    protected final long startNanos;
    protected final long transitMillis;
    final int shard;

    protected EncodedCall(
            byte[] request,
            @Nullable QueueRoute route,
            @Nullable CallOrder callOrder,
            int shard,
            int callId,
            long startNanos,
            long transitMillis) {
        this.request = request;
        this.route = route;
        this.callOrder = callOrder;
        this.shard = shard;
        this.callId = callId;
        this.startNanos = startNanos;
        this.transitMillis = transitMillis;
    }

    protected abstract Principal getPrincipal();

    protected abstract CallerStatus getCaller();

    /** Ends the call. The range of {@code bytes} is an {@code EnqueueTaskResponse} or a {@code CompleteTaskResponse}. */
    protected abstract void finishCall(byte[] bytes, int resultOffset, int resultLength);

    /** Replaces this call by the subrequest that is equal to what {@link OwnerLink} has sent under {@code requestId}. */
    protected abstract Router.Subrequest convertToSubrequest(long requestId);

    @Override
    final long getDeadlineNanos() {
        return startNanos + Call.TIMEOUT_NANOS;
    }

    @Override
    final boolean isAbandoned() {
        return route != null && getCaller().isDisconnected();
    }

    @Override
    final Router.Subrequest toSubrequest(long requestId) {
        return convertToSubrequest(requestId);
    }
}
