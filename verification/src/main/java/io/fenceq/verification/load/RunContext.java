package io.fenceq.verification.load;

import static io.fenceq.verification.history.ViolationType.CORRUPTED_TASK;
import static io.fenceq.verification.history.ViolationType.UNEXPECTED_ERROR;

import io.fenceq.client.FenceqException;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.verification.history.AttemptHistory;
import io.fenceq.verification.history.HandOut;
import io.fenceq.verification.history.HistoryChecker;
import io.fenceq.verification.report.Counter;
import io.fenceq.verification.workload.Workload;
import io.netty.util.Timer;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What the producers and workers of one run share. */
record RunContext(Workload workload, TaskCodec codec, HistoryChecker checker, RunStatistics statistics, Timer timer) {
    private static final long MAX_SLOW_HANDLER_NANOS = 2_000_000_000L;

    long drawHandlerNanos() {
        Workload.Workers settings = workload.workers();
        var random = ThreadLocalRandom.current();
        if (settings.slowFraction() > 0 && random.nextDouble() < settings.slowFraction()) {
            return random.nextLong(MAX_SLOW_HANDLER_NANOS);
        }
        double sigma = settings.handlerSigma();
        return settings.handlerMeanMillis() == 0
                ? 0
                : (long) (settings.handlerMeanMillis()
                        * 1e6
                        * Math.exp(sigma * random.nextGaussian() - sigma * sigma / 2));
    }

    /** Runs {@code action}, which must not block, on the timer's thread. */
    void scheduleAction(long delayNanos, Runnable action) {
        timer.newTimeout(timeout -> action.run(), delayNanos, TimeUnit.NANOSECONDS);
    }

    /** Verifies the content of a received task and records it. Returns null if the checker does not follow it. */
    @Nullable
    AttemptHistory recordHandOut(LeasedTask task, int workerIndex, boolean isPushed, long requestSentNanos) {
        long taskIndex = codec.parseTaskIndex(task.getTaskKey());
        if (taskIndex == TaskCodec.FOREIGN) {
            statistics.incrementCounter(Counter.FOREIGN_HAND_OUT);
            return null;
        }
        statistics.incrementCounter(Counter.HAND_OUT);
        if (task.getAttempt() > 1) {
            statistics.incrementCounter(Counter.LATER_ATTEMPT);
        }
        long leaseMillis = workload.queues().leaseMillis();
        var handOut = new HandOut(
                taskIndex,
                codec.parseQueueIndex(task.getQueue()),
                codec.parseKeyIndex(task),
                task.getPartition(),
                task.getTaskId(),
                task.getAttempt(),
                workerIndex,
                isPushed,
                leaseMillis,
                task.hasWorkerDeadlineMillis()
                        ? TimeUnit.MILLISECONDS.toNanos(task.getWorkerDeadlineMillis() - leaseMillis)
                        : requestSentNanos,
                requestSentNanos);
        AttemptHistory attempt = checker.recordHandOut(handOut);
        if (!task.getPayload().equals(codec.createPayload(taskIndex)) || task.getHeadersCount() != 0) {
            checker.getViolations().addViolation(CORRUPTED_TASK, "the payload or headers differ", handOut);
        }
        return attempt;
    }

    /** Reports {@code error} as a violation unless it is retryable. */
    void checkRetryable(Throwable error, String operation) {
        if (!(unwrapError(error) instanceof FenceqException failure && failure.isRetryable())) {
            checker.getViolations().addViolation(UNEXPECTED_ERROR, operation + " failed", unwrapError(error));
        }
    }

    void checkRetryable(Problem problem, String operation) {
        if (!problem.getRetryable()) {
            checker.getViolations()
                    .addViolation(UNEXPECTED_ERROR, operation + " got " + problem.getCode(), problem.getDetail());
        }
    }

    static Throwable unwrapError(Throwable error) {
        return error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
    }
}
