package io.fenceq.core.monitoring;

import static io.fenceq.core.common.Context.MILLISECOND;
import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.partition.EvictedBacklog;
import io.fenceq.core.shard.partition.EvictedQueues;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.partition.WaitingAgeReader;
import io.fenceq.protocol.v1.TaskState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Measures the backlog of one owner's shards on demand. It visits the partitions in short steps between which other
 * work runs, and concurrent or frequent requests share one result. See journal/monitoring.md.
 */
final class BacklogSurvey {
    private static final long MAX_RESULT_AGE_NANOS = SECOND;
    private static final long STEP_INTERVAL_NANOS = MILLISECOND;
    /** A step ends with the partition at which its cost reaches this limit. A partition in memory costs 1. */
    private static final int MAX_STEP_COST = 250;

    private static final int PAGE_READ_COST = 1;
    /** The time that the index pages get to arrive before the partitions are visited once more. */
    private static final long PAGE_READ_DELAY_NANOS = 20 * MILLISECOND;
    /** The reads of evicted partitions continue after this timeout, for the next survey. */
    private static final long EVICTED_READ_TIMEOUT_NANOS = 500 * MILLISECOND;
    /** So do the reads of the waiting tasks' ages. */
    private static final long WAITING_AGE_TIMEOUT_NANOS = 250 * MILLISECOND;

    private final Context context;
    private final EvictedQueues evictedQueues;
    private final Supplier<List<Shard>> listShards;
    private final WaitingAgeReader waitingAges;
    private final Timers.Timer stepTimer;
    private final Timers.Timer waitingAgeTimer;
    private final Timers.Timer expiryTimer;
    private final ArrayDeque<Shard> remainingShards = new ArrayDeque<>();
    private final ArrayDeque<QueuePartition> remainingPartitions = new ArrayDeque<>();
    private final ArrayDeque<EvictedBacklog> remainingBacklogs = new ArrayDeque<>();
    private final ArrayDeque<WaitingAgeReader.Entry> remainingWaitingAges = new ArrayDeque<>();
    private List<Consumer<BacklogSum>> callbacks = new ArrayList<>();
    private BacklogSum sum = new BacklogSum();
    /** The partitions of {@link #sum} that have waiting tasks. */
    private List<WaitingAgeReader.Entry> waitingEntries = new ArrayList<>();

    private boolean hasMissingPages;
    private boolean isSecondPass;
    private boolean isResultCurrent;

    BacklogSurvey(Context context, Supplier<List<Shard>> listShards, EvictedQueues evictedQueues) {
        this.context = context;
        this.evictedQueues = evictedQueues;
        this.listShards = listShards;
        waitingAges = new WaitingAgeReader(context);
        waitingAgeTimer = context.timers.create(this::addWaitingAges);
        stepTimer = context.timers.create(this::visitPartitions);
        expiryTimer = context.timers.create(this::discardResult);
    }

    /** Calls {@code callback} once, possibly before returning. */
    void requestBacklog(Consumer<BacklogSum> callback) {
        if (isResultCurrent) {
            callback.accept(sum);
            return;
        }
        callbacks.add(callback);
        if (callbacks.size() > 1) return;
        isSecondPass = false;
        startPass(EVICTED_READ_TIMEOUT_NANOS);
        evictedQueues.completeBacklogs(() -> {
            if (!callbacks.isEmpty() && remainingWaitingAges.isEmpty()) stepTimer.scheduleWithin(0);
        });
    }

    private void startPass(long delayNanos) {
        resetSum();
        hasMissingPages = false;
        remainingShards.addAll(listShards.get());
        stepTimer.scheduleWithin(delayNanos);
    }

    private void resetSum() {
        sum = new BacklogSum();
        waitingEntries = new ArrayList<>();
    }

    private boolean isPassFinished() {
        return remainingShards.isEmpty() && remainingPartitions.isEmpty() && remainingBacklogs.isEmpty();
    }

    private void visitPartitions() {
        for (int cost = 0; cost < MAX_STEP_COST && !isPassFinished(); cost++) {
            QueuePartition partition = remainingPartitions.poll();
            if (partition != null) {
                long oldestReadyMillis = partition.readyTasks.findOldestReadyMillis();
                if (oldestReadyMillis < 0) {
                    cost += PAGE_READ_COST;
                    if (isSecondPass) oldestReadyMillis = partition.readyTasks.estimateBacklogAgeMillis();
                }
                hasMissingPages |= oldestReadyMillis < 0;
                sum.addPartition(partition, oldestReadyMillis);
                if (partition.countTasks(TaskState.WAITING) > 0) waitingEntries.add(waitingAges.getEntry(partition));
            } else if (!remainingBacklogs.isEmpty()) {
                addEvictedBacklog(remainingBacklogs.remove());
            } else if (evictedQueues.isEmpty()) {
                addShard(remainingShards.remove());
            } else {
                restartWithAllShards();
            }
        }
        if (!isPassFinished()) {
            stepTimer.scheduleWithin(STEP_INTERVAL_NANOS);
        } else if (hasMissingPages && !isSecondPass) {
            isSecondPass = true;
            startPass(PAGE_READ_DELAY_NANOS);
        } else {
            if (hasMissingPages) sum.markPartial();
            readWaitingAges();
        }
    }

    private void addEvictedBacklog(EvictedBacklog backlog) {
        sum.addEvictedBacklog(backlog, context.getNanos());
        if (backlog.countTasks(TaskState.WAITING) == 0) return;
        backlog.queue.forEachShardWithWaitingTasks(storage ->
                waitingEntries.add(waitingAges.getEntry(storage, backlog.queue.queueId, backlog.queue.name)));
    }

    private void readWaitingAges() {
        remainingWaitingAges.addAll(waitingEntries);
        waitingEntries = new ArrayList<>();
        waitingAges.removeUnusedEntries();
        if (remainingWaitingAges.isEmpty()) {
            publishResult();
            return;
        }
        waitingAgeTimer.scheduleWithin(WAITING_AGE_TIMEOUT_NANOS);
        waitingAges.startPass(() -> {
            if (!remainingWaitingAges.isEmpty()) waitingAgeTimer.scheduleWithin(0);
        });
    }

    private void addWaitingAges() {
        for (int cost = 0; cost < MAX_STEP_COST && !remainingWaitingAges.isEmpty(); cost++) {
            WaitingAgeReader.Entry entry = remainingWaitingAges.remove();
            sum.addWaitingAge(entry.queueName, entry.getAgeMillis());
        }
        if (remainingWaitingAges.isEmpty()) publishResult();
        else waitingAgeTimer.scheduleWithin(STEP_INTERVAL_NANOS);
    }

    private void addShard(Shard shard) {
        if (!shard.isOpen()) return;
        sum.countShard();
        sum.addIdlePartitions(shard.computeOtherTotals());
        sum.addEvictedPartitions(shard.partitions.evicted);
        remainingPartitions.addAll(shard.getPartitions());
    }

    /** An evicted backlog spans shards. Listing all at one instant counts each partition once, even if it moves later. */
    private void restartWithAllShards() {
        resetSum();
        remainingShards.clear();
        listShards.get().forEach(this::addShard);
        evictedQueues.listBacklogs().forEach(remainingBacklogs::add);
        if (!evictedQueues.areBacklogsComplete()) sum.markPartial();
    }

    private void discardResult() {
        isResultCurrent = false;
        sum = new BacklogSum();
    }

    private void publishResult() {
        isResultCurrent = true;
        expiryTimer.scheduleWithin(MAX_RESULT_AGE_NANOS);
        List<Consumer<BacklogSum>> finishedCallbacks = callbacks;
        callbacks = new ArrayList<>();
        for (Consumer<BacklogSum> callback : finishedCallbacks) callback.accept(sum);
    }
}
