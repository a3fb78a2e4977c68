package io.fenceq.core.gateway;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.core.common.FrameWriter;
import io.fenceq.core.proto.HandOut;
import io.fenceq.core.proto.Pull;
import io.fenceq.core.proto.SessionNotice;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Subscription;
import java.util.List;

/** A worker's subscription on one stream. */
final class StreamSession extends Session {
    private static final int MAX_CREDITS = 1 << 20;

    final ClientStream stream;

    private final WorkerPools pools;
    private final Subscription subscription;
    // The worker's clock is at least this far ahead of the broker's, since its timestamps arrive late.
    private long workerClockOffsetNanos;
    private boolean isStopped;
    private boolean isStopAcknowledgmentDue;

    StreamSession(WorkerPools pools, ClientStream stream, Subscription subscription) {
        super(subscription.getSessionId(), pools.joinPool(subscription.getQueuesList()));
        this.pools = pools;
        this.stream = stream;
        this.subscription = subscription;
        pools.addSession(this);
        if (subscription.getResumed()) pools.reportInterruption(id, true);
    }

    void observeWorkerTime(long workerTimeMillis) {
        workerClockOffsetNanos = workerTimeMillis * MILLISECOND - pools.context.getNanos();
    }

    void grantCredits(long credits) {
        if (!isStopped) pool.addCredits(this, (int) Math.min(credits, MAX_CREDITS - freeCredits));
    }

    /** Withdraws all credits. Hand-outs that are already being committed are still pushed. */
    void stop() {
        isStopped = true;
        pool.addCredits(this, -freeCredits);
        List.copyOf(pulls).forEach(OutstandingPull::withdraw);
    }

    void unsubscribe() {
        stop();
        isStopAcknowledgmentDue = true;
        onPullEnded();
    }

    /** The stream has ended. The worker may not have received the last hand-outs, and may be connected elsewhere. */
    void close() {
        stop();
        pools.removeSession(this);
        pools.leavePool(pool);
        pools.reportInterruption(id, false);
    }

    @Override
    Pull.Builder preparePull(int requestedCredits) {
        int credits = Math.min(requestedCredits, freeCredits);
        pool.addCredits(this, -credits);
        return Pull.newBuilder()
                .setCredits(credits)
                .setWorkerId(subscription.getWorkerId())
                .setLeaseMillis(subscription.getLeaseMillis());
    }

    @Override
    boolean canStand() {
        return true;
    }

    @Override
    void onHandOut(HandOut handOut, long leaseStartNanos) {
        LeasedTask task = handOut.getTask();
        long deadlineMillis =
                Math.floorDiv(leaseStartNanos + workerClockOffsetNanos, MILLISECOND) + task.getLeaseMillis();
        stream.append(FrameWriter.SMALL_MESSAGE_BYTES + task.getSerializedSize())
                .addTasks(task.toBuilder().setWorkerDeadlineMillis(deadlineMillis));
    }

    @Override
    void onCreditsReturned(int credits, boolean isInDoubt) {
        grantCredits(credits);
    }

    @Override
    void onPullEnded() {
        if (!isStopAcknowledgmentDue || !pulls.isEmpty()) return;
        isStopAcknowledgmentDue = false;
        stream.append(0).setUnsubscribed(true);
    }

    @Override
    void onLeaseNotice(SessionNotice notice) {
        stream.append(notice.getSerializedSize()).addLeaseNotices(notice.getNotice());
    }
}
