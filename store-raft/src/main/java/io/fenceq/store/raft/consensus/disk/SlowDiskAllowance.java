package io.fenceq.store.raft.consensus.disk;

/**
 * The time that a replica adds to its timeouts while its disk is slow. A replica sends nothing while it saves a vote or
 * creates a segment, so timeouts that are shorter than a few such writes would depose every leader. Each replica writes
 * its generations once per second, which keeps the measurement current. Thread-safe. See journal/bugs/raft/elections-on-slow-disks.md.
 */
public final class SlowDiskAllowance {
    /** The fixed timeouts leave room for an election with faster writes. */
    private static final long MIN_SLOW_WRITE_MILLIS = 250;

    /** A voter saves its term and then its vote, and the new leader's first entry needs a segment and its manifest. */
    private static final int WRITE_COUNT = 5;

    private static final int MAX_ALLOWANCE_MILLIS = 60_000;

    private long lastWriteMillis;
    private volatile int allowanceMillis;

    /** A single slow write has no effect, so one stall does not delay a failover. */
    synchronized void recordWrite(long durationMillis) {
        long writeMillis = Math.min(lastWriteMillis, durationMillis);
        lastWriteMillis = durationMillis;
        allowanceMillis = writeMillis < MIN_SLOW_WRITE_MILLIS
                ? 0
                : (int) Math.min(WRITE_COUNT * writeMillis, MAX_ALLOWANCE_MILLIS);
    }

    public int getMillis() {
        return allowanceMillis;
    }
}
