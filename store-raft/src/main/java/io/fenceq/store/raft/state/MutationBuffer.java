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
    private static final int INDEX_CHUNK_LENGTH = 128;
    private static final int MIN_MUTATION_BYTES = 3;

    /** Twice the size of a mutation's fields, hash and slots. */
    private static final int EXPECTED_MUTATION_BYTES = 88;

    private static final int EXPECTED_KEY_END_BYTES = 18;
    private static final int MUTATIONS_PER_CHAIN = 8;

    // The fields of one mutation in `fields`.
    private static final int OFFSET = 0;
    /** The key's previous mutation or, for its first one, {@code ~(index + 1)} of the next older key in its chain. */
    private static final int PREVIOUS_VERSION = 1;

    private static final int NEXT_VERSION = 2;
    private static final int FLAGS_AND_PREFIX = 3;
    private static final int KEY_HEAD = 4;
    private static final int FIELD_COUNT = 5;

    private static final int DELETE_FLAG = 1 << 24;
    private static final int ARCHIVED_PUT_FLAG = 1 << 25;

    private final byte[] bytes;
    private final int[] fields;
    private final long[] keyHashes;
    /** Open addressing, at most half full. A slot is 0, or the key's hash (high half) and its last index + 1. */
    private final long[] slots;
    /** For each chain of scanned keys, the index + 1 of the newest key's first mutation. Prefixes may share a chain. */
    private final AtomicIntegerArray chainHeads;

    private final int[] chunkOffsets = new int[INDEX_CHUNK_LENGTH];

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
        keyHashes = new long[mutationCapacity];
        slots = new long[2 * mutationCapacity];
        chainHeads = new AtomicIntegerArray(
                Math.min(MAX_CHAIN_COUNT, Integer.highestOneBit(Math.max(1, mutationCapacity / MUTATIONS_PER_CHAIN))));
    }

    /** Returns an empty buffer of {@code byteCapacity}: this one unless it has grown. No reader may still use it. */
    MutationBuffer recycle(int byteCapacity) {
        if (bytes.length != byteCapacity || getMutationCapacity() != byteCapacity / EXPECTED_MUTATION_BYTES) {
            return new MutationBuffer(byteCapacity);
        }
        Arrays.fill(slots, 0);
        for (int chain = 0; chain < chainHeads.length(); chain++) chainHeads.setPlain(chain, 0);
        scanIndex = new ScanIndex(this);
        firstPosition = 0;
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
     * Returns the share of the capacity that remains. The buffer is full if it is not positive. That leaves 1/8 of the capacity
     * for the last log entry, because a buffer can end only between entries.
     */
    double getFreeFraction() {
        return 1 - Math.max(byteCount / (bytes.length / 8.0 * 7), mutationCount / (getMutationCapacity() / 8.0 * 7));
    }

    /** Returns this buffer if {@code mutations} fit, and otherwise a larger copy. */
    MutationBuffer ensureCapacity(Mutations mutations) {
        int requiredBytes = Math.addExact(byteCount, mutations.getByteCount());
        int maxCount = mutationCount + mutations.getByteCount() / MIN_MUTATION_BYTES;
        if (requiredBytes <= bytes.length && maxCount <= getMutationCapacity()) return this;
        int requiredCount = mutationCount;
        for (MutationReader reader = mutations.createReader(); reader.readNext(); ) requiredCount++;
        if (requiredBytes <= bytes.length && requiredCount <= getMutationCapacity()) return this;

        var copy = new MutationBuffer(
                growCapacity(bytes.length, requiredBytes), growCapacity(getMutationCapacity(), requiredCount));
        copy.firstPosition = firstPosition;
        for (int index = 0; index < mutationCount; index++) {
            int length = MutationReader.getLengthAt(bytes, getOffset(index));
            copy.appendMutations(getShard(index), new Mutations(bytes, getOffset(index), length));
        }
        copy.indexMutations();
        return copy;
    }

    /**
     * Appends {@code mutations}, for which {@link #ensureCapacity} has returned this buffer. No limit may include them before
     * {@link #indexMutations}.
     */
    void appendMutations(int shard, Mutations mutations) {
        // The source is in the CPU cache afterwards, whereas the stores of the copy are still waiting for memory.
        mutations.copyTo(bytes, byteCount);
        byte[] source = mutations.getArray();
        int endOffset = mutations.getOffset() + mutations.getByteCount();
        for (int offset = mutations.getOffset(); offset < endOffset; ) offset += addMutation(shard, source, offset);
        while (mutationCount - indexedCount >= INDEX_CHUNK_LENGTH) indexChunk(indexedCount + INDEX_CHUNK_LENGTH);
    }

    /** Makes all appended mutations searchable. The cache misses of many small commits overlap in one call. */
    void indexMutations() {
        indexChunk(mutationCount);
    }

    /** Loads the hash slots of {@code hashes[start]} to {@code hashes[end - 1]} into the CPU cache. See {@link Prefetches}. */
    int prefetchSlots(long[] hashes, int start, int end) {
        int sum = 0;
        for (int i = start; i < end; i++) sum += (int) slots[getFirstSlot((int) hashes[i])];
        return sum;
    }

    /**
     * After {@link #prefetchSlots}, loads the fields and keys of the mutations that probably have these hashes into the CPU cache.
     * It overwrites {@code end - start} elements of {@code scratch}.
     */
    int prefetchMatches(long[] hashes, int start, int end, int[] scratch) {
        int count = 0;
        for (int i = start; i < end; i++) {
            scratch[count] = findProbableMutation(hashes[i]);
            count += ~scratch[count] >>> 31;
        }
        return prefetchMutations(scratch, count);
    }

    /** Loads the fields and keys of the mutations at the first {@code count} of {@code indexes}, which it overwrites. */
    int prefetchMutations(int[] indexes, int count) {
        // Each loop has one independent load per iteration, so that many are in progress at a time.
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += getPrefix(indexes[i]);
            indexes[i] = getOffset(indexes[i]);
        }
        for (int i = 0; i < count; i++)
            sum += bytes[indexes[i]] + bytes[Math.min(indexes[i] + EXPECTED_KEY_END_BYTES, bytes.length - 1)];
        return sum;
    }

    /** Returns the last mutation of a key that has the low half of {@code keyHash}, or {@link #NONE}. It reads only hash slots. */
    @SuppressWarnings("ShortCircuitBoolean") // Either condition alone is unpredictable, and their union is mostly true.
    int findProbableMutation(long keyHash) {
        for (int slot = getFirstSlot((int) keyHash); ; slot = getNextSlot(slot)) {
            long content = (long) SLOT.getAcquire(slots, slot);
            if (content == 0 | (int) (content >>> 32) == (int) keyHash) return (int) content - 1;
        }
    }

    /** Returns the {@link Hashes#hashKey} of the mutation's key. */
    long getKeyHash(int index) {
        return keyHashes[index];
    }

    /** Returns the four bytes of the key after its first, in the order of the keys as an unsigned number, and padded with zeros. */
    int getKeyHead(int index) {
        return fields[FIELD_COUNT * index + KEY_HEAD];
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
        return (fields[FIELD_COUNT * index + FLAGS_AND_PREFIX] & DELETE_FLAG) != 0;
    }

    /** Returns whether the mutation at {@code index} is a put that belongs in the archive. */
    boolean isArchivedPut(int index) {
        return (fields[FIELD_COUNT * index + FLAGS_AND_PREFIX] & ARCHIVED_PUT_FLAG) != 0;
    }

    RowFamily getFamily(int index) {
        return RowFamily.forFirstKeyByte((byte) getPrefix(index));
    }

    int getShard(int index) {
        return getPrefix(index) >>> 8;
    }

    /** Returns {@code shard << 8 | firstKeyByte}, which orders like the first bytes of the stored key. */
    int getPrefix(int index) {
        return fields[FIELD_COUNT * index + FLAGS_AND_PREFIX] & (DELETE_FLAG - 1);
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

    /** Records the mutation at {@code offset} of {@code source} as the next one in {@link #bytes}, and returns its length. */
    private int addMutation(int shard, byte[] source, int offset) {
        int keyOffset = MutationReader.getKeyOffsetAt(offset);
        int keyLength = MutationReader.getKeyLengthAt(source, offset);
        int flags = MutationReader.isDeleteAt(source, offset) ? DELETE_FLAG : 0;
        if (ArchivedKeys.isArchived(source[keyOffset])
                && MutationReader.getExpiryAt(source, offset) != Mutations.NEVER_EXPIRES) flags = ARCHIVED_PUT_FLAG;
        int index = mutationCount++;
        keyHashes[index] = Hashes.hashKey(shard, source, keyOffset, keyLength);
        fields[FIELD_COUNT * index + OFFSET] = byteCount;
        fields[FIELD_COUNT * index + NEXT_VERSION] = NONE;
        fields[FIELD_COUNT * index + FLAGS_AND_PREFIX] = flags | shard << 8 | Byte.toUnsignedInt(source[keyOffset]);
        fields[FIELD_COUNT * index + KEY_HEAD] = Keys.readPaddedInt(source, keyOffset + 1, keyLength - 1);
        int length = MutationReader.getLengthAt(source, offset);
        byteCount += length;
        return length;
    }

    private void indexChunk(int end) {
        int start = indexedCount;
        int sum = prefetchSlots(keyHashes, start, end);
        for (int index = start; index < end; index++) sum += chainHeads.getPlain(getChain(getPrefix(index)));
        Prefetches.consumeSum(sum + prefetchMatches(keyHashes, start, end, chunkOffsets));
        for (int index = start; index < end; index++) indexMutation(index);
        indexedCount = end;
    }

    private void indexMutation(int index) {
        int hash = (int) keyHashes[index];
        int slot = getFirstSlot(hash);
        while (slots[slot] != 0 && !((int) (slots[slot] >>> 32) == hash && hasSameKey(slots[slot], index)))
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

    private boolean hasSameKey(long slotContent, int index) {
        return isMatch(
                slotContent, (int) keyHashes[index], getShard(index), bytes, getKeyOffset(index), getKeyLength(index));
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
