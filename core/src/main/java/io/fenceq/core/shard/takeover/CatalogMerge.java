package io.fenceq.core.shard.takeover;

import io.fenceq.core.common.Context;
import io.fenceq.core.common.GroupSplits;
import io.fenceq.core.format.FeedRows;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.CatalogRecord;
import io.fenceq.core.proto.FeedRecord;
import io.fenceq.core.proto.FeedSettings;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.QueueDescriptor.Status;
import io.fenceq.core.proto.SplitRecord;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * Derives the queues that exist from shards of different instants. Partitions and tombstones hold copies of what the
 * catalog had committed, so the latest copy in any shard is the best knowledge of a queue. Rows may arrive in any order.
 */
public final class CatalogMerge {
    /**
     * The summary of one row that describes a queue. It leaves out the labels, which can be large.
     *
     * @param shard the shard of the row
     * @param isInCatalog whether it is the catalog's row, rather than that of a partition or a tombstone
     */
    public record QueueCopy(
            String name,
            long queueId,
            long version,
            GroupRecord group,
            boolean isDeleted,
            boolean isDeleting,
            boolean isPaused,
            boolean awaitsReplay,
            boolean wasPausedInBackup,
            boolean isCreatedDuringReplay,
            String rateLimit,
            int shard,
            boolean isInCatalog) {}

    /** A name gets a higher queue ID only after its previous queue was deleted. */
    private static final Comparator<QueueCopy> OLDEST_FIRST = Comparator.comparingLong(QueueCopy::queueId)
            .thenComparing(QueueCopy::isDeleted)
            .thenComparingLong(QueueCopy::version)
            .thenComparing(QueueCopy::isInCatalog);

    private final Map<String, QueueCopy> latestCopiesByName = new TreeMap<>();
    private final Map<String, Long> storedQueueIdsByName = new TreeMap<>();
    private final Map<String, GroupRecord> storedGroupsByName = new TreeMap<>();
    private final Map<Long, GroupRecord> splitGroupsById = new HashMap<>();
    private final Set<Long> endedReplayIds = new HashSet<>();
    private final Map<Long, FeedSettings> latestFeedsByGroupId = new HashMap<>();
    private CatalogRecord storedCatalog = CatalogRecord.getDefaultInstance();

    /** Ignores a row that says nothing about queues. */
    public void addRow(int shard, byte[] key, byte[] value) {
        switch (key[0]) {
            case RowKeys.CATALOG -> {
                CatalogRecord record = RowValues.parseValue(CatalogRecord.parser(), value);
                if (shard == Context.CATALOG_SHARD) storedCatalog = record;
                else endedReplayIds.add(record.getReplayId());
            }
            case RowKeys.GROUP_NAME -> {
                GroupRecord group = RowValues.parseValue(GroupRecord.parser(), value);
                storedGroupsByName.put(group.getName(), group);
                addSplits(group);
                if (group.hasFeed()) addFeed(group.getGroupId(), group.getFeed());
            }
            case RowKeys.FORMAT -> {
                if (FeedRows.isRecordKey(key))
                    addFeed(
                            FeedRows.getGroupId(key),
                            RowValues.parseValue(FeedRecord.parser(), value).getSettings());
            }
            case RowKeys.SPLIT ->
                addSplits(RowValues.parseValue(SplitRecord.parser(), value).getGroup());
            case RowKeys.QUEUE_NAME, RowKeys.TOMBSTONE -> addCopy(shard, key, value);
            case RowKeys.PARTITION -> {
                if (key[key.length - 1] == RowKeys.DESCRIPTOR_SUFFIX) addCopy(shard, key, value);
            }
            default -> {}
        }
    }

    /** Returns the latest copy of each queue that is not known to be deleted, by name. */
    public List<QueueCopy> listQueues() {
        List<QueueCopy> queues = latestCopiesByName.values().stream()
                .filter(queue -> !queue.isDeleted() && !isDeletedFromCatalog(queue))
                .toList();
        // A group's name gets a higher ID only after all queues of its previous group were deleted.
        Map<String, Long> groupIdsByName = new HashMap<>();
        for (QueueCopy queue : queues)
            groupIdsByName.merge(queue.group().getName(), queue.group().getGroupId(), Math::max);
        return queues.stream()
                .filter(queue -> queue.group().getGroupId()
                        == groupIdsByName.getOrDefault(queue.group().getName(), 0L))
                .toList();
    }

    /** Returns {@code group} with the latest settings of its change feed that any row has. */
    GroupRecord addLatestFeed(GroupRecord group) {
        FeedSettings feed = latestFeedsByGroupId.get(group.getGroupId());
        return feed == null || feed.getVersion() < group.getFeed().getVersion()
                ? group
                : group.toBuilder().setFeed(feed).build();
    }

    /** Returns {@code group} with the latest split that any shard has kept. */
    GroupRecord adoptSplits(GroupRecord group) {
        return GroupSplits.adoptSplits(group, splitGroupsById.getOrDefault(group.getGroupId(), group));
    }

    private void addSplits(GroupRecord group) {
        if (GroupSplits.countSplits(group) > 0)
            splitGroupsById.merge(group.getGroupId(), group, GroupSplits::adoptSplits);
    }

    CatalogRecord getStoredCatalog() {
        return storedCatalog;
    }

    /** Returns whether another shard has recorded the end of the catalog's replay. */
    boolean hasReplayEnded() {
        return endedReplayIds.contains(storedCatalog.getReplayId());
    }

    Iterable<String> getStoredQueueNames() {
        return storedQueueIdsByName.keySet();
    }

    Map<String, GroupRecord> getStoredGroupsByName() {
        return storedGroupsByName;
    }

    /** The catalog has seen the creation of every queue up to its last ID. */
    private boolean isDeletedFromCatalog(QueueCopy queue) {
        return queue.queueId() <= storedCatalog.getLastQueueId()
                && queue.queueId() != storedQueueIdsByName.getOrDefault(queue.name(), 0L);
    }

    private void addFeed(long groupId, FeedSettings feed) {
        latestFeedsByGroupId.merge(
                groupId, feed, BinaryOperator.maxBy(Comparator.comparingLong(FeedSettings::getVersion)));
    }

    private void addCopy(int shard, byte[] key, byte[] value) {
        QueueDescriptor queue = RowValues.parseValue(QueueDescriptor.parser(), value);
        var copy = new QueueCopy(
                queue.getName(),
                queue.getQueueId(),
                queue.getVersion(),
                queue.getGroup(),
                queue.getStatus() == Status.DELETED,
                queue.getStatus() == Status.DELETING,
                queue.getSettings().getPaused(),
                queue.getAwaitsReplay(),
                queue.getWasPausedInBackup(),
                queue.getIsCreatedDuringReplay(),
                queue.getSettings().getRateLimit(),
                shard,
                key[0] == RowKeys.QUEUE_NAME);
        addSplits(queue.getGroup());
        if (copy.isInCatalog()) storedQueueIdsByName.put(copy.name(), copy.queueId());
        latestCopiesByName.merge(copy.name(), copy, BinaryOperator.maxBy(OLDEST_FIRST));
    }
}
