package io.fenceq.core.owner;

import static io.fenceq.core.common.Context.SECOND;

import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.core.proto.PoolSubscription;
import io.fenceq.core.proto.SessionNotice;
import io.fenceq.core.shard.QueuePartition;
import io.fenceq.core.shard.ShardResources;
import io.fenceq.protocol.v1.TaskState;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Matches an owner's ready tasks with the gateways' credits, round-robin over queues and over pulls. */
final class Dispatcher {
    private static final long MAX_STANDING_TIME = 5 * SECOND;

    private static final int RESERVED_LEASE_SHARES = 256;
    private static final int MIN_BACKLOG = 64;

    final Context context;

    private final ShardResources resources;
    private final EnqueueSchedulers enqueues;
    private final SubscriptionIndex index = new SubscriptionIndex();
    private final Map<List<String>, Subscription> subscriptionsBySelectors = new LinkedHashMap<>();
    private final ArrayDeque<Subscription> changedSubscriptions = new ArrayDeque<>();
    // Subscriptions with credits and ready tasks, held back by a limit.
    private final Set<Subscription> throttledSubscriptions = new LinkedHashSet<>();
    private final Timers.Timer standingPullTimer;
    private final Announcer.PullTimeout pullTimeout = new Announcer.PullTimeout();
    private int reservedCount;
    private long reservedBytes;

    Dispatcher(Context context, ShardResources resources, EnqueueSchedulers enqueues) {
        this.enqueues = enqueues;
        this.context = context;
        this.resources = resources;
        standingPullTimer = context.timers.create(this::returnOldPulls);
    }

    void addPartition(QueuePartition partition) {
        index.addPartition(partition);
        markReady(partition);
    }

    void removePartition(QueuePartition partition) {
        for (Subscription subscription : index.getSubscriptions(partition)) {
            subscription.readyPartitions.remove(partition);
            if (subscription.loadingPartitions.remove(partition)) markChanged(subscription);
            if (!partition.isDeleted()) continue;
            for (Subscriber subscriber : subscription.announcer.getSubscribers())
                subscriber.connection.append().addOutdatedPoolIds(subscriber.poolId);
        }
        index.removePartition(partition);
    }

    /** The owner does not know where a session is connected, only that its gateway subscribes to the partition. */
    void sendNotice(QueuePartition partition, SessionNotice notice) {
        Set<GatewayConnection> connections = new LinkedHashSet<>();
        for (Subscription subscription : index.getSubscriptions(partition)) {
            for (Subscriber subscriber : subscription.announcer.getSubscribers())
                connections.add(subscriber.connection);
        }
        for (GatewayConnection connection : connections) connection.append().addNotices(notice);
    }

    void markReady(QueuePartition partition) {
        for (Subscription subscription : index.getSubscriptions(partition)) {
            subscription.loadingPartitions.remove(partition);
            subscription.readyPartitions.add(partition);
            markChanged(subscription);
        }
    }

    Subscriber subscribe(GatewayConnection connection, PoolSubscription pool) {
        Subscription subscription =
                subscriptionsBySelectors.computeIfAbsent(List.copyOf(pool.getSelectorsList()), key -> {
                    var created = new Subscription(key, context, pullTimeout);
                    index.addSubscription(created).stream()
                            .filter(QueuePartition::isDispatchable)
                            .forEach(created.readyPartitions::add);
                    return created;
                });
        var subscriber = new Subscriber(connection, pool.getPoolId(), subscription);
        subscription.announcer.addSubscriber(subscriber);
        markChanged(subscription);
        return subscriber;
    }

    /** The subscriber has no pull with unused credits. */
    void unsubscribe(Subscriber subscriber) {
        Subscription subscription = subscriber.subscription;
        subscription.announcer.removeSubscriber(subscriber);
        markChanged(subscription);
        if (subscription.announcer.getSubscriberCount() > 0) return;
        subscription.readyPartitions.clear();
        subscriptionsBySelectors.remove(subscription.selectors);
        index.removeSubscription(subscription);
    }

    void addPull(PendingPull pull) {
        Subscriber subscriber = pull.subscriber;
        Subscription subscription = subscriber.subscription;
        subscription.pulls.add(pull);
        if (pull.getPull().getIsStanding()) standingPullTimer.scheduleWithin(SECOND);
        else subscription.immediatePullCount++;
        subscription.announcer.recordPull(subscriber);
        markChanged(subscription);
    }

    void removePull(PendingPull pull) {
        Subscription subscription = pull.subscriber.subscription;
        subscription.pulls.remove(pull);
        if (!pull.getPull().getIsStanding()) subscription.immediatePullCount--;
        markChanged(subscription);
    }

    /** Serves the other pulls first, which spreads tasks over workers. */
    void rotatePull(PendingPull pull) {
        Set<PendingPull> pulls = pull.subscriber.subscription.pulls;
        if (pulls.size() > 1 && pulls.remove(pull)) pulls.add(pull);
    }

    void reserveHandOut(int bodyBytes) {
        reservedCount++;
        reservedBytes += bodyBytes;
    }

    void releaseHandOut(int bodyBytes) {
        reservedCount--;
        reservedBytes -= bodyBytes;
    }

    void dispatchTasks() {
        if (!throttledSubscriptions.isEmpty() && hasCapacity()) {
            throttledSubscriptions.forEach(this::markChanged);
            throttledSubscriptions.clear();
        }
        for (Subscription subscription; (subscription = changedSubscriptions.poll()) != null; ) {
            leaseTasks(subscription);
            subscription.isChanged = false;
            subscription.announcer.updateAnnouncements();
        }
    }

    private void leaseTasks(Subscription subscription) {
        while (!subscription.pulls.isEmpty()) {
            QueuePartition partition = subscription.findReadyPartition();
            if (partition == null) break;
            if (!hasCapacity() || exceedsLeaseShare(partition) || exceedsBacklogLimit(partition)) {
                subscription.readyPartitions.remove(partition);
                subscription.readyPartitions.add(partition);
                throttledSubscriptions.add(subscription);
                return;
            }
            PendingPull pull = subscription.pulls.iterator().next();
            if (!pull.subscriber.connection.isWritable()) {
                // The gateway pulls again once it has read this answer, and so everything before it.
                pull.returnUnusedCredits();
            } else if (!partition.leaseTask(pull)) {
                subscription.readyPartitions.remove(partition);
                subscription.loadingPartitions.add(partition);
            } else if (subscription.readyPartitions.size() > 1) {
                subscription.readyPartitions.remove(partition);
                subscription.readyPartitions.add(partition);
            }
        }
        if (subscription.immediatePullCount == 0 || !subscription.loadingPartitions.isEmpty()) return;
        for (PendingPull pull : List.copyOf(subscription.pulls)) {
            if (!pull.getPull().getIsStanding()) pull.returnUnusedCredits();
        }
    }

    private void returnOldPulls() {
        long oldestNanos = context.getNanos() - MAX_STANDING_TIME;
        for (Subscription subscription : subscriptionsBySelectors.values()) {
            for (PendingPull pull : List.copyOf(subscription.pulls)) {
                if (pull.getArrivalNanos() <= oldestNanos) pull.returnUnusedCredits();
                else standingPullTimer.scheduleWithin(SECOND);
            }
        }
    }

    private boolean hasCapacity() {
        return reservedBytes <= context.options.maxPendingBytes()
                && reservedCount < context.options.maxPendingEnqueues()
                && resources.getLeaseCount() < context.options.maxLeases();
    }

    /** The last quarter of maxLeases is for partitions with few leases, so one queue's slow workers stop no other. */
    private boolean exceedsLeaseShare(QueuePartition partition) {
        int maxLeases = context.options.maxLeases();
        return resources.getLeaseCount() >= maxLeases - maxLeases / 4
                && partition.countTasks(TaskState.LEASED) > maxLeases / RESERVED_LEASE_SHARES;
    }

    /** A backlog would otherwise take every slot of its workers at once, and delay the other queues. */
    private boolean exceedsBacklogLimit(QueuePartition partition) {
        long readyCount = partition.countTasks(TaskState.READY);
        if (readyCount <= MIN_BACKLOG) return false;
        int reservedWeight = reservedCount + (int) (reservedBytes / EnqueueScheduler.BYTES_PER_TASK);
        return !enqueues.admitHandOut(partition.getShardId(), partition.getQueueId(), readyCount, reservedWeight);
    }

    private void markChanged(Subscription subscription) {
        if (subscription.isChanged) return;
        subscription.isChanged = true;
        changedSubscriptions.add(subscription);
    }
}
