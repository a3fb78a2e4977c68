package io.fenceq.store.raft.state;

import io.fenceq.store.LeaseRecord;
import java.util.Map;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Snapshot;

/** A hash of the lease records and unexpired rows. It does not depend on when a replica flushed, compacted or swept. */
final class StateChecksum {
    private StateChecksum() {}

    /** Reads the whole snapshot, which also verifies RocksDB's block checksums. */
    static long computeChecksum(RowDatabase database, Snapshot snapshot, BackgroundTasks tasks)
            throws RocksDBException {
        try (ReadOptions options = new ReadOptions().setSnapshot(snapshot).setFillCache(false)) {
            Map<Integer, LeaseRecord> leases =
                    Metadata.readFrom(database.getRocksDb(), options).leasesByShard();
            long checksum = 0;
            for (Map.Entry<Integer, LeaseRecord> lease : leases.entrySet()) {
                checksum += hashRow(RowFormat.encodeKey(lease.getKey()), Metadata.encodeLease(lease.getValue()));
            }
            for (RowFamily family : RowFamily.values()) {
                try (RocksIterator rows = database.getRocksDb().newIterator(database.getHandle(family), options)) {
                    for (rows.seekToFirst(); rows.isValid(); rows.next()) {
                        tasks.checkRunning();
                        byte[] key = rows.key();
                        byte[] value = rows.value();
                        LeaseRecord lease = leases.getOrDefault(RowFormat.decodeShard(key), LeaseRecord.INITIAL);
                        if (!RowFormat.isExpired(value, lease.shardTimeMillis())) checksum += hashRow(key, value);
                    }
                    rows.status();
                }
            }
            return checksum;
        }
    }

    private static long hashRow(byte[] key, byte[] value) {
        return Hashes.hashBytes(Hashes.hashBytes(1, key, 0, key.length), value, 0, value.length);
    }
}
