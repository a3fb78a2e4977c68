package io.fenceq.core.gateway.directory;

import io.fenceq.core.common.Context;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.CallLimiter;
import io.fenceq.core.gateway.routing.Subrequests;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Limits the unanswered subrequests of requests that visit every partition of a queue. Further ones wait, in arrival order. */
public final class FanOutLimiter {
    private final CallLimiter limiter;

    FanOutLimiter(Context context) {
        limiter = new CallLimiter(context, context.options.maxPendingEnqueues(), "requests for partitioned queues");
    }

    /** Like {@link Subrequests#runAll}, for the indexes below {@code subrequestCount}. A subrequest delivers a result or fails {@code call}. */
    public <R> void runSubrequests(
            Call call, int subrequestCount, BiConsumer<Integer, Consumer<R>> subrequest, Consumer<List<R>> onResults) {
        if (subrequestCount == 1) {
            Subrequests.runAll(List.of(0), subrequest, onResults);
            return;
        }
        limiter.runCall(
                call,
                subrequestCount,
                reservation -> Subrequests.runAll(
                        IntStream.range(0, subrequestCount).boxed().toList(), subrequest, results -> {
                            reservation.release();
                            onResults.accept(results);
                        }));
    }
}
