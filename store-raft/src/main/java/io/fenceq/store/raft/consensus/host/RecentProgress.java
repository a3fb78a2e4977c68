package io.fenceq.store.raft.consensus.host;

import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.consensus.common.Positions;
import io.fenceq.store.raft.consensus.common.Ticks;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** This replica's progress at the last ticks, with which a leader compares a candidate for its leadership. */
final class RecentProgress {
    /** A new leader answers no write until it has applied its whole log. This includes the age of its status. */
    static final int MAX_APPLY_LAG_TICKS = 400 / Ticks.TICK_MILLIS;

    private static final int MAX_ROUND_TRIP_TICKS = 500 / Ticks.TICK_MILLIS;

    private record Sample(Position durableProgress, long appliedIndex) {}

    /** Newest first. */
    private final List<Sample> samples = new ArrayList<>(
            Collections.nCopies(MAX_ROUND_TRIP_TICKS + MAX_APPLY_LAG_TICKS + 1, new Sample(Positions.ZERO, 0)));

    void recordTick(Position durableProgress, long appliedIndex) {
        Collections.rotate(samples, 1);
        samples.set(0, new Sample(durableProgress, appliedIndex));
    }

    /** Returns whether a peer's log is at most a tick and a round trip behind, and its state at most {@link #MAX_APPLY_LAG_TICKS} more. */
    boolean isPeerKeepingUp(Position durableProgress, long appliedIndex, int roundTripTicks) {
        int ageTicks = Math.min(roundTripTicks, MAX_ROUND_TRIP_TICKS);
        return !Positions.isBefore(durableProgress, samples.get(ageTicks).durableProgress())
                && appliedIndex >= samples.get(ageTicks + MAX_APPLY_LAG_TICKS).appliedIndex();
    }
}
