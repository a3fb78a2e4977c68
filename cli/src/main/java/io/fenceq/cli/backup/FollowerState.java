package io.fenceq.cli.backup;

import io.fenceq.core.proto.FormatRecord;
import io.fenceq.core.shard.takeover.RestoredRows;
import io.fenceq.store.DataLossMarker;
import io.fenceq.store.LayoutRow;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.raft.codec.WriteCodec;
import io.fenceq.store.stream.ImportProgress;
import io.fenceq.store.stream.LogPosition;
import io.fenceq.store.stream.StreamPosition;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** How far a {@link BackupFollower} has read. Each {@link Segment} has the state that follows its mutations. */
final class FollowerState {
    /** The rows that the commands for a store write, also before its first use. */
    private static final Set<ByteBuffer> STORE_KEYS = Set.of(
            ByteBuffer.wrap(DataLossMarker.createKey()),
            ByteBuffer.wrap(ImportProgress.createKey()),
            ByteBuffer.wrap(LayoutRow.createKey()));

    final long clusterId;

    /** Has the shards of which a page of rows has been read since the last gap. */
    final FollowedShards shards = new FollowedShards();

    /** The shards whose rows show that a restore into the store has not finished, or that it is a standby. */
    final BitSet unfinishedShards = new BitSet();

    /** Whether a broker or a restore has written a row. Until then, the store can still become the target of a restore. */
    boolean isStoreUsed;

    /** See {@link SourceFormats#getEndOfHistoryMillis}. */
    long endOfHistoryMillis = Long.MAX_VALUE;

    /** When the follower last lost its positions, in Unix milliseconds, or 0. */
    long lastGapMillis;

    // These fields describe the latest base, which is complete once nextShard is the shard count.
    long baseNumber;
    long baseStartMillis;
    int nextShard;
    byte[] cursor = {};
    long rowBytes;
    long commitBytes;

    FollowerState(long clusterId) {
        this.clusterId = clusterId;
    }

    void startBase(long segmentNumber, long nowMillis) {
        baseNumber = segmentNumber;
        baseStartMillis = nowMillis;
        nextShard = 0;
        cursor = new byte[0];
        rowBytes = 0;
        commitBytes = 0;
    }

    /** Returns whether the rows so far are those of a cluster, and not of a new store, an unfinished restore or a standby. */
    boolean hasClusterRows() {
        return isStoreUsed && unfinishedShards.isEmpty();
    }

    /** Notes the first use of the store, and a format row, among the next {@code mutations} of {@code shard}. */
    void recordFormat(int shard, Mutations mutations) {
        for (var row = mutations.createReader(); !isStoreUsed && row.readNext(); )
            isStoreUsed =
                    !STORE_KEYS.contains(ByteBuffer.wrap(mutations.getArray(), row.getKeyOffset(), row.getKeyLength()));
        FormatRecord format = SourceFormats.findLastRow(mutations);
        if (format == null) return;
        unfinishedShards.set(shard, RestoredRows.isUnfinished(format));
        endOfHistoryMillis = Math.min(endOfHistoryMillis, SourceFormats.getEndOfHistoryMillis(format));
    }

    byte[] encode() {
        ByteBuf output = Unpooled.buffer().writeLong(clusterId).writeLong(lastGapMillis);
        output.writeLong(baseNumber).writeLong(baseStartMillis).writeInt(nextShard);
        output.writeInt(cursor.length).writeBytes(cursor).writeLong(rowBytes).writeLong(commitBytes);
        byte[] unfinishedBits = unfinishedShards.toByteArray();
        output.writeInt(unfinishedBits.length).writeBytes(unfinishedBits).writeLong(endOfHistoryMillis);
        output.writeBoolean(isStoreUsed);
        shards.entries.forEach(entry -> {
            StreamPosition position = entry.position();
            LogPosition log = position.log();
            output.writeInt(entry.group())
                    .writeLong(log.logId())
                    .writeLong(log.term())
                    .writeLong(log.index());
            output.writeInt(position.leasesByShard().size());
            new TreeMap<>(position.leasesByShard())
                    .forEach((shard, lease) -> WriteCodec.encodeLease(lease, output.writeInt(shard)));
        });
        return ByteBufUtil.getBytes(output);
    }

    static FollowerState decode(byte[] encoded, int formatVersion) {
        ByteBuf input = Unpooled.wrappedBuffer(encoded);
        var state = new FollowerState(input.readLong());
        state.lastGapMillis = input.readLong();
        state.baseNumber = input.readLong();
        state.baseStartMillis = input.readLong();
        state.nextShard = input.readInt();
        state.cursor = ByteBufUtil.getBytes(input.readSlice(input.readInt()));
        state.rowBytes = input.readLong();
        state.commitBytes = input.readLong();
        if (formatVersion > 1) {
            state.unfinishedShards.or(BitSet.valueOf(ByteBufUtil.getBytes(input.readSlice(input.readInt()))));
            state.endOfHistoryMillis = input.readLong();
        }
        state.isStoreUsed = formatVersion == 1 || input.readBoolean();
        while (input.isReadable()) {
            int group = input.readInt();
            var log = new LogPosition(input.readLong(), input.readLong(), input.readLong());
            Map<Integer, LeaseRecord> leasesByShard = new HashMap<>();
            for (int count = input.readInt(); count > 0; count--)
                leasesByShard.put(input.readInt(), WriteCodec.decodeLease(input));
            state.shards.entries.add(new FollowedShards.Entry(group, new StreamPosition(log, leasesByShard)));
        }
        return state;
    }
}
