package io.fenceq.store.raft.consensus.recovery;

import com.google.common.primitives.Longs;
import io.fenceq.store.raft.consensus.ConsensusProto.GenerationPair;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.consensus.common.Positions;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Compares files that look intact with what the peers know about this replica. Each method returns a description of the
 * evidence that the disk is outdated, or null. See journal/bugs/store-disks/block-level-rollback.md.
 */
final class OutdatedDiskDetector {
    private final int group;
    private final RecoveryStorage storage;
    private final Generations generations;
    private final PeerStatuses peers;
    private final long termAtStartup;

    /** Null if the replica has been suspect in this process. */
    private @Nullable Position progressAtStartup;

    OutdatedDiskDetector(int group, RecoveryStorage storage, Generations generations, PeerStatuses peers) {
        this.group = group;
        this.storage = storage;
        this.generations = generations;
        this.peers = peers;
        termAtStartup = getOwnTerm();
        progressAtStartup = storage.createStatus().getDurableProgress();
    }

    /** From now on, progress that a peer saw from an earlier process belongs to a lost disk. */
    void discardProgressAtStartup() {
        progressAtStartup = null;
    }

    boolean hasProgressAtStartup() {
        return progressAtStartup != null;
    }

    /** Progress up to {@code lostProgress} belongs to a disk from whose loss the replica has recovered. */
    @Nullable
    String findRollback(Position lostProgress) {
        if (progressAtStartup == null) return null;
        for (Map.Entry<String, GroupStatus> peer : peers.getStatuses().entrySet()) {
            Position witnessed = peer.getValue().getWitnessedProgress();
            if (Positions.isBefore(Positions.max(progressAtStartup, lostProgress), witnessed)) {
                return "the disk was rolled back to " + Positions.format(progressAtStartup) + ", but " + peer.getKey()
                        + " saw it at " + Positions.format(witnessed);
            }
        }
        return null;
    }

    /** Call it before {@link PeerStatuses#recordStatuses}. */
    @Nullable
    String findMissedRecovery(boolean isAdmitted) {
        // A process that took part in a recovery had answers from its peers before it, and may learn the new term late.
        // A peer that has saved a generation of this replica tells a lost disk from a surviving one without the term.
        boolean isFirstAnswerOfPeer = peers.getStatuses().entrySet().stream()
                .anyMatch(peer -> !peers.hasEverAnswered(peer.getKey())
                        && peer.getValue().getGenerations().getWitnessed() == 0);
        if (isAdmitted && !isFirstAnswerOfPeer) return null;
        // A Raft message can raise the term before the first status arrives.
        long ownTerm = peers.hasAnyAnswered() ? getOwnTerm() : termAtStartup;
        return predatesRecovery(ownTerm, storage.createStatus().getMembersList())
                ? "this directory predates a recovery of group " + group
                : null;
    }

    @Nullable
    String findLaterGeneration(String peerName, GenerationPair peerPair) {
        if (!generations.isDiskOutdated(peerName, peerPair)) return null;
        return "the disk was rolled back, or predates a recovery or a replacement: it has generation "
                + generations.getSavedPair(peerName).getOwn() + ", but " + peerName + " saw " + peerPair.getWitnessed();
    }

    /** Returns whether the group has continued after a loss without this disk, whose entries it may have replaced. */
    boolean predatesRecovery(long ownTerm, List<String> members) {
        return peers.streamIntactMembers(members)
                .anyMatch(status -> ownTerm < status.getRecoveryTerm()
                        && status.getRecoveryTerm() < status.getLastEntry().getTerm());
    }

    private long getOwnTerm() {
        GroupStatus.Builder own = storage.createStatus();
        return Longs.max(
                own.getDurableProgress().getTerm(),
                own.getLastEntry().getTerm(),
                own.getStateEntry().getTerm());
    }
}
