package io.fenceq.core.owner;

import static com.google.common.base.Preconditions.checkState;
import static com.google.common.collect.ImmutableSet.toImmutableSet;
import static io.fenceq.core.common.Context.MILLISECOND;
import static io.fenceq.core.common.Context.SECOND;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fenceq.core.admission.AdmissionControl;
import io.fenceq.core.admission.WorkScheduler;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.RecentConnections;
import io.fenceq.core.common.Selectors;
import io.fenceq.core.common.Timers;
import io.fenceq.core.owner.TurnOrder.Choice;
import io.fenceq.core.proto.CreditOffer;
import io.fenceq.core.proto.PoolSubscription;
import io.fenceq.core.proto.Pull;
import io.fenceq.core.proto.SessionNotice;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.protocol.v1.TaskState;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Matches an owner's ready tasks with the gateways' credits, in the order of {@link PriorityTurns}, and round-robin over pulls. */
final class Dispatcher {
    private static final long MAX_PREFETCH_NANOS = 5 * SECOND;

    /** So few ready tasks need no admission, unless they are retries. */
    private static final int MIN_BACKLOG = 64;

    /** The other partitions can have filled the limits on hand-outs in progress while a credit was held. */
    private static final int HELD_CREDIT_LIMIT_FACTOR = 2;

    final Context context;
    final MissedTurns missedTurns = new MissedTurns(this);
    final SelectorIndex index = new SelectorIndex(text -> new Selector(text, this), missedTurns::removePartition);
    final PollTurns pollTurns = new PollTurns(index);

    /** The lifetime bounds how long a worker takes all tasks of a subscription, so a light load is spread over all workers. */
    final RecentConnections recentConnections = new RecentConnections(/* capacity= */ 8, 40 * MILLISECOND);

    private final AnswerLatency localLatency = new AnswerLatency(MILLISECOND);
    private final AnswerLatency remoteLatency = new AnswerLatency(5 * MILLISECOND);

    private final AdmissionControl admissionControl;
    private final Map<List<Selector>, Subscription> subscriptionsBySelectors = new HashMap<>();
    private final ArrayDeque<Selector> changedSelectors = new ArrayDeque<>();
    private final ArrayDeque<Subscription> changedSubscriptions = new ArrayDeque<>();
    // Subscriptions with credits and ready tasks, held back by a limit.
    private final Set<Subscription> throttledSubscriptions = new LinkedHashSet<>();
    // Those from other brokers that have unused credits, oldest first.
    private final Set<PendingPull> prefetchPulls = new LinkedHashSet<>();
    private final Timers.Timer prefetchTimer;
    // A cache for lease notices, which is valid until a subscriber joins or leaves.
    private Map<Selector, Set<GatewayConnection>> connectionsBySelector = new HashMap<>();
    private List<Integer> slowGroups = List.of();
    private int reservedCount;
    private long reservedBytes;
    /** The sum over all selectors, which maintain it. */
    int retainedPartitionCount;

    Dispatcher(Context context, AdmissionControl admissionControl) {
        this.admissionControl = admissionControl;
        this.context = context;

        prefetchTimer = context.timers.create(this::returnOldPulls);
    }

    void removePartition(QueuePartition partition) {
        index.removePartition(partition);
    }

    void setSlowGroups(List<Integer> groups) {
        slowGroups = groups;
        index.reclassifyPartitions();
        missedTurns.reviewHeldPulls();
    }

    boolean hasSlowGroups() {
        return !slowGroups.isEmpty();
    }

    /** Changes only with {@link #setSlowGroups}, because a tenure's group is constant. That of the layout is not. */
    boolean isSlow(QueuePartition partition) {
        return hasSlowGroups() && slowGroups.contains(partition.getStoreGroup());
    }

    void reportOutdatedRoute(QueuePartition partition) {
        for (Selector selector : index.findSelectors(partition.getQueueName())) {
            // The catalog tells a pool with a prefix where a queue is created again.
            if (Selectors.isPrefix(selector.text)) continue;
            listSubscribers(selector)
                    .forEach(subscriber -> subscriber.connection.append().addOutdatedPoolIds(subscriber.poolId));
        }
    }

    /** The owner does not know where a session is connected, only that its gateway subscribes to the partition. */
    void sendNotice(QueuePartition partition, SessionNotice notice) {
        Set<GatewayConnection> connections = new LinkedHashSet<>();
        for (Selector selector : index.findSelectors(partition.getQueueName())) {
            connections.addAll(connectionsBySelector.computeIfAbsent(
                    selector,
                    key -> listSubscribers(key)
                            .map(subscriber -> subscriber.connection)
                            .collect(toImmutableSet())));
        }
        for (GatewayConnection connection : connections) connection.append().addNotices(notice);
    }

    void markReady(QueuePartition partition) {
        index.markReady(partition);
        missedTurns.endWait(partition);
    }

    Subscriber subscribe(GatewayConnection connection, PoolSubscription pool) {
        List<Selector> selectors =
                pool.getSelectorsList().stream().map(index::getOrCreateSelector).toList();
        Subscription subscription =
                subscriptionsBySelectors.computeIfAbsent(selectors, key -> new Subscription(key, this));
        boolean isNew = !subscription.hasSubscribers();
        var subscriber = new Subscriber(connection, pool.getPoolId(), subscription);
        subscription.announcer.addNewSubscriber(subscriber);
        subscription.prefetcher.addSubscriber(subscriber);
        if (isNew) selectors.forEach(selector -> selector.addSubscription(subscription));
        connectionsBySelector = new HashMap<>();
        markChanged(subscription);
        return subscriber;
    }

    /** The subscriber has no pull with unused credits. */
    void unsubscribe(Subscriber subscriber) {
        Subscription subscription = subscriber.subscription;
        subscription.announcer.removeSubscriber(subscriber);
        subscription.prefetcher.removeSubscriber(subscriber);
        pollTurns.setWaitingPollCount(subscriber, 0);
        connectionsBySelector = new HashMap<>();
        markChanged(subscription);
        if (subscription.hasSubscribers()) return;
        subscription.activeSelectors.clear();
        missedTurns.removeSubscription(subscription);
        subscriptionsBySelectors.remove(subscription.selectors);
        for (Selector selector : subscription.selectors) {
            if (selector.removeSubscription(subscription)) index.removeSelector(selector);
        }
    }

    void addPull(PendingPull pull) {
        Subscription subscription = pull.subscriber.subscription;
        subscription.addPull(pull);
        if (pull.isWaitingPoll()) pollTurns.addPull(pull);
        if (pull.getPull().getIsPrefetch() && !pull.subscriber.isLocal()) {
            prefetchPulls.add(pull);
            prefetchTimer.scheduleWithin(MAX_PREFETCH_NANOS);
        }
        markChanged(subscription);
    }

    void removePull(PendingPull pull) {
        Subscription subscription = pull.subscriber.subscription;
        subscription.removePull(pull);
        if (pull.isWaitingPoll()) pollTurns.removePull(pull);
        prefetchPulls.remove(pull);
        markChanged(subscription);
    }

    /** The poll of {@code pull} has its first task, and takes only those that are ready with it. */
    void endPollWait(PendingPull pull) {
        pollTurns.removePull(pull);
        pull.subscriber.subscription.countImmediatePull();
        markChanged(pull.subscriber.subscription);
    }

    void recordOffer(Subscriber subscriber, CreditOffer offer) {
        subscriber.subscription.prefetcher.recordOffer(subscriber, offer);
        markChanged(subscriber.subscription);
    }

    AnswerLatency getLatency(boolean isLocal) {
        return isLocal ? localLatency : remoteLatency;
    }

    void reserveHandOut(int bodyBytes) {
        reservedCount++;
        reservedBytes += bodyBytes;
    }

    void releaseHandOut(int bodyBytes) {
        reservedCount--;
        reservedBytes -= bodyBytes;
        checkState(
                reservedCount >= 0 && reservedBytes >= 0,
                "reservedCount=%s or reservedBytes=%s is negative",
                reservedCount,
                reservedBytes);
    }

    void dispatchTasks() {
        updateSelectors();
        if (!throttledSubscriptions.isEmpty() && hasCapacity(1)) {
            // The first one would otherwise take all capacity each time.
            Iterables.skip(throttledSubscriptions, 1).forEach(this::markChanged);
            markChanged(throttledSubscriptions.iterator().next());
            throttledSubscriptions.clear();
        }
        while (!changedSelectors.isEmpty() || !changedSubscriptions.isEmpty()) {
            for (int count = changedSubscriptions.size(); count > 0; count--) {
                Subscription subscription = changedSubscriptions.remove();
                leaseTasks(subscription);
                subscription.announcer.updateAnnouncements();

                // Prefetched credits would be returned at once, so that the slow tasks can be announced.
                if (subscription.findReadySelector(true) == null)
                    subscription.prefetcher.requestCredits(subscription.announcer.isSaturated());
                subscription.isChanged = false;
            }
            updateSelectors();
        }
    }

    /** Runs before the subscriptions are served, so that each divides its credits among all selectors that have tasks. */
    private void updateSelectors() {
        missedTurns.removeThrottledPartitions();
        for (int count = changedSelectors.size(); count > 0; count--) {
            Selector selector = changedSelectors.remove();
            selector.isChanged = false;
            selector.updateSubscriptions();
        }
    }

    private void leaseTasks(Subscription subscription) {
        PendingPull heldPull = missedTurns.releasePull(subscription);
        if (heldPull != null && hasCapacity(HELD_CREDIT_LIMIT_FACTOR) && heldPull.checkWritable())
            serveMissedTurn(heldPull);
        while (subscription.hasCredits() && subscription.findReadySelector() != null) {
            if (!hasCapacity(1)) {
                throttledSubscriptions.add(subscription);
                return;
            }
            PendingPull pull = subscription.getNextPull();
            if (pull.checkWritable() && !serveMissedTurn(pull) && !serveRegularTurn(pull)) break;
        }
        if (subscription.hasCredits()) subscription.getNextPull().endTurn();
        subscription.returnImmediatePulls();
    }

    /** Returns false if no partition is owed the next credit of {@code pull}. */
    @CanIgnoreReturnValue
    private boolean serveMissedTurn(PendingPull pull) {
        QueuePartition partition = missedTurns.findPartition(pull);
        if (partition == null) return false;
        if (missedTurns.isWaiting(partition)) missedTurns.holdPull(pull, partition);
        else if (!partition.readyTasks.isDispatchable()) index.suspendPartition(partition);
        else if (serveTurn(partition, pull, pull)) {
            PriorityTurns priorityTurns = pull.subscriber.subscription.priorityTurns;
            priorityTurns.recordLease(priorityTurns.createMissedTurn(partition));
            missedTurns.endTurn(partition);
            pull.subscriber.subscription.missedTurns.isRegularTurn = true;
        }
        return true;
    }

    /** Returns false if {@code pull} must await the partitions that are loading. */
    private boolean serveRegularTurn(PendingPull pull) {
        Subscription subscription = pull.subscriber.subscription;
        boolean defersSlowGroups = pull.getPull().getDefersSlowGroups();
        boolean isSlow = pull.allowsSlowGroups()
                && (defersSlowGroups ? subscription.findReadySelector(false) == null : subscription.takeSlowTurn());
        if (isSlow && defersSlowGroups && subscription.awaitPages(false) > 0) return false;
        Selector selector = subscription.findReadySelector(isSlow);
        if (selector == null) {
            pull.returnUnusedCredits();
            return true;
        }
        PriorityTurns priorityTurns = subscription.priorityTurns;
        int maxPriority = isSlow ? 0 : priorityTurns.findMaxPriority();
        Pull.Turn gatewayTurn =
                maxPriority == 0 ? Pull.Turn.UNDECIDED : pull.getPull().getTurn();
        // If another owner has the highest priority, all partitions of this one share the lower priorities' turns.
        boolean hasLowerPriorities =
                maxPriority >= pull.getPull().getMaxPriority() && priorityTurns.hasLowerPriorities(maxPriority);
        boolean isPriorityTurn = hasLowerPriorities && priorityTurns.isPriorityTurn(gatewayTurn);
        Choice priorities = Choice.ANY;
        if (hasLowerPriorities)
            priorities = isPriorityTurn ? Choice.ofPriority(maxPriority) : Choice.ofPrioritiesBelow(maxPriority);
        PriorityTurns.Turn turn = isSlow
                ? priorityTurns.findSlowTurn(selector)
                : priorityTurns.findTurn(priorities, hasLowerPriorities && !isPriorityTurn);
        if (turn == null) return false;
        QueuePartition partition = turn.partition();
        if (!isPriorityTurn) turn.level().selector().beginTurn(partition);
        if (isSlow) subscription.rotateSelector(selector);
        subscription.missedTurns.isRegularTurn = false;
        PendingPull pollPull = isSlow ? null : pollTurns.findPull(partition);
        // The next turn of a lower priority is so far away that a permit would expire before it.
        if (partition.hasRateLimit()
                && !isPriorityTurn
                && (hasLowerPriorities || pull.getPull().getTurn() == Pull.Turn.LOWER_PRIORITIES))
            missedTurns.skipFirstMiss(partition);
        boolean wasOwed = subscription.missedTurns.isOwed(partition);
        boolean isUsed = serveTurn(partition, pull, pollPull != null && pollPull.checkWritable() ? pollPull : pull);
        if (isUsed) {
            priorityTurns.recordLease(turn);
            if (wasOwed) missedTurns.endTurn(partition);
            else missedTurns.removePartition(partition);
        }
        // A turn that is owed becomes a lease later, outside the share. The gateway has counted the turns that it
        // decided.
        boolean isCounted = isUsed || (!wasOwed && subscription.missedTurns.isOwed(partition));
        if (isCounted && !isSlow) priorityTurns.alternateRule(turn);
        if (hasLowerPriorities && isCounted && gatewayTurn == Pull.Turn.UNDECIDED)
            priorityTurns.share.recordTurn(isPriorityTurn);
        return true;
    }

    /** Returns whether {@code partition} has used the turn that {@code pull} gave it, by leasing a task to {@code recipient}. */
    private boolean serveTurn(QueuePartition partition, PendingPull pull, PendingPull recipient) {
        if (!leaseTask(partition, recipient)) {
            index.markLoading(partition);
            missedTurns.addTurn(pull.subscriber.subscription, partition);
            pull.subscriber.subscription.priorityTurns.recordMissedTurn(partition);
            return false;
        }
        index.endTurn(partition);
        if (recipient.getPull().getAllowsPrefetch()) pollTurns.requestPull(partition);
        return true;
    }

    private void returnOldPulls() {
        while (!prefetchPulls.isEmpty()) {
            PendingPull pull = prefetchPulls.iterator().next();
            long expiryNanos = pull.getArrivalNanos() + MAX_PREFETCH_NANOS;
            if (expiryNanos > context.getNanos()) {
                prefetchTimer.scheduleBy(expiryNanos);
                return;
            }
            pull.returnUnusedCredits();
        }
    }

    private static Stream<Subscriber> listSubscribers(Selector selector) {
        return Streams.stream(selector.getSubscriptions())
                .flatMap(subscription -> Streams.stream(subscription.announcer.getSubscribers()));
    }

    private boolean hasCapacity(long limitFactor) {
        return reservedBytes <= limitFactor * context.options.maxPendingBytes()
                && reservedCount < limitFactor * context.options.maxPendingEnqueues();
    }

    /** Returns false if the partition must wait. It is then marked as ready later. */
    private boolean leaseTask(QueuePartition partition, PendingPull pull) {
        WorkScheduler scheduler = admissionControl.getScheduler(partition.getShardId());
        long readyCount = partition.countTasks(TaskState.READY);
        boolean isWithheld =
                readyCount + partition.countTasks(TaskState.WAITING) > MIN_BACKLOG && scheduler.withholdsBacklogs();
        boolean needsPayment = readyCount > MIN_BACKLOG || partition.getRecentFailureCount() > 0;
        if (!isWithheld && (!needsPayment || !partition.prepaidHandOuts.isEmpty()))
            return partition.readyTasks.leaseTask(pull);

        Runnable dispatchAction = () -> {
            partition.readyTasks.notifyListener();
            dispatchTasks();
        };
        // A lease is admitted once. During a second admission, another queue would take its shared permit.
        return (partition.readyTasks.hasRequestedPermit()
                        || scheduler.admitHandOut(partition.getQueueId(), partition.getShardId(), dispatchAction))
                && partition.readyTasks.leaseTask(new ScheduledGrant(pull, scheduler, context.getNanos()));
    }

    void markChanged(Selector selector) {
        if (selector.isChanged) return;
        selector.isChanged = true;
        changedSelectors.add(selector);
    }

    void markChanged(Subscription subscription) {
        if (subscription.isChanged) return;
        subscription.isChanged = true;
        changedSubscriptions.add(subscription);
    }
}
