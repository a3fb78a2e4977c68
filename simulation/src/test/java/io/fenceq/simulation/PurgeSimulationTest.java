package io.fenceq.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.protocol.v1.RepairResult;
import io.fenceq.simulation.workload.PurgingClient;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The runs of {@link Simulation}, with purges. Select others with -DfirstSeed=N -DseedCount=N. */
class PurgeSimulationTest {
    @Test
    void purgesExactlyTheEarlierTasksUnderFaults() {
        List<RepairResult> results = new ArrayList<>();
        long firstSeed = Long.getLong("firstSeed", 1);
        for (long seed = firstSeed; seed < firstSeed + Long.getLong("seedCount", 40); seed++)
            Simulation.runSeed(seed, null, cluster -> new PurgingClient(cluster, results::add)::isFinished);

        assertTrue(results.stream().anyMatch(result -> !result.hasProblem()), "no purge cancelled a task");
    }
}
