package io.fenceq.core.environment;

import org.jspecify.annotations.Nullable;

/**
 * Collects elements of hash tables and filters, and reads them in one loop. The computation of an index takes so many
 * instructions that few cache misses would overlap if each read followed it. See {@link Preloader}.
 */
public final class PreloadBatch {
    private final long[][] wordArrays;
    private final int[] wordIndexes;
    private int wordCount;

    private final int[][] hashArrays;
    private final @Nullable Object[][] valueArrays;
    private final int[] slotIndexes;
    private int slotCount;

    /** The batch reads its elements early if it gets more words or slots than these. Both are positive. */
    public PreloadBatch(int maxWordCount, int maxSlotCount) {
        wordArrays = new long[maxWordCount][];
        wordIndexes = new int[maxWordCount];
        hashArrays = new int[maxSlotCount][];
        valueArrays = new Object[maxSlotCount][];
        slotIndexes = new int[maxSlotCount];
    }

    public void addWord(long[] words, int index) {
        if (wordCount == wordIndexes.length) readElements();
        wordArrays[wordCount] = words;
        wordIndexes[wordCount++] = index;
    }

    /** Adds the element at {@code index} of both arrays. */
    public void addSlot(int[] hashes, @Nullable Object[] values, int index) {
        if (slotCount == slotIndexes.length) readElements();
        hashArrays[slotCount] = hashes;
        valueArrays[slotCount] = values;
        slotIndexes[slotCount++] = index;
    }

    /** Reads the elements that have been added since the last call. */
    public void readElements() {
        int sum = 0;
        for (int index = 0; index < wordCount; index++) sum += (int) wordArrays[index][wordIndexes[index]];
        for (int index = 0; index < slotCount; index++) sum += hashArrays[index][slotIndexes[index]];
        for (int index = 0; index < slotCount; index++) sum += valueArrays[index][slotIndexes[index]] == null ? 0 : 1;
        wordCount = 0;
        slotCount = 0;
        Preloader.keepReads(sum);
    }
}
