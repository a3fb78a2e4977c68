package io.fenceq.client;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SortedSetMultimap;
import io.fenceq.protocol.EnqueueThrottle;
import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.CallOrder;
import io.fenceq.protocol.v1.EnqueueResult;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a request until it succeeds, fails with a problem that is not retryable, or reaches its deadline.
 *
 * <p>Under overload, an enqueue gives every second of its turns to the oldest refused one of its queue, and takes over
 * that one's backoff. Old calls thus go first without more tries, and a refusing partition cannot starve the others.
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

    /** Above the factor of the gateways, so a queue is throttled here only while most of its enqueues are refused. */
    private static final double SENT_PER_ACCEPTED_TASK = 2;

    /** No enqueue waits longer at a broker, so a longer timeout is not sent. */
    private static final long MAX_SENT_TIMEOUT_MILLIS = 3_000;

    /** A call yields only to one that is older by more than the longest backoff. */
    private static final long MIN_YIELD_AGE_MILLIS = 3_000;

    /** No restore or recovery is faster, so a younger enqueue needs no {@link CallOrder}. */
    private static final long MIN_SENT_AGE_MILLIS = 100;

    private final ClientEnvironment environment;
    private final RequestRouter router;
    private final RetryPolicy retryPolicy;
    private final EnqueueThrottle<String> throttle = new EnqueueThrottle<>(SENT_PER_ACCEPTED_TASK);
    private final SortedSetMultimap<String, RetryingCall> refusedCallsByQueue = MultimapBuilder.hashKeys()
            .treeSetValues(Comparator.<RetryingCall>comparingLong(call -> call.callDeadlineMillis)
                    .thenComparingLong(call -> call.callIndex))
            .build();
    private long callCount;

    RetryingCaller(ClientEnvironment environment, RequestRouter router) {
        this.environment = environment;
        this.router = router;
        this.retryPolicy = new RetryPolicy(environment);
    }

    void call(Request.Builder request, long deadlineMillis, Callback callback) {
        new RetryingCall(request, null, deadlineMillis, callback).send();
    }

    /** Sends an enqueue whose first task has {@code position}. */
    void enqueueTasks(Request.Builder request, TaskPosition position, long deadlineMillis, Callback callback) {
        new RetryingCall(request, position, deadlineMillis, callback).send();
    }

    /** A scheduled retry. Another call can take it over. */
    private final class Backoff implements Runnable {
        RetryingCall call;

        Backoff(RetryingCall call) {
            this.call = call;
        }

        @Override
        public void run() {
            if (call.isEnqueue()) refusedCallsByQueue.remove(call.getQueue(), call);
            call.send();
        }
    }

    private final class RetryingCall extends Exchange {
        private final long callIndex = callCount++;
        private final long callDeadlineMillis;
        private final Callback callback;
        private final @Nullable TaskPosition position;
        private int retryCount;
        private boolean mayBeApplied;
        private boolean hasYielded;
        private @Nullable Backoff backoff;

        RetryingCall(Request.Builder request, @Nullable TaskPosition position, long deadlineMillis, Callback callback) {
            super(request, deadlineMillis);
            this.callDeadlineMillis = deadlineMillis;
            this.position = position;
            this.callback = callback;
        }

        @Override
        @Nullable
        Problem findRefusal() {
            return position != null && position.requiresResume ? Problems.PRECEDES_DATA_LOSS : null;
        }

        @Override
        void prepareRequest(BrokerStream stream, long nowMillis) {
            if (position == null) return;
            if (position.historyId == null) position.historyId = stream.findHistoryIdAt(position.firstCallMillis);
            long ageMillis = nowMillis - position.firstCallMillis;
            boolean isOtherHistory =
                    position.historyId != null && !position.historyId.equals(stream.findHistoryIdAt(nowMillis));
            if (ageMillis >= MIN_SENT_AGE_MILLIS || isOtherHistory) {
                CallOrder.Builder order = CallOrder.newBuilder().setAgeMillis(ageMillis);
                if (position.historyId != null) order.setHistoryId(position.historyId);
                request.setCallOrder(order);
            } else {
                request.clearCallOrder();
            }
        }

        void send() {
            if (yieldToOldestCall()) return;
            Response refusal = acquirePermits();
            if (refusal == null) sendPermitted();
            else environment.execute(() -> handleProblem(refusal.getProblem(), false));
        }

        private void sendPermitted() {
            hasYielded = false;
            long timeoutMillis = Math.max(1, callDeadlineMillis - environment.getTimeMillis());
            if (timeoutMillis < MAX_SENT_TIMEOUT_MILLIS && isEnqueue()) request.setTimeoutMillis((int) timeoutMillis);
            router.send(this);
        }

        private boolean yieldToOldestCall() {
            if (hasYielded || refusedCallsByQueue.isEmpty() || !isEnqueue()) return false;
            SortedSet<RetryingCall> refusedCalls = refusedCallsByQueue.get(getQueue());
            if (refusedCalls.isEmpty()) return false;
            RetryingCall oldest = refusedCalls.first();
            if (callDeadlineMillis - oldest.callDeadlineMillis < MIN_YIELD_AGE_MILLIS) return false;
            if (oldest.acquirePermits() != null) return false;
            refusedCalls.add(this);
            refusedCalls.remove(oldest);
            backoff = requireNonNull(oldest.backoff);
            backoff.call = this;
            hasYielded = true;
            oldest.sendPermitted();
            return true;
        }

        @Override
        void onResponse(Response response, boolean isStreamLost) {
            Problem problem = findProblem(response);
            Response refusal = problem != null && problem.getCode() == ErrorCode.OVERLOADED
                    ? Response.newBuilder().setProblem(problem).build()
                    : null;
            if ((refusal != null || throttle.isActive()) && isEnqueue()) {
                throttle.recordResponse(getQueue(), request, refusal, environment.getTimeMillis());
            }
            if (problem == null) {
                retryPolicy.recordSuccess();
                callback.onResult(response, true);
            } else {
                handleProblem(problem, isStreamLost);
            }
        }

        /** The repeat of a try in doubt is not throttled: it is likely to be a cheap duplicate, and ends the doubt. */
        private @Nullable Response acquirePermits() {
            return !mayBeApplied && throttle.isActive() && isEnqueue()
                    ? throttle.acquirePermits(getQueue(), request, environment.getTimeMillis())
                    : null;
        }

        private boolean isEnqueue() {
            return Enqueues.countTasks(request) > 0;
        }

        private String getQueue() {
            return Enqueues.getFirstTask(request).getQueue();
        }

        private void handleProblem(Problem problem, boolean isStreamLost) {
            mayBeApplied |= problem.getCode() == ErrorCode.OUTCOME_UNKNOWN;
            // A repair is not idempotent: its repeat could also retry or redrive the task's next failure.
            boolean isUnsafe = mayBeApplied && (request.hasRepairTask() || request.hasRepairTasks());
            if (!problem.getRetryable() || isUnsafe || !scheduleRetry(problem, isStreamLost)) {
                callback.onResult(Response.newBuilder().setProblem(problem).build(), mayBeApplied);
            }
        }

        private boolean scheduleRetry(Problem problem, boolean isStreamLost) {
            long delayMillis = isStreamLost ? 0 : retryPolicy.reserveRetryDelayMillis(retryCount++);
            if (environment.getTimeMillis() + delayMillis >= callDeadlineMillis) return false;
            deadlineMillis = callDeadlineMillis;
            if (isStreamLost) {
                router.send(this);
            } else {
                backoff = new Backoff(this);
                environment.schedule(delayMillis, backoff);
                if (problem.getCode() == ErrorCode.OVERLOADED && isEnqueue()) refusedCallsByQueue.put(getQueue(), this);
            }
            return true;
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
