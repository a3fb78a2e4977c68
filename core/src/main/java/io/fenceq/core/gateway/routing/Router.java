package io.fenceq.core.gateway.routing;

import static io.fenceq.core.common.Context.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.fenceq.core.access.Permissions;
import io.fenceq.core.access.Principal;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.FrameWriter;
import io.fenceq.core.common.Timers;
import io.fenceq.core.membership.KnownMembership;
import io.fenceq.core.membership.OwnerThread;
import io.fenceq.core.proto.Caller;
import io.fenceq.core.proto.OwnerFrame;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.wire.FieldWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to the brokers that placement names as their shards' owners, and retries them across failures and
 * hand-overs until their call's deadline. A wrong guess costs only time: the store fences a stale owner.
 */
public final class Router {
    private static final long MIN_RETRY_DELAY_NANOS = MILLISECOND;
    private static final long MAX_RETRY_DELAY_NANOS = 50 * MILLISECOND;
    private static final long RECONNECT_DELAY_NANOS = 50 * MILLISECOND;
    private static final long CHECK_INTERVAL_NANOS = 100 * MILLISECOND;

    /** The dispatch half of the gateway, which shares the links. */
    public interface Listener {
        OwnerLink.Attachment createAttachment();

        void onLinkOpened(OwnerLink link);

        void onLinkClosed(OwnerLink link);

        /** Receives the hand-outs and returned credits of a frame, before its responses. */
        void onHandOuts(OwnerLink link, OwnerFrame frame);

        /** Receives the rest of a frame, after its responses. */
        void onAnnouncements(OwnerLink link, OwnerFrame frame);
    }

    /** What a link keeps of a request until its response. */
    abstract static class SentRequest {
        abstract long getDeadlineNanos();

        /** Returns whether it is an enqueue or a wait for a result, and its caller has disconnected. */
        abstract boolean isAbandoned();

        /** The caller must replace this object by the result. */
        abstract Subrequest toSubrequest(long requestId);
    }

    /** A request that awaits its response or its next try. */
    public static final class Subrequest extends SentRequest {
        final Call call;
        final ShardRequest request;
        private final Consumer<ShardResponse> onResponse;
        private long retryDelayNanos = MIN_RETRY_DELAY_NANOS;
        private long retryNanos;

        private Subrequest(Call call, ShardRequest request, Consumer<ShardResponse> onResponse) {
            this.call = call;
            this.request = request;
            this.onResponse = onResponse;
        }

        @Override
        long getDeadlineNanos() {
            return call.deadlineNanos + call.extensionNanos;
        }

        @Override
        Subrequest toSubrequest(long requestId) {
            return this;
        }

        @Override
        boolean isAbandoned() {
            return call.caller.isDisconnected()
                    && (Enqueues.countTasks(request.getRequest()) > 0
                            || (request.getRequest().getGetTask().getWaitMillis() > 0
                                    && request.getCallIdsCount() > 0));
        }
    }

    public final Context context;
    public final KnownMembership membership;
    public final PauseDetector pauses;
    public final KnownHistories histories = new KnownHistories();
    final int gatewayIndex;
    public final FrameWriter.Outbox outbox;

    final LinkFailures failures = new LinkFailures(this);

    private final PeerConnector peers;
    private final Long2ObjectMap<OwnerLink> linksByOwnerId = new Long2ObjectLinkedOpenHashMap<>();
    private final Map<Long, Long> reconnectNanosByOwnerId = new HashMap<>();
    private final long[] highestTenureByShard;
    private final Timers.Timer retryTimer;
    private final Timers.Timer checkTimer;
    private List<Subrequest> delayedSubrequests = new ArrayList<>();
    private @Nullable Listener listener;
    private long nextRequestId;
    private long highestPeerViewVersion;

    public Router(
            Context context,
            KnownMembership membership,
            int gatewayIndex,
            PeerConnector peers,
            FrameWriter.Outbox outbox) {
        this.context = context;
        this.membership = membership;
        this.gatewayIndex = gatewayIndex;
        this.peers = peers;
        this.outbox = outbox;

        pauses = new PauseDetector(context);
        highestTenureByShard = new long[context.layout.getShardCount()];
        retryTimer = context.timers.create(() -> retrySubrequests(context.getNanos()));
        checkTimer = context.timers.create(this::checkLinks);
        checkTimer.scheduleWithin(CHECK_INTERVAL_NANOS);
        membership.addListener(this::applyView);
    }

    /** Call it once, before the first request. */
    public void setListener(Listener listener) {
        this.listener = listener;
    }

    Listener getListener() {
        return requireNonNull(listener);
    }

    /** Calls {@code onResponse} with a result, or a rejection that concerns the partition. Any other outcome fails {@code call}. */
    public void send(Call call, ShardRequest.Builder request, Consumer<ShardResponse> onResponse) {
        sendSubrequest(createSubrequest(call, request, nextRequestId++, onResponse));
    }

    /** Returns false, and sends nothing, if {@code call} would have to wait or may be refused. */
    public boolean trySend(EncodedCall call) {
        OwnerLink link = openLinkOfShard(call.shard);
        if (link == null || call.isAbandoned() || !link.trySendCall(call, nextRequestId)) return false;
        nextRequestId++;
        return true;
    }

    /** Writes the {@code ShardRequest} that {@link #createSubrequest} creates when {@code call} is converted. */
    void writeRequest(EncodedCall call, long requestId, FieldWriter output) {
        output.writeVarint(ShardRequest.ID_FIELD_NUMBER, requestId);
        output.writeVarint(ShardRequest.SHARD_FIELD_NUMBER, call.shard);
        if (call.route != null) call.route.writeQueueTo(output);
        else if (Permissions.isRestricted(call.getPrincipal()))
            output.writeMessage(
                    ShardRequest.CALLER_FIELD_NUMBER,
                    describeCaller(call.getPrincipal()).build());
        output.writePresentBytes(ShardRequest.REQUEST_FIELD_NUMBER, call.request, 0, call.request.length);
        output.writeLength(ShardRequest.CALL_IDS_FIELD_NUMBER, Integer.BYTES);
        output.writeRawFixed32(call.callId);
        output.writeVarint(ShardRequest.TRANSIT_MILLIS_FIELD_NUMBER, call.transitMillis);
        output.writeFixed32(ShardRequest.CALL_ID_PREFIX_FIELD_NUMBER, getCallIdPrefix());
        if (call.callOrder != null) {
            output.writeMessage(ShardRequest.CALL_ORDER_FIELD_NUMBER, call.callOrder);
            output.writeBool(
                    ShardRequest.IS_FROM_OTHER_HISTORY_FIELD_NUMBER, histories.isFromOtherHistory(call.callOrder));
        }
        if (call.shard == Context.CATALOG_SHARD && !histories.getSeenIds().isEmpty()) {
            output.writeLength(
                    ShardRequest.SEEN_HISTORY_IDS_FIELD_NUMBER,
                    Long.BYTES * histories.getSeenIds().size());
            histories.getSeenIds().forEach(output::writeRawFixed64);
        }
    }

    public Subrequest createSubrequest(
            Call call, ShardRequest.Builder request, long requestId, Consumer<ShardResponse> onResponse) {
        request.setTransitMillis(call.transitMillis).setCallIdPrefix(getCallIdPrefix());
        if (call.callOrder != null)
            request.setCallOrder(call.callOrder).setIsFromOtherHistory(histories.isFromOtherHistory(call.callOrder));
        if (request.getShard() == Context.CATALOG_SHARD
                && !histories.getSeenIds().isEmpty())
            request.clearSeenHistoryIds().addAllSeenHistoryIds(histories.getSeenIds());
        if (call.extensionNanos > 0) request.setExtensionMillis(call.extensionNanos / MILLISECOND);
        if (call.selection != null) request.setSelection(call.selection);
        if (call.isOverShare) request.setIsOverGatewayShare(true);
        if ((request.hasRequest() || request.hasScanTasks())
                && Permissions.needsCaller(call.principal, request.getRequest())) {
            request.setCaller(describeCaller(call.principal));
        }
        return new Subrequest(call, request.setId(requestId).build(), onResponse);
    }

    public static Caller.Builder describeCaller(Principal principal) {
        return Caller.newBuilder().setName(principal.name()).addAllSelectors(principal.selectors());
    }

    public Collection<OwnerLink> getLinks() {
        return linksByOwnerId.values();
    }

    public Set<OwnerThread> findOwners(BitSet shards) {
        Set<OwnerThread> owners = new LinkedHashSet<>();
        shards.stream()
                .mapToObj(membership::getOwnerThread)
                .filter(Objects::nonNull)
                .forEach(owners::add);
        return owners;
    }

    /** Returns the link to {@code owner}, or null if its last link failed a moment ago. */
    public @Nullable OwnerLink openLink(OwnerThread owner) {
        OwnerLink link = linksByOwnerId.get(owner.getId());
        if (link != null) return link;
        if (context.getNanos() < reconnectNanosByOwnerId.getOrDefault(owner.getId(), 0L)) return null;
        link = new OwnerLink(this, owner, peers);
        linksByOwnerId.put(owner.getId(), link);
        getListener().onLinkOpened(link);
        return link;
    }

    /** Records that a tenure of {@code shard} exists. Returns false if this gateway has heard from a later one. */
    public boolean observeTenure(int shard, long tenureEpoch) {
        highestTenureByShard[shard] = Math.max(highestTenureByShard[shard], tenureEpoch);
        return highestTenureByShard[shard] == tenureEpoch;
    }

    void observeViewVersion(long version) {
        highestPeerViewVersion = Math.max(highestPeerViewVersion, version);
    }

    /**
     * Returns whether this broker cannot reach an owner, or cannot reach the store although another broker can, or
     * reaches no other node. In the last case its workers may have moved without its knowledge, and it must not pull
     * tasks for them once the network is back.
     */
    public boolean isIsolated() {
        if (failures.isCutOff()) return true;
        return !membership.isViewFresh()
                && (highestPeerViewVersion > membership.getView().version() || failures.haveAllPeersFailed());
    }

    void observeResponse(int shard, long tenureEpoch, long historyId) {
        if (observeTenure(shard, tenureEpoch) && tenureEpoch > 0) histories.recordId(shard, historyId);
    }

    void handleResponse(Subrequest subrequest, ShardResponse response) {
        observeResponse(subrequest.request.getShard(), response.getTenureEpoch(), response.getHistoryId());
        switch (response.getRejection()) {
            case NOT_OWNER, TOO_EARLY -> delaySubrequest(subrequest);
            case IN_DOUBT -> retryUncertainSubrequest(subrequest);
            default -> {
                if (response.getResponse().hasProblem()) subrequest.call.reply(response.getResponse());
                else if (!subrequest.call.isAnswered()) subrequest.onResponse.accept(response);
            }
        }
    }

    /** Every request but a repair is idempotent, so the gateway retries it on the client's behalf. */
    void retryUncertainSubrequest(Subrequest subrequest) {
        subrequest.call.isInDoubt = true;
        if (subrequest.request.getRequest().hasRepairTask()) failSubrequest(subrequest);
        else delaySubrequest(subrequest);
    }

    public long getRequestCount() {
        return nextRequestId;
    }

    void removeLink(OwnerLink link, boolean hasFailed) {
        linksByOwnerId.remove(link.ownerId);
        if (hasFailed && membership.isMember(link.incarnation)) {
            reconnectNanosByOwnerId.put(link.ownerId, context.getNanos() + RECONNECT_DELAY_NANOS);
        }
        getListener().onLinkClosed(link);
    }

    static void failSubrequest(Subrequest subrequest) {
        subrequest.call.fail(
                ErrorCode.UNAVAILABLE, "no owner of shard " + subrequest.request.getShard() + " answered in time");
    }

    private void sendSubrequest(Subrequest subrequest) {
        if (subrequest.call.isAnswered()) return;
        // An owner may decide an earlier copy until the extended deadline, so a call in doubt must not end sooner.
        long deadlineNanos = subrequest.call.isInDoubt ? subrequest.getDeadlineNanos() : subrequest.call.deadlineNanos;
        if (context.getNanos() >= deadlineNanos || subrequest.isAbandoned()) {
            failSubrequest(subrequest);
            return;
        }
        OwnerLink link = openLinkOfShard(subrequest.request.getShard());
        if (link == null || !link.canSend(subrequest.request)) delaySubrequest(subrequest);
        else link.sendSubrequest(subrequest);
    }

    private @Nullable OwnerLink openLinkOfShard(int shard) {
        OwnerThread owner = membership.getOwnerThread(shard);
        return owner == null ? null : openLink(owner);
    }

    private int getCallIdPrefix() {
        return Long.hashCode(membership.getIncarnation() + gatewayIndex);
    }

    private void delaySubrequest(Subrequest subrequest) {
        // Rounded up to a whole millisecond, so that many subrequests share one pass over the list.
        subrequest.retryNanos = ((context.getNanos() + subrequest.retryDelayNanos) / MILLISECOND + 1) * MILLISECOND;
        subrequest.retryDelayNanos = Math.min(2 * subrequest.retryDelayNanos, MAX_RETRY_DELAY_NANOS);
        delayedSubrequests.add(subrequest);
        retryTimer.scheduleBy(subrequest.retryNanos);
    }

    private void retrySubrequests(long dueNanos) {
        List<Subrequest> subrequests = delayedSubrequests;
        delayedSubrequests = new ArrayList<>();
        for (Subrequest subrequest : subrequests) {
            if (subrequest.retryNanos <= dueNanos) {
                sendSubrequest(subrequest);
            } else {
                delayedSubrequests.add(subrequest);
                retryTimer.scheduleBy(subrequest.retryNanos);
            }
        }
    }

    private void applyView() {
        reconnectNanosByOwnerId.clear();
        for (OwnerLink link : List.copyOf(getLinks())) {
            if (!membership.isMember(link.incarnation) && link.incarnation != membership.getIncarnation()) link.close();
        }
        retrySubrequests(Long.MAX_VALUE);
        connectToStandbyBrokers();
    }

    /** A joining broker waits for a link from the first gateway of each of its witnesses. */
    private void connectToStandbyBrokers() {
        if (gatewayIndex > 0) return;
        for (OwnerThread owner : membership.getStandbyOwners()) {
            OwnerLink link = membership.isWitnessOf(owner.member()) ? openLink(owner) : null;
            if (link != null) link.postponeClose();
        }
    }

    private void checkLinks() {
        for (OwnerLink link : List.copyOf(getLinks())) link.checkDeadlines();
        connectToStandbyBrokers();
        failures.checkPeers();
        pauses.recordCheck();
        checkTimer.scheduleWithin(CHECK_INTERVAL_NANOS);
    }
}
