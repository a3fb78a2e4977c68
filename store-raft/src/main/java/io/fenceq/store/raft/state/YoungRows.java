package io.fenceq.store.raft.state;

import static java.util.Objects.requireNonNull;

import io.fenceq.store.ArchivedKeys;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.MutationReader;
import io.fenceq.store.Mutations;
import io.fenceq.store.raft.codec.WriteCodec;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a group's latest commits have put, in front of its {@link WriteBehindQueue}. Most rows of a task are replaced
 * or deleted within milliseconds. They end here, in tables that fit the CPU cache, and so do their deletes. A row that stays
 * is promoted: its put is appended to the queue. See journal/young-rows.md.
 *
 * <p>Invariants: a young row is the latest version of its key. A delete is omitted only if neither a readable buffer nor the
 * database holds a put of its key. Only the apply thread calls the methods, except {@link #findTable}.
 */
final class YoungRows {
    // These limits bound the time of promoteAllRows, which delays an entry.
    private static final int MAX_LIVE_BYTES = 12 << 20;
    private static final int MIN_BYTES_PER_LIVE_ROW = 128;

    /** A larger commit passes to the queue, instead of displacing the young rows of all shards. */
    private static final int RING_BYTES_PER_COMMIT_BYTE = 8;

    private static final int RING_BYTES_PER_FILTER_BYTE = 256;
    private static final int MAX_CHUNK_LENGTH = 128;

    private final WriteBehindQueue queue;
    private final RowDatabase database;
    private final YoungRing ring;
    private final BufferedPutFilter bufferedPuts;
    private final StoredKeyFilter[] storedKeysByFirstByte = new StoredKeyFilter[1 << Byte.SIZE];
    private final YoungBypass bypass = new YoungBypass();
    private final int maxLiveBytes;
    private final AtomicReferenceArray<@Nullable YoungTable> tables =
            new AtomicReferenceArray<>(WriteCodec.MAX_SHARD_COUNT);

    // A chunk of mutations whose cache misses overlap. It has one more offset, at which its last mutation ends.
    private final int[] chunkOffsets = new int[MAX_CHUNK_LENGTH + 1];
    private final long[] chunkHashes = new long[MAX_CHUNK_LENGTH];
    private final int[] chunkTags = new int[MAX_CHUNK_LENGTH];
    private final int[] deleteIndexes = new int[MAX_CHUNK_LENGTH];
    private final int[] probedTags = new int[MAX_CHUNK_LENGTH];
    private int chunkLength;
    private int chunkDeleteCount;

    /** {@code bufferBytes} is the capacity of a buffer of {@code queue}. */
    YoungRows(WriteBehindQueue queue, RowDatabase database, int bufferBytes, Map<Integer, LeaseRecord> leasesByShard) {
        this.queue = queue;
        this.database = database;
        ring = new YoungRing(bufferBytes);
        bufferedPuts = new BufferedPutFilter(bufferBytes / RING_BYTES_PER_FILTER_BYTE);
        Arrays.setAll(storedKeysByFirstByte, first -> database.getKeyFilter(RowFamily.forFirstKeyByte((byte) first)));
        maxLiveBytes = Math.min(MAX_LIVE_BYTES, bufferBytes / 2);
        leasesByShard.forEach((shard, lease) -> tables.set(shard, new YoungTable(ring.getBytes(), lease)));
    }

    /** Returns null if the shard was never written. Any thread may call it. */
    @Nullable
    YoungTable findTable(int shard) {
        return tables.getAcquire(shard);
    }

    /** Applies {@code mutations} and sets the shard's lease. A read sees both changes or neither. */
    void applyWrite(int shard, LeaseRecord lease, Mutations mutations) {
        YoungTable table = findTable(shard);
        if (table == null) {
            table = new YoungTable(ring.getBytes(), LeaseRecord.INITIAL);
            tables.setRelease(shard, table);
        }
        int byteCount = mutations.getByteCount();
        boolean isInRing =
                !bypass.isActive() && byteCount > 0 && byteCount <= ring.getBytes().length / RING_BYTES_PER_COMMIT_BYTE;
        while (isInRing && !ring.hasSpaceFor(mutations)) displaceOldestCommit();
        if (isInRing) ring.startRecord(shard, mutations);
        byte[] bytes = mutations.getArray();
        int startOffset = mutations.getOffset();

        Lock read = database.getReads().startRead(); // Keeps the memory of the key filters allocated.
        try {
            synchronized (table) {
                for (int offset = startOffset; offset < startOffset + byteCount; offset = chunkOffsets[chunkLength]) {
                    readChunk(shard, bytes, offset, startOffset + byteCount);
                    applyChunk(shard, table, bytes, isInRing);
                }
                table.lease = lease;
                finishChanges(table);
            }
        } finally {
            read.unlock();
        }
        if (isInRing) ring.finishRecord();
        while (ring.getLiveBytes() > maxLiveBytes || ring.getLiveCount() > maxLiveBytes / MIN_BYTES_PER_LIVE_ROW)
            displaceOldestCommit();
        queue.reserveCapacity(ring.getLiveBytes(), ring.getLiveCount());
        queue.recordAppliedBytes(byteCount);
    }

    /** Afterwards the queue has the net effect of every write. */
    void promoteAllRows() {
        while (ring.getLiveCount() > 0) promoteOldestCommit();
        bypass.startRange();
        queue.reserveCapacity(0, 0);
        bufferedPuts.forgetWrittenPuts(queue.getFirstReadablePosition(), queue.indexNewMutations());
    }

    /** Reads the first mutations from {@code startOffset} to {@code endOffset} into the chunk. */
    private void readChunk(int shard, byte[] bytes, int startOffset, int endOffset) {
        int count = 0;
        int deleteCount = 0;
        int offset = startOffset;
        for (; count < MAX_CHUNK_LENGTH && offset < endOffset; count++) {
            int keyOffset = MutationReader.getKeyOffsetAt(offset);
            long hash = Hashes.hashKey(shard, bytes, keyOffset, MutationReader.getKeyLengthAt(bytes, offset));
            chunkOffsets[count] = offset;
            chunkHashes[count] = hash;
            chunkTags[count] = YoungTable.computeTag(hash, bytes[keyOffset]);
            if (MutationReader.isDeleteAt(bytes, offset)) deleteIndexes[deleteCount++] = count;
            offset += MutationReader.getLengthAt(bytes, offset);
        }
        chunkOffsets[count] = offset;
        chunkLength = count;
        chunkDeleteCount = deleteCount;
    }

    private void applyChunk(int shard, YoungTable table, byte[] bytes, boolean isInRing) {
        if (bypass.isActive()) {
            for (int i = 0; i < chunkLength; i++) bufferMutation(shard, bytes, i);
            return;
        }
        int probeCount = 0;
        for (int i = 0; i < chunkLength; i++) {
            probedTags[probeCount] = chunkTags[i];
            probeCount += table.hasFirstKeyByte(chunkTags[i]) ? 1 : 0;
        }
        Prefetches.consumeSum(table.prefetchSlots(probedTags, probeCount)
                + prefetchFilters()
                + table.prefetchKeys(probedTags, probeCount));
        for (int i = 0; i < chunkLength; i++) applyMutation(shard, table, bytes, i, isInRing);
    }

    private int prefetchFilters() {
        int sum = 0;
        for (int i = 0; i < chunkDeleteCount; i++) {
            long hash = chunkHashes[deleteIndexes[i]];
            sum += bufferedPuts.prefetchKey(hash)
                    + getStoredKeys(deleteIndexes[i]).prefetchKey(hash);
        }
        return sum;
    }

    private void applyMutation(int shard, YoungTable table, byte[] bytes, int chunkIndex, boolean isInRing) {
        int offset = chunkOffsets[chunkIndex];
        int keyOffset = MutationReader.getKeyOffsetAt(offset);
        boolean isOfArchivedTable = ArchivedKeys.isArchived(bytes[keyOffset]);
        boolean isArchivedPut =
                isOfArchivedTable && MutationReader.getExpiryAt(bytes, offset) != Mutations.NEVER_EXPIRES;
        if (isArchivedPut && !table.hasFirstKeyByte(chunkTags[chunkIndex])) {
            bufferMutation(shard, bytes, chunkIndex);
            return;
        }
        int slot =
                table.findSlot(chunkTags[chunkIndex], bytes, keyOffset, MutationReader.getKeyLengthAt(bytes, offset));
        int replacedOffset = table.getOffset(slot);
        if (replacedOffset != 0) ring.removeLivePut(replacedOffset);

        boolean isBuffered;
        if (MutationReader.isDeleteAt(bytes, offset)) {
            long hash = chunkHashes[chunkIndex];
            isBuffered = isOfArchivedTable
                    || bufferedPuts.mayContain(hash)
                    || getStoredKeys(chunkIndex).mayContain(hash);
        } else if (isArchivedPut) {
            isBuffered = true;
        } else {
            bypass.recordPut();
            if (isInRing && (replacedOffset != 0 || !table.isFull())) {
                table.setPut(
                        slot,
                        chunkTags[chunkIndex],
                        ring.addLivePut(bytes, offset, chunkOffsets[chunkIndex + 1] - offset));
                return;
            }
            bypass.recordDisplacedPuts(1);
            isBuffered = true;
        }
        if (replacedOffset != 0) table.removePut(slot);
        if (isBuffered) bufferMutation(shard, bytes, chunkIndex);
    }

    private void displaceOldestCommit() {
        int liveCount = ring.getLiveCount();
        promoteOldestCommit();
        bypass.recordDisplacedPuts(liveCount - ring.getLiveCount());
    }

    private void promoteOldestCommit() {
        if (ring.mayOldestRecordBeLive()) {
            int shard = ring.getOldestShard();
            YoungTable table = requireNonNull(findTable(shard));
            int endOffset = ring.getOldestEndOffset();
            synchronized (table) {
                for (int offset = ring.getOldestStartOffset(); offset < endOffset; offset = chunkOffsets[chunkLength]) {
                    readChunk(shard, ring.getBytes(), offset, endOffset);
                    promoteChunk(shard, table);
                }
                finishChanges(table);
            }
        }
        ring.removeOldestRecord();
    }

    private void promoteChunk(int shard, YoungTable table) {
        Prefetches.consumeSum(table.prefetchSlots(chunkTags, chunkLength));
        for (int i = 0; i < chunkLength; i++) {
            int slot = table.findSlotOfPut(chunkTags[i], chunkOffsets[i]);
            if (slot == YoungTable.NONE) continue;
            table.removePut(slot);
            ring.removeLivePut(chunkOffsets[i]);
            bufferMutation(shard, ring.getBytes(), i);
        }
    }

    private void bufferMutation(int shard, byte[] bytes, int chunkIndex) {
        int offset = chunkOffsets[chunkIndex];
        if (!MutationReader.isDeleteAt(bytes, offset)
                && !ArchivedKeys.isArchived(bytes[MutationReader.getKeyOffsetAt(offset)])) {
            bufferedPuts.addKey(chunkHashes[chunkIndex]);
        }
        queue.appendMutation(shard, bytes, offset, chunkOffsets[chunkIndex + 1] - offset, chunkHashes[chunkIndex]);
    }

    private void finishChanges(YoungTable table) {
        table.shrinkIfSparse();
        table.endPosition = queue.indexNewMutations();
    }

    private StoredKeyFilter getStoredKeys(int chunkIndex) {
        return storedKeysByFirstByte[YoungTable.getFirstKeyByte(chunkTags[chunkIndex])];
    }
}
