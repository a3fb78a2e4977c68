package io.fenceq.store.raft.server;

import com.google.common.collect.Sets;
import io.fenceq.store.Member;
import io.fenceq.store.MembershipView;
import io.fenceq.store.raft.rpc.Heartbeat;
import io.fenceq.store.raft.rpc.Members;
import io.fenceq.store.raft.rpc.NodeState;
import io.fenceq.store.raft.rpc.ViewUpdate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The live brokers, held as soft state by one group's leader (journal/membership.md). It is deterministic: time is an
 * argument. After a batch of events the caller invokes {@link #publishChanges}.
 */
final class MembershipService {
    /** The caller invokes {@link #expireMembers} this often. */
    static final long TICK_MILLIS = 50;

    /** A longer gap between two events means that this process was paused, not its members. */
    static final long PAUSE_THRESHOLD_MILLIS = 400;

    /** The grace period of a new leader that saw every missing member disconnect. It exceeds a heartbeat interval. */
    static final long SHORT_GRACE_MILLIS = 250;

    static final int MAX_MEMBERS = 10_000;

    /** Changes wait for the next delta so that deltas stay below this rate. Otherwise n joins cost n^2 / 2 messages. */
    private static final int MAX_DELTAS_PER_MILLI = 2;

    /** A version is {@code term << VERSION_COUNTER_BITS} plus a counter, so it increases across leaders. */
    private static final int VERSION_COUNTER_BITS = 32;

    private static final Logger LOG = LoggerFactory.getLogger(MembershipService.class);

    /** One client connection. */
    interface Subscriber {
        String getClientName();

        void sendViewUpdate(ViewUpdate update);

        /** Confirms the heartbeat {@code requestId} and all earlier ones. */
        void confirmHeartbeat(long requestId, long viewVersion);
    }

    private record Registration(Member member, Subscriber subscriber, long heartbeatMillis) {}

    private record PendingHeartbeat(long requestId, Heartbeat heartbeat) {}

    private final Map<String, Registration> registrationByName = new HashMap<>();
    private final Set<String> changedNames = new HashSet<>();
    private final Map<Subscriber, PendingHeartbeat> pendingHeartbeats = new LinkedHashMap<>();

    /** Those that have received the published view, and receive every delta. */
    private final Set<Subscriber> subscribers = new HashSet<>();

    /** When each client closed its connection to this node, unless it has reconnected. Followers record this too. */
    private final Map<String, Long> disconnectMillisByName = new HashMap<>();

    private long term = NodeState.NOT_LEADER;
    private long digest;
    private long publishedVersion;
    private long publishedDigest;
    private boolean hasPublishedInTerm;

    /** The newest view that any heartbeat has reported in this term. */
    private long previousViewVersion;

    private long previousViewDigest;
    private int previousMemberCount;

    /** Until this time, after an election or a pause, a missing or disconnected member may still be alive. */
    private long graceEndMillis;

    private long pauseGraceEndMillis = Long.MIN_VALUE;
    private long lastEventMillis;
    private long nextPublishMillis;
    private long termStartMillis;

    /** Starts over if {@code leaderTerm}, which may be {@link NodeState#NOT_LEADER}, has changed. */
    void setLeaderTerm(long leaderTerm, long nowMillis) {
        if (leaderTerm == term) return;
        term = leaderTerm;
        registrationByName.clear();
        changedNames.clear();
        pendingHeartbeats.clear();
        subscribers.clear();
        digest = ViewUpdate.EMPTY_DIGEST;
        hasPublishedInTerm = false;
        previousViewVersion = 0;
        lastEventMillis = nowMillis;
        nextPublishMillis = nowMillis;
        termStartMillis = nowMillis;
        graceEndMillis = nowMillis + Heartbeat.SILENCE_TIMEOUT_MILLIS;
    }

    /** @throws IllegalArgumentException if the member would exceed {@link #MAX_MEMBERS} */
    void handleHeartbeat(Subscriber subscriber, long requestId, Heartbeat heartbeat, long nowMillis) {
        if (term == NodeState.NOT_LEADER) return;
        detectPause(nowMillis);
        Member member = heartbeat.member();
        if (registrationByName.size() >= MAX_MEMBERS && !registrationByName.containsKey(member.name())) {
            throw new IllegalArgumentException("the cluster already has " + MAX_MEMBERS + " brokers");
        }
        Registration replaced = registrationByName.put(member.name(), new Registration(member, subscriber, nowMillis));
        if (replaced == null || !replaced.member().equals(member)) {
            digest += Members.computeDigest(member) - (replaced == null ? 0 : Members.computeDigest(replaced.member()));
            changedNames.add(member.name());
            if (replaced == null && hasPublishedInTerm) LOG.info("Broker {} joined", member.name());
            // The members of a large cluster take longer to register with a new leader.
            if (!hasPublishedInTerm)
                graceEndMillis = Math.max(graceEndMillis, termStartMillis + getSilenceTimeoutMillis());
        }
        if (heartbeat.viewVersion() > previousViewVersion) {
            previousViewVersion = heartbeat.viewVersion();
            previousViewDigest = heartbeat.viewDigest();
            previousMemberCount = heartbeat.viewMemberCount();
        }
        pendingHeartbeats.put(subscriber, new PendingHeartbeat(requestId, heartbeat));
    }

    void handleConnect(String clientName) {
        disconnectMillisByName.remove(clientName);
    }

    void handleDisconnect(Subscriber subscriber, long nowMillis) {
        detectPause(nowMillis);
        if (nowMillis >= pauseGraceEndMillis && disconnectMillisByName.size() < MAX_MEMBERS)
            disconnectMillisByName.put(subscriber.getClientName(), nowMillis);
        subscribers.remove(subscriber);
        pendingHeartbeats.remove(subscriber);
        // Clients close their connections to a paused node. Such a member reconnects, or expires by silence.
        if (nowMillis < graceEndMillis) return;
        for (Registration registration : List.copyOf(registrationByName.values())) {
            if (registration.subscriber().equals(subscriber)) removeMember(registration.member(), "it disconnected");
        }
    }

    void expireMembers(long nowMillis) {
        detectPause(nowMillis);
        disconnectMillisByName.values().removeIf(millis -> nowMillis - millis > Heartbeat.SILENCE_TIMEOUT_MILLIS);
        if (nowMillis < graceEndMillis || !hasPublishedInTerm) return;
        long timeoutMillis = getSilenceTimeoutMillis();
        for (Registration registration : List.copyOf(registrationByName.values())) {
            long silenceMillis = nowMillis - registration.heartbeatMillis();
            if (silenceMillis >= timeoutMillis) {
                removeMember(registration.member(), "it sent no heartbeat for " + silenceMillis + " ms");
            }
        }
    }

    /** Sends one delta for all changes since the last call, and confirms the pending heartbeats. */
    void publishChanges(long nowMillis) {
        if (term == NodeState.NOT_LEADER) return;
        detectPause(nowMillis);
        if (!hasPublishedInTerm) {
            boolean isPreviousViewRestored = previousViewVersion != 0 && previousViewDigest == digest;
            if (nowMillis < graceEndMillis && !isPreviousViewRestored && !haveMissingMembersDisconnected(nowMillis))
                return;
            graceEndMillis = nowMillis;
            LOG.info("Serving the membership in term {} with {} brokers", term, registrationByName.size());
        }
        if (!hasPublishedInTerm || !changedNames.isEmpty()) {
            if (nowMillis < nextPublishMillis) return;
            nextPublishMillis = nowMillis + subscribers.size() / MAX_DELTAS_PER_MILLI;
            publishView();
        }
        pendingHeartbeats.forEach(this::confirmHeartbeat);
        pendingHeartbeats.clear();
    }

    /** A broker that died together with the old leader has closed its connection to this node too. */
    private boolean haveMissingMembersDisconnected(long nowMillis) {
        if (previousViewVersion == 0 || nowMillis < Math.max(termStartMillis + SHORT_GRACE_MILLIS, pauseGraceEndMillis))
            return false;
        int disconnectedCount = Sets.difference(disconnectMillisByName.keySet(), registrationByName.keySet())
                .size();
        return disconnectedCount > 0 && registrationByName.size() + disconnectedCount >= previousMemberCount;
    }

    private void publishView() {
        publishedVersion = Math.max(publishedVersion, term << VERSION_COUNTER_BITS) + 1;
        List<String> removedNames = new ArrayList<>();
        List<Member> updatedMembers = new ArrayList<>();
        for (String name : changedNames) {
            Registration registration = registrationByName.get(name);
            if (registration == null) {
                removedNames.add(name);
            } else {
                updatedMembers.add(registration.member());
            }
        }
        ViewUpdate delta = new ViewUpdate(publishedVersion, publishedDigest, removedNames, updatedMembers);
        subscribers.forEach(subscriber -> subscriber.sendViewUpdate(delta));
        changedNames.clear();
        publishedDigest = digest;
        hasPublishedInTerm = true;
    }

    private void confirmHeartbeat(Subscriber subscriber, PendingHeartbeat pending) {
        if (subscribers.add(subscriber) || pending.heartbeat().isViewOutdated()) {
            subscriber.sendViewUpdate(
                    pending.heartbeat().viewDigest() == digest
                            ? new ViewUpdate(publishedVersion, digest, List.of(), List.of())
                            : createWholeView());
        }
        subscriber.confirmHeartbeat(pending.requestId(), publishedVersion);
    }

    private ViewUpdate createWholeView() {
        List<Member> members =
                registrationByName.values().stream().map(Registration::member).toList();
        return new ViewUpdate(publishedVersion, ViewUpdate.EMPTY_DIGEST, List.of(), members);
    }

    private void removeMember(Member member, String reason) {
        registrationByName.remove(member.name());
        digest -= Members.computeDigest(member);
        changedNames.add(member.name());
        LOG.info("Broker {} left: {}", member.name(), reason);
    }

    private long getSilenceTimeoutMillis() {
        return Heartbeat.SILENCE_TIMEOUT_MILLIS * MembershipView.getHeartbeatFactor(registrationByName.size());
    }

    private void detectPause(long nowMillis) {
        if (nowMillis - lastEventMillis > PAUSE_THRESHOLD_MILLIS) {
            graceEndMillis = nowMillis + getSilenceTimeoutMillis();
            pauseGraceEndMillis = graceEndMillis;
        }
        lastEventMillis = nowMillis;
    }
}
