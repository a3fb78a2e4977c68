package io.fenceq.core.shard.takeover;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.fenceq.core.common.LabelCopies;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.format.FeedRows;
import io.fenceq.core.format.ReplayRecords;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.lease.ForeignShardReader;
import io.fenceq.core.proto.CatalogRecord;
import io.fenceq.core.proto.FeedSettings;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.RateLimitRecord;
import io.fenceq.core.ratelimit.TokenBucket;
import io.fenceq.core.shard.ReconciliationSteps;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.operation.Operation;
import io.fenceq.core.shard.row.MessageRow;
import io.fenceq.core.shard.storage.RangeScanner;
import io.fenceq.core.shard.takeover.CatalogMerge.QueueCopy;
import io.fenceq.store.ReadResult;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a catalog that may have lost commits the creations, changes and deletions of queues that any shard has kept.
 *
 * <p>It also starts the replay after a restore or recovery, even in a catalog that has lost nothing.
 *
 * <p>It runs before the catalog's shard opens, so no queue changes meanwhile. If it is interrupted, the next owner starts
 * again. That is safe because lastQueueId, which tells a lost creation from a deletion, changes last.
 */
final class CatalogReconciler {
    /** An epoch of a marker counts milliseconds, and queues are created less often than once per microsecond. */
    private static final long QUEUE_IDS_PER_EPOCH = 1000;

    /** Null is an absent row. */
    private interface RowUpdate<M> {
        @Nullable
        M computeValue(@Nullable M stored);
    }

    private final Shard shard;
    private final ForeignShardReader reader;
    private final Runnable onEnd;
    private final CatalogMerge merge = new CatalogMerge();
    private boolean isScanOutdated;

    CatalogReconciler(Shard shard, Runnable onEnd) {
        this.shard = shard;
        this.onEnd = onEnd;
        reader = new ForeignShardReader(shard.resources.pipelines, shard::isClosed);
    }

    void start() {
        List<Integer> shardIds =
                IntStream.range(0, shard.context.layout.getShardCount()).boxed().toList();
        ReconciliationSteps.runAll(shard, shardIds, this::scanShard, () -> adoptQueues(merge.listQueues()));
    }

    private void scanShard(int shardId, Runnable onScanned) {
        var scanner = new RangeScanner(
                (fromKey, toKey, maxRows, callback) -> reader.scanRows(shardId, fromKey, toKey, maxRows, callback),
                shard.context.options.maxPageRows());
        Consumer<ReadResult.Row> visitor = row -> merge.addRow(shardId, row.key(), row.value());
        // A partition can become a tombstone between the two scans, but not the reverse.
        scanner.scanTable(
                RowKeys.PARTITION,
                visitor,
                () -> scanner.scanRange(
                        RowKeys.forTable(RowKeys.CATALOG),
                        RowKeys.forTable(RowKeys.TOMBSTONE + 1),
                        visitor,
                        () -> scanner.scanRange(
                                FeedRows.createRecordKey(0),
                                RowKeys.forPartitionTotals(),
                                visitor,
                                () -> scanner.scanTable(RowKeys.SPLIT, visitor, onScanned))));
    }

    private void adoptQueues(List<QueueCopy> queues) {
        List<QueueCopy> changedQueues = queues.stream()
                .filter(queue -> !queue.isInCatalog() || queue.isDeleting())
                .toList();
        ReconciliationSteps.runAll(shard, changedQueues, this::adoptQueue, () -> {
            if (isScanOutdated) new CatalogReconciler(shard, onEnd).start();
            else deleteOtherQueues(queues);
        });
    }

    private void adoptQueue(QueueCopy queue, Runnable onStored) {
        byte[] descriptorKey = queue.isInCatalog()
                ? RowKeys.forName(RowKeys.QUEUE_NAME, queue.name()).toByteArray()
                : RowKeys.forPartition(queue.queueId(), RowKeys.DESCRIPTOR_SUFFIX);
        reader.readRows(queue.shard(), List.of(descriptorKey), result -> {
            byte[] value = result.values().get(0);
            if (value != null) {
                QueueDescriptor latest = RowValues.parseValue(QueueDescriptor.parser(), value);
                readLabels(
                        queue,
                        latest,
                        labelCopy ->
                                updateQueue(queue.name(), stored -> mergeQueue(latest, labelCopy, stored), onStored));
            } else {
                // A gateway has finished the queue's deletion since the scan.
                isScanOutdated = true;
                onStored.run();
            }
        });
    }

    /** Passes on the latest descriptor that includes its labels, or one of version 0 if there is none. */
    private void readLabels(QueueCopy queue, QueueDescriptor latest, Consumer<QueueDescriptor> onLabelCopy) {
        // Release 0.3.0 wrote the labels into each partition's descriptor.
        if (queue.isInCatalog() || latest.getLabelsCount() > 0) {
            onLabelCopy.accept(latest);
            return;
        }
        List<QueueDescriptor> copies = Lists.newArrayList(QueueDescriptor.getDefaultInstance());
        ReconciliationSteps.runAll(
                shard,
                LabelCopies.listCandidateShards(queue.group(), shard.context.layout),
                (shardId, onRead) -> reader.readRows(shardId, List.of(RowKeys.forLabels(queue.queueId())), result -> {
                    byte[] value = result.values().get(0);
                    if (value != null) copies.add(RowValues.parseValue(QueueDescriptor.parser(), value));
                    onRead.run();
                }),
                () -> onLabelCopy.accept(
                        Collections.max(copies, Comparator.comparingLong(QueueDescriptor::getVersion))));
    }

    /** A deletion that has left no tombstone may have been refused, for tasks that are now lost. */
    private static QueueDescriptor mergeQueue(
            QueueDescriptor latest, QueueDescriptor labelCopy, @Nullable QueueDescriptor stored) {
        QueueDescriptor labelSource = stored != null
                        && stored.getQueueId() == latest.getQueueId()
                        && stored.getVersion() > labelCopy.getVersion()
                ? stored
                : labelCopy;
        QueueDescriptor.Builder queue =
                latest.toBuilder().clearHasRedrivePolicy().putAllLabels(labelSource.getLabelsMap());
        if (latest.getStatus() == QueueDescriptor.Status.DELETING)
            queue.setStatus(QueueDescriptor.Status.ACTIVE).setVersion(latest.getVersion() + 1);
        return queue.build();
    }

    private void deleteOtherQueues(List<QueueCopy> queues) {
        Set<String> deletedNames = Sets.newTreeSet(merge.getStoredQueueNames());
        for (QueueCopy queue : queues) deletedNames.remove(queue.name());
        ReconciliationSteps.runAll(
                shard,
                deletedNames,
                (name, onStored) -> updateQueue(name, stored -> null, onStored),
                () -> rebuildGroups(queues));
    }

    private void rebuildGroups(List<QueueCopy> queues) {
        Map<String, GroupRecord> groupsByName = new TreeMap<>();
        for (QueueCopy queue : queues) {
            GroupRecord group = groupsByName.getOrDefault(queue.group().getName(), merge.adoptSplits(queue.group()));
            groupsByName.put(
                    group.getName(),
                    group.toBuilder().setQueueCount(group.getQueueCount() + 1).build());
        }
        groupsByName.replaceAll((name, group) -> merge.addLatestFeed(group));
        Map<String, GroupRecord> storedGroupsByName = merge.getStoredGroupsByName();
        Set<String> changedNames = Sets.filter(
                Sets.union(groupsByName.keySet(), storedGroupsByName.keySet()),
                name -> !Objects.equals(groupsByName.get(name), storedGroupsByName.get(name)));
        ReconciliationSteps.runAll(
                shard,
                changedNames,
                (name, onStored) -> storeRow(
                        RowKeys.forName(RowKeys.GROUP_NAME, name),
                        GroupRecord.parser(),
                        groupsByName.get(name),
                        onStored),
                () -> copyFeedSettings(queues, groupsByName));
    }

    /** A shard can have lost a feed's settings with all of the group's partitions. It then gets them from the descriptor that creates one. */
    private void copyFeedSettings(List<QueueCopy> queues, Map<String, GroupRecord> groupsByName) {
        Function<QueueCopy, FeedSettings> getFeed = queue ->
                requireNonNull(groupsByName.get(queue.group().getName())).getFeed();
        ReconciliationSteps.runAll(
                shard,
                queues.stream()
                        .filter(queue -> getFeed.apply(queue).getVersion()
                                > queue.group().getFeed().getVersion())
                        .toList(),
                (queue, onStored) -> updateQueue(
                        queue.name(),
                        stored -> {
                            QueueDescriptor.Builder next = requireNonNull(stored).toBuilder();
                            next.getGroupBuilder().setFeed(getFeed.apply(queue));
                            return next.build();
                        },
                        onStored),
                () -> rebuildRateLimits(queues));
    }

    private void rebuildRateLimits(List<QueueCopy> queues) {
        Map<String, RateLimitRecord.Builder> limitsByName = new TreeMap<>();
        Consumer<ReadResult.Row> visitor = row -> {
            RateLimitRecord stored = RowValues.parseValue(RateLimitRecord.parser(), row.value());
            limitsByName.put(stored.getName(), stored.toBuilder().clearQueueCount());
        };
        new RangeScanner(shard.reader::scanRows, shard.context.options.maxPageRows())
                .scanTable(RowKeys.RATE_LIMIT_NAME, visitor, () -> {
                    for (QueueCopy queue : queues) {
                        if (queue.rateLimit().isEmpty()) continue;
                        var limit = limitsByName.computeIfAbsent(queue.rateLimit(), this::recreateRateLimit);
                        limit.setQueueCount(limit.getQueueCount() + 1);
                    }
                    ReconciliationSteps.runAll(
                            shard, limitsByName.values(), this::storeRateLimit, this::raiseLastQueueId);
                });
    }

    /** Only the catalog knew the rate, so the limit's queues get the lowest one until an operator sets it. */
    private RateLimitRecord.Builder recreateRateLimit(String name) {
        RateLimitRecord.Builder limit = RateLimitRecord.newBuilder().setName(name);
        limit.getRateBuilder().setVersion(shard.tenure.allocateTaskId()).setPerSecond(TokenBucket.MIN_RATE);
        return limit;
    }

    private void storeRateLimit(RateLimitRecord.Builder limit, Runnable onStored) {
        storeRow(
                RowKeys.forName(RowKeys.RATE_LIMIT_NAME, limit.getName()),
                RateLimitRecord.parser(),
                limit.build(),
                onStored);
    }

    private void raiseLastQueueId() {
        CatalogRecord stored = merge.getStoredCatalog();
        long lastQueueId = Math.max(stored.getLastQueueId(), shard.dataLoss.getEpoch() * QUEUE_IDS_PER_EPOCH);
        // A lost deletion may have had any task ID from before the loss.
        long lostTaskIdLimit = shard.dataLoss.getEpoch() * BrokerOptions.MAX_ID_BLOCK_SIZE;
        storeRow(
                ByteString.copyFrom(RowKeys.forTable(RowKeys.CATALOG)),
                CatalogRecord.parser(),
                rebuildReplay(stored)
                        .setLastQueueId(lastQueueId)
                        .setMaxDeletedTaskId(Math.max(stored.getMaxDeletedTaskId(), lostTaskIdLimit))
                        .build(),
                onEnd);
    }

    /** Starts the replay after a restore. After a recovery, applies the resumes and the end that only other shards have kept. */
    private CatalogRecord.Builder rebuildReplay(CatalogRecord stored) {
        List<QueueCopy> queues = merge.listQueues().stream()
                .filter(queue -> !queue.isCreatedDuringReplay())
                .toList();
        CatalogRecord.Builder catalog = stored.toBuilder().clearIsRestored();
        if (stored.getIsRestored()) {
            catalog.setAwaitsPausedQueues(queues.stream().allMatch(QueueCopy::wasPausedInBackup))
                    .setAwaitsEndRequest(queues.isEmpty())
                    .setReplayId(shard.tenure.allocateTaskId());
        } else if (!ReplayRecords.mayBeRunning(stored) || merge.hasReplayEnded()) {
            ReplayRecords.endReplay(catalog);
            return catalog;
        }
        catalog.setAwaitedQueueCount(queues.stream()
                .filter(queue -> queue.awaitsReplay() && ReplayRecords.isAwaited(catalog, queue.wasPausedInBackup()))
                .count());
        return catalog;
    }

    private void updateQueue(String name, RowUpdate<QueueDescriptor> update, Runnable onStored) {
        updateRow(RowKeys.forName(RowKeys.QUEUE_NAME, name), QueueDescriptor.parser(), update, onStored);
    }

    private <M extends Message> void storeRow(ByteString key, Parser<M> parser, @Nullable M value, Runnable onStored) {
        updateRow(key, parser, stored -> value, onStored);
    }

    /** Calls {@code onStored} once the change is in the open batch. */
    private <M extends Message> void updateRow(
            ByteString key, Parser<M> parser, RowUpdate<M> update, Runnable onStored) {
        shard.operations.execute(new Operation(shard.operations) {
            @Override
            public void run() {
                MessageRow<M> row = requireMessage(key, parser);
                if (isWaiting()) return;
                row.setValue(update.computeValue(row.getValue()));
                onStored.run();
            }
        });
    }
}
