package io.fenceq.core.shard.lifecycle;

import io.fenceq.core.proto.CatalogRecord;
import io.fenceq.core.proto.CatalogRecordOrBuilder;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.UpdateQueueRequest;

/**
 * The catalog's record of the replay after a restore. The replay ends once `paused` has been set on every awaited queue. It
 * has no timeout, because a scheduled task would then overtake the tasks that are replayed later.
 */
public final class ReplayRecords {
    /** The creation of this queue ends the replay. Unlike a new request type, brokers of every release accept it. */
    public static final String END_MARKER_QUEUE = "fenceq.end-of-replay";

    /** The catalog discards this label. If a change's result has it, an owner of 0.4.0 made the change, and ended no replay. */
    public static final String PROBE_LABEL = "fenceq:end-of-replay";

    private ReplayRecords() {}

    /** Stays true if a catalog owner of 0.4.0 has resumed or deleted an awaited queue. */
    public static boolean mayBeRunning(CatalogRecordOrBuilder catalog) {
        return catalog.getAwaitedQueueCount() > 0 || catalog.getAwaitsEndMarker();
    }

    /** Returns whether the replay awaits a queue that has awaits_replay. */
    public static boolean isAwaited(CatalogRecordOrBuilder catalog, boolean wasPausedInBackup) {
        return !wasPausedInBackup || catalog.getAwaitsPausedQueues();
    }

    /** Omits `paused` from an update by `backup resume`, which has PROBE_LABEL, if the restore's pause has already ended. */
    public static QueueSettings selectSettings(QueueDescriptor queue, UpdateQueueRequest update) {
        return update.containsLabels(PROBE_LABEL) && queue.hasWasPausedInBackup() && !queue.getAwaitsReplay()
                ? update.getSettings().toBuilder().clearPaused().build()
                : update.getSettings();
    }

    public static void endReplay(CatalogRecord.Builder catalog) {
        catalog.clearAwaitedQueueCount().clearAwaitsEndMarker();
    }

    /** {@code queue} is a restored queue before its deletion, or before the first update of its `paused`. */
    public static void removeAwaitedQueue(CatalogRecord.Builder catalog, QueueDescriptor queue) {
        if (catalog.getAwaitedQueueCount() > 0 && isAwaited(catalog, queue.getWasPausedInBackup()))
            catalog.setAwaitedQueueCount(catalog.getAwaitedQueueCount() - 1);
    }
}
