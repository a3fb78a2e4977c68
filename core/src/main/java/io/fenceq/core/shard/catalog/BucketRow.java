package io.fenceq.core.shard.catalog;

import static io.fenceq.core.common.Context.MILLISECOND;

import com.google.protobuf.ByteString;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.BucketRecord;
import io.fenceq.core.ratelimit.TokenBucket;
import io.fenceq.core.shard.storage.Row;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.store.Mutations;

/** The token bucket of a rate limit. The row expires once it equals a new bucket, so a removed limit leaves nothing. */
final class BucketRow extends Row {
    private static final int OVERHEAD_BYTES = 600;
    private static final int HEAP_BYTES_PER_ENCODED_BYTE = 6;

    final TokenBucket bucket = new TokenBucket();

    private int encodedBytes;

    BucketRow(ShardStorage storage, ByteString key) {
        super(storage, key);
    }

    @Override
    public void decode(byte[] value) {
        bucket.decode(RowValues.parseValue(BucketRecord.parser(), value));
        encodedBytes = value.length;
    }

    @Override
    public void encodeChanges(Mutations.Builder mutations) {
        byte[] value = bucket.encode().toByteArray();
        mutations.put(getKey().toByteArray(), value, bucket.getIdleNanos() / MILLISECOND + 1);
        encodedBytes = value.length;
    }

    @Override
    public int countVariableBytes() {
        return encodedBytes;
    }

    @Override
    public int estimateBytes() {
        return OVERHEAD_BYTES + HEAP_BYTES_PER_ENCODED_BYTE * encodedBytes;
    }
}
