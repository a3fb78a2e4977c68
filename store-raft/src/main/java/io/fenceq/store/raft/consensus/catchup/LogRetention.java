package io.fenceq.store.raft.consensus.catchup;

import static com.google.common.base.Preconditions.checkState;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.google.common.collect.Maps;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus;
import io.fenceq.store.raft.consensus.ConsensusProto.HoldLogRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.LogHold;
import io.fenceq.store.raft.consensus.ConsensusProto.LogHoldRecord;
import io.fenceq.store.raft.consensus.common.Ticks;
import io.fenceq.store.stream.ShardStream;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides when a replica takes a snapshot, which truncates its log through the snapshot before it.
 *
 * <p>Every replica, because any can become the leader, keeps the log that another still needs, until the log after that
 * position reaches a limit. The limit is a base, plus what a replica that copies a checkpoint asks for in its {@link
 * LogHold}. Only a long silence ends that extra, so a slow or restarted replica keeps its progress. A reader
 * of the shard stream holds the log up to the base, until it has been silent for as long.
 */
public final class LogRetention {
    /** Takes a snapshot at the applied index. */
    public interface SnapshotTaker {
        void takeSnapshot(Runnable onDone);
    }

    /** After this silence, a replica's checkpoint and extra log are freed, also if little is written. */
    static final int PEER_TIMEOUT_TICKS = 600_000 / Ticks.TICK_MILLIS;

    /** Further readers get no hold. */
    private static final int MAX_READER_COUNT = 4096;

    private record ReaderHold(LogHold hold, long expiryTick) {}

    private final LogView log;
    private final CatchUpLimits limits;
    private final SnapshotTaker snapshotTaker;
    private final Map<String, LogHold> holdsByPeer = new HashMap<>();
    private final Map<String, Integer> silentTicksByPeer = new HashMap<>();
    private final Map<Long, ReaderHold> holdsByReaderId = new HashMap<>();
    private long tickCount;

    /** Entries through this index are gone, or will be when the running snapshot ends. */
    private long truncatedIndex;

    private long startedSnapshotIndex;
    private boolean isSnapshotRunning;

    LogRetention(LogView log, CatchUpLimits limits, SnapshotTaker snapshotTaker) {
        this.log = log;
        this.limits = limits;
        this.snapshotTaker = snapshotTaker;
    }

    boolean isSnapshotRunning() {
        return isSnapshotRunning;
    }

    /** Returns a lower bound of the snapshot index after the running snapshot, if any. */
    long getNextSnapshotIndex() {
        return Math.max(startedSnapshotIndex, log.getSnapshotIndex());
    }

    /** Returns the holds that must outlast a restart. */
    LogHoldRecord createHoldRecord() {
        return LogHoldRecord.newBuilder()
                .putAllHoldsByPeer(Maps.filterValues(holdsByPeer, hold -> hold.getExtraBytes() > 0))
                .putAllIndexesByReaderId(Maps.transformValues(
                        holdsByReaderId, reader -> reader.hold().getIndex()))
                .build();
    }

    void restoreHolds(LogHoldRecord saved) {
        holdsByPeer.putAll(saved.getHoldsByPeerMap());
        // The reader may have advanced, and the log may have been truncated, since the record was saved.
        saved.getIndexesByReaderIdMap()
                .forEach((readerId, index) -> holdLogForReader(readerId, Math.max(index, log.getFirstIndex())));
    }

    boolean hasBackupHold() {
        return holdsByReaderId.keySet().stream().anyMatch(ShardStream::isBackupReader);
    }

    /** Until a member has answered, it may need the whole log. */
    void recordMember(String peerName) {
        holdsByPeer.computeIfAbsent(
                peerName,
                name -> LogHold.newBuilder().setIndex(log.getFirstIndex()).build());
    }

    /** Call it at every tick. */
    void recordStatuses(Map<String, GroupStatus> statusByPeer) {
        tickCount++;
        holdsByReaderId.values().removeIf(reader -> reader.expiryTick() <= tickCount);
        statusByPeer.forEach(this::recordStatus);
        holdsByPeer.replaceAll((name, hold) -> silentTicksByPeer.merge(name, 1, Integer::sum) == PEER_TIMEOUT_TICKS
                ? hold.toBuilder().clearExtraBytes().build()
                : hold);
    }

    private void recordStatus(String peerName, GroupStatus status) {
        silentTicksByPeer.remove(peerName);
        if (status.hasLogHold()) {
            recordHold(peerName, status.getLogHold());
            return;
        }
        LogHold.Builder hold = getHold(peerName).toBuilder();
        long lastIndex = status.getLastEntry().getIndex();
        if (continuesFrom(lastIndex)) hold.setIndex(lastIndex);
        if (status.getIsCaughtUp()) hold.clearExtraBytes();
        holdsByPeer.put(peerName, hold.build());
    }

    /** Returns false if the log does not continue from the requested entry. */
    boolean holdLog(String peerName, HoldLogRequest request) {
        long index = request.getHold().getIndex();
        SnapshotMeta snapshot = log.getSnapshot();
        long term = index == snapshot.getLastIncludedIndex() ? snapshot.getLastIncludedTerm() : log.getEntryTerm(index);
        if (!continuesFrom(index) || term != request.getTerm()) return false;
        recordHold(peerName, request.getHold());
        return true;
    }

    void holdLogForReader(long readerId, long index) {
        if (index == ShardStream.END_OF_LOG) {
            holdsByReaderId.remove(readerId);
            return;
        }
        if (holdsByReaderId.size() == MAX_READER_COUNT && !holdsByReaderId.containsKey(readerId)) return;
        holdsByReaderId.put(
                readerId, new ReaderHold(LogHold.newBuilder().setIndex(index).build(), tickCount + PEER_TIMEOUT_TICKS));
    }

    /** Returns the extra of the peer's hold if it starts at {@code index}, and otherwise 0. */
    long getExtraBytes(String peerName, long index) {
        return getHold(peerName).getIndex() == index ? getHold(peerName).getExtraBytes() : 0;
    }

    private void recordHold(String peerName, LogHold hold) {
        LogHold previous = getHold(peerName);
        // A status can be older than a request, so an expired hold never replaces a valid one.
        if (!continuesFrom(hold.getIndex()) && continuesFrom(previous.getIndex())) return;
        if (hold.getIsReplaying()) {
            // From the end of its copy, the replica may fall behind by the base limit once more.
            long backlogBytes = previous.getIsReplaying() ? 0 : log.countBytesAfter(hold.getIndex());
            holdsByPeer.put(
                    peerName,
                    hold.toBuilder()
                            .setExtraBytes(Math.max(previous.getExtraBytes(), backlogBytes))
                            .build());
        } else if (hold.getIndex() != previous.getIndex() || hold.getExtraBytes() > previous.getExtraBytes()) {
            // Likewise, the limit for one index only grows.
            holdsByPeer.put(peerName, hold);
        }
    }

    private LogHold getHold(String peerName) {
        return holdsByPeer.getOrDefault(peerName, LogHold.getDefaultInstance());
    }

    /** Sending the entries after {@code index} also needs the term at {@code index}. */
    private boolean continuesFrom(long index) {
        long firstNeededIndex = Math.max(index, 1);
        return firstNeededIndex > truncatedIndex
                && (firstNeededIndex >= log.getFirstIndex() || index == log.getSnapshotIndex());
    }

    void startSnapshotIfDue(long appliedIndex) {
        if (!isSnapshotRunning
                && appliedIndex > log.getSnapshotIndex()
                && isSnapshotDue()
                && holdsByPeer.values().stream().noneMatch(this::preventsSnapshot)
                && holdsByReaderId.values().stream().map(ReaderHold::hold).noneMatch(this::preventsSnapshot)) {
            startSnapshot(appliedIndex);
        }
    }

    /** The log of an ended hold needs a second snapshot, which must not wait for writes that a full disk refuses. */
    private boolean isSnapshotDue() {
        return log.countBytesAfter(log.getSnapshotIndex()) >= limits.snapshotIntervalBytes()
                || log.countBytesAfter(truncatedIndex) >= limits.baseHoldBytes();
    }

    private boolean preventsSnapshot(LogHold hold) {
        return hold.getIndex() <= log.getSnapshotIndex()
                && continuesFrom(hold.getIndex())
                && log.countBytesAfter(hold.getIndex()) < limits.baseHoldBytes() + hold.getExtraBytes();
    }

    /** Ignores the holds. */
    void startSnapshot(long appliedIndex) {
        checkState(!isSnapshotRunning, "a snapshot is already running: appliedIndex=%s", appliedIndex);
        isSnapshotRunning = true;
        truncatedIndex = log.getSnapshotIndex();
        startedSnapshotIndex = appliedIndex;
        snapshotTaker.takeSnapshot(() -> isSnapshotRunning = false);
    }
}
