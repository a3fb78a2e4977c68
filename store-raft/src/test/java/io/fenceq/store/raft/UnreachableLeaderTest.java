package io.fenceq.store.raft;

import static io.fenceq.store.raft.StoreCluster.NODE_NAMES;
import static io.fenceq.store.raft.StoreCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import io.fenceq.store.Member;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.raft.client.RaftShardStream;
import io.fenceq.store.raft.client.StoreAdmin;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.store.stream.LogPosition;
import io.fenceq.store.testing.BlockingStore;
import io.fenceq.transport.LoopbackPorts;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader reaches its followers, but clients reach it late or not at all. */
class UnreachableLeaderTest {
    private final List<String> listenAddresses = new ArrayList<>();
    private final List<ClientFilterProxy> proxies = new ArrayList<>();

    @Test
    void servesAClientThatReachesOnlyTheFollowers(@TempDir Path directory) throws Exception {
        try (var cluster = createCluster(directory, 1)) {
            cluster.startAndInitialize();
            var store = new BlockingStore(cluster.connect(), cluster.clientLoop);
            assertInstanceOf(
                    WriteResult.Acquired.class, store.write(new WriteOperation.AcquireLease(0, 1, 0, "broker", 1)));
            int leaderIndex = findLeaderIndex();

            proxies.get(leaderIndex).setDroppingClients(true);

            assertStoreServes(store, 1);
            // A broker that starts during the fault has never had a direct connection.
            try (var newStore = new BlockingStore(cluster.connect(), cluster.clientLoop)) {
                assertStoreServes(newStore, 2);
            }
            // One of these followers is the current relay.
            for (int offset = 1; offset <= 2; offset++) {
                ClientFilterProxy follower = proxies.get((leaderIndex + offset) % NODE_NAMES.size());
                follower.setDroppingClients(true);
                assertStoreServes(store, 2 + offset);
                follower.setDroppingClients(false);
            }
            proxies.get(leaderIndex).setDroppingClients(false);
            assertStoreServes(store, 5);
        }
    }

    @Test
    @Timeout(60)
    void givesCutsToAReaderThatIsFartherThanTheLongestPause(@TempDir Path directory) throws Exception {
        try (var cluster = createCluster(directory, 3)) {
            cluster.startAndInitialize();
            try (var stream = RaftShardStream.connect(TransportSecurity.PLAINTEXT, cluster.getAddresses(), "test")) {
                proxies.forEach(proxy -> proxy.setClientDelayMillis(Messages.MAX_CUT_PAUSE_MILLIS / 2 + 10));
                var cut = stream.takeCut();
                while (cut.isEmpty()) cut = stream.takeCut();
                assertEquals(3, cut.orElseThrow().size());
            }
        }
    }

    @Test
    @Timeout(60)
    void givesCutsAfterTheLatencyBetweenTheLeadersHasRisen(@TempDir Path directory) throws Exception {
        try (var cluster = createCluster(directory, 1)) {
            cluster.startAndInitialize();
            try (var stream = RaftShardStream.connect(TransportSecurity.PLAINTEXT, cluster.getAddresses(), "test")) {
                for (int count = 0; count < 20; count++)
                    assertEquals(1, waitForCut(stream).size());
                proxies.forEach(proxy -> proxy.setCoordinatorDelayMillis(25));
                for (int count = 0; count < 3; count++)
                    assertEquals(1, waitForCut(stream).size());
            }
        }
    }

    /** With one node that reaches every leader, or with none. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    @Timeout(60)
    void givesCutsWhileTheFirstLeaderCannotReachAllLeaders(int refusedCount, @TempDir Path directory) throws Exception {
        try (var cluster = createCluster(directory, 1)) {
            cluster.startAndInitialize();
            try (var stream = RaftShardStream.connect(TransportSecurity.PLAINTEXT, cluster.getAddresses(), "test")) {
                int leaderIndex = findLeaderIndex();
                for (int offset = 0; offset < refusedCount; offset++) {
                    String name = NODE_NAMES.get((leaderIndex + offset) % NODE_NAMES.size());
                    proxies.forEach(proxy -> proxy.refuseCoordinator(name));
                }
                for (int count = 0; count < 40; count++)
                    assertEquals(1, waitForCut(stream).size());
            }
        }
    }

    private static List<LogPosition> waitForCut(RaftShardStream stream) throws Exception {
        var cut = stream.takeCut();
        while (cut.isEmpty()) cut = stream.takeCut();
        return cut.orElseThrow();
    }

    @AfterEach
    void closeProxies() throws IOException {
        for (ClientFilterProxy proxy : proxies) proxy.close();
    }

    private StoreCluster createCluster(Path directory, int groupCount) throws IOException {
        var cluster = new StoreCluster(
                directory,
                options -> options.setGroupCount(groupCount)
                        .setKeptWhenSlow(true)
                        .setListenAddress(listenAddresses.get(
                                NODE_NAMES.indexOf(options.build().nodeName()))));
        for (String address : cluster.getAddresses()) {
            String listenAddress = LoopbackPorts.reserveAddress();
            listenAddresses.add(listenAddress);
            proxies.add(new ClientFilterProxy(address, listenAddress));
        }
        return cluster;
    }

    private static void assertStoreServes(BlockingStore store, long sequence) {
        var commit = new WriteOperation.Commit(0, 1, 1, sequence, 0, new Mutations.Builder().build());
        assertEquals(new WriteResult.Committed(sequence), store.write(commit));
        assertInstanceOf(
                ReadResult.Rows.class,
                store.read(new ReadOperation.Scan(0, 1, sequence, new byte[0], new byte[] {1}, 1, 1)));
        var member = new Member("broker-" + sequence, sequence, "127.0.0.1:1", "127.0.0.1:2", false);
        store.sendHeartbeatsUntil(member, view -> view.members().contains(member));
    }

    private int findLeaderIndex() throws Exception {
        return NODE_NAMES.indexOf(
                new StoreAdmin(TransportSecurity.PLAINTEXT).findLeaderName(listenAddresses, 0, TIMEOUT));
    }
}
