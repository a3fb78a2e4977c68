package io.fenceq.core.admission;

import io.fenceq.core.call.ShardCall;
import io.fenceq.core.common.Context;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.protocol.Enqueues;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/** An owner's schedulers, and what they share. Each store group has one, so a slow group delays only its own shards. */
public final class AdmissionControl {
    /** Stands for a million tasks. */
    private static final int MAX_SAMPLED_KEYS = 16_384;

    /** The cost of the largest valid batch. Its parts arrive at once, and must all fit into an idle owner. */
    private static final int MAX_BATCH_COST = Costs.computeCost(Enqueues.MAX_BATCH_TASKS, Enqueues.MAX_BATCH_BYTES);

    final Runnable onChunkStarted;
    private final Context context;
    private final IntToLongFunction minStoreNanosByGroup;
    private final IntPredicate isWriterBehindByGroup;
    private final List<WorkScheduler> schedulers = new ArrayList<>();
    private final LongLinkedOpenHashSet sampledKeys = new LongLinkedOpenHashSet();
    private final LongLinkedOpenHashSet abandonedEnqueueIds = new LongLinkedOpenHashSet();

    /**
     * @param minStoreNanosByGroup gives the lowest recent latency of any store request
     * @param isWriterBehindByGroup see {@link io.fenceq.store.Store#isWriterBehind}
     * @param onChunkStarted runs each time that a chunk of waiting work has started at once
     */
    public AdmissionControl(
            Context context,
            IntToLongFunction minStoreNanosByGroup,
            IntPredicate isWriterBehindByGroup,
            Runnable onChunkStarted) {
        this.isWriterBehindByGroup = isWriterBehindByGroup;
        this.onChunkStarted = onChunkStarted;
        this.minStoreNanosByGroup = minStoreNanosByGroup;
        this.context = context;
    }

    /** Returns an ID for {@link #abandonEnqueue}. If two gateways draw the same one, an enqueue is refused needlessly. */
    public static long getEnqueueId(ShardRequest enqueue) {
        return getEnqueueId(enqueue.getId(), enqueue.getCallIds(0));
    }

    public static long getEnqueueId(long requestId, int firstCallId) {
        return requestId << Integer.SIZE | Integer.toUnsignedLong(firstCallId);
    }

    public WorkScheduler getScheduler(int shard) {
        int group = context.layout.getGroup(shard);
        while (schedulers.size() <= group) schedulers.add(new WorkScheduler(context, this));
        return schedulers.get(group);
    }

    public void startWaitingWork() {
        for (int group = 0; group < schedulers.size(); group++) {
            WorkScheduler scheduler = schedulers.get(group);
            scheduler.setMinStoreLatency(minStoreNanosByGroup.applyAsLong(group));
            scheduler.setWriterBehind(isWriterBehindByGroup.test(group));
            scheduler.startWaitingWork();
        }
    }

    /** Returns whether the owner gets more enqueues than it can start. */
    public boolean isSaturated() {
        for (WorkScheduler scheduler : schedulers) {
            if (scheduler.isSaturated()) return true;
        }
        return false;
    }

    /** Refuses the enqueue unless it has started. */
    public void abandonEnqueue(long enqueueId) {
        abandonedEnqueueIds.add(enqueueId);
        if (abandonedEnqueueIds.size() > context.options.maxPendingEnqueues()) abandonedEnqueueIds.removeFirstLong();
    }

    boolean isFirstAbandoned(EnqueueFlow flow) {
        if (abandonedEnqueueIds.isEmpty()) return false;
        ShardCall enqueue = flow.getFirst().call;
        return abandonedEnqueueIds.contains(getEnqueueId(enqueue.id, enqueue.callId));
    }

    /** Returns whether the task key of {@code enqueue} has not arrived recently. */
    boolean addSampledKey(ShardCall enqueue) {
        int keyHash = enqueue.tasks.get(0).getTaskKey().hashCode();
        boolean isNew = sampledKeys.addAndMoveToLast(
                enqueue.getFirstQueueId() << Integer.SIZE | Integer.toUnsignedLong(keyHash));
        if (sampledKeys.size() > MAX_SAMPLED_KEYS) sampledKeys.removeFirstLong();
        return isNew;
    }

    /** The second half of the memory for waiting enqueues is for the queues that have few. If the first half is below MAX_BATCH_COST, batches may exceed it by the difference. */
    boolean hasWaitingCapacity(boolean isAmongLongest) {
        long waitingCost = 0;
        long batchCost = 0;
        for (WorkScheduler scheduler : schedulers) {
            waitingCost += scheduler.getWaitingCost();
            batchCost += scheduler.getWaitingBatchCost();
        }
        int maxCost = context.options.maxPendingEnqueues();
        long exemptCost = Math.min(batchCost, Math.max(0, MAX_BATCH_COST - maxCost / 2));
        // These would otherwise be in the total window.
        exemptCost = Math.max(exemptCost, Math.min(countWaitingBacklogCost(), maxCost / 2));
        return (waitingCost - exemptCost) * (isAmongLongest ? 2 : 1) < maxCost;
    }

    /** Returns whether the enqueues behind backlogs can wait for the {@link BulkWindow} without a risk of refusals. */
    boolean hasYieldingCapacity() {
        return 8 * countWaitingBacklogCost() < 7L * context.options.maxPendingEnqueues();
    }

    private long countWaitingBacklogCost() {
        long cost = 0;
        for (WorkScheduler scheduler : schedulers) cost += scheduler.getWaitingBacklogCost();
        return cost;
    }
}
