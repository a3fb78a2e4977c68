package io.fenceq.store.raft.consensus.recovery;

import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus.Condition;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.consensus.ConsensusProto.VoteRecord;
import io.fenceq.store.raft.consensus.common.Positions;
import java.io.IOException;
import java.util.function.UnaryOperator;

/** A replica's term and vote, and whether it is intact. Each change is durable before it is visible. Thread-safe. */
public final class VoteState {
    public interface Writer {
        void writeRecord(VoteRecord record) throws IOException;
    }

    private final String nodeName;
    private final Writer writer;
    private volatile VoteRecord vote;

    public VoteState(String nodeName, VoteRecord savedVote, Writer writer) {
        this.nodeName = nodeName;
        this.vote = savedVote;
        this.writer = writer;
    }

    public VoteRecord getRecord() {
        return vote;
    }

    public long getTerm() {
        return vote.getTerm();
    }

    /** Returns the empty string if the replica has not voted in this term. */
    public String getVotedFor() {
        return vote.getVotedFor();
    }

    public void setTermAndVote(long term, String candidateName) throws IOException {
        if (candidateName.equals(nodeName) && !isIntact()) {
            throw new IOException("a suspect replica must not vote for itself: term=" + term);
        }
        updateVote(builder -> builder.setTerm(term).setVotedFor(candidateName));
    }

    public boolean isIntact() {
        return vote.getIsIntact();
    }

    /** Returns whether the replica is suspect only because its directory is a copy of an intact one. */
    public boolean isCopy() {
        return vote.getIsCopy();
    }

    void markAsIntact() throws IOException {
        updateVote(builder -> builder.setIsIntact(true).clearIsCopy());
    }

    /** Also records that the replica has lost entries, so that an empty log does not look like a new group. */
    public void markAsSuspect() throws IOException {
        updateVote(builder ->
                builder.setIsIntact(false).clearIsCopy().clearSurveyedTerm().setKnowsOfEntries(true));
    }

    public void setCheckpointIndex(long index) throws IOException {
        if (index != vote.getCheckpointIndex())
            updateVote(builder -> builder.setCheckpointIndex(index).setHasRestoredCheckpoint(true));
    }

    void raiseRecoveryTerm(long term) throws IOException {
        if (term > vote.getRecoveryTerm()) updateVote(builder -> builder.setRecoveryTerm(term));
    }

    /** Records that the group continues after a loss from the current term, with this replica's files. */
    void recordRecovery() throws IOException {
        updateVote(builder -> builder.setRecoveryTerm(Math.max(builder.getRecoveryTerm(), builder.getTerm()))
                .setSurveyedTerm(builder.getTerm()));
    }

    /** Returns the term of the latest {@link #recordRecovery}, or 0 if the files have been copied or rolled back since. */
    long getSurveyedTerm() {
        return vote.getSurveyedTerm();
    }

    Position getLostProgress() {
        return vote.getLostProgress();
    }

    void raiseLostProgress(Position progress) throws IOException {
        if (Positions.isBefore(getLostProgress(), progress)) updateVote(builder -> builder.setLostProgress(progress));
    }

    public void recordThatEntriesExist() throws IOException {
        updateVote(builder -> builder.setKnowsOfEntries(true));
    }

    /** Makes the replica suspect. A copy of a replica that was not intact holds no more than its original. */
    public void markAsCopy() throws IOException {
        updateVote(builder -> builder.setIsCopy(builder.getIsIntact() || builder.getIsCopy())
                .setIsIntact(false)
                .clearSurveyedTerm());
    }

    /** Raises the term to {@code term}, and rules out a vote in it, which the replica may have cast and forgotten. */
    void abstainThroughTerm(long term) throws IOException {
        updateVote(builder -> builder.setTerm(Math.max(term, builder.getTerm())).setVotedFor(nodeName));
    }

    /**
     * Returns the current term, with the last index if that entry is of this term and 0 otherwise. Raft never removes an
     * entry within its own term, so this value decreases only if the disk loses fsynced data.
     */
    public Position getDurableProgress(Position lastEntry) {
        long term = getTerm();
        return lastEntry.getTerm() == term ? lastEntry : Positions.of(term, 0);
    }

    public GroupStatus.Builder createStatus(Position lastEntry) {
        return GroupStatus.newBuilder()
                .setCondition(isIntact() ? Condition.INTACT : Condition.SUSPECT)
                .setRecoveryTerm(vote.getRecoveryTerm())
                .setKnowsOfEntries(vote.getKnowsOfEntries() || lastEntry.getIndex() > 0)
                .setDurableProgress(getDurableProgress(lastEntry))
                .setLastEntry(lastEntry);
    }

    private synchronized void updateVote(UnaryOperator<VoteRecord.Builder> change) throws IOException {
        VoteRecord newVote = change.apply(vote.toBuilder()).build();
        writer.writeRecord(newVote);
        vote = newVote;
    }
}
