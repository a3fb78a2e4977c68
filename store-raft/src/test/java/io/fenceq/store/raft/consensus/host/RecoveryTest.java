package io.fenceq.store.raft.consensus.host;

import static io.fenceq.store.raft.consensus.host.TestCluster.assertNever;
import static io.fenceq.store.raft.consensus.host.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.util.concurrent.Uninterruptibles;
import io.fenceq.store.raft.consensus.ConsensusProto.VoteRecord;
import io.fenceq.store.raft.consensus.disk.Disk;
import io.fenceq.store.raft.consensus.log.LogSegment;
import io.fenceq.store.raft.consensus.log.TestFiles;
import io.fenceq.store.raft.consensus.recovery.RecoveryState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that return with an empty, old or damaged disk. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class RecoveryTest {
    /** How the disk of a stopped replica changes. The backup predates the confirmed writes. */
    enum DiskLoss {
        EMPTIED,
        RESTORED_FROM_COPY,
        ROLLED_BACK_WITH_SENTINEL_DELETED,
        LOG_BIT_FLIPPED,
        VOTE_BIT_FLIPPED
    }

    @TempDir
    Path directory;

    @ParameterizedTest
    @EnumSource(DiskLoss.class)
    void waitsForTheOnlyOtherReplicaThatHasTheConfirmedWrites(DiskLoss loss) throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            Path backup = cluster.createBackup("b");
            cluster.crashReplica("c");
            cluster.commitCommands(10, 100);
            cluster.crashReplica("a");
            cluster.crashReplica("b");
            Path data = cluster.getDataDirectory("b");
            switch (loss) {
                case EMPTIED -> Disk.deleteDirectory(data);
                case RESTORED_FROM_COPY -> TestFiles.copyDirectory(backup, data);
                case ROLLED_BACK_WITH_SENTINEL_DELETED -> {
                    TestFiles.rollBackInPlace(backup, data);
                    try (var sentinels = Files.newDirectoryStream(cluster.getConsensusDirectory("b"), "marker-*")) {
                        Files.delete(sentinels.iterator().next());
                    }
                }
                case LOG_BIT_FLIPPED ->
                    TestFiles.flipBit(
                            TestFiles.listSegments(cluster.getLogDirectory("b")).get(0), LogSegment.HEADER_BYTES);
                case VOTE_BIT_FLIPPED ->
                    TestFiles.flipBit(cluster.getLogDirectory("b").resolveSibling("vote"), 9);
            }

            // A second start must not clear the suspicion.
            cluster.startReplica("b");
            cluster.crashReplica("b");
            TestReplica returned = cluster.startReplica("b");
            cluster.startReplica("c").host.initializeCluster();
            returned.host.initializeCluster();
            assertNever(
                    "b or c leads, or b serves",
                    () -> cluster.findLeader().isPresent() || returned.getLog().canServeReads());

            cluster.startReplica("a");
            cluster.assertNothingLost();
        }
    }

    /** An emptied replica must not vote for the stale one, and a restored replica must not ask for its vote. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void electsNoIncompleteLogWhileStillCatchingUp(boolean isRestoredFromCopy) throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            cluster.assertNothingLost();
            cluster.crashReplica("c");
            Path backup = cluster.createBackup("b");
            cluster.commitCommands(10, 100);
            long lastTerm = cluster.getReplica(cluster.waitForLeader()).getLog().getTerm();
            cluster.crashReplica("b");
            Disk.deleteDirectory(cluster.getDataDirectory("b"));
            if (isRestoredFromCopy) {
                TestFiles.copyDirectory(backup, cluster.getDataDirectory("b"));
            }
            waitUntil("a steps down", () -> cluster.findLeader().isEmpty());

            // Replica a answers b's survey, but cannot save a vote, so it never leads and b never catches up.
            CompletableFuture<Void> diskRecovery = new CompletableFuture<>();
            cluster.crashReplica("a");
            TestReplica witness = cluster.startReplica("a");
            witness.beforeSync = diskRecovery::join;
            try {
                cluster.startReplica("c");
                TestReplica returned = cluster.startReplica("b");
                waitUntil(
                        "b has surveyed its peers",
                        () -> returned.host.getRecoveryState(0).isAdmitted());
                assertNever(
                        "a replica leads, or b serves",
                        () -> cluster.findLeader().isPresent()
                                || returned.getLog().canServeReads());
                // It may have voted in any term up to the last, so it must not vote or follow a leader there again.
                VoteRecord vote =
                        Disk.readRecord(cluster.getLogDirectory("b").resolveSibling("vote"), VoteRecord.parser());
                assertTrue(vote.getTerm() >= lastTerm);
                assertEquals("b", vote.getVotedFor());
            } finally {
                diskRecovery.complete(null);
            }
            cluster.assertNothingLost();
        }
    }

    @Test
    void detectsARollbackInPlaceThroughAPeerThatSawItsAcknowledgments() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            Path backup = cluster.createBackup("b");
            cluster.crashReplica("c");
            cluster.commitCommands(10, 100);
            cluster.crashReplica("b");
            TestFiles.rollBackInPlace(backup, cluster.getDataDirectory("b"));

            TestReplica returned = cluster.startReplica("b");
            assertNever("b serves", () -> returned.getLog().canServeReads());
            Path voteFile = cluster.getLogDirectory("b").resolveSibling("vote");
            waitUntil(
                    "b has saved the suspicion",
                    () -> !assertDoesNotThrow(() -> Disk.readRecord(voteFile, VoteRecord.parser()))
                            .getIsIntact());
            cluster.crashReplica("a");
            cluster.startReplica("c");
            assertNever("b or c leads", () -> cluster.findLeader().isPresent());

            cluster.startReplica("a");
            cluster.assertNothingLost();
        }
    }

    @Test
    void stopsWhenAWitnessOfItsRollbackAnswersLate() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            Path backup = cluster.createBackup("b");
            cluster.crashReplica("c");
            cluster.commitCommands(10, 100);
            cluster.crashReplica("b");
            TestFiles.rollBackInPlace(backup, cluster.getDataDirectory("b"));
            cluster.getReplica("a").pause();
            TestReplica returned = cluster.startReplica("b");
            cluster.waitUntilServing("b");

            cluster.getReplica("a").resume();
            assertTrue(returned.fatalError.join().getMessage().contains("the disk was rolled back"));
            cluster.crashReplica("b");
            cluster.startReplica("b");
            cluster.startReplica("c");
            cluster.assertNothingLost();
        }
    }

    @Test
    void waitsForAnOperatorAndLosesNothingWhenEveryDiskIsMoved() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            cluster.assertNothingLost();
            cluster.crashReplica("a");
            cluster.commitCommands(10, 100);
            cluster.crashReplica("b");
            cluster.crashReplica("c");
            for (String name : TestCluster.NAMES) {
                TestFiles.copyDirectory(cluster.getDataDirectory(name), directory.resolve("volume"));
                TestFiles.copyDirectory(directory.resolve("volume"), cluster.getDataDirectory(name));
            }

            cluster.startReplica("a");
            cluster.startReplica("b");
            assertNever("a or b leads", () -> cluster.findLeader().isPresent());
            cluster.startReplica("c");
            assertNever("a copy leads", () -> cluster.findLeader().isPresent());
            cluster.waitUntilLossIsReported(TestCluster.NAMES);
            for (String name : TestCluster.NAMES) cluster.getReplica(name).host.acceptMajorityLoss();
            cluster.assertNothingLost();
        }
    }

    /** Every replica restarts, so none remembers how far the others were. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForAnOperatorWhenAMajorityIsRestoredFromOldCopies(boolean isThirdReplicaEmptied) throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            cluster.assertNothingLost();
            TestCluster.NAMES.forEach(cluster::crashReplica);
            List<String> restoredNames = List.of("b", "c");
            for (String name : restoredNames) {
                TestFiles.copyDirectory(cluster.getDataDirectory(name), directory.resolve("backup-" + name));
                cluster.startReplica(name);
            }
            cluster.commitCommands(10, 100);
            for (String name : restoredNames) {
                cluster.crashReplica(name);
                TestFiles.copyDirectory(directory.resolve("backup-" + name), cluster.getDataDirectory(name));
            }
            if (isThirdReplicaEmptied) Disk.deleteDirectory(cluster.getDataDirectory("a"));
            for (String name : TestCluster.NAMES) cluster.startReplica(name);

            assertNever("a replica leads", () -> cluster.findLeader().isPresent());
            cluster.waitUntilLossIsReported(isThirdReplicaEmptied ? TestCluster.NAMES : restoredNames);
            for (String name : TestCluster.NAMES) cluster.getReplica(name).host.acceptMajorityLoss();
            cluster.waitForLeader();
        }
    }

    @Test
    void waitsForAnOperatorOnCopiesFromBeforeTheFirstEntry() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 1)) {
            for (String name : TestCluster.NAMES) cluster.startReplica(name);
            cluster.getReplica("b").host.initializeCluster();
            for (String name : TestCluster.NAMES)
                waitUntil(
                        name + " may vote",
                        () -> cluster.getReplica(name).host.getRecoveryState(0) == RecoveryState.INTACT);
            TestCluster.NAMES.forEach(cluster::crashReplica);
            for (String name : TestCluster.NAMES)
                TestFiles.copyDirectory(cluster.getDataDirectory(name), directory.resolve("backup-" + name));
            for (String name : TestCluster.NAMES) cluster.startReplica(name);
            cluster.commitCommands(10, 100);
            TestCluster.NAMES.forEach(cluster::crashReplica);
            for (String name : TestCluster.NAMES) {
                TestFiles.copyDirectory(directory.resolve("backup-" + name), cluster.getDataDirectory(name));
                cluster.startReplica(name);
            }

            cluster.waitUntilLossIsReported(TestCluster.NAMES);
            for (String name : TestCluster.NAMES) cluster.getReplica(name).host.acceptMajorityLoss();
            cluster.waitForLeader();
        }
    }

    @Test
    void waitsForAnOperatorAfterEachLossOfAMajority() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            for (int lossCount = 0; lossCount < 2; lossCount++) {
                cluster.commitCommands(10, 100);
                cluster.assertNothingLost();
                assertNull(cluster.getReplica("b").host.findMajorityLoss(0));
                cluster.getReplica("b").host.acceptMajorityLoss();
                for (String name : TestCluster.NAMES) cluster.crashReplica(name);
                Disk.deleteDirectory(cluster.getDataDirectory("b"));
                Disk.deleteDirectory(cluster.getDataDirectory("c"));
                for (String name : TestCluster.NAMES) cluster.startReplica(name);

                cluster.waitUntilLossIsReported(List.of("b", "c"));
                assertNever("a replica leads", () -> cluster.findLeader().isPresent());
                for (String name : TestCluster.NAMES)
                    cluster.getReplica(name).host.acceptMajorityLoss();
                cluster.assertNothingLost();
            }
        }
    }

    @Test
    void losesNothingIfALostDiskReturnsBeforeAnOperatorAcceptsTheLoss() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            cluster.assertNothingLost();
            cluster.crashReplica("a");
            cluster.commitCommands(10, 100);
            cluster.crashReplica("b");
            cluster.crashReplica("c");
            Files.move(cluster.getDataDirectory("b"), directory.resolve("volume"));
            Disk.deleteDirectory(cluster.getDataDirectory("c"));
            for (String name : TestCluster.NAMES) cluster.startReplica(name);
            assertNever("the stale replica leads", () -> cluster.findLeader().isPresent());

            cluster.crashReplica("b");
            Disk.deleteDirectory(cluster.getDataDirectory("b"));
            Files.move(directory.resolve("volume"), cluster.getDataDirectory("b"));
            cluster.startReplica("b");
            cluster.assertNothingLost();
        }
    }

    @Test
    void recoversFromACurrentCopyOfALostDiskWithoutLoss() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            cluster.assertNothingLost();
            cluster.crashReplica("a");
            cluster.commitCommands(10, 100);
            cluster.crashReplica("b");
            cluster.crashReplica("c");
            TestFiles.copyDirectory(cluster.getDataDirectory("b"), directory.resolve("volume"));
            TestFiles.copyDirectory(directory.resolve("volume"), cluster.getDataDirectory("b"));
            Disk.deleteDirectory(cluster.getDataDirectory("c"));
            for (String name : TestCluster.NAMES) cluster.startReplica(name);

            cluster.waitUntilLossIsReported(List.of("b", "c"));
            for (String name : TestCluster.NAMES) cluster.getReplica(name).host.acceptMajorityLoss();
            cluster.assertNothingLost();
        }
    }

    @Test
    void anyTwoIntactReplicasMakeProgressAfterAllCrashedUnderLoad() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            for (String absent : TestCluster.NAMES) {
                try (BackgroundLoad load = new BackgroundLoad(cluster)) {
                    cluster.commitCommands(20, 100);
                    TestCluster.NAMES.forEach(cluster::crashReplica);
                    for (String name : TestCluster.getOtherNames(absent)) {
                        cluster.startReplica(name);
                    }
                }
                cluster.assertNothingLost();
                cluster.startReplica(absent);
            }
        }
    }

    @Test
    void confirmsNothingThatAMajorityFailedToSyncAndStopsWithTheCause() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            cluster.assertNothingLost();
            String leader = cluster.waitForLeader();
            List<String> followers = TestCluster.getOtherNames(leader);
            for (String name : followers) {
                cluster.getReplica(name).beforeSync = () -> {
                    throw new IOException("Input/output error");
                };
            }

            assertNotNull(cluster.proposeCommand(cluster.getReplica(leader), 8).join());

            for (String name : followers) {
                assertTrue(
                        cluster.getReplica(name).fatalError.join().getMessage().contains("Input/output error"));
                assertFalse(cluster.getReplica(name).getLog().canServeReads());
                cluster.crashReplica(name);
                cluster.startReplica(name);
            }
            cluster.assertNothingLost();
        }
    }

    @Test
    void electsAndKeepsALeaderWhileEveryFsyncOutlastsTheElectionTimeout() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            cluster.assertNothingLost();
            String leader = cluster.waitForLeader();
            List<String> followers = TestCluster.getOtherNames(leader);
            for (String name : followers)
                cluster.getReplica(name).beforeSync =
                        () -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1_100));
            cluster.crashReplica(leader);

            cluster.commitCommands(1, 100);
            TestReplica newLeader = cluster.getReplica(cluster.waitForLeader());
            long term = newLeader.getLog().getTerm();
            cluster.commitCommands(3, 100);
            assertEquals(term, newLeader.getLog().getTerm());
            for (String name : followers) cluster.getReplica(name).beforeSync = () -> {};
        }
    }

    @Test
    void leaderWhoseSyncFailsIsReplaced() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            String leader = cluster.waitForLeader();
            cluster.getReplica(leader).beforeSync = () -> {
                throw new IOException("No space left on device");
            };
            cluster.commitCommands(5, 100);

            assertTrue(cluster.getReplica(leader).fatalError.join().getMessage().contains("No space left on device"));
            waitUntil("another replica leads", () -> !cluster.waitForLeader().equals(leader));
            cluster.crashReplica(leader);
            cluster.startReplica(leader);
            cluster.assertNothingLost();
        }
    }

    @Test
    void catchesUpFromASnapshotUnderLoadAfterACrashHalfwayThroughIt() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            cluster.commitUntilLogIsTruncated();
            cluster.crashReplica("c");
            Disk.deleteDirectory(cluster.getDataDirectory("c"));
            Path incoming = cluster.getLogDirectory("c").resolveSibling("incoming-checkpoint");
            try (BackgroundLoad load = new BackgroundLoad(cluster)) {
                TestReplica interrupted = cluster.startReplica("c", () -> {
                    if (Files.exists(incoming.resolve("files"))) {
                        throw new IOException("crash during the first file");
                    }
                });
                interrupted.fatalError.join();
                cluster.crashReplica("c");
                assertEquals(0, interrupted.getState().getRestoreCount());

                cluster.startReplica("c");
                cluster.waitUntilServing("c");
            }
            assertTrue(cluster.getReplica("c").getState().getRestoreCount() > 0);
            cluster.assertNothingLost();

            // The restored replica restarts, and counts as intact.
            cluster.crashReplica("c");
            cluster.crashReplica("a");
            cluster.startReplica("c");
            cluster.assertNothingLost();
        }
    }

    @Test
    void leaderThatCannotTakeACheckpointStopsSoThatAnotherReplicaSendsOne() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            cluster.commitUntilLogIsTruncated();
            String leader = cluster.waitForLeader();
            String emptied = TestCluster.getOtherNames(leader).get(0);
            cluster.getReplica(leader).getState().beforeCheckpoint = () -> {
                throw new IOException("block checksum mismatch");
            };
            cluster.crashReplica(emptied);
            Disk.deleteDirectory(cluster.getDataDirectory(emptied));
            cluster.startReplica(emptied);

            assertTrue(cluster.getReplica(leader).fatalError.join().getMessage().contains("block checksum mismatch"));
            cluster.crashReplica(leader);
            cluster.assertNothingLost();
        }
    }

    @Test
    void restoresALostStateFromItsPeers() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            cluster.commitUntilLogIsTruncated();
            cluster.crashReplica("a");
            Disk.deleteDirectory(cluster.getDataDirectory("a").resolve("state"));
            cluster.startReplica("a");
            cluster.assertNothingLost();
        }
    }
}
