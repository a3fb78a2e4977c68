package io.fenceq.store.raft.consensus.host;

import static io.fenceq.store.raft.consensus.host.TestCluster.assertNever;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.raft.consensus.ConsensusOptions;
import io.fenceq.store.raft.consensus.disk.Disk;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class InitializationTest {
    @TempDir
    Path directory;

    @Test
    void createsAClusterOnlyOnRequestAndOnlyWithEveryPeerPresent() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 1)) {
            TestReplica first = cluster.startReplica("a");
            cluster.startReplica("b");
            cluster.startReplica("c");
            assertNever("a cluster exists without a request", () -> first.host.getClusterId() != 0);

            cluster.crashReplica("c");
            cluster.crashReplica("a");
            TestReplica restarted = cluster.startReplica("a");
            restarted.host.initializeCluster();
            cluster.getReplica("b").host.initializeCluster();
            assertNever("a cluster exists without c", () -> restarted.host.getClusterId() != 0);

            cluster.startReplica("c").host.initializeCluster();
            cluster.assertNothingLost();
        }
    }

    @Test
    void initializingAnEmptiedNodeAgainJoinsTheExistingCluster() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            cluster.commitCommands(5, 100);
            long clusterId = cluster.getReplica("a").host.getClusterId();
            cluster.crashReplica("a");
            Disk.deleteDirectory(cluster.getDataDirectory("a"));

            cluster.startReplica("a").host.initializeCluster();

            assertEquals(
                    clusterId, cluster.getReplica("a").host.whenClusterKnown().join());
            cluster.assertNothingLost();
        }
    }

    @Test
    void endsInitializationOfANodeThatJoinsAnExistingCluster() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            TestCluster.NAMES.forEach(cluster::stopReplica);
            cluster.assignAddress("d");
            ConsensusHost<?> added = cluster.startReplica("d").host;
            added.initializeCluster();

            cluster.startReplica("a");
            added.whenClusterKnown().join();

            assertFalse(added.isInitializing());
        }
    }

    @Test
    void refusesADirectoryOfAnotherNodeOrOfOtherSettings() throws Exception {
        Map<String, String> peers = Map.of("a", "127.0.0.1:0", "b", "127.0.0.1:0");
        Path consensusDirectory;
        try (TestCluster cluster = TestCluster.startCluster(directory)) {
            consensusDirectory = cluster.getConsensusDirectory("a");
        }
        assertRefused(
                "belongs to node a",
                new ConsensusOptions(consensusDirectory, "b", "", peers, 1, "settings", TransportSecurity.PLAINTEXT));
        assertRefused(
                "groupCount 2",
                new ConsensusOptions(consensusDirectory, "a", "", peers, 2, "settings", TransportSecurity.PLAINTEXT));
        assertRefused(
                "\"other\"",
                new ConsensusOptions(consensusDirectory, "a", "", peers, 1, "other", TransportSecurity.PLAINTEXT));
    }

    @Test
    void refusesAMajorityInOneZoneAndAMissingZone() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 1)) {
            cluster.zoneByName.putAll(Map.of("a", "east", "b", "west"));
            for (String name : TestCluster.NAMES) cluster.startReplica(name);
            waitUntilInitializationIsRefused(cluster, "nodes [c] have no --zone");

            cluster.crashReplica("c");
            cluster.zoneByName.put("c", "west");
            cluster.startReplica("c");
            waitUntilInitializationIsRefused(cluster, "zone west would hold [b, c]");
            assertEquals(0, cluster.getReplica("a").host.getClusterId());

            cluster.crashReplica("c");
            cluster.zoneByName.put("c", "north");
            cluster.startReplica("c").host.initializeCluster();
            cluster.assertNothingLost();
        }
    }

    private static void waitUntilInitializationIsRefused(TestCluster cluster, String reason) {
        TestCluster.waitUntil(reason, () -> {
            try {
                cluster.getReplica("b").host.initializeCluster();
                return false;
            } catch (IllegalArgumentException e) {
                return e.getMessage().contains(reason);
            }
        });
    }

    @Test
    void singleReplicaFormsAClusterAndRestarts() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 1, List.of("a"))) {
            cluster.startReplica("a").host.initializeCluster();
            cluster.commitUntilLogIsTruncated();
            cluster.crashReplica("a");
            cluster.startReplica("a");
            cluster.assertNothingLost();
        }
    }

    private void assertRefused(String expectedText, ConsensusOptions options) {
        IOException error = assertThrows(
                IOException.class, () -> new TestReplica(options, directory.resolve("state"), () -> {}, false));
        assertTrue(error.getMessage().contains(expectedText), error.getMessage());
    }
}
