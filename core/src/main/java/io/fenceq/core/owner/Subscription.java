package io.fenceq.core.owner;

import io.fenceq.core.common.Timers;
import io.fenceq.core.shard.QueuePartition;
import io.fenceq.protocol.v1.TaskState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The supply and demand for one list of selectors, over all gateways. */
final class Subscription {
    private static final int MAX_COUNTED_PARTITIONS = 16;
    private static final int MAX_ANNOUNCED_TASKS = 4096;

    final List<String> selectors;
    /** In the order of their next announcement. */
    final ArrayDeque<Subscriber> subscribers = new ArrayDeque<>();
    /** Announced subscribers that have pulled since, and so need a new number. */
    final List<Subscriber> pullingSubscribers = new ArrayList<>();
    /** Pulls with unused credits, in the order in which they are served. */
    final Set<PendingPull> pulls = new LinkedHashSet<>();
    /** Served round-robin. It may hold partitions that are no longer dispatchable. */
    final Set<QueuePartition> readyPartitions = new LinkedHashSet<>();
    /** Partitions that have ready tasks, but await an index page. */
    final Set<QueuePartition> loadingPartitions = new LinkedHashSet<>();

    final Timers.Timer announcementTimer;
    /** The number of subscribers in the last round of announcements; 0 while no ready task lacks a credit. */
    int announcementFanOut;

    int immediatePullCount;
    boolean isChanged;

    Subscription(List<String> selectors, Timers timers, Consumer<Subscription> announceAgain) {
        this.selectors = selectors;
        announcementTimer = timers.create(() -> announceAgain.accept(this));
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
