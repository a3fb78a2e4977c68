package io.fenceq.core.gateway.dispatch;

import static io.fenceq.core.common.Context.MILLISECOND;

import com.google.protobuf.ByteString;
import io.fenceq.core.common.FrameWriter;
import io.fenceq.core.gateway.routing.QueueRoute;
import io.fenceq.core.proto.Pull;
import io.fenceq.core.proto.SessionNotice;
import io.fenceq.protocol.IdempotencyKeys;
import io.fenceq.protocol.v1.Subscription;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A worker's subscription on one stream. Its credits count tasks, so this class also bounds their bytes: it offers the
 * pool only as many credits as fit into a window at the recent task size, and none while the worker does not read or
 * is silent.
 */
public final class StreamSession extends Session {
    public static final int MAX_ENDED_SESSIONS = 32;

    private static final int MAX_CREDITS = 1 << 20;
    private static final int WINDOW_BYTES = 4 << 20;
    private static final int INITIAL_TASK_BYTES = 16 << 10;
    private static final int TASKS_PER_AVERAGE = 32;

    public final SessionStream stream;

    private final WorkerPools pools;
    private final Subscription subscription;
    // Copies from the subscription, which each task would otherwise load from memory.
    private final boolean allowsDeferredResponses;
    private final boolean omitsIdempotencyKey;

    private final WorkerLiveness liveness;
    private final ArrayDeque<EndedSession> endedSessions = new ArrayDeque<>(0);
    // The worker's clock is at least this far ahead of the broker's, since its timestamps arrive late.
    private long workerClockOffsetNanos;
    // Each granted credit is withheld, free in the pool, or pulled.
    private int withheldCredits;
    private int pulledCredits;
    private long maxCredits = Long.MAX_VALUE;
    private int averageTaskBytes = INITIAL_TASK_BYTES;
    private boolean mayHaveLostHandOut;
    private @Nullable PollProbes noticeProbes;
    private boolean isStopped;
    private boolean isStopAcknowledgmentDue;

    public StreamSession(WorkerPools pools, SessionStream stream, Subscription subscription) {
        super(subscription.getSessionId(), pools.registry.joinPool(subscription.getQueuesList()));
        this.pools = pools;
        this.stream = stream;
        this.subscription = subscription;
        allowsDeferredResponses = subscription.getDefersCompletionResponses();
        omitsIdempotencyKey = subscription.getOmitIdempotencyKey();
        liveness = new WorkerLiveness(pools.context, subscription, this::offerCredits);
        pools.addSession(this);
        pool.affinity.addSession(this);
        mayHaveLostHandOut = subscription.getResumed();
        if (subscription.getResumed()) pools.reportResumption(this);
    }

    public void recordFrame(long workerTimeMillis) {
        liveness.recordFrame();
        workerClockOffsetNanos = workerTimeMillis * MILLISECOND - pools.context.getNanos();
    }

    /** Takes effect at the next {@link #offerCredits}. */
    public void limitCredits(long maxCredits) {
        this.maxCredits = maxCredits;
    }

    public void addEndedSession(long sessionId) {
        if (endedSessions.size() == MAX_ENDED_SESSIONS) pools.removeSession(endedSessions.remove());
        var session = new EndedSession(sessionId, pool, stream);
        endedSessions.add(session);
        pools.addSession(session);
        pools.reportInterruption(session);
        expectNotices();
    }

    public boolean defersCompletionResponses() {
        return allowsDeferredResponses && !isStopped;
    }

    public void grantCredits(long credits) {
        withheldCredits = (int) Math.min(withheldCredits + credits, MAX_CREDITS);
        offerCredits();
    }

    /** Call it every 100 ms. Without recent output, a stream that was writable still is. */
    public void runCheck(boolean hasRecentOutput) {
        if (hasRecentOutput || withheldCredits > 0) offerCredits();
        acknowledgeStopIfDue();
    }

    /** Moves credits between this session and the pool, as the window allows. */
    private void offerCredits() {
        if (isStopped) return;
        returnExcessCredits();
        boolean isReceiving = stream.isWritable() && !liveness.isSilent();
        int windowCredits = isReceiving ? Math.max(1, WINDOW_BYTES / averageTaskBytes) : 0;
        int delta = Math.max(-freeCredits, Math.min(withheldCredits, windowCredits - pulledCredits - freeCredits));
        withheldCredits -= delta;
        if (delta != 0) pool.addCredits(this, delta);
        if (!isReceiving || pulledCredits > maxCredits) pulls.forEach(OutstandingPull::recall);
    }

    private void returnExcessCredits() {
        long localCredits = (long) withheldCredits + freeCredits;
        long excessCredits = Math.min(localCredits, localCredits + pulledCredits - maxCredits);
        if (excessCredits <= 0) return;
        withheldCredits = (int) (localCredits - excessCredits);
        pool.addCredits(this, -freeCredits);
        var frame = stream.append(0);
        frame.setReturnedCredits(frame.getReturnedCredits() + (int) excessCredits);
    }

    /** Withdraws all credits. Hand-outs that are already being committed are still pushed. */
    public void stop() {
        isStopped = true;
        withheldCredits += freeCredits;
        pool.addCredits(this, -freeCredits);
        List.copyOf(pulls).forEach(OutstandingPull::withdraw);
    }

    public void unsubscribe() {
        stop();
        isStopAcknowledgmentDue = true;
        acknowledgeStopIfDue();
    }

    /** The stream has ended. The worker may not have received the last hand-outs, and may be connected elsewhere. */
    public void close() {
        stop();
        isStopAcknowledgmentDue = false;
        liveness.close();
        closeNoticeProbes();
        endedSessions.forEach(pools::removeSession);
        pools.removeSession(this);
        pool.affinity.removeSession(this);
        pools.registry.leavePool(this);
        pools.reportInterruption(this);
    }

    @Override
    Pull.Builder preparePull(int requestedCredits) {
        int credits = Math.min(requestedCredits, freeCredits);
        pool.addCredits(this, -credits);
        pulledCredits += credits;
        return Pull.newBuilder()
                .setCredits(credits)
                .setMaxBytes(WINDOW_BYTES)
                .setWorkerId(subscription.getWorkerId())
                .setLeaseMillis(subscription.getLeaseMillis());
    }

    @Override
    boolean allowsPrefetch() {
        return true;
    }

    @Override
    void onHandOut(HandOutReader handOut, long leaseStartNanos) {
        ByteString idempotencyKey = omitsIdempotencyKey
                ? ByteString.EMPTY
                : ByteString.copyFromUtf8(IdempotencyKeys.computeKey(handOut.parseTask()));
        long deadlineMillis =
                Math.floorDiv(leaseStartNanos + workerClockOffsetNanos, MILLISECOND) + handOut.leaseMillis;
        stream.pushTask(handOut, deadlineMillis, idempotencyKey);
        liveness.recordPush(leaseStartNanos, handOut.leaseMillis);
        int taskBytes = FrameWriter.SMALL_MESSAGE_BYTES + handOut.taskLength + idempotencyKey.size();
        averageTaskBytes += (taskBytes - averageTaskBytes) / TASKS_PER_AVERAGE;
        pulledCredits--;
        offerCredits();
    }

    @Override
    void onCreditsReturned(int credits, boolean isInDoubt) {
        if (isInDoubt) expectNotices();
        pulledCredits -= credits;
        grantCredits(credits);
    }

    @Override
    void onPullEnded() {
        acknowledgeStopIfDue();
        stream.sendGoAwayIfDue();
    }

    public boolean hasPulls() {
        return !pulls.isEmpty();
    }

    private void acknowledgeStopIfDue() {
        if (!isStopAcknowledgmentDue || !pulls.isEmpty()) return;
        if (mayHaveLostHandOut && !checkNoticesComplete()) {
            returnWithheldCredits();
            return;
        }
        isStopAcknowledgmentDue = false;
        stream.append(0).setUnsubscribed(true);
    }

    /** The worker's other streams need these slots, and {@code unsubscribed} can take as long as a shard's outage. */
    private void returnWithheldCredits() {
        if (withheldCredits == 0 || !subscription.hasRouting()) return;
        var frame = stream.append(0);
        frame.setReturnedCredits(frame.getReturnedCredits() + withheldCredits);
        withheldCredits = 0;
    }

    private boolean checkNoticesComplete() {
        if (noticeProbes == null) {
            List<QueueRoute> routes = pool.subscriptions.getRoutes();
            if (routes != null && routes.isEmpty()) return false;
            noticeProbes = new PollProbes(pools, pool, routes, 0);
            noticeProbes.awaitNotices(Stream.concat(Stream.of(this), endedSessions.stream())
                    .map(session -> session.id)
                    .toList());
        }
        return !noticeProbes.isPending();
    }

    private void expectNotices() {
        mayHaveLostHandOut = true;
        closeNoticeProbes();
    }

    private void closeNoticeProbes() {
        if (noticeProbes != null) noticeProbes.close();
        noticeProbes = null;
    }

    @Override
    void onLeaseNotice(SessionNotice notice) {
        stream.append(notice.getSerializedSize()).addLeaseNotices(notice.getNotice());
    }
}
