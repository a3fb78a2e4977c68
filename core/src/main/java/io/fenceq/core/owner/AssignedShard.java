package io.fenceq.core.owner;

import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.admission.EnqueueTarget;
import io.fenceq.core.call.ShardCall;
import io.fenceq.core.common.CallTotals;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.PendingRequestLimit;
import io.fenceq.core.common.Timers;
import io.fenceq.core.lease.LeaseAcquisition;
import io.fenceq.core.metrics.CoreMetrics.Latency;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.SessionNotice;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.ShardListener;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.request.RequestOperations;
import io.fenceq.core.shard.takeover.ShardLoader;
import io.fenceq.protocol.v1.TaskState;
import java.util.ArrayDeque;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A shard that placement assigns to this broker. It is acquired, and acquired again whenever its tenure is fenced. */
final class AssignedShard implements ShardListener, EnqueueTarget, ShardCall.Listener {
    private static final long MAX_HOLD_TIME_NANOS = SECOND;
    /** The share of the owner's pending requests that one shard may have, so that a flooded queue spares the others. */
    private static final int ADMISSION_SHARE = 4;

    final int id;
    /** Maintained by {@link Owner}. */
    int unrecordedRequestCount;

    private final Owner owner;
    private final PendingRequestLimit admission;
    // Requests that arrived before the shard was open.
    private final ArrayDeque<ShardCall> heldRequests = new ArrayDeque<>();
    private final Timers.Timer holdTimer;
    private LeaseAcquisition acquisition;
    private @Nullable Shard shard;
    private long acquisitionStartNanos;
    private boolean isHandedOver;
    private boolean isCountedAsOwned;

    AssignedShard(Owner owner, int id) {
        this.owner = owner;
        this.id = id;
        admission = new PendingRequestLimit(
                owner.context,
                "shard " + id,
                owner.context.options.maxPendingEnqueues() / ADMISSION_SHARE,
                owner.context.options.maxPendingBytes() / ADMISSION_SHARE);
        holdTimer = owner.context.timers.create(this::rejectHeldRequests);
        acquisition = startAcquisition();
    }

    @Nullable
    Shard getShard() {
        return shard;
    }

    boolean isOpen() {
        return shard != null && shard.isOpen();
    }

    void handleCall(ShardCall call) {
        if (isOpen() && call.isEnqueue())
            owner.admissionControl.getScheduler(id).submitEnqueue(call, this);
        else admitCall(call);
    }

    /** The shard may have closed while the enqueue waited. */
    @Override
    public void startEnqueue(ShardCall call) {
        if (isOpen()) admitCall(call);
        else call.reject(ShardResponse.Rejection.NOT_OWNER);
    }

    @Override
    public boolean isBehindBacklog(ShardCall call) {
        QueuePartition partition = shard == null ? null : shard.partitions.findPartition(call.getFirstQueueId());
        return partition != null
                && partition.readyTasks.hasBacklog(call.tasks.get(0).options.getFairnessKey());
    }

    private void admitCall(ShardCall call) {
        // The scheduler limits the enqueues of an open shard.
        boolean isScheduled = isOpen() && call.isEnqueue();
        PendingRequestLimit limit = isScheduled || hasCapacity(admission, call) ? owner.admission : admission;
        if (!hasCapacity(limit, call)) {
            call.answer(ShardResponse.newBuilder().setResponse(limit.createRefusal()));
            return;
        }
        countCall(call, 1);
        if (shard != null && shard.isOpen()) {
            RequestOperations.startRequest(shard, call);
        } else {
            heldRequests.add(call);
            holdTimer.scheduleWithin(MAX_HOLD_TIME_NANOS);
        }
    }

    /** {@code sign} is 1 to count {@code call} as pending until its answer, and -1 to undo that. */
    private void countCall(ShardCall call, int sign) {
        admission.update(call.tasks.size(), call.receipt != null, call.heapBytes, sign);
        owner.admission.update(call.tasks.size(), call.receipt != null, call.heapBytes, sign);
        call.shardListener = sign > 0 ? this : null;
    }

    @Override
    public int preloadMemory() {
        return admission.preloadMemory();
    }

    @Override
    public void onAnswered(CallTotals calls, boolean isSuccessful) {
        admission.removeCalls(calls);
        owner.admission.removeCalls(calls);
    }

    private static boolean hasCapacity(PendingRequestLimit limit, ShardCall call) {
        return limit.hasCapacity(call.tasks.size(), call.receipt != null, call.heapBytes);
    }

    void sendLeaseNotices(Set<Long> sessionIds, Set<Long> gateways) {
        if (shard != null) shard.sendLeaseNotices(sessionIds, gateways);
    }

    void verifyOwnership() {
        if (shard != null) shard.verifyOwnership();
    }

    int getStoreGroup() {
        return shard != null ? shard.tenure.getLocation().group() : owner.context.layout.getGroup(id);
    }

    /** An idle tenure would not meet the seal, and its replica set may be about to stop. */
    void applyLayout() {
        acquisition.applyLayout();
        if (shard != null && owner.context.layout.getLocation(id).isAfter(shard.tenure.getLocation())) endTenure();
    }

    /** Abandons the uncommitted work, as if another owner had taken the shard. */
    void endTenure() {
        if (shard != null) shard.tenure.fence();
    }

    /**
     * Stops serving and finishes the pending commits. The next owner does not wait for that: it needs two store round
     * trips to acquire, and the gateways retry whatever it fences.
     */
    void handOver(Runnable onFinished) {
        isHandedOver = true;
        countAsOwned(false);
        acquisition.cancel();
        rejectHeldRequests();
        if (shard == null) onFinished.run();
        else shard.handOver(onFinished);
    }

    @Override
    public void onOpened(Shard openedShard) {
        countAsOwned(isOpen());
        owner.context.metrics.recordLatency(Latency.TAKEOVER, owner.context.getNanos() - acquisitionStartNanos);
        holdTimer.cancel();
        if (id == Context.CATALOG_SHARD && isOpen()) owner.catalogWatches.onCatalogOpened(openedShard);
        for (ShardCall held; (held = heldRequests.poll()) != null; ) {
            if (isOpen() && held.isEnqueue()) {
                // Started at once, the held enqueues of all shards would exceed the admission window many times.
                countCall(held, -1);
                owner.admissionControl.getScheduler(id).submitHeldEnqueue(held, this);
            } else {
                RequestOperations.startRequest(openedShard, held);
            }
        }
    }

    @Override
    public void onQueueCreated(QueueDescriptor queue) {
        owner.catalogWatches.onQueueCreated(queue);
    }

    @Override
    public void onFenced(Shard fencedShard) {
        shard = null;
        countAsOwned(false);
        if (!isHandedOver) acquisition = startAcquisition();
    }

    @Override
    public void onRouteOutdated(QueuePartition partition) {
        owner.dispatcher.reportOutdatedRoute(partition);
    }

    @Override
    public void onPartitionRemoved(QueuePartition partition) {
        owner.dispatcher.removePartition(partition);
    }

    @Override
    public boolean isPartitionInDemand(QueuePartition partition) {
        return owner.dispatcher.index.isInDemand(partition);
    }

    @Override
    public void onTasksReady(QueuePartition partition) {
        owner.dispatcher.markReady(partition);
    }

    @Override
    public void onTaskLeased(QueuePartition partition, @Nullable TaskState lateState) {
        // The backlog behind a queue's limit is intended, so it must not pace enqueues.
        long backlogCount = partition.hasRateLimit()
                ? 0
                : partition.countTasks(TaskState.READY)
                        + partition.countTasks(TaskState.WAITING)
                        - partition.countTasks(TaskState.LEASED);
        owner.admissionControl.getScheduler(id).recordLease(lateState, partition.lastAttemptNanos, backlogCount);
    }

    @Override
    public void onLeaseNotice(QueuePartition partition, SessionNotice notice) {
        owner.dispatcher.sendNotice(partition, notice);
    }

    private void countAsOwned(boolean isOwned) {
        if (isOwned != isCountedAsOwned) owner.countOwnedShards(isOwned ? 1 : -1);
        isCountedAsOwned = isOwned;
    }

    private LeaseAcquisition startAcquisition() {
        acquisitionStartNanos = owner.context.getNanos();
        return new LeaseAcquisition(owner.context, owner.pipelines, owner.membership, id, (location, lease) -> {
            shard = new Shard(owner.resources, location, lease, this);
            ShardLoader.loadShard(shard, lease, heldRequests::size);
        });
    }

    private void rejectHeldRequests() {
        holdTimer.cancel();
        for (ShardCall held; (held = heldRequests.poll()) != null; ) {
            held.reject(ShardResponse.Rejection.NOT_OWNER);
        }
    }
}
