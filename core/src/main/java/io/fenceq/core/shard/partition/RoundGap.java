package io.fenceq.core.shard.partition;

import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.shard.storage.PagedIndex;

/**
 * The future rounds in which one fairness key has no task, because tasks have left before their turns.
 *
 * <p>Invariant: the key has no task from {@link #firstRound} to before {@link #scanPosition}.
 */
final class RoundGap {
    long firstRound;

    /** The rounds need not be consecutive. */
    long roundCount;

    IndexEntry scanPosition;

    /** The first position that the key has got since the running scan began, which that scan may lack. */
    IndexEntry unscannedPosition = PagedIndex.END;

    RoundGap(long firstRound, long roundCount, long scanRound) {
        this.firstRound = firstRound;
        this.roundCount = roundCount;
        scanPosition = IndexEntry.createPosition(scanRound, 0);
    }

    void addRound(long round) {
        roundCount++;
        if (round == scanPosition.dueMillis() || round < firstRound - 1)
            scanPosition = IndexEntry.createPosition(round + 1, 0);
        firstRound = Math.min(firstRound, round);
    }

    /** Forgets the rounds up to {@code currentRound}, and returns whether none is left. */
    boolean removeRounds(long currentRound) {
        roundCount -= Math.max(0, currentRound + 1 - firstRound);
        firstRound = Math.max(firstRound, currentRound + 1);
        if (scanPosition.dueMillis() < firstRound) scanPosition = IndexEntry.createPosition(firstRound, 0);
        return roundCount <= 0;
    }
}
