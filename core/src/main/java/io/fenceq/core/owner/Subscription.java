package io.fenceq.core.owner;

import io.fenceq.core.common.Context;
import io.fenceq.core.shard.QueuePartition;
import io.fenceq.protocol.v1.TaskState;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The supply and demand for one list of selectors, over all gateways. */
final class Subscription {
    private static final int MAX_COUNTED_PARTITIONS = 16;
    private static final int MAX_ANNOUNCED_TASKS = 4096;

    final List<String> selectors;
    final Announcer announcer;
    /** Pulls with unused credits, in the order in which they are served. */
    final Set<PendingPull> pulls = new LinkedHashSet<>();
    /** Served round-robin. It may hold partitions that are no longer dispatchable. */
    final Set<QueuePartition> readyPartitions = new LinkedHashSet<>();
    /** Partitions that have ready tasks, but await an index page. */
    final Set<QueuePartition> loadingPartitions = new LinkedHashSet<>();

    int immediatePullCount;
    boolean isChanged;

    Subscription(List<String> selectors, Context context, Announcer.PullTimeout pullTimeout) {
        this.selectors = selectors;
        announcer = new Announcer(context, this, pullTimeout);
    }

    boolean lacksCredits() {
        return pulls.isEmpty() && findReadyPartition() != null;
    }

    @Nullable
    QueuePartition findReadyPartition() {
        for (Iterator<QueuePartition> partitions = readyPartitions.iterator(); partitions.hasNext(); ) {
            QueuePartition partition = partitions.next();
            if (partition.isDispatchable()) return partition;
            partitions.remove();
        }
        return null;
    }

    /** Returns about how many tasks lack a credit; 0 only if none does. */
    int estimateReadyTasks() {
        if (findReadyPartition() == null) return loadingPartitions.size();
        long taskCount = 0;
        int partitionCount = 0;
        for (QueuePartition partition : readyPartitions) {
            if (partitionCount == MAX_COUNTED_PARTITIONS) break;
            partitionCount++;
            taskCount += partition.countTasks(TaskState.READY);
        }
        return (int) Math.min(MAX_ANNOUNCED_TASKS, taskCount + readyPartitions.size() - partitionCount);
    }
}
