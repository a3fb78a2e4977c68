package io.fenceq.core.shard.takeover;

import static com.google.common.base.Preconditions.checkState;

import io.fenceq.core.common.Context;
import io.fenceq.core.format.FeedRows;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.CatalogRecord;
import io.fenceq.core.proto.FormatRecord;
import io.fenceq.core.proto.PartitionTotals;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.operation.Operation;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.storage.RangeScanner;
import io.fenceq.store.DataLossMarker;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.ReadResult;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;

/**
 * Loads a shard at takeover: its resident partitions and its combined tasks, after which it opens, and then its other leases. It reads no backlog. A shard with a
 * {@link DataLossMarker} is reconciled with the other shards before it opens.
 */
public final class ShardLoader {
    /** The heap size of a partition and of its pending reads. */
    static final int PARTITION_LOAD_BYTES = 2 << 10;

    private final Shard shard;
    private final CombinedTaskLoader combinedTasks;

    /** The rows of the resident index whose partitions are not loaded yet. */
    private final Map<Long, PartitionTotals> countedTotalsByQueueId = new LinkedHashMap<>();

    private byte[] lastDescriptor = new byte[0];

    /** If false, the index of resident partitions is rebuilt from all partitions. */
    private boolean hasValidIndex;

    private long indexedPartitionCount;

    private boolean hasDataLossMarker;

    /** The recovery of another replica set has started a replay. */
    private boolean isCatalogRestored;

    private boolean hasFormatRow;
    private int pendingLoadCount = 2;

    private ShardLoader(Shard shard) {
        this.shard = shard;
        combinedTasks = new CombinedTaskLoader(shard);
    }

    /** Opens a new {@code shard}, which was acquired with {@code lease}. The catalog goes first, and then the shards with the most held requests. */
    public static void loadShard(Shard shard, LeaseRecord lease, IntSupplier heldRequestCount) {
        if (lease.lastSequence() > 0) {
            shard.resources.pipelines.scheduleShardLoad(
                    shard.tenure.getLocation().group(),
                    shard.getId() == Context.CATALOG_SHARD ? () -> Integer.MAX_VALUE : heldRequestCount,
                    new ShardLoader(shard)::start);
        } else {
            shard.partitions.resident.finishRebuild();
            shard.open();
        }
    }

    private void start() {
        // The format row sorts before the partitions, so its version is checked before they are parsed.
        scanPage(RowKeys.forTable(RowKeys.DATA_LOSS));
        combinedTasks.startRead();
        new RangeScanner(shard.reader::scanRows, shard.context.options.maxPageRows())
                .scanTable(RowKeys.SPLIT, shard.splits::loadRow, this::finishLoad);
        if (shard.getId() != Context.CATALOG_SHARD) return;
        pendingLoadCount++;
        new RangeScanner(shard.reader::scanRows, shard.context.options.maxPageRows())
                .scanTable(RowKeys.CATALOG, this::loadCatalogRow, this::finishLoad);
    }

    private void loadCatalogRow(ReadResult.Row row) {
        isCatalogRestored =
                RowValues.parseValue(CatalogRecord.parser(), row.value()).getIsRestored();
    }

    /** A shard with up to a page of partitions is scanned whole, which costs less than their reads. Another is scanned only as far as its index. */
    private void scanPage(byte[] fromKey) {
        byte[] toKey = RowKeys.forTable(RowKeys.PARTITION + 1);
        shard.reader.scanRows(fromKey, toKey, shard.context.options.maxPageRows(), page -> {
            for (ReadResult.Row row : page.rows()) {
                loadRow(row);
                if (hasValidIndex && page.hasMore() && !hasFewPartitions(page)) {
                    loadIndexPage(RowKeys.forResidentPartition(0));
                    return;
                }
            }
            byte[] nextKey = RowKeys.getNextPageKey(page);
            if (nextKey != null) {
                // A partition that is added to the index can be evicted only after its commit.
                if (nextKey[0] == RowKeys.PARTITION && !hasValidIndex)
                    shard.tenure.afterCommit(() -> scanPage(nextKey));
                else if (FeedRows.isRecordKey(nextKey) && shard.feeds.cache.isPartial())
                    scanPage(RowKeys.forPartitionTotals());
                else scanPage(nextKey);
            } else {
                if (!hasValidIndex) shard.partitions.resident.finishRebuild();
                finishLoad();
            }
        });
    }

    /** The totals may lack the resident partitions, so the index must end in the page that has the totals. */
    private boolean hasFewPartitions(ReadResult.Rows page) {
        return indexedPartitionCount <= shard.context.options.maxPageRows()
                && page.rows().get(page.rows().size() - 1).key()[0] == RowKeys.PARTITION;
    }

    /** Loads the partitions of one page of the resident index, and continues with the next page. */
    private void loadIndexPage(byte[] fromKey) {
        int pageRows = shard.context.options.maxPageRows();
        shard.operations.execute(new Operation(shard.operations) {
            @Override
            public void run() {
                if (!requireMemory((long) pageRows * PARTITION_LOAD_BYTES)) return;
                ReadResult.Rows page = requireCommittedRows(fromKey, RowKeys.forTable(RowKeys.PARTITION), pageRows);
                if (page == null) return;
                List<QueuePartition> partitions = page.rows().stream()
                        .map(row -> requirePartition(parseQueueId(row)))
                        .toList();
                if (isWaiting()) return;
                for (int index = 0; index < partitions.size(); index++)
                    shard.partitions.resident.loadPartition(
                            partitions.get(index),
                            RowValues.parseValue(
                                    PartitionTotals.parser(),
                                    page.rows().get(index).value()));
                releaseMemory();
                byte[] nextKey = RowKeys.getNextPageKey(page);
                if (nextKey == null) finishLoad();
                else loadIndexPage(nextKey);
            }
        });
    }

    private static long parseQueueId(ReadResult.Row indexRow) {
        return ByteBuffer.wrap(indexRow.key()).getLong(RowKeys.forPartitionTotals().length);
    }

    /** Ends the load of the partitions, of a feed, of the splits or of the catalog's record. */
    private void finishLoad() {
        if (--pendingLoadCount > 0) return;
        combinedTasks.loadTasks(hasDataLossMarker || isCatalogRestored, () -> {
            if (hasDataLossMarker) reconcileShard();
            else if (isCatalogRestored) new CatalogReconciler(shard, this::openShard).start();
            else openShard();
        });
    }

    private void reconcileShard() {
        // The marker can be a shard's first commit, which otherwise has the format row.
        if (!hasFormatRow) shard.format.setStoredRecord(FormatRecord.getDefaultInstance());
        var movedKeys = new MovedKeyReconciler(shard, () -> {
            shard.dataLoss.recordReopening();
            openShard();
        });
        var partitions = new PartitionReconciler(shard, movedKeys::start);
        if (shard.getId() == Context.CATALOG_SHARD) new CatalogReconciler(shard, partitions::start).start();
        else partitions.start();
    }

    private void openShard() {
        shard.open();
        shard.getPartitions().forEach(partition -> partition.sharedDelay.rescheduleIfOutdated());
    }

    private void loadRow(ReadResult.Row row) {
        if (row.key()[0] == RowKeys.DATA_LOSS) {
            // A marker sorts before the row of an earlier loss, and replaces it.
            if (!hasDataLossMarker) shard.dataLoss.decode(row.value());
            hasDataLossMarker |= Arrays.equals(row.key(), DataLossMarker.createKey());
        } else if (FeedRows.isRecordKey(row.key())) {
            shard.feeds.cache.addScannedRecord(row);
        } else if (row.key()[0] == RowKeys.FORMAT && row.key().length > 1) {
            if (hasDataLossMarker) shard.partitions.resident.discardStoredIndex();
            else loadIndexRow(row);
        } else if (row.key()[0] == RowKeys.FORMAT) {
            hasFormatRow = true;
            FormatRecord format = RowValues.parseValue(FormatRecord.parser(), row.value());
            int version = format.getVersion();
            checkState(
                    version != RestoredRows.UNFINISHED_FORMAT_VERSION,
                    "the restore of shard %s did not finish; restore the backup again, into a new store",
                    shard.getId());
            checkState(!format.getIsSealed(), "%s", RestoredRows.findRefusal(format));
            checkState(
                    version >= RowKeys.MIN_FORMAT_VERSION && version <= RowKeys.FORMAT_VERSION,
                    "shard %s has row format version %s, but this release reads only versions %s to %s",
                    shard.getId(),
                    version,
                    RowKeys.MIN_FORMAT_VERSION,
                    RowKeys.FORMAT_VERSION);
            shard.format.setStoredRecord(format);
        } else if (row.key()[row.key().length - 1] == RowKeys.DESCRIPTOR_SUFFIX) {
            lastDescriptor = row.value();
        } else {
            loadPartition(ByteBuffer.wrap(row.key()).getLong(1), row.value());
        }
    }

    private void loadIndexRow(ReadResult.Row row) {
        PartitionTotals totals = RowValues.parseValue(PartitionTotals.parser(), row.value());
        if (row.key().length == RowKeys.forPartitionTotals().length) {
            hasValidIndex = true;
            indexedPartitionCount = totals.getPartitionCount();
            shard.partitions.resident.loadTotals(totals);
        } else if (hasValidIndex) {
            countedTotalsByQueueId.put(parseQueueId(row), totals);
        }
    }

    private void loadPartition(long queueId, byte[] record) {
        PartitionTotals countedTotals = countedTotalsByQueueId.remove(queueId);
        if (hasValidIndex && countedTotals == null) return;
        QueuePartition partition = shard.partitions.addStoredPartition(lastDescriptor, record);
        long groupId = partition.getDescriptor().getGroup().getGroupId();
        if (!shard.feeds.cache.isLoaded(groupId)) {
            pendingLoadCount++;
            shard.feeds.cache.loadFeed(groupId, this::finishLoad);
        }
        if (countedTotals != null) {
            shard.partitions.resident.loadPartition(partition, countedTotals);
        } else {
            shard.partitions.resident.addUncountedPartition(partition);
            shard.tenure.sealBatchIfFull();
        }
    }
}
