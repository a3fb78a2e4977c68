package io.fenceq.store;

import java.util.List;

/**
 * A read of one consistent view of one shard, which includes every commit up to {@code minSequence}, a sequence that
 * the store has confirmed. The result is {@link ReadResult.Fenced} if the stored tenureEpoch is higher than {@code
 * tenureEpoch}. Expired rows are absent.
 */
@SuppressWarnings("ArrayRecordComponent") // Keys are passed without copying, and operations are never compared.
public sealed interface ReadOperation {
    /** The only {@code tenureEpoch} that can read a sealed slot, whose rows may be outdated. No lease has it. */
    long INSPECTION_EPOCH = Long.MAX_VALUE - 1;

    int shard();

    long tenureEpoch();

    long minSequence();

    default ReadOperation withSlot(int slot) {
        return this instanceof Scan scan
                ? new Scan(slot, tenureEpoch(), minSequence(), scan.fromKey, scan.toKey, scan.maxRows, scan.maxBytes)
                : new Get(slot, tenureEpoch(), minSequence(), ((Get) this).keys);
    }

    record Get(int shard, long tenureEpoch, long minSequence, List<byte[]> keys) implements ReadOperation {}

    /**
     * Reads the first rows with {@code fromKey <= key < toKey}. Stops after {@code maxRows} rows, or after the row with
     * which the keys and values reach {@code maxBytes}.
     */
    record Scan(int shard, long tenureEpoch, long minSequence, byte[] fromKey, byte[] toKey, int maxRows, int maxBytes)
            implements ReadOperation {}
}
