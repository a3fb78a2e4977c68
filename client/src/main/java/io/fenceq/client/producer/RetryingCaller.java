package io.fenceq.client.producer;

import io.fenceq.client.connection.ClientEnvironment;
import io.fenceq.client.connection.Exchange;
import io.fenceq.client.connection.RetryPolicy;
import io.fenceq.client.connection.StreamHistory;
import io.fenceq.client.producer.KeyOrder.PendingEnqueue;
import io.fenceq.client.producer.KeyOrder.TaskPosition;
import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.Waits;
import io.fenceq.protocol.v1.CallOrder;
import io.fenceq.protocol.v1.EnqueueResult;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTasksRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a request until it succeeds, fails with a problem that is not retryable, or reaches its deadline.
 *
 * <p>Under overload, enqueues wait in {@link EnqueueWindows}.
 */
final class RetryingCaller {
    interface Callback {
        /**
         * Receives the last response. If any task of an EnqueueTasks request was refused, it is that problem.
         *
         * @param mayBeApplied whether some try was applied or may still be, although {@code response} is a problem
         */
        void onResult(Response response, boolean mayBeApplied);
    }

    /** No enqueue waits longer at a broker, so a longer timeout is not sent. */
    private static final long MAX_SENT_TIMEOUT_MILLIS = 3_000;

    /** No restore or recovery is faster, so a younger enqueue needs no {@link CallOrder}. */
    private static final long MIN_SENT_AGE_MILLIS = 100;

    private final ClientEnvironment environment;
    private final RequestRouter router;
    private final RetryPolicy retryPolicy;
    private final EnqueueWindows windows;
    private final RefusedCalls refusedCalls;

    RetryingCaller(ClientEnvironment environment, RequestRouter router) {
        this.environment = environment;
        this.router = router;
        this.retryPolicy = new RetryPolicy(environment);
        this.windows = new EnqueueWindows(environment);
        this.refusedCalls = new RefusedCalls(environment);
    }

    void call(Request.Builder request, long deadlineMillis, Callback callback) {
        new RetryingCall(request, null, deadlineMillis, callback).send();
    }

    /** Like {@link #call}, but the {@linkplain Waits wait} of a query extends the deadline, and all tries share that wait. */
    void callAndWait(Request.Builder request, long deadlineMillis, Callback callback) {
        long waitMillis = Waits.getWaitMillis(request);
        if (waitMillis <= 0 || waitMillis > Waits.MAX_WAIT_MILLIS) {
            call(request, deadlineMillis, callback);
            return;
        }
        long waitEndMillis = environment.getTimeMillis() + waitMillis;
        new RetryingCall(request, null, deadlineMillis + waitMillis, callback) {
            @Override
            protected void prepareRequest(StreamHistory history, long nowMillis) {
                Waits.setWaitMillis(request, Math.max(0, Math.min(waitMillis, waitEndMillis - nowMillis)));
            }
        }.send();
    }

    /** Sends an enqueue of the tasks of {@code batch}, the first of which has {@code position}. */
    void enqueueTasks(
            Request.Builder request,
            List<PendingEnqueue> batch,
            TaskPosition position,
            long deadlineMillis,
            Callback callback) {
        new RetryingCall(request, position, deadlineMillis, callback) {
            @Override
            protected void prepareRequest(StreamHistory history, long nowMillis) {
                super.prepareRequest(history, nowMillis);
                if (request.hasCallOrder())
                    setTaskAges(index -> nowMillis - batch.get(index).getPosition().firstCallMillis);
            }
        }.send();
    }

    /** Sends the request of a pipelined {@code call} once. */
    void tryPipelinedCall(Request.Builder request, PendingEnqueue call, Callback callback) {
        new PipelinedTry(request, call, callback).sendPermitted();
    }

    /** Returns whether the enqueues of the partition of {@code task} wait for permits. */
    boolean isThrottled(EnqueueTaskRequest task) {
        return windows.isActive() && windows.hasWindow(findDestination(task));
    }

    private EnqueueWindows.Destination findDestination(EnqueueTaskRequest task) {
        return new EnqueueWindows.Destination(task.getQueue(), router.findPartition(task));
    }

    private final class PipelinedTry extends RetryingCall {
        private final PendingEnqueue call;

        PipelinedTry(Request.Builder request, PendingEnqueue call, Callback callback) {
            super(request, call.getPosition(), call.deadlineMillis, callback);
            this.call = call;
        }

        @Override
        protected boolean isAbandoned() {
            return call.state != PendingEnqueue.State.PIPELINED;
        }

        /** A missing predecessor says nothing about the broker's capacity. */
        @Override
        void updateWindow(@Nullable Problem problem) {
            if (problem == null || problem.getCode() != ErrorCode.PREDECESSOR_MISSING) super.updateWindow(problem);
        }

        @Override
        boolean scheduleRetry(Problem problem, boolean isStreamLost) {
            return false;
        }
    }

    private class RetryingCall extends Exchange implements EnqueueWindows.Call {
        private final long startMillis = environment.getTimeMillis();
        private final EnqueueTasksRequest originalBatch = request.getEnqueueTasks();
        private final long callDeadlineMillis;
        private final Callback callback;
        private final @Nullable TaskPosition position;
        private int retryCount;
        private boolean mayBeApplied;
        /** That of the current try, if it was determined. A hint can change it. */
        private EnqueueWindows.@Nullable Destination destination;

        RetryingCall(Request.Builder request, @Nullable TaskPosition position, long deadlineMillis, Callback callback) {
            super(request, deadlineMillis);
            this.callDeadlineMillis = deadlineMillis;
            this.position = position;
            this.callback = callback;
        }

        @Override
        protected @Nullable Problem findRefusal() {
            return position != null && position.requiresResume ? Problems.PRECEDES_DATA_LOSS : null;
        }

        @Override
        protected void prepareRequest(StreamHistory history, long nowMillis) {
            if (position == null) {
                if (isEnqueue() && nowMillis - startMillis >= MIN_SENT_AGE_MILLIS) {
                    request.setCallOrder(CallOrder.newBuilder().setRetryAgeMillis(nowMillis - startMillis));
                    setTaskAges(index -> originalBatch.getTasks(index).getAgeMillis() + nowMillis - startMillis);
                }
                return;
            }
            if (position.historyId == null) position.historyId = history.findIdAt(position.firstCallMillis);
            long ageMillis = nowMillis - position.firstCallMillis;
            boolean isOtherHistory =
                    position.historyId != null && !position.historyId.equals(history.findIdAt(nowMillis));
            if (ageMillis >= MIN_SENT_AGE_MILLIS || isOtherHistory) {
                CallOrder.Builder order = CallOrder.newBuilder().setAgeMillis(ageMillis);
                if (position.historyId != null) order.setHistoryId(position.historyId);
                request.setCallOrder(order);
            } else {
                request.clearCallOrder();
            }
        }

        /** The {@link CallOrder} of a batch has only the age of its oldest task. */
        void setTaskAges(IntToLongFunction ageMillisByIndex) {
            if (!request.hasEnqueueTasks()) return;
            EnqueueTasksRequest.Builder tasks = request.getEnqueueTasksBuilder();
            for (int index = 0; index < tasks.getTasksCount(); index++)
                tasks.getTasksBuilder(index).setAgeMillis(ageMillisByIndex.applyAsLong(index));
        }

        void send() {
            destination = null;
            if (!windows.isActive() || !isEnqueue()) {
                sendPermitted();
            } else if (mayBeApplied || (retryCount == 0 && Enqueues.isSampled(request))) {
                // The repeat of a try in doubt is likely to be a cheap duplicate. From the samples, brokers estimate
                // the demand.
                windows.consumePermits(getDestination(), countTasks());
                sendPermitted();
            } else {
                windows.submitCall(getDestination(), this, retryCount > 0);
            }
        }

        @Override
        public void sendPermitted() {
            long timeoutMillis = Math.max(1, callDeadlineMillis - environment.getTimeMillis());
            if (timeoutMillis < MAX_SENT_TIMEOUT_MILLIS && isEnqueue()) request.setTimeoutMillis((int) timeoutMillis);
            router.send(this);
        }

        @Override
        public int countTasks() {
            return Enqueues.countTasks(request);
        }

        @Override
        public long getStartMillis() {
            return startMillis;
        }

        @Override
        public long getDeadlineMillis() {
            return callDeadlineMillis;
        }

        @Override
        public void onExpired(Problem refusal) {
            callback.onResult(Response.newBuilder().setProblem(refusal).build(), mayBeApplied);
        }

        @Override
        protected void onResponse(Response response, boolean isStreamLost) {
            Problem problem = findProblem(response);
            updateWindow(problem);
            if (problem == null) {
                retryPolicy.recordSuccess();
                if (isEnqueue()) refusedCalls.retryOldestCall();
                callback.onResult(response, true);
            } else {
                handleProblem(problem, isStreamLost);
            }
        }

        void updateWindow(@Nullable Problem problem) {
            if ((problem != null || windows.isActive()) && isEnqueue())
                windows.recordResponse(getDestination(), countTasks(), problem);
        }

        private boolean isEnqueue() {
            return countTasks() > 0;
        }

        private EnqueueWindows.Destination getDestination() {
            if (destination == null) destination = findDestination(Enqueues.getFirstTask(request));
            return destination;
        }

        private void handleProblem(Problem problem, boolean isStreamLost) {
            mayBeApplied |= problem.getCode() == ErrorCode.OUTCOME_UNKNOWN;
            // A repair is not idempotent: its repeat could also retry or redrive the task's next failure.
            boolean isUnsafe = mayBeApplied && (request.hasRepairTask() || request.hasRepairTasks());
            if (!problem.getRetryable() || isUnsafe || !scheduleRetry(problem, isStreamLost)) {
                callback.onResult(Response.newBuilder().setProblem(problem).build(), mayBeApplied);
            }
        }

        boolean scheduleRetry(Problem problem, boolean isStreamLost) {
            long delayMillis = isStreamLost ? 0 : drawRetryDelayMillis();
            if (environment.getTimeMillis() + delayMillis >= callDeadlineMillis) return false;
            deadlineMillis = callDeadlineMillis;
            boolean isRefusedEnqueue = problem.getCode() == ErrorCode.OVERLOADED && isEnqueue();
            if (isStreamLost) router.send(this);
            else if (isRefusedEnqueue && delayMillis >= RefusedCalls.MIN_BACKOFF_MILLIS)
                refusedCalls.scheduleRetry(delayMillis, callDeadlineMillis, this::send);
            else environment.schedule(delayMillis, this::send);
            return true;
        }

        /** While other calls wait for the window, a retry only takes the turn of one of them, so it needs no budget. */
        private long drawRetryDelayMillis() {
            return destination != null && windows.hasWaitingCalls(destination)
                    ? retryPolicy.drawDelayMillis(retryCount++)
                    : retryPolicy.reserveRetryDelayMillis(retryCount++);
        }

        private @Nullable Problem findProblem(Response response) {
            if (response.hasProblem()) return response.getProblem();
            List<EnqueueResult> results = response.getEnqueueTasks().getResultsList();
            if (response.getResultCase().getNumber()
                            != request.getOperationCase().getNumber()
                    || results.size() != request.getEnqueueTasks().getTasksCount()) {
                return Problems.create(
                        ErrorCode.OUTCOME_UNKNOWN, "the response has no result for " + request.getOperationCase());
            }
            if (results.isEmpty()) return null;
            Problem problem = null;
            boolean isPartlyApplied = false;
            for (EnqueueResult result : results) {
                if (problem == null && !result.hasTask()) problem = result.getProblem();
                isPartlyApplied |= result.hasTask() || result.getProblem().getCode() == ErrorCode.OUTCOME_UNKNOWN;
            }
            mayBeApplied |= isPartlyApplied;
            return problem;
        }
    }
}
