package io.fenceq.client.worker;

import static java.util.Objects.requireNonNull;

import io.fenceq.client.connection.Exchange;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.ExtendLeaseRequest;
import io.fenceq.protocol.v1.ExtendLeaseResponse;
import io.fenceq.protocol.v1.FailTaskRequest;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.ReleaseTaskRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt that a worker holds, from its hand-out until the broker has confirmed or rejected its outcome. */
final class Attempt {
    enum State {
        /** Known only from a lease notice. The worker claims the task once it has a slot that no credit promises. */
        UNCLAIMED,
        /** An extension must succeed before the handler may start: the push was lost, or arrived too late. */
        CONFIRMING,
        AWAITING_SLOT,
        RUNNING,
        REPORTING,
        FINISHED;

        boolean holdsTask() {
            return this == CONFIRMING || this == AWAITING_SLOT || this == RUNNING;
        }
    }

    /** The worker that holds the attempt. */
    interface Session {
        boolean hasIdleSlot();

        /** Makes the worker's one timer fire no later than {@code timeMillis}. */
        void scheduleTimer(long timeMillis);

        /** Gives free slots to waiting attempts. A stopping worker releases them instead. */
        void startHandlers();

        void recordTransition(Attempt attempt, State oldState);

        void addReportingCount(WorkerStream stream, int delta);
    }

    private static final Logger logger = LoggerFactory.getLogger(Attempt.class);

    /** After this time without a slot, the task is released to other workers. */
    private static final long MAX_SLOT_WAIT_MILLIS = 1_000;

    /** The same for a lost hand-out whose slot is idle, but granted to a broker that is slow to return the credit. */
    private static final long MAX_RECALL_WAIT_MILLIS = 5_000;

    /** After this many tries that may have extended the lease without starting the handler, the task is released. */
    private static final int MAX_CONFIRMATIONS = 3;

    /** See {@link Application#identifyAttempt(LeasedTask)}. */
    final Object id;

    final WorkerStream stream;

    /** Until then the attempt keeps its slot, so that another stream is not leased a task beyond the worker's slots. */
    boolean isOutcomeSent;

    private final WorkerContext context;
    private final Session session;
    private State state = State.UNCLAIMED;
    private String receipt;
    private @Nullable LeasedTask leasedTask;
    private Application.@Nullable HandlerCall handlerCall;
    private Request.@Nullable Builder outcome;

    /** The try in flight or awaiting its retry. The response to any other changes nothing. */
    private @Nullable LeaseCall currentCall;

    private int retryCount;
    private int confirmationCount;
    private long leaseMillis;

    /** The lease lasts at least until this local time. */
    private long leaseDeadlineMillis;

    /** When the wait for a slot, or the handler, times out. */
    private long stateDeadlineMillis;

    private boolean isSuperseded;
    private boolean isTimedOut;

    Attempt(WorkerContext context, Session session, WorkerStream stream, Object id, String receipt) {
        this.context = context;
        this.session = session;
        this.stream = stream;
        this.id = id;
        this.receipt = receipt;
    }

    State getState() {
        return state;
    }

    void acceptPush(LeasedTask task) {
        leasedTask = task;
        leaseMillis = task.getLeaseMillis();
        leaseDeadlineMillis = task.hasWorkerDeadlineMillis() ? task.getWorkerDeadlineMillis() : Long.MIN_VALUE;
        awaitSlot();
    }

    void acceptNotice() {
        stateDeadlineMillis = context.environment().getTimeMillis()
                + (session.hasIdleSlot() ? MAX_RECALL_WAIT_MILLIS : MAX_SLOT_WAIT_MILLIS);
        session.scheduleTimer(stateDeadlineMillis);
    }

    /** Extends the lease before the handler starts, which also fetches the task if its push was lost. */
    void confirmLease() {
        setState(State.CONFIRMING);
        sendExtension();
    }

    private void awaitSlot() {
        stateDeadlineMillis = context.environment().getTimeMillis() + MAX_SLOT_WAIT_MILLIS;
        setState(State.AWAITING_SLOT);
    }

    /** Takes a free slot, unless the lease may have expired. */
    void startHandler(long nowMillis) {
        if (nowMillis >= leaseDeadlineMillis) {
            confirmLease();
            return;
        }
        setState(State.RUNNING);
        stateDeadlineMillis = nowMillis + context.settings().attemptTimeout().toMillis();
        Application.HandlerCall call = context.application().createHandlerCall(requireNonNull(leasedTask));
        handlerCall = call;
        session.scheduleTimer(getTimerMillis());
        try {
            // Unlike handle, whenComplete wraps the exception, which calls its toString.
            var unused = call.start().handle((result, cause) -> {
                context.environment().execute(() -> finishHandler(call, cause));
                return true;
            });
        } catch (Throwable cause) {
            context.environment().execute(() -> finishHandler(call, cause));
        }
    }

    private void finishHandler(Application.HandlerCall call, @Nullable Throwable cause) {
        if (state != State.RUNNING) return;
        handlerCall = null;
        if (isSuperseded) {
            setState(State.FINISHED);
        } else if (cause != null && isTimedOut) {
            String error =
                    "the handler exceeded attemptTimeout=" + context.settings().attemptTimeout();
            report(Request.newBuilder().setFailTask(FailTaskRequest.newBuilder().setError(error)));
        } else {
            report(call.createOutcome(cause, receipt));
        }
        session.startHandlers();
    }

    /** Returns an attempt whose handler has not started. */
    void release() {
        report(Request.newBuilder()
                .setReleaseTask(ReleaseTaskRequest.newBuilder().setUndelivered(true)));
    }

    /** Cancels the handler and reports nothing more. */
    void abandon() {
        cancelHandler();
        setState(State.FINISHED);
    }

    private void cancelHandler() {
        if (handlerCall != null) handlerCall.cancel();
    }

    /** Returns when {@link #runTimer} next has work. */
    long getTimerMillis() {
        if (needsSlot()) return stateDeadlineMillis;
        if (handlerCall == null || handlerCall.isCancelled()) return Long.MAX_VALUE;
        return Math.min(
                stateDeadlineMillis, currentCall == null ? leaseDeadlineMillis - leaseMillis / 2 : leaseDeadlineMillis);
    }

    private boolean needsSlot() {
        return state == State.UNCLAIMED || state == State.AWAITING_SLOT;
    }

    void runTimer(long nowMillis) {
        if (needsSlot() && nowMillis >= stateDeadlineMillis) release();
        if (handlerCall == null || handlerCall.isCancelled()) return;
        isTimedOut = nowMillis >= stateDeadlineMillis;
        if (isTimedOut || nowMillis >= leaseDeadlineMillis) {
            currentCall = null;
            cancelHandler();
        } else if (currentCall == null && nowMillis >= leaseDeadlineMillis - leaseMillis * 2 / 3) {
            // Earlier than getTimerMillis requires, so that one timer serves many attempts.
            sendExtension();
        }
    }

    private void report(Request.Builder request) {
        outcome = request;
        leasedTask = null;
        retryCount = 0;
        setState(State.REPORTING);
        sendOutcome();
    }

    private void sendOutcome() {
        Request.Builder request = requireNonNull(outcome);
        switch (request.getOperationCase()) {
            case COMPLETE_TASK -> {
                if (!receipt.equals(request.getCompleteTask().getReceipt()))
                    request.getCompleteTaskBuilder().setReceipt(receipt);
            }
            case FAIL_TASK -> request.getFailTaskBuilder().setReceipt(receipt);
            default -> request.getReleaseTaskBuilder().setReceipt(receipt);
        }
        send(request);
    }

    private void sendExtension() {
        var extension = ExtendLeaseRequest.newBuilder().setReceipt(receipt);
        if (state == State.CONFIRMING) {
            if (leasedTask == null) extension.setReturnTask(true);
            else extension.setUndelivered(true);
        }
        send(Request.newBuilder().setExtendLease(extension));
    }

    private void send(Request.Builder request) {
        if (state == State.CONFIRMING && confirmationCount == MAX_CONFIRMATIONS) {
            release();
            return;
        }
        currentCall = new LeaseCall(request);
        stream.connection.send(currentCall);
    }

    private void handleResponse(LeaseCall call, Response response, boolean isStreamLost) {
        Problem problem = response.getProblem();
        boolean mayBeApplied = !response.hasProblem() || problem.getCode() == ErrorCode.OUTCOME_UNKNOWN;
        if (state == State.CONFIRMING && mayBeApplied) confirmationCount++;
        if (response.getResultCase().getNumber()
                == call.request.getOperationCase().getNumber()) {
            currentCall = null;
            context.retryPolicy().recordSuccess();
            if (response.hasExtendLease()) {
                handleExtension(response.getExtendLease(), Math.floorDiv(call.sentNanos, 1_000_000));
            } else {
                setState(State.FINISHED);
            }
        } else if (isStreamLost) {
            send(call.request);
        } else if (problem.getCode() == ErrorCode.STALE_EPOCH && retryCount == 0) {
            retryCount++;
            sendExtension();
        } else if (problem.getCode() == ErrorCode.STALE_EPOCH) {
            scheduleRetry(call, this::sendExtension);
        } else if (problem.getRetryable() || !response.hasProblem()) {
            scheduleRetry(call, () -> send(call.request));
        } else if ((call.request.getCompleteTask().hasNextStep()
                        || call.request.getCompleteTask().hasResult())
                && problem.getCode() != ErrorCode.STALE_ATTEMPT) {
            String error = (call.request.getCompleteTask().hasNextStep() ? "the next step" : "the result")
                    + " was refused: " + problem.getCode() + ": " + problem.getDetail();
            logger.warn("{} failed, because {}", id, error);
            report(Request.newBuilder().setFailTask(FailTaskRequest.newBuilder().setError(error)));
        } else {
            handleRejection(problem);
        }
    }

    private void scheduleRetry(LeaseCall failedCall, Runnable retry) {
        context.environment().schedule(context.retryPolicy().reserveRetryDelayMillis(retryCount++), () -> {
            if (currentCall == failedCall) retry.run();
        });
    }

    private void handleExtension(ExtendLeaseResponse extension, long sentMillis) {
        receipt = extension.getReceipt();
        leaseMillis = extension.getLeaseMillis();
        leaseDeadlineMillis = sentMillis + leaseMillis;
        if (state == State.REPORTING) {
            sendOutcome();
            return;
        }
        retryCount = 0;
        if (state == State.RUNNING) {
            session.scheduleTimer(getTimerMillis());
            return;
        }
        if (leasedTask == null) {
            leasedTask = extension.getTask();
            context.application().onHandOut(leasedTask, true);
        }
        awaitSlot();
        session.startHandlers();
    }

    private void handleRejection(Problem problem) {
        currentCall = null;
        // The notice of a task that the worker never had may be outdated.
        if (state != State.CONFIRMING && leaseMillis > 0) {
            logger.warn("The lease of {} is lost: {}: {}", id, problem.getCode(), problem.getDetail());
        }
        if (state == State.RUNNING) {
            isSuperseded = true;
            cancelHandler();
        } else {
            setState(State.FINISHED);
        }
    }

    private void setState(State newState) {
        State oldState = state;
        state = newState;
        currentCall = null;
        session.recordTransition(this, oldState);
        isOutcomeSent = false;
    }

    private final class LeaseCall extends Exchange {
        private @Nullable Request sentRequest;
        private long sentNanos;

        LeaseCall(Request.Builder request) {
            super(request, Long.MAX_VALUE);
        }

        @Override
        protected boolean isAbandoned() {
            return currentCall != this;
        }

        @Override
        protected void onSent(Request request) {
            if (state == State.REPORTING && !isOutcomeSent && !request.hasExtendLease()) {
                isOutcomeSent = true;
                session.addReportingCount(stream, 1);
            }
            sentRequest = request;
            sentNanos = context.environment().getTimeNanos();
            context.application().onTrySent(id, request);
        }

        @Override
        protected void onResponse(Response response, boolean isStreamLost) {
            if (sentRequest != null) context.application().onTryEnded(id, sentRequest, response, sentNanos);
            if (currentCall == this) handleResponse(this, response, isStreamLost);
        }
    }
}
