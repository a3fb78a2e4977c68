package io.fenceq.verification.load;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.fenceq.verification.history.TaskDescription;
import io.fenceq.verification.report.Counter;
import io.fenceq.verification.report.Latency;
import io.fenceq.verification.report.Percentiles;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunStatisticsTest {
    @Test
    void countsUndeliveredTasksAsInfiniteAndIgnoresWarmUp() {
        var statistics = new RunStatistics();
        statistics.setMeasuredWindow(100, 200);
        for (int index = 0; index < 200; index++) {
            var task = new TaskDescription(index, 0, 0, index, 0);
            statistics.recordSend(task, index);
            if (index < 198) {
                statistics.onFirstHandOut(task, 0, index < 100 ? 900_000_000 : 2_000_000, index % 2 == 0);
            }
        }
        assertEquals(200, statistics.collectSecond(1, false, List.of()).sentCount());
        assertEquals(0, statistics.collectSecond(2, false, List.of()).sentCount());

        Percentiles dispatch = Percentiles.of(statistics.getHistograms().get(Latency.DISPATCH));
        assertEquals(2, dispatch.p50());
        assertEquals(Double.POSITIVE_INFINITY, dispatch.p99());
        assertEquals(49, statistics.getCount(Counter.MEASURED_WAITED));
    }

    @Test
    void reportsTheFirstEnqueueErrorOfEachIntervalOnce() {
        var statistics = new RunStatistics();
        var firstError = new IllegalStateException("timeout");
        var laterError = new IllegalStateException("suspended key");
        statistics.recordEnqueueFailure(firstError);
        statistics.recordEnqueueFailure(laterError);

        assertEquals(firstError, statistics.takeFirstEnqueueError());
        assertNull(statistics.takeFirstEnqueueError());
        statistics.recordEnqueueFailure(laterError);
        assertEquals(laterError, statistics.takeFirstEnqueueError());
        assertEquals(3, statistics.getCount(Counter.FAILED_ENQUEUE));
    }

    @Test
    void countsTheLatenciesOfAllThreadsOnce() throws InterruptedException {
        var statistics = new RunStatistics();
        statistics.setMeasuredWindow(0, 1);
        var task = new TaskDescription(0, 0, 0, 0, 0);
        for (int index = 1; index <= 40; index++) {
            var thread = new Thread(() -> statistics.recordSend(task, 1_000));
            thread.start();
            thread.join();
            if (index % 20 == 0) {
                statistics.collectSecond(index / 20, false, List.of());
            }
        }
        assertEquals(40, statistics.getHistograms().get(Latency.SEND_LAG).getTotalCount());
    }
}
