package io.fenceq.store.raft.consensus.commit;

/** Skips the compression of entries after an attempt that saved too little, because the next ones are similar. See journal/entry-cost.md. */
final class CompressionBackoff {
    static final int MAX_SKIPPED_ENTRIES = 128;

    private int backoffEntryCount;
    private int remainingEntryCount;

    /** Call it once per entry. */
    boolean acquireAttempt() {
        if (remainingEntryCount == 0) return true;
        remainingEntryCount--;
        return false;
    }

    void recordAttempt(boolean isCompressed) {
        backoffEntryCount = isCompressed ? 0 : Math.min(MAX_SKIPPED_ENTRIES, 2 * backoffEntryCount + 1);
        remainingEntryCount = backoffEntryCount;
    }
}
