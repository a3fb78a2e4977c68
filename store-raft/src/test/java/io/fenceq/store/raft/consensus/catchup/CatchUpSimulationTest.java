package io.fenceq.store.raft.consensus.catchup;

import static io.fenceq.store.raft.consensus.catchup.CatchUpSimulation.LIMITS;
import static io.fenceq.store.raft.consensus.catchup.CatchUpSimulation.LINK_BYTES_PER_SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The state is 20 times the base limit of the log. -DseedCount lengthens the search. */
final class CatchUpSimulationTest {
    private static final int STATE_BYTES = 1_200_000;
    private static final int LOG_BYTES_PER_SECOND = LINK_BYTES_PER_SECOND * 8 / 10;
    private static final long COPY_MILLIS = 1_000L * STATE_BYTES / LINK_BYTES_PER_SECOND;

    /** A log holds up to twice its limit, because a snapshot truncates only through the one before it. */
    private static final long MAX_LOG_BYTES = 2 * (2 * LIMITS.baseHoldBytes() + LIMITS.snapshotIntervalBytes());

    @TempDir
    Path directory;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("seedCount", 2));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsAConstantLogWhileFilesChangeSlowly(long seed) throws IOException {
        var simulation =
                new CatchUpSimulation(directory, seed, STATE_BYTES, LOG_BYTES_PER_SECOND, LINK_BYTES_PER_SECOND / 10);
        assertCatchesUp(simulation, 2 * COPY_MILLIS);
        assertEquals(1, simulation.restoreCount);
        assertAtMost(MAX_LOG_BYTES, simulation.maxLogBytes);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void convergesAlthoughCompactionIsFasterThanTheLink(long seed) throws IOException {
        var simulation =
                new CatchUpSimulation(directory, seed, STATE_BYTES, LOG_BYTES_PER_SECOND, 2 * LINK_BYTES_PER_SECOND);
        // A fifth of the link is spare, so one copy and its replay take 5 times COPY_MILLIS.
        assertCatchesUp(simulation, 7 * COPY_MILLIS);
        assertEquals(1, simulation.restoreCount);
        assertAtMost(MAX_LOG_BYTES + 2 * STATE_BYTES, simulation.maxLogBytes);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    @ValueSource(longs = {9, 20}) // In these, a replica restarts during the replay and then becomes the leader.
    void copiesEachFileAboutOnceDespiteFaults(long seed) throws IOException {
        var simulation = new CatchUpSimulation(directory, seed, STATE_BYTES, LOG_BYTES_PER_SECOND / 2, 0);
        int faultCount = 0;
        while (!simulation.clock.runUntil(simulation::isCaughtUp, 4_000 + simulation.random.nextInt(8_000))) {
            simulation.injectFault();
            assertAtMost(40, ++faultCount);
        }
        assertEquals(1, simulation.restoreCount);
        long maxBytes = STATE_BYTES + (long) faultCount * SimulatedTables.TABLE_BYTES;
        assertAtMost(maxBytes, simulation.copiedBytes);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void restoresOnlyCompleteCheckpointsUnderConstantFaults(long seed) throws IOException {
        var simulation = new CatchUpSimulation(
                directory, seed, STATE_BYTES / 20, LOG_BYTES_PER_SECOND, LINK_BYTES_PER_SECOND / 5);
        for (int faultCount = 0; faultCount < 300; faultCount++) {
            simulation.clock.runFor(simulation.random.nextInt(2_000));
            simulation.injectFault();
        }
        simulation.clock.runFor(COPY_MILLIS);
        assertCatchesUp(simulation, 2 * COPY_MILLIS);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void continuesFromTheLeaderIfTheSourceStaysDown(long seed) throws IOException {
        var simulation = new CatchUpSimulation(directory, seed, STATE_BYTES, LOG_BYTES_PER_SECOND, 0);
        simulation.clock.runFor(COPY_MILLIS / 4);
        simulation.stopLeader();
        assertTrue(simulation.clock.runUntil(simulation::isCaughtUp, 3 * COPY_MILLIS));
        assertEquals(1, simulation.restoreCount);
        // Each table is read for its digest once, however many rounds there are.
        assertEquals(STATE_BYTES / SimulatedTables.TABLE_BYTES, simulation.replicas.get(1).tables.verifiedTableCount);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void boundsTheLogAndNeverReportsSuccessIfTheLinkIsTooSlow(long seed) throws IOException {
        var simulation = new CatchUpSimulation(
                directory, seed, STATE_BYTES / 4, 2 * LINK_BYTES_PER_SECOND, (int) (seed % 2) * LINK_BYTES_PER_SECOND);
        assertFalse(simulation.clock.runUntil(simulation::isCaughtUp, 3 * COPY_MILLIS));
        assertAtMost(MAX_LOG_BYTES + 2 * STATE_BYTES / 4, simulation.maxLogBytes);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void reusesTheRestoredFilesAfterMissingTheLog(long seed) throws IOException {
        var simulation = new CatchUpSimulation(directory, seed, STATE_BYTES / 4, LOG_BYTES_PER_SECOND, 0);
        assertTrue(simulation.clock.runUntil(() -> simulation.restoreCount == 1, COPY_MILLIS));
        long firstCopyBytes = simulation.copiedBytes;
        simulation.follower.stopProcess();
        simulation.clock.runFor(60_000);
        simulation.follower.scheduleStart();
        assertCatchesUp(simulation, COPY_MILLIS);
        assertEquals(2, simulation.restoreCount);
        assertAtMost(LIMITS.chunkBytes(), simulation.copiedBytes - firstCopyBytes);
    }

    private static void assertCatchesUp(CatchUpSimulation simulation, long timeoutMillis) throws IOException {

        assertTrue(simulation.clock.runUntil(simulation::isCaughtUp, timeoutMillis), "the follower has caught up");

        assertAtMost(LOG_BYTES_PER_SECOND * 3 / 2, simulation.getLagBytes());
        simulation.clock.runFor(10_000);
        for (CatchUpSimulation.Replica replica : simulation.replicas) {
            assertAtMost(LIMITS.baseHoldBytes(), replica.log.countBytesAfter(0));
            try (Stream<Path> paths = Files.walk(replica.directory)) {
                assertEquals(
                        List.of(),
                        paths.filter(path -> Files.isRegularFile(path)
                                        && !path.getParent().endsWith("state"))
                                .toList());
            }
        }
    }

    private static void assertAtMost(long limit, long actual) {
        assertTrue(actual <= limit, actual + " exceeds " + limit);
    }
}
