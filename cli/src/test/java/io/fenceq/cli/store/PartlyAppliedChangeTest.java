package io.fenceq.cli.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.fenceq.store.raft.consensus.CatchUpStatus;
import io.fenceq.store.raft.consensus.ChecksumReport;
import io.fenceq.store.raft.rpc.NodeStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Only the second group has replaced replica b by c. */
class PartlyAppliedChangeTest {
    private final NodeStatus status = new NodeStatus(
            "a", 1, false, new NodeStatus.DiskSpace(1, 2), List.of(createGroup("a", "b"), createGroup("a", "c")));

    @Test
    void listsTheGroupsOfAReplicaThatIsNotInAll() {
        assertEquals(
                List.of("a", "b (only in the groups [0])", "c (only in the groups [1])"),
                status.getReplicaNames().stream()
                        .map(name -> StoreReplicasCommand.describeReplica(status, name))
                        .toList());
    }

    @Test
    void verifiesEachGroupAgainstItsOwnMembers() throws IOException {
        assertEquals(
                "Group 1: [a, c] agree at index 9",
                StoreVerifyCommand.checkReport(status, 1, new ChecksumReport(9, Map.of("a", 5L, "c", 5L))));
        var failure = assertThrows(
                IOException.class,
                () -> StoreVerifyCommand.checkReport(status, 1, new ChecksumReport(9, Map.of("a", 5L))));
        assertEquals("only [a] of [a, c] returned a checksum for group 1", failure.getMessage());
    }

    private static NodeStatus.GroupStatus createGroup(String... replicaNames) {
        return new NodeStatus.GroupStatus(
                true, 3, "a", 9, true, new CatchUpStatus(true, 0, 0), List.of(replicaNames), null);
    }
}
