package io.fenceq.store.raft.state;

import io.fenceq.store.ArchivedKeys;
import io.fenceq.store.LeaseRules;
import io.fenceq.store.MutationReader;
import io.fenceq.store.Mutations;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/**
 * The recent mutations of a group, in apply order, with a hash index from each key to its versions. It consists of a few
 * reused primitive arrays, so the garbage collector has nothing to trace or copy.
 *
 * <p>The apply thread appends, and other threads read without locks. A mutation has an index within this buffer, and a
 * position among all mutations since the state was opened. A reader passes a limit that the apply thread has published,
 * and sees exactly the mutations whose index is below it.
 */
final class MutationBuffer {
    static final int NONE = -1;
    /** The number of independent loads that are issued together, so that their cache misses overlap. */
    static final int PREFETCH_COUNT = 32;

    private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(long[].class);
    private static final int MAX_CHAIN_COUNT = 1 << 16;
    private static final int EXPECTED_MUTATION_BYTES = 64;
    private static final int EXPECTED_KEY_END_BYTES = 18;
    private static final int MUTATIONS_PER_CHAIN = 8;

    // The fields of one mutation in `fields`.
    private static final int OFFSET = 0;
    /** The key's previous mutation or, for its first one, {@code ~(index + 1)} of the next older key in its chain. */
    private static final int PREVIOUS_VERSION = 1;

    private static final int NEXT_VERSION = 2;
    private static final int SHARD_AND_FIRST_KEY_BYTE = 3;
    private static final int FIELD_COUNT = 4;

    private final byte[] bytes;
    private final int[] fields;
    /** Open addressing, at most half full. A slot is 0, or the key's hash (high half) and its last index + 1. */
    private final long[] slots;
    /** For each chain of scanned keys, the index + 1 of the newest key's first mutation. Prefixes may share a chain. */
    private final AtomicIntegerArray chainHeads;

    private ScanIndex scanIndex = new ScanIndex(this);
    private long firstPosition;
    private int byteCount;
    private int mutationCount;
    private int indexedCount;

    MutationBuffer(int byteCapacity) {
        this(byteCapacity, byteCapacity / EXPECTED_MUTATION_BYTES);
    }

    private MutationBuffer(int byteCapacity, int mutationCapacity) {
        bytes = new byte[byteCapacity];
        fields = new int[FIELD_COUNT * mutationCapacity];
        slots = new long[2 * mutationCapacity];
        chainHeads = new AtomicIntegerArray(
                Math.min(MAX_CHAIN_COUNT, Integer.highestOneBit(Math.max(1, mutationCapacity / MUTATIONS_PER_CHAIN))));
    }

    /** Returns a buffer with the puts at {@code offsets} of {@code source}, which is visible at every position. */
    static MutationBuffer copyPuts(int shard, byte[] source, int[] offsets) {
        int[] distinctOffsets = Arrays.stream(offsets).sorted().distinct().toArray();
        int byteCount = 0;
        for (int offset : distinctOffsets) byteCount += MutationReader.getLengthAt(source, offset);
        MutationBuffer copy = new MutationBuffer(byteCount, distinctOffsets.length);
        copy.firstPosition = -distinctOffsets.length;
        for (int offset : distinctOffsets) {
            long keyHash = Hashes.hashKey(
                    shard,
                    source,
                    MutationReader.getKeyOffsetAt(offset),
                    MutationReader.getKeyLengthAt(source, offset));
            copy.appendMutation(shard, source, offset, MutationReader.getLengthAt(source, offset), keyHash);
        }
        copy.indexNewMutations();
        return copy;
    }

    /** Returns an empty buffer of {@code byteCapacity}: this one unless it has grown. No reader may still use it. */
    MutationBuffer recycle(int byteCapacity) {
        if (bytes.length != byteCapacity || getMutationCapacity() != byteCapacity / EXPECTED_MUTATION_BYTES) {
            return new MutationBuffer(byteCapacity);
        }
        Arrays.fill(slots, 0);
        for (int chain = 0; chain < chainHeads.length(); chain++) chainHeads.setPlain(chain, 0);
        scanIndex = new ScanIndex(this);
        byteCount = 0;
        mutationCount = 0;
        indexedCount = 0;
        return this;
    }

    void setFirstPosition(long position) {
        firstPosition = position;
    }

    long getFirstPosition() {
        return firstPosition;
    }

    long getEndPosition() {
        return firstPosition + mutationCount;
    }

    int getMutationCount() {
        return mutationCount;
    }

    /**
     * Returns the share of the capacity that remains after the reserved part. The buffer is full if it is not positive. That
     * leaves 1/8 of the capacity for the last log entry, because a buffer can end only between entries.
     */
    double getFreeFraction(int reservedBytes, int reservedCount) {
        return 1
                - Math.max(
                        (byteCount + reservedBytes) / (bytes.length / 8.0 * 7),
                        (mutationCount + reservedCount) / (getMutationCapacity() / 8.0 * 7));
    }

    /** Returns this buffer if a mutation of {@code length} bytes fits, and otherwise a larger copy. */
    MutationBuffer ensureCapacity(int length) {
        return length <= bytes.length - byteCount && mutationCount < getMutationCapacity() ? this : copyLarger(length);
    }

    /** Appends a mutation, for which {@link #ensureCapacity} has returned this buffer. */
    void appendMutation(int shard, byte[] source, int offset, int length, long keyHash) {
        System.arraycopy(source, offset, bytes, byteCount, length);
        int index = mutationCount++;
        fields[FIELD_COUNT * index + OFFSET] = byteCount;
        fields[FIELD_COUNT * index + PREVIOUS_VERSION] = (int) keyHash;
        fields[FIELD_COUNT * index + NEXT_VERSION] = NONE;
        fields[FIELD_COUNT * index + SHARD_AND_FIRST_KEY_BYTE] =
                shard << 8 | Byte.toUnsignedInt(source[MutationReader.getKeyOffsetAt(offset)]);
        byteCount += length;
    }

    /** Adds the appended mutations to the hash index, which must precede the publication of their positions. */
    void indexNewMutations() {
        while (indexedCount < mutationCount) indexChunk(Math.min(mutationCount, indexedCount + PREFETCH_COUNT));
    }

    /** Loads the mutations {@code indexes[start]} to {@code indexes[end - 1]} into the CPU cache. */
    void prefetchMutations(int[] indexes, int start, int end) {
        int sum = 0;
        for (int i = start; i < end; i++) {
            int offset = getOffset(indexes[i]);
            sum += bytes[offset] + bytes[Math.min(offset + EXPECTED_MUTATION_BYTES, bytes.length - 1)];
        }
        Prefetches.consumeSum(sum);
    }

    /** Loads the hash slots of {@code keyHashes[start]} to {@code keyHashes[end - 1]} into the CPU cache. See {@link Prefetches}. */
    int prefetchSlots(long[] keyHashes, int start, int end) {
        int sum = 0;
        for (int i = start; i < end; i++) sum += (int) slots[getFirstSlot((int) keyHashes[i])];
        return sum;
    }

    /** Returns false if no mutation has a key with {@code keyHash}. It reads only the hash slots. */
    boolean mayContain(long keyHash) {
        for (int slot = getFirstSlot((int) keyHash); ; slot = getNextSlot(slot)) {
            long content = (long) SLOT.getAcquire(slots, slot);
            if (content == 0) return false;
            if ((int) (content >>> 32) == (int) keyHash) return true;
        }
    }

    long hashKey(int index) {
        return Hashes.hashKey(getShard(index), bytes, getKeyOffset(index), getKeyLength(index));
    }

    /** Converts a published end position into a limit. A position after this buffer's end includes all of it. */
    int getLimit(long endPosition) {
        // mutationCount only grows, and reached endPosition or its final value before endPosition was published.
        return (int) Math.max(0, Math.min(endPosition - firstPosition, mutationCount));
    }

    /** Returns the index of the key's last mutation below {@code limit}, or {@link #NONE}. */
    int findMutation(long keyHash, int shard, byte[] key, int keyOffset, int keyLength, int limit) {
        if (limit == 0) return NONE;
        int hash = (int) keyHash;
        for (int slot = getFirstSlot(hash); ; slot = getNextSlot(slot)) {
            long content = (long) SLOT.getAcquire(slots, slot);
            if (content == 0) return NONE;
            if (isMatch(content, hash, shard, key, keyOffset, keyLength)) {
                int index = (int) content - 1;
                while (index >= limit) index = Math.max(NONE, fields[FIELD_COUNT * index + PREVIOUS_VERSION]);
                return index;
            }
        }
    }

    /** Returns the value that a mutation leaves, or null for a delete or an expired put. */
    byte @Nullable [] getValue(int index, long shardTimeMillis) {
        if (isDelete(index)) return null;
        MutationReader put = readMutation(index);
        if (LeaseRules.isExpired(put.getExpiresAtMillis(), shardTimeMillis)) return null;
        return Arrays.copyOfRange(bytes, put.getValueOffset(), put.getValueOffset() + put.getValueLength());
    }

    MutationReader readMutation(int index) {
        MutationReader reader = new MutationReader(bytes, getOffset(index), bytes.length - getOffset(index));
        reader.readNext();
        return reader;
    }

    /** Returns whether no later mutation below {@code limit} has the same key. */
    boolean isLastVersion(int index, int limit) {
        // The apply thread may be setting this field, but only from NONE to an index that is not below the limit.
        int next = fields[FIELD_COUNT * index + NEXT_VERSION];
        return next == NONE || next >= limit;
    }

    /** Returns the first mutation of the newest key in the chain that holds the keys of {@code prefix}, or NONE. */
    int getNewestScannedKey(int prefix) {
        return chainHeads.getAcquire(getChain(prefix)) - 1;
    }

    /** Returns the next element of the chain that holds {@code index}, or NONE. */
    int getOlderScannedKey(int index) {
        return ~fields[FIELD_COUNT * index + PREVIOUS_VERSION] - 1;
    }

    boolean isDelete(int index) {
        return MutationReader.isDeleteAt(bytes, getOffset(index));
    }

    /** Returns whether the mutation at {@code index} is a put that belongs in the archive. */
    boolean isArchivedPut(int index) {
        return ArchivedKeys.isArchived((byte) getPrefix(index))
                && MutationReader.getExpiryAt(bytes, getOffset(index)) != Mutations.NEVER_EXPIRES;
    }

    RowFamily getFamily(int index) {
        return RowFamily.forFirstKeyByte((byte) getPrefix(index));
    }

    int getShard(int index) {
        return getPrefix(index) >>> 8;
    }

    /** Returns {@code shard << 8 | firstKeyByte}, which orders like the first bytes of the stored key. */
    int getPrefix(int index) {
        return fields[FIELD_COUNT * index + SHARD_AND_FIRST_KEY_BYTE];
    }

    /** Returns the array that key and value offsets refer to. */
    byte[] getBytes() {
        return bytes;
    }

    int getKeyOffset(int index) {
        return MutationReader.getKeyOffsetAt(getOffset(index));
    }

    int getKeyLength(int index) {
        return MutationReader.getKeyLengthAt(bytes, getOffset(index));
    }

    int compareKey(int index, byte[] key, int keyOffset, int keyLength) {
        int offset = getKeyOffset(index);
        return Arrays.compareUnsigned(
                bytes, offset, offset + getKeyLength(index), key, keyOffset, keyOffset + keyLength);
    }

    ScanIndex getScanIndex() {
        return scanIndex;
    }

    private MutationBuffer copyLarger(int addedBytes) {
        MutationBuffer copy = new MutationBuffer(
                growCapacity(bytes.length, Math.addExact(byteCount, addedBytes)),
                growCapacity(getMutationCapacity(), mutationCount + 1));
        copy.firstPosition = firstPosition;
        for (int index = 0; index < mutationCount; index++) {
            int endOffset = index + 1 < mutationCount ? getOffset(index + 1) : byteCount;
            copy.appendMutation(getShard(index), bytes, getOffset(index), endOffset - getOffset(index), hashKey(index));
        }
        copy.indexNewMutations();
        return copy;
    }

    /** Until a mutation is indexed, its PREVIOUS_VERSION field holds the hash of its key. */
    private int getUnindexedHash(int index) {
        return fields[FIELD_COUNT * index + PREVIOUS_VERSION];
    }

    private void indexChunk(int end) {
        int sum = 0;
        for (int index = indexedCount; index < end; index++) sum += (int) slots[getFirstSlot(getUnindexedHash(index))];
        for (int index = indexedCount; index < end; index++) {
            int hash = getUnindexedHash(index);
            long content = slots[getFirstSlot(hash)];
            // A branch would be mispredicted for every other mutation, which discards the loads in progress.
            int matchMask = (int) ((((content >>> 32) ^ Integer.toUnsignedLong(hash)) - 1) >> 63);
            int offset = getOffset(Math.max(0, (int) content - 1) & matchMask);
            sum += bytes[offset] + bytes[Math.min(offset + EXPECTED_KEY_END_BYTES, bytes.length - 1)];
        }
        Prefetches.consumeSum(sum);
        for (int index = indexedCount; index < end; index++) indexMutation(index);
        indexedCount = end;
    }

    private void indexMutation(int index) {
        int hash = getUnindexedHash(index);
        int shard = getShard(index);
        int keyOffset = getKeyOffset(index);
        int keyLength = getKeyLength(index);
        int slot = getFirstSlot(hash);
        while (slots[slot] != 0 && !isMatch(slots[slot], hash, shard, bytes, keyOffset, keyLength))
            slot = getNextSlot(slot);

        int previous = (int) slots[slot] - 1;
        fields[FIELD_COUNT * index + PREVIOUS_VERSION] = previous;
        if (previous != NONE) {
            fields[FIELD_COUNT * previous + NEXT_VERSION] = index;
        } else if (getFamily(index) == RowFamily.SCANNED) {
            int chain = getChain(getPrefix(index));
            fields[FIELD_COUNT * index + PREVIOUS_VERSION] = ~chainHeads.getPlain(chain);
            chainHeads.setRelease(chain, index + 1);
        }
        SLOT.setRelease(slots, slot, (long) hash << 32 | (index + 1));
    }

    private boolean isMatch(long slotContent, int hash, int shard, byte[] key, int keyOffset, int keyLength) {
        int index = (int) slotContent - 1;
        return (int) (slotContent >>> 32) == hash
                && getShard(index) == shard
                && getKeyLength(index) == keyLength
                && Keys.areEqual(bytes, getKeyOffset(index), key, keyOffset, keyLength);
    }

    /** Up to 2,048 shards have their own chain for each first key byte below 32. */
    private int getChain(int prefix) {
        return (32 * (prefix >>> 8) + (prefix & 0xff)) & (chainHeads.length() - 1);
    }

    private int getFirstSlot(int hash) {
        return (int) ((Integer.toUnsignedLong(hash) * slots.length) >>> 32);
    }

    private int getNextSlot(int slot) {
        return slot + 1 == slots.length ? 0 : slot + 1;
    }

    private int getOffset(int index) {
        return fields[FIELD_COUNT * index + OFFSET];
    }

    private int getMutationCapacity() {
        return fields.length / FIELD_COUNT;
    }

    private static int growCapacity(int capacity, int required) {
        return required <= capacity ? capacity : Math.addExact(required, capacity / 4);
    }
}
