package io.fenceq.core.common;

import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.store.StoreLayout;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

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
        for (int partition = 0; partition < group.getPartitionCount(); partition++) {
            int shard = (group.getFirstShard() + partition) % layout.getShardCount();
            shardsByStoreGroup.putIfAbsent(layout.getGroup(shard), shard);
        }
        return shardsByStoreGroup.values();
    }
}
