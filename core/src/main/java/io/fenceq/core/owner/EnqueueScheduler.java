package io.fenceq.core.owner;

import static io.fenceq.core.common.Context.MILLISECOND;
import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.CoreMetrics;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * Decides when an owner starts an enqueue, so that waiting happens here, in fair order and before any work is spent,
 * rather than in the core thread and the store, where it would delay completions and all queues.
 *
 * <p>An enqueue starts at once if its queue has none waiting and the {@link ConcurrencyLimit} allows it. The others wait
 * and start round-robin by queue, within a second limit of at most that size. So a flooded queue soon has enqueues waiting,
 * and leaves the first limit to the other queues. Once too many wait, the queues with the most are refused.
 */
final class EnqueueScheduler {
    /** How long the enqueues of an overloaded owner wait, at the current throughput. */
    private static final long OVERLOADED_WAIT = 200 * MILLISECOND;

    /** The same for an isolated queue. Waiting enqueues lengthen the garbage collections, which delay every queue. */
    private static final long ISOLATED_WAIT = 50 * MILLISECOND;

    private static final long MAX_OVERLOADED_WAIT = 600 * MILLISECOND;

    /** Bridges the moments in which a second queue waits, or the sampled demand is low by chance. */
    private static final long MIN_ISOLATION = 500 * MILLISECOND;

    /** Well within the gateway's deadline, so that the client learns that the enqueue was not applied. */
    private static final long MAX_WAIT = 3 * SECOND;

    /** Paced enqueues start in batches of this period. */
    private static final long PACING_PERIOD = MILLISECOND;

    /** This much payload takes about as long as one more task. */
    static final int BYTES_PER_TASK = 2 << 10;

    /** No queue has this ID. */
    private static final long SHARED_QUEUE_ID = -1;

    /** An enqueue from its arrival, and its responder once it has started. */
    private final class Enqueue implements Consumer<ShardResponse.Builder> {
        final ShardRequest request;
        final Consumer<ShardResponse.Builder> responder;
        final BiConsumer<ShardRequest, Consumer<ShardResponse.Builder>> handler;
        final int weight;
        long sinceNanos = context.getNanos();
        boolean hasWaited;

        Enqueue(
                ShardRequest request,
                Consumer<ShardResponse.Builder> responder,
                BiConsumer<ShardRequest, Consumer<ShardResponse.Builder>> handler) {
            this.request = request;
            this.responder = responder;
            this.handler = handler;
            weight = request.getQueueIdsCount() + request.getRequest().getSerializedSize() / BYTES_PER_TASK;
        }

        @Override
        public void accept(ShardResponse.Builder response) {
            // A rejection or an error may not have reached the store.
            finishEnqueue(
                    this, response.hasResponse() && !response.getResponse().hasProblem());
            responder.accept(response);
        }
    }

    private static final class WaitingQueue {
        final long queueId;
        final ArrayDeque<Enqueue> enqueues = new ArrayDeque<>();
        int weight;

        WaitingQueue(long queueId) {
            this.queueId = queueId;
        }
    }

    private final Context context;
    private final IntSupplier ownerWaitingWeight;
    private final ConcurrencyLimit limit;
    private final Map<Long, WaitingQueue> queuesById = new HashMap<>();
    private final ArrayDeque<WaitingQueue> rotation = new ArrayDeque<>();
    private final FloodDetector floodDetector = new FloodDetector();
    private final Timers.Timer expiryTimer;
    private final Timers.Timer pacingTimer;
    private int immediateWeight;
    private int releasedWeight;
    private int waitingWeight;
    private long lastImmediateNanos;
    private long isolationEndNanos;
    private long floodedQueueId;
    private int floodedShard;
    private long nextStartNanos;

    EnqueueScheduler(Context context, IntSupplier ownerWaitingWeight) {
        this.ownerWaitingWeight = ownerWaitingWeight;
        this.context = context;
        limit = new ConcurrencyLimit(context, context.options.maxPendingEnqueues() / 8);
        expiryTimer = context.timers.create(this::expireEnqueues);
        pacingTimer = context.timers.create(this::startWaitingEnqueues);
    }

    /** Passes {@code request} and a responder to {@code handler}, now or later, or refuses it. */
    void submit(
            ShardRequest request,
            Consumer<ShardResponse.Builder> responder,
            BiConsumer<ShardRequest, Consumer<ShardResponse.Builder>> handler) {
        var enqueue = new Enqueue(request, responder, handler);
        WaitingQueue queue = rotation.isEmpty() ? null : queuesById.get(selectQueueId(request));
        if (queue == null && mayStartImmediately(request.getQueueIds(0))) {
            startImmediately(enqueue);
            return;
        }
        floodDetector.recordArrival(request.getRequest(), enqueue.sinceNanos);
        if (isFull(request.getQueueIds(0), queue == null ? 0 : queue.weight)) {
            refuse(enqueue);
            return;
        }
        if (queue == null) {
            queue = new WaitingQueue(selectQueueId(request));
            queuesById.put(queue.queueId, queue);
            rotation.add(queue);
        }
        queue.enqueues.add(enqueue);
        queue.weight += enqueue.weight;
        waitingWeight += enqueue.weight;
        expiryTimer.scheduleBy(enqueue.sinceNanos + OVERLOADED_WAIT);
    }

    boolean hasIsolatedQueue(int shard) {
        return limit.isIsolating() && shard == floodedShard;
    }

    int getWaitingWeight() {
        return waitingWeight;
    }

    boolean admitHandOut(long queueId, long readyCount, int pendingCount) {
        return limit.admitHandOut(readyCount, pendingCount, limit.isIsolating() && !isIsolated(queueId));
    }

    void startWaitingEnqueues() {
        if (limit.isIsolating() && !rotation.isEmpty()) startOtherQueues();
        while (!rotation.isEmpty() && releasedWeight < limit.getBacklogLimit()) {
            long nowNanos = context.getNanos();
            if (nextStartNanos > nowNanos) {
                pacingTimer.scheduleBy(Math.max(nextStartNanos, nowNanos + PACING_PERIOD));
                return;
            }
            WaitingQueue queue = rotation.remove();
            Enqueue enqueue = removeFirst(queue);
            if (!queue.enqueues.isEmpty()) rotation.add(queue);
            floodDetector.recordStart(enqueue.request.getRequest());
            enqueue.hasWaited = true;
            enqueue.sinceNanos = nowNanos;
            nextStartNanos = Math.max(nextStartNanos, nowNanos - Math.max(PACING_PERIOD, limit.getMaxBurstNanos()))
                    + (long) (enqueue.weight * limit.getStartIntervalNanos());
            releasedWeight += enqueue.weight;
            enqueue.handler.accept(enqueue.request, enqueue);
        }
    }

    /** A queue that has waited once would otherwise stay behind the low limit of the flooded one. */
    private void startOtherQueues() {
        for (int count = rotation.size(); count > 0; count--) {
            WaitingQueue queue = rotation.remove();
            while (!queue.enqueues.isEmpty() && mayStartImmediately(queue.queueId))
                startImmediately(removeFirst(queue));
            if (!queue.enqueues.isEmpty()) rotation.add(queue);
        }
    }

    private boolean mayStartImmediately(long queueId) {
        return immediateWeight < limit.getLimit(releasedWeight) && !isIsolated(queueId);
    }

    private boolean isIsolated(long queueId) {
        return limit.isIsolating() && queueId == floodedQueueId;
    }

    private void startImmediately(Enqueue enqueue) {
        immediateWeight += enqueue.weight;
        lastImmediateNanos = context.getNanos();
        enqueue.sinceNanos = lastImmediateNanos;
        enqueue.handler.accept(enqueue.request, enqueue);
    }

    /** Beyond the capacity, there is room only for queues with clearly fewer waiting enqueues than the average. */
    private boolean isFull(long queueId, long queueWeight) {
        int maxWeight = context.options.maxPendingEnqueues();
        long capacity = Math.max(1, maxWeight / 2);
        // The throughput is that of the isolated queue, and says nothing about the others.
        if (isIsolated(queueId)) capacity = Math.min(capacity, limit.estimateThroughput(ISOLATED_WAIT));
        else if (limit.isOverloaded() && !limit.isIsolating())
            capacity = Math.min(capacity, limit.estimateThroughput(OVERLOADED_WAIT));
        if (ownerWaitingWeight.getAsInt() >= maxWeight) return true;
        if (waitingWeight < capacity) return false;
        return rotation.size() >= capacity || queueWeight * rotation.size() >= waitingWeight - waitingWeight / 4;
    }

    private void finishEnqueue(Enqueue enqueue, boolean isCommitted) {
        if (enqueue.hasWaited) releasedWeight -= enqueue.weight;
        else immediateWeight -= enqueue.weight;
        limit.recordBacklogCount(releasedWeight);
        long nowNanos = context.getNanos();
        if (isCommitted && limit.recordLatency(enqueue.sinceNanos, nowNanos, enqueue.weight)) {
            if (floodDetector.checkFlooded(nowNanos) && nowNanos - lastImmediateNanos < SECOND) isolateDominantQueue();
            limit.adjustLimits(waitingWeight, nowNanos < isolationEndNanos);
        }
    }

    /** After a pause, another queue has more waiting than the isolated one. It replaces that one only with very many. */
    private void isolateDominantQueue() {
        if (limit.isIsolating() && waitingWeight < context.options.maxPendingEnqueues() / 4) {
            if (queuesById.containsKey(floodedQueueId)) isolationEndNanos = context.getNanos() + MIN_ISOLATION;
            return;
        }
        for (WaitingQueue queue : rotation) {
            if (queue.queueId == SHARED_QUEUE_ID || queue.weight <= 0.9 * waitingWeight) continue;
            floodedQueueId = queue.queueId;
            floodedShard = queue.enqueues.element().request.getShard();
            isolationEndNanos = context.getNanos() + MIN_ISOLATION;
        }
    }

    private Enqueue removeFirst(WaitingQueue queue) {
        Enqueue enqueue = queue.enqueues.remove();
        queue.weight -= enqueue.weight;
        waitingWeight -= enqueue.weight;
        if (queue.enqueues.isEmpty()) queuesById.remove(queue.queueId);
        return enqueue;
    }

    private void expireEnqueues() {
        long oldestNanos = context.getNanos() - (limit.isOverloaded() ? MAX_OVERLOADED_WAIT : MAX_WAIT);
        for (WaitingQueue queue : rotation) {
            while (!queue.enqueues.isEmpty() && queue.enqueues.element().sinceNanos <= oldestNanos) {
                refuse(removeFirst(queue));
            }
        }
        rotation.removeIf(queue -> queue.enqueues.isEmpty());
        if (!rotation.isEmpty()) expiryTimer.scheduleWithin(OVERLOADED_WAIT);
    }

    void startCatchUp() {
        limit.startCatchUp();
    }

    /**
     * The backlog of a stall starts in arrival order, from one shared queue. Round-robin would make the busiest queues
     * wait for as long as the whole backlog takes. See journal/failover.md.
     */
    private long selectQueueId(ShardRequest request) {
        boolean isShared = !limit.isOverloaded() && (limit.isCatchingUp() || queuesById.containsKey(SHARED_QUEUE_ID));
        return isShared ? SHARED_QUEUE_ID : request.getQueueIds(0);
    }

    private void refuse(Enqueue enqueue) {
        context.metrics.increment(CoreMetrics.Counter.OVERLOADED_REQUESTS);
        enqueue.responder.accept(ShardResponse.newBuilder()
                .setIsQueueThrottled(true)
                .setResponse(Problems.createResponse(
                        ErrorCode.OVERLOADED,
                        "the owner " + context.nodeName + " has too many waiting enqueues: waitingCount="
                                + waitingWeight + ", concurrencyLimit=" + limit.getBacklogLimit())));
    }
}
