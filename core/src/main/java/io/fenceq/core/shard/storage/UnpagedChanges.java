package io.fenceq.core.shard.storage;

import io.fenceq.core.format.IndexEntry;
import org.jspecify.annotations.Nullable;

/**
 * A lower bound on the positions that unconfirmed commits change in a {@link PagedIndex}. A page read may miss those
 * changes, so it is valid only below the bound.
 */
final class UnpagedChanges {
    // Two generations, so that the bound rises although some change is always unconfirmed. Each has the first position
    // that it changes and the sequence of its last commit.
    private @Nullable IndexEntry olderPosition;
    private long olderSequence;
    private @Nullable IndexEntry newerPosition;
    private long newerSequence;

    void recordChange(IndexEntry position, long openSequence, long confirmedSequence) {
        dropConfirmedChanges(confirmedSequence);
        newerPosition = selectFirst(newerPosition, position);
        newerSequence = openSequence;
    }

    /** Returns null if all changes are confirmed. */
    @Nullable
    IndexEntry findFirstPosition(long confirmedSequence) {
        dropConfirmedChanges(confirmedSequence);
        return selectFirst(olderPosition, newerPosition);
    }

    private void dropConfirmedChanges(long confirmedSequence) {
        if (olderSequence > confirmedSequence) return;
        olderPosition = newerSequence > confirmedSequence ? newerPosition : null;
        olderSequence = newerSequence;
        newerPosition = null;
    }

    private static @Nullable IndexEntry selectFirst(@Nullable IndexEntry first, @Nullable IndexEntry second) {
        if (first == null || second == null) return first == null ? second : first;
        return IndexEntry.comparePositions(first, second) <= 0 ? first : second;
    }
}
