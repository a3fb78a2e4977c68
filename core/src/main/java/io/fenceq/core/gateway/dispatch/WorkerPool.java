package io.fenceq.core.gateway.dispatch;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.fenceq.core.common.PriorityLevels;
import io.fenceq.core.common.PriorityShare;
import io.fenceq.core.common.RecentConnections;
import io.fenceq.core.gateway.routing.OwnerLink;
import io.fenceq.core.proto.Announcement;
import io.fenceq.core.proto.Announcement.Waits;
import io.fenceq.core.proto.CreditOffer;
import io.fenceq.core.proto.CreditRequest;
import io.fenceq.core.proto.PollOffer;
import io.fenceq.core.proto.Pull;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of one gateway that subscribe to the same queues, and the distribution of their credits over owners.
 *
 * <p>Credits go first to owners that have announced tasks, and then to those that request them in advance. If an
 * announcement finds no free credit, prefetched ones are recalled. See docs/dispatch.md.
 */
public final class WorkerPool {
    /** One of this many pulls ignores {@link #preferredOwners}, because another broker's own workers may be too few. */
    private static final int PULLS_PER_FAIR_TURN = 8;

    /** A pull is not divided below this, because each part costs four frames between brokers. */
    private static final int MIN_CREDITS_PER_PULL = 4;

    /** Slow store groups leave this fraction of the credits free, and get only this fraction while other tasks wait. */
    private static final int MIN_SHARE_DIVISOR = 4;

    /** A pool is congested while this many owners wait for its next credit. */
    private static final int MIN_OWNERS_FOR_CONGESTION = 4;

    /** This pool's credits at one owner, and that owner's demand. */
    static final class OwnerCredits {
        final OwnerLink link;
        int announcedTasks;
        int outstandingCredits;
        boolean isPreferred;
        int priority;
        boolean hasLowerPriorities;
        Waits waits = Waits.getDefaultInstance();
        Waits lowerWaits = Waits.getDefaultInstance();

        /** Of its next pull. */
        Pull.Turn turn = Pull.Turn.UNDECIDED;

        Announcement.SlowTasks slowTasks = Announcement.SlowTasks.NONE;

        /** Whether the last offer to this owner had spare credits. */
        boolean hasOffer;

        OwnerCredits(OwnerLink link) {
            this.link = link;
        }
    }

    final long id;
    final List<String> selectors;
    public final PoolSubscriptions subscriptions;
    final ConnectionAffinity affinity;

    /** The sessions that receive lease notices. A finished poll can be among them. */
    final Set<Session> sessions = new LinkedHashSet<>();

    int sessionCount;
    long expiryNanos;
    long busyLingerNanos;
    boolean isChanged;

    private final WorkerPools pools;
    private final Map<OwnerLink, OwnerCredits> ownersByLink = new LinkedHashMap<>();
    private final Set<OwnerCredits> localOwners = new LinkedHashSet<>();
    private final Map<OwnerCredits, CreditRequest> requestsByOwner = new LinkedHashMap<>();
    // Each is served round-robin.
    private final Set<OwnerCredits> announcingOwners = new LinkedHashSet<>();
    // The announcing owners that are local, or whose broker has no workers of this pool.
    private final Set<OwnerCredits> preferredOwners = new LinkedHashSet<>();
    // The announcing owners whose tasks have a priority.
    private final PriorityLevels<OwnerCredits> priorityOwners = new PriorityLevels<>();
    // The announcing owners that also have tasks below their highest priority.
    private final Set<OwnerCredits> multiPriorityOwners = new HashSet<>();
    private final PriorityShare priorityShare = new PriorityShare();
    private final AgeTurns highestAgeTurns = new AgeTurns();
    private final AgeTurns lowerAgeTurns = new AgeTurns();
    // The owners that have announced only tasks of slow store groups. They are in neither set above.
    private final Set<OwnerCredits> slowOwners = new LinkedHashSet<>();
    private final Set<Session> freeSessions = new LinkedHashSet<>();
    private final Set<PollSession> activePolls = new LinkedHashSet<>();

    /** The waiting polls among {@link #freeSessions}, oldest first. */
    private final Set<Session> freePolls = new LinkedHashSet<>();

    /** The owners that have a poll offer, and have requested no poll since. */
    private final Set<OwnerLink> linksWithPollOffer = new LinkedHashSet<>();

    /** The prefetch pulls that are not recalled. Those at local owners come first, because they return sooner. */
    private final Long2ObjectLinkedOpenHashMap<OutstandingPull> recallablePulls = new Long2ObjectLinkedOpenHashMap<>(2);

    /** The free credits of the sessions that allow prefetch. */
    private long freePrefetchCredits;

    private long freeCredits;
    // The sums over all owners, without the announced tasks of slowOwners.
    private long announcedTasks;
    private long outstandingCredits;

    /** The outstanding credits of recalled pulls. */
    private long recalledCredits;

    /** The outstanding credits of pulls for tasks of slow store groups. */
    private long slowCredits;

    private long answerCount;
    private boolean isSlowTurn;

    WorkerPool(WorkerPools pools, long id, List<String> selectors) {
        this.pools = pools;
        this.id = id;
        this.selectors = selectors;
        subscriptions = new PoolSubscriptions(pools, this);
        affinity = new ConnectionAffinity(pools);
    }

    boolean hasAnnouncedTasks() {
        return !announcingOwners.isEmpty() || !slowOwners.isEmpty();
    }

    boolean isUnused() {
        return sessionCount == 0 && sessions.isEmpty() && outstandingCredits == 0;
    }

    boolean hasCreditsAt(OwnerLink link) {
        OwnerCredits owner = ownersByLink.get(link);
        return owner != null && owner.outstandingCredits > 0;
    }

    /** Changes the free credits of {@code session} by {@code delta}. */
    void addCredits(Session session, int delta) {
        session.freeCredits += delta;
        freeCredits += delta;
        checkState(session.freeCredits >= 0, "freeCredits=%s is negative", session.freeCredits);
        if (session.allowsPrefetch()) freePrefetchCredits += delta;
        else if (session.freeCredits > 0 && session.isWaitingPoll()) freePolls.add(session);
        else freePolls.remove(session);
        if (session.freeCredits == 0) freeSessions.remove(session);
        else if (session.freeCredits == delta) freeSessions.add(session);
        if (delta > 0) pools.markChanged(this);
    }

    /** Calls {@link PollSession#checkFinished} after each distribution of credits, until the poll is removed. */
    void watchPoll(PollSession poll) {
        activePolls.add(poll);
    }

    void unwatchPoll(PollSession poll) {
        activePolls.remove(poll);
    }

    /** The pool has subscribed at the owner of {@code link}. */
    void addLink(OwnerLink link) {
        if (!freePolls.isEmpty()) pools.markChanged(this);
        if (!isLocal(link)) return;
        localOwners.add(ownersByLink.computeIfAbsent(link, OwnerCredits::new));
        pools.markChanged(this);
    }

    void removeLink(OwnerLink link) {
        linksWithPollOffer.remove(link);
        OwnerCredits owner = ownersByLink.remove(link);
        if (owner == null) return;
        setAnnouncedTasks(owner, 0);
        localOwners.remove(owner);
        requestsByOwner.remove(owner);
        pools.markChanged(this);
    }

    void handleAnnouncement(OwnerLink link, Announcement announcement) {
        if (!subscriptions.getLinks().contains(link)) return;
        OwnerCredits owner = ownersByLink.computeIfAbsent(link, OwnerCredits::new);
        if (announcement.getAsksForCongestion()
                && announcingOwners.size()
                                + (announcement.getSlowTasks() == Announcement.SlowTasks.ALL ? slowOwners.size() : 0)
                        >= MIN_OWNERS_FOR_CONGESTION) link.append().addCongestedPoolIds(id);
        owner.isPreferred = isLocal(link) || !announcement.getHasLocalSubscriber();
        if (owner.slowTasks != announcement.getSlowTasks()) setAnnouncedTasks(owner, 0);
        owner.slowTasks = announcement.getSlowTasks();
        owner.priority = announcement.getPriority();
        owner.hasLowerPriorities = announcement.getHasLowerPriorities();
        owner.waits = announcement.getWaits();
        owner.lowerWaits = announcement.getLowerWaits();
        setAnnouncedTasks(owner, announcement.getTaskCount());
        pools.markChanged(this);
    }

    void handleCreditRequest(OwnerLink link, CreditRequest request) {
        if (!subscriptions.getLinks().contains(link)) return;
        requestsByOwner.put(ownersByLink.computeIfAbsent(link, OwnerCredits::new), request);
        pools.markChanged(this);
    }

    void handlePollRequest(OwnerLink link) {
        linksWithPollOffer.remove(link);
        if (freePolls.isEmpty() || !subscriptions.getLinks().contains(link) || !pools.outputThrottle.admitPulls(this))
            return;
        Session poll = freePolls.iterator().next();
        sendPull(
                poll,
                ownersByLink.computeIfAbsent(link, OwnerCredits::new),
                poll.freeCredits,
                poll.isWaitingPoll(),
                false);
        pools.markChanged(this);
    }

    /** Accounts for {@code credits} of {@code pull} that the owner has answered. Returns whether the pull has ended. */
    boolean settleCredits(OutstandingPull pull, int credits) {
        checkState(credits <= pull.credits, "the owner answered credits=%s of a pull with %s", credits, pull.credits);
        pull.credits -= credits;
        pull.owner.outstandingCredits -= credits;
        outstandingCredits -= credits;
        if (pull.isForSlowTasks) {
            slowCredits -= credits;
            pools.markChanged(this);
        }
        if (pull.isRecalled()) {
            recalledCredits -= credits;
            // A recalled credit that became a hand-out needs a replacement.
            pools.markChanged(this);
        }
        if (pull.credits > 0) return false;
        DispatchRequests.of(pull.owner.link).pullsById.remove(pull.id);
        recallablePulls.remove(pull.id);
        pull.session.pulls.remove(pull);
        return true;
    }

    void recallPrefetchPulls(Session session) {
        for (OutstandingPull pull : session.pulls) {
            if (recallablePulls.containsKey(pull.id)) pull.recall();
        }
    }

    void recordRecall(OutstandingPull pull) {
        recallablePulls.remove(pull.id);
        recalledCredits += pull.credits;
    }

    void distributeCredits() {
        answerAnnouncements();
        long missingCredits =
                announcedTasks + (freeSessions.isEmpty() ? Math.min(slowOwners.size(), countSlowAllowance()) : 0);
        while (recalledCredits < missingCredits && !recallablePulls.isEmpty())
            recallablePulls.get(recallablePulls.firstLongKey()).recall();
        if (!requestsByOwner.isEmpty()) {
            requestsByOwner.forEach(this::answerCreditRequest);
            requestsByOwner.clear();
        }
        for (OwnerCredits owner : localOwners) {
            if (owner.hasOffer != (countSpareCredits() > 0)) sendOffer(owner, false);
        }
        if (!activePolls.isEmpty()) List.copyOf(activePolls).forEach(PollSession::checkFinished);
        if (!freePolls.isEmpty()
                && linksWithPollOffer.size() < subscriptions.getLinks().size()) sendPollOffers();
    }

    private void sendPollOffers() {
        for (OwnerLink link : subscriptions.getLinks()) {
            if (linksWithPollOffer.add(link))
                link.append().addPollOffers(PollOffer.newBuilder().setPoolId(id).setPollCount(freePolls.size()));
        }
    }

    private void answerAnnouncements() {
        while (hasAnnouncedTasks() && !freeSessions.isEmpty()) {
            Session slowSession = slowOwners.isEmpty() || (isSlowTurn && !announcingOwners.isEmpty())
                    ? null
                    : findSessionForSlowTasks();
            isSlowTurn = slowSession != null;
            if (slowSession != null) {
                answerAnnouncement(slowSession, rotateSlowOwners(), slowOwners.size());
            } else if (announcingOwners.isEmpty()) {
                return;
            } else {
                answerAnnouncement(freeSessions.iterator().next(), chooseAnnouncingOwner(), announcingOwners.size());
            }
        }
    }

    private OwnerCredits rotateSlowOwners() {
        OwnerCredits owner = slowOwners.iterator().next();
        moveToLast(slowOwners, owner);
        return owner;
    }

    /** The highest priority has a rotation of its own, so its turns cost no owner its position in the regular order. */
    private OwnerCredits chooseAnnouncingOwner() {
        if (!needsPriorityTurns()) {
            // The announcement of a ready task with a priority may be on its way.
            if (priorityOwners.getMaxPriority() == 0) priorityShare.recordUncontestedTurn();
            return chooseInRegularOrder(owner -> true, highestAgeTurns, owner -> owner.waits);
        }
        boolean isPriorityTurn = priorityShare.isPriorityTurn();
        priorityShare.recordTurn(isPriorityTurn);
        OwnerCredits owner = isPriorityTurn
                ? chooseOfHighestPriority()
                : chooseInRegularOrder(this::needsLowerTurn, lowerAgeTurns, this::getLowerWaits);
        owner.turn = isPriorityTurn ? Pull.Turn.HIGHEST_PRIORITY : Pull.Turn.LOWER_PRIORITIES;
        return owner;
    }

    private OwnerCredits chooseOfHighestPriority() {
        OwnerCredits nextOwner = requireNonNull(priorityOwners.getFirst());
        OwnerCredits delayedOwner = highestAgeTurns.takeTurn(
                nextOwner,
                announcingOwners,
                owner -> owner.priority == nextOwner.priority ? owner.waits : Waits.getDefaultInstance());
        return delayedOwner != null ? delayedOwner : priorityOwners.rotateFirst();
    }

    private OwnerCredits chooseInRegularOrder(
            Predicate<OwnerCredits> isIncluded, AgeTurns ageTurns, Function<OwnerCredits, Waits> toWaits) {
        boolean isFairTurn = (answerCount + 1) % PULLS_PER_FAIR_TURN == 0;
        OwnerCredits owner = requireNonNull(Iterables.find(
                isFairTurn ? announcingOwners : Iterables.concat(preferredOwners, announcingOwners), isIncluded::test));
        OwnerCredits delayedOwner = ageTurns.takeTurn(owner, announcingOwners, toWaits);
        if (delayedOwner != null) return delayedOwner;
        answerCount++;
        moveToLast(announcingOwners, owner);
        moveToLast(preferredOwners, owner);
        return owner;
    }

    private Waits getLowerWaits(OwnerCredits owner) {
        return owner.priority < priorityOwners.getMaxPriority() ? owner.waits : owner.lowerWaits;
    }

    /** While all owners have the highest priority and lower ones, each divides its own turns. */
    private boolean needsPriorityTurns() {
        int maxPriority = priorityOwners.getMaxPriority();
        return maxPriority > 0
                && (priorityOwners.countElements(maxPriority) < announcingOwners.size()
                        || (!multiPriorityOwners.isEmpty() && multiPriorityOwners.size() < announcingOwners.size()));
    }

    private boolean needsLowerTurn(OwnerCredits owner) {
        return owner.priority < priorityOwners.getMaxPriority() || owner.hasLowerPriorities;
    }

    private static void moveToLast(Set<OwnerCredits> owners, OwnerCredits owner) {
        if (owners.remove(owner)) owners.add(owner);
    }

    private void answerAnnouncement(Session session, OwnerCredits owner, int ownerCount) {
        int credits = Math.min(owner.announcedTasks, Math.max(MIN_CREDITS_PER_PULL, session.freeCredits / ownerCount));
        int maxSlowCredits = owner.slowTasks == Announcement.SlowTasks.NONE ? 0 : countSlowCredits(session);
        credits = sendPull(
                session,
                owner,
                maxSlowCredits > 0 ? Math.min(credits, maxSlowCredits) : credits,
                false,
                maxSlowCredits > 0);
        setAnnouncedTasks(owner, Math.max(0, owner.announcedTasks - credits));
    }

    private @Nullable Session findSessionForSlowTasks() {
        Session next = freeSessions.iterator().next();
        if (countSlowCredits(next) > 0) return next;
        return !announcingOwners.isEmpty()
                ? null
                : activePolls.stream()
                        .filter(poll -> poll.freeCredits > 0 && poll.isPollWithoutWait())
                        .findFirst()
                        .orElse(null);
    }

    /** Returns how many credits of {@code session} may go to slow store groups. A poll pulls with all or none. */
    private int countSlowCredits(Session session) {
        if (subscriptions.isInOneStoreGroup()) return session.freeCredits;
        int credits = (int) Math.min(session.freeCredits, countSlowAllowance());
        return session.allowsPrefetch() || slowCredits == 0 || credits == session.freeCredits ? credits : 0;
    }

    private long countSlowAllowance() {
        long allCredits = freeCredits + outstandingCredits;
        long minShare = Math.max(1, allCredits / MIN_SHARE_DIVISOR);
        long maxSlowCredits = announcingOwners.isEmpty() ? Math.max(1, allCredits - minShare) : minShare;
        return Math.max(0, maxSlowCredits - slowCredits);
    }

    private void setAnnouncedTasks(OwnerCredits owner, int taskCount) {
        if (owner.slowTasks == Announcement.SlowTasks.ALL) {
            owner.announcedTasks = taskCount;
            if (taskCount > 0) slowOwners.add(owner);
            else slowOwners.remove(owner);
            return;
        }
        announcedTasks += taskCount - owner.announcedTasks;
        owner.announcedTasks = taskCount;
        priorityOwners.setPriority(owner, taskCount > 0 ? owner.priority : 0);
        if (taskCount > 0) announcingOwners.add(owner);
        else announcingOwners.remove(owner);
        if (taskCount > 0 && owner.hasLowerPriorities) multiPriorityOwners.add(owner);
        else multiPriorityOwners.remove(owner);
        if (taskCount > 0 && owner.isPreferred) preferredOwners.add(owner);
        else preferredOwners.remove(owner);
    }

    private void answerCreditRequest(OwnerCredits owner, CreditRequest request) {
        int spareCredits = countSpareCredits();
        int credits = Math.max(
                Math.min(request.getMinCredits(), spareCredits),
                Math.min(
                        request.getMaxCredits(),
                        spareCredits / subscriptions.getLinks().size()));
        while (credits > 0 && affinity.isOverdue(getNextPrefetchSession(), freeSessions.size()))
            credits -= sendPull(getNextPrefetchSession(), owner, credits, true, false);
        RecentConnections connections = DispatchRequests.of(owner.link).recentConnections;
        for (Session session : affinity.findSessions(connections, credits, freeSessions.size())) {
            if (credits > 0) credits -= sendPull(session, owner, credits, true, false);
        }
        while (credits > 0) credits -= sendPull(getNextPrefetchSession(), owner, credits, true, false);
        sendOffer(owner, true);
    }

    private Session getNextPrefetchSession() {
        return freeSessions.stream().filter(Session::allowsPrefetch).findFirst().orElseThrow();
    }

    /** Returns what one request may take. The other half stays for announcements and for the other owners. */
    private int countSpareCredits() {
        return (int) Math.min((freePrefetchCredits + 1) / 2, Integer.MAX_VALUE);
    }

    private void sendOffer(OwnerCredits owner, boolean isAnswer) {
        owner.hasOffer = countSpareCredits() > 0;
        owner.link
                .append()
                .addCreditOffers(CreditOffer.newBuilder()
                        .setPoolId(id)
                        .setSpareCredits(countSpareCredits())
                        .setIsAnswer(isAnswer));
    }

    private int sendPull(
            Session session, OwnerCredits owner, int requestedCredits, boolean isPrefetch, boolean isForSlowTasks) {
        Pull.Builder request = session.preparePull(requestedCredits);
        if (freeSessions.remove(session)) freeSessions.add(session);
        affinity.recordPull(session);
        long connectionId =
                isPrefetch && isLocal(owner.link) ? affinity.getSharedConnectionId(session, request.getCredits()) : 0;
        if (connectionId != 0) {
            request.setConnectionId(connectionId);
            DispatchRequests.of(owner.link).recentConnections.addConnection(connectionId, pools.context.getNanos());
        }
        var pull =
                new OutstandingPull(pools.createId(), session, owner, request.getCredits(), pools.context.getNanos());
        session.pulls.add(pull);
        // A poll without a wait must not return nothing, so beyond the slow groups' share it only prefers the others.
        boolean defersSlowGroups =
                !isForSlowTasks && session.isPollWithoutWait() && owner.slowTasks != Announcement.SlowTasks.NONE;
        pull.isForSlowTasks = isForSlowTasks || (defersSlowGroups && owner.slowTasks == Announcement.SlowTasks.ALL);
        if (pull.isForSlowTasks) slowCredits += pull.credits;
        DispatchRequests.of(owner.link).pullsById.put(pull.id, pull);
        if (isPrefetch && isLocal(owner.link)) recallablePulls.putAndMoveToFirst(pull.id, pull);
        else if (isPrefetch) recallablePulls.put(pull.id, pull);
        owner.outstandingCredits += pull.credits;
        outstandingCredits += pull.credits;
        owner.link
                .append()
                .addPulls(request.setPullId(pull.id)
                        .setPoolId(id)
                        .setSessionId(session.id)
                        .setIsPrefetch(isPrefetch)
                        .setTurn(owner.turn)
                        .setMaxPriority(owner.turn == Pull.Turn.LOWER_PRIORITIES ? priorityOwners.getMaxPriority() : 0)
                        .setExcludesSlowGroups(!isForSlowTasks && !session.isPollWithoutWait())
                        .setDefersSlowGroups(defersSlowGroups)
                        .setAllowsPrefetch(session.allowsPrefetch()));
        owner.turn = Pull.Turn.UNDECIDED;
        return pull.credits;
    }

    private boolean isLocal(OwnerLink link) {
        return link.incarnation == pools.router.membership.getIncarnation();
    }
}
