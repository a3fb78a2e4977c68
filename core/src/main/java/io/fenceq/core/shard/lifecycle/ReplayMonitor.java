package io.fenceq.core.shard.lifecycle;

import static io.fenceq.core.common.Context.CATALOG_SHARD;

import io.fenceq.core.common.Context;
import io.fenceq.core.format.ReplayRecords;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.lease.ForeignShardReader;
import io.fenceq.core.proto.CatalogRecord;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.store.ReadResult;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells which queues of a shard await the replay after a restore. A restored queue does until its `paused` is set. One that
 * is created meanwhile does until the catalog shows the end of the replay: it is not paused, so no operator would resume it.
 */
public final class ReplayMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(ReplayMonitor.class);
    private static final long WARNING_INTERVAL_NANOS = 600 * Context.SECOND;

    private final Context context;
    private final ForeignShardReader reader;
    private final Runnable onReplayEnded;
    private boolean isReadPending;
    private boolean hasReplayEnded;
    private long nextWarningNanos = Long.MIN_VALUE;

    /** The replay awaits no queue whose row in the catalog has a lower key. */
    private byte[] scanStartKey = RowKeys.forTable(RowKeys.QUEUE_NAME);

    ReplayMonitor(Context context, ForeignShardReader reader, Runnable onReplayEnded) {
        this.context = context;
        this.reader = reader;
        this.onReplayEnded = onReplayEnded;
    }

    /** A catalog owner of 0.4.0 resumes a queue without clearing awaits_replay. */
    public static boolean isPausedByRestore(QueueDescriptor queue) {
        return queue.getAwaitsReplay() && queue.getSettings().getPaused();
    }

    /** For a queue that was created during the replay, returns true until a read that this call starts has seen its end. */
    boolean awaitsReplay(QueueDescriptor queue) {
        if (!queue.getIsCreatedDuringReplay()) return isPausedByRestore(queue);
        if (!hasReplayEnded && !isReadPending) readCatalog();
        return !hasReplayEnded;
    }

    private void readCatalog() {
        isReadPending = true;
        reader.readRows(CATALOG_SHARD, List.of(RowKeys.forTable(RowKeys.CATALOG)), result -> {
            byte[] value = result.values().get(0);
            CatalogRecord catalog = value == null
                    ? CatalogRecord.getDefaultInstance()
                    : RowValues.parseValue(CatalogRecord.parser(), value);
            if (!ReplayRecords.mayBeRunning(catalog)) recordEnd();
            else if (catalog.getAwaitsEndRequest()) recordWait("`paused` is set on them");
            else findAwaitedQueue(catalog, 1);
        });
    }

    /** Only the queues' rows show what a catalog owner of 0.4.0 has resumed or deleted. */
    private void findAwaitedQueue(CatalogRecord catalog, int maxRows) {
        reader.scanRows(CATALOG_SHARD, scanStartKey, RowKeys.forTable(RowKeys.QUEUE_NAME + 1), maxRows, page -> {
            for (ReadResult.Row row : page.rows()) {
                QueueDescriptor queue = RowValues.parseValue(QueueDescriptor.parser(), row.value());
                if (isPausedByRestore(queue) && ReplayRecords.isAwaited(catalog, queue.getWasPausedInBackup())) {
                    scanStartKey = row.key();
                    recordWait("`paused` is set on each restored queue, such as queue=" + queue.getName());
                    return;
                }
            }
            byte[] nextKey = RowKeys.getNextPageKey(page);
            if (nextKey == null) {
                recordEnd();
            } else {
                scanStartKey = nextKey;
                findAwaitedQueue(catalog, context.options.maxPageRows());
            }
        });
    }

    private void recordWait(String endCondition) {
        isReadPending = false;
        if (context.getNanos() < nextWarningNanos) return;
        nextWarningNanos = context.getNanos() + WARNING_INTERVAL_NANOS;
        LOG.warn(
                "Scheduled tasks of queues created since the restore are deferred until `fenceq backup resume`, or until {}",
                endCondition);
    }

    private void recordEnd() {
        isReadPending = false;
        hasReplayEnded = true;
        onReplayEnded.run();
    }
}
