package io.fenceq.core.shard.catalog;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.fenceq.core.shard.storage.Row;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.store.Mutations;

/** The state of a limit. The row expires while the limit is unused, so a removed limit leaves nothing. */
abstract class LimitRow extends Row {
    private static final int OVERHEAD_BYTES = 600;
    private static final int HEAP_BYTES_PER_ENCODED_BYTE = 6;

    private int encodedBytes;

    LimitRow(ShardStorage storage, ByteString key) {
        super(storage, key);
    }

    abstract void decodeRecord(byte[] value);

    abstract Message encodeRecord();

    abstract long getExpiryMillis();

    @Override
    public final void decode(byte[] value) {
        decodeRecord(value);
        encodedBytes = value.length;
    }

    @Override
    public final void encodeChanges(Mutations.Builder mutations) {
        byte[] value = encodeRecord().toByteArray();
        mutations.put(getKey().toByteArray(), value, getExpiryMillis());
        encodedBytes = value.length;
    }

    @Override
    public final int countVariableBytes() {
        return encodedBytes;
    }

    @Override
    public final int estimateBytes() {
        return OVERHEAD_BYTES + HEAP_BYTES_PER_ENCODED_BYTE * encodedBytes;
    }
}
