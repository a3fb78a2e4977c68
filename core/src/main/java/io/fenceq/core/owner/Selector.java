package io.fenceq.core.owner;

import static io.fenceq.core.common.Context.MILLISECOND;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.fenceq.core.common.Timers;
import io.fenceq.core.owner.TurnOrder.Choice;
import io.fenceq.core.shard.partition.EvictedQueue;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.protocol.v1.TaskState;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One queue name or prefix at an owner: the partitions with ready tasks that it matches, and the subscriptions that list
 * it. It activates only as many subscriptions as its tasks need, so a task's cost does not depend on their number.
 *
 * <p>Invariant after {@link Dispatcher#dispatchTasks}: if a partition is dispatchable, every subscription is active or
 * {@link #fanOutTimer} is scheduled.
 */
final class Selector {
    private static final int MAX_COUNTED_PARTITIONS = 16;
    private static final int MAX_SAMPLED_PARTITIONS = 256;

    /** The subscriptions that one change of the tasks may visit. The timer reaches the others. */
    private static final int MAX_VISITED_SUBSCRIPTIONS = 4;

    /** With this many partitions in memory, a selector loads evicted ones no faster than it leases tasks. */
    private static final int READ_AHEAD_PARTITIONS = 256;

    /** The selectors of one owner retain this fraction of its limit on partitions. */
    private static final int RETAINED_FRACTION_DIVISOR = 8;

    /** Younger tasks get no turns by age, so a partition that keeps up needs no position in that order. */
    private static final long MIN_AGE_NANOS = 100 * MILLISECOND;

    private static final int LOADS_WITHOUT_READY_PARTITION = 8;
    private static final long LOAD_RETRY_DELAY_NANOS = 10 * MILLISECOND;

    final String text;

    private final Dispatcher dispatcher;
    private final Timers.Timer fanOutTimer;
    private final Timers.Timer loadTimer;
    /** The queues whose evicted partitions have dispatchable tasks. They are loaded round-robin. */
    private final Set<EvictedQueue> evictedQueues = new ObjectLinkedOpenHashSet<>(2);

    /** It may hold partitions that are no longer dispatchable, or whose priority has fallen. Loading ones are suspended. */
    private final TurnOrder<QueuePartition> readyPartitions;

    /** Like {@link #readyPartitions}, for slow store groups. All have the priority 0. */
    private final TurnOrder<QueuePartition> slowPartitions;

    private final StandingBacklog standingBacklog;

    /** Partitions that have ready tasks, but await an index page. */
    private final Set<QueuePartition> loadingPartitions = new ObjectLinkedOpenHashSet<>(2);

    /** Partitions that were loaded for their turn. They stay in memory until they have handed out a task. */
    private final Set<QueuePartition> retainedPartitions = new ObjectLinkedOpenHashSet<>(2);
    // Each subscription is in one of these three sets. An active one has this selector in its
    // activeSelectors, and an idle one in its idleSelectors. An idle one has no credit; a credit holder may have some.
    private final SortedSet<Subscription> activeSubscriptions = new ObjectLinkedOpenHashSet<>(2);
    private final LocalFirstQueue creditHolders = new LocalFirstQueue();
    private final LocalFirstQueue idleSubscriptions = new LocalFirstQueue();

    /** Subscriptions with a pull that ends once {@link #loadingPartitions} is empty. */
    private final Set<Subscription> pageWaiters = new ObjectLinkedOpenHashSet<>(2);

    /** One partition that missed its turn, or that a request has reloaded. It stays in memory until its next turn. */
    private @Nullable QueuePartition deferredPartition;

    boolean isChanged;

    Selector(String text, Dispatcher dispatcher) {
        this.text = text;
        this.dispatcher = dispatcher;
        readyPartitions = new TurnOrder<>(dispatcher.context::getNanos);
        slowPartitions = new TurnOrder<>(dispatcher.context::getNanos);
        standingBacklog = new StandingBacklog(dispatcher.context.getNanos());
        fanOutTimer = dispatcher.context.timers.create(this::widenFanOut);
        loadTimer = dispatcher.context.timers.create(() -> dispatcher.markChanged(this));
    }

    void addSubscription(Subscription subscription) {
        addInactive(subscription);
        dispatcher.markChanged(this);
    }

    /** Returns whether {@code subscription} was the last one. */
    boolean removeSubscription(Subscription subscription) {
        activeSubscriptions.remove(subscription);
        creditHolders.remove(subscription);
        idleSubscriptions.remove(subscription);
        pageWaiters.remove(subscription);
        dispatcher.markChanged(this);
        if (!Iterables.isEmpty(getSubscriptions())) return false;
        readyPartitions.clear();
        slowPartitions.clear();
        evictedQueues.clear();
        List.copyOf(retainedPartitions).forEach(this::releasePartition);
        return true;
    }

    Iterable<Subscription> getSubscriptions() {
        return Iterables.concat(activeSubscriptions, creditHolders, idleSubscriptions);
    }

    /** An idle subscription has received credits. */
    void addCreditHolder(Subscription subscription) {
        idleSubscriptions.remove(subscription);
        creditHolders.add(subscription);
        activateIfReady(subscription);
    }

    void activateIfReady(Subscription subscription) {
        if (findReadyPartition() != null) activate(subscription);
    }

    /** Returns whether this selector and one active subscription have only each other. Deactivation would then save neither any work. */
    boolean keepsSubscriptionActive() {
        return activeSubscriptions.size() == 1
                && creditHolders.isEmpty()
                && idleSubscriptions.isEmpty()
                && activeSubscriptions.first().selectors.size() == 1;
    }

    void deactivate(Subscription subscription) {
        activeSubscriptions.remove(subscription);
        subscription.activeSelectors.remove(this);
        addInactive(subscription);
        dispatcher.markChanged(subscription);
    }

    void markReady(QueuePartition partition) {
        stopLoading(partition);
        boolean isSlow = dispatcher.isSlow(partition);
        // Their gateways may be keeping credits from the slow tasks.
        if (!isSlow && readyPartitions.isEmpty() && !slowPartitions.isEmpty())
            activeSubscriptions.forEach(dispatcher::markChanged);
        if (isSlow) slowPartitions.add(partition, 0);
        else updatePriority(partition);
        if (partition.reloadCause == QueuePartition.ReloadCause.SELECTOR) {
            if (countRetainablePartitions() > 0 && retainedPartitions.add(partition))
                dispatcher.retainedPartitionCount++;
        } else if (partition.reloadCause != null && deferredPartition == null) {
            deferredPartition = partition;
        }
        dispatcher.markChanged(this);
    }

    private void updatePriority(QueuePartition partition) {
        int priority = partition.readyTasks.getPriority();
        boolean isHighest = priority > readyPartitions.getMaxPriority();
        if (!readyPartitions.add(partition, priority) || activeSubscriptions.isEmpty()) return;
        for (Subscription subscription : activeSubscriptions) {
            subscription.priorityTurns.addLevel(this, priority);
            if (isHighest) dispatcher.markChanged(subscription);
        }
    }

    void releasePartition(QueuePartition partition) {
        if (!retainedPartitions.isEmpty() && retainedPartitions.remove(partition)) dispatcher.retainedPartitionCount--;
    }

    /** Every selector may retain one partition, even if others use the whole limit. */
    private int countRetainablePartitions() {
        int maxCount = dispatcher.context.options.getMaxPartitions() / RETAINED_FRACTION_DIVISOR;
        return Math.max(maxCount - dispatcher.retainedPartitionCount, retainedPartitions.isEmpty() ? 1 : 0);
    }

    void reclassifyPartition(QueuePartition partition) {
        boolean isSlow = dispatcher.isSlow(partition);
        if (getPartitions(!isSlow).contains(partition)) {
            markReady(partition);
            getPartitions(!isSlow).remove(partition);
        } else if (loadingPartitions.contains(partition)) {
            pageWaiters.forEach(dispatcher::markChanged);
        }
    }

    private TurnOrder<QueuePartition> getPartitions(boolean isSlow) {
        return isSlow ? slowPartitions : readyPartitions;
    }

    void markLoading(QueuePartition partition) {
        getPartitions(dispatcher.isSlow(partition)).suspend(partition);
        loadingPartitions.add(partition);
        if (deferredPartition == null) deferredPartition = partition;
        dispatcher.markChanged(this);
    }

    void removePartition(QueuePartition partition) {
        readyPartitions.remove(partition);
        slowPartitions.remove(partition);
        suspendPartition(partition);
    }

    void suspendPartition(QueuePartition partition) {
        if (partition.equals(deferredPartition)) deferredPartition = null;
        releasePartition(partition);
        stopLoading(partition);
        getPartitions(dispatcher.isSlow(partition)).suspend(partition);
        if (readyPartitions.isEmpty()) dispatcher.markChanged(this);
    }

    void addEvictedQueue(EvictedQueue queue) {
        evictedQueues.add(queue);
        dispatcher.markChanged(this);
    }

    void removeEvictedQueue(EvictedQueue queue) {
        evictedQueues.remove(queue);
        if (evictedQueues.isEmpty()) pageWaiters.forEach(dispatcher::markChanged);
    }

    /** The next partition stays in memory, so that a selector without credits does not load and evict in a loop. */
    boolean needsPartition(QueuePartition partition) {
        return loadingPartitions.contains(partition)
                || retainedPartitions.contains(partition)
                || partition.equals(deferredPartition)
                || partition.equals(readyPartitions.findNext(Choice.ofPriority(readyPartitions.getMaxPriority())))
                || partition.equals(getPartitions(dispatcher.isSlow(partition)).findNext(Choice.ANY));
    }

    private void loadEvictedPartitions(int maxCount) {
        for (int count = 0;
                count < maxCount && !evictedQueues.isEmpty() && loadingPartitions.size() < READ_AHEAD_PARTITIONS;
                count++) {
            EvictedQueue queue = evictedQueues.iterator().next();
            evictedQueues.remove(queue);
            evictedQueues.add(queue);
            queue.loadReadyPartition();
        }
    }

    /** {@code partition} is about to get a turn, which lets evicted partitions in. */
    void beginTurn(QueuePartition partition) {
        if (partition.equals(deferredPartition)) deferredPartition = null;
        if (evictedQueues.isEmpty()) return;
        int loadCount = getPartitions(dispatcher.isSlow(partition)).size() < READ_AHEAD_PARTITIONS ? 2 : 1;
        // A partition that is not retained can be evicted before its turn, so it only replaces a drained one.
        boolean isLastTask = partition.countTasks(TaskState.READY) == 1 && partition.countTasks(TaskState.WAITING) == 0;
        loadEvictedPartitions(isLastTask ? loadCount : Math.min(loadCount, countRetainablePartitions()));
    }

    /** Returns the age of the oldest tasks of {@code partition}, which has just leased one, or 0 if it gets no turns by age. */
    long findAgeNanos(QueuePartition partition) {
        long ageNanos = partition.readyTasks.estimateBacklogAgeMillis() * MILLISECOND;
        if (ageNanos < MIN_AGE_NANOS) return 0;
        return standingBacklog.includesTasks(partition, ageNanos, dispatcher.context.getNanos(), this::estimateBacklog)
                ? 0
                : ageNanos;
    }

    /** Extrapolates the ready tasks of a sample of the partitions. The backlog of evicted queues is unknown. */
    private long estimateBacklog() {
        if (!evictedQueues.isEmpty()) return Long.MAX_VALUE;
        long taskCount = 0;
        for (QueuePartition partition : Iterables.limit(readyPartitions, MAX_SAMPLED_PARTITIONS))
            taskCount += partition.countTasks(TaskState.READY);
        return taskCount * Math.max(MAX_SAMPLED_PARTITIONS, readyPartitions.size()) / MAX_SAMPLED_PARTITIONS;
    }

    /** Moves {@code partition} behind the others, and returns its wait for this turn. {@code ageNanos} is from {@link #findAgeNanos}. */
    long recordTurn(QueuePartition partition, long ageNanos) {
        standingBacklog.recordLease(dispatcher.context.getNanos());
        return getPartitions(dispatcher.isSlow(partition))
                .recordTurn(partition, ageNanos > 0 ? dispatcher.context.getNanos() - ageNanos : TurnOrder.NO_AGE);
    }

    long findMaxWaitNanos(Choice choice) {
        return readyPartitions.findMaxWaitNanos(choice);
    }

    long findMinReadyNanos(Choice choice) {
        return readyPartitions.findMinReadyNanos(choice);
    }

    /** Counts the loading partitions and evicted queues. If there is one, {@code subscription} is served again after it. */
    int awaitPages(Subscription subscription, boolean includesSlowGroups) {
        int count = includesSlowGroups || !dispatcher.hasSlowGroups()
                ? loadingPartitions.size() + evictedQueues.size()
                : (int) loadingPartitions.stream()
                        .filter(partition -> !dispatcher.isSlow(partition))
                        .count();
        if (count > 0) pageWaiters.add(subscription);
        return count;
    }

    @Nullable
    QueuePartition findReadyPartition() {
        QueuePartition partition = findReadyPartition(false);
        return partition != null ? partition : findReadyPartition(true);
    }

    @Nullable
    QueuePartition findReadyPartition(boolean isSlow) {
        return findPartition(Choice.ANY, isSlow);
    }

    /** Returns a dispatchable partition, or null if none has a priority of {@code choice}. */
    @Nullable
    QueuePartition findPartition(Choice choice, boolean isSlow) {
        TurnOrder<QueuePartition> partitions = getPartitions(isSlow);
        for (QueuePartition partition; (partition = partitions.findNext(choice)) != null; ) {
            if (!partition.readyTasks.isDispatchable()) dispatcher.index.suspendPartition(partition);
            else if (partitions.getMaxPriority() == 0
                    || partitions.getPriority(partition) == partition.readyTasks.getPriority()) return partition;
            else updatePriority(partition);
        }
        return null;
    }

    /** Returns whether a partition is dispatchable, loading or evicted with ready tasks. It may visit all of them. */
    boolean mayHaveTasks(boolean includesRateLimited) {
        Predicate<QueuePartition> isIncluded = partition -> includesRateLimited || !partition.hasRateLimit();
        return loadingPartitions.stream().anyMatch(isIncluded)
                || evictedQueues.stream().anyMatch(queue -> includesRateLimited || !queue.hasRateLimit())
                || Streams.stream(Iterables.concat(readyPartitions, slowPartitions))
                        .anyMatch(isIncluded.and(partition -> partition.readyTasks.isDispatchable()));
    }

    long estimateReadyTasks() {
        long taskCount = 0;
        int partitionCount = 0;
        for (QueuePartition partition : Iterables.concat(readyPartitions, slowPartitions)) {
            if (partitionCount == MAX_COUNTED_PARTITIONS) break;
            partitionCount++;
            taskCount += partition.countTasks(TaskState.READY);
        }
        return taskCount + readyPartitions.size() + slowPartitions.size() - partitionCount;
    }

    /** Activates the next subscriptions, or deactivates all if no task is left. */
    void updateSubscriptions() {
        if (findReadyPartition() == null) {
            if (keepsSubscriptionActive()) dispatcher.markChanged(activeSubscriptions.first());
            else while (!activeSubscriptions.isEmpty()) deactivate(activeSubscriptions.first());
            fanOutTimer.cancel();
            loadEvictedPartitions(LOADS_WITHOUT_READY_PARTITION);
            if (!evictedQueues.isEmpty()) loadTimer.scheduleWithin(LOAD_RETRY_DELAY_NANOS);
            return;
        }
        // They may need to announce the further tasks to further gateways.
        for (Subscription subscription : Iterables.limit(activeSubscriptions, MAX_VISITED_SUBSCRIPTIONS)) {
            dispatcher.markChanged(subscription);
        }
        if (!pageWaiters.isEmpty()) {
            pageWaiters.forEach(this::activate);
            pageWaiters.clear();
        }
        if (activateCreditHolder()) {
            // Its credits may not suffice, or may go to another selector.
            dispatcher.markChanged(this);
        } else if (!idleSubscriptions.isEmpty()) {
            long taskCount = Math.max(estimateReadyTasks(), MAX_VISITED_SUBSCRIPTIONS);
            activateIdle(Math.min(taskCount - activeSubscriptions.size(), MAX_VISITED_SUBSCRIPTIONS));
        }
    }

    private boolean activateCreditHolder() {
        while (!creditHolders.isEmpty()) {
            Subscription subscription = creditHolders.getFirst();
            if (subscription.hasCredits()) {
                activate(subscription);
                return true;
            }
            creditHolders.remove(subscription);
            addInactive(subscription);
        }
        return false;
    }

    private void widenFanOut() {
        if (findReadyPartition() != null)
            activateIdle((long) Announcer.FAN_OUT_PER_TIMEOUT * activeSubscriptions.size());
    }

    private void activateIdle(long subscriptionCount) {
        for (long count = 0; count < subscriptionCount && !idleSubscriptions.isEmpty(); count++) {
            activate(idleSubscriptions.getFirst());
        }
        if (!idleSubscriptions.isEmpty())
            fanOutTimer.scheduleWithin(
                    dispatcher.getLatency(idleSubscriptions.hasLocal()).getTimeoutNanos());
    }

    private void activate(Subscription subscription) {
        if (!activeSubscriptions.add(subscription)) return;
        if (!creditHolders.remove(subscription)) {
            idleSubscriptions.remove(subscription);
            subscription.idleSelectors.remove(this);
        }
        subscription.activeSelectors.add(this);
        readyPartitions.forEachPriority(priority -> subscription.priorityTurns.addLevel(this, priority));
        dispatcher.markChanged(subscription);
    }

    private void addInactive(Subscription subscription) {
        if (subscription.hasCredits()) {
            creditHolders.add(subscription);
        } else {
            idleSubscriptions.add(subscription);
            subscription.idleSelectors.add(this);
        }
    }

    private void stopLoading(QueuePartition partition) {
        if (loadingPartitions.isEmpty() || !loadingPartitions.remove(partition)) return;
        pageWaiters.forEach(dispatcher::markChanged);
    }
}
