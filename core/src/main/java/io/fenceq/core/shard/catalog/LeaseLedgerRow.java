package io.fenceq.core.shard.catalog;

import com.google.protobuf.ByteString;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.LeaseLedgerRecord;
import io.fenceq.core.ratelimit.LeaseLedger;
import io.fenceq.core.shard.storage.ShardStorage;
import java.time.Duration;

/** The ledger of a limit on leased tasks. One that has expired gets all counts from the shards again. */
final class LeaseLedgerRow extends LimitRow {
    final LeaseLedger ledger = new LeaseLedger();

    LeaseLedgerRow(ShardStorage storage, ByteString key) {
        super(storage, key);
    }

    @Override
    void decodeRecord(byte[] value) {
        ledger.decode(RowValues.parseValue(LeaseLedgerRecord.parser(), value));
    }

    @Override
    LeaseLedgerRecord encodeRecord() {
        return ledger.encode();
    }

    @Override
    long getExpiryMillis() {
        return storage.tenure.getShardTimeMillis() + Duration.ofDays(7).toMillis();
    }
}
