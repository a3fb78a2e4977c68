package io.fenceq.core.shard.catalog;

import static io.fenceq.core.common.Context.MILLISECOND;

import com.google.protobuf.ByteString;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.BucketRecord;
import io.fenceq.core.ratelimit.TokenBucket;
import io.fenceq.core.shard.storage.ShardStorage;

/** The token bucket of a rate limit. It expires once it equals a new bucket. */
final class BucketRow extends LimitRow {
    final TokenBucket bucket = new TokenBucket();

    BucketRow(ShardStorage storage, ByteString key) {
        super(storage, key);
    }

    @Override
    void decodeRecord(byte[] value) {
        bucket.decode(RowValues.parseValue(BucketRecord.parser(), value));
    }

    @Override
    BucketRecord encodeRecord() {
        return bucket.encode();
    }

    @Override
    long getExpiryMillis() {
        return bucket.getIdleNanos() / MILLISECOND + 1;
    }
}
