package io.fenceq.core.shard.catalog;

import io.fenceq.core.proto.CatalogRecord;
import io.fenceq.core.proto.QueueDescriptor;
import java.time.Duration;
import java.util.List;

/**
 * Changes the catalog's record of the replay after a restore. The replay ends once `paused` has been set on every awaited
 * queue. An operator may never do that, so it has a deadline from the time at which the cluster can hand out tasks.
 */
public final class ReplayRecords {
    /** The creation of this queue ends the replay. Unlike a new request type, brokers of every release accept it. */
    public static final String END_MARKER_QUEUE = "fenceq.end-of-replay";

    private static final long TIMEOUT_MILLIS = Duration.ofHours(24).toMillis();

    private ReplayRecords() {}

    static boolean isRunning(CatalogRecord.Builder catalog, long wallMillis) {
        return catalog.getReplayQueuesCount() > 0 || wallMillis < catalog.getReplayDeadlineMillis();
    }

    public static void startTimeout(CatalogRecord.Builder catalog, long wallMillis) {
        catalog.clearReplayQueues().setReplayDeadlineMillis(wallMillis + TIMEOUT_MILLIS);
    }

    public static void endReplay(CatalogRecord.Builder catalog) {
        catalog.clearReplayQueues().clearReplayDeadlineMillis().clearAwaitedQueueCount();
    }

    /** {@code queue} is the restored queue before the first update of `paused`. */
    static void recordResume(CatalogRecord.Builder catalog, QueueDescriptor queue, long wallMillis) {
        if (catalog.getReplayQueuesCount() > 0) startTimeout(catalog, wallMillis);
        removeAwaitedQueue(catalog, queue);
    }

    /** {@code queue} is a restored queue whose `paused` was never updated. */
    static void recordDeletion(CatalogRecord.Builder catalog, QueueDescriptor queue, long wallMillis) {
        List<String> otherNames = catalog.getReplayQueuesList().stream()
                .filter(name -> !name.equals(queue.getName()))
                .toList();
        if (otherNames.isEmpty()) recordResume(catalog, queue, wallMillis);
        else removeAwaitedQueue(catalog.clearReplayQueues().addAllReplayQueues(otherNames), queue);
    }

    private static void removeAwaitedQueue(CatalogRecord.Builder catalog, QueueDescriptor queue) {
        if (queue.getWasPausedInBackup() && !catalog.getAwaitsPausedQueues()) return;
        if (catalog.getAwaitedQueueCount() <= 1) endReplay(catalog);
        else catalog.setAwaitedQueueCount(catalog.getAwaitedQueueCount() - 1);
    }
}
