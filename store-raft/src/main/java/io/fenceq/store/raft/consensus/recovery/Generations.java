package io.fenceq.store.raft.consensus.recovery;

import io.fenceq.store.raft.consensus.ConsensusProto.GenerationPair;
import io.fenceq.store.raft.consensus.ConsensusProto.GenerationRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Counters that let a peer prove, also after its own restart, that this replica's disk is outdated.
 *
 * <p>The replica keeps one generation per peer, and reports a value only after saving it. The peer saves that value and
 * reports it back. A higher value than the replica's own can therefore only come from a later state of the disk, or from
 * its replacement. A generation advances only after a comparison with that peer, so restarts cannot hide a rollback.
 *
 * <p>A deterministic state machine for one thread. See journal/bugs/store-disks/block-level-rollback.md.
 */
public final class Generations {
    /** Exceeds the advances of a lost disk that no answering peer has saved. */
    private static final long REPLACEMENT_INCREMENT = 1_000_000;

    /** A wrong clock must not make a generation overflow. */
    private static final long MAX_CLOCK_GENERATION = Long.MAX_VALUE / 2;

    public interface Writer {
        /** Calls {@code onSaved} on the caller's thread once {@code record} is durable. */
        void writeRecord(GenerationRecord record, Runnable onSaved);
    }

    private final Writer writer;
    private final GenerationRecord.Builder pendingRecord;
    /** The highest generation of this replica that each peer has reported as saved. */
    private final Map<String, Long> acknowledgedGenerationByPeer = new HashMap<>();

    private final Set<String> advancedPeers = new HashSet<>();
    private GenerationRecord savedRecord;
    private boolean isSaving;
    private boolean hasSupersededEarlierDisks;

    public Generations(GenerationRecord savedRecord, Writer writer) {
        this.savedRecord = savedRecord;
        this.pendingRecord = savedRecord.toBuilder();
        this.writer = writer;
    }

    /** Returns the saved values, for a message to {@code peerName}. */
    public GenerationPair getSavedPair(String peerName) {
        GenerationPair pair = savedRecord.getPairsByPeerOrDefault(peerName, GenerationPair.getDefaultInstance());
        return pair.toBuilder()
                .setOwn(Math.max(pair.getOwn(), savedRecord.getMinGeneration()))
                .build();
    }

    boolean isDiskOutdated(String peerName, GenerationPair peerPair) {
        return peerPair.getWitnessed() > getSavedPair(peerName).getOwn();
    }

    /** Saves the peer's generation. If {@code canAdvance}, it also advances this replica's, once per interval. */
    void recordPeerPair(String peerName, GenerationPair peerPair, boolean canAdvance) {
        acknowledgedGenerationByPeer.merge(peerName, peerPair.getWitnessed(), Math::max);
        GenerationPair.Builder pair = getPendingPair(peerName).toBuilder();
        pair.setWitnessed(Math.max(pair.getWitnessed(), peerPair.getOwn()));
        if (canAdvance && advancedPeers.add(peerName)) {
            pair.setOwn(Math.max(getPendingGeneration(peerName), peerPair.getWitnessed()) + 1);
        }
        pendingRecord.putPairsByPeer(peerName, pair.build());
        savePendingRecord();
    }

    /** Lets each generation advance once more. */
    void startInterval() {
        advancedPeers.clear();
    }

    /**
     * Raises all generations above those of this replica's earlier disks, once per process. {@code wallClockMillis} covers
     * the peers that have not answered, because a generation advances far less often than once per millisecond.
     */
    void supersedeEarlierDisks(long wallClockMillis) {
        if (hasSupersededEarlierDisks) return;
        hasSupersededEarlierDisks = true;
        raiseMinGeneration(wallClockMillis);
    }

    /** Like {@link #supersedeEarlierDisks}, but takes effect at each call. */
    void raiseMinGeneration(long wallClockMillis) {
        long maxGeneration =
                acknowledgedGenerationByPeer.values().stream().reduce(pendingRecord.getMinGeneration(), Math::max);
        // In nanoseconds, the clock also overtakes the increments of the calls that a rollback has lost.
        long clockGeneration = Math.min(TimeUnit.MILLISECONDS.toNanos(wallClockMillis), MAX_CLOCK_GENERATION);
        pendingRecord.setMinGeneration(Math.max(clockGeneration, maxGeneration + REPLACEMENT_INCREMENT));
        savePendingRecord();
    }

    boolean isMinGenerationSaved() {
        return savedRecord.getMinGeneration() == pendingRecord.getMinGeneration();
    }

    /** Returns whether the peer has yet to save this replica's latest. */
    boolean isAcknowledgmentPending(String peerName) {
        return acknowledgedGenerationByPeer.getOrDefault(peerName, 0L) < getPendingGeneration(peerName);
    }

    private GenerationPair getPendingPair(String peerName) {
        return pendingRecord.getPairsByPeerOrDefault(peerName, GenerationPair.getDefaultInstance());
    }

    private long getPendingGeneration(String peerName) {
        return Math.max(getPendingPair(peerName).getOwn(), pendingRecord.getMinGeneration());
    }

    private void savePendingRecord() {
        GenerationRecord record = pendingRecord.build();
        if (isSaving || record.equals(savedRecord)) return;
        isSaving = true;
        writer.writeRecord(record, () -> {
            savedRecord = record;
            isSaving = false;
            savePendingRecord();
        });
    }
}
