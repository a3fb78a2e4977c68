package io.fenceq.core.owner;

import static io.fenceq.core.common.Context.MILLISECOND;

import com.google.common.collect.Iterables;
import io.fenceq.core.common.PriorityLevels;
import io.fenceq.core.common.Timers;
import io.fenceq.core.shard.partition.EvictedQueue;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.protocol.v1.TaskState;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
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

    /** The subscriptions that one change of the tasks may visit. The timer reaches the others. */
    private static final int MAX_VISITED_SUBSCRIPTIONS = 4;

    /** With this many partitions in memory, a selector loads evicted ones no faster than it leases tasks. */
    private static final int READ_AHEAD_PARTITIONS = 256;

    /** The selectors of one owner retain this fraction of its limit on partitions. */
    private static final int RETAINED_FRACTION_DIVISOR = 8;

    private static final int LOADS_WITHOUT_READY_PARTITION = 8;
    private static final long LOAD_RETRY_DELAY_NANOS = 10 * MILLISECOND;

    final String text;

    private final Dispatcher dispatcher;
    private final Timers.Timer fanOutTimer;
    private final Timers.Timer loadTimer;
    /** The queues whose evicted partitions have dispatchable tasks. They are loaded round-robin. */
    private final Set<EvictedQueue> evictedQueues = new LinkedHashSet<>(2);

    /** Served round-robin. It may hold partitions that are no longer dispatchable. */
    private final ObjectLinkedOpenHashSet<QueuePartition> readyPartitions = new ObjectLinkedOpenHashSet<>(1);

    /** Like {@link #readyPartitions}, for slow store groups. */
    private final ObjectLinkedOpenHashSet<QueuePartition> slowPartitions = new ObjectLinkedOpenHashSet<>(1);
    /** Those of {@link #readyPartitions} that have a priority. That may have fallen since. */
    final PriorityLevels<QueuePartition> priorityPartitions = new PriorityLevels<>();

    /** Partitions that have ready tasks, but await an index page. */
    private final Set<QueuePartition> loadingPartitions = new LinkedHashSet<>(2);

    /** Partitions that were loaded for their turn. They stay in memory until they have handed out a task. */
    private final Set<QueuePartition> retainedPartitions = new LinkedHashSet<>(2);
    // Each subscription is in one of these three sets. An active one has this selector in its
    // activeSelectors, and an idle one in its idleSelectors. An idle one has no credit; a credit holder may have some.
    private final Set<Subscription> activeSubscriptions = new LinkedHashSet<>(2);
    private final LocalFirstQueue creditHolders = new LocalFirstQueue();
    private final LocalFirstQueue idleSubscriptions = new LocalFirstQueue();

    /** Subscriptions with a pull that ends once {@link #loadingPartitions} is empty. */
    private final Set<Subscription> pageWaiters = new LinkedHashSet<>(2);

    /** One partition that missed its turn, or that a request has reloaded. It stays in memory until its next turn. */
    private @Nullable QueuePartition deferredPartition;

    boolean isChanged;

    Selector(String text, Dispatcher dispatcher) {
        this.text = text;
        this.dispatcher = dispatcher;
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
        readyPartitions.forEach(priorityPartitions::remove);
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

    void deactivate(Subscription subscription) {
        activeSubscriptions.remove(subscription);
        subscription.activeSelectors.remove(this);
        subscription.priorityTurns.setPriority(this, 0);
        addInactive(subscription);
        dispatcher.markChanged(subscription);
    }

    void markReady(QueuePartition partition) {
        stopLoading(partition);
        boolean isSlow = dispatcher.isSlow(partition);
        // Their gateways may be keeping credits from the slow tasks.
        if (!isSlow && readyPartitions.isEmpty() && !slowPartitions.isEmpty())
            activeSubscriptions.forEach(dispatcher::markChanged);
        getPartitions(isSlow).add(partition);
        int previousPriority = priorityPartitions.getMaxPriority();
        priorityPartitions.setPriority(partition, isSlow ? 0 : partition.readyTasks.getPriority());
        if (priorityPartitions.getMaxPriority() > previousPriority) activeSubscriptions.forEach(this::publishPriority);
        if (partition.reloadCause == QueuePartition.ReloadCause.SELECTOR) {
            if (countRetainablePartitions() > 0 && retainedPartitions.add(partition))
                dispatcher.retainedPartitionCount++;
        } else if (partition.reloadCause != null && deferredPartition == null) {
            deferredPartition = partition;
        }
        dispatcher.markChanged(this);
    }

    void releasePartition(QueuePartition partition) {
        if (retainedPartitions.remove(partition)) dispatcher.retainedPartitionCount--;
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

    private ObjectLinkedOpenHashSet<QueuePartition> getPartitions(boolean isSlow) {
        return isSlow ? slowPartitions : readyPartitions;
    }

    void markLoading(QueuePartition partition) {
        getPartitions(dispatcher.isSlow(partition)).remove(partition);
        priorityPartitions.remove(partition);
        loadingPartitions.add(partition);
        if (deferredPartition == null) deferredPartition = partition;
        dispatcher.markChanged(this);
    }

    void removePartition(QueuePartition partition) {
        if (partition.equals(deferredPartition)) deferredPartition = null;
        priorityPartitions.remove(partition);
        releasePartition(partition);
        stopLoading(partition);
        getPartitions(dispatcher.isSlow(partition)).remove(partition);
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
                || partition.equals(priorityPartitions.getFirst())
                || partition.equals(Iterables.getFirst(getPartitions(dispatcher.isSlow(partition)), null));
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

    /** Returns the partition that {@link #findReadyPartition} has found, and moves it behind the others. */
    QueuePartition rotatePartitions(boolean isSlow) {
        ObjectLinkedOpenHashSet<QueuePartition> partitions = getPartitions(isSlow);
        QueuePartition partition = partitions.first();
        if (partition.equals(deferredPartition)) deferredPartition = null;
        partitions.addAndMoveToLast(partition);
        if (evictedQueues.isEmpty()) return partition;
        int loadCount = partitions.size() < READ_AHEAD_PARTITIONS ? 2 : 1;
        // A partition that is not retained can be evicted before its turn, so it only replaces a drained one.
        boolean isLastTask = partition.countTasks(TaskState.READY) == 1 && partition.countTasks(TaskState.WAITING) == 0;
        loadEvictedPartitions(isLastTask ? loadCount : Math.min(loadCount, countRetainablePartitions()));
        return partition;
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
        ObjectLinkedOpenHashSet<QueuePartition> partitions = getPartitions(isSlow);
        while (!partitions.isEmpty()) {
            QueuePartition partition = partitions.first();
            if (partition.readyTasks.isDispatchable()) return partition;
            dispatcher.index.removePartition(partition);
        }
        return null;
    }

    /** Returns the highest priority of a dispatchable partition. If that is above 0, it is the first of {@link #priorityPartitions}. */
    int findMaxPriority() {
        for (QueuePartition partition; (partition = priorityPartitions.getFirst()) != null; ) {
            int priority = partition.readyTasks.getPriority();
            if (!partition.readyTasks.isDispatchable()) dispatcher.index.removePartition(partition);
            else if (priority == priorityPartitions.getMaxPriority()) return priority;
            else priorityPartitions.setPriority(partition, priority);
        }
        return 0;
    }

    /** It may count partitions that are no longer dispatchable. */
    boolean hasPartitionBelow(int priority) {
        return readyPartitions.size() > priorityPartitions.countElements(priority);
    }

    private void publishPriority(Subscription subscription) {
        subscription.priorityTurns.setPriority(this, priorityPartitions.getMaxPriority());
        dispatcher.markChanged(subscription);
    }

    /** Returns whether a partition is dispatchable, loading or evicted with ready tasks. It may visit all of them. */
    boolean mayHaveTasks(boolean includesRateLimited) {
        Predicate<QueuePartition> isIncluded = partition -> includesRateLimited || !partition.hasRateLimit();
        return loadingPartitions.stream().anyMatch(isIncluded)
                || evictedQueues.stream().anyMatch(queue -> includesRateLimited || !queue.hasRateLimit())
                || Stream.concat(readyPartitions.stream(), slowPartitions.stream())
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
            while (!activeSubscriptions.isEmpty())
                deactivate(activeSubscriptions.iterator().next());
            fanOutTimer.cancel();
            loadEvictedPartitions(LOADS_WITHOUT_READY_PARTITION);
            if (!evictedQueues.isEmpty()) loadTimer.scheduleWithin(LOAD_RETRY_DELAY_NANOS);
            return;
        }
        // They may need to announce the further tasks to further gateways.
        for (Subscription subscription : Iterables.limit(activeSubscriptions, MAX_VISITED_SUBSCRIPTIONS)) {
            dispatcher.markChanged(subscription);
        }
        pageWaiters.forEach(this::activate);
        pageWaiters.clear();
        if (activateCreditHolder()) {
            // Its credits may not suffice, or may go to another selector.
            dispatcher.markChanged(this);
        } else {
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
        publishPriority(subscription);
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
        if (!loadingPartitions.remove(partition)) return;
        pageWaiters.forEach(dispatcher::markChanged);
    }
}
