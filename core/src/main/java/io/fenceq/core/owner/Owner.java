package io.fenceq.core.owner;

import static com.google.common.base.Preconditions.checkState;
import static io.fenceq.core.common.Context.MILLISECOND;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.fenceq.core.admission.AdmissionControl;
import io.fenceq.core.call.CallDecoder;
import io.fenceq.core.call.ShardCall;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.FrameWriter;
import io.fenceq.core.common.PendingRequestLimit;
import io.fenceq.core.common.Timers;
import io.fenceq.core.environment.Preloader;
import io.fenceq.core.lease.StoreGroupMonitor;
import io.fenceq.core.lease.StorePipelines;
import io.fenceq.core.membership.KnownMembership;
import io.fenceq.core.membership.OwnerThread;
import io.fenceq.core.monitoring.HotPartition;
import io.fenceq.core.monitoring.OwnerReporter;
import io.fenceq.core.proto.DescribeOwner;
import io.fenceq.core.proto.GatewayFrame;
import io.fenceq.core.proto.OwnerFrame;
import io.fenceq.core.proto.OwnerReport;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.ratelimit.PermitSource;
import io.fenceq.core.shard.CallPreloader;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.ShardResources;
import io.fenceq.core.shard.partition.BrokerLeases;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.wire.FieldReader;
import io.fenceq.store.MembershipView;
import io.fenceq.store.StoreLayout;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An owner holds the shards that placement assigns to it, and serves all gateways from them. */
public final class Owner {
    /** A search for interrupted sessions visits every lease, so the requests of this period share one. */
    private static final long NOTICE_DELAY_NANOS = 10 * MILLISECOND;

    /** The pause after a search, so that workers that come and go take only a small share of this thread. */
    private static final long NOTICE_PAUSE_NANOS_PER_LEASE = 5_000;
    // A notice goes to every subscribed gateway, so with many of them a longer pause lets more notices share those
    // frames.
    private static final long NOTICE_PAUSE_NANOS_PER_GATEWAY = 2 * MILLISECOND;
    private static final int GATEWAYS_WITHOUT_NOTICE_PAUSE = 64;

    final Context context;
    final StorePipelines pipelines;
    final KnownMembership membership;
    final ShardResources resources;
    final Dispatcher dispatcher;
    final CatalogWatches catalogWatches;
    final PendingRequestLimit admission;
    final AdmissionControl admissionControl;
    final FrameWriter.Outbox outbox;
    private final CallDecoder callDecoder = new CallDecoder();
    private final CallPreloader callPreloader = new CallPreloader();

    private final Int2ObjectMap<AssignedShard> shardsById = new Int2ObjectLinkedOpenHashMap<>();
    private final List<AssignedShard> calledShards = new ArrayList<>();
    private final Set<AssignedShard> pendingHandOvers = new LinkedHashSet<>();
    private final Map<Long, GatewayConnection> connectionsByGatewayId = new TreeMap<>();
    private final Map<Long, GatewayConnection> localConnectionsByGatewayId = new TreeMap<>();
    private final Set<Long> interruptedSessionIds = new HashSet<>();
    private final Set<Long> interruptedGateways = new HashSet<>();
    private final Timers.Timer noticeTimer;
    private final OwnerReporter reporter;
    private final int threadIndex;
    private final OwnerHost host;
    private final StoreGroupMonitor groupMonitor;
    private MembershipView appliedView;
    private @Nullable StoreLayout appliedLayout;
    private final EnqueueSampler sampler = new EnqueueSampler();
    private long callCount;
    private int ownedShardCount;
    private long noticePauseEndNanos;

    public Owner(
            Context context,
            StorePipelines pipelines,
            KnownMembership membership,
            int threadIndex,
            OwnerHost host,
            BrokerLeases brokerLeases) {
        this.threadIndex = threadIndex;
        this.host = host;
        this.context = context;
        this.pipelines = pipelines;
        this.membership = membership;
        admissionControl = new AdmissionControl(
                context, pipelines::getMinLatencyNanos, pipelines::isWriterBehind, this::finishChunk);
        dispatcher = new Dispatcher(context, admissionControl);
        resources = new ShardResources(context, pipelines, brokerLeases, dispatcher.index::updateEvictedQueue);
        admission = new PendingRequestLimit(
                context, "the owner", context.options.maxPendingEnqueues(), context.options.maxPendingBytes());
        outbox = new FrameWriter.Outbox(context);
        noticeTimer = context.timers.create(this::sendLeaseNotices);
        reporter = new OwnerReporter(context, this::listOpenShards, resources.partitions.evictedQueues);
        appliedView = membership.getView();
        membership.addListener(this::applyPlacement);
        catalogWatches = new CatalogWatches(this);
        groupMonitor = new StoreGroupMonitor(context, pipelines, membership::isViewFresh, new StoreGroupListener());
        groupMonitor.start();
    }

    public LinkListener<GatewayFrame> acceptGateway(Link<OwnerFrame> link) {
        return new GatewayConnection(this, link);
    }

    public void setPermitSource(PermitSource source) {
        resources.permitPools.setSource(source);
    }

    public void flush() {
        dispatcher.dispatchTasks();
        admissionControl.startWaitingWork();
        dispatcher.dispatchTasks();
        outbox.flush();
    }

    public OwnerStatus getStatus() {
        return new OwnerStatus(
                appliedView.version(),
                shardsById.size(),
                ownedShardCount,
                pendingHandOvers.isEmpty() && ownedShardCount == shardsById.size(),
                admissionControl.isSaturated());
    }

    public void describeShards(DescribeOwner query, Consumer<OwnerReport> callback) {
        reporter.describeShards(query, callback);
    }

    /** Covers the enqueues since the last call. */
    public @Nullable HotPartition takeHotPartition(double threadUtilization) {
        return sampler.takeHotPartition(threadUtilization, this::findOpenShard);
    }

    public long getCallCount() {
        return callCount;
    }

    void handleCalls(FieldReader input, ShardCall.Responder responder) {
        int chunkCallCount = context.options.getChunkCallCount();
        while (input.hasRemaining()) {
            List<ShardCall> calls = callDecoder.decodeCalls(input, chunkCallCount, responder);
            callCount += calls.size();
            sampler.sampleFrame(calls);
            for (int index = 0; index < calls.size(); index++) {
                Preloader.preloadChunk(calls, index, this::digestKeys);
                callPreloader.preloadChunk(calls, index, this::findShard);
                handleCall(calls.get(index));
            }
            if (calls.size() == chunkCallCount) finishChunk();
        }
        for (AssignedShard shard : calledShards) {
            host.recordRequests(shard.id, shard.unrecordedRequestCount);
            shard.unrecordedRequestCount = 0;
        }
        calledShards.clear();
    }

    /**
     * Leases and encodes the tasks of a large batch while they are in the processor's cache. Otherwise a task would cost more
     * in a larger batch, and an owner that has fallen behind could not catch up. See journal/cache-sized-chunks.md.
     */
    private void finishChunk() {
        dispatcher.dispatchTasks();
        pipelines.sealLargeBatches();
    }

    /** The host's counters are atomic, so they are updated once per frame. */
    private void recordRequests(AssignedShard shard, int requestCount) {
        if (shard.unrecordedRequestCount == 0) calledShards.add(shard);
        shard.unrecordedRequestCount += requestCount;
    }

    private int digestKeys(ShardCall call) {
        for (int index = 0; index < call.tasks.size(); index++)
            call.tasks.get(index).digestKeys(resources.rowKeys, call.groupId);
        return 0;
    }

    private @Nullable Shard findShard(int id) {
        AssignedShard assigned = shardsById.get(id);
        return assigned == null ? null : assigned.getShard();
    }

    private void handleCall(ShardCall call) {
        AssignedShard shard = shardsById.get(call.shard);
        if (shard == null) {
            call.reject(ShardResponse.Rejection.NOT_OWNER);
        } else if (call.request.hasDescribeOwner()) {
            host.describeBroker(
                    call.request.getDescribeOwner(),
                    report -> call.answer(ShardResponse.newBuilder().setOwnerReport(report)));
        } else {
            // Bulk work takes whatever capacity is spare. As load, it would push the other shards to other brokers.
            if (!admissionControl.getScheduler(call.shard).hasFloodedQueue(call.shard))
                recordRequests(shard, Math.max(1, call.tasks.size() + call.request.getQueueIdsCount()));
            shard.handleCall(call);
        }
    }

    boolean isShardOpen(int id) {
        return findOpenShard(id) != null;
    }

    @Nullable
    Shard findOpenShard(int id) {
        AssignedShard shard = shardsById.get(id);
        return shard != null && shard.isOpen() ? shard.getShard() : null;
    }

    void addConnection(GatewayConnection connection) {
        long gatewayId = connection.getGatewayId();
        GatewayConnection previous = connectionsByGatewayId.get(gatewayId);
        if (previous != null) previous.close();
        connectionsByGatewayId.put(gatewayId, connection);
        if (connection.getIncarnation() == membership.getIncarnation())
            localConnectionsByGatewayId.put(gatewayId, connection);
        host.onGatewayConnected();
    }

    public boolean isGatewayConnected(long gatewayId) {
        return connectionsByGatewayId.containsKey(gatewayId);
    }

    void removeConnection(long gatewayId) {
        connectionsByGatewayId.remove(gatewayId);
        if (localConnectionsByGatewayId.remove(gatewayId) != null) updateUnreachablePeers();
        interruptedGateways.add(gatewayId);
        scheduleLeaseNotices();
    }

    void addInterruptedSession(long sessionId) {
        interruptedSessionIds.add(sessionId);
        scheduleLeaseNotices();
    }

    /** A pull of the session's previous gateway can still become a lease. */
    boolean maySendNotice(long sessionId) {
        return interruptedSessionIds.contains(sessionId)
                || !interruptedGateways.isEmpty()
                || listOpenShards().stream().anyMatch(Shard::hasPendingNotices)
                || connectionsByGatewayId.values().stream().anyMatch(connection -> connection.hasPull(sessionId));
    }

    /** Tells this broker's gateways that a session has reconnected to the gateway of {@code source}. */
    void reportMovedSession(long sessionId, GatewayConnection source) {
        for (GatewayConnection connection : localConnectionsByGatewayId.values()) {
            if (connection != source) connection.append().addMovedSessionIds(sessionId);
        }
    }

    void updateUnreachablePeers() {
        SortedSet<Long> incarnations = new TreeSet<>();
        for (GatewayConnection connection : localConnectionsByGatewayId.values())
            incarnations.addAll(connection.getUnreachablePeers());
        if (threadIndex == 0) host.reportUnreachablePeers(incarnations);
    }

    void countOwnedShards(int change) {
        ownedShardCount += change;
        checkState(ownedShardCount >= 0, "ownedShardCount=%s", ownedShardCount);
    }

    private final class StoreGroupListener implements StoreGroupMonitor.Listener {
        @Override
        public void onUnreachableGroups(List<Integer> groups) {
            host.reportUnreachableGroups(threadIndex, groups);
            groups.forEach(this::onGroupFailed);
        }

        @Override
        public void onSlowGroups(List<Integer> groups) {
            dispatcher.setSlowGroups(groups);
        }

        /** A lease that awaits such a group holds a worker's credit, which the queues of the other groups need. */
        @Override
        public void onGroupFailed(int group) {
            for (AssignedShard shard : ImmutableList.copyOf(Iterables.concat(shardsById.values(), pendingHandOvers))) {
                if (shard.getStoreGroup() == group) shard.endTenure();
            }
        }
    }

    private List<Shard> listOpenShards() {
        return shardsById.values().stream()
                .map(AssignedShard::getShard)
                .filter(Objects::nonNull)
                .filter(Shard::isOpen)
                .toList();
    }

    private void scheduleLeaseNotices() {
        noticeTimer.scheduleBy(Math.max(noticePauseEndNanos, context.getNanos() + NOTICE_DELAY_NANOS));
    }

    private void sendLeaseNotices() {
        noticePauseEndNanos = context.getNanos()
                + NOTICE_PAUSE_NANOS_PER_LEASE * resources.getLeaseCount()
                + NOTICE_PAUSE_NANOS_PER_GATEWAY
                        * Math.max(0, connectionsByGatewayId.size() - GATEWAYS_WITHOUT_NOTICE_PAUSE);
        for (AssignedShard shard : shardsById.values())
            shard.sendLeaseNotices(interruptedSessionIds, interruptedGateways);
        interruptedSessionIds.clear();
        interruptedGateways.clear();
    }

    private void applyLayout() {
        appliedLayout = context.layout;
        pipelines.applyLayout();
        groupMonitor.applyLayout();
        for (AssignedShard shard : ImmutableList.copyOf(Iterables.concat(shardsById.values(), pendingHandOvers)))
            shard.applyLayout();
    }

    private void applyPlacement() {
        if (!context.layout.equals(appliedLayout)) applyLayout();
        MembershipView previousView = appliedView;
        appliedView = membership.getView();

        // In a view that this broker missed, another broker may have taken a shard that is assigned here again.
        boolean hasMissedView = membership.getView().version() != previousView.version() + 1;

        for (int id = 0; id < context.layout.getShardCount(); id++) {
            OwnerThread assignee = membership.getOwnerThread(id);
            if (assignee == null
                    || assignee.member().incarnation() != membership.getIncarnation()
                    || assignee.index() != threadIndex) {
                AssignedShard shard = shardsById.remove(id);
                if (shard == null) continue;
                pendingHandOvers.add(shard);
                shard.handOver(() -> pendingHandOvers.remove(shard));
            } else if (!shardsById.containsKey(id)) {
                shardsById.put(id, new AssignedShard(this, id));
            } else if (hasMissedView) {
                shardsById.get(id).verifyOwnership();
            }
        }
        for (GatewayConnection connection : List.copyOf(connectionsByGatewayId.values())) {
            long incarnation = connection.getIncarnation();
            if (membership.isMember(incarnation)) continue;
            if (previousView.members().stream().anyMatch(member -> member.incarnation() == incarnation)) {
                connection.close();
            } else {
                // A gateway that is cut off from the store learns from this frame that its view is outdated.
                connection.append();
            }
        }
    }
}
