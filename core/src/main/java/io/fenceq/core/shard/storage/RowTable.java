package io.fenceq.core.shard.storage;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.fenceq.core.environment.PreloadBatch;
import io.fenceq.core.format.RowDigest;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one table of one shard by their digest, with open addressing and linear probing. The hashes have their own
 * array, so a probe reads no row but the one that it finds, and an entry is no object.
 */
final class RowTable {
    private static final int MIN_CAPACITY = 8;
    /** A table up to this capacity does not shrink, because the rows of a busy shard come and go with each commit. */
    private static final int MAX_SPARSE_CAPACITY = 2_048;

    private final long seed;

    // Invariant: a hash is 0 exactly if its row is null, and at most half of the slots are used.
    private int[] hashes = new int[MIN_CAPACITY];
    private @Nullable DigestRow[] rows = new DigestRow[MIN_CAPACITY];
    private int size;

    /** A random {@code seed} keeps a client from choosing keys that collide. */
    RowTable(long seed) {
        this.seed = seed;
    }

    @Nullable
    DigestRow find(RowDigest digest) {
        return rows[findSlot(digest, computeHash(digest.low()))];
    }

    /** Reads the first slot of a probe, and no row. */
    int preloadSlot(long digestLow) {
        int slot = computeHash(digestLow) & (hashes.length - 1);
        return hashes[slot] + (rows[slot] == null ? 0 : 1);
    }

    /** Like {@link #preloadSlot(long)}, but {@code batch} reads it. */
    void preloadSlot(long digestLow, PreloadBatch batch) {
        batch.addSlot(hashes, rows, computeHash(digestLow) & (hashes.length - 1));
    }

    void add(DigestRow row) {
        if (2 * size >= hashes.length) resize(2 * hashes.length);
        int hash = computeHash(row.digestLow);
        int slot = findSlot(row.digest, hash);
        checkState(hashes[slot] == 0, "digest=%s already has a row", row.digest);
        hashes[slot] = hash;
        rows[slot] = row;
        size++;
    }

    /** Moves later rows of the same run into the gap, so that a removal leaves no tombstone. */
    void remove(DigestRow row) {
        int mask = hashes.length - 1;
        int gap = computeHash(row.digestLow) & mask;
        for (; !row.equals(rows[gap]); gap = (gap + 1) & mask)
            checkState(hashes[gap] != 0, "the row of digest=%s is not in memory", row.digest);
        for (int slot = (gap + 1) & mask; hashes[slot] != 0; slot = (slot + 1) & mask) {
            if (((slot - hashes[slot]) & mask) < ((slot - gap) & mask)) continue;
            hashes[gap] = hashes[slot];
            rows[gap] = rows[slot];
            gap = slot;
        }
        hashes[gap] = 0;
        rows[gap] = null;
        if (--size < hashes.length / 32 && hashes.length > MAX_SPARSE_CAPACITY) resize(hashes.length / 2);
    }

    List<DigestRow> listRows() {
        List<DigestRow> list = new ArrayList<>(size);
        for (DigestRow row : rows) {
            if (row != null) list.add(row);
        }
        return list;
    }

    /** Returns the slot of {@code digest}, or the free slot at which its probe ends. */
    private int findSlot(RowDigest digest, int hash) {
        int mask = hashes.length - 1;
        int slot = hash & mask;
        while (hashes[slot] != 0
                && (hashes[slot] != hash || !requireNonNull(rows[slot]).hasDigest(digest))) slot = (slot + 1) & mask;
        return slot;
    }

    private int computeHash(long digestLow) {
        return (int) HashCommon.mix(digestLow ^ seed) | Integer.MIN_VALUE;
    }

    private void resize(int capacity) {
        int[] oldHashes = hashes;
        @Nullable DigestRow[] oldRows = rows;
        hashes = new int[capacity];
        rows = new DigestRow[capacity];
        for (int oldSlot = 0; oldSlot < oldHashes.length; oldSlot++) {
            if (oldHashes[oldSlot] == 0) continue;
            int slot = oldHashes[oldSlot] & (capacity - 1);
            while (hashes[slot] != 0) slot = (slot + 1) & (capacity - 1);
            hashes[slot] = oldHashes[oldSlot];
            rows[slot] = oldRows[oldSlot];
        }
    }
}
