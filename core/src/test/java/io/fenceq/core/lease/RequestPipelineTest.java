package io.fenceq.core.lease;

import static io.fenceq.core.common.Context.MILLISECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.core.common.Context;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.environment.ManualClock;
import io.fenceq.core.metrics.CoreMetrics;
import io.fenceq.store.StoreLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestPipelineTest {
    private final ManualClock clock = new ManualClock();
    private final Context context = new Context(
            "broker",
            new StoreLayout(1, 1, List.of(0)),
            BrokerOptions.getDefaults(),
            clock,
            new SplittableRandom(1),
            new CoreMetrics());
    private final List<Consumer<List<String>>> sentCallbacks = new ArrayList<>();
    private final List<String> overdueOperations = new ArrayList<>();
    private RequestPipeline<String, String> pipeline = createPipeline(true, Integer.MAX_VALUE);

    @Test
    void resendsNothingDuringShortPauseOfStore() {
        establishLatency(1);
        submitOperations("first", "second");
        advanceMillis(8);
        assertEquals(List.of(), overdueOperations);
        advanceMillis(8);
        assertEquals(List.of("first", "second"), overdueOperations);
    }

    @Test
    void detectsLossOfOvertakenRequestAtOnce() {
        establishLatency(1);
        submitOperations("lost", "answered");
        advanceMillis(1);
        answerRequest(1);
        assertEquals(List.of("lost"), overdueOperations);
    }

    @Test
    void detectsLossOfLastRequestAfterTwiceTheMedian() {
        establishLatency(1);
        submitOperations("answered", "lost");
        advanceMillis(1);
        answerRequest(0);
        advanceMillis(2);
        assertEquals(List.of("lost"), overdueOperations);
    }

    @Test
    void waitsForNoEarlierRequestToADistantStore() {
        establishLatency(40);
        for (int count = 1; count <= 20; count++) {
            submitOperations("operation");
            assertEquals(count, sentCallbacks.size());
            advanceMillis(2);
        }
    }

    @Test
    void joinsTheOperationsBeyondABurstInOneRequest() {
        establishLatency(40);
        for (int count = 0; count < 100; count++) submitOperations("operation");
        assertEquals(16, sentCallbacks.size());
        advanceMillis(2);
        pipeline.flush(0);
        assertEquals(17, sentCallbacks.size());
    }

    /** The default window is 4 requests. A round trip holds one paced request per millisecond, and at most 32. */
    @ParameterizedTest
    @CsvSource({"false, 1, 15", "false, 10, 42", "false, 64, 108", "true, 1, 4", "true, 64, 4"})
    void widensTheWindowOfABacklogWithTheDistanceOnlyForReads(
            boolean isWrite, int latencyMillis, int expectedRequestCount) {
        pipeline = createPipeline(isWrite, 1);
        for (int millis = 0; millis < 2_000; millis += 100 * latencyMillis) establishLatency(latencyMillis);
        for (int count = 0; count < 200; count++) pipeline.schedule(new SingleOperation("operation"));

        pipeline.flush(0);
        assertEquals(expectedRequestCount, sentCallbacks.size());
        advanceMillis(latencyMillis);
        answerRequest(0);
        pipeline.flush(0);
        assertEquals(expectedRequestCount, sentCallbacks.size());
    }

    private RequestPipeline<String, String> createPipeline(boolean isWrite, int maxRequestBytes) {
        return new RequestPipeline<>(
                context,
                (operations, callback) -> sentCallbacks.add(callback),
                new RequestPipeline.Kind(
                        Void.class,
                        2 * MILLISECOND,
                        isWrite,
                        /* hasLargeResults= */ false,
                        maxRequestBytes,
                        CoreMetrics.Counter.STORE_WRITES,
                        CoreMetrics.Counter.STORE_WRITE_TIMEOUTS,
                        CoreMetrics.Latency.STORE_WRITE));
    }

    private void establishLatency(int latencyMillis) {
        for (int i = 0; i < 100; i++) {
            submitOperations("operation");
            advanceMillis(latencyMillis);
            answerRequest(0);
        }
        pipeline.setIntervalNanos(pipeline.computeIntervalNanos(1));
    }

    private void submitOperations(String... operations) {
        for (String operation : operations) {
            pipeline.schedule(new SingleOperation(operation));
            pipeline.flush(0);
        }
    }

    private void advanceMillis(int millis) {
        clock.advanceNanos(millis * MILLISECOND);
        context.timers.runDueTimers();
    }

    private void answerRequest(int index) {
        sentCallbacks.remove(index).accept(List.of("result"));
    }

    private final class SingleOperation extends RequestPipeline.Source<String, String>
            implements RequestPipeline.ResultHandler<String> {
        private final String operation;

        SingleOperation(String operation) {
            this.operation = operation;
        }

        @Override
        boolean collectOperations(RequestPipeline.Request<String, String> request) {
            request.add(operation, 1, this);
            return false;
        }

        @Override
        public void onResult(String result) {}

        @Override
        public void onOverdue() {
            overdueOperations.add(operation);
        }
    }
}
