package io.fenceq.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.simulation.workload.ScalingOperator;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The product's moves under all faults, and wrong variants of them that the checks must find. */
class ShardMoveSimulationTest {
    private static final int MAX_SEEDS_PER_DEFECT = 1_000;

    @Test
    void keepsEveryGuaranteeWhileShardsMove() {
        List<ScalingOperator> operators = new ArrayList<>();
        int seedCount = Integer.getInteger("seedCount", 12);
        // A seed draws its shards and changes, and moves 1.4 shards on average.
        for (int seed = 1; seed <= seedCount || countMoves(operators) <= 2 * seedCount; seed++) {
            assertTrue(seed <= 4 * seedCount, "moveCount=" + countMoves(operators));
            Simulation.runSeed(seed, null, cluster -> {
                operators.add(new ScalingOperator(cluster, mover -> mover));
                return operators.get(operators.size() - 1)::isFinished;
            });
        }
    }

    private static int countMoves(List<ScalingOperator> operators) {
        return operators.stream().mapToInt(ScalingOperator::getMoveCount).sum();
    }

    @Test
    void replaysASeedWithMovesIdentically() {
        assertEquals(Simulation.runSeed(8, null), Simulation.runSeed(8, null));
    }

    @ParameterizedTest
    @EnumSource
    void findsTheViolationOfADefect(DefectiveMover.Defect defect) {
        for (int seed = 1; seed <= MAX_SEEDS_PER_DEFECT; seed++) {
            try {
                Simulation.runSeed(seed, null, cluster -> {
                    new ScalingOperator(cluster, mover -> DefectiveMover.addDefect(mover, defect));
                    // A defect can also keep the commands from finishing.
                    return () -> true;
                });
            } catch (AssertionError failure) {
                if (Pattern.compile(defect.expectedFailure)
                        .matcher(failure.getMessage())
                        .find()) return;
            }
        }
        throw new AssertionError("no seed found a violation of " + defect);
    }
}
