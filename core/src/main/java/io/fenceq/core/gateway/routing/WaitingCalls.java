package io.fenceq.core.gateway.routing;

import io.fenceq.core.common.Context;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.Waits;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The calls that may wait for an event or a result. A stopping broker ends them, so that their clients turn to another. */
public final class WaitingCalls {
    private final Set<Call> calls = new LinkedHashSet<>();
    private boolean isDraining;

    /** Returns a call that answers {@code call}, and whose deadline follows the wait of {@code request}. */
    public Call addWait(Call call, Request request) {
        long waitMillis = Waits.getWaitMillis(request);
        if (waitMillis == 0) return call;
        var waitingCall =
                new Call(call.principal, call.deadlineNanos + waitMillis * Context.MILLISECOND, call.id, call::reply);
        waitingCall.caller = call.caller;
        calls.add(waitingCall);
        waitingCall.addAnswerListener(() -> calls.remove(waitingCall));
        if (isDraining) startDraining();
        return waitingCall;
    }

    public void startDraining() {
        isDraining = true;
        for (Call call : List.copyOf(calls))
            call.reply(
                    Response.newBuilder().setProblem(Problems.create(ErrorCode.UNAVAILABLE, "the broker is stopping")));
    }
}
