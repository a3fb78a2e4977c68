package io.fenceq.store.raft.consensus.host;

import static io.fenceq.store.raft.consensus.host.TestCluster.assertNever;
import static io.fenceq.store.raft.consensus.host.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.collect.Sets;
import io.fenceq.store.raft.consensus.ConsensusProto.NodeRecord;
import io.fenceq.store.raft.consensus.disk.Disk;
import io.fenceq.store.raft.consensus.log.TestFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @Test
    void findsAddedReplicasThatNoOptionsListAfterAllRestart() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            cluster.limitPeers("c", TestCluster.NAMES);
            for (String name : List.of("d", "e")) {
                cluster.assignAddress(name);
                cluster.limitPeers(name, List.of("a"));
                cluster.startReplica(name);
            }
            changeMembers(cluster.getReplica("c"), Set.of("d", "e"), Set.of("a", "b"));
            cluster.crashReplica("a");
            cluster.crashReplica("b");
            cluster.assertNothingLost();
            // Each replica saves the addresses at its next tick.
            for (String name : List.of("d", "e")) {
                waitUntil(
                        name + " has saved the addresses",
                        () -> readLearnedNames(cluster, name)
                                .containsAll(Sets.difference(Set.of("c", "d", "e"), Set.of(name))));
            }
            List.of("c", "d", "e").forEach(cluster::crashReplica);
            cluster.startReplica("d");
            cluster.startReplica("e");
            cluster.assertNothingLost();
        }
    }

    @Test
    void refusesAMajorityInOneZoneUnlessThePlacementImproves() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            cluster.zoneByName.putAll(Map.of("a", "east", "b", "east", "c", "east", "d", "west", "e", "north"));
            for (String name : TestCluster.NAMES) {
                cluster.stopReplica(name);
                cluster.startReplica(name);
            }
            for (String name : List.of("d", "e")) {
                cluster.assignAddress(name);
                cluster.startReplica(name);
            }
            TestReplica replica = cluster.getReplica("a");
            changeMembers(replica, Set.of("d"), Set.of("b"));
            changeMembers(replica, Set.of("e"), Set.of("c"));
            waitUntilRefused("zone east would hold [a, b]", replica, Set.of("b"), Set.of("e"));
            cluster.crashReplica("b");
            cluster.crashReplica("c");
            cluster.assertNothingLost();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neverElectsTheOutdatedFirstReplicaOfAGroupThatGrewFromOne(boolean isRestoredFromCopy) throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 1, List.of("a"))) {
            Path backup = growFromOneReplica(cluster);
            Disk.deleteDirectory(cluster.getDataDirectory("a"));
            if (isRestoredFromCopy) TestFiles.copyDirectory(backup, cluster.getDataDirectory("a"));

            TestReplica outdated = cluster.startReplica("a");
            if (isRestoredFromCopy) assertWaitsForOperator(outdated);
            // The others answer the survey of a, but cannot save a vote, so no leader sends it the log.
            CompletableFuture<Void> diskRecovery = new CompletableFuture<>();
            try {
                for (String name : List.of("b", "c")) cluster.startReplica(name).beforeSync = diskRecovery::join;
                waitUntil(
                        "a has surveyed its peers",
                        () -> outdated.host.getRecoveryState(0).isAdmitted());
                assertNever("a leads", outdated.getLog()::isLeader);
            } finally {
                diskRecovery.complete(null);
            }
            cluster.assertNothingLost();
        }
    }

    @Test
    void neverElectsACopyOfTheFirstReplicaWhoseOptionsListNoPeer() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 1, List.of("a"))) {
            TestFiles.copyDirectory(growFromOneReplica(cluster), cluster.getDataDirectory("a"));
            cluster.limitPeers("a", List.of());
            TestReplica outdated = cluster.startReplica("a");
            assertWaitsForOperator(outdated);
            for (String name : List.of("b", "c")) cluster.startReplica(name);
            cluster.assertNothingLost();
        }
    }

    @Test
    void electsNoCopyFromBeforeAGrowthWhileTheAddedReplicasAreDown() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            startCopiesFromBeforeGrowth(cluster);

            assertNoLeaderAfterSurveys(cluster, TestCluster.NAMES);
            for (String name : List.of("d", "e")) cluster.startReplica(name);
            for (String name : List.of("d", "e")) cluster.waitUntilServing(name);
            assertNoLeaderAfterSurveys(cluster, TestCluster.NAMES);
        }
    }

    /** The copies have the files, options and messages of a group that never grew, after a move to new volumes. */
    @Test
    void electsNoCopyWhoseOptionsLackTheAddedReplicas() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            for (String name : TestCluster.NAMES) cluster.limitPeers(name, TestCluster.NAMES);
            startCopiesFromBeforeGrowth(cluster);

            assertNoLeaderAfterSurveys(cluster, TestCluster.NAMES);
        }
    }

    @Test
    void electsAnAddedReplicaWithTheVoteOfOneThatMissedTheChange() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            cluster.assertNothingLost();
            cluster.crashReplica("c");
            moveReplica(cluster, "a", "d");
            cluster.crashReplica("b");
            cluster.startReplica("c");
            cluster.assertNothingLost();
        }
    }

    @Test
    void reportsAPartlyAppliedChange() {
        for (String otherRefusal : List.of("", "refused")) {
            CompletableFuture<Void> change = ConsensusHost.combineChanges(List.of(
                    CompletableFuture.completedFuture("refused"), CompletableFuture.completedFuture(otherRefusal)));
            String message = assertThrows(RuntimeException.class, change::join).toString();
            assertEquals(otherRefusal.isEmpty(), message.contains("partly applied, in 1 of 2 groups"), message);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void addsARemovedNameAtAnotherAddressThanTheMembersOptionsHave(boolean isChangeMissed) throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            moveReplica(cluster, "a", "d");
            for (String name : List.of("b", "c", "d")) cluster.freezePeers(name);
            if (isChangeMissed) cluster.crashReplica("c");
            Disk.deleteDirectory(cluster.getDataDirectory("a"));
            cluster.reassignAddress("a");
            TestReplica joining = cluster.startReplica("a");
            assertNever("a leads", () -> joining.getLog().isLeader());
            changeMembers(cluster.getReplica("b"), Set.of("a"), Set.of("d"));
            cluster.crashReplica("d");
            cluster.assertNothingLost();

            List.of("a", "b").forEach(cluster::crashReplica);
            if (!isChangeMissed) cluster.crashReplica("c");
            for (String name : List.of("a", "c")) cluster.startReplica(name);
            cluster.assertNothingLost();
            assertEquals(
                    cluster.getReplica("a").host.getAddressesByMemberName(),
                    cluster.getReplica("c").host.getAddressesByMemberName());
        }
    }

    @Test
    void confirmsTheInitializationAtAJoiningNodeWithARemovedName() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            moveReplica(cluster, "a", "d");
            Disk.deleteDirectory(cluster.getDataDirectory("a"));
            ConsensusHost<?> joining = cluster.startReplica("a").host;
            joining.initializeCluster();

            waitUntil("a confirms the initialization", () -> joining.getClusterId() != 0 && !joining.isInitializing());
        }
    }

    @Test
    void recoversFromTheLossOfAMajorityAfterAMove() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            moveReplica(cluster, "a", "d");
            List<String> lostNames = List.of("b", "c");
            List.of("b", "c", "d").forEach(cluster::crashReplica);
            cluster.startReplica("d");
            for (String name : lostNames) {
                Disk.deleteDirectory(cluster.getDataDirectory(name));
                cluster.startReplica(name);
            }
            cluster.waitUntilLossIsReported(lostNames);
            for (String name : lostNames) cluster.getReplica(name).host.acceptMajorityLoss();

            waitUntil(
                    "b has started",
                    () -> cluster.getReplica("b").host.getRecoveryState(0).isAdmitted());
            assertEquals(List.of("b", "c", "d"), cluster.getReplica("b").host.getMembers(0));
            cluster.assertNothingLost();
        }
    }

    @Test
    void anEmptyNodeAtTheAddressOfARemovedReplicaStartsItsOwnCluster() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            moveReplica(cluster, "a", "d");
            Disk.deleteDirectory(cluster.getDataDirectory("a"));
            cluster.limitPeers("a", List.of());
            TestReplica replica = cluster.startReplica("a");
            assertNever("a joins the old cluster", () -> replica.host.getClusterId() != 0);

            replica.host.initializeCluster();
            waitUntil("a leads", replica.getLog()::isLeader);
            assertNotEquals(cluster.getReplica("b").host.getClusterId(), replica.host.getClusterId());
        }
    }

    /** Stops all replicas, and returns a backup of a from before the addition of b and c. */
    private static Path growFromOneReplica(TestCluster cluster) throws IOException {
        cluster.startReplica("a").host.initializeCluster();
        Path backup = cluster.createBackup("a");
        for (String name : List.of("b", "c")) {
            cluster.assignAddress(name);
            cluster.startReplica(name);
        }
        changeMembers(cluster.getReplica("a"), Set.of("b", "c"), Set.of());
        cluster.assertNothingLost();
        TestCluster.NAMES.forEach(cluster::crashReplica);
        return backup;
    }

    private void startCopiesFromBeforeGrowth(TestCluster cluster) throws IOException {
        cluster.assertNothingLost();
        TestCluster.NAMES.forEach(cluster::crashReplica);
        for (String name : TestCluster.NAMES) {
            TestFiles.copyDirectory(cluster.getDataDirectory(name), directory.resolve("copy-" + name));
            cluster.startReplica(name);
        }
        for (String name : List.of("d", "e")) {
            cluster.assignAddress(name);
            cluster.startReplica(name);
        }
        changeMembers(cluster.getReplica("a"), Set.of("d", "e"), Set.of());
        cluster.assertNothingLost();
        List.of("a", "b", "c", "d", "e").forEach(cluster::crashReplica);
        for (String name : TestCluster.NAMES) {
            TestFiles.copyDirectory(directory.resolve("copy-" + name), cluster.getDataDirectory(name));
            cluster.startReplica(name);
        }
    }

    private static void assertNoLeaderAfterSurveys(TestCluster cluster, List<String> names) {
        waitUntil(
                "a copy leads or all wait",
                () -> cluster.findLeader().isPresent()
                        || names.stream()
                                .noneMatch(name -> cluster.getReplica(name).host.findMajorityLoss(0) == null));
        assertEquals(Optional.empty(), cluster.findLeader(), "a copy leads");
    }

    private static void assertWaitsForOperator(TestReplica outdated) {
        waitUntil("a leads or waits", () -> outdated.getLog().isLeader() || outdated.host.findMajorityLoss(0) != null);
        assertFalse(outdated.getLog().isLeader(), "the outdated replica leads");
    }

    private static void moveReplica(TestCluster cluster, String oldName, String newName) throws IOException {
        cluster.assignAddress(newName);
        cluster.startReplica(newName);
        changeMembers(cluster.getReplica("b"), Set.of(newName), Set.of(oldName));
        cluster.crashReplica(oldName);
        cluster.assertNothingLost();
    }

    private static Set<String> readLearnedNames(TestCluster cluster, String name) {
        try {
            return Disk.readRecord(cluster.getConsensusDirectory(name).resolve("node"), NodeRecord.parser())
                    .getLearnedAddressesMap()
                    .keySet();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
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
