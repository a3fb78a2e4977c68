package io.fenceq.store.raft.consensus.recovery;

import com.google.common.collect.Sets;
import io.fenceq.store.raft.consensus.ConsensusProto.GenerationRecord;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus.Condition;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.consensus.ConsensusProto.VoteRecord;
import io.fenceq.store.raft.consensus.common.Positions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The files of a replica in {@link RecoverySimulation}. */
final class ModelDisk implements RecoveryStorage {
    /** Every entry repeats the configuration. {@code oldMembers} is empty except during a change. */
    record Entry(long term, long value, List<String> members, List<String> oldMembers) {
        boolean hasQuorum(Predicate<String> isCounted) {
            return Stream.of(members, oldMembers)
                    .allMatch(names -> names.isEmpty()
                            || 2 * names.stream().filter(isCounted).count() > names.size());
        }

        Set<String> getAllMembers() {
            return new TreeSet<>(Sets.union(Set.copyOf(members), Set.copyOf(oldMembers)));
        }
    }

    static final Entry INITIAL_CONFIGURATION = new Entry(0, 0, List.of("a", "b", "c"), List.of());

    /** Starts with {@link #INITIAL_CONFIGURATION} at index 0. */
    final List<Entry> log = new ArrayList<>(List.of(INITIAL_CONFIGURATION));

    VoteState votes;
    GenerationRecord generations = GenerationRecord.getDefaultInstance();
    int durableIndex;
    boolean isDamaged;
    /** The entry through which the state is flushed. */
    Position stateEntry = Positions.ZERO;
    /** See {@code StatePosition}. */
    int storedIndex;
    /** The value of {@link #stateEntry} when the running process started. */
    private Position initialStateEntry = Positions.ZERO;

    /** As in {@code NodeIdentity}, an empty node gets the cluster from a peer that has it. */
    boolean hasCluster;

    private final String name;
    private VoteRecord savedVote = VoteRecord.getDefaultInstance();

    ModelDisk(String name) {
        this.name = name;
        openVotes(savedVote);
    }

    private void openVotes(VoteRecord vote) {
        savedVote = vote;
        votes = new VoteState(name, vote, record -> savedVote = record);
    }

    ModelDisk createCopy() throws IOException {
        ModelDisk copy = createBlockSnapshot();
        copy.votes.markAsCopy();
        return copy;
    }

    ModelDisk createBlockSnapshot() {
        ModelDisk copy = new ModelDisk(name);
        copy.log.addAll(log.subList(1, durableIndex + 1));
        copy.durableIndex = durableIndex;
        copy.isDamaged = isDamaged;
        copy.stateEntry = stateEntry;
        copy.storedIndex = storedIndex;
        copy.hasCluster = hasCluster;
        copy.generations = generations;
        copy.openVotes(savedVote);
        return copy;
    }

    /** Checks the state as {@code GroupStorage} does at a start. */
    void openFiles() throws IOException {
        initialStateEntry = stateEntry;
        if (storedIndex > durableIndex) votes.markAsSuspect();
    }

    int getLastIndex() {
        return log.size() - 1;
    }

    Entry getLastEntry() {
        return log.get(getLastIndex());
    }

    Position getPosition(int index) {
        return Positions.of(log.get(index).term(), index);
    }

    void truncateAfter(int index) {
        log.subList(index + 1, log.size()).clear();
        durableIndex = Math.min(durableIndex, index);
    }

    boolean isIntact() {
        return !isDamaged && votes.isIntact();
    }

    @Override
    public @Nullable VoteState findVotes() {
        return isDamaged ? null : votes;
    }

    @Override
    public GroupStatus.Builder createStatus() {
        if (isDamaged)
            return GroupStatus.newBuilder().setCondition(Condition.DAMAGED).setStateEntry(initialStateEntry);
        Entry entry = log.get(durableIndex);
        return votes.createStatus(getPosition(durableIndex))
                .setStateEntry(initialStateEntry)
                .addAllMembers(entry.members())
                .addAllOldMembers(entry.oldMembers());
    }

    @Override
    public void discardFiles() {
        isDamaged = false;
        truncateAfter(0);
        openVotes(VoteRecord.getDefaultInstance());
    }

    @Override
    public void discardState() {
        storedIndex = 0;
        stateEntry = Positions.ZERO;
        initialStateEntry = stateEntry;
    }
}
