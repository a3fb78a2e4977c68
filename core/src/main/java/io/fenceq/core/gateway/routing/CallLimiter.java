package io.fenceq.core.gateway.routing;

import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.core.metrics.CoreMetrics;
import io.fenceq.protocol.v1.ErrorCode;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Limits the total cost of the running calls of one kind. Further ones wait, in arrival order. One call of any cost fits. */
public final class CallLimiter {
    /** A call with less time left is refused. It would use its turn and then time out, as would all calls after it. */
    private static final long MIN_REMAINING_NANOS = Context.SECOND;

    private record WaitingCall(Call call, long cost, Consumer<Reservation> onStart) {}

    private final Context context;
    private final long maxCost;
    private final String refusalDetail;
    private final ArrayDeque<WaitingCall> waitingCalls = new ArrayDeque<>();
    private final Timers.Timer startTimer;
    private long runningCost;

    /** {@code callKind} names the calls in a refusal, in the plural. */
    public CallLimiter(Context context, long maxCost, String callKind) {
        this.context = context;
        this.maxCost = maxCost;
        refusalDetail = "broker " + context.nodeName + " has too many " + callKind;
        startTimer = context.timers.create(this::startWaitingCalls);
    }

    /** Returns whether {@link #runCall} would start a call at once. */
    public boolean hasCapacity() {
        return waitingCalls.isEmpty() && runningCost < maxCost;
    }

    /** Calls {@code onStart} once {@code cost} is reserved, or fails {@code call}. The answer to {@code call} ends the reservation. */
    public void runCall(Call call, long cost, Consumer<Reservation> onStart) {
        if (hasCapacity()) {
            startCall(call, cost, onStart);
            return;
        }
        waitingCalls.add(new WaitingCall(call, cost, onStart));
        startTimer.scheduleBy(call.deadlineNanos - MIN_REMAINING_NANOS);
    }

    private void startCall(Call call, long cost, Consumer<Reservation> onStart) {
        if (call.isAnswered()) return;
        var reservation = new Reservation(cost);
        runningCost += cost;
        call.addAnswerListener(reservation::release);
        onStart.accept(reservation);
    }

    private void startWaitingCalls() {
        while (!waitingCalls.isEmpty()) {
            Call call = waitingCalls.element().call;
            long refusalNanos = call.deadlineNanos - MIN_REMAINING_NANOS;
            boolean isLate = context.getNanos() >= refusalNanos;
            if (!isLate && runningCost >= maxCost) {
                startTimer.scheduleBy(refusalNanos);
                return;
            }
            WaitingCall first = waitingCalls.remove();
            if (!isLate) {
                startCall(call, first.cost, first.onStart);
            } else if (!call.isAnswered()) {
                context.metrics.increment(CoreMetrics.Counter.OVERLOADED_REQUESTS);
                call.fail(ErrorCode.OVERLOADED, refusalDetail);
            }
        }
    }

    public final class Reservation {
        private long cost;

        private Reservation(long cost) {
            this.cost = cost;
        }

        /** Further calls of this method have no effect. */
        public void release() {
            if (cost == 0) return;
            runningCost -= cost;
            cost = 0;
            if (!waitingCalls.isEmpty()) startTimer.scheduleWithin(0);
        }
    }
}
