package io.fenceq.core.shard.storage;

import com.google.protobuf.ByteString;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.format.RowKeys;

/** The row of a task or an ordering key. Its key is a table byte and a digest, by which a {@link RowTable} finds it. */
public abstract class DigestRow extends Row {
    public final RowDigest digest;

    // A copy of the digest, so that a look-up need not wait for a further object.
    final long digestHigh;
    final long digestLow;

    protected DigestRow(ShardStorage storage, RowDigest digest) {
        super(storage, ByteString.EMPTY);
        this.digest = digest;
        digestHigh = digest.high();
        digestLow = digest.low();
    }

    protected abstract byte getTable();

    /** The row is loaded. */
    public abstract boolean exists();

    final boolean hasDigest(RowDigest other) {
        return digestLow == other.low() && digestHigh == other.high();
    }

    @Override
    public int preloadMemory() {
        return super.preloadMemory() + storage.rows.preloadSlot(this);
    }

    /** Like {@link #preloadMemory}, for a change of the row. That reads the digest, but not the slot of the {@link RowTable}. */
    public final int preloadWithDigest() {
        return super.preloadMemory() + (int) digest.low();
    }

    @Override
    protected final void onAbsent() {
        storage.filters.recordAbsentRow(digest);
    }

    @Override
    public final ByteString getKey() {
        return digest.toRowKey(getTable());
    }

    @Override
    protected final byte[] encodeKey() {
        return RowKeys.forPair(getTable(), digestHigh, digestLow);
    }
}
