package io.fenceq.core.gateway.dispatch;

import static io.fenceq.core.common.Context.MILLISECOND;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.MemoryBudget;
import io.fenceq.core.common.Timers;
import io.fenceq.core.gateway.directory.QueueDirectory;
import io.fenceq.core.gateway.routing.OwnerLink;
import io.fenceq.core.gateway.routing.Router;
import io.fenceq.core.proto.Announcement;
import io.fenceq.core.proto.CreditRequest;
import io.fenceq.core.proto.CreditReturn;
import io.fenceq.core.proto.OwnerFrame;
import io.fenceq.core.proto.PoolShards;
import io.fenceq.core.proto.SessionNotice;
import io.fenceq.protocol.wire.FieldReader;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The dispatch half of a gateway: its sessions and pools, and their traffic with the owners. */
public final class WorkerPools implements Router.Listener {
    private static final long MAINTENANCE_INTERVAL_NANOS = 100 * MILLISECOND;

    /** The shards whose owners one iteration looks up after a change of the view. */
    private static final int MAX_SHARDS_PER_ITERATION = 1_000;

    final Context context;
    final Router router;
    final QueueDirectory directory;
    public final OutputThrottle outputThrottle;
    public final PollIntervals pollIntervals;
    public final PoolRegistry registry = new PoolRegistry(this);

    // Maintained by PoolSubscriptions, so that periodic work need not visit every pool.
    final Set<PoolSubscriptions> subscriptionsWithOldView = new LinkedHashSet<>();
    final Set<PoolSubscriptions> subscriptionsWithMissingLinks = new LinkedHashSet<>();
    final Set<PoolSubscriptions> subscriptionsWithUnneededLinks = new LinkedHashSet<>();

    final Set<PoolSubscriptions> subscriptionsAwaitingLookUp = new LinkedHashSet<>();
    /** Has the connection of each stream with a session. */
    final Multiset<Long> sessionConnectionIds = HashMultiset.create();

    private final Map<Long, Session> sessionsById = new LinkedHashMap<>();
    private final ArrayDeque<WorkerPool> changedPools = new ArrayDeque<>();
    private final Timers.Timer maintenanceTimer;
    private final Timers.Timer viewTimer;
    private final Timers.Timer lookUpTimer;
    private long nextId;
    private long nextLookUpNanos;

    public WorkerPools(
            Router router, QueueDirectory directory, MemoryBudget outputBudget, PollIntervals pollIntervals) {
        this.pollIntervals = pollIntervals;
        this.router = router;
        this.directory = directory;
        context = router.context;
        outputThrottle = new OutputThrottle(this, outputBudget);

        maintenanceTimer = context.timers.create(this::maintainPools);
        viewTimer = context.timers.create(this::updateSubscriptions);
        lookUpTimer = context.timers.create(this::admitLookUp);
        router.membership.addListener(this::applyView);
    }

    public long createId() {
        return nextId++;
    }

    /** Gives {@code subscriptions} the next turn for a look-up. All gateways together look up about 1,000 queues a second. */
    void requestLookUp(PoolSubscriptions subscriptions) {
        subscriptionsAwaitingLookUp.add(subscriptions);
        lookUpTimer.scheduleBy(nextLookUpNanos);
    }

    private void admitLookUp() {
        if (subscriptionsAwaitingLookUp.isEmpty()) return;
        PoolSubscriptions subscriptions = subscriptionsAwaitingLookUp.iterator().next();
        subscriptionsAwaitingLookUp.remove(subscriptions);
        nextLookUpNanos = context.getNanos()
                + MILLISECOND
                        * subscriptions.scheduleAdmittedLookUp()
                        * router.membership.getLinkTargets().size();
        lookUpTimer.scheduleBy(nextLookUpNanos);
    }

    void startPool(WorkerPool pool) {
        pool.subscriptions.start();
        connectToOwners();
        maintenanceTimer.scheduleWithin(MAINTENANCE_INTERVAL_NANOS);
    }

    /** Makes {@code session} receive its notices. */
    void addSession(Session session) {
        sessionsById.put(session.id, session);
        session.pool.sessions.add(session);
    }

    void removeSession(Session session) {
        sessionsById.remove(session.id, session);
        session.pool.sessions.remove(session);
    }

    /** Closes the stream of a session that has opened another, here or at another gateway. */
    public void closeSession(long sessionId) {
        if (sessionsById.get(sessionId) instanceof StreamSession session) session.stream.close();
        else if (sessionsById.get(sessionId) instanceof EndedSession session) session.stream.close();
    }

    /** Asks the owners of the session's pool for notices of its leases. */
    void reportInterruption(Session session) {
        for (OwnerLink link : session.pool.subscriptions.getLinks())
            link.append().addInterruptedSessionIds(session.id);
    }

    /**
     * Also tells every linked broker, because any of them may still have the session's previous stream. At another broker,
     * that stream loses its credits when {@link WorkerLiveness} finds it silent.
     */
    void reportResumption(Session session) {
        reportInterruption(session);
        for (OwnerLink link : router.getLinks()) link.append().addResumedSessionIds(session.id);
    }

    void markChanged(WorkerPool pool) {
        if (pool.isChanged) return;
        pool.isChanged = true;
        changedPools.add(pool);
    }

    public void distributeCredits() {
        for (WorkerPool pool; (pool = changedPools.poll()) != null; ) {
            pool.isChanged = false;
            if (outputThrottle.admitPulls(pool)) pool.distributeCredits();
        }
    }

    @Override
    public void onLinkOpened(OwnerLink link) {
        for (WorkerPool pool : registry.getPools()) pool.subscriptions.onLinkOpened(link);
    }

    @Override
    public void onLinkClosed(OwnerLink link) {
        for (OutstandingPull pull :
                List.copyOf(DispatchRequests.of(link).pullsById.values())) returnCredits(pull, pull.credits, true);
        for (WorkerPool pool : registry.getPools()) {
            pool.removeLink(link);
            pool.subscriptions.onLinkClosed(link);
        }
        DispatchRequests.of(link).pollsByProbeId.values().forEach(probes -> probes.onAnswered(false));
    }

    @Override
    public OwnerLink.Attachment createAttachment() {
        return new DispatchRequests();
    }

    @Override
    public void onHandOuts(OwnerLink link, OwnerFrame frame) {
        context.writers.readFields(frame.getHandOuts(), input -> handleHandOuts(link, input));
        for (CreditReturn creditReturn : frame.getCreditReturnsList()) {
            returnCredits(
                    requireNonNull(DispatchRequests.of(link).pullsById.get(creditReturn.getPullId())),
                    creditReturn.getCredits(),
                    creditReturn.getIsInDoubt());
        }
    }

    @Override
    public void onAnnouncements(OwnerLink link, OwnerFrame frame) {
        for (PoolShards poolShards : frame.getPoolShardsList()) {
            WorkerPool pool = registry.findPool(poolShards.getPoolId());
            if (pool != null) pool.subscriptions.onShardsReceived(poolShards);
        }
        for (SessionNotice notice : frame.getNoticesList()) {
            router.observeTenure(notice.getShard(), notice.getTenureEpoch());
            Session session = sessionsById.get(notice.getSessionId());
            if (session != null) session.onLeaseNotice(notice);
        }
        for (Announcement announcement : frame.getAnnouncementsList()) {
            WorkerPool pool = registry.findPool(announcement.getPoolId());
            if (pool != null) pool.handleAnnouncement(link, announcement);
        }
        for (CreditRequest request : frame.getCreditRequestsList()) {
            WorkerPool pool = registry.findPool(request.getPoolId());
            if (pool != null) pool.handleCreditRequest(link, request);
        }
        for (long poolId : frame.getPollRequestPoolIdsList()) {
            WorkerPool pool = registry.findPool(poolId);
            if (pool != null) pool.handlePollRequest(link);
        }
        for (long poolId : frame.getOutdatedPoolIdsList()) {
            WorkerPool pool = registry.findPool(poolId);
            if (pool != null) pool.subscriptions.onRouteOutdated();
        }
        for (long sessionId : frame.getMovedSessionIdsList()) closeSession(sessionId);
        for (long probeId : frame.getAnsweredProbeIdsList()) {
            PollProbes probes =
                    requireNonNull(DispatchRequests.of(link).pollsByProbeId.remove(probeId));
            if (frame.getProbeIdsWithTasksList().contains(probeId)) probes.recordOwnerWithTasks(link.ownerId);
            if (frame.getSplitCountsByGroupIdCount() > 0) probes.recordSplitCounts(frame.getSplitCountsByGroupIdMap());
            probes.onAnswered(!frame.getIncompleteProbeIdsList().contains(probeId));
        }
    }

    private void handleHandOuts(OwnerLink link, FieldReader input) {
        for (var handOut = new HandOutReader(input); handOut.readNext(); ) {
            OutstandingPull pull =
                    requireNonNull(DispatchRequests.of(link).pullsById.get(handOut.pullId));
            if (!router.observeTenure(handOut.shard, handOut.tenureEpoch)) {
                // The worker may have claimed this attempt from the later owner, finished it and forgotten it.
                returnCredits(pull, 1, true);
                reportInterruption(pull.session);
                continue;
            }
            boolean hasEnded = pull.session.pool.settleCredits(pull, 1);
            outputThrottle.recordHandOut(pull, handOut.taskLength);
            pull.session.onHandOut(handOut, Math.min(pull.sentNanos + handOut.waitedNanos, context.getNanos()));
            if (hasEnded) pull.session.onPullEnded();
        }
    }

    private static void returnCredits(OutstandingPull pull, int credits, boolean isInDoubt) {
        boolean hasEnded = pull.session.pool.settleCredits(pull, credits);
        pull.session.onCreditsReturned(credits, isInDoubt);
        if (hasEnded) pull.session.onPullEnded();
    }

    private void applyView() {
        for (WorkerPool pool : registry.getPools()) subscriptionsWithOldView.add(pool.subscriptions);
        updateSubscriptions();
        connectToOwners();
    }

    private void updateSubscriptions() {
        for (int shardCount = 0; shardCount < MAX_SHARDS_PER_ITERATION && !subscriptionsWithOldView.isEmpty(); )
            shardCount += subscriptionsWithOldView.iterator().next().subscribeAtOwners();
        if (!subscriptionsWithOldView.isEmpty()) viewTimer.scheduleWithin(0);
    }

    private void connectToOwners() {
        if (registry.getPools().isEmpty() || !router.membership.hasFullMesh()) return;
        router.membership.getLinkTargets().forEach(router::openLink);
    }

    private void maintainPools() {
        List.copyOf(subscriptionsWithUnneededLinks).forEach(PoolSubscriptions::unsubscribeUnneededLinks);
        registry.closeExpiredPools();
        router.outbox.flush();
        subscriptionsWithOldView.addAll(subscriptionsWithMissingLinks);
        subscriptionsWithMissingLinks.clear();
        updateSubscriptions();
        connectToOwners();
        if (!registry.getPools().isEmpty()) maintenanceTimer.scheduleWithin(MAINTENANCE_INTERVAL_NANOS);
    }
}
