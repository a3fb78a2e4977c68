package io.fenceq.store.raft.consensus.host;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.raft.consensus.common.Positions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leader stores and applies one entry per tick. */
class RecentProgressTest {
    private static final int LAST_INDEX = 100;
    private static final int MIN_APPLIED_INDEX = LAST_INDEX - RecentProgress.MAX_APPLY_LAG_TICKS;

    private final RecentProgress progress = new RecentProgress();

    @BeforeEach
    void recordTicks() {
        for (int index = 1; index <= LAST_INDEX; index++) progress.recordTick(Positions.of(1, index), index);
    }

    @Test
    void rejectsAPeerThatHasTheLogButAppliesItLate() {
        assertTrue(progress.isPeerKeepingUp(Positions.of(1, LAST_INDEX), MIN_APPLIED_INDEX, 0));
        assertFalse(progress.isPeerKeepingUp(Positions.of(1, LAST_INDEX), MIN_APPLIED_INDEX - 1, 0));
    }

    @Test
    void allowsADistantPeerItsRoundTrip() {
        assertTrue(progress.isPeerKeepingUp(Positions.of(1, LAST_INDEX - 2), MIN_APPLIED_INDEX - 2, 2));
        assertFalse(progress.isPeerKeepingUp(Positions.of(1, LAST_INDEX - 3), LAST_INDEX - 3, 2));
    }
}
