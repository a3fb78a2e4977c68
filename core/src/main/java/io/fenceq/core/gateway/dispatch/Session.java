package io.fenceq.core.gateway.dispatch;

import io.fenceq.core.proto.Pull;
import io.fenceq.core.proto.SessionNotice;
import java.util.LinkedHashSet;
import java.util.Set;

/** A consumer at its gateway: a worker's stream or one poll. Its credits are free here, or part of a pull. */
public abstract class Session {
    public final long id;
    public final WorkerPool pool;
    final Set<OutstandingPull> pulls = new LinkedHashSet<>(4);

    /** Changed through {@link WorkerPool#addCredits}. */
    int freeCredits;

    /** Maintained by {@link ConnectionAffinity}. */
    long lastPullNumber;

    Session(long id, WorkerPool pool) {
        this.id = id;
        this.pool = pool;
    }

    /** Takes credits for a pull, about {@code requestedCredits} of them, and fills in the pull. */
    abstract Pull.Builder preparePull(int requestedCredits);

    /** Returns whether its credits may wait at an owner for tasks without a deadline. */
    abstract boolean allowsPrefetch();

    /** Returns whether this is a poll that has no task yet, and whose wait has not ended. */
    boolean isWaitingPoll() {
        return false;
    }

    /** Returns whether this is a poll that returns nothing unless it gets a ready task now. */
    boolean isPollWithoutWait() {
        return false;
    }

    /** {@code leaseStartNanos} is a broker time at or before the start of the lease. */
    abstract void onHandOut(HandOutReader handOut, long leaseStartNanos);

    /** If {@code isInDoubt}, leases may exist that this session will learn of only from a notice. */
    abstract void onCreditsReturned(int credits, boolean isInDoubt);

    /** Called after the last credit of a pull was answered. */
    abstract void onPullEnded();

    abstract void onLeaseNotice(SessionNotice notice);
}
