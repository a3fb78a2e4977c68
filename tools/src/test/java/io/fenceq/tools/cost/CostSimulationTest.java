package io.fenceq.tools.cost;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.verification.workload.WorkloadReader;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CostSimulationTest {
    private static final String WORKLOAD = """
            {"ratePerSecond": 1000, "warmupSeconds": 3, "measuredSeconds": 1, "producerCount": 1,
             "queues": {"count": 100}, "keys": {"hotFraction": 0, "coldCount": 1000000},
             "workers": {"count": 200, "slotCount": 4, "poolCount": 20, "handlerMeanMillis": 100}}
            """;

    @Test
    void oneBrokerHasNoPeerFrameAndNoLink() throws IOException {
        CostSimulation.Report report = measureCost(1, NamePattern.WILDCARD, false);

        assertEquals(1_000, report.taskCount(), 100);
        assertEquals(0, report.peerFramesPerTask());
        assertEquals(0, report.linkCount());
    }

    @Test
    void smallClusterHasAFullMeshAfterARestart() throws IOException {
        CostSimulation.Report report = measureCost(4, NamePattern.LISTS, true);

        assertEquals(4 * 3, report.linkCount());
        assertTrue(report.peerFramesPerTask() > 0, report::toString);
    }

    @Test
    void largeClusterHasFewLinksAndFewFramesPerTask() throws IOException {
        CostSimulation.Report report = measureCost(100, NamePattern.NAMESPACES, false);

        assertTrue(report.linkCount() < 10 * 100, report::toString);
        assertTrue(report.peerFramesPerTask() < 2, report::toString);
    }

    private static CostSimulation.Report measureCost(int brokerCount, NamePattern namePattern, boolean restartsBroker)
            throws IOException {
        CostSimulation.Report report = new CostSimulation(
                        brokerCount, WorkloadReader.parseWorkload(WORKLOAD, Map.of()), namePattern, 1)
                .measureCost(restartsBroker);
        assertEquals(0, report.unhandledTaskCount());
        return report;
    }
}
