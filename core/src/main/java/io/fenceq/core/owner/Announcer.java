package io.fenceq.core.owner;

import static io.fenceq.core.common.Context.SECOND;

import com.google.common.collect.Iterables;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.core.proto.Announcement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/**
 * Tells the gateways of one subscription about tasks that lack a credit: first those of this broker, then one other per
 * task, and more for each that does not pull in time. So a task finds any free slot, yet the usual task costs a constant
 * number of messages. See docs/dispatch.md.
 *
 * <p>Invariant after {@link #updateAnnouncements}: if a task lacks a credit, every subscriber has an announcement or a
 * timer is scheduled.
 */
final class Announcer {
    /** This few subscribers on other brokers are all told at once. */
    static final int MAX_BROADCAST_SUBSCRIBERS = 4;

    static final int FAN_OUT_PER_TIMEOUT = 3;

    /** Up to this many subscribers on other brokers, and one more per task, are told without a rate limit. */
    private static final int UNLIMITED_SUBSCRIBER_COUNT = 32;

    /**
     * The mean interval between announcements to further subscribers, after a burst of one for each. While all slots are
     * busy, every task would otherwise cost an announcement and a retraction per gateway.
     */
    private static final long LIMITED_INTERVAL_NANOS = SECOND / 32;

    /** Replaces {@link #UNLIMITED_SUBSCRIBER_COUNT} during congestion, when other owners' announcements find the free slots. */
    private static final int CONGESTED_SUBSCRIBER_COUNT = 2;

    private static final long CONGESTION_NANOS = SECOND;
    private static final long NOT_WAITING = -1;

    private final Context context;
    private final Subscription subscription;
    private final Dispatcher dispatcher;
    private final Timers.Timer localTimer;
    private final Timers.Timer timeoutTimer;

    // Each local subscriber is in one of these two sets.
    private final Set<Subscriber> unannouncedLocal = new LinkedHashSet<>();
    private final Set<Subscriber> announcedLocal = new LinkedHashSet<>();

    // Each other subscriber is in one of these three sets, oldest first.
    private final Set<Subscriber> unannounced = new LinkedHashSet<>();
    private final Set<Subscriber> awaited = new LinkedHashSet<>();
    /** These had no free credit, and pull as soon as they have one. */
    private final Set<Subscriber> overdue = new LinkedHashSet<>();

    /** These have an announcement of slow tasks only. They count as unannounced while other tasks are ready. */
    private final Set<Subscriber> toldOfSlowTasks = new LinkedHashSet<>();

    private Announcement.SlowTasks slowTasks = Announcement.SlowTasks.NONE;
    /** Announced subscribers that have pulled since, and so need a new number. */
    private final List<Subscriber> pullingSubscribers = new ArrayList<>();

    /** Since when tasks have been ready without interruption. */
    private long waitStartNanos = NOT_WAITING;

    private long lastLocalPullNanos;

    /** The time up to which the rate limit's permits are used. */
    private long permitsUsedUntilNanos = Long.MIN_VALUE;

    private boolean isAwaitingPermit;
    private long congestionEndNanos = Long.MIN_VALUE;
    private boolean hasNewSubscriber;

    /** False only if no subscriber has an announcement and no timer is scheduled, as is usual with prefetched credits. */
    private boolean needsRetraction;

    private int priority;

    Announcer(Dispatcher dispatcher, Subscription subscription) {
        context = dispatcher.context;
        this.dispatcher = dispatcher;
        this.subscription = subscription;
        localTimer = context.timers.create(() -> dispatcher.markChanged(subscription));
        timeoutTimer = context.timers.create(this::expireAnnouncements);
    }

    void addNewSubscriber(Subscriber subscriber) {
        hasNewSubscriber = true;
        addSubscriber(subscriber);
    }

    /** A gateway has no credit for the announcements of several owners. */
    void recordCongestion() {
        congestionEndNanos = context.getNanos() + CONGESTION_NANOS;
    }

    void addSubscriber(Subscriber subscriber) {
        getUnannounced(subscriber).add(subscriber);
    }

    void removeSubscriber(Subscriber subscriber) {
        getUnannounced(subscriber).remove(subscriber);
        clearAnnouncement(subscriber);
        pullingSubscribers.removeIf(subscriber::equals);
        if (awaited.isEmpty()) timeoutTimer.cancel();
    }

    Iterable<Subscriber> getSubscribers() {
        return Iterables.concat(unannouncedLocal, announcedLocal, unannounced, awaited, overdue);
    }

    /** Returns whether most subscribers on other brokers have left an announcement unanswered. */
    boolean isSaturated() {
        return overdue.size() > unannounced.size() + awaited.size();
    }

    void recordPull(Subscriber subscriber) {
        if (subscriber.isLocal()) lastLocalPullNanos = context.getNanos();
        // A pull that crossed a retraction counts too, or else the slow answers would never be measured.
        if (subscriber.isUnmeasured)
            dispatcher.getLatency(false).recordLatency(context.getNanos() - subscriber.announcedNanos);
        subscriber.isUnmeasured = false;
        if (!clearAnnouncement(subscriber)) return;
        addSubscriber(subscriber);
        pullingSubscribers.add(subscriber);
    }

    /** Tells {@code subscriber} how many tasks lack a credit, even if none does. */
    void answerProbe(Subscriber subscriber, int taskCount) {
        updateSlowTasks();
        clearAnnouncement(subscriber);
        addSubscriber(subscriber);
        if (taskCount > 0) announceTasks(subscriber, taskCount);
        else sendTaskCount(subscriber, 0);
        subscriber.isProbeAnswered = true;
    }

    void updateAnnouncements() {
        updateSlowTasks();
        if (subscription.findReadySelector() == null) waitStartNanos = NOT_WAITING;
        else if (waitStartNanos == NOT_WAITING) waitStartNanos = context.getNanos();
        if (subscription.lacksCredits()) {
            needsRetraction = true;
            int taskCount = subscription.estimateReadyTasks();
            updatePriority(taskCount);
            while (!unannouncedLocal.isEmpty())
                announceTasks(unannouncedLocal.iterator().next(), taskCount);
            if (!unannounced.isEmpty()) announceToOtherBrokers(taskCount);
        } else if (needsRetraction) {
            // An outdated announcement would cost a credit's round trip, and delay the announcements behind it.
            retractAnnouncements(announcedLocal);
            retractAnnouncements(awaited);
            retractAnnouncements(overdue);
            retractAnnouncements(toldOfSlowTasks);
            localTimer.cancel();
            timeoutTimer.cancel();
            needsRetraction = announcedLocal.size() + awaited.size() + overdue.size() + toldOfSlowTasks.size() > 0;
        }
        for (Subscriber subscriber : pullingSubscribers) {
            if (getUnannounced(subscriber).contains(subscriber)) sendTaskCount(subscriber, 0);
        }
        pullingSubscribers.clear();
    }

    /** A busy gateway rarely pulls from an owner whose last announcement had a low priority, so a few learn of a rise at once. */
    private void updatePriority(int taskCount) {
        int previousPriority = priority;
        priority = subscription.priorityTurns.findMaxPriority();
        if (priority <= previousPriority) return;
        Iterable<Subscriber> remote = Iterables.limit(Iterables.concat(awaited, overdue), MAX_BROADCAST_SUBSCRIBERS);
        for (Subscriber subscriber : Iterables.concat(announcedLocal, remote)) sendTaskCount(subscriber, taskCount);
    }

    /** A gateway can leave an announcement of slow tasks unanswered although it has a credit for other tasks. */
    private void updateSlowTasks() {
        boolean wereAllSlow = slowTasks == Announcement.SlowTasks.ALL;
        slowTasks = subscription.classifySlowTasks();
        if (wereAllSlow == (slowTasks == Announcement.SlowTasks.ALL)) return;
        if (wereAllSlow) {
            for (Set<Subscriber> subscribers : List.of(announcedLocal, awaited, overdue)) {
                toldOfSlowTasks.addAll(subscribers);
                subscribers.clear();
            }
            toldOfSlowTasks.forEach(this::addSubscriber);
        } else {
            for (Subscriber subscriber : toldOfSlowTasks) {
                getUnannounced(subscriber).remove(subscriber);
                (subscriber.isLocal() ? announcedLocal : overdue).add(subscriber);
            }
            toldOfSlowTasks.clear();
        }
    }

    private void announceToOtherBrokers(int taskCount) {
        long localDeadlineNanos = waitStartNanos + dispatcher.getLatency(true).getTimeoutNanos();
        if (context.getNanos() < localDeadlineNanos && subscription.prefetcher.expectsLocalCredits()) {
            localTimer.scheduleBy(localDeadlineNanos);
            return;
        }
        // Tasks that local workers take within a round trip would get no credit sooner from another broker.
        long localSupplyEndNanos =
                lastLocalPullNanos + dispatcher.getLatency(false).getMedianNanos();
        if (context.getNanos() < localSupplyEndNanos) {
            taskCount -= subscription.prefetcher.estimateLocalLeasesPerRoundTrip();
            localTimer.scheduleBy(localSupplyEndNanos);
            if (taskCount <= 0) return;
        }
        boolean isBroadcast = countRemoteSubscribers() <= MAX_BROADCAST_SUBSCRIBERS;
        announceToMore(isBroadcast ? unannounced.size() : taskCount - awaited.size(), taskCount);
    }

    private Set<Subscriber> getUnannounced(Subscriber subscriber) {
        return subscriber.isLocal() ? unannouncedLocal : unannounced;
    }

    private void expireAnnouncements() {
        int expiredCount = isAwaitingPermit ? 1 : 0;
        isAwaitingPermit = false;
        while (!awaited.isEmpty() && getOldestDeadlineNanos() <= context.getNanos()) {
            Subscriber subscriber = awaited.iterator().next();
            awaited.remove(subscriber);
            overdue.add(subscriber);
            expiredCount++;
        }
        int fanOut = subscription.lacksCredits() ? FAN_OUT_PER_TIMEOUT * expiredCount : 0;
        announceToMore(fanOut, subscription.estimateReadyTasks());
    }

    private void announceToMore(int subscriberCount, int taskCount) {
        if (hasNewSubscriber && unannounced.size() > UNLIMITED_SUBSCRIBER_COUNT) shuffleUnannounced();
        int unlimitedCount = (isCongested() ? CONGESTED_SUBSCRIBER_COUNT : UNLIMITED_SUBSCRIBER_COUNT) + taskCount;
        for (int count = 0; count < subscriberCount && !unannounced.isEmpty(); count++) {
            if (awaited.size() + overdue.size() >= unlimitedCount && !tryAcquirePermit()) {
                isAwaitingPermit = true;
                timeoutTimer.scheduleWithin(LIMITED_INTERVAL_NANOS);
                break;
            }
            announceTasks(unannounced.iterator().next(), taskCount);
        }
        if (!awaited.isEmpty() && !unannounced.isEmpty()) timeoutTimer.scheduleBy(getOldestDeadlineNanos());
    }

    /** Gateways subscribe at all owners in the same order, so all would tell the same gateways first. */
    private void shuffleUnannounced() {
        hasNewSubscriber = false;
        List<Subscriber> subscribers = new ArrayList<>(unannounced);
        Collections.shuffle(subscribers, new Random(context.random.nextLong()));
        unannounced.clear();
        unannounced.addAll(subscribers);
    }

    private boolean needsCongestionReport() {
        return countRemoteSubscribers() > UNLIMITED_SUBSCRIBER_COUNT
                && context.getNanos() + CONGESTION_NANOS / 2 > congestionEndNanos;
    }

    private boolean isCongested() {
        return context.getNanos() < congestionEndNanos;
    }

    private boolean tryAcquirePermit() {
        long burstStartNanos =
                context.getNanos() - (isCongested() ? 1 : countRemoteSubscribers()) * LIMITED_INTERVAL_NANOS;
        long usedUntilNanos = Math.max(permitsUsedUntilNanos, burstStartNanos) + LIMITED_INTERVAL_NANOS;
        if (usedUntilNanos > context.getNanos()) return false;
        permitsUsedUntilNanos = usedUntilNanos;
        return true;
    }

    private int countRemoteSubscribers() {
        return unannounced.size() + awaited.size() + overdue.size();
    }

    private void announceTasks(Subscriber subscriber, int taskCount) {
        getUnannounced(subscriber).remove(subscriber);
        needsRetraction = true;
        toldOfSlowTasks.remove(subscriber);
        (subscriber.isLocal() ? announcedLocal : awaited).add(subscriber);
        subscriber.announcedNanos = context.getNanos();
        subscriber.isUnmeasured = !subscriber.isLocal();
        subscriber.isProbeAnswered = false;
        sendTaskCount(subscriber, taskCount);
    }

    private void retractAnnouncements(Set<Subscriber> subscribers) {
        if (subscribers.isEmpty()) return;
        for (Iterator<Subscriber> iterator = subscribers.iterator(); iterator.hasNext(); ) {
            Subscriber subscriber = iterator.next();
            // Its poll would return nothing, although the tasks are only being read.
            if (subscriber.isProbeAnswered && subscription.awaitPages(true) > 0) continue;
            iterator.remove();
            sendTaskCount(subscriber, 0);
            addSubscriber(subscriber);
        }
    }

    private boolean clearAnnouncement(Subscriber subscriber) {
        return announcedLocal.remove(subscriber)
                || awaited.remove(subscriber)
                || overdue.remove(subscriber)
                || toldOfSlowTasks.remove(subscriber);
    }

    private long getOldestDeadlineNanos() {
        return awaited.iterator().next().announcedNanos
                + dispatcher.getLatency(false).getTimeoutNanos();
    }

    private void sendTaskCount(Subscriber subscriber, int taskCount) {
        subscriber
                .connection
                .append()
                .addAnnouncements(Announcement.newBuilder()
                        .setPoolId(subscriber.poolId)
                        .setTaskCount(taskCount)
                        .setSlowTasks(slowTasks)
                        .setPriority(priority)
                        .setHasLowerPriorities(subscription.priorityTurns.hasLowerPriorities(priority))
                        .setWaits(subscription.priorityTurns.describeWaits(priority, false))
                        .setLowerWaits(subscription.priorityTurns.describeWaits(priority, true))
                        .setAsksForCongestion(taskCount > 0 && needsCongestionReport())
                        .setHasLocalSubscriber(subscriber.subscription.prefetcher.hasLocalSubscriber()));
    }
}
