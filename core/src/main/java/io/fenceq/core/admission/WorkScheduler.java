package io.fenceq.core.admission;

import static io.fenceq.core.common.Context.MILLISECOND;
import static io.fenceq.core.common.Context.SECOND;
import static java.util.Objects.requireNonNull;

import io.fenceq.core.call.ShardCall;
import io.fenceq.core.common.CallTotals;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.core.metrics.CoreMetrics;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskState;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides in which order an owner starts the work of one store group, within its {@link WorkWindows}. Work waits here,
 * before anything is spent on it, rather than in the owner's thread and the store, where it would delay all queues and
 * the completions. While the window has capacity, an enqueue starts at once and no queue has any state here.
 */
public final class WorkScheduler {
    private static final long CHECK_INTERVAL_NANOS = 50 * MILLISECOND;

    private static final long SATURATED_WAIT_NANOS = 50 * MILLISECOND;
    /** Under lasting overload, regular enqueues form a standing queue once some have waited at this many checks in a row. */
    private static final int STANDING_QUEUE_CHECK_COUNT = 40;

    /** Covers the time in which backlogs fill the store's next buffer. */
    private static final long DISK_LIMIT_NANOS = 3 * SECOND;

    /** Backlogs yield for this long after an enqueue that is behind none. */
    private static final long LIVE_TRAFFIC_TIMEOUT_NANOS = SECOND;

    /** Nothing is leased during a stall, so for this long after one, any queue can look like a backlog. */
    private static final long STALL_BACKLOG_TIMEOUT_NANOS = 5 * SECOND;

    /** A turn of hand-outs runs the dispatcher, so it covers several. */
    private static final int HAND_OUTS_PER_TURN = 8;

    /** Lets a queue that was served in full before an overload keep more than an equal share. */
    private static final int BULK_SHARE_DIVISOR = 4;

    /** A queue with this fraction of the waiting cost can take most of the capacity if it alone stays regular. */
    private static final int DOMINANT_SHARE_DIVISOR = 8;

    /** The enqueues that have started at one time. Each holds a part of the window until its answer. */
    private record EnqueueStart(WorkWindows windows, boolean isBulk, long startNanos) implements ShardCall.Listener {
        @Override
        public void onAnswered(CallTotals calls, boolean isSuccessful) {
            windows.finishWork(calls.enqueueCallCount, calls.admissionCost, isBulk, startNanos, isSuccessful);
        }
    }

    private final Context context;
    private final AdmissionControl owner;
    private final WorkWindows windows;
    private final Response refusal;
    private final Long2ObjectMap<EnqueueFlow> enqueueFlowsByQueueId = new Long2ObjectLinkedOpenHashMap<>();
    /** The flows that are behind a backlog. The map above has them too, by the complement of the queue's ID. */
    private final Set<EnqueueFlow> backlogFlows = new LinkedHashSet<>();

    private final Long2ObjectMap<HandOutFlow> handOutFlowsByQueueId = new Long2ObjectLinkedOpenHashMap<>();

    /** Holds every flow that has waiting work and is not {@linkplain #isWriterBehind suspended}, and possibly others. */
    private final PriorityQueue<Flow> flowsByServedCost =
            new PriorityQueue<>(Comparator.comparingLong(flow -> flow.servedCost));

    /** The waiting enqueues of the regular flows, in arrival order. */
    private final Set<Enqueue> regularEnqueues = new LinkedHashSet<>();

    private final OldestEnqueues oldestEnqueues = new OldestEnqueues();
    private final FloodDetector floodDetector = new FloodDetector();
    private final BitSet floodedShards = new BitSet();
    private final Timers.Timer checkTimer;
    private final Timers.Timer pacingTimer;

    /** The served cost of the flow that had the last turn. A flow that begins to wait starts from it. */
    private long virtualTime;

    /** The cost that has started in fair order, less that in arrival order. */
    private long arrivalOrderCredit;

    private @Nullable EnqueueStart lastStart;
    private int remainingHandOutsOfTurn;
    private long handOutCostOfTurn;
    private int waitingCost;
    private int waitingBatchCost;
    private int waitingBacklogCost;
    private int waitingQueueCount;
    private int contendedCheckCount;
    private boolean hasRefusals;

    /** Whether a flow has recorded a refusal since the last check. */
    private boolean hasUncheckedRefusal;

    private boolean isOverloadLasting;

    /** Suspends the flows that are behind a backlog, because their rows are the ones that the store must put on its disk. */
    private boolean isWriterBehind;

    private long diskLimitEndNanos;
    private long liveTrafficEndNanos;
    private long stallBacklogEndNanos;

    WorkScheduler(Context context, AdmissionControl owner) {
        this.context = context;
        this.owner = owner;
        windows = new WorkWindows(context);
        refusal = Problems.createResponse(
                ErrorCode.OVERLOADED, "the owner " + context.nodeName + " has too many waiting enqueues of this queue");
        checkTimer = context.timers.create(this::checkFlows);
        pacingTimer = context.timers.create(this::startWaitingWork);
    }

    /** Passes {@code call} to {@code target}, now or later, or refuses it. See {@link WaitingEnqueues} for the order within a queue. */
    public void submitEnqueue(ShardCall call, EnqueueTarget target) {
        submitEnqueue(call, target, /* wasHeld= */ false);
    }

    /** For an enqueue that has waited for its shard to open. It has passed a limit on memory there, so it needs no waiting capacity. */
    public void submitHeldEnqueue(ShardCall call, EnqueueTarget target) {
        floodDetector.recordTakeover(context.getNanos());
        submitEnqueue(call, target, /* wasHeld= */ true);
    }

    private void submitEnqueue(ShardCall call, EnqueueTarget target, boolean wasHeld) {
        long nowNanos = context.getNanos();
        var enqueue = new Enqueue(call, target, nowNanos);
        long queueId = call.getFirstQueueId();
        EnqueueFlow flow = waitingBacklogCost > 0 || isBehindBacklog(enqueue)
                ? selectFlow(enqueue)
                : enqueueFlowsByQueueId.get(queueId);
        if (flow == null) {
            if (regularEnqueues.isEmpty()
                    && windows.hasCapacity()
                    && !enqueue.hasLargeTasks()
                    && !call.isOverGatewayShare) {
                floodDetector.recordStart(enqueue.cost, /* isMeasured= */ false, nowNanos);
                startEnqueue(enqueue, /* isBulk= */ false, /* alwaysYields= */ false);
                return;
            }
            flow = createFlow(queueId, /* isBehindBacklog= */ false);
        }
        if (Enqueues.isSampled(call.tasks.get(0).getTaskKey())
                && owner.addSampledKey(call)
                && isMeasured(flow)
                && !windows.isWithholdingAll()) {
            floodDetector.recordSample(enqueue.cost);
        }
        if (call.isOverGatewayShare) recordRefusal(flow);
        if (!wasHeld && !owner.hasWaitingCapacity(isAmongLongest(flow))) {
            refuseEnqueue(flow, enqueue);
            return;
        }
        context.metrics.increment(CoreMetrics.Counter.DELAYED_ENQUEUES);
        addEnqueue(flow, enqueue);
    }

    /** Returns the flow that {@code enqueue} must join, or null if its queue has no regular one. */
    private @Nullable EnqueueFlow selectFlow(Enqueue enqueue) {
        long queueId = enqueue.call.getFirstQueueId();
        EnqueueFlow regularFlow = enqueueFlowsByQueueId.get(queueId);
        EnqueueFlow backlogFlow = enqueueFlowsByQueueId.get(~queueId);
        boolean followsRegularFlow = regularFlow != null && regularFlow.mayPrecede(enqueue);
        if (backlogFlow != null && backlogFlow.mayPrecede(enqueue)) {
            if (!followsRegularFlow) return backlogFlow;
            while (!backlogFlow.isEmpty()) addEnqueue(requireNonNull(regularFlow), removeFirstEnqueue(backlogFlow));
            return regularFlow;
        }
        if (followsRegularFlow || !isBehindBacklog(enqueue)) return regularFlow;
        return backlogFlow != null ? backlogFlow : createFlow(queueId, /* isBehindBacklog= */ true);
    }

    /**
     * A backlog's enqueue yields only to something: the disk, other fairness keys, or enqueues that are behind no backlog. A deferred
     * task also stays on the disk, but otherwise has no reason to yield.
     */
    private boolean isBehindBacklog(Enqueue enqueue) {
        if (!enqueue.target.isBehindBacklog(enqueue.call)) {
            liveTrafficEndNanos = enqueue.arrivalNanos + LIVE_TRAFFIC_TIMEOUT_NANOS;
            return isDiskLimited() && enqueue.isDeferred(context.getWallMillis());
        }
        return isDiskLimited()
                || (enqueue.arrivalNanos < liveTrafficEndNanos && enqueue.arrivalNanos >= stallBacklogEndNanos)
                || enqueue.call.tasks.get(0).options.hasFairnessKey();
    }

    private EnqueueFlow createFlow(long queueId, boolean isBehindBacklog) {
        if (enqueueFlowsByQueueId.isEmpty()) floodDetector.startPeriod(context.getNanos());
        var flow = new EnqueueFlow(queueId, isBehindBacklog);
        enqueueFlowsByQueueId.put(isBehindBacklog ? ~queueId : queueId, flow);
        if (isBehindBacklog) backlogFlows.add(flow);
        checkTimer.scheduleWithin(CHECK_INTERVAL_NANOS);
        return flow;
    }

    private void addEnqueue(EnqueueFlow flow, Enqueue enqueue) {
        if (flow.isEmpty()) waitingQueueCount++;
        flow.add(enqueue);
        waitingCost += enqueue.cost;
        if (enqueue.isPartOfBatch()) waitingBatchCost += enqueue.cost;
        if (flow.isBehindBacklog) waitingBacklogCost += enqueue.cost;
        classifyFlow(flow);
        if (!flow.isBulk()) regularEnqueues.add(enqueue);
        else if (floodDetector.isFlooded()) floodedShards.set(enqueue.call.shard);
        else if (isCatchingUp(flow)) oldestEnqueues.addEnqueue(flow, enqueue);
        scheduleFlow(flow);
    }

    private boolean isCatchingUp(EnqueueFlow flow) {
        return flow.hasRefusals() && !flow.isBehindBacklog && !floodDetector.isFlooded();
    }

    /** Returns false in a general overload, whose throughput needs balanced owners. */
    public boolean hasFloodedQueue(int shard) {
        return floodedShards.get(shard) && isFloodContained();
    }

    /**
     * Returns whether a hand-out that is not {@linkplain PrepaidHandOuts prepaid} may start; the caller then reports its
     * start and end. Otherwise {@code dispatchAction} runs at the queue's next turn, and asks again.
     */
    public boolean admitHandOut(long queueId, int shard, Runnable dispatchAction) {
        // A needless wait would give the partition's credit to another one, whatever their priorities.
        if ((remainingHandOutsOfTurn > 0 || flowsByServedCost.isEmpty()) && hasCapacity()) {
            remainingHandOutsOfTurn = Math.max(0, remainingHandOutsOfTurn - 1);
            return true;
        }
        HandOutFlow flow = handOutFlowsByQueueId.computeIfAbsent(queueId, HandOutFlow::new);
        flow.addPartition(shard, dispatchAction);
        scheduleFlow(flow);
        return false;
    }

    /** Returns whether the refused queues take only spare capacity, and would be refused even if all other shards moved away. */
    private boolean isFloodContained() {
        return windows.isBulkYielding() && floodDetector.isBeyondPeak();
    }

    /** Returns whether regular enqueues wait long, or enqueues other than those of such a flood are refused. */
    boolean isSaturated() {
        return (hasRefusals && !isFloodContained())
                || (!regularEnqueues.isEmpty()
                        && context.getNanos() - regularEnqueues.iterator().next().arrivalNanos >= SATURATED_WAIT_NANOS);
    }

    public boolean withholdsBacklogs() {
        return windows.withholdsBacklogs();
    }

    /**
     * Call it for every lease. See {@link LateLeases} and {@link LeasePacing}.
     *
     * @param attemptNanos the duration of a recent attempt of its partition
     * @param backlogCount the ready and waiting tasks of that partition, less the leased ones
     */
    public void recordLease(@Nullable TaskState lateState, long attemptNanos, long backlogCount) {
        windows.recordLease(lateState, attemptNanos, backlogCount);
    }

    public void startHandOut(int bodyBytes) {
        int cost = Costs.computeCost(1, bodyBytes);
        handOutCostOfTurn += cost;
        windows.startWork(cost, true);
    }

    public void finishHandOut(int bodyBytes, long startNanos, boolean isCommitted) {
        windows.finishWork(1, Costs.computeCost(1, bodyBytes), true, startNanos, isCommitted);
    }

    void setMinStoreLatency(long nanos) {
        windows.setMinStoreLatency(nanos);
    }

    void setWriterBehind(boolean isBehind) {
        if (isWriterBehind && !isBehind) backlogFlows.forEach(this::scheduleFlow);
        isWriterBehind = isBehind;
        if (isBehind) diskLimitEndNanos = context.getNanos() + DISK_LIMIT_NANOS;
    }

    /** If so, a burst of the enqueues that were suspended would delay regular work, and only hasten their next suspension. */
    private boolean isDiskLimited() {
        return diskLimitEndNanos > 0 && context.getNanos() < diskLimitEndNanos;
    }

    int getWaitingCost() {
        return waitingCost;
    }

    int getWaitingBacklogCost() {
        return waitingBacklogCost;
    }

    int getWaitingBatchCost() {
        return waitingBatchCost;
    }

    /**
     * Regular flows get half of the cost in arrival order. In fair order alone, the busiest queue would wait after a stall
     * until all others had caught up.
     */
    void startWaitingWork() {
        windows.updateSizes(!flowsByServedCost.isEmpty());
        for (int turnCount = 1; !flowsByServedCost.isEmpty() && hasCapacity(); turnCount++) {
            if (regularEnqueues.isEmpty()) arrivalOrderCredit = 0;
            if (arrivalOrderCredit > 0) {
                long queueId = regularEnqueues.iterator().next().call.getFirstQueueId();
                arrivalOrderCredit -= startFirstEnqueue(requireNonNull(enqueueFlowsByQueueId.get(queueId)));
            } else if (oldestEnqueues.hasTurn()) {
                arrivalOrderCredit += startFirstEnqueue(oldestEnqueues.takeTurn());
            } else {
                arrivalOrderCredit += serveFlow(flowsByServedCost.remove());
            }
            if (turnCount % context.options.getChunkCallCount() == 0) owner.onChunkStarted.run();
        }
        if (waitingBacklogCost > 0 && !isDiskLimited()) backlogFlows.forEach(this::startOverdueEnqueues);
        long nextStartNanos = windows.getNextBulkStartNanos();
        if (!flowsByServedCost.isEmpty() && nextStartNanos > context.getNanos()) pacingTimer.scheduleBy(nextStartNanos);
    }

    private void startOverdueEnqueues(EnqueueFlow flow) {
        while (!flow.isEmpty()
                && windows.hasCapacity()
                && (!windows.hasRegularWork()
                        || flow.hasYieldedLongEnough(context.getNanos())
                        || !owner.hasYieldingCapacity())) startFirstEnqueue(flow);
    }

    /** While regular work waits, its latency is lost anyway, so bulk work gets its fair share of the whole window. */
    private boolean hasCapacity() {
        return windows.hasCapacity() && (!regularEnqueues.isEmpty() || windows.hasBulkCapacity());
    }

    /** Returns the cost that has started. */
    private long serveFlow(Flow flow) {
        if (isWriterBehind && flow instanceof EnqueueFlow enqueues && enqueues.isBehindBacklog) {
            flow.isScheduled = false;
            return 0;
        }
        virtualTime = flow.servedCost;
        long cost =
                flow instanceof EnqueueFlow enqueues ? startFirstEnqueue(enqueues) : startHandOuts((HandOutFlow) flow);
        if (flow instanceof EnqueueFlow enqueues && isCatchingUp(enqueues)) oldestEnqueues.recordFairTurn(cost);
        flow.servedCost += Math.max(1, cost) * (flow.isBulk() ? BULK_SHARE_DIVISOR : 1);
        flow.isScheduled = false;
        if (!flow.isEmpty()) scheduleFlow(flow);
        return cost;
    }

    private void scheduleFlow(Flow flow) {
        if (flow.isScheduled) return;
        flow.isScheduled = true;
        flow.servedCost = Math.max(flow.servedCost, virtualTime);
        flowsByServedCost.add(flow);
    }

    private long startHandOuts(HandOutFlow flow) {
        remainingHandOutsOfTurn = HAND_OUTS_PER_TURN;
        handOutCostOfTurn = 0;
        flow.dispatchFirstPartition();
        remainingHandOutsOfTurn = 0;
        if (flow.isEmpty()) handOutFlowsByQueueId.remove(flow.queueId);
        return handOutCostOfTurn;
    }

    private int startFirstEnqueue(EnqueueFlow flow) {
        refuseExpiredEnqueues(flow);
        if (flow.isEmpty()) return 0;
        Enqueue enqueue = removeFirstEnqueue(flow);
        if (!windows.isWithholdingAll()) floodDetector.recordStart(enqueue.cost, isMeasured(flow), context.getNanos());
        startEnqueue(enqueue, flow.isBulk(), flow.isBehindBacklog && !flow.hasRefusals());
        return enqueue.cost;
    }

    /** {@code alwaysYields} keeps a majority of bulk enqueues from raising the target of the {@link BulkWindow}. */
    private void startEnqueue(Enqueue enqueue, boolean isBulk, boolean alwaysYields) {
        windows.startWork(enqueue.cost, isBulk);
        windows.recordEnqueue(enqueue.call.tasks.size(), isBulk && !alwaysYields);
        if (lastStart == null || lastStart.isBulk != isBulk || lastStart.startNanos != context.getNanos())
            lastStart = new EnqueueStart(windows, isBulk, context.getNanos());
        enqueue.call.admissionCost = enqueue.cost;
        enqueue.call.admissionListener = lastStart;
        enqueue.target.startEnqueue(enqueue.call);
    }

    private Enqueue removeFirstEnqueue(EnqueueFlow flow) {
        Enqueue enqueue = flow.removeFirst();
        if (flow.isEmpty()) waitingQueueCount--;
        waitingCost -= enqueue.cost;
        if (enqueue.isPartOfBatch()) waitingBatchCost -= enqueue.cost;
        if (flow.isBehindBacklog) waitingBacklogCost -= enqueue.cost;
        if (!flow.isBulk()) regularEnqueues.remove(enqueue);
        oldestEnqueues.removeEnqueue(enqueue);
        return enqueue;
    }

    private void refuseExpiredEnqueues(EnqueueFlow flow) {
        // Turns by age lengthen a round of fair turns, so the shortest limit would refuse even the queues that have
        // caught up.
        boolean waitsForOlderCalls = isOverloadLasting && !oldestEnqueues.isEmpty() && isCatchingUp(flow);
        boolean hasStandingQueue = waitsForOlderCalls || contendedCheckCount >= STANDING_QUEUE_CHECK_COUNT;
        while (!flow.isEmpty()
                && (flow.isFirstExpired(context.getNanos(), isOverloadLasting && !waitsForOlderCalls, hasStandingQueue)
                        || owner.isFirstAbandoned(flow))) {
            refuseEnqueue(flow, removeFirstEnqueue(flow));
        }
    }

    private void refuseEnqueue(EnqueueFlow flow, Enqueue enqueue) {
        recordRefusal(flow);
        context.metrics.increment(CoreMetrics.Counter.OVERLOADED_REQUESTS);
        enqueue.call.answer(ShardResponse.newBuilder().setIsQueueThrottled(true).setResponse(refusal));
    }

    private void recordRefusal(EnqueueFlow flow) {
        flow.recordRefusal(context.getNanos());
        hasUncheckedRefusal = true;
    }

    /** Returns whether {@code flow} has at least three quarters of the mean waiting cost. */
    private boolean isAmongLongest(EnqueueFlow flow) {
        return !flow.isEmpty() && 4L * flow.getWaitingCost() * waitingQueueCount >= 3L * waitingCost;
    }

    private void classifyFlow(EnqueueFlow flow) {
        if (flow.isBulk == flow.shouldBeBulk()) return;
        flow.isBulk = !flow.isBulk;
        flow.getEnqueues().forEach(flow.isBulk ? regularEnqueues::remove : regularEnqueues::add);
    }

    /** Until the first refusal, any waiting queue may be part of a flood. */
    private boolean isMeasured(EnqueueFlow flow) {
        return flow.hasRefusals() || !hasRefusals;
    }

    /**
     * The first refusals of an overload hit the long queues that happen to have an arrival at the limit. An equally long
     * one without such an arrival would be served in full from then on, so it counts as refused too.
     */
    private void shareFirstRefusals(Collection<EnqueueFlow> flows, long nowNanos) {
        if (hasRefusals || !hasUncheckedRefusal) return;
        for (EnqueueFlow flow : flows) {
            boolean isDominant = isAmongLongest(flow) && flow.getWaitingCost() >= waitingCost / DOMINANT_SHARE_DIVISOR;
            if (isDominant && !flow.hasRefusals()) flow.recordRefusal(nowNanos);
        }
    }

    private void checkFlows() {
        long nowNanos = context.getNanos();
        Collection<EnqueueFlow> flows = enqueueFlowsByQueueId.values();
        shareFirstRefusals(flows, nowNanos);
        hasRefusals = false;
        boolean hasLongWait = false;
        boolean hasLastingRefusals = false;
        // One pass, because an overload has tens of thousands of flows, and each visit is a cache miss.
        for (Iterator<EnqueueFlow> iterator = flows.iterator(); iterator.hasNext(); ) {
            EnqueueFlow flow = iterator.next();
            refuseExpiredEnqueues(flow);
            flow.forgetOldRefusals(nowNanos);
            classifyFlow(flow);
            if (flow.isIdle()) iterator.remove();
            hasRefusals |= flow.hasRefusals();
            hasLongWait |= flow.hasLongWait(nowNanos);
            hasLastingRefusals |= flow.hasLastingRefusals();
        }
        backlogFlows.removeIf(EnqueueFlow::isIdle);
        hasUncheckedRefusal = false;
        // While the store is stalled, every queue demands more than it gets.
        if (windows.isStalled()) floodDetector.startPeriod(nowNanos);
        else if (windows.isWithholdingAll()) floodDetector.skipInterval(CHECK_INTERVAL_NANOS, nowNanos);
        floodDetector.updateState(nowNanos, hasRefusals, hasLongWait);
        if (windows.isStalled()) stallBacklogEndNanos = nowNanos + STALL_BACKLOG_TIMEOUT_NANOS;
        windows.setCatchingUp(hasRefusals && !floodDetector.isFlooded() && !isDiskLimited());
        isOverloadLasting = floodDetector.isFlooded() || hasLastingRefusals;
        contendedCheckCount = isOverloadLasting && !regularEnqueues.isEmpty() ? contendedCheckCount + 1 : 0;
        if (!floodDetector.isFlooded()) floodedShards.clear();
        if (!flows.isEmpty()) checkTimer.scheduleWithin(CHECK_INTERVAL_NANOS);
    }
}
