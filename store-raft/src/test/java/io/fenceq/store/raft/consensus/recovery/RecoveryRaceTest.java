package io.fenceq.store.raft.consensus.recovery;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.Message;
import io.fenceq.store.raft.consensus.ConsensusProto.GenerationPair;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus.Condition;
import io.fenceq.store.raft.consensus.ConsensusProto.StatusRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.StatusResponse;
import io.fenceq.store.raft.consensus.common.Positions;
import io.fenceq.store.raft.consensus.status.PeerLinks;
import io.fenceq.store.raft.consensus.status.StatusPoller;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Races that random faults rarely produce. Replica a has lost its disk, and each test scripts its peers' answers. */
final class RecoveryRaceTest implements PeerLinks {
    private final Map<String, Consumer<Message>> callbacksByPeer = new HashMap<>();
    private final ModelDisk disk = new ModelDisk("a");
    private Generations generations = createGenerations();
    private StatusPoller poller = createPoller();
    private Recovery recovery = createRecovery();
    private List<String> members = List.of("a", "b", "c");
    private boolean isAdmitted;

    @Test
    void theSecondRoundFindsAnEntryThatMovedDuringTheFirst() throws IOException {
        answerPoll(createStatus(10), "b", "c");
        answerPoll(createStatus(10), "b", "c"); // This answer of b is to a request of the first round.
        assertEquals(RecoveryState.SECOND_SURVEY, recovery.getState());
        answerPoll(createStatus(11), "b");
        assertAwaitsFencing();
        answerPoll(createStatus(10), "c");
        assertAwaitsFencing();
        answerPoll(createStatus(11), "b");
        assertTrue(isAdmitted);
        assertFalse(recovery.canVoteFor(Positions.of(4, 10)));
        assertTrue(recovery.canVoteFor(Positions.of(4, 11)));
    }

    @Test
    void neverVotesAgainInATermOfItsLostDisk() throws IOException {
        answerPoll(createStatus(10), "b", "c", "b", "c", "b");
        completeFencing(createStatus(10), "b", "c");
        assertEquals(4, disk.votes.getTerm());
        assertEquals("a", disk.votes.getVotedFor());
    }

    @Test
    void exchangesVotesWithAPeerOnlyAfterItsStatus() throws IOException {
        startWithoutPeers(3);
        assertFalse(recovery.canExchangeVotesWith("b"));

        answerPoll(createStatus(10), "b");
        assertTrue(recovery.canExchangeVotesWith("b") && recovery.canVoteFor(Positions.of(4, 10)));
        assertFalse(recovery.canExchangeVotesWith("c"));
    }

    @Test
    void votesForAPeerToWhichItCannotConnect() throws IOException {
        startWithoutPeers(3);

        recovery.evaluateRequest("b", StatusRequest.getDefaultInstance());

        assertTrue(recovery.canExchangeVotesWith("b") && recovery.canVoteFor(Positions.of(4, 10)));
    }

    @Test
    void waitsAfterARecoveryUntilEveryMemberHasSavedItsGeneration() throws IOException {
        GroupStatus.Builder status =
                createStatus(10).setRecoveryTerm(3).setGenerations(GenerationPair.getDefaultInstance());
        for (int tick = 0; tick < 100; tick++) {
            recovery.onTick(/* hasCluster= */ true);
            answerPoll(status, "b", "c");
        }
        status.getGenerationsBuilder()
                .setWitnessed(generations.getSavedPair("b").getOwn());
        answerPoll(status, "b");
        assertFalse(isAdmitted);

        answerPoll(status, "c");
        assertTrue(isAdmitted);
    }

    @Test
    void detectsARecoveryAfterARaftMessageHasRaisedItsTerm() throws IOException {
        startWithoutPeers(1);
        disk.votes.setTermAndVote(4, "");
        IOException error = assertThrows(
                IOException.class, () -> answerPoll(createStatus(10).setRecoveryTerm(3), "b"));
        assertTrue(error.getMessage().contains("predates a recovery"));
        assertFalse(recovery.isIntact());
    }

    @Test
    void omitsTheEntriesOfARemovedLeaderOnlyInARoundAfterItHasSteppedDown() throws IOException {
        members = List.of("a", "b", "c");
        GroupStatus.Builder removed = createStatus(11);
        GroupStatus.Builder joint = createStatus(10).addAllOldMembers(List.of("a", "b", "c", "d"));
        members = List.of("a", "b", "c", "d");
        for (int round = 0; round < 6; round++) {
            answerPoll(joint, "b", "c");
            answerPoll(removed, "d");
        }
        assertTrue(isAdmitted);
        answerPoll(removed.setIsFollower(true), "d", "d", "d");
        assertFalse(recovery.canVoteFor(Positions.of(4, 10)));

        answerPoll(joint, "b", "c", "b", "c");
        assertTrue(recovery.canVoteFor(Positions.of(4, 10)));
        assertFalse(recovery.canVoteFor(Positions.of(4, 9)));
    }

    @Test
    void aLeaderReportsAnEntryThatItHasSentButNotStored() {
        recovery.recordSentEntry(Positions.of(4, 11));
        assertEquals(Positions.of(4, 11), recovery.createOwnStatus().getLastEntry());
    }

    @Test
    void waitsForTheLeaderAndSkipsATermWhileOneOfFiveIsSilent() throws IOException {
        members = List.of("a", "b", "c", "d", "e");
        answerPoll(createStatus(10), "b", "c", "d", "b", "c", "d");
        assertEquals(RecoveryState.FIRST_SURVEY, recovery.getState());
        answerPoll(createStatus(10).setIsLeader(true), "d", "d", "d");
        answerPoll(createStatus(10), "b", "c", "b", "c");
        assertAwaitsFencing();
        answerPoll(createStatus(10), "b", "c");
        answerPoll(createStatus(10).setIsLeader(true), "d");
        assertTrue(isAdmitted);
        assertEquals(5, disk.votes.getTerm());
    }

    @Test
    void aWitnessOfTheLostDiskDoesNotStopTheRecoveredReplica() throws IOException {
        GroupStatus.Builder witness = createStatus(1).setWitnessedProgress(Positions.of(4, 2));
        answerPoll(witness, "b", "c", "b", "c", "b");
        completeFencing(witness, "b", "c");
        disk.log.add(new ModelDisk.Entry(4, 0, members, List.of()));
        disk.durableIndex = 1;
        answerPoll(witness, "b");
        assertTrue(recovery.isIntact());

        restartReplica();
        answerPoll(witness, "b", "c");
        assertTrue(recovery.isIntact());
    }

    @Test
    void continuesFromCopiesOfAllReplicasOnlyAfterAnOperatorAcceptsIt() throws IOException {
        disk.votes.markAsIntact();
        disk.votes.markAsCopy();
        GroupStatus.Builder copy = createStatus(10).setCondition(Condition.SUSPECT);
        recovery.acceptMajorityLoss(); // An acceptance before the survey has no effect.
        answerPoll(copy, "b", "c", "b", "c", "b", "c");
        assertEquals(RecoveryState.AWAITING_OPERATOR, recovery.getState());
        assertEquals(members, recovery.getMembers());

        recovery.acceptMajorityLoss();
        answerPoll(copy, "b");
        assertEquals(RecoveryState.SECOND_SURVEY, recovery.getState());
        answerPoll(copy, "c", "b", "c");
        completeFencing(copy, "b", "c");
        assertEquals(RecoveryState.CATCHING_UP, recovery.getState());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSurveyedCopyNeedsNoOperatorAfterARestartAndKeepsItsLogUnlessItIsCopiedAgain(boolean isCopiedAgain)
            throws IOException {
        disk.log.add(new ModelDisk.Entry(1, 0, members, List.of()));
        disk.durableIndex = 1;
        disk.votes.markAsIntact();
        disk.votes.markAsCopy();
        GroupStatus.Builder copy = createStatus(10).setCondition(Condition.SUSPECT);
        answerPoll(copy, "b", "c");
        recovery.acceptMajorityLoss();
        answerPoll(copy, "b", "c", "b", "c");
        completeFencing(copy, "b", "c");
        assertEquals(1, disk.durableIndex);

        if (isCopiedAgain) disk.votes.markAsCopy();
        restartReplica();
        GroupStatus.Builder recovered = createStatus(11)
                .setRecoveryTerm(4)
                .setLastEntry(Positions.of(5, 11))
                .setDurableProgress(Positions.of(5, 11));
        answerPoll(recovered, "b", "c", "b", "c", "b");
        completeFencing(recovered, "b", "c");
        assertEquals(isCopiedAgain ? 0 : 1, disk.durableIndex);
    }

    @Test
    void aSurveyedCopyThatRestartsWaitsOnlyUntilBothPeersHaveRecovered() throws IOException {
        disk.votes.markAsIntact();
        disk.votes.markAsCopy();
        GroupStatus.Builder copy = createStatus(10).setCondition(Condition.SUSPECT);
        answerPoll(copy, "b", "c");
        recovery.acceptMajorityLoss();
        answerPoll(copy, "b", "c", "b", "c");
        completeFencing(copy, "b", "c");

        restartReplica();
        GroupStatus.Builder recovered = createStatus(10).setRecoveryTerm(4);
        for (int round = 0; round < 4; round++) {
            answerPoll(copy, "b");
            answerPoll(recovered, "c");
        }
        assertEquals(RecoveryState.AWAITING_OPERATOR, recovery.getState());
        answerPoll(recovered, "b", "c", "b", "c", "b", "c");
        assertTrue(isAdmitted, recovery.getState()::toString);
    }

    private void assertAwaitsFencing() {
        assertEquals(RecoveryState.FENCING, recovery.getState());
        assertFalse(isAdmitted);
    }

    /** Requires that the surveys have ended, and that the replica is admitted once the peers have saved its generation. */
    private void completeFencing(GroupStatus.Builder status, String... peerNames) throws IOException {
        assertAwaitsFencing();
        answerPoll(status, peerNames);
        assertTrue(isAdmitted);
    }

    private void restartReplica() {
        isAdmitted = false;
        callbacksByPeer.clear();
        generations = createGenerations();
        poller = createPoller();
        recovery = createRecovery();
    }

    private Generations createGenerations() {
        return new Generations(disk.generations, (record, onSaved) -> {
            disk.generations = record;
            onSaved.run();
        });
    }

    private StatusPoller createPoller() {
        return new StatusPoller(this, peer -> StatusRequest.getDefaultInstance(), () -> {});
    }

    private void startWithoutPeers(long term) throws IOException {
        disk.votes.markAsIntact();
        disk.votes.setTermAndVote(term, "");
        recovery = createRecovery();
        while (!isAdmitted) {
            recovery.onTick(/* hasCluster= */ true);
            recovery.evaluateStatuses();
        }
    }

    private Recovery createRecovery() {
        return new Recovery(0, "a", disk, generations, poller, () -> 0, () -> isAdmitted = true);
    }

    private GroupStatus.Builder createStatus(long lastIndex) {
        return GroupStatus.newBuilder()
                .setCondition(Condition.INTACT)
                .addAllMembers(members)
                .setLastEntry(Positions.of(4, lastIndex))
                .setDurableProgress(Positions.of(4, lastIndex));
    }

    /** Unless {@code status} has generations, a peer has saved the generation that a suspect replica had before the answer. */
    private void answerPoll(GroupStatus.Builder status, String... peerNames) throws IOException {
        for (String name : peerNames) {
            poller.pollPeers();
            StatusResponse.Builder response = StatusResponse.newBuilder().setGroup(status);
            if (!status.hasGenerations() && !recovery.isIntact()) {
                response.getGroupBuilder()
                        .getGenerationsBuilder()
                        .setWitnessed(generations.getSavedPair(name).getOwn());
            }
            callbacksByPeer.remove(name).accept(response.build());
            recovery.evaluateStatuses();
        }
    }

    @Override
    public Collection<String> getPeerNames() {
        return members.subList(1, members.size());
    }

    @Override
    public void sendRequest(String peerName, Message request, Consumer<Message> callback) {
        callbacksByPeer.put(peerName, callback);
    }

    @Override
    public boolean isUnreachable(String peerName) {
        return false;
    }

    @Override
    public boolean isResponsive(String peerName) {
        return true;
    }

    @Override
    public void recordStatus(String peerName, StatusResponse status) {}

    @Override
    public Map<String, String> getZones() {
        return Map.of();
    }
}
