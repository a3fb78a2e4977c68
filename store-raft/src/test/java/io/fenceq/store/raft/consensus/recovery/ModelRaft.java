package io.fenceq.store.raft.consensus.recovery;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Sets;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.consensus.common.Positions;
import io.fenceq.store.raft.consensus.members.MemberChanges;
import io.fenceq.store.raft.consensus.recovery.ModelDisk.Entry;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Raft with joint consensus for one process, in place of the library. {@link Recovery} gates it as it gates {@code RaftNode}. */
final class ModelRaft implements MemberChanges.Leader {
    private static final int MAX_ENTRIES_PER_REQUEST = 20;
    private static final int MIN_ELECTION_TIMEOUT_TICKS = 3;

    private final RecoverySimulation simulation;
    private final RecoverySimulation.Node node;
    private final ModelDisk disk;
    private final Map<String, Integer> nextIndexByPeer = new HashMap<>();
    private final Map<String, Integer> matchIndexByPeer = new HashMap<>();
    private long leaderTerm = -1;
    private long resignedTerm = -1;
    private int commitIndex;
    private int silentTicks;
    private List<String> newMembers = List.of();
    private Consumer<@Nullable String> onChangeDone = failure -> {};

    ModelRaft(RecoverySimulation simulation, RecoverySimulation.Node node) {
        this.simulation = simulation;
        this.node = node;
        this.disk = node.disk;
    }

    boolean isLeader() {
        return leaderTerm == disk.votes.getTerm() && leaderTerm != resignedTerm;
    }

    int getCommitIndex() {
        return commitIndex;
    }

    void onTick() throws IOException {
        if (isLeader()) {
            advanceChange();
            if (!simulation.isIdle && simulation.random.nextInt(3) == 0) appendEmptyEntry();
            for (String peer : Sets.union(disk.getLastEntry().getAllMembers(), new TreeSet<>(newMembers))) {
                if (isLeader() && !peer.equals(node.name)) sendEntries(peer);
            }
        } else {
            finishChange("leadership was lost");
            if (++silentTicks > MIN_ELECTION_TIMEOUT_TICKS
                    && simulation.random.nextInt(4) == 0
                    && node.recovery.canCampaign(disk.getPosition(disk.getLastIndex()))
                    && disk.getLastEntry().getAllMembers().contains(node.name)) {
                requestVotes(disk.votes.getTerm() + 1, /* isPreVote= */ true);
            }
        }
    }

    private void requestVotes(long term, boolean isPreVote) throws IOException {
        if (!isPreVote) disk.votes.setTermAndVote(term, node.name);
        long ownTerm = disk.votes.getTerm();
        Position lastEntry = syncLog();
        Set<String> voters = new HashSet<>(Set.of(node.name));
        for (String peer : disk.getLastEntry().getAllMembers()) {
            if (peer.equals(node.name) || !node.recovery.canExchangeVotesWith(peer)) continue;
            callPeer(peer, raft -> raft.grantVote(node.name, term, lastEntry, isPreVote), isGranted -> {
                if (isGranted) voters.add(peer);
                if (ownTerm != disk.votes.getTerm()
                        || leaderTerm == ownTerm
                        || !disk.getLastEntry().hasQuorum(voters::contains)) return;
                if (isPreVote) {
                    requestVotes(term, /* isPreVote= */ false);
                } else {
                    leaderTerm = term;
                    nextIndexByPeer.clear();
                    matchIndexByPeer.clear();
                    simulation.recordLeader(node.name, term, disk.log);
                    appendEmptyEntry();
                }
            });
        }
    }

    private boolean grantVote(String candidate, long term, Position lastEntry, boolean isPreVote) throws IOException {
        if (!node.recovery.canExchangeVotesWith(candidate) || !node.recovery.canVoteFor(lastEntry)) return false;
        if (!isPreVote) observeTerm(term);
        if (term < disk.votes.getTerm() || Positions.isBefore(lastEntry, syncLog())) return false;
        if (isPreVote) return !isLeader() && silentTicks >= MIN_ELECTION_TIMEOUT_TICKS;
        if (!disk.votes.getVotedFor().isEmpty()) return false;
        disk.votes.setTermAndVote(term, candidate);
        return true;
    }

    private Position syncLog() {
        disk.durableIndex = disk.getLastIndex();
        return disk.getPosition(disk.durableIndex);
    }

    private void observeTerm(long term) throws IOException {
        if (term > disk.votes.getTerm()) disk.votes.setTermAndVote(term, "");
    }

    private void sendEntries(String peer) {
        long term = leaderTerm;
        int leaderCommitIndex = commitIndex;
        int previousIndex = nextIndexByPeer.getOrDefault(peer, disk.getLastIndex()) - 1;
        Position previous = disk.getPosition(previousIndex);
        int endIndex = Math.min(disk.getLastIndex(), previousIndex + MAX_ENTRIES_PER_REQUEST);
        List<Entry> entries = List.copyOf(disk.log.subList(previousIndex + 1, endIndex + 1));
        node.recovery.recordSentEntry(disk.getPosition(endIndex));
        callPeer(peer, raft -> raft.acceptEntries(term, previous, entries, leaderCommitIndex), isAccepted -> {
            if (!isLeader() || leaderTerm != term) return;
            nextIndexByPeer.put(
                    peer, 1 + (isAccepted ? endIndex : Math.max(0, previousIndex - MAX_ENTRIES_PER_REQUEST)));
            if (isAccepted) matchIndexByPeer.merge(peer, endIndex, Math::max);
            advanceCommitIndex();
        });
    }

    private boolean acceptEntries(long term, Position previous, List<Entry> entries, int leaderCommitIndex)
            throws IOException {
        observeTerm(term);
        if (term < disk.votes.getTerm()) return false;
        silentTicks = 0;
        int index = (int) previous.getIndex();
        if (index > disk.getLastIndex() || !disk.getPosition(index).equals(previous)) return false;
        for (Entry entry : entries) {
            index++;
            if (index <= disk.getLastIndex() && disk.log.get(index).term() != entry.term())
                disk.truncateAfter(index - 1);
            if (index > disk.getLastIndex()) disk.log.add(entry);
        }
        syncLog();
        commitThrough(Math.min(leaderCommitIndex, index));
        return true;
    }

    private void advanceCommitIndex() {
        for (int index = commitIndex + 1; index <= disk.getLastIndex(); index++) {
            int entryIndex = index;
            Predicate<String> hasEntry = name ->
                    entryIndex <= (name.equals(node.name) ? disk.durableIndex : matchIndexByPeer.getOrDefault(name, 0));
            if (disk.log.get(index).term() == leaderTerm && disk.log.get(index).hasQuorum(hasEntry))
                commitThrough(index);
        }
    }

    private void commitThrough(int index) {
        while (commitIndex < index) {
            commitIndex++;
            if (commitIndex > disk.stateEntry.getIndex()) {
                disk.stateEntry = disk.getPosition(commitIndex);
                disk.storedIndex = Math.min(commitIndex, disk.durableIndex);
            }
            assertFalse(
                    Positions.areInConflict(disk.stateEntry, disk.getPosition(commitIndex)),
                    "the state has another history");
            simulation.recordCommit(commitIndex, disk.log.get(commitIndex), disk.votes.getTerm());
        }
    }

    private boolean isConfigurationCommitted() {
        Entry last = disk.getLastEntry();
        Entry committed = disk.log.get(commitIndex);
        return committed.term() == leaderTerm
                && committed.members().equals(last.members())
                && committed.oldMembers().equals(last.oldMembers());
    }

    private void advanceChange() {
        if (!isConfigurationCommitted()) return;
        Entry last = disk.getLastEntry();
        if (!last.oldMembers().isEmpty()) {
            appendEntry(last.members(), List.of());
        } else if (newMembers.isEmpty() || newMembers.equals(last.members())) {
            finishChange(null);
            if (!last.members().contains(node.name)) resignedTerm = leaderTerm;
        } else if (newMembers.stream()
                .allMatch(name -> last.members().contains(name)
                        || matchIndexByPeer.getOrDefault(name, Integer.MIN_VALUE)
                                >= commitIndex - MAX_ENTRIES_PER_REQUEST)) {
            appendEntry(newMembers, last.members());
        }
    }

    private void finishChange(@Nullable String failure) {
        if (newMembers.isEmpty()) return;
        newMembers = List.of();
        onChangeDone.accept(failure);
    }

    /** The leader's fsync runs in parallel with the followers'. */
    private void appendEntry(List<String> members, List<String> oldMembers) {
        Entry entry = new Entry(leaderTerm, simulation.random.nextLong(), members, oldMembers);
        disk.log.add(entry);
        node.runLater(
                simulation.random.nextInt(400),
                () -> disk.durableIndex = Math.max(disk.durableIndex, disk.log.lastIndexOf(entry)));
    }

    @Override
    public void appendEmptyEntry() {
        if (isLeader())
            appendEntry(disk.getLastEntry().members(), disk.getLastEntry().oldMembers());
    }

    @Override
    public List<String> getMembers() {
        return disk.getLastEntry().members();
    }

    @Override
    public void changeMembers(Set<String> members, Consumer<@Nullable String> callback) {
        if (!isConfigurationCommitted() || !disk.getLastEntry().oldMembers().isEmpty()) {
            callback.accept("busy");
            return;
        }
        assertTrue(
                2 * getMembers().stream().filter(members::contains).count()
                        > getMembers().size(),
                "a step keeps a majority of " + getMembers() + ": " + members);
        newMembers = List.copyOf(members);
        onChangeDone = callback;
    }

    private interface Handler {
        boolean handleRequest(ModelRaft receiver) throws IOException;
    }

    private interface Callback {
        void onResponse(boolean isSuccess) throws IOException;
    }

    private void callPeer(String peer, Handler handler, Callback callback) {
        node.exchangeMessages(
                peer,
                receiver -> {
                    if (receiver.raft == null) return () -> {};
                    boolean isSuccess = handler.handleRequest(receiver.raft);
                    long term = receiver.disk.votes.getTerm();
                    return () -> {
                        observeTerm(term);
                        callback.onResponse(isSuccess);
                    };
                },
                () -> {});
    }
}
