package io.fenceq.core.ratelimit;

/** A permit of one limit that a partition has taken for its next lease. */
interface HeldPermit {
    /** Returns the time before which the lease must start. */
    long getDeadlineNanos();

    /** Returns whether the permit ends with the start of its lease, which its shard then counts, and not with the commit. */
    boolean endsAtLeaseStart();

    /** Call once for each time that the permit was taken. */
    void endPermit(boolean isUsed);
}
