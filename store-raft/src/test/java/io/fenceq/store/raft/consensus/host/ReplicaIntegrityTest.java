package io.fenceq.store.raft.consensus.host;

import static io.fenceq.store.raft.consensus.host.TestCluster.assertNever;
import static io.fenceq.store.raft.consensus.host.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fenceq.store.raft.consensus.ConsensusProto.GenerationRecord;
import io.fenceq.store.raft.consensus.ConsensusProto.NodeRecord;
import io.fenceq.store.raft.consensus.ConsensusProto.VoteRecord;
import io.fenceq.store.raft.consensus.disk.Disk;
import io.fenceq.store.raft.consensus.disk.FileIdentity;
import io.fenceq.store.raft.consensus.log.LogSegment;
import io.fenceq.store.raft.consensus.log.TestFiles;
import io.fenceq.store.raft.consensus.node.NodeIdentity;
import io.fenceq.store.testing.KnownIssue;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that leave every remaining file readable. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ReplicaIntegrityTest {
    enum LogLoss {
        SEGMENT_DELETED,
        SEGMENT_TRUNCATED,
        SEGMENT_ZEROED,
        DIRECTORY_DELETED
    }

    @TempDir
    Path directory;

    @ParameterizedTest
    @EnumSource(LogLoss.class)
    void waitsForTheCompleteLogAfterLosingTheEndOfItsOwn(LogLoss loss) throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            commitWithoutReplicaC(cluster);
            Path segment = Iterables.getLast(TestFiles.listSegments(cluster.getLogDirectory("b")));
            byte[] header = Arrays.copyOf(Files.readAllBytes(segment), LogSegment.HEADER_BYTES);
            switch (loss) {
                case SEGMENT_DELETED -> Files.delete(segment);
                case SEGMENT_TRUNCATED -> Files.write(segment, header);
                case SEGMENT_ZEROED -> Files.write(segment, Arrays.copyOf(header, (int) Files.size(segment)));
                case DIRECTORY_DELETED -> Disk.deleteDirectory(cluster.getLogDirectory("b"));
            }
            assertWaitsForReplicaA(cluster);
        }
    }

    @Test
    void waitsAfterABlockLevelRollbackWhileTheCompleteLogIsDown() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            TestFiles.rollBackInPlace(commitWithoutReplicaC(cluster), cluster.getDataDirectory("b"));

            assertStopsAndWaitsForReplicaA(cluster);
        }
    }

    /** The disks of b and c equal those of a group that lost a before its last commands, and that must serve. */
    @Test
    void knownIssueWaitsAfterABlockLevelRollbackThatOnlyTheStoppedReplicaCanExpose() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            rollBackToAfterReplicaCStopped(cluster);
            TestReplica rolledBack = cluster.startReplica("b");
            cluster.startReplica("c");
            cluster.waitForLeader();
            KnownIssue.expectFailure("b serves", () -> assertNever("b serves", rolledBack.getLog()::canServeReads));
        }
    }

    @Test
    void electsNoLogThatLacksAnEntryThatARestartedPeerKnowsToBeCommitted() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            rollBackToAfterReplicaCStopped(cluster);
            // A snapshot from the last second before the stop has the generation that a saved last.
            Path generationFile = getVoteFile(cluster, "b").resolveSibling("generations");
            new Disk()
                    .writeRecord(
                            generationFile,
                            GenerationRecord.newBuilder()
                                    .setMinGeneration(Long.MAX_VALUE / 2)
                                    .build());

            // Replica a answers status requests, but cannot save its vote, so it does not win first.
            CompletableFuture<Void> diskRecovery = new CompletableFuture<>();
            cluster.startReplica("a").beforeSync = diskRecovery::join;
            try {
                cluster.startReplica("b");
                cluster.startReplica("c");
                for (int count = 0; count < 3; count++)
                    assertNever("b or c leads", () -> cluster.findLeader().isPresent());
            } finally {
                diskRecovery.complete(null);
            }
            cluster.assertNothingLost();
        }
    }

    @Test
    void stopsAndKeepsCommittedEntriesThatALeaderLacks() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            rollBackToAfterReplicaCStopped(cluster);
            List<String> outdatedNames = List.of("b", "c");
            // Each election raises the term, which must exceed that of a.
            long term = Disk.readRecord(getVoteFile(cluster, "a"), VoteRecord.parser())
                    .getTerm();
            for (String name : outdatedNames) cluster.startReplica(name);
            for (String leader = cluster.waitForLeader();
                    cluster.getReplica(leader).getLog().getTerm() <= term;
                    leader = cluster.waitForLeader()) {
                cluster.crashReplica(leader);
                cluster.startReplica(leader);
            }

            for (int startCount = 0; startCount < 2; startCount++) {
                TestReplica complete = cluster.startReplica("a");
                waitUntil(
                        "a stops or catches up",
                        () -> complete.fatalError.isDone()
                                || complete.getLog().getCatchUpStatus().isCaughtUp());
                assertTrue(String.valueOf(complete.fatalError.getNow(null)).contains("is committed, but the leader"));
                cluster.crashReplica("a");
            }

            for (String name : outdatedNames) {
                cluster.crashReplica(name);
                Disk.deleteDirectory(cluster.getDataDirectory(name));
            }
            for (String name : TestCluster.NAMES) cluster.startReplica(name);
            cluster.waitUntilLossIsReported(outdatedNames);
            for (String name : outdatedNames) cluster.getReplica(name).host.acceptMajorityLoss();
            cluster.assertNothingLost();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void discardsAStateBeyondTheLongestLogInARecovery(boolean isLogTruncated) throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            if (isLogTruncated) cluster.commitUntilLogIsTruncated();
            TestFiles.copyDirectory(
                    commitWithoutReplicaC(cluster, /* isStateFlushed= */ true).resolve("consensus"),
                    cluster.getConsensusDirectory("b"));
            Path state = cluster.getDataDirectory("b").resolve("state");
            TestFiles.copyDirectory(state, directory.resolve("lost-state"));
            recoverWithoutReplicaA(cluster);

            // The log now has other entries at the indexes of that state.
            cluster.crashReplica("b");
            TestFiles.copyDirectory(directory.resolve("lost-state"), state);
            cluster.startReplica("b");
            cluster.assertNothingLost();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacesTheDataOfALostDiskThatReturnsAfterARecovery(boolean isDamaged) throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            commitWithoutReplicaC(cluster, /* isStateFlushed= */ true);
            Path lostDisk = Files.move(cluster.getDataDirectory("b"), directory.resolve("lost-disk"));
            recoverWithoutReplicaA(cluster);

            cluster.crashReplica("b");
            Disk.deleteDirectory(cluster.getDataDirectory("b"));
            Files.move(lostDisk, cluster.getDataDirectory("b"));
            if (isDamaged) TestFiles.flipBit(getVoteFile(cluster, "b"), 9);
            cluster.startReplica("b");
            cluster.assertNothingLost();
        }
    }

    @Test
    void replacesTheDataOfALostDiskThatReturnsAfterAnAcceptedRollback() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            List<String> rolledBackNames = List.of("a", "c");
            cluster.assertNothingLost();
            TestCluster.NAMES.forEach(cluster::crashReplica);
            for (String name : rolledBackNames)
                TestFiles.copyDirectory(cluster.getDataDirectory(name), directory.resolve("snapshot-" + name));
            // Each start raises the generations and the term that b saves.
            for (int startCount = 0; startCount < 8; startCount++) {
                for (String name : TestCluster.NAMES) cluster.startReplica(name);
                cluster.assertNothingLost();
                TestCluster.NAMES.forEach(cluster::crashReplica);
            }
            for (String name : rolledBackNames)
                TestFiles.rollBackInPlace(directory.resolve("snapshot-" + name), cluster.getDataDirectory(name));
            Path lostDisk = Files.move(cluster.getDataDirectory("b"), directory.resolve("lost-disk"));
            for (String name : TestCluster.NAMES) cluster.startReplica(name);
            cluster.acceptRollback();
            cluster.assertNothingLost();

            cluster.crashReplica("b");
            Disk.deleteDirectory(cluster.getDataDirectory("b"));
            Files.move(lostDisk, cluster.getDataDirectory("b"));
            cluster.startReplica("b");
            cluster.assertNothingLost();
        }
    }

    @Test
    void stopsOnALostDiskThatStartsBeforeTheRecoveredReplicas() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            restoreLostDiskAfterRecovery(cluster);
            assertStopsAndWaitsForReplicaA(cluster);
        }
    }

    /** The disks of a and b equal those of a group that restarts without c, and that must serve. */
    @Test
    void knownIssueElectsNoLostDiskIfAMajorityOfThemReturnsAfterARecovery() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            List<String> lostNames = List.of("a", "b");
            cluster.assertNothingLost();
            TestCluster.NAMES.forEach(cluster::crashReplica);
            for (String name : lostNames) Files.move(cluster.getDataDirectory(name), directory.resolve("lost-" + name));
            recoverWithoutReplicaA(cluster);
            TestCluster.NAMES.forEach(cluster::crashReplica);
            for (String name : lostNames) {
                Disk.deleteDirectory(cluster.getDataDirectory(name));
                Files.move(directory.resolve("lost-" + name), cluster.getDataDirectory(name));
                cluster.startReplica(name);
            }

            String message = "a lost disk leads";
            KnownIssue.expectFailure(
                    message, () -> assertThrows(AssertionError.class, cluster::waitForLeader, message));
        }
    }

    /** Replica c has stopped before the status poll from which it would have saved the recovery term. */
    @Test
    void stopsOnALostDiskWhosePeerLacksTheRecoveryTerm() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            restoreLostDiskAfterRecovery(cluster);
            Path voteFile = getVoteFile(cluster, "c");
            VoteRecord vote = Disk.readRecord(voteFile, VoteRecord.parser());
            new Disk()
                    .writeRecord(voteFile, vote.toBuilder().clearRecoveryTerm().build());
            assertStopsAndWaitsForReplicaA(cluster);
        }
    }

    @Test
    void staysIntactOnDisksThatWereReplacedDuringADowngrade() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            cluster.assertNothingLost();
            TestCluster.NAMES.forEach(cluster::crashReplica);
            for (String name : TestCluster.NAMES) writeVersion1Sentinel(cluster.getConsensusDirectory(name));
            for (String name : List.of("a", "b"))
                Files.delete(getVoteFile(cluster, name).resolveSibling("generations"));

            // The second start of c has only its files to tell that 0.4.0 ran.
            cluster.startReplica("c");
            cluster.crashReplica("c");
            for (String name : List.of("c", "a")) cluster.startReplica(name);
            cluster.assertNothingLost();
            cluster.startReplica("b");
            cluster.assertNothingLost();
        }
    }

    @Test
    void remainsACopyAfterAStartDuringItsRestore() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            cluster.commitUntilLogIsTruncated();
            Path backup = commitWithoutReplicaC(cluster);
            Disk.deleteDirectory(cluster.getDataDirectory("b").resolve("state"));
            TestFiles.copyDirectory(backup.resolve("consensus"), cluster.getConsensusDirectory("b"));
            cluster.startReplica("b");
            cluster.crashReplica("b");
            TestFiles.copyDirectory(
                    backup.resolve("state"), cluster.getDataDirectory("b").resolve("state"));
            assertWaitsForReplicaA(cluster);
        }
    }

    @Test
    void reportsAndRecoversFromAMajorityOfCorruptLogs() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            commitWithoutReplicaC(cluster);
            for (String name : List.of("a", "b")) {
                TestFiles.flipBit(
                        TestFiles.listSegments(cluster.getLogDirectory(name)).get(0), 0);
            }
            for (String name : TestCluster.NAMES) cluster.startReplica(name);
            cluster.acceptLoss(List.of("a", "b"));
            cluster.assertNothingLost();
        }
    }

    @ParameterizedTest
    @CsvSource({"false,false", "true,false", "false,true", "true,true"})
    void doesNotTakeTheLossOfEveryLogForANewGroup(boolean isCopy, boolean isWholeGroupDeleted) throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 1, List.of("a"))) {
            cluster.startReplica("a").host.initializeCluster();
            Path backup = cluster.createBackup("a");
            cluster.crashReplica("a");
            if (isCopy) TestFiles.copyDirectory(backup, cluster.getDataDirectory("a"));
            Disk.deleteDirectory(cluster.getLogDirectory("a"));
            if (isWholeGroupDeleted) {
                Disk.deleteDirectory(cluster.getLogDirectory("a").getParent());
                Disk.deleteDirectory(cluster.getDataDirectory("a").resolve("state"));
            }

            TestReplica replica = cluster.startReplica("a");
            waitUntil(
                    "a leads or reports the loss",
                    () -> replica.getLog().isLeader() || replica.host.findMajorityLoss(0) != null);
            assertEquals(Optional.empty(), cluster.findLeader());
        }
    }

    @Test
    void staysIntactAfterAChangeOfPermissions() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            commitWithoutReplicaC(cluster);
            for (String name : List.of("a", "b")) {
                TestFiles.rewritePermissions(cluster.getDataDirectory(name));
                cluster.startReplica(name);
            }
            cluster.assertNothingLost();
        }
    }

    @CanIgnoreReturnValue
    private Path commitWithoutReplicaC(TestCluster cluster) throws IOException {
        return commitWithoutReplicaC(cluster, /* isStateFlushed= */ false);
    }

    /** Stops all replicas, and returns a backup of b that lacks the same commands as c. */
    private Path commitWithoutReplicaC(TestCluster cluster, boolean isStateFlushed) throws IOException {
        Path backup = cluster.createBackup("b");
        cluster.crashReplica("c");
        commitAndStopReplicas(cluster, isStateFlushed);
        return backup;
    }

    /** Stops all replicas. Only a has the last commands, and only a has seen the later state of b. */
    private static void rollBackToAfterReplicaCStopped(TestCluster cluster) throws IOException {
        cluster.assertNothingLost();
        cluster.crashReplica("c");
        Path backup = cluster.createBackup("b");
        commitAndStopReplicas(cluster, /* isStateFlushed= */ false);
        TestFiles.rollBackInPlace(backup, cluster.getDataDirectory("b"));
    }

    private static void commitAndStopReplicas(TestCluster cluster, boolean isStateFlushed) {
        cluster.commitCommands(10, 100);
        cluster.assertNothingLost();
        long committedIndex = cluster.getReplica("a").getState().getAppliedIndex();
        File progressDirectory =
                cluster.getLogDirectory("a").resolveSibling("progress").toFile();
        waitUntil(
                "a has saved the committed index",
                () -> Stream.of(progressDirectory.list())
                        .anyMatch(name -> Long.parseLong(name.substring(name.lastIndexOf('-') + 1)) >= committedIndex));
        if (isStateFlushed) cluster.getReplica("b").getState().flushState().join();
        cluster.crashReplica("b");
        cluster.crashReplica("a");
    }

    /** Stops all replicas. Replica b has its disk from before a recovery, and only a has every confirmed command. */
    private void restoreLostDiskAfterRecovery(TestCluster cluster) throws IOException {
        cluster.assertNothingLost();
        TestCluster.NAMES.forEach(cluster::crashReplica);
        Path lostDisk = Files.move(cluster.getDataDirectory("b"), directory.resolve("lost-disk"));
        recoverWithoutReplicaA(cluster);
        waitUntil(
                "c has saved the recovery term",
                () -> assertDoesNotThrow(() -> Disk.readRecord(getVoteFile(cluster, "c"), VoteRecord.parser()))
                                .getRecoveryTerm()
                        > 0);
        commitWithoutReplicaC(cluster);
        Disk.deleteDirectory(cluster.getDataDirectory("b"));
        Files.move(lostDisk, cluster.getDataDirectory("b"));
    }

    private static void assertStopsAndWaitsForReplicaA(TestCluster cluster) throws IOException {
        TestReplica outdated = cluster.startReplica("b");
        cluster.waitUntilServing("b");
        cluster.startReplica("c");
        waitUntil(
                "b stops or a replica leads",
                () -> outdated.fatalError.isDone() || cluster.findLeader().isPresent());
        assertEquals(Optional.empty(), cluster.findLeader(), "an incomplete log leads");
        assertTrue(String.valueOf(outdated.fatalError.getNow(null)).contains("predates a recovery"));
        cluster.crashReplica("b");
        cluster.crashReplica("c");
        assertWaitsForReplicaA(cluster);
    }

    /** Replaces the sentinel file as a start of release 0.4.0 does. */
    private static void writeVersion1Sentinel(Path consensusDirectory) throws IOException {
        NodeRecord record = NodeIdentity.readRecord(consensusDirectory);
        Files.delete(consensusDirectory.resolve(record.getSentinelName()));
        var disk = new Disk();
        disk.writeRecord(
                consensusDirectory.resolve("node"),
                record.toBuilder()
                        .setSentinelName("marker-1")
                        .setSentinelIdentity(FileIdentity.createFile(consensusDirectory.resolve("marker-1"), disk))
                        .build());
    }

    private static Path getVoteFile(TestCluster cluster, String name) {
        return cluster.getLogDirectory(name).resolveSibling("vote");
    }

    private static void recoverWithoutReplicaA(TestCluster cluster) throws IOException {
        Disk.deleteDirectory(cluster.getDataDirectory("a"));
        for (String name : TestCluster.NAMES) cluster.startReplica(name);
        cluster.acceptLoss(List.of("a", "b"));
        cluster.commitCommands(20, 100);
        cluster.assertNothingLost();
    }

    private static void assertWaitsForReplicaA(TestCluster cluster) throws IOException {
        TestReplica suspect = cluster.startReplica("b");
        cluster.startReplica("c");
        assertNever("b serves", suspect.getLog()::canServeReads);
        assertEquals(Optional.empty(), cluster.findLeader());
        cluster.startReplica("a");
        cluster.assertNothingLost();
    }
}
