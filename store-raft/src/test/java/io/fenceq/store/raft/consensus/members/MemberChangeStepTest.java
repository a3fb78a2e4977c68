package io.fenceq.store.raft.consensus.members;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.protobuf.Message;
import io.fenceq.store.raft.consensus.ConsensusProto.ChangeMembersRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus;
import io.fenceq.store.raft.consensus.ConsensusProto.StatusRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.StatusResponse;
import io.fenceq.store.raft.consensus.status.PeerLinks;
import io.fenceq.store.raft.consensus.status.StatusPoller;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Replica b leads, c is down, and d replaces a. */
final class MemberChangeStepTest implements PeerLinks, MemberChanges.Leader {
    private Set<String> members = Set.of("a", "b", "c");
    private Set<String> caughtUpNames = Set.of();

    @Test
    void keepsALaggingReplicaThatTheMajorityNeeds() {
        var poller = new StatusPoller(this, name -> StatusRequest.getDefaultInstance(), () -> {});
        var changes = new MemberChanges(0, "b", this, this, poller);
        poller.pollPeers();
        var unused = changes.changeMembers(ChangeMembersRequest.newBuilder()
                .addAddedNames("d")
                .addRemovedNames("a")
                .build());
        assertEquals(Set.of("a", "b", "c"), members);

        caughtUpNames = Set.of("a");
        poller.pollPeers();
        changes.onTick(true);
        assertEquals(Set.of("a", "b", "c", "d"), members);
    }

    @Override
    public List<String> getMembers() {
        return List.copyOf(members);
    }

    @Override
    public void changeMembers(Set<String> newMembers, Consumer<String> callback) {
        members = Set.copyOf(newMembers);
        callback.accept(null);
    }

    @Override
    public void appendEmptyEntry() {}

    @Override
    public Collection<String> getPeerNames() {
        return List.of("a", "c", "d");
    }

    @Override
    public void sendRequest(String peerName, Message request, Consumer<Message> callback) {
        if (isUnreachable(peerName)) return;
        callback.accept(StatusResponse.newBuilder()
                .setGroup(GroupStatus.newBuilder().setIsCaughtUp(caughtUpNames.contains(peerName)))
                .build());
    }

    @Override
    public boolean isUnreachable(String peerName) {
        return peerName.equals("c");
    }

    @Override
    public boolean isResponsive(String peerName) {
        return !isUnreachable(peerName);
    }

    @Override
    public void recordStatus(String peerName, StatusResponse status) {}

    @Override
    public Map<String, String> getZones() {
        return Map.of("a", "", "b", "", "c", "", "d", "");
    }
}
