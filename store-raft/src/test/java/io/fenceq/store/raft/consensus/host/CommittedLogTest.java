package io.fenceq.store.raft.consensus.host;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.raft.consensus.CommittedLog;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.consensus.disk.Disk;
import io.fenceq.store.stream.StreamGapException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class CommittedLogTest {
    private static final int COMMAND_BYTES = TestCluster.SEGMENT_BYTES / 2;

    @TempDir
    Path directory;

    @Test
    void keepsEntriesForAReaderThroughALeaderChangeButOnlyUpToTheLimit() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            cluster.commitCommands(1, 100);
            Position start = getLog(cluster, cluster.waitForLeader()).getCommittedEntry();
            for (String name : TestCluster.NAMES) {
                cluster.waitUntilServing(name);
                getLog(cluster, name).holdEntries(1, start.getIndex());
            }
            // Six snapshot intervals, each with time for a truncation. The limit is eight.
            for (int interval = 0; interval < 6; interval++) {
                cluster.commitCommands(4, COMMAND_BYTES);
                Thread.sleep(150);
            }
            cluster.crashReplica(cluster.waitForLeader());
            assertTrue(countCommandsAfter(cluster, start) >= 24);

            TestCluster.waitUntil("the entries of the reader are gone", () -> {
                cluster.commitCommands(4, COMMAND_BYTES);
                try {
                    countCommandsAfter(cluster, start);
                    return false;
                } catch (StreamGapException e) {
                    assertTrue(e.toString().contains("has fallen behind"), e::toString);
                    return true;
                }
            });
        }
    }

    @Test
    void reportsAGapIfARecoveryHasReplacedTheReadersEntry() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            cluster.assertNothingLost();
            String survivor = TestCluster.getOtherNames(cluster.waitForLeader()).get(0);
            cluster.crashReplica(survivor);
            cluster.commitCommands(5, 100);
            Position lostEntry = getLog(cluster, cluster.waitForLeader()).getCommittedEntry();
            for (String name : TestCluster.getOtherNames(survivor)) {
                cluster.crashReplica(name);
                Disk.deleteDirectory(cluster.getDataDirectory(name));
            }
            for (String name : TestCluster.NAMES) cluster.startReplica(name);
            cluster.acceptLoss(TestCluster.getOtherNames(survivor));
            for (int i = 0; i < 10; i++) cluster.commitCommands(1, 100);
            var gap = assertThrows(StreamGapException.class, () -> countCommandsAfter(cluster, lostEntry));
            assertTrue(gap.toString().contains("has lost log entry"), gap::toString);
        }
    }

    @Test
    void replaysCompressedEntriesAfterACrashAndLimitsPagesByTheirOriginalSize() throws Exception {
        try (var cluster = new TestCluster(directory, 1)) {
            cluster.compressesAlways = true;
            cluster.initializeCluster();
            cluster.commitCommands(1, Long.BYTES);
            Position start = getLog(cluster, cluster.waitForLeader()).getCommittedEntry();
            // Without compression, these commands would fill ten snapshot intervals, and the first would be truncated.
            int commandCount = (int) (10L * TestCluster.SNAPSHOT_INTERVAL_BYTES / COMMAND_BYTES);
            cluster.commitCommands(commandCount, COMMAND_BYTES);
            cluster.assertNothingLost();

            for (String name : TestCluster.NAMES) cluster.crashReplica(name);
            cluster.compressesAlways = false;
            for (String name : TestCluster.NAMES) cluster.startReplica(name);
            cluster.assertNothingLost();
            assertTrue(countCommandsAfter(cluster, start) >= commandCount);
        }
    }

    private static CommittedLog getLog(TestCluster cluster, String name) {
        return cluster.getReplica(name).getLog().findCommittedLog().orElseThrow();
    }

    private static int countCommandsAfter(TestCluster cluster, Position start) throws StreamGapException {
        int commandCount = 0;
        Position position = start;
        while (true) {
            try {
                CommittedLog.Page page =
                        getLog(cluster, cluster.waitForLeader()).readEntries(position, Long.MAX_VALUE, COMMAND_BYTES);
                boolean isOneEntry = page.lastEntry().getIndex() == position.getIndex() + 1;
                assertTrue(isOneEntry
                        || page.commands().stream()
                                        .mapToInt(ByteBuffer::remaining)
                                        .sum()
                                <= COMMAND_BYTES);
                commandCount += page.commands().size();
                position = page.lastEntry();
                if (!page.hasMore()) return commandCount;
            } catch (StreamGapException e) {
                throw e;
            } catch (IOException notCurrent) {
                Thread.onSpinWait();
            }
        }
    }
}
