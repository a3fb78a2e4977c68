package io.fenceq.core.gateway.routing;

import io.fenceq.core.access.Principal;
import io.fenceq.core.common.Context;
import io.fenceq.core.proto.TaskSelection;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.CallOrder;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Response;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request at the gateway, over all its subrequests and retries. It is answered once. */
public final class Call {
    public static final long TIMEOUT_NANOS = Context.CALL_TIMEOUT_MILLIS * Context.MILLISECOND;

    /** A slow link extends the time of a call by at most this much. */
    public static final long MAX_EXTENSION_NANOS = 55 * Context.SECOND;

    /** A request gets one further second for each multiple of this size, which is 256 kbit/s. */
    public static final int BYTES_PER_EXTENSION_SECOND = 32 << 10;

    public final Principal principal;
    public final long deadlineNanos;

    /** The ID of a completion, or of the first task of an enqueue. The further tasks have the following IDs. */
    public final int id;

    /** Whether a subrequest may have been applied without its result being known. */
    public boolean isInDoubt;

    public CallerStatus caller = CallerStatus.INTERNAL;

    /** Of an enqueue: its queue exceeds its share of the gateway, and it passes only as a sample. */
    public boolean isOverShare;

    /** See {@code ShardRequest.transit_millis}. */
    public long transitMillis;

    /** Of a large request: how long after {@link #deadlineNanos} a subrequest that has been sent may still be decided. */
    public long extensionNanos;

    public @Nullable CallOrder callOrder;

    /** Of one task's part of a repair by filter. */
    public @Nullable TaskSelection selection;

    private Consumer<Response> callback;
    private boolean isAnswered;

    /** Creates a call that neither enqueues nor completes. */
    public Call(Context context, Principal principal, Consumer<Response> callback) {
        this(context, principal, 0, callback);
    }

    public Call(Context context, Principal principal, int id, Consumer<Response> callback) {
        this(principal, context.getNanos() + TIMEOUT_NANOS, id, callback);
    }

    public Call(Principal principal, long deadlineNanos, int id, Consumer<Response> callback) {
        this.id = id;
        this.principal = principal;
        this.deadlineNanos = deadlineNanos;
        this.callback = callback;
    }

    /** Returns a call with this call's deadline and an outcome of its own. */
    public Call createPart(Consumer<Response> partCallback) {
        return createPart(deadlineNanos, partCallback);
    }

    /** Like {@link #createPart(Consumer)}, but the part ends by {@code maxDeadlineNanos}. */
    public Call createPart(long maxDeadlineNanos, Consumer<Response> partCallback) {
        var part = new Call(principal, Math.min(deadlineNanos, maxDeadlineNanos), id, partCallback);
        part.caller = caller;
        part.selection = selection;
        part.isOverShare = isOverShare;
        part.transitMillis = transitMillis;
        part.extensionNanos = extensionNanos;
        part.callOrder = callOrder;
        return part;
    }

    public void extendForSize(int requestBytes) {
        extensionNanos = Math.min(requestBytes / BYTES_PER_EXTENSION_SECOND * Context.SECOND, MAX_EXTENSION_NANOS);
    }

    public void addAnswerListener(Runnable listener) {
        callback = callback.andThen(response -> listener.run());
    }

    public boolean isAnswered() {
        return isAnswered;
    }

    public void reply(Response response) {
        if (response.hasProblem()) fail(response.getProblem());
        else answer(response);
    }

    public void reply(Response.Builder response) {
        answer(response.build());
    }

    public void fail(ErrorCode code, String detail) {
        fail(Problems.create(code, detail));
    }

    /** An error says "not applied" only if that holds for every earlier subrequest too, even if the queue is gone by now. */
    public void fail(Problem problem) {
        boolean claimsNotApplied = problem.getRetryable() || problem.getCode() == ErrorCode.QUEUE_NOT_FOUND;
        answer(
                isInDoubt && claimsNotApplied
                        ? Problems.createResponse(ErrorCode.OUTCOME_UNKNOWN, problem.getDetail())
                        : Response.newBuilder().setProblem(problem).build());
    }

    private void answer(Response response) {
        if (isAnswered) return;
        isAnswered = true;
        callback.accept(response);
    }
}
