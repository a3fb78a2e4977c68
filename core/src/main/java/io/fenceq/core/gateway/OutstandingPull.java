package io.fenceq.core.gateway;

/** Credits of one session that are at an owner. */
final class OutstandingPull {
    final long id;
    final Session session;
    final WorkerPool.Supply supply;
    final long sentNanos;
    int credits;
    boolean isRecalled;

    OutstandingPull(long id, Session session, WorkerPool.Supply supply, int credits, long sentNanos) {
        this.id = id;
        this.session = session;
        this.supply = supply;
        this.credits = credits;
        this.sentNanos = sentNanos;
    }

    /** Asks the owner to return the unused credits. */
    void recall() {
        if (isRecalled) return;
        isRecalled = true;
        supply.recallablePulls.remove(this);
        supply.link.append().addRecalledPullIds(id);
    }
}
