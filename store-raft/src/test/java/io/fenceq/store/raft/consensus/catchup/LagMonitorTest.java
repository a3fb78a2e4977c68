package io.fenceq.store.raft.consensus.catchup;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus.Condition;
import io.fenceq.store.raft.consensus.common.Positions;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LagMonitorTest {
    private static final int ENTRIES_PER_TICK = 100;

    private final LagMonitor monitor = new LagMonitor();
    private long leaderIndex = 1_000_000;

    @Test
    void anIntactReplicaThatStaysSecondsBehindHasNotCaughtUp() {
        for (int lagTicks : List.of(5_000, 50, LagMonitor.CAUGHT_UP_LAG_TICKS + 1)) {
            monitor.markBehind();
            for (int tick = 0; tick < 1_000; tick++) assertFalse(runTicks(1, lagTicks));
        }
        assertTrue(runTicks(20, 1));
    }

    @Test
    void toleratesAShortLagButNotALongOne() {
        assertTrue(runTicks(2, 0));
        assertTrue(runTicks(1_000, 20));
        assertFalse(runTicks(LagMonitor.BEHIND_LAG_TICKS + 1, 5_000));
    }

    @Test
    void requiresStoredAndAppliedEntriesAndAnIntactDisk() {
        List<GroupStatus> peers = List.of(createStatus(2, 100).setIsLeader(true).build());
        for (GroupStatus.Builder own : List.of(
                createStatus(2, 100).setAppliedIndex(99),
                createStatus(2, 99).setAppliedIndex(100),
                createStatus(1, 200),
                createStatus(2, 100).setCondition(Condition.SUSPECT))) {
            monitor.onTick(own.build(), peers);
            assertFalse(monitor.isCaughtUp(), own.toString());
        }
        monitor.onTick(
                createStatus(2, 100).setAppliedIndex(0).setSnapshotIndex(100).build(), peers);
        assertTrue(monitor.isCaughtUp());
    }

    @Test
    void ignoresADeposedLeader() {
        monitor.onTick(
                createStatus(1, 100).build(),
                List.of(
                        createStatus(1, 100).setIsLeader(true).build(),
                        createStatus(2, 900).build()));
        assertFalse(monitor.isCaughtUp());
    }

    @Test
    void ignoresTheHigherTermOfASuspectPeer() {
        GroupStatus removedNode =
                createStatus(2, 0).setCondition(Condition.SUSPECT).build();
        monitor.onTick(
                createStatus(1, 100).build(),
                List.of(createStatus(1, 100).setIsLeader(true).build(), removedNode));
        assertTrue(monitor.isCaughtUp());
    }

    @Test
    void fallsBehindWithoutALeader() {
        assertTrue(runTicks(2, 0));
        for (int tick = 0; tick <= LagMonitor.BEHIND_LAG_TICKS; tick++) {
            assertTrue(monitor.isCaughtUp());
            monitor.onTick(createStatus(1, leaderIndex).build(), List.of());
        }
        assertFalse(monitor.isCaughtUp());
    }

    /** Returns whether the replica has caught up afterwards. */
    private boolean runTicks(int tickCount, int lagTicks) {
        for (int tick = 0; tick < tickCount; tick++) {
            leaderIndex += ENTRIES_PER_TICK;
            monitor.onTick(
                    createStatus(1, leaderIndex - (long) lagTicks * ENTRIES_PER_TICK)
                            .build(),
                    List.of(createStatus(1, leaderIndex).setIsLeader(true).build()));
        }
        return monitor.isCaughtUp();
    }

    private static GroupStatus.Builder createStatus(long term, long index) {
        return GroupStatus.newBuilder()
                .setCondition(Condition.INTACT)
                .setDurableProgress(Positions.of(term, index))
                .setLastEntry(Positions.of(term, index))
                .setAppliedIndex(index);
    }
}
