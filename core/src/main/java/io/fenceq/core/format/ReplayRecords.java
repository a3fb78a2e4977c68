package io.fenceq.core.format;

import io.fenceq.core.proto.CatalogRecord;
import io.fenceq.core.proto.CatalogRecordOrBuilder;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.protocol.v1.EndReplayRequest;

/**
 * The catalog's record of the replay after a restore. The replay ends once `paused` has been set on every awaited queue, or by an EndReplay request. It
 * has no timeout, because a scheduled task would then overtake the tasks that are replayed later.
 */
public final class ReplayRecords {
    private ReplayRecords() {}

    /** Stays true if a catalog owner of 0.4.0 has resumed or deleted an awaited queue. */
    public static boolean mayBeRunning(CatalogRecordOrBuilder catalog) {
        return catalog.getAwaitedQueueCount() > 0 || catalog.getAwaitsEndRequest();
    }

    /** Returns whether the replay awaits a queue that has awaits_replay. */
    public static boolean isAwaited(CatalogRecordOrBuilder catalog, boolean wasPausedInBackup) {
        return !wasPausedInBackup || catalog.getAwaitsPausedQueues();
    }

    /** Returns whether nobody has set `paused` since the restore. A release before 0.4.1 left only the version to show that. */
    public static boolean hasRestoredSettings(QueueDescriptor queue, EndReplayRequest ending) {
        return queue.getAwaitsReplay()
                || (queue.getSettings().getPaused()
                        && queue.getQueueId() == ending.getBackupQueueId()
                        && queue.getVersion() == ending.getBackupVersion());
    }

    /** See {@code EndReplayRequest.skips_undecided_queue}. */
    public static boolean isSkippedAsUndecided(QueueDescriptor queue, EndReplayRequest ending) {
        return ending.getSkipsUndecidedQueue() && queue.getAwaitsReplay() && queue.getWasPausedOnlyByRestore();
    }

    public static void endReplay(CatalogRecord.Builder catalog) {
        catalog.clearAwaitedQueueCount().clearAwaitsEndRequest();
    }

    /** {@code queue} is a restored queue before its deletion, or before the first update of its `paused`. */
    public static void removeAwaitedQueue(CatalogRecord.Builder catalog, QueueDescriptor queue) {
        if (catalog.getAwaitedQueueCount() > 0 && isAwaited(catalog, queue.getWasPausedInBackup()))
            catalog.setAwaitedQueueCount(catalog.getAwaitedQueueCount() - 1);
    }
}
