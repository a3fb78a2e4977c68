package io.fenceq.verification.report;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.verification.workload.WorkloadReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Verdicts on runs of the demo's workload that drain in the end, without a violation. */
class RunResultTest {
    private static final String STALL_FAILURE =
            "completions stalled for 36 s without an injected fault; the limit is 35 s";

    private final List<TimelineSecond> timeline = new ArrayList<>();

    @Test
    void failsWithOneFailedEnqueue() throws IOException {
        addSeconds(2, 500, 500, false);
        assertEquals(List.of(), getFailures(0));
        assertEquals(List.of("1 of 1000 enqueues failed"), getFailures(1));
    }

    @ParameterizedTest
    @CsvSource({"500, 0", "500, 50", "0, 0"})
    void failsIfAStallOutlastsItsFault(int sentCount, int completedCount) throws IOException {
        addSeconds(50, 500, 0, true);
        addSeconds(35, sentCount, completedCount, false);
        assertEquals(List.of(), getFailures(0));
        addSeconds(1, sentCount, completedCount, false);
        assertEquals(List.of(STALL_FAILURE), getFailures(0));
    }

    @Test
    void failsIfAStallSpansFrequentFaults() throws IOException {
        for (int index = 0; index < 36; index++) addSeconds(2, 500, 0, index % 2 == 0);
        assertEquals(List.of(STALL_FAILURE), getFailures(0));
    }

    @Test
    void passesWithSeparateShortStallsAndIdleTime() throws IOException {
        for (int index = 0; index < 2; index++) {
            addSeconds(30, 500, 0, false);
            addSeconds(30, 500, 1000, false);
        }
        addSeconds(60, 0, 0, false);
        assertEquals(List.of(), getFailures(0));
    }

    @Test
    void failsIfHalfOfTheShardsStall() throws IOException {
        addSeconds(48, 500, 250, false);
        addSecondWithWait(48_000);
        addSeconds(47, 500, 750, false);

        assertEquals(
                List.of("a runnable task waited for 48 s without an injected fault; the limit is 35 s"),
                getFailures(0));
    }

    @Test
    void passesIfAFaultExplainsAWait() throws IOException {
        addSeconds(20, 500, 250, true);
        addSeconds(34, 500, 250, false);
        addSecondWithWait(55_000);

        assertEquals(List.of(), getFailures(0));
    }

    private void addSecondWithWait(double dispatchMaxMillis) {
        timeline.add(
                new TimelineSecond(timeline.size() + 1, 500, 750, 0, 1, 1, dispatchMaxMillis, 1, 1, false, List.of()));
    }

    private void addSeconds(int secondCount, int sentCount, int completedCount, boolean hasFault) {
        for (int index = 0; index < secondCount; index++) {
            timeline.add(new TimelineSecond(
                    timeline.size() + 1, sentCount, completedCount, 0, 1, 1, 1, 1, 1, hasFault, List.of()));
        }
    }

    private List<String> getFailures(long failedCount) throws IOException {
        long sentCount = timeline.stream().mapToLong(TimelineSecond::sentCount).sum();
        Map<Counter, Long> counts = Map.of(
                Counter.SENT,
                sentCount,
                Counter.ACKNOWLEDGED,
                sentCount - failedCount,
                Counter.COMPLETED,
                sentCount - failedCount,
                Counter.FAILED_ENQUEUE,
                failedCount,
                Counter.STORE_TIMEOUT,
                1L);
        return new RunResult(
                        WorkloadReader.readBuiltIn("demo", Map.of()),
                        1,
                        timeline.size(),
                        counts,
                        Map.of(),
                        Map.of(),
                        List.of(),
                        List.of(),
                        null,
                        null,
                        null,
                        timeline)
                .getFailures();
    }
}
