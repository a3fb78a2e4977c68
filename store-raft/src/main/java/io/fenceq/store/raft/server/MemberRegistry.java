package io.fenceq.store.raft.server;

import io.fenceq.store.Member;
import io.fenceq.store.MembershipView;
import io.fenceq.store.raft.consensus.AdaptiveTimeout;
import io.fenceq.store.raft.rpc.Heartbeat;
import io.fenceq.store.raft.server.MembershipService.Subscriber;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The brokers whose heartbeats reach this node. Followers keep it too, so a new leader already knows who has failed. */
final class MemberRegistry {
    static final int MAX_MEMBERS = 10_000;

    /** Replaces {@link Heartbeat#SILENCE_TIMEOUT_MILLIS} while all heartbeats are punctual. */
    static final long SHORT_TIMEOUT_MILLIS = 3 * Heartbeat.INTERVAL_MILLIS;

    /** A longer gap between two events means that this process was paused, not its members. */
    private static final long PAUSE_THRESHOLD_MILLIS = 400;

    /** Faster requests are no sign of life: a broker with a stalled thread withholds its heartbeats, but still writes. */
    private static final long MIN_SLOW_REQUEST_MILLIS = 100;

    interface Listener {
        /** {@code previous} is null if the member is new. */
        void onMemberUpdated(@Nullable Member previous, Member member);

        void onMemberRemoved(Member member, String reason);
    }

    /** A member's latest heartbeat. */
    record Registration(
            Subscriber subscriber, long requestId, Heartbeat heartbeat, long heartbeatMillis, long joinMillis) {
        Member getMember() {
            return heartbeat.member();
        }
    }

    private final Listener listener;
    private final AdaptiveTimeout timeout;
    private final FalseRemovals falseRemovals = new FalseRemovals();
    private final Map<String, Registration> registrationByName = new HashMap<>();
    private final Map<String, Long> removalMillisByName = new HashMap<>();

    /** Until this time, after a pause, a silent or disconnected member may still be alive. */
    private long pauseGraceEndMillis = Long.MIN_VALUE;

    private long lastEventMillis;

    MemberRegistry(Listener listener, long nowMillis) {
        this.listener = listener;
        lastEventMillis = nowMillis;
        timeout = new AdaptiveTimeout(
                Heartbeat.INTERVAL_MILLIS, SHORT_TIMEOUT_MILLIS, Heartbeat.SILENCE_TIMEOUT_MILLIS, nowMillis);
    }

    Collection<Registration> getRegistrations() {
        return registrationByName.values();
    }

    @Nullable
    Registration findRegistration(String name) {
        return registrationByName.get(name);
    }

    long getLongTimeoutMillis() {
        return Heartbeat.SILENCE_TIMEOUT_MILLIS * getHeartbeatFactor();
    }

    /** @throws IllegalArgumentException if the member would exceed {@link #MAX_MEMBERS} */
    Registration recordHeartbeat(Subscriber subscriber, long requestId, Heartbeat heartbeat, long nowMillis) {
        detectPause(nowMillis);
        Member member = heartbeat.member();
        Registration previous = registrationByName.get(member.name());
        if (previous == null && registrationByName.size() >= MAX_MEMBERS) {
            throw new IllegalArgumentException("the cluster already has " + MAX_MEMBERS + " brokers");
        }
        long joinMillis = nowMillis;
        if (previous != null && previous.getMember().incarnation() == member.incarnation()) {
            // Request IDs decrease. After a cut, TCP still delivers the heartbeats of a replaced connection, and then
            // its end.
            if (requestId > previous.requestId()) return previous;
            joinMillis = previous.joinMillis();
            if (!isNew(previous, nowMillis))
                timeout.recordGap((nowMillis - previous.heartbeatMillis()) / getHeartbeatFactor(), nowMillis);
        }
        var registration = new Registration(subscriber, requestId, heartbeat, nowMillis, joinMillis);
        registrationByName.put(member.name(), registration);
        removalMillisByName.remove(member.name());
        if (previous == null) falseRemovals.recordJoin(member, registrationByName.size(), nowMillis);
        Member previousMember = previous == null ? null : previous.getMember();
        if (!member.equals(previousMember)) listener.onMemberUpdated(previousMember, member);
        return registration;
    }

    /** Counts a part of a slow request as a heartbeat of {@code name}, because the real ones wait behind that request. */
    void recordRequestBytes(Subscriber subscriber, String name, long requestStartMillis, long nowMillis) {
        Registration last = registrationByName.get(name);
        if (last != null
                && last.subscriber().equals(subscriber)
                && nowMillis - requestStartMillis >= MIN_SLOW_REQUEST_MILLIS) {
            registrationByName.put(
                    name,
                    new Registration(subscriber, last.requestId(), last.heartbeat(), nowMillis, last.joinMillis()));
        }
    }

    void recordDisconnect(Subscriber subscriber, long nowMillis) {
        detectPause(nowMillis);
        // Clients close their connections to a paused node. Such a member reconnects, or expires by silence.
        if (nowMillis < pauseGraceEndMillis) return;
        for (Registration registration : List.copyOf(getRegistrations())) {
            if (registration.subscriber().equals(subscriber))
                removeMember(registration.getMember(), "it disconnected", nowMillis);
        }
    }

    void expireMembers(long nowMillis) {
        detectPause(nowMillis);
        long longTimeoutMillis = getLongTimeoutMillis();
        removalMillisByName.values().removeIf(removalMillis -> nowMillis - removalMillis > longTimeoutMillis);
        if (nowMillis < pauseGraceEndMillis) return;
        // A leader that is cut off steps down before it would give all shards to the brokers on its side.
        long timeoutMillis = isMajorityLate(nowMillis)
                ? 2 * longTimeoutMillis
                : timeout.getTimeoutMillis(nowMillis) * getHeartbeatFactor();
        timeoutMillis = Math.max(timeoutMillis, longTimeoutMillis * falseRemovals.computeTimeoutFactor(nowMillis));
        for (Registration registration : List.copyOf(getRegistrations())) {
            long silenceMillis = nowMillis - registration.heartbeatMillis();
            if (silenceMillis - registration.heartbeat().extraTimeoutMillis()
                    >= Math.max(timeoutMillis, isNew(registration, nowMillis) ? longTimeoutMillis : 0)) {
                removeMember(registration.getMember(), "it sent no heartbeat for " + silenceMillis + " ms", nowMillis);
            }
        }
    }

    /** Returns whether no live broker is likely to be missing, for a leader whose term began at {@code termStartMillis}. */
    boolean isComplete(long termStartMillis, long nowMillis) {
        detectPause(nowMillis);
        return nowMillis >= Math.max(termStartMillis + getLongTimeoutMillis(), pauseGraceEndMillis)
                || coversNewestView();
    }

    /**
     * Returns whether the registered and the just removed brokers add up to the newest view that any of them has. A node
     * that has removed most brokers was probably cut off itself.
     */
    private boolean coversNewestView() {
        List<Heartbeat> heartbeats = getRegistrations().stream()
                .map(Registration::heartbeat)
                .filter(heartbeat -> heartbeat.viewVersion() != 0)
                .toList();
        int removedCount = removalMillisByName.size() <= heartbeats.size() ? removalMillisByName.size() : 0;
        return heartbeats.stream()
                .max(Comparator.comparingLong(Heartbeat::viewVersion))
                .filter(newest -> heartbeats.size() + removedCount >= newest.viewMemberCount())
                .isPresent();
    }

    private boolean isMajorityLate(long nowMillis) {
        long lateCount = getRegistrations().stream()
                .filter(registration ->
                        timeout.isLate((nowMillis - registration.heartbeatMillis()) / getHeartbeatFactor()))
                .count();
        return lateCount > Math.max(1, registrationByName.size() / 2);
    }

    /** A broker that has just started or returned is slow, which says nothing about the others. */
    private static boolean isNew(Registration registration, long nowMillis) {
        return nowMillis - registration.joinMillis() < AdaptiveTimeout.MIN_HOLD_MILLIS;
    }

    private void removeMember(Member member, String reason, long nowMillis) {
        registrationByName.remove(member.name());
        falseRemovals.recordRemoval(member, nowMillis);
        if (removalMillisByName.size() < MAX_MEMBERS) removalMillisByName.put(member.name(), nowMillis);
        // The other brokers now take its shards and clients, which can delay their heartbeats.
        timeout.holdLongTimeout(nowMillis);
        listener.onMemberRemoved(member, reason);
    }

    private int getHeartbeatFactor() {
        return MembershipView.getHeartbeatFactor(registrationByName.size());
    }

    private void detectPause(long nowMillis) {
        long pauseMillis = nowMillis - lastEventMillis;
        lastEventMillis = nowMillis;
        // Heartbeats that arrived meanwhile may still be unread.
        timeout.recordGap(Heartbeat.INTERVAL_MILLIS + pauseMillis, nowMillis);
        if (pauseMillis > PAUSE_THRESHOLD_MILLIS) pauseGraceEndMillis = nowMillis + getLongTimeoutMillis();
    }
}
