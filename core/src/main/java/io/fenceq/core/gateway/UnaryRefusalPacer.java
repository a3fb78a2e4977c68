package io.fenceq.core.gateway;

import static io.fenceq.core.common.Context.MILLISECOND;
import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.core.gateway.routing.CallerStatus;
import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Delays the refusals of a gateway's unary calls beyond their {@link RefusalBudget}, which slows callers that retry at once. */
final class UnaryRefusalPacer {
    private static final long MAX_DELAY_NANOS = 500 * MILLISECOND;

    /** Applies once a caller has disconnected during a delay, because its new connection costs more than a refusal. */
    private static final long SHORT_DELAY_NANOS = 150 * MILLISECOND;

    private static final long SHORT_DELAY_PERIOD_NANOS = 10 * SECOND;
    private static final long CHECK_INTERVAL_NANOS = 100 * MILLISECOND;

    private record DelayedRefusal(
            Response response, CallerStatus caller, Consumer<Response> callback, long startNanos) {}

    private final Context context;
    private final RefusalBudget budget = new RefusalBudget();
    private final ArrayDeque<DelayedRefusal> refusals = new ArrayDeque<>();
    private final Timers.Timer checkTimer;
    private final Timers.Timer sendTimer;
    private long shortDelayEndNanos;

    UnaryRefusalPacer(Context context) {
        this.context = context;
        checkTimer = context.timers.create(this::runCheck);
        sendTimer = context.timers.create(this::sendDueRefusals);
    }

    /** Returns the callback for a call that arrives now. The time that it waits elsewhere counts towards its delay. */
    Consumer<Response> wrapCallback(Request request, CallerStatus caller, Consumer<Response> callback) {
        if (Enqueues.countTasks(request) == 0) return callback;
        long startNanos = context.getNanos();
        return response -> sendResponse(request, response, caller, callback, startNanos);
    }

    private void sendResponse(
            Request request, Response response, CallerStatus caller, Consumer<Response> callback, long startNanos) {
        if (RefusalBudget.isSuccess(response)) {
            budget.recordSuccesses(1);
            if (!refusals.isEmpty()) sendTimer.scheduleWithin(0);
        } else if (RefusalBudget.isDelayable(request, response)
                && context.getNanos() < startNanos + getMaxDelayNanos()) {
            checkTimer.scheduleWithin(CHECK_INTERVAL_NANOS);
            if (!refusals.isEmpty() || !budget.tryAcquirePermit()) {
                refusals.add(new DelayedRefusal(response, caller, callback, startNanos));
                sendTimer.scheduleBy(startNanos + getMaxDelayNanos());
                return;
            }
        }
        callback.accept(response);
    }

    private long getMaxDelayNanos() {
        return context.getNanos() < shortDelayEndNanos ? SHORT_DELAY_NANOS : MAX_DELAY_NANOS;
    }

    private void runCheck() {
        budget.refillPermits();
        sendDueRefusals();
        if (!budget.isFull()) checkTimer.scheduleWithin(CHECK_INTERVAL_NANOS);
    }

    private void sendDueRefusals() {
        while (!refusals.isEmpty()) {
            long dueNanos = refusals.element().startNanos + getMaxDelayNanos();
            if (!budget.tryAcquirePermit() && dueNanos > context.getNanos()) {
                sendTimer.scheduleBy(dueNanos);
                return;
            }
            DelayedRefusal refusal = refusals.remove();
            if (refusal.caller.isDisconnected()) shortDelayEndNanos = context.getNanos() + SHORT_DELAY_PERIOD_NANOS;
            refusal.callback.accept(refusal.response);
        }
    }
}
