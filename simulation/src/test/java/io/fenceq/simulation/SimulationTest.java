package io.fenceq.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
    private static final int SEED_COUNT = 200;

    @Test
    void keepsGuaranteesInFixedSeeds() throws Exception {
        assertTrue(new SeedRunner(1, SEED_COUNT, System.out).run(2, false), "the output names the failed seeds");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void replaysSeedIdentically(long seed) {
        Simulation.Result result = Simulation.runSeed(seed, null);

        assertEquals(result, Simulation.runSeed(seed, null));
        assertNotEquals(result.digest(), Simulation.runSeed(seed + 1, null).digest());
        assertTrue(result.taskCount() > 0 && result.faultCount() > 0, result::toString);
    }
}
