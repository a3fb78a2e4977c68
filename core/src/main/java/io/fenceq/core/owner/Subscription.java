package io.fenceq.core.owner;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.fenceq.core.common.RecentConnections;
import io.fenceq.core.proto.Announcement;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The credits and the subscribers of one list of selectors, over all gateways. */
final class Subscription {
    private static final int MAX_COUNTED_SELECTORS = 16;
    private static final int MAX_ANNOUNCED_TASKS = 4096;

    final List<Selector> selectors;
    final Announcer announcer;
    final Prefetcher prefetcher;
    final PriorityTurns priorityTurns;
    final MissedTurns.SubscriptionTurns missedTurns = new MissedTurns.SubscriptionTurns();

    // Pulls with unused credits, in the order in which they are served.
    private final ObjectLinkedOpenHashSet<PendingPull> localPulls = new ObjectLinkedOpenHashSet<>(1);
    private final ObjectLinkedOpenHashSet<PendingPull> remotePulls = new ObjectLinkedOpenHashSet<>(1);

    /** Has one of the {@link #localPulls} of a shared connection, or none. */
    private final Long2ObjectMap<PendingPull> pullsByConnectionId = new Long2ObjectOpenHashMap<>(0);

    /** It waits for a missed turn, and is in neither set above, so the other tasks are announced. */
    private @Nullable PendingPull heldPull;

    // Maintained by Selector. The active ones are in the order of their slow partitions' turns; the idle ones must be
    // told of new credits.
    final ObjectLinkedOpenHashSet<Selector> activeSelectors = new ObjectLinkedOpenHashSet<>(1);
    final Set<Selector> idleSelectors = new LinkedHashSet<>(2);

    boolean isChanged;
    private final Dispatcher dispatcher;
    private int immediatePullCount;
    private boolean isSlowTurn;

    Subscription(List<Selector> selectors, Dispatcher dispatcher) {
        this.selectors = selectors;
        this.dispatcher = dispatcher;
        announcer = new Announcer(dispatcher, this);
        prefetcher = new Prefetcher(dispatcher);
        priorityTurns = new PriorityTurns(dispatcher, this);
    }

    boolean hasSubscribers() {
        return !Iterables.isEmpty(announcer.getSubscribers());
    }

    boolean hasCredits() {
        return !localPulls.isEmpty() || !remotePulls.isEmpty();
    }

    /** Returns the pull that gets the next task. There must be one. */
    PendingPull getNextPull() {
        boolean isRemote = localPulls.isEmpty() || (!remotePulls.isEmpty() && prefetcher.isRemoteTurn());
        return isRemote ? remotePulls.first() : getNextLocalPull();
    }

    /** A pull on a shared connection lets those go first whose tasks can share a packet with recent ones. */
    private PendingPull getNextLocalPull() {
        PendingPull first = localPulls.first();
        if (first.getPull().getConnectionId() == 0 || immediatePullCount > 0) return first;
        RecentConnections connections = dispatcher.recentConnections;
        for (int index = 0, count = connections.countConnections(dispatcher.context.getNanos());
                index < count;
                index++) {
            PendingPull pull = pullsByConnectionId.get(connections.getConnectionId(index));
            if (pull != null) return pull;
        }
        return first;
    }

    /** Serves the other pulls first, which spreads tasks over workers. */
    void rotatePull(PendingPull pull) {
        Set<PendingPull> pulls = getPulls(pull);
        if (pulls.size() > 1 && pulls.remove(pull)) pulls.add(pull);
    }

    boolean lacksCredits() {
        return !hasCredits() && findReadySelector() != null;
    }

    void addPull(PendingPull pull) {
        if (pull.isImmediate()) countImmediatePull();
        offerCredits(pull);
        announcer.recordPull(pull.subscriber);
    }

    boolean hasHeldPull() {
        return heldPull != null;
    }

    void holdPull(PendingPull pull) {
        checkState(
                heldPull == null && getPulls(pull).remove(pull),
                "pullId=%s cannot be held",
                pull.getPull().getPullId());
        pullsByConnectionId.remove(pull.getPull().getConnectionId(), pull);
        heldPull = pull;
    }

    /** Returns the pull that was held, or null. */
    @Nullable
    PendingPull releasePull() {
        PendingPull pull = heldPull;
        heldPull = null;
        if (pull != null) offerCredits(pull);
        return pull;
    }

    private void offerCredits(PendingPull pull) {
        getPulls(pull).add(pull);
        if (pull.getPull().getConnectionId() != 0)
            pullsByConnectionId.putIfAbsent(pull.getPull().getConnectionId(), pull);
        while (!idleSelectors.isEmpty()) {
            Selector selector = idleSelectors.iterator().next();
            idleSelectors.remove(selector);
            selector.addCreditHolder(this);
        }
    }

    void removePull(PendingPull pull) {
        if (pull.equals(heldPull)) heldPull = null;
        else
            checkState(
                    getPulls(pull).remove(pull),
                    "pullId=%s has no unused credits",
                    pull.getPull().getPullId());
        pullsByConnectionId.remove(pull.getPull().getConnectionId(), pull);
        if (pull.isImmediate()) immediatePullCount--;
    }

    void countImmediatePull() {
        immediatePullCount++;
    }

    /** Answers the pulls that take only ready tasks, unless a partition with such tasks awaits its index page. */
    void returnImmediatePulls() {
        if (immediatePullCount == 0 || awaitPages(false) > 0) return;
        boolean awaitsSlowPages = dispatcher.hasSlowGroups() && awaitPages(true) > 0;
        for (PendingPull pull : ImmutableList.copyOf(Iterables.concat(localPulls, remotePulls))) {
            if (pull.isImmediate() && !(awaitsSlowPages && pull.allowsSlowGroups())) pull.returnUnusedCredits();
        }
    }

    /**
     * Tells {@code subscriber} of the ready tasks of all selectors, also of those that have activated others. Returns
     * false if there is none, or if they are about to go to prefetched credits.
     */
    boolean answerProbe(Subscriber subscriber) {
        for (Selector selector : selectors) selector.activateIfReady(this);
        int taskCount = estimateReadyTasks();
        int announcedCount = taskCount > 0 ? taskCount : awaitPages(true);
        announcer.answerProbe(subscriber, announcedCount);
        return taskCount > 0 ? immediatePullCount > 0 || !hasCredits() : announcedCount > 0;
    }

    /** Returns the next active selector that has a dispatchable partition. */
    @Nullable
    Selector findReadySelector() {
        while (!activeSelectors.isEmpty()) {
            Selector selector = activeSelectors.first();
            if (selector.findReadyPartition() != null) return selector;
            if (selector.keepsSubscriptionActive()) break;
            selector.deactivate(this);
        }
        return null;
    }

    /** Considers only the partitions of slow store groups, or only the others. */
    @Nullable
    Selector findReadySelector(boolean isSlow) {
        if (!dispatcher.hasSlowGroups()) return isSlow ? null : findReadySelector();
        for (Selector selector : activeSelectors) {
            if (selector.findReadyPartition(isSlow) != null) return selector;
        }
        return null;
    }

    /** Returns whether a credit that allows slow store groups goes to one. They alternate with the other groups. */
    boolean takeSlowTurn() {
        isSlowTurn = findReadySelector(true) != null && (!isSlowTurn || findReadySelector(false) == null);
        return isSlowTurn;
    }

    Announcement.SlowTasks classifySlowTasks() {
        if (!dispatcher.hasSlowGroups() || (findReadySelector(true) == null && awaitPages(true) == awaitPages(false)))
            return Announcement.SlowTasks.NONE;
        return findReadySelector(false) == null ? Announcement.SlowTasks.ALL : Announcement.SlowTasks.SOME;
    }

    /** Serves the slow partitions of the other selectors first. */
    void rotateSelector(Selector selector) {
        if (activeSelectors.size() > 1 && activeSelectors.remove(selector)) activeSelectors.add(selector);
    }

    /** Returns about how many tasks the active selectors have; 0 only if none can be handed out. */
    int estimateReadyTasks() {
        if (findReadySelector() == null) return 0;
        long taskCount = Math.max(0, activeSelectors.size() - MAX_COUNTED_SELECTORS);
        for (Selector selector : Iterables.limit(activeSelectors, MAX_COUNTED_SELECTORS)) {
            taskCount += selector.estimateReadyTasks();
        }
        return (int) Math.min(MAX_ANNOUNCED_TASKS, taskCount);
    }

    private Set<PendingPull> getPulls(PendingPull pull) {
        return pull.subscriber.isLocal() ? localPulls : remotePulls;
    }

    int awaitPages(boolean includesSlowGroups) {
        int partitionCount = 0;
        for (Selector selector : selectors) partitionCount += selector.awaitPages(this, includesSlowGroups);
        return partitionCount;
    }
}
