package io.fenceq.client.producer;

import io.fenceq.protocol.v1.QueueShards;

/**
 * The hinted first shard and partition count of up to about a million queues, at one word each. A queue is known only by the
 * hash of its name, and may be overwritten: a wrong or missing hint costs an enqueue one hop between brokers.
 */
final class QueueShardTable {
    /** What {@link #findEntry} returns for a queue without a hint. */
    static final long NO_ENTRY = 0;

    private static final int MAX_SLOT_COUNT = 1 << 21;
    private static final int MAX_PROBE_COUNT = 16;
    private static final int FIELD_BITS = 16;
    private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;

    /** Each has the hash, the first shard and the partition count, from the high to the low bits. */
    private long[] entries = new long[MAX_PROBE_COUNT];

    private int entryCount;

    static int getFirstShard(long entry) {
        return (int) entry >>> FIELD_BITS;
    }

    static int getPartitionCount(long entry) {
        return (int) entry & FIELD_MASK;
    }

    long findEntry(String queue) {
        long entry = entries[findSlot(queue.hashCode())];
        return getHash(entry) == queue.hashCode() ? entry : NO_ENTRY;
    }

    void addHint(QueueShards shards) {
        int partitionCount = shards.getPartitionCount();
        if (partitionCount == 0 || ((shards.getFirstShard() | partitionCount) & ~FIELD_MASK) != 0) return;
        if (2 * entryCount >= entries.length && entries.length < MAX_SLOT_COUNT) grow();
        putEntry((long) shards.getQueue().hashCode() << Integer.SIZE
                | (long) shards.getFirstShard() << FIELD_BITS
                | partitionCount);
    }

    private static int getHash(long entry) {
        return (int) (entry >> Integer.SIZE);
    }

    /** Returns the slot with {@code hash}, or else an empty one, or else the one to overwrite. */
    private int findSlot(int hash) {
        int firstSlot = (hash * 0x9e3779b9) >>> Integer.numberOfLeadingZeros(entries.length - 1);
        for (int probe = 0; probe < MAX_PROBE_COUNT; probe++) {
            int slot = (firstSlot + probe) & (entries.length - 1);
            if (entries[slot] == NO_ENTRY || getHash(entries[slot]) == hash) return slot;
        }
        return firstSlot;
    }

    private void putEntry(long entry) {
        int slot = findSlot(getHash(entry));
        if (entries[slot] == NO_ENTRY) entryCount++;
        entries[slot] = entry;
    }

    private void grow() {
        long[] oldEntries = entries;
        entries = new long[2 * oldEntries.length];
        entryCount = 0;
        for (long entry : oldEntries) {
            if (entry != NO_ENTRY) putEntry(entry);
        }
    }
}
