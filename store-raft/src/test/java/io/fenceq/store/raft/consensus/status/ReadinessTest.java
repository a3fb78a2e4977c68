package io.fenceq.store.raft.consensus.status;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus;
import io.fenceq.store.raft.consensus.ConsensusProto.GroupStatus.Condition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadinessTest {
    private static final List<String> NAMES = List.of("a", "b", "c", "d", "e");

    @ParameterizedTest
    @CsvSource({"1,1,true", "2,2,true", "2,1,false", "3,3,true", "3,2,false", "4,3,false", "5,4,true", "5,3,false"})
    void isReadyOnlyIfAnyOneMemberMayStop(int memberCount, int servingCount, boolean isReady) {
        Map<String, GroupStatus> statusByPeer = new HashMap<>();
        for (String name : NAMES.subList(1, servingCount))
            statusByPeer.put(name, createStatus(memberCount).build());

        String condition = Readiness.findUnmetCondition(
                "a", createStatus(memberCount).setIsLeader(true).build(), statusByPeer);

        assertEquals(isReady, condition.isEmpty(), condition);
    }

    @Test
    void namesTheUnmetCondition() {
        assertEquals("", findUnmetCondition(createStatus(3), createStatus(3).setIsLeader(true)));
        assertUnmet("has not caught up", createStatus(3).setIsCaughtUp(false), createStatus(3));
        assertUnmet("has not caught up", createStatus(3).setCondition(Condition.SUSPECT), createStatus(3));
        assertUnmet("not a member", createStatus(3).setMembers(0, "d"), createStatus(3));
        assertUnmet("change of the members", createStatus(3).addOldMembers("d"), createStatus(3));
        assertUnmet("members [b]", createStatus(3), createStatus(3).setIsCaughtUp(false));
        assertUnmet("members [b]", createStatus(3), createStatus(3).setCondition(Condition.SUSPECT));
        assertUnmet("members [b]", createStatus(3), createStatus(4));
        assertUnmet("no leader", createStatus(3), createStatus(3));
    }

    private static void assertUnmet(String expectedText, GroupStatus.Builder own, GroupStatus.Builder peer) {
        String condition = findUnmetCondition(own, peer);
        assertTrue(condition.contains(expectedText), condition);
    }

    private static String findUnmetCondition(GroupStatus.Builder own, GroupStatus.Builder peer) {
        return Readiness.findUnmetCondition(
                "a", own.build(), Map.of("b", peer.build(), "c", createStatus(3).build()));
    }

    private static GroupStatus.Builder createStatus(int memberCount) {
        return GroupStatus.newBuilder()
                .setCondition(Condition.INTACT)
                .setIsCaughtUp(true)
                .addAllMembers(NAMES.subList(0, memberCount));
    }
}
