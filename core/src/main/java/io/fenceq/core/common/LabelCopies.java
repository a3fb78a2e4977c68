package io.fenceq.core.common;

import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.store.StoreLayout;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Places the copies of a queue's labels, from which a catalog recovers them. A copy in each partition could take 32 MiB
 * per queue. The shards of a store group lose commits together, so only the first partition in each store group has one.
 */
public final class LabelCopies {
    private LabelCopies() {}

    public static boolean areRequired(QueueDescriptor queue) {
        return queue.getStatus() != QueueDescriptor.Status.DELETED
                && (queue.getLabelsCount() > 0 || queue.getHadLabels());
    }

    public static Collection<Integer> listShards(GroupRecord group, StoreLayout layout) {
        Map<Integer, Integer> shardsByStoreGroup = new LinkedHashMap<>();
        for (int shard : listCandidateShards(group, layout))
            shardsByStoreGroup.putIfAbsent(layout.getGroup(shard), shard);
        return shardsByStoreGroup.values();
    }

    /** Returns the shards of all partitions. Any of them can have a copy, from the time before a shard moved. */
    public static List<Integer> listCandidateShards(GroupRecord group, StoreLayout layout) {
        return IntStream.range(0, group.getPartitionCount())
                .mapToObj(partition -> (group.getFirstShard() + partition) % layout.getShardCount())
                .toList();
    }
}
