package io.fenceq.store.raft.consensus.library;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Limits the rate at which a leader sends committed entries to one follower, so that a catch-up leaves the CPUs, links and disks
 * of the other replicas to their load. Requests keep their order. See journal/gentle-return.md.
 *
 * <p>A deterministic state machine.
 */
final class CatchUpPacer {
    static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    /** The follower gets this many bytes for each byte by which the log grows. */
    static final double LOG_RATE_FACTOR = 1.5;
    /** The groups of a node share this rate, which applies while their logs grow slowly. */
    static final long MIN_BYTES_PER_SECOND_AND_NODE = 96_000_000;
    /** A group that commits nothing for this long is idle, or needs this follower for its majority. */
    static final long COMMIT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final int MAX_CREDIT_BYTES = 4 << 20;

    private record Request(int byteCount, Runnable sendAction) {}

    private final double minBytesPerNanosecond;
    private final Queue<Request> requests = new ArrayDeque<>();
    private double creditBytes = MAX_CREDIT_BYTES;
    private long pollNanos;
    private long polledLogBytes;
    private long committedIndex;
    private long commitNanos;

    CatchUpPacer(int groupCount, long nowNanos) {
        minBytesPerNanosecond = MIN_BYTES_PER_SECOND_AND_NODE / 1e9 / groupCount;
        pollNanos = nowNanos;
        commitNanos = nowNanos;
    }

    void recordCommittedIndex(long index, long nowNanos) {
        if (index != committedIndex) commitNanos = nowNanos;
        committedIndex = index;
    }

    /** {@code lastIndex} is that of the request's last entry. A commit may wait for an uncommitted one, so that releases all requests. */
    void addRequest(long lastIndex, int byteCount, Runnable sendAction) {
        requests.add(new Request(byteCount, sendAction));
        if (lastIndex > committedIndex) sendAllRequests();
    }

    /** Returns whether requests remain. {@code logBytes} counts all bytes that the leader has appended. */
    boolean sendDueRequests(long logBytes, long nowNanos) {
        double earnedBytes = Math.max(
                minBytesPerNanosecond * (double) (nowNanos - pollNanos),
                LOG_RATE_FACTOR * (double) (logBytes - polledLogBytes));
        // Only unused credit is limited, so that a late poll loses none.
        creditBytes =
                creditBytes > 0 ? Math.min(MAX_CREDIT_BYTES, creditBytes + earnedBytes) : creditBytes + earnedBytes;
        pollNanos = nowNanos;
        polledLogBytes = logBytes;
        if (nowNanos - commitNanos >= COMMIT_TIMEOUT_NANOS) sendAllRequests();
        while (creditBytes > 0 && !requests.isEmpty()) {
            creditBytes -= requests.element().byteCount();
            requests.remove().sendAction().run();
        }
        return !requests.isEmpty();
    }

    private void sendAllRequests() {
        while (!requests.isEmpty()) requests.remove().sendAction().run();
    }
}
