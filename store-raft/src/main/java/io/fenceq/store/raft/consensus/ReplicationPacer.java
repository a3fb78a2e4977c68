package io.fenceq.store.raft.consensus;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.protobuf.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Sends each entry at once only to the primary followers: the fastest ones, which form a majority with the leader. The
 * others get entries in batches, and so need one wake-up and one fsync for several. If the leader's disk or a primary
 * follower is late, every follower gets every entry at once.
 *
 * <p>It only delays requests, as a network may, so it cannot affect safety. It runs on the event loop. See
 * journal/commit-path.md.
 */
final class ReplicationPacer {
    static final long BATCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    /** An entry is late after twice the average time of an acknowledgment, plus this. */
    static final long LATENESS_MARGIN_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

    /** Half of the requests that the library keeps in flight. */
    private static final int MAX_DEFERRED_REQUESTS = 16;

    private static final int MAX_DEFERRED_BYTES = 256 << 10;
    private static final int MAX_TRACKED_ENTRIES = 1_024;
    private static final int AVERAGE_SAMPLE_COUNT = 32;

    /** The clock and the timer, which tests replace. */
    interface Timer {
        long getNanos();

        void scheduleTask(Runnable task, long delayNanos);
    }

    private record Request(AppendEntriesRequest message, Consumer<Message> callback) {}

    private record SentEntry(long index, long sentNanos) {}

    private final Timer timer;
    private final RaftRpcAdapter.RequestSender sender;
    private final LongSupplier ownDurableIndex;
    private final Map<String, Follower> followersByName = new HashMap<>();

    /** The members other than this replica. The first {@link #getPrimaryCount} of them are the primary followers. */
    private final List<Follower> rankedMembers = new ArrayList<>();

    /** The entries that the leader's disk or a primary follower still lacks, the oldest first. */
    private final Queue<SentEntry> pendingEntries = new ArrayDeque<>();

    private long term;
    private long lastSentIndex;
    private long averageResponseNanos;
    private boolean isTimerRunning;

    ReplicationPacer(Timer timer, RaftRpcAdapter.RequestSender sender, LongSupplier ownDurableIndex) {
        this.timer = timer;
        this.sender = sender;
        this.ownDurableIndex = ownDurableIndex;
    }

    /** A follower that is not in {@code otherMemberNames} gets every entry at once. */
    void setMembers(List<String> otherMemberNames) {
        rankedMembers.removeIf(follower -> !otherMemberNames.contains(follower.name));
        for (String name : otherMemberNames) {
            if (!rankedMembers.contains(getFollower(name))) rankedMembers.add(getFollower(name));
        }
    }

    void sendRequest(String followerName, AppendEntriesRequest message, Consumer<Message> callback) {
        long nowNanos = timer.getNanos();
        if (message.getTerm() > term) startTerm(message.getTerm());
        Follower follower = getFollower(followerName);
        follower.deferredRequests.add(new Request(message, callback));
        follower.deferredBytes += message.getData().size();
        if (message.getEntriesCount() > 0
                && getLastIndex(message) > lastSentIndex
                && pendingEntries.size() < MAX_TRACKED_ENTRIES) {
            lastSentIndex = getLastIndex(message);
            pendingEntries.add(new SentEntry(lastSentIndex, nowNanos));
        }
        long remainingNanos = getNanosUntilLate(nowNanos);
        if (message.getEntriesCount() == 0
                || rankedMembers.indexOf(follower) < getPrimaryCount()
                || remainingNanos <= 0
                || nowNanos - follower.lastSendNanos >= BATCH_INTERVAL_NANOS
                || follower.deferredRequests.size() >= MAX_DEFERRED_REQUESTS
                || follower.deferredBytes >= MAX_DEFERRED_BYTES) {
            sendDeferredRequests(follower, nowNanos);
        } else {
            startTimer(remainingNanos);
        }
    }

    private void startTerm(long newTerm) {
        term = newTerm;
        lastSentIndex = 0;
        pendingEntries.clear();
        followersByName.values().forEach(follower -> follower.acknowledgedIndex = 0);
    }

    private Follower getFollower(String name) {
        return followersByName.computeIfAbsent(name, key -> new Follower(key, timer.getNanos() - BATCH_INTERVAL_NANOS));
    }

    private int getPrimaryCount() {
        return (rankedMembers.size() + 1) / 2;
    }

    private static long getLastIndex(AppendEntriesRequest message) {
        return message.getPrevLogIndex() + message.getEntriesCount();
    }

    /** Returns the time until the oldest pending entry is late, or that of a new entry if none is pending. */
    private long getNanosUntilLate(long nowNanos) {
        long storedIndex = ownDurableIndex.getAsLong();
        for (int rank = 0; rank < getPrimaryCount(); rank++)
            storedIndex = Math.min(storedIndex, rankedMembers.get(rank).acknowledgedIndex);
        while (!pendingEntries.isEmpty() && pendingEntries.element().index() <= storedIndex) pendingEntries.remove();
        long ageNanos = pendingEntries.isEmpty()
                ? 0
                : nowNanos - pendingEntries.element().sentNanos();
        return 2 * averageResponseNanos + LATENESS_MARGIN_NANOS - ageNanos;
    }

    private void startTimer(long delayNanos) {
        if (!isTimerRunning) {
            isTimerRunning = true;
            timer.scheduleTask(this::onTimer, delayNanos);
        }
    }

    private void onTimer() {
        isTimerRunning = false;
        long nowNanos = timer.getNanos();
        long remainingNanos = getNanosUntilLate(nowNanos);
        for (Follower follower : followersByName.values()) {
            if (follower.deferredRequests.isEmpty()) continue;
            // In a busy group a new entry ends the batch, so that the follower competes for it with the primary ones.
            if (remainingNanos <= 0 || nowNanos - follower.lastSendNanos >= 2 * BATCH_INTERVAL_NANOS) {
                sendDeferredRequests(follower, nowNanos);
            } else {
                startTimer(remainingNanos);
            }
        }
    }

    private void sendDeferredRequests(Follower follower, long nowNanos) {
        while (!follower.deferredRequests.isEmpty()) {
            Request request = follower.deferredRequests.remove();
            if (request.message().getEntriesCount() > 0) follower.lastSendNanos = nowNanos;
            sender.sendRequest(follower.name, request.message(), response -> {
                if (response instanceof AppendEntriesResponse result && result.getSuccess())
                    recordAcknowledgment(follower, request.message(), nowNanos);
                request.callback().accept(response);
            });
        }
        follower.deferredBytes = 0;
    }

    /** A follower that completes an entry's majority becomes a primary one. */
    private void recordAcknowledgment(Follower follower, AppendEntriesRequest message, long sentNanos) {
        if (message.getEntriesCount() == 0 || message.getTerm() != term) return;
        long index = getLastIndex(message);
        int earlierCount = 0;
        for (Follower member : rankedMembers) earlierCount += member.acknowledgedIndex >= index ? 1 : 0;
        follower.acknowledgedIndex = Math.max(follower.acknowledgedIndex, index);
        if (earlierCount < getPrimaryCount() && rankedMembers.remove(follower)) {
            rankedMembers.add(0, follower);
            long nowNanos = timer.getNanos();
            // One stall must not make the following entries wait longer for the other followers.
            long sampleNanos = Math.min(nowNanos - sentNanos, 2 * averageResponseNanos + LATENESS_MARGIN_NANOS);
            averageResponseNanos += (sampleNanos - averageResponseNanos) / AVERAGE_SAMPLE_COUNT;
            sendDeferredRequests(follower, nowNanos);
        }
    }

    private static final class Follower {
        final String name;
        final Queue<Request> deferredRequests = new ArrayDeque<>();
        int deferredBytes;
        long lastSendNanos;
        long acknowledgedIndex;

        Follower(String name, long lastSendNanos) {
            this.name = name;
            this.lastSendNanos = lastSendNanos;
        }
    }
}
