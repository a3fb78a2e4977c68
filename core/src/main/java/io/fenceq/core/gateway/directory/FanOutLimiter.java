package io.fenceq.core.gateway.directory;

import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.Subrequests;
import io.fenceq.core.metrics.CoreMetrics;
import io.fenceq.protocol.v1.ErrorCode;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Limits the unanswered subrequests of requests that visit every partition of a queue. Further ones wait, in arrival order. */
public final class FanOutLimiter {
    /** A call with less time left is refused. It would use its turn and then time out, as would all calls after it. */
    private static final long MIN_REMAINING_NANOS = SECOND;

    private final Context context;
    private final ArrayDeque<FanOut<?>> waitingFanOuts = new ArrayDeque<>();
    private final Timers.Timer startTimer;
    private int runningSubrequestCount;

    FanOutLimiter(Context context) {
        this.context = context;
        startTimer = context.timers.create(this::startWaitingFanOuts);
    }

    /** Like {@link Subrequests#runAll}, for the indexes below {@code subrequestCount}. A subrequest delivers a result or fails {@code call}. */
    public <R> void runSubrequests(
            Call call, int subrequestCount, BiConsumer<Integer, Consumer<R>> subrequest, Consumer<List<R>> onResults) {
        if (subrequestCount == 1) {
            Subrequests.runAll(List.of(0), subrequest, onResults);
            return;
        }
        var fanOut = new FanOut<>(call, subrequestCount, subrequest, onResults);
        if (waitingFanOuts.isEmpty() && hasCapacity()) fanOut.start();
        else waitingFanOuts.add(fanOut);
    }

    private boolean hasCapacity() {
        return runningSubrequestCount < context.options.maxPendingEnqueues();
    }

    private void startWaitingFanOuts() {
        while (!waitingFanOuts.isEmpty() && hasCapacity()) {
            FanOut<?> fanOut = waitingFanOuts.remove();
            if (fanOut.call.deadlineNanos - context.getNanos() >= MIN_REMAINING_NANOS) {
                fanOut.start();
            } else if (!fanOut.call.isAnswered()) {
                context.metrics.increment(CoreMetrics.Counter.OVERLOADED_REQUESTS);
                fanOut.call.fail(
                        ErrorCode.OVERLOADED,
                        "broker " + context.nodeName + " has too many requests for partitioned queues");
            }
        }
    }

    private final class FanOut<R> {
        private final Call call;
        private final int subrequestCount;
        private final BiConsumer<Integer, Consumer<R>> subrequest;
        private final Consumer<List<R>> onResults;
        private boolean isRunning;

        FanOut(
                Call call,
                int subrequestCount,
                BiConsumer<Integer, Consumer<R>> subrequest,
                Consumer<List<R>> onResults) {
            this.call = call;
            this.subrequestCount = subrequestCount;
            this.subrequest = subrequest;
            this.onResults = onResults;
        }

        void start() {
            if (call.isAnswered()) return;
            isRunning = true;
            runningSubrequestCount += subrequestCount;
            call.addAnswerListener(this::releaseSubrequests);
            Subrequests.runAll(IntStream.range(0, subrequestCount).boxed().toList(), subrequest, results -> {
                releaseSubrequests();
                onResults.accept(results);
            });
        }

        private void releaseSubrequests() {
            if (!isRunning) return;
            isRunning = false;
            runningSubrequestCount -= subrequestCount;
            if (!waitingFanOuts.isEmpty()) startTimer.scheduleWithin(0);
        }
    }
}
