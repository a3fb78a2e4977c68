package io.fenceq.core.gateway.request;

import io.fenceq.core.common.Context;
import io.fenceq.core.gateway.directory.ChangeIds;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.Router;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;

/** Records the denial of a change in the catalog before it is answered, so that a copy stays denied under a wider scope. */
public final class ChangeDenials {
    // Any token can cause these writes, so their rate is limited.
    private static final long INTERVAL_NANOS = Context.SECOND;
    private static final int MAX_BURST_COUNT = 1_000;

    private final Router router;

    /** The time at which the whole burst is available again. */
    private long refillNanos = Long.MIN_VALUE;

    public ChangeDenials(Router router) {
        this.router = router;
    }

    /** Returns a part of {@code call} that records its denial. */
    public Call createRecordingPart(Call call, Request change) {
        return call.createPart(response -> {
            if (response.getProblem().getCode() == ErrorCode.PERMISSION_DENIED)
                denyChange(call, change, response.getProblem());
            else call.reply(response);
        });
    }

    public void denyChange(Call call, Request change, Problem denial) {
        long nowNanos = router.context.getNanos();
        long nextRefillNanos = Math.max(refillNanos, nowNanos) + INTERVAL_NANOS;
        if (nextRefillNanos - nowNanos > MAX_BURST_COUNT * INTERVAL_NANOS) {
            failWithoutRecord(call, ErrorCode.OVERLOADED, denial);
            return;
        }
        refillNanos = nextRefillNanos;

        Call recording = call.createPart(response -> {
            if (response.getProblem().getRetryable()) failWithoutRecord(call, ErrorCode.UNAVAILABLE, denial);
            else call.reply(response);
        });
        var request = ChangeIds.forFirstStep(call, change).setShard(Context.CATALOG_SHARD);
        request.getRecordDenialBuilder().setProblem(denial).setReplacesLookUp(change.hasUpdateOrderingKey());
        router.send(recording, request, response -> recording.fail(denial));
    }

    private static void failWithoutRecord(Call call, ErrorCode code, Problem denial) {
        call.fail(code, "the denial could not be recorded under the requestId: " + denial.getDetail());
    }
}
