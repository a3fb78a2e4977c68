package io.fenceq.store.raft.consensus.election;

import io.fenceq.store.raft.consensus.AdaptiveTimeout;
import io.fenceq.store.raft.consensus.common.Ticks;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.Predicate;

/**
 * Makes failover fast without making elections frequent. It changes only the timing of elections, so it
 * cannot affect safety. Thread-safe.
 */
public final class ElectionPolicy {
    /** A leader that is connected but silent, as in a pause or on a busy machine, is replaced after at most this time. */
    public static final int SILENT_LEADER_TIMEOUT_MILLIS = 1_000;

    /** Replaces that timeout while the requests of all peers are punctual. */
    static final int SHORT_TIMEOUT_MILLIS = 450;

    public static final int HEARTBEAT_INTERVAL_MILLIS = 50;

    /**
     * A leader to which this replica cannot connect is replaced after this time. So is one that has long stopped
     * answering: a leader that can only send keeps up its heartbeats until it steps down.
     */
    private static final int DISCONNECTED_LEADER_TIMEOUT_MILLIS = 2 * HEARTBEAT_INTERVAL_MILLIS;

    private static final int BACKOFF_STEP_MILLIS = 1_000;
    private static final int MAX_BACKOFF_STEPS = 10;

    private static final long TIE_BREAK_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
    /** Tie-breaking pauses between windows, in case the preferred candidate cannot win. */
    private static final long TIE_BREAK_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(1_000);

    private final String nodeName;
    private final Predicate<String> isAlive;
    private final IntSupplier diskAllowanceMillis;
    private final Map<String, Long> requestMillisByPeer = new HashMap<>();
    private final AdaptiveTimeout silenceTimeout;

    private long lastRequestMillis;
    private boolean hasLeaderDisconnected;
    private String expectedLeader = "";
    private long lastElectionTerm;
    private int unresolvedElectionCount;
    private String preferredCandidate = "";
    private long preferredSinceNanos = System.nanoTime() - TIE_BREAK_PERIOD_NANOS;

    public ElectionPolicy(String nodeName, Predicate<String> isAlive, IntSupplier diskAllowanceMillis, long nowMillis) {
        this.diskAllowanceMillis = diskAllowanceMillis;
        this.nodeName = nodeName;
        this.isAlive = isAlive;
        lastRequestMillis = nowMillis;
        silenceTimeout =
                new AdaptiveTimeout(Ticks.TICK_MILLIS, SHORT_TIMEOUT_MILLIS, SILENT_LEADER_TIMEOUT_MILLIS, nowMillis);
    }

    /** Records a request of any kind. Each peer asks for this replica's status at every tick. */
    public synchronized void recordRequest(String peerName, long nowMillis) {
        Long previousMillis = requestMillisByPeer.put(peerName, nowMillis);
        if (previousMillis != null) silenceTimeout.recordGap(nowMillis - previousMillis, nowMillis);
        lastRequestMillis = nowMillis;
    }

    /** Records that a peer has closed the connection for its requests, as in a kill. Returns whether an election is due. */
    public synchronized boolean recordDisconnect(String peerName) {
        hasLeaderDisconnected |= peerName.equals(expectedLeader);
        return hasLeaderDisconnected;
    }

    /** Records that {@code name}, which can be this node, acts as leader. */
    public synchronized void recordLeader(String name) {
        expectedLeader = name;
        hasLeaderDisconnected = false;
        unresolvedElectionCount = 0;
    }

    public synchronized boolean isExpectedLeader(String name) {
        return expectedLeader.equals(name);
    }

    /** Records that {@code name}, which can be this node, asks for real votes. */
    public synchronized void recordCandidate(String name, long term) {
        expectedLeader = name;
        hasLeaderDisconnected = false;
        if (term > lastElectionTerm) {
            lastElectionTerm = term;
            unresolvedElectionCount++;
        }
    }

    /**
     * Returns the time to add to the timeouts after elections without a winner, and while this replica's disk is slow. An
     * election needs three fsyncs in a row, so on slow disks a fixed timeout would end every one of them.
     */
    public synchronized int getBackoffMillis() {
        return Math.min(Math.max(0, unresolvedElectionCount - 1), MAX_BACKOFF_STEPS) * BACKOFF_STEP_MILLIS
                + diskAllowanceMillis.getAsInt();
    }

    public synchronized int getTimeoutMillis(long nowMillis) {
        if (hasLeaderDisconnected) return 0;
        boolean isFollower = !expectedLeader.equals(nodeName);
        if (isFollower && !isAlive.test(expectedLeader)) return DISCONNECTED_LEADER_TIMEOUT_MILLIS;
        // If all peers are silent, this process is the likelier cause.
        return isFollower && unresolvedElectionCount == 0 && !silenceTimeout.isLate(nowMillis - lastRequestMillis)
                ? (int) silenceTimeout.getTimeoutMillis(nowMillis) + diskAllowanceMillis.getAsInt()
                : SILENT_LEADER_TIMEOUT_MILLIS + getBackoffMillis();
    }

    /**
     * Returns whether a pre-vote request of {@code candidate}, which can be this node, may pass. Followers detect a
     * killed leader at the same moment, and a split vote would cost another timeout. So a replica prefers one candidate
     * for a short window, and of two simultaneous candidates the one whose name sorts first proceeds.
     *
     * @param logComparison the sign of the candidate's last entry compared with this replica's
     */
    public synchronized boolean admitPreVote(String candidate, int logComparison, long nowNanos) {
        if (logComparison < 0) {
            return true; // The Raft library rejects it.
        }
        long elapsedNanos = nowNanos - preferredSinceNanos;
        if (elapsedNanos >= TIE_BREAK_PERIOD_NANOS
                || (preferredCandidate.equals(nodeName) && (logComparison > 0 || candidate.compareTo(nodeName) < 0))) {
            preferredCandidate = candidate;
            preferredSinceNanos = nowNanos;
            return true;
        }
        return elapsedNanos >= TIE_BREAK_NANOS || logComparison > 0 || candidate.equals(preferredCandidate);
    }
}
