package io.fenceq.core.gateway.routing;

import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.Waits;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The calls that may wait for an event or a result. A stopping broker ends them, so that their clients turn to
 * another. A call also ends soon after its caller has disconnected, which releases its part of the limits.
 */
public final class WaitingCalls {
    private static final long CHECK_INTERVAL_NANOS = 500 * Context.MILLISECOND;

    private final Set<Call> calls = new LinkedHashSet<>();
    private final Timers.Timer checkTimer;
    private boolean isDraining;

    public WaitingCalls(Context context) {
        checkTimer = context.timers.create(this::endAbandonedCalls);
    }

    /** Returns a call that answers {@code call}, and whose deadline follows the wait of {@code request}. */
    public Call addWait(Call call, Request request) {
        long waitMillis = Waits.getWaitMillis(request);
        if (waitMillis == 0) return call;
        var waitingCall =
                new Call(call.principal, call.deadlineNanos + waitMillis * Context.MILLISECOND, call.id, call::reply);
        waitingCall.caller = call.caller;
        calls.add(waitingCall);
        checkTimer.scheduleWithin(CHECK_INTERVAL_NANOS);
        waitingCall.addAnswerListener(() -> calls.remove(waitingCall));
        if (isDraining) startDraining();
        return waitingCall;
    }

    private void endAbandonedCalls() {
        for (Call call :
                calls.stream().filter(each -> each.caller.isDisconnected()).toList())
            call.reply(Response.newBuilder()
                    .setProblem(Problems.create(ErrorCode.UNAVAILABLE, "the caller has disconnected")));
        if (!calls.isEmpty()) checkTimer.scheduleWithin(CHECK_INTERVAL_NANOS);
    }

    public void startDraining() {
        isDraining = true;
        for (Call call : List.copyOf(calls))
            call.reply(
                    Response.newBuilder().setProblem(Problems.create(ErrorCode.UNAVAILABLE, "the broker is stopping")));
    }
}
