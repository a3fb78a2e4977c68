package io.fenceq.store.postgres;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.google.common.collect.Maps;
import io.fenceq.store.ClockSample;
import io.fenceq.store.Member;
import io.fenceq.store.MembershipView;
import java.security.SecureRandom;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes heartbeats, removes dead members and watches the view. Durations are measured with this client's monotonic
 * clock; a heartbeat's timestamp only shows that it has changed.
 *
 * <p>After a restart, failover or stall of the server, every member looks dead. A client therefore removes members only
 * after it has itself polled without a gap for the silence timeout.
 */
final class MembershipPoller {
    private static final long POLL_INTERVAL_MICROS = 100_000;
    private static final long MAX_POLL_GAP_NANOS = 500_000_000;
    private static final long SILENCE_TIMEOUT_NANOS = 1_500_000_000;
    private static final long CLOCK_SAMPLE_INTERVAL_MILLIS = 2_000;

    private static final String READ_CLOCK = "SELECT (extract(epoch FROM clock_timestamp()) * 1000)::bigint";
    private static final String UPDATE_MEMBERSHIP =
            "SELECT fenceq.update_membership(?::text, ?::bigint, ?::text, ?::text, ?::boolean, ?::text, ?, ?, ?, ?, ?)";
    private static final String READ_VIEW = """
            SELECT view_version, name, incarnation, peer_address, http_address, is_draining, placement_state,
              heartbeat_at_micros
            FROM fenceq.membership LEFT JOIN fenceq.members ON true""";
    private static final String READ_DISCONNECTED_MEMBERS =
            "SELECT name FROM fenceq.members WHERE session_key <> ? AND pg_try_advisory_xact_lock_shared(session_key)";
    /** Raises the version as fenceq.update_membership does. */
    private static final String REMOVE_SILENT_MEMBER = """
            WITH removed AS (
              DELETE FROM fenceq.members WHERE name IN (
                SELECT name FROM fenceq.members WHERE name = ? AND heartbeat_at_micros = ? FOR UPDATE SKIP LOCKED)
              RETURNING name
            )
            UPDATE fenceq.membership
            SET view_version = greatest(view_version + 1, extract(epoch FROM clock_timestamp()) * 1000000)
            FROM removed RETURNING name""";

    private static final Logger LOG = LoggerFactory.getLogger(MembershipPoller.class);

    private record StoredHeartbeat(String memberName, long timestampMicros) {}

    private record Heartbeat(Member member, Consumer<MembershipView> callback) {}

    private final Executor storeThread;
    private final BlockingQueue<Heartbeat> latestHeartbeat = new ArrayBlockingQueue<>(1);
    private volatile Consumer<MembershipView> listener = view -> {};
    private volatile boolean isClosed;
    private volatile Standbys.State standbys = new Standbys.State(
            /* hasQuorum= */ true, /* hasOnlyAsynchronousStandbys= */ false, /* hasUnprovableStandby= */ false);
    private volatile @Nullable ClockSample serverClock;
    // The session's thread only.
    private MembershipView view = new MembershipView(0, List.of());
    private final Map<StoredHeartbeat, Long> firstSeenNanosByHeartbeat = new HashMap<>();
    private boolean hasWrittenHeartbeat;

    MembershipPoller(Executor storeThread) {
        this.storeThread = storeThread;
    }

    /** Replaces a heartbeat that has not been written yet. Runs on the store's thread. */
    void submitHeartbeat(Member member, Consumer<MembershipView> callback) {
        latestHeartbeat.clear();
        latestHeartbeat.add(new Heartbeat(member, callback));
    }

    void setListener(Consumer<MembershipView> newListener) {
        listener = newListener;
    }

    /** Returns 0 until the server's clock has been read. */
    long getServerWallMillis() {
        ClockSample sample = serverClock;
        return sample == null ? 0 : sample.estimateWallMillis();
    }

    /** Returns the last result of {@link Standbys#hasQuorum}. */
    boolean hasStandbyQuorum() {
        return standbys.hasQuorum();
    }

    /** No callback runs afterwards. */
    void close() {
        isClosed = true;
    }

    /** Writes heartbeats only while {@code canServe}. */
    void pollRepeatedly(Session session, BooleanSupplier canServe) throws SQLException, InterruptedException {
        // A slow disk or standby must not look like a dead broker.
        session.disableSynchronousCommit();
        long sessionKey = new SecureRandom().nextLong();
        session.executeQuery("SELECT pg_advisory_lock(?)", row -> {}, sessionKey);
        long polledAtNanos = System.nanoTime();
        long graceStartNanos = polledAtNanos;
        while (true) {
            refreshServerClock(session);
            DataLossDetector.checkHasNoLoss(session);
            refreshStandbys(session);
            Heartbeat heartbeat = null;
            if (canServe.getAsBoolean()) heartbeat = latestHeartbeat.poll(POLL_INTERVAL_MICROS, MICROSECONDS);
            else MICROSECONDS.sleep(POLL_INTERVAL_MICROS);
            boolean isGraceOver = polledAtNanos - graceStartNanos >= SILENCE_TIMEOUT_NANOS;
            updateMembership(
                    session,
                    heartbeat == null || isReplaced(heartbeat.member()) ? null : heartbeat.member(),
                    sessionKey,
                    isGraceOver && System.nanoTime() - polledAtNanos < MAX_POLL_GAP_NANOS);
            // A copy of a database lists the brokers of the original, which would accept this broker's requests.
            if (view.version() > 0 || !hasDisconnectedMember(session, sessionKey)) {
                if (refreshView(session)) deliverView(listener);
                if (heartbeat != null) deliverView(heartbeat.callback());
            }
            long previousPollNanos = polledAtNanos;
            polledAtNanos = System.nanoTime();
            if (polledAtNanos - previousPollNanos >= MAX_POLL_GAP_NANOS) graceStartNanos = polledAtNanos;
            else if (isGraceOver && removeSilentMembers(session, polledAtNanos) && refreshView(session))
                deliverView(listener);
        }
    }

    private void refreshStandbys(Session session) throws SQLException {
        Standbys.State previous = standbys;
        standbys = Standbys.recordState(session);
        if (previous.hasQuorum() && !standbys.hasQuorum())
            LOG.warn("Commits wait for a synchronous standby that is not connected");
        if (!previous.hasQuorum() && standbys.hasQuorum()) LOG.info("Commits no longer wait for a missing standby");
        if (!previous.hasOnlyAsynchronousStandbys() && standbys.hasOnlyAsynchronousStandbys())
            LOG.warn("The server has only asynchronous standbys, whose promotion can lose confirmed writes");
        if (!previous.hasUnprovableStandby() && standbys.hasUnprovableStandby()) {
            LOG.warn(
                    "The server has or had a standby for which commits do not wait, so any promotion needs `store recover`;"
                            + " once that standby is deleted, run UPDATE fenceq.timeline SET standby_count = NULL");
        }
    }

    private void refreshServerClock(Session session) throws SQLException {
        ClockSample sample = serverClock;
        if (sample != null && sample.getAgeMillis() < CLOCK_SAMPLE_INTERVAL_MILLIS) return;
        session.executeQuery(READ_CLOCK, row -> serverClock = new ClockSample(row.getLong(1), System.nanoTime()));
    }

    /** Two live processes with one name would otherwise replace each other with every heartbeat. */
    private boolean isReplaced(Member member) {
        return hasWrittenHeartbeat && view.hasOtherIncarnation(member);
    }

    private static boolean hasDisconnectedMember(Session session, long ownSessionKey) throws SQLException {
        List<String> names = new ArrayList<>();
        session.executeQuery(READ_DISCONNECTED_MEMBERS, row -> names.add(row.getString(1)), ownSessionKey);
        return !names.isEmpty();
    }

    /** Returns whether any member was silent at {@code nowNanos}. */
    private boolean removeSilentMembers(Session session, long nowNanos) throws SQLException {
        Set<StoredHeartbeat> outdated = Maps.filterValues(
                        firstSeenNanosByHeartbeat, firstSeenNanos -> nowNanos - firstSeenNanos >= SILENCE_TIMEOUT_NANOS)
                .keySet();
        for (StoredHeartbeat heartbeat : outdated) {
            session.executeQuery(REMOVE_SILENT_MEMBER, row -> {}, heartbeat.memberName(), heartbeat.timestampMicros());
        }
        return !outdated.isEmpty();
    }

    /** The function's own deadline and silence timeout use the server's wall clock, so both are disabled. */
    private void updateMembership(
            Session session, @Nullable Member member, long sessionKey, boolean removesDisconnectedMembers)
            throws SQLException {
        Member values = member != null ? member : new Member("", 0, "", "", false);
        session.executeQuery(
                UPDATE_MEMBERSHIP,
                row -> {},
                member != null ? member.name() : null,
                values.incarnation(),
                values.peerAddress(),
                values.httpAddress(),
                values.isDraining(),
                values.placementState(),
                sessionKey,
                view.version(),
                removesDisconnectedMembers ? Long.MAX_VALUE : 0L,
                POLL_INTERVAL_MICROS / 2,
                Long.MAX_VALUE);
        hasWrittenHeartbeat |= member != null;
    }

    /** Returns whether the view has changed. */
    private boolean refreshView(Session session) throws SQLException {
        List<Member> members = new ArrayList<>();
        Set<StoredHeartbeat> heartbeats = new HashSet<>();
        long[] version = {view.version()};
        session.executeQuery(READ_VIEW, row -> {
            version[0] = row.getLong(1);
            if (row.getString(2) == null) return;
            heartbeats.add(new StoredHeartbeat(row.getString(2), row.getLong(8)));
            members.add(new Member(
                    row.getString(2),
                    row.getLong(3),
                    row.getString(4),
                    row.getString(5),
                    row.getBoolean(6),
                    row.getString(7)));
        });
        firstSeenNanosByHeartbeat.keySet().retainAll(heartbeats);
        heartbeats.forEach(heartbeat -> firstSeenNanosByHeartbeat.putIfAbsent(heartbeat, System.nanoTime()));
        if (version[0] <= view.version()) return false;
        members.sort(Comparator.comparing(Member::name));
        view = new MembershipView(version[0], List.copyOf(members));
        return true;
    }

    private void deliverView(Consumer<MembershipView> callback) {
        MembershipView currentView = view;
        if (isClosed) return;
        storeThread.execute(() -> {
            if (!isClosed) callback.accept(currentView);
        });
    }
}
