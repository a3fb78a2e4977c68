package io.fenceq.store.raft.consensus.host;

import static io.fenceq.store.raft.consensus.host.TestCluster.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One entry occupies the links between the replicas for longer than every election timeout. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class SlowReplicationTest {
    private static final int COMMAND_BYTES = 4_000_000;

    private TestCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, 1);
        cluster.startProxies();
        cluster.initializeCluster();
        cluster.assertNothingLost();
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    /** Only the leader that appended a command confirms it. */
    @Test
    void keepsItsLeaderUntilALargeEntryIsCommitted() {
        cluster.setBytesPerSecond(COMMAND_BYTES / 4);
        cluster.commitCommands(1, COMMAND_BYTES);

        cluster.setBytesPerSecond(Integer.MAX_VALUE);
        cluster.assertNothingLost();
    }

    /** At this rate, the bytes in the socket buffers outlast the test's timeout. */
    @Test
    void replacesAPausedLeaderWhoseEntryIsStillArriving() throws InterruptedException {
        cluster.setBytesPerSecond(20_000);
        String leader = cluster.waitForLeader();
        var unused = cluster.proposeCommand(cluster.getReplica(leader), COMMAND_BYTES);
        Thread.sleep(500);
        cluster.getReplica(leader).pause();

        waitUntil("another replica leads", () -> !cluster.waitForLeader().equals(leader));
    }
}
