package io.fenceq.core.shard.partition;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/**
 * The last round of each fairness key that has ready tasks at one owner, for the most recently used keys. The next task of a
 * forgotten key joins the next round, so that key has one more turn per round until its earlier tasks are leased.
 */
final class FairnessKeyCache {
    /** The map then takes 12 MiB. */
    static final int MAX_KEY_COUNT = 250_000;

    private final Long2LongLinkedOpenHashMap lastRoundsByKeyHash = new Long2LongLinkedOpenHashMap();

    /** Returns 0 for an unknown key. */
    long getLastRound(long keyHash) {
        return lastRoundsByKeyHash.get(keyHash);
    }

    void setLastRound(long keyHash, long round) {
        lastRoundsByKeyHash.putAndMoveToLast(keyHash, round);
        if (lastRoundsByKeyHash.size() > MAX_KEY_COUNT) lastRoundsByKeyHash.removeFirstLong();
    }

    /** Removes the key if {@code round} is its last. */
    void removeKey(long keyHash, long round) {
        lastRoundsByKeyHash.remove(keyHash, round);
    }
}
