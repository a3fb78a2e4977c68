package io.fenceq.client;

import static java.util.Objects.requireNonNull;

import io.fenceq.client.worker.Application;
import io.fenceq.protocol.v1.LeaseNotice;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.ReleaseTaskRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** Connects a worker to the handler and the listener of the public API. */
record HandlerApplication(AsyncTaskHandler handler, WorkerListener listener) implements Application {
    @Override
    public AttemptId identifyAttempt(LeasedTask task) {
        return AttemptId.of(task);
    }

    @Override
    public AttemptId identifyAttempt(LeaseNotice notice) {
        return AttemptId.of(notice);
    }

    @Override
    public HandlerCall createHandlerCall(LeasedTask task) {
        return new TaskCall(handler, new Task(task));
    }

    @Override
    public FenceqException createFailure(Problem refusal) {
        return FenceqException.create(refusal, false);
    }

    @Override
    public void onHandOut(LeasedTask task, boolean isClaimed) {
        listener.onHandOut(task, isClaimed);
    }

    @Override
    public void onTrySent(Object attemptId, Request request) {
        listener.onTrySent((AttemptId) attemptId, request);
    }

    @Override
    public void onTryEnded(Object attemptId, Request request, Response response, long sentNanos) {
        listener.onTryEnded((AttemptId) attemptId, request, response, sentNanos);
    }

    private record TaskCall(AsyncTaskHandler handler, Task task) implements HandlerCall {
        @Override
        public CompletionStage<?> start() {
            return requireNonNull(handler.handleTask(task), "the handler returned null");
        }

        @Override
        public void cancel() {
            task.cancel();
        }

        @Override
        public boolean isCancelled() {
            return task.isCancelled();
        }

        @Override
        public Request.Builder createOutcome(@Nullable Throwable failure, String receipt) {
            // Also after a cancellation: a lease that expired can complete until the task is leased again.
            if (failure == null)
                return Request.newBuilder()
                        .setCompleteTask(task.createCompletion().setReceipt(receipt));
            boolean isUndelivered = failure instanceof BlockingHandlerAdapter.NotStartedException;
            return isUndelivered || task.isCancelled()
                    ? Request.newBuilder()
                            .setReleaseTask(ReleaseTaskRequest.newBuilder().setUndelivered(isUndelivered))
                    : HandlerFailures.createOutcome(task.attemptId(), failure);
        }
    }
}
