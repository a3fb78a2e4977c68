package io.fenceq.store.raft.state;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.MutationReader;
import java.util.function.IntConsumer;

/**
 * One shard as of its last write: its lease, a hash index of its {@link YoungRows}, and the position after its buffered
 * mutations. The apply thread changes it, and readers use it, only while they hold its monitor.
 */
final class YoungTable {
    static final int NONE = -1;

    /** Bounds the time of a scan, which passes every slot. */
    private static final int MAX_ROW_COUNT = 1 << 14;

    private static final int MIN_SLOT_COUNT = 8;
    private static final int MIN_SLOTS_PER_ROW = 4;
    private static final int MAX_SLOTS_PER_ROW = 32;
    private static final int TAG_SHIFT = 32;
    private static final int EXPECTED_VALUE_OFFSET = 22;

    /** May also be read without the monitor. */
    volatile LeaseRecord lease;

    long endPosition;

    private final byte[] ring;

    /**
     * Open addressing with linear probing. A slot is 0, or the key's first byte (8 bits) and hash (24 bits), which together
     * are its tag, and the offset of its put in {@link #ring} (32 bits, never 0).
     */
    private long[] slots = new long[MIN_SLOT_COUNT];

    private int rowCount;
    private final char[] rowCountsByFirstKeyByte = new char[1 << Byte.SIZE];

    YoungTable(byte[] ring, LeaseRecord lease) {
        this.ring = ring;
        this.lease = lease;
    }

    static int computeTag(long keyHash, byte firstKeyByte) {
        return firstKeyByte << 24 | ((int) keyHash & 0xff_ffff);
    }

    static int getFirstKeyByte(int tag) {
        return tag >>> 24;
    }

    /** Returns the array that offsets refer to. A live put in it never changes. */
    byte[] getRing() {
        return ring;
    }

    boolean isEmpty() {
        return rowCount == 0;
    }

    /** Returns whether a row has the first key byte of {@code tag}. */
    boolean hasFirstKeyByte(int tag) {
        return rowCountsByFirstKeyByte[getFirstKeyByte(tag)] != 0;
    }

    boolean isFull() {
        return rowCount >= MAX_ROW_COUNT;
    }

    /** Loads the slots of the first {@code count} tags into the CPU cache. See {@link Prefetches}. */
    int prefetchSlots(int[] tags, int count) {
        int sum = 0;
        for (int i = 0; i < count; i++) sum += (int) slots[tags[i] & (slots.length - 1)];
        return sum;
    }

    /** Like {@link #prefetchSlots}, for the keys that those slots refer to. */
    int prefetchKeys(int[] tags, int count) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            long content = slots[tags[i] & (slots.length - 1)];
            // A branch would be mispredicted for every other mutation, which discards the loads in progress.
            int matchMask = (int) ((((content >>> TAG_SHIFT) ^ Integer.toUnsignedLong(tags[i])) - 1) >> 63);
            int offset = (int) content & matchMask;
            sum += ring[offset] + ring[Math.min(offset + EXPECTED_VALUE_OFFSET, ring.length - 1)];
        }
        return sum;
    }

    /** Returns the key's slot, or the empty slot that it would take. The result is valid until the next change. */
    int findSlot(int tag, byte[] key, int keyOffset, int keyLength) {
        int mask = slots.length - 1;
        for (int slot = tag & mask; ; slot = (slot + 1) & mask) {
            long content = slots[slot];
            if (content == 0) return slot;
            int offset = (int) content;
            if ((int) (content >>> TAG_SHIFT) == tag
                    && MutationReader.getKeyLengthAt(ring, offset) == keyLength
                    && Keys.areEqual(ring, MutationReader.getKeyOffsetAt(offset), key, keyOffset, keyLength)) {
                return slot;
            }
        }
    }

    /** Returns the slot of the put at {@code offset}, or {@link #NONE} if a later mutation has replaced it. */
    int findSlotOfPut(int tag, int offset) {
        int mask = slots.length - 1;
        for (int slot = tag & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
            if ((int) slots[slot] == offset) return slot;
        }
        return NONE;
    }

    /** Returns the offset of the put in {@code slot}, or 0 if it is empty. */
    int getOffset(int slot) {
        return (int) slots[slot];
    }

    void setPut(int slot, int tag, int offset) {
        if (slots[slot] == 0) {
            rowCount++;
            rowCountsByFirstKeyByte[getFirstKeyByte(tag)]++;
        }
        slots[slot] = (long) tag << TAG_SHIFT | offset;
        if (rowCount * MIN_SLOTS_PER_ROW > slots.length) resizeSlots(2 * slots.length);
    }

    /** Moves later slots back, so that no probe sequence has a gap. */
    void removePut(int slot) {
        int mask = slots.length - 1;
        int gap = slot;
        rowCountsByFirstKeyByte[getFirstKeyByte((int) (slots[slot] >>> TAG_SHIFT))]--;
        for (int next = (gap + 1) & mask; slots[next] != 0; next = (next + 1) & mask) {
            int firstSlot = (int) (slots[next] >>> TAG_SHIFT) & mask;
            if (((next - firstSlot) & mask) >= ((next - gap) & mask)) {
                slots[gap] = slots[next];
                gap = next;
            }
        }
        slots[gap] = 0;
        rowCount--;
    }

    void shrinkIfSparse() {
        if (slots.length > MIN_SLOT_COUNT && rowCount * MAX_SLOTS_PER_ROW < slots.length)
            resizeSlots(Math.max(MIN_SLOT_COUNT, 2 * MIN_SLOTS_PER_ROW * Integer.highestOneBit(rowCount)));
    }

    /** Passes the offsets of the puts whose unsigned first key byte is from {@code firstByte} to {@code lastByte}. */
    void forEachPut(int firstByte, int lastByte, IntConsumer action) {
        int remainingCount = 0;
        for (int keyByte = firstByte; keyByte <= lastByte; keyByte++)
            remainingCount += rowCountsByFirstKeyByte[keyByte];
        for (int slot = 0; remainingCount > 0; slot++) {
            int keyByte = getFirstKeyByte((int) (slots[slot] >>> TAG_SHIFT));
            if (keyByte < firstByte || keyByte > lastByte || slots[slot] == 0) continue;
            action.accept(getOffset(slot));
            remainingCount--;
        }
    }

    private void resizeSlots(int slotCount) {
        long[] oldSlots = slots;
        slots = new long[slotCount];
        for (long content : oldSlots) {
            if (content == 0) continue;
            int slot = (int) (content >>> TAG_SHIFT) & (slotCount - 1);
            while (slots[slot] != 0) slot = (slot + 1) & (slotCount - 1);
            slots[slot] = content;
        }
    }
}
