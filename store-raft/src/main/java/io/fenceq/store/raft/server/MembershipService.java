package io.fenceq.store.raft.server;

import com.google.protobuf.ByteString;
import io.fenceq.store.Member;
import io.fenceq.store.raft.rpc.Heartbeat;
import io.fenceq.store.raft.rpc.Members;
import io.fenceq.store.raft.rpc.NodeState;
import io.fenceq.store.raft.rpc.ViewUpdate;
import io.fenceq.store.raft.server.MemberRegistry.Registration;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes the live brokers while this node leads group 0 (journal/membership.md). It is deterministic: time is an
 * argument. After a batch of events the caller invokes {@link #publishChanges}.
 */
final class MembershipService implements MemberRegistry.Listener {
    /** The caller invokes {@link #expireMembers} this often. */
    static final long TICK_MILLIS = 50;

    /** Changes wait for the next delta so that deltas stay below this rate. Otherwise n joins cost n^2 / 2 messages. */
    private static final int MAX_DELTAS_PER_MILLI = 2;

    /** A version is {@code term << VERSION_COUNTER_BITS} plus a counter, so it increases across leaders. */
    private static final int VERSION_COUNTER_BITS = 32;

    private static final Logger LOG = LoggerFactory.getLogger(MembershipService.class);

    /** One client connection. */
    interface Subscriber {

        boolean isConnected();

        /** Subscribers share {@code encodedUpdate}, which is the result of {@link ViewUpdate#encode}. */
        void sendViewUpdate(byte[] encodedUpdate);

        /** Confirms the heartbeat {@code requestId} and all earlier ones. */
        void confirmHeartbeat(long requestId, long viewVersion);
    }

    private final MemberRegistry registry;
    private final Set<String> changedNames = new HashSet<>();
    private final Map<Subscriber, Registration> pendingHeartbeats = new LinkedHashMap<>();

    /** Removed members that still send heartbeats, and have not learned of their removal. */
    private final Set<Subscriber> removedSenders = new HashSet<>();

    /** Those that have received the published view, and receive every delta. */
    private final Set<Subscriber> subscribers = new HashSet<>();

    private long term = NodeState.NOT_LEADER;
    private long digest = ViewUpdate.EMPTY_DIGEST;
    private ByteString layout = ByteString.EMPTY;
    private boolean isLayoutChanged;
    private long publishedVersion;
    private long publishedDigest;
    private boolean hasPublishedInTerm;

    /** The published view, or null until a subscriber needs it. After a change of the leader, all of them may. */
    private byte @Nullable [] encodedWholeView;

    private long nextPublishMillis;
    private long termStartMillis;

    MembershipService(long nowMillis) {
        registry = new MemberRegistry(this, nowMillis);
    }

    /** {@code leaderTerm} may be {@link NodeState#NOT_LEADER}. A new leader answers each member's latest heartbeat. */
    void setLeaderTerm(long leaderTerm, long nowMillis) {
        if (leaderTerm == term) return;
        term = leaderTerm;
        changedNames.clear();
        pendingHeartbeats.clear();
        subscribers.clear();
        removedSenders.clear();
        hasPublishedInTerm = false;
        nextPublishMillis = nowMillis;
        termStartMillis = nowMillis;
        registry.getRegistrations().forEach(this::addPendingHeartbeat);
    }

    /** A new layout makes a new view, so that brokers with equal views have equal layouts. */
    void setLayout(ByteString newLayout) {
        if (newLayout.equals(layout)) return;
        digest += ViewUpdate.computeDigest(newLayout) - ViewUpdate.computeDigest(layout);
        layout = newLayout;
        isLayoutChanged = true;
    }

    /** @throws IllegalArgumentException if the member would exceed {@link MemberRegistry#MAX_MEMBERS} */
    void handleHeartbeat(Subscriber subscriber, long requestId, Heartbeat heartbeat, long nowMillis) {
        if (mustLearnOfRemoval(heartbeat)) removedSenders.add(subscriber);
        else if (isReplaced(heartbeat))
            addPendingHeartbeat(new Registration(subscriber, requestId, heartbeat, nowMillis, nowMillis));
        else addPendingHeartbeat(registry.recordHeartbeat(subscriber, requestId, heartbeat, nowMillis));
    }

    void handleRequestBytes(Subscriber subscriber, String memberName, long requestStartMillis, long nowMillis) {
        registry.recordRequestBytes(subscriber, memberName, requestStartMillis, nowMillis);
    }

    void handleDisconnect(Subscriber subscriber, long nowMillis) {
        subscribers.remove(subscriber);
        pendingHeartbeats.remove(subscriber);
        registry.recordDisconnect(subscriber, nowMillis);
    }

    void expireMembers(long nowMillis) {
        registry.expireMembers(nowMillis);
    }

    /** Sends one delta for all changes since the last call, and confirms the pending heartbeats. */
    void publishChanges(long nowMillis) {
        if (term == NodeState.NOT_LEADER) return;
        if (!hasPublishedInTerm) {
            if (!registry.isComplete(termStartMillis, nowMillis)) return;
            LOG.info(
                    "Serving the membership in term {} with {} brokers",
                    term,
                    registry.getRegistrations().size());
        }
        if (!hasPublishedInTerm || !changedNames.isEmpty() || isLayoutChanged) {
            if (nowMillis < nextPublishMillis) return;
            nextPublishMillis = nowMillis + subscribers.size() / MAX_DELTAS_PER_MILLI;
            publishView();
        }
        pendingHeartbeats.forEach(this::confirmHeartbeat);
        pendingHeartbeats.clear();
        removedSenders.forEach(subscriber -> subscriber.sendViewUpdate(getEncodedWholeView()));
        removedSenders.clear();
    }

    @Override
    public void onMemberUpdated(@Nullable Member previous, Member member) {
        digest += Members.computeDigest(member) - (previous == null ? 0 : Members.computeDigest(previous));
        if (!hasPublishedInTerm) return;
        changedNames.add(member.name());
        if (previous == null) LOG.info("Broker {} joined", member.name());
    }

    @Override
    public void onMemberRemoved(Member member, String reason) {
        digest -= Members.computeDigest(member);
        if (!hasPublishedInTerm) return;
        changedNames.add(member.name());
        LOG.info("Broker {} left: {}", member.name(), reason);
    }

    /** A broker that returns from a pause or a cut would otherwise take all its shards back at once. */
    private boolean mustLearnOfRemoval(Heartbeat heartbeat) {
        return hasPublishedInTerm
                && heartbeat.isInView()
                && heartbeat.viewVersion() < publishedVersion
                && !registry.getRegistrations().isEmpty()
                && registry.findRegistration(heartbeat.member().name()) == null;
    }

    /**
     * Only a process that has not seen its name in a view replaces another incarnation. Two live processes would otherwise
     * replace each other with every heartbeat. The replaced one still receives views.
     */
    private boolean isReplaced(Heartbeat heartbeat) {
        Registration current = registry.findRegistration(heartbeat.member().name());
        return heartbeat.isInView()
                && current != null
                && current.getMember().incarnation() != heartbeat.member().incarnation();
    }

    private void addPendingHeartbeat(Registration registration) {
        if (term != NodeState.NOT_LEADER && registration.subscriber().isConnected())
            pendingHeartbeats.put(registration.subscriber(), registration);
    }

    private void publishView() {
        publishedVersion = Math.max(publishedVersion, term << VERSION_COUNTER_BITS) + 1;
        List<String> removedNames = new ArrayList<>();
        List<Member> updatedMembers = new ArrayList<>();
        for (String name : changedNames) {
            Registration registration = registry.findRegistration(name);
            if (registration == null) {
                removedNames.add(name);
            } else {
                updatedMembers.add(registration.getMember());
            }
        }
        ByteString changedLayout = isLayoutChanged ? layout : ByteString.EMPTY;
        byte[] delta = encodeUpdate(
                new ViewUpdate(publishedVersion, publishedDigest, removedNames, updatedMembers, changedLayout));
        encodedWholeView = null;
        isLayoutChanged = false;
        subscribers.forEach(subscriber -> subscriber.sendViewUpdate(delta));
        changedNames.clear();
        publishedDigest = digest;
        hasPublishedInTerm = true;
    }

    private void confirmHeartbeat(Subscriber subscriber, Registration pending) {
        if (subscribers.add(subscriber) || pending.heartbeat().isViewOutdated()) {
            subscriber.sendViewUpdate(
                    pending.heartbeat().viewDigest() == digest
                            ? encodeUpdate(new ViewUpdate(publishedVersion, digest, List.of(), List.of()))
                            : getEncodedWholeView());
        }
        subscriber.confirmHeartbeat(pending.requestId(), publishedVersion);
    }

    /** Call it only while no change awaits its publication. */
    private byte[] getEncodedWholeView() {
        if (encodedWholeView != null) return encodedWholeView;
        List<Member> members = registry.getRegistrations().stream()
                .map(Registration::getMember)
                .toList();
        encodedWholeView =
                encodeUpdate(new ViewUpdate(publishedVersion, ViewUpdate.EMPTY_DIGEST, List.of(), members, layout));
        return encodedWholeView;
    }

    private static byte[] encodeUpdate(ViewUpdate update) {
        return ByteBufUtil.getBytes(update.encode(Unpooled.buffer()));
    }
}
