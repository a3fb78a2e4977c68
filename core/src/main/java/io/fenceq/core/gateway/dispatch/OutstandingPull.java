package io.fenceq.core.gateway.dispatch;

import io.fenceq.core.proto.Recall;

/** Credits of one session that are at an owner. */
final class OutstandingPull {
    final long id;
    final Session session;
    final WorkerPool.OwnerCredits owner;
    final long sentNanos;
    int credits;
    long receivedBytes;
    /** Whether the pull counts against its pool's limit for slow store groups. */
    boolean isForSlowTasks;

    private boolean isRecalled;
    private boolean isWithdrawn;

    OutstandingPull(long id, Session session, WorkerPool.OwnerCredits owner, int credits, long sentNanos) {
        this.id = id;
        this.session = session;
        this.owner = owner;
        this.credits = credits;
        this.sentNanos = sentNanos;
    }

    boolean isRecalled() {
        return isRecalled;
    }

    /** Asks the owner to return the unused credits. A lease that it has begun to prepare still starts. */
    void recall() {
        if (!isRecalled) sendRecall();
    }

    /** Asks the owner to start no further lease. */
    void withdraw() {
        if (isWithdrawn) return;
        isWithdrawn = true;
        sendRecall();
    }

    private void sendRecall() {
        if (!isRecalled) session.pool.recordRecall(this);
        isRecalled = true;
        owner.link.append().addRecalls(Recall.newBuilder().setPullId(id).setIsSessionEnded(isWithdrawn));
    }
}
