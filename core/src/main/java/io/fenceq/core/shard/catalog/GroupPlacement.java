package io.fenceq.core.shard.catalog;

import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import io.fenceq.core.common.GroupSplits;
import io.fenceq.core.common.Selectors;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.CatalogRecord;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.NamespaceRecord;
import java.math.RoundingMode;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the shards of a new ordering group. A namespace is a queue name up to its last dot. It takes further shards
 * round-robin until its share of all shards equals its share of all partitions, and then reuses its own. Groups of one
 * partition take those shards in blocks, and fill each block first, because further namespaces may be created later.
 *
 * <p>Only performance depends on these rows, so nothing rebuilds them after a loss. See journal/namespaces.md.
 */
public final class GroupPlacement {
    /** A namespace with few queues can still have most of the load. */
    static final int MIN_SHARD_COUNT = 16;

    /** A prime, so that the first queues of successive blocks lie in different store groups. */
    static final int SHARDS_PER_BLOCK = 61;

    static final int GROUPS_PER_BLOCK = 2_048;

    private GroupPlacement() {}

    /** Sets the bits of the shards of {@code group}. */
    public static void addShards(GroupRecord group, int shardCount, BitSet shards) {
        for (int partition = 0; partition < group.getPartitionCount(); partition++)
            shards.set((group.getFirstShard() + partition) % shardCount);
    }

    static ByteString getNamespaceKey(String queueName) {
        return RowKeys.forName(RowKeys.NAMESPACE, Selectors.getNamespace(queueName));
    }

    /** Sets the first shard of {@code group}. Its partitions take consecutive shards, so no two of them share one. */
    static void placeGroup(
            GroupRecord.Builder group,
            NamespaceRecord.Builder namespace,
            CatalogRecord.Builder catalog,
            int shardCount) {
        int partitionCount = group.getPartitionCount();
        namespace.setPartitionCount(namespace.getPartitionCount() + partitionCount);
        catalog.setPartitionCount(catalog.getPartitionCount() + partitionCount);
        long shareShardCount = LongMath.divide(
                shardCount * namespace.getPartitionCount(), catalog.getPartitionCount(), RoundingMode.HALF_UP);
        BitSet shards = decodeShards(namespace.getShards());
        BitSet block = decodeShards(namespace.getBlockShards());
        if (namespace.getBlockGroupCount() == GROUPS_PER_BLOCK) {
            block.clear();
            namespace.clearBlockGroupCount();
        }
        if (partitionCount == 1 && block.cardinality() == SHARDS_PER_BLOCK) {
            group.setFirstShard(findNextShard(block, namespace.getNextShard()));
            namespace.setBlockGroupCount(namespace.getBlockGroupCount() + 1);
        } else if (shards.cardinality() >= Math.max(MIN_SHARD_COUNT, shareShardCount)) {
            group.setFirstShard(findNextShard(shards, namespace.getNextShard()));
        } else {
            group.setFirstShard(catalog.getNextShard());
            catalog.setNextShard((catalog.getNextShard() + partitionCount) % shardCount);
            if (partitionCount == 1) block.set(group.getFirstShard());
        }
        addShards(group.build(), shardCount, shards);
        namespace
                .setShards(ByteString.copyFrom(shards.toByteArray()))
                .setBlockShards(ByteString.copyFrom(block.toByteArray()))
                .setNextShard((group.getFirstShard() + partitionCount) % shardCount);
    }

    private static BitSet decodeShards(ByteString bitmap) {
        return BitSet.valueOf(bitmap.asReadOnlyByteBuffer());
    }

    private static int findNextShard(BitSet shards, int fromShard) {
        int shard = shards.nextSetBit(fromShard);
        return shard >= 0 ? shard : shards.nextSetBit(0);
    }

    /** Returns the row of a namespace without {@code group}. A group of an earlier release was never counted. */
    static @Nullable NamespaceRecord removeGroup(
            GroupRecord group, @Nullable NamespaceRecord namespace, CatalogRecord.Builder catalog) {
        if (namespace == null) return null;
        long removedCount = Math.min(GroupSplits.getFirstPartitionCount(group), namespace.getPartitionCount());
        catalog.setPartitionCount(catalog.getPartitionCount() - removedCount);
        long remainingCount = namespace.getPartitionCount() - removedCount;
        return remainingCount == 0
                ? null
                : namespace.toBuilder().setPartitionCount(remainingCount).build();
    }
}
