package io.fenceq.store.raft.state;

import com.google.common.primitives.Longs;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.raft.codec.WriteCodec;
import io.fenceq.store.raft.consensus.StatePosition;
import io.fenceq.store.raft.consensus.common.Positions;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;

/**
 * The applied index and lease records, which are written after the rows that they describe.
 *
 * @param consistentIndex a row that an entry after {@code appliedIndex} and up to this index changes may be stored in any
 *     of its versions, or not at all. Mutations do not depend on rows, so a replay of those entries corrects it.
 */
record Metadata(
        long appliedIndex, long consistentIndex, StatePosition position, Map<Integer, LeaseRecord> leasesByShard) {
    // Keys differ in length. A state of 0.4.1 can have an unused key of five bytes.
    static final byte[] ARCHIVE_MANIFEST_KEY = {0, 0, 0};

    private static final byte[] APPLIED_INDEX_KEY = {};
    private static final byte[] CONSISTENT_INDEX_KEY = {0};
    private static final byte[] POSITION_KEY = {0, 0, 0, 0};

    /** Reads all of the metadata, with the leases in shard order. */
    static Metadata readFrom(RocksDB rocksDb, ReadOptions options) throws RocksDBException {
        long appliedIndex = 0;
        long consistentIndex = 0;
        StatePosition position = StatePosition.ZERO;
        Map<Integer, LeaseRecord> leases = new TreeMap<>();
        try (RocksIterator iterator = rocksDb.newIterator(options)) {
            for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
                ByteBuf value = Unpooled.wrappedBuffer(iterator.value());
                byte[] key = iterator.key();
                if (key.length == APPLIED_INDEX_KEY.length) {
                    appliedIndex = value.readLong();
                } else if (key.length == CONSISTENT_INDEX_KEY.length) {
                    consistentIndex = value.readLong();
                } else if (key.length == POSITION_KEY.length) {
                    position = new StatePosition(Positions.of(value.readLong(), value.readLong()), value.readLong());
                } else if (key.length == RowFormat.SHARD_BYTES) {
                    leases.put(RowFormat.decodeShard(key), WriteCodec.decodeLease(value));
                }
            }
            iterator.status();
        }
        long lastIndex = Math.max(appliedIndex, consistentIndex);
        if (position.lastEntry().getIndex() < lastIndex) position = new StatePosition(Positions.of(0, lastIndex), 0);
        return new Metadata(appliedIndex, consistentIndex, position, leases);
    }

    static byte[] encodeLease(LeaseRecord lease) {
        ByteBuf output = Unpooled.wrappedBuffer(new byte[64 + ByteBufUtil.utf8MaxBytes(lease.ownerName())])
                .clear();
        WriteCodec.encodeLease(lease, output);
        return ByteBufUtil.getBytes(output);
    }

    /** Must precede the rows, because a flush may happen between any two batches. */
    void writeConsistentIndexTo(WriteBatch batch) throws RocksDBException {
        batch.put(CONSISTENT_INDEX_KEY, Longs.toByteArray(consistentIndex));
        batch.put(
                POSITION_KEY,
                ByteBuffer.allocate(3 * Long.BYTES)
                        .putLong(position.lastEntry().getTerm())
                        .putLong(position.lastEntry().getIndex())
                        .putLong(position.storedIndex())
                        .array());
    }

    /** Leaves the stored leases of other shards unchanged. */
    void writeTo(WriteBatch batch) throws RocksDBException {
        batch.put(APPLIED_INDEX_KEY, Longs.toByteArray(appliedIndex));
        for (Map.Entry<Integer, LeaseRecord> lease : leasesByShard.entrySet()) {
            batch.put(RowFormat.encodeKey(lease.getKey()), encodeLease(lease.getValue()));
        }
    }
}
