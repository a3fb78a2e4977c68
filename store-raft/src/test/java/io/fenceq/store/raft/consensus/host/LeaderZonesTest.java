package io.fenceq.store.raft.consensus.host;

import static io.fenceq.store.raft.consensus.host.TestCluster.assertNever;
import static io.fenceq.store.raft.consensus.host.TestCluster.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.fenceq.store.raft.consensus.LeaderZones;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica's zone is the first letter of its name. */
class LeaderZonesTest {
    @Test
    void leadersStayInTheFirstAvailableZoneAndReturn(@TempDir Path directory) throws IOException {
        List<String> names = List.of("a1", "b1", "b2", "c1", "c2");
        try (var cluster = new TestCluster(directory, 2, names)) {
            startReplicas(cluster, names, "c", "b");
            cluster.getReplica("a1").host.initializeCluster();
            waitForLeaders(cluster, "c1", "c2");
            assertEquals(List.of(1), cluster.getReplica("c2").host.listPreferredGroups());
            names.forEach(cluster::waitUntilCaughtUp);
            cluster.commitCommands(3, Long.BYTES);

            cluster.crashReplica("c1");
            waitForLeaders(cluster, "c2", "c2");
            cluster.crashReplica("c2");
            waitForLeaders(cluster, "b1", "b2");
            cluster.commitCommands(3, Long.BYTES);

            startReplicas(cluster, List.of("c1", "c2"), "c", "b");
            waitForLeaders(cluster, "c1", "c2");
            cluster.assertNothingLost();
        }
    }

    @Test
    void replicasThatPreferEachOtherKeepTheirLeader(@TempDir Path directory) throws IOException {
        try (var cluster = new TestCluster(directory, 1)) {
            startReplicas(cluster, List.of("a"), "b", "a");
            startReplicas(cluster, List.of("b"), "a", "b");
            startReplicas(cluster, List.of("c"));
            cluster.getReplica("a").host.initializeCluster();
            waitUntil("a or b leads", () -> !cluster.waitForLeader().equals("c"));
            long term = cluster.getReplica(cluster.waitForLeader()).getLog().getTerm();
            assertNever(
                    "the leader changes", () -> cluster.getReplica("c").getLog().getTerm() > term);
        }
    }

    @Test
    void refusesRepeatedAndMalformedZones() {
        assertThrows(IllegalArgumentException.class, () -> new LeaderZones(List.of("a", "a")));
        assertThrows(IllegalArgumentException.class, () -> new LeaderZones(List.of("a", "")));
    }

    private static void startReplicas(TestCluster cluster, List<String> names, String... leaderZones)
            throws IOException {
        cluster.leaderZones = new LeaderZones(List.of(leaderZones));
        for (String name : names) {
            cluster.zoneByName.put(name, name.substring(0, 1));
            cluster.startReplica(name);
        }
    }

    private static void waitForLeaders(TestCluster cluster, String... namesByGroup) {
        waitUntil(
                "the leaders are " + List.of(namesByGroup),
                () -> IntStream.range(0, namesByGroup.length)
                        .allMatch(group -> cluster.getReplica(namesByGroup[group])
                                .host
                                .getLog(group)
                                .isLeader()));
    }
}
