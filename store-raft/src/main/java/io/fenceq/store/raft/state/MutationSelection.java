package io.fenceq.store.raft.state;

import io.fenceq.store.ArchivedKeys;
import java.util.Arrays;

/**
 * The mutations of one {@link MutationBuffer} that {@link NetEffectWriter} must write. Each step handles {@link
 * #CHUNK_LENGTH} mutations together, so that their cache misses overlap.
 */
final class MutationSelection {
    private static final int CHUNK_LENGTH = 128;

    private final RowDatabase database;
    private final MutationBuffer buffer;
    private final int[] chunkIndexes = new int[CHUNK_LENGTH];
    private final int[] newerIndexes = new int[CHUNK_LENGTH];
    private final boolean[] isCandidate = new boolean[CHUNK_LENGTH];
    private final long[] chunkHashes = new long[CHUNK_LENGTH];
    private final StoredKeyFilter[] chunkFilters = new StoredKeyFilter[CHUNK_LENGTH];

    private final IntList archivedPuts = new IntList();

    // The mutations that change RocksDB, and the hashes of their keys.
    private int[] indexes = new int[CHUNK_LENGTH];
    private long[] hashes = new long[CHUNK_LENGTH];
    private int count;
    private int deleteCount;

    MutationSelection(RowDatabase database, MutationBuffer buffer) {
        this.database = database;
        this.buffer = buffer;
    }

    /**
     * Adds the mutations with {@code fromIndex <= index < limit} that are the last of their keys below {@code versionLimit},
     * except the deletes of keys that RocksDB does not hold. An archived put also deletes its key from RocksDB.
     */
    void addLastVersions(int fromIndex, int limit, int versionLimit) {
        for (int index = fromIndex; index < limit; ) index = addChunk(index, limit, versionLimit);
    }

    /**
     * Removes the changes of RocksDB whose keys have a mutation below {@code newerLimit} in {@code newer}. Archived puts stay:
     * they are rarely replaced, and by the contract of {@link ArchivedKeys} none outlives the row that replaces it.
     */
    void removeReplaced(MutationBuffer newer, int newerLimit) {
        if (newerLimit == 0) return;
        int keptCount = 0;
        for (int start = 0; start < count; start += CHUNK_LENGTH) {
            int end = Math.min(count, start + CHUNK_LENGTH);
            prefetchCandidates(newer, start, end);
            for (int i = start; i < end; i++) {
                if (!isCandidate[i - start] || !isReplaced(i, newer, newerLimit)) {
                    indexes[keptCount] = indexes[i];
                    hashes[keptCount++] = hashes[i];
                }
            }
        }
        count = keptCount;
    }

    /** Call it once, after the last {@link #removeReplaced} and before the rows are written. */
    void addKeysToFilters() {
        for (int i = 0; i < count; i++) {
            if (isTombstone(indexes[i])) deleteCount++;
            else getFilter(indexes[i]).addKey(hashes[i]);
        }
        for (RowFamily family : RowFamily.values())
            database.getKeyFilter(family).flushKeys();
    }

    /** Returns the indexes of the mutations that change RocksDB, in ascending order. */
    int[] getRowIndexes() {
        return Arrays.copyOf(indexes, count);
    }

    /** Returns the indexes of the puts for the archive, in ascending order. Call it once. */
    int[] takeArchivedIndexes() {
        return archivedPuts.removeAll();
    }

    /** Returns whether the mutation at {@code index} deletes its key from RocksDB. */
    boolean isTombstone(int index) {
        return buffer.isDelete(index) || buffer.isArchivedPut(index);
    }

    int getDeleteCount() {
        return deleteCount;
    }

    /** Returns the index of the first mutation that it has not examined. */
    private int addChunk(int fromIndex, int limit, int versionLimit) {
        int chunkLength = 0;
        int endIndex = fromIndex;
        for (; endIndex < limit && chunkLength < CHUNK_LENGTH; endIndex++) {
            chunkIndexes[chunkLength] = endIndex;
            chunkLength += buffer.isLastVersion(endIndex, versionLimit) ? 1 : 0;
        }
        for (int i = 0; i < chunkLength; i++) {
            chunkHashes[i] = buffer.getKeyHash(chunkIndexes[i]);
            chunkFilters[i] = getFilter(chunkIndexes[i]);
        }
        int sum = 0;
        for (int i = 0; i < chunkLength; i++) sum += chunkFilters[i].prefetchKey(chunkHashes[i]);
        Prefetches.consumeSum(sum);
        for (int i = 0; i < chunkLength; i++) addMutation(chunkIndexes[i], chunkHashes[i], chunkFilters[i]);
        return endIndex;
    }

    private void addMutation(int index, long hash, StoredKeyFilter filter) {
        boolean isArchived = buffer.isArchivedPut(index);
        if (isArchived) archivedPuts.add(index);
        if ((isArchived || buffer.isDelete(index)) && !filter.mayContain(hash)) return;
        if (count == indexes.length) {
            indexes = Arrays.copyOf(indexes, 2 * count);
            hashes = Arrays.copyOf(hashes, 2 * count);
        }
        indexes[count] = index;
        hashes[count++] = hash;
    }

    /** Sets {@link #isCandidate} for the changes whose hashes are in {@code newer}, and loads both keys of each. */
    private void prefetchCandidates(MutationBuffer newer, int start, int end) {
        int sum = newer.prefetchSlots(hashes, start, end);
        int candidateCount = 0;
        for (int i = start; i < end; i++) {
            int newerIndex = newer.findProbableMutation(hashes[i]);
            isCandidate[i - start] = newerIndex != MutationBuffer.NONE;
            chunkIndexes[candidateCount] = indexes[i];
            newerIndexes[candidateCount] = newerIndex;
            candidateCount += ~newerIndex >>> 31;
        }
        sum += buffer.prefetchMutations(chunkIndexes, candidateCount);
        Prefetches.consumeSum(sum + newer.prefetchMutations(newerIndexes, candidateCount));
    }

    private boolean isReplaced(int i, MutationBuffer newer, int newerLimit) {
        int index = indexes[i];
        return newer.findMutation(
                        hashes[i],
                        buffer.getShard(index),
                        buffer.getBytes(),
                        buffer.getKeyOffset(index),
                        buffer.getKeyLength(index),
                        newerLimit)
                != MutationBuffer.NONE;
    }

    private StoredKeyFilter getFilter(int index) {
        return database.getKeyFilter(buffer.getFamily(index));
    }
}
