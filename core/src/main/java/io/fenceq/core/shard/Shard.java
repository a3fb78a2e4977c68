package io.fenceq.core.shard;

import io.fenceq.core.common.Context;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.lease.ForeignShardReader;
import io.fenceq.core.lease.ShardReader;
import io.fenceq.core.lease.Tenure;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.PartitionTotals;
import io.fenceq.core.ratelimit.PartitionLimiter.Permit;
import io.fenceq.core.shard.feed.Feeds;
import io.fenceq.core.shard.lifecycle.TaskLifecycle;
import io.fenceq.core.shard.operation.Operation;
import io.fenceq.core.shard.operation.OperationScheduler;
import io.fenceq.core.shard.partition.BacklogDetector;
import io.fenceq.core.shard.partition.LeaseGrant;
import io.fenceq.core.shard.partition.PartitionOperations;
import io.fenceq.core.shard.partition.PartitionOperations.PendingLease;
import io.fenceq.core.shard.partition.Partitions;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.partition.ReadyScan;
import io.fenceq.core.shard.row.CombinedTasks;
import io.fenceq.core.shard.row.DataLossRow;
import io.fenceq.core.shard.row.FormatRow;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.core.shard.split.Split;
import io.fenceq.core.shard.split.Splits;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.protocol.TaskStates;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.ShardLocation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One shard during one tenure: it creates, opens and closes the parts, and collects their changes for each commit. */
public final class Shard implements Preloadable {
    public final Context context;
    public final ShardResources resources;
    public final ShardListener listener;
    public final Tenure tenure;
    public final ShardReader reader;
    public final OperationScheduler operations;
    public final FormatRow format;
    public final TaskLifecycle lifecycle;
    public final DataLossRow dataLoss;
    public final Partitions partitions;

    public final ShardStorage storage;
    public final CombinedTasks combinedTasks;
    public final Feeds feeds;
    public final Splits splits;
    private final ShardLeaseRenewal leaseRenewal;
    private final LeaseScanner leaseScanner;
    /** Maintained by {@link LeaseNotices}. */
    int pendingNoticeCount;

    private boolean isLoaded;
    private boolean isClosed;

    /** Takes over a shard whose lease was just acquired. Pass it to {@code ShardLoader} next. */
    public Shard(ShardResources resources, ShardLocation location, LeaseRecord lease, ShardListener listener) {
        this.resources = resources;
        this.listener = listener;
        context = resources.context;
        format = new FormatRow(lease.lastSequence() > 0);
        tenure = new Tenure(context, resources.pipelines, location, lease, new TenureListener());
        reader = new ShardReader(resources.pipelines, tenure);
        storage = new ShardStorage(context, resources.storage, tenure, reader, this::countUnretiredTasks);
        combinedTasks = new CombinedTasks(
                storage, resources.waitingTaskBudget, task -> BacklogDetector.expectsLease(getPartition(task), task));
        dataLoss = new DataLossRow(storage);
        splits = new Splits(storage, resources.ancestorFilters);
        partitions = new Partitions(storage, resources.partitions, new OperationStarter(), listener, this::hasFeed);
        operations = new OperationScheduler(
                storage, partitions, combinedTasks, resources.getOperationMemory(location.group()));
        feeds = new Feeds(storage, partitions, resources.feedBudget);
        lifecycle = new TaskLifecycle(
                storage,
                partitions,
                operations,
                dataLoss,
                feeds,
                splits,
                new ForeignShardReader(resources.pipelines, this::isClosed),
                resources.rowKeys,
                resources.partitions.leaseBudget);
        leaseScanner = new LeaseScanner(this);
        leaseRenewal = new ShardLeaseRenewal(context, tenure);
    }

    public int getId() {
        return tenure.getShard();
    }

    /** Preloads what every enqueue, lease and completion reads. */
    @Override
    public int preloadMemory() {
        return tenure.preloadOpenBatch()
                + storage.rows.preloadMemory()
                + storage.waiters.preloadMemory()
                + operations.preloadMemory()
                + partitions.preloadMemory()
                + lifecycle.preloadMemory()
                + lifecycle.deadlines.preloadMemory()
                + combinedTasks.preloadMemory();
    }

    public boolean isOpen() {
        return isLoaded && !isClosed;
    }

    /** Returns the resident partitions in memory. Any other with an unfinished or dead-lettered task is evicted. */
    public Collection<QueuePartition> getPartitions() {
        return partitions.resident.getPartitions();
    }

    /** Returns the totals of the partitions that {@link #getPartitions} omits. */
    public PartitionTotals computeOtherTotals() {
        return partitions.resident.computeOtherTotals();
    }

    /** Sends a notice of each lease of {@code sessionIds}, and of each lease handed out through {@code gateways}. */
    public void sendLeaseNotices(Set<Long> sessionIds, Set<Long> gateways) {
        leaseScanner.requestNotices(sessionIds, gateways);
        lifecycle.deadlines.forEachLease(task -> {
            if (sessionIds.contains(task.record.sessionId) || gateways.contains(task.gatewayId)) {
                LeaseNotices.sendNotice(this, task);
            }
        });
    }

    /** Returns whether a notice of the takeover or of {@link #sendLeaseNotices} has yet to reach the listener. */
    public boolean hasPendingNotices() {
        return pendingNoticeCount > 0 || leaseScanner.hasPendingNotices();
    }

    /** Records the latest split of {@code group}, if this shard has an ancestor partition of it and does not know that yet. */
    public void adoptSplit(GroupRecord group) {
        Split split = splits.addSplit(group);
        if (split == null || !isOpen()) return;
        feeds.wakeReaders(group.getGroupId());
        KeyReservationScan.startScan(this, split);
    }

    /** Finds out whether another owner has taken the shard. */
    public void verifyOwnership() {
        tenure.renewLease();
    }

    /** Gives the shard up. Calls {@code onFinished} once the decided changes are committed or fenced. */
    public void handOver(Runnable onFinished) {
        close();
        awaitCommit(onFinished);
    }

    /** Calls {@code onFinished} once the store has confirmed or fenced a new commit, which may be empty. */
    private void awaitCommit(Runnable onFinished) {
        tenure.afterCommit(new Tenure.CommitCallback() {
            @Override
            public void onCommitted() {
                onFinished.run();
            }

            @Override
            public void onAbandoned(boolean wasSent) {
                onFinished.run();
            }
        });
    }

    /** Calls {@code onFinished} once the store has answered what an enqueue needs, reads and a commit, or the tenure has ended. */
    public void checkStore(Runnable onFinished) {
        operations.execute(new Operation(operations) {
            @Override
            public void run() {
                // No queue or ordering group has the ID 0.
                requireTask(resources.rowKeys.forTask(0, ""));
                requireKey(resources.rowKeys.forOrderingKey(0, ""));
            }

            @Override
            protected void onEnded() {
                awaitCommit(onFinished);
            }
        });
    }

    /** Returns the latest wall-clock time for which a task may wait. One clock that is behind does not lower it. */
    public long getMaxDueMillis() {
        return Math.max(context.getWallMillis(), tenure.getStoreWallMillis()) + Context.MAX_DELAY_MILLIS;
    }

    public boolean isClosed() {
        return isClosed;
    }

    private boolean hasFeed(QueuePartition partition) {
        return feeds.isEnabled(partition.getDescriptor().getGroup());
    }

    private boolean hasTasks(TaskState state) {
        return countTasks(state) > 0;
    }

    public long countUnretiredTasks() {
        return TaskStates.LISTABLE.stream().mapToLong(this::countTasks).sum();
    }

    public long countTasks(TaskState state) {
        return partitions.evicted.countTasks(state)
                + getPartitions().stream()
                        .mapToLong(partition -> partition.countTasks(state))
                        .sum();
    }

    public void open() {
        isLoaded = true;
        partitions.countLimitedLeases();
        combinedTasks.open();
        List<TaskRow> adoptedLeases = new ArrayList<>();
        lifecycle.deadlines.forEachLease(adoptedLeases::add);
        adoptedLeases.forEach(task -> LeaseNotices.sendNotice(this, task));
        boolean hasUnloadedLeases = countTasks(TaskState.LEASED) > adoptedLeases.size();
        boolean hasDelayedTasks = hasTasks(TaskState.DELAYED);
        lifecycle.deadlines.start(hasDelayedTasks, hasTasks(TaskState.SCHEDULED), leaseScanner::recordOmittedLease);
        if (hasUnloadedLeases) leaseScanner.loadInheritedLeases();
        leaseRenewal.scheduleRenewal();
        if (hasDelayedTasks && !format.areTimersMigrated()) {
            operations.execute(new TimerMigration(this, RowKeys.forTable(RowKeys.TIMER)));
        } else {
            format.finishTimerMigration();
        }
        for (QueuePartition partition : getPartitions()) {
            if (partition.countTasks(TaskState.READY) > 0) listener.onTasksReady(partition);
        }
        partitions.evicted.publishReadyTasks();
        for (Split split : splits.listSplits()) KeyReservationScan.startScan(this, split);
        listener.onOpened(this);
    }

    /** Returns the partition of an unfinished or dead-lettered task. */
    public QueuePartition getPartition(TaskRow task) {
        return partitions.getPartition(task);
    }

    private void close() {
        if (isClosed) return;
        isClosed = true;
        reader.close();
        storage.filters.close();
        combinedTasks.close();
        storage.rows.close();
        operations.close();
        storage.waiters.close();
        lifecycle.deadlines.close();
        leaseRenewal.close();
        leaseScanner.close();
        partitions.resident.close();
        partitions.close();
        feeds.cache.close();
    }

    private final class OperationStarter implements PartitionOperations {
        @Override
        public boolean isShardOpen() {
            return isOpen();
        }

        @Override
        public @Nullable TaskRow findFirstCombinedWaitingTask(long queueId) {
            return combinedTasks.findFirstWaitingTask(queueId);
        }

        @Override
        public PendingLease startLease(
                QueuePartition partition, IndexEntry pointer, LeaseGrant grant, @Nullable Permit permit) {
            var lease = new LeaseOperation(Shard.this, partition, pointer, grant, permit);
            operations.execute(lease);
            if (!lease.isEnded()) lease.reserveLease();
            return lease;
        }

        @Override
        public void startLoad(long queueId, Runnable onLoaded) {
            operations.execute(new Operation(operations) {
                @Override
                public void run() {
                    requirePartition(queueId);
                    if (!isWaiting()) onLoaded.run();
                }
            });
        }

        @Override
        public boolean isFeedLoaded(long groupId) {
            return feeds.cache.isLoaded(groupId);
        }

        @Override
        public Runnable loadFeed(long groupId, Runnable onLoaded) {
            return feeds.cache.loadFeed(groupId, onLoaded);
        }

        @Override
        public void startScan(QueuePartition partition, ReadyScan scan) {
            operations.execute(new ReadyScanOperation(Shard.this, partition, scan));
        }

        @Override
        public void startRescheduling(QueuePartition partition, int passNumber) {
            operations.execute(new SharedDelayRescheduling(Shard.this, partition, passNumber, 0));
        }
    }

    private final class TenureListener implements Tenure.Listener {
        @Override
        public void encodeChanges(Mutations.Builder mutations) {
            format.encodeChanges(mutations);
            storage.rows.encodeChanges(mutations);
            storage.filters.encodeChanges(mutations);
            splits.encodeChanges(mutations);
            partitions.resident.encodeChanges(mutations);
            lifecycle.encodeChanges(mutations);
            feeds.encodeChanges(mutations);
        }

        @Override
        public int preloadMemory() {
            return format.preloadMemory()
                    + storage.rows.preloadMemory()
                    + partitions.resident.preloadMemory()
                    + lifecycle.preloadMemory();
        }

        @Override
        public void addChildren(List<Preloadable> children) {
            storage.rows.addChildren(children);
        }

        @Override
        public int countAddedBytes() {
            return storage.rows.countAddedBytes();
        }

        @Override
        public void onFenced() {
            close();
            listener.onFenced(Shard.this);
        }
    }
}
