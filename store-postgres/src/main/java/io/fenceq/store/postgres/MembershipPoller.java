package io.fenceq.store.postgres;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.fenceq.store.Member;
import io.fenceq.store.MembershipView;
import java.security.SecureRandom;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes heartbeats, removes dead members and watches the view. All times are the server's.
 *
 * <p>After a restart, failover or stall of the server, every member looks dead. A client therefore removes members only
 * after it has itself polled without a gap for the silence timeout.
 */
final class MembershipPoller {
    private static final long POLL_INTERVAL_MICROS = 100_000;
    private static final long MAX_POLL_GAP_MICROS = 500_000;
    private static final long SILENCE_TIMEOUT_MICROS = 1_500_000;

    private static final String UPDATE_MEMBERSHIP =
            "SELECT fenceq.update_membership(?::text, ?::bigint, ?::text, ?::text, ?::boolean, ?::text, ?, ?, ?, ?, ?)";
    private static final String READ_CHANGED_VIEW = """
            SELECT view_version, name, incarnation, peer_address, http_address, is_draining, placement_state
            FROM fenceq.membership LEFT JOIN fenceq.members ON true WHERE view_version > ?""";

    private record Heartbeat(Member member, Consumer<MembershipView> callback) {}

    private final Executor storeThread;
    private final BlockingQueue<Heartbeat> latestHeartbeat = new ArrayBlockingQueue<>(1);
    private volatile Consumer<MembershipView> listener = view -> {};
    private volatile boolean isClosed;
    // The session's thread only.
    private MembershipView view = new MembershipView(0, List.of());
    private long polledAtMicros;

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

    /** No callback runs afterwards. */
    void close() {
        isClosed = true;
    }

    void pollRepeatedly(Session session) throws SQLException, InterruptedException {
        // A slow disk or standby must not look like a dead broker.
        session.disableSynchronousCommit();
        long sessionKey = new SecureRandom().nextLong();
        session.executeQuery("SELECT pg_advisory_lock(?)", row -> {}, sessionKey);
        long graceEndMicros = Long.MAX_VALUE;
        polledAtMicros = 0;
        while (true) {
            Heartbeat heartbeat = latestHeartbeat.poll(POLL_INTERVAL_MICROS, MICROSECONDS);
            long gapEndMicros = polledAtMicros + MAX_POLL_GAP_MICROS;
            updateMembership(
                    session,
                    heartbeat == null ? null : heartbeat.member(),
                    sessionKey,
                    polledAtMicros >= graceEndMicros ? gapEndMicros : 0);
            if (polledAtMicros >= gapEndMicros) graceEndMicros = polledAtMicros + SILENCE_TIMEOUT_MICROS;
            if (refreshView(session)) deliverView(listener);
            if (heartbeat != null) deliverView(heartbeat.callback());
        }
    }

    private void updateMembership(Session session, @Nullable Member member, long sessionKey, long sweepDeadlineMicros)
            throws SQLException {
        Member values = member != null ? member : new Member("", 0, "", "", false);
        session.executeQuery(
                UPDATE_MEMBERSHIP,
                row -> polledAtMicros = row.getLong(1),
                member != null ? member.name() : null,
                values.incarnation(),
                values.peerAddress(),
                values.httpAddress(),
                values.isDraining(),
                values.placementState(),
                sessionKey,
                view.version(),
                sweepDeadlineMicros,
                POLL_INTERVAL_MICROS / 2,
                SILENCE_TIMEOUT_MICROS);
    }

    /** Returns whether the view has changed. */
    private boolean refreshView(Session session) throws SQLException {
        List<Member> members = new ArrayList<>();
        long[] version = {view.version()};
        session.executeQuery(
                READ_CHANGED_VIEW,
                row -> {
                    version[0] = row.getLong(1);
                    if (row.getString(2) == null) return;
                    members.add(new Member(
                            row.getString(2),
                            row.getLong(3),
                            row.getString(4),
                            row.getString(5),
                            row.getBoolean(6),
                            row.getString(7)));
                },
                view.version());
        if (version[0] == view.version()) return false;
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
