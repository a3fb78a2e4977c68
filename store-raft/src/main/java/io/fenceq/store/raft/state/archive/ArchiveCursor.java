package io.fenceq.store.raft.state.archive;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The current version of each row in a set of segments, in key order. It includes expired rows. It reads a segment only once
 * the rows come near that segment's {@link SegmentCursor#lowerBound}.
 */
public final class ArchiveCursor {
    /** This many seeks wait for the disk together. */
    private static final int MIN_SEEK_COUNT = 16;

    private final byte[] fromKey;
    private final Executor seekThreads;
    private final byte[] previousKey = new byte[RowReader.MAX_KEY_BYTES];

    /** In the order of their lower bounds, each of which exceeds the current key. */
    private final List<SegmentCursor> unopenedCursors;

    /** An element is null after the last row of its segment. */
    private @Nullable SegmentCursor[] cursors = {null};

    /** The {@link RowReader#getKeyPrefix} of each cursor's row, which decides nearly every comparison. */
    private long[] keyPrefixes = new long[1];

    /** A tournament tree of cursor indexes. The root is 1, node n has the children 2n and 2n + 1, and the leaves are last. */
    private int[] winners = new int[2];

    /** @param inputs cursors that have not been moved */
    ArchiveCursor(List<SegmentCursor> inputs, byte[] fromKey, Executor seekThreads) throws IOException {
        this.fromKey = fromKey;
        this.seekThreads = seekThreads;
        unopenedCursors = new ArrayList<>(inputs);
        unopenedCursors.sort(Comparator.comparing(cursor -> cursor.lowerBound, Arrays::compareUnsigned));
        openReachedCursors();
    }

    public boolean hasRow() {
        return cursors[winners[1]] != null;
    }

    public byte[] getStoredKey() {
        RowReader row = getRow();
        return Arrays.copyOfRange(row.keyBytes, row.keyOffset, row.keyOffset + row.keyLength);
    }

    public long getExpiresAtMillis() {
        return getRow().number;
    }

    public byte[] getValue() {
        RowReader row = getRow();
        return Arrays.copyOfRange(row.valueBytes, row.valueOffset, row.valueOffset + row.valueLength);
    }

    public void moveToNext() throws IOException {
        RowReader row = getRow();
        int keyLength = row.keyLength;
        long keyPrefix = keyPrefixes[winners[1]];
        System.arraycopy(row.keyBytes, row.keyOffset, previousKey, 0, keyLength);
        do {
            advanceWinner();
        } while (keyPrefixes[winners[1]] == keyPrefix
                && hasRow()
                && getRow().compareKey(previousKey, 0, keyLength) == 0);
        if (!unopenedCursors.isEmpty()) openReachedCursors();
    }

    /** Returns whether the current key is below {@code key}. */
    public boolean isBefore(byte[] key) {
        return hasRow() && getRow().compareKey(key, 0, key.length) < 0;
    }

    RowReader getRow() {
        return requireNonNull(cursors[winners[1]]).getRow();
    }

    private void openReachedCursors() throws IOException {
        while (!unopenedCursors.isEmpty() && !isBefore(unopenedCursors.get(0).lowerBound)) {
            Queue<SegmentCursor> nonEmptyCursors = new ConcurrentLinkedQueue<>();
            Arrays.stream(cursors).filter(Objects::nonNull).forEach(nonEmptyCursors::add);
            List<SegmentCursor> opened =
                    unopenedCursors.subList(0, Math.min(unopenedCursors.size(), MIN_SEEK_COUNT + cursors.length));
            ParallelReads.readAll(opened, seekThreads, cursor -> {
                if (cursor.seekKey(fromKey)) nonEmptyCursors.add(cursor);
            });
            opened.clear();
            buildTree(nonEmptyCursors);
        }
    }

    private void buildTree(Queue<SegmentCursor> nonEmptyCursors) {
        cursors = nonEmptyCursors.toArray(new SegmentCursor[Math.max(1, nonEmptyCursors.size())]);
        keyPrefixes = new long[cursors.length];
        winners = new int[2 * cursors.length];
        for (int index = 0; index < cursors.length; index++) {
            updateKeyPrefix(index);
            winners[cursors.length + index] = index;
        }
        for (int node = cursors.length - 1; node > 0; node--)
            winners[node] = selectWinner(winners[2 * node], winners[2 * node + 1]);
    }

    private void advanceWinner() throws IOException {
        int winner = winners[1];
        if (!requireNonNull(cursors[winner]).moveToNext()) cursors[winner] = null;
        updateKeyPrefix(winner);
        for (int node = cursors.length + winner; node > 1; node /= 2) {
            winner = selectWinner(winner, winners[node ^ 1]);
            winners[node / 2] = winner;
        }
    }

    private void updateKeyPrefix(int index) {
        SegmentCursor cursor = cursors[index];
        keyPrefixes[index] = cursor == null ? Long.MAX_VALUE : cursor.getRow().getKeyPrefix();
    }

    /** Returns the index of the cursor whose row comes first. */
    private int selectWinner(int left, int right) {
        long difference = keyPrefixes[left] - keyPrefixes[right];
        // The order of two digests is unpredictable, so it is selected without a branch.
        if (difference != 0) return right ^ ((left ^ right) & (int) (difference >> 63));
        SegmentCursor leftCursor = cursors[left];
        SegmentCursor rightCursor = cursors[right];
        if (leftCursor == null || rightCursor == null) return leftCursor == null ? right : left;
        return SegmentCursor.compareRows(leftCursor, rightCursor) < 0 ? left : right;
    }
}
