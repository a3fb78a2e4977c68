package io.fenceq.store.raft;

import static io.fenceq.store.raft.StoreCluster.NODE_NAMES;
import static io.fenceq.store.raft.StoreCluster.TIMEOUT;
import static io.fenceq.store.testing.KnownIssue.expectFailure;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.raft.client.StoreAdmin;
import io.fenceq.store.testing.BlockingStore;
import io.fenceq.transport.LoopbackPorts;
import io.fenceq.transport.TransportSecurity;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The leader reaches its followers, but no client reaches the leader. */
class UnreachableLeaderTest {
    private final List<String> listenAddresses = new ArrayList<>();
    private final List<ClientFilterProxy> proxies = new ArrayList<>();

    @Test
    void servesAClientThatReachesOnlyTheFollowers(@TempDir Path directory) throws Exception {
        try (var cluster = new StoreCluster(
                directory,
                options -> options.setGroupCount(1)
                        .setKeptWhenSlow(true)
                        .setListenAddress(listenAddresses.get(
                                NODE_NAMES.indexOf(options.build().nodeName()))))) {
            for (String address : cluster.getAddresses()) {
                String listenAddress = LoopbackPorts.reserveAddress();
                listenAddresses.add(listenAddress);
                proxies.add(new ClientFilterProxy(address, listenAddress));
            }
            cluster.startAndInitialize();
            var store = new BlockingStore(cluster.connect(), cluster.clientLoop);
            assertInstanceOf(
                    WriteResult.Acquired.class, store.write(new WriteOperation.AcquireLease(0, 1, 0, "broker", 1)));
            int leaderIndex = findLeaderIndex();

            proxies.get(leaderIndex).setDroppingClients(true);

            // Each read times out after 3 s.
            List<ReadOperation> scan = List.of(new ReadOperation.Scan(0, 1, 0, new byte[0], new byte[] {1}, 1, 1));
            boolean isServed = IntStream.range(0, 4)
                    .anyMatch(attempt -> !store.readOnce(scan).contains(ReadResult.UNAVAILABLE));
            assumeTrue(findLeaderIndex() == leaderIndex, "an election has ended the fault");
            expectFailure("no read was served", () -> assertTrue(isServed, "no read was served"));
        } finally {
            for (ClientFilterProxy proxy : proxies) proxy.close();
        }
    }

    private int findLeaderIndex() throws Exception {
        return NODE_NAMES.indexOf(
                new StoreAdmin(TransportSecurity.PLAINTEXT).findLeaderName(listenAddresses, 0, TIMEOUT));
    }
}
