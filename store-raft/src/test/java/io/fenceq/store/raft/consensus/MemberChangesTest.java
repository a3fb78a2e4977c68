package io.fenceq.store.raft.consensus;

import static io.fenceq.store.raft.consensus.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class MemberChangesTest {
    @TempDir
    Path directory;

    @Test
    void movesTheLeadersReplicaUnderLoad() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            cluster.commitUntilLogIsTruncated();
            String leader = cluster.waitForLeader();
            List<String> followers = TestCluster.getOtherNames(leader);
            cluster.assignAddress("d");
            cluster.startReplica("d");
            try (BackgroundLoad load = new BackgroundLoad(cluster)) {
                changeMembers(cluster.getReplica(followers.get(0)), Set.of("d"), Set.of(leader));
                cluster.crashReplica(leader);
            }
            cluster.assertNothingLost();

            // One old replica and the new one are a majority now, also after a restart.
            cluster.crashReplica(followers.get(0));
            cluster.crashReplica("d");
            cluster.startReplica("d");
            cluster.assertNothingLost();
            assertEquals(
                    List.of(followers.get(0), followers.get(1), "d"),
                    cluster.getReplica("d").host.getMembers(0));
        }
    }

    @Test
    void growsAnIdleGroupToFiveThatRestoresAReplicaWhileAnotherIsDown() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            cluster.commitCommands(5, 100);
            cluster.assignAddress("d");
            cluster.assignAddress("e");
            cluster.startReplica("d");
            cluster.startReplica("e");
            changeMembers(cluster.getReplica("a"), Set.of("d", "e"), Set.of());
            cluster.assertNothingLost();

            cluster.crashReplica("a");
            cluster.crashReplica("b");
            cluster.assertNothingLost();
            Disk.deleteDirectory(cluster.getDataDirectory("b"));
            cluster.startReplica("b");
            cluster.assertNothingLost();
        }
    }

    @Test
    void refusesChangesThatLoseTheQuorumAndReplacesADeadReplica() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            cluster.crashReplica("c");
            cluster.commitCommands(5, 100);
            TestReplica replica = cluster.getReplica("a");
            waitUntilRefused("not a majority", replica, Set.of(), Set.of("a", "b", "c"));
            waitUntilRefused("single replica", replica, Set.of(), Set.of("b", "c"));
            waitUntilRefused("node d is not running", replica, Set.of("d"), Set.of("c"));
            waitUntilRefused("not a majority", replica, Set.of(), Set.of("b"));

            cluster.assignAddress("d");
            cluster.startReplica("d");
            changeMembers(replica, Set.of("d"), Set.of("c"));
            cluster.assertNothingLost();
            cluster.crashReplica("a");
            cluster.assertNothingLost();
        }
    }

    /** Retries while the group has no leader or has not yet heard from a new node. */
    private static void changeMembers(TestReplica replica, Set<String> addedNames, Set<String> removedNames) {
        waitUntil(
                "the change succeeds",
                () -> tryChange(replica, addedNames, removedNames).isEmpty());
    }

    private static void waitUntilRefused(
            String reason, TestReplica replica, Set<String> addedNames, Set<String> removedNames) {
        waitUntil(
                "the change is refused",
                () -> tryChange(replica, addedNames, removedNames).orElseThrow().contains(reason));
    }

    private static Optional<String> tryChange(TestReplica replica, Set<String> addedNames, Set<String> removedNames) {
        return replica.host
                .changeMembers(addedNames, removedNames)
                .handle((ignored, failure) -> Optional.ofNullable(failure).map(Throwable::getMessage))
                .join();
    }
}
