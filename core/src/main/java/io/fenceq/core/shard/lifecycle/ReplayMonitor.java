package io.fenceq.core.shard.lifecycle;

import static io.fenceq.core.common.Context.CATALOG_SHARD;

import io.fenceq.core.common.Context;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.lease.ForeignShardReader;
import io.fenceq.core.proto.CatalogRecord;
import io.fenceq.core.proto.QueueDescriptor;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells which queues of a shard await the replay after a restore. A restored queue does until its `paused` is set. One that
 * is created meanwhile does until the catalog shows the end of the replay: it is not paused, so no operator would resume it.
 */
public final class ReplayMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(ReplayMonitor.class);

    private final Context context;
    private final ForeignShardReader reader;
    private final Runnable onReplayEnded;
    private boolean isReadPending;
    private boolean hasReplayEnded;
    private boolean hasWarned;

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
            if (catalog.getReplayQueuesCount() == 0) checkDeadline(catalog.getReplayDeadlineMillis());
            else readQueues(catalog.getReplayQueuesList());
        });
    }

    private void checkDeadline(long deadlineMillis) {
        boolean hasEnded = context.getWallMillis() >= deadlineMillis;
        if (!hasEnded && !hasWarned) {
            hasWarned = true;
            LOG.warn(
                    "Scheduled tasks of queues created since the restore are deferred until `fenceq backup resume`, or until {}",
                    Instant.ofEpochMilli(deadlineMillis));
        }
        finishRead(hasEnded);
    }

    /** CatalogRecord.replay_queues stays if a catalog owner of 0.4.0 resumes the queues, or if all are deleted. */
    private void readQueues(List<String> names) {
        List<byte[]> keys = names.stream()
                .map(name -> RowKeys.forName(RowKeys.QUEUE_NAME, name).toByteArray())
                .toList();
        reader.readRows(CATALOG_SHARD, keys, result -> {
            List<QueueDescriptor> queues = result.values().stream()
                    .filter(Objects::nonNull)
                    .map(value -> RowValues.parseValue(QueueDescriptor.parser(), value))
                    .filter(queue -> !queue.getIsCreatedDuringReplay())
                    .toList();
            finishRead(queues.isEmpty() || !queues.stream().allMatch(ReplayMonitor::isPausedByRestore));
        });
    }

    private void finishRead(boolean hasEnded) {
        isReadPending = false;
        hasReplayEnded = hasEnded;
        if (hasEnded) onReplayEnded.run();
    }
}
