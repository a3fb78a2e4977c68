package io.fenceq.store.raft;

import static io.fenceq.store.testing.BlockingStore.retryUntil;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.raft.client.StoreAdmin;
import io.fenceq.transport.LoopbackPorts;
import io.fenceq.transport.TransportSecurity;
import java.nio.file.Path;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class StoreReadinessTest {
    @Test
    void nodesAreReadyOnlyWhileAllServeAndReachEachOther(@TempDir Path directory) throws Exception {
        try (var cluster = new StoreCluster(directory, options -> options.setShardCount(4))) {
            for (String name : StoreCluster.NODE_NAMES) cluster.startNode(name);
            waitForCondition(cluster.getNode("store-0"), "store init");
            new StoreAdmin(TransportSecurity.PLAINTEXT)
                    .initializeCluster(cluster.getAddresses().get(0), StoreCluster.TIMEOUT);
            waitUntilAllAreReady(cluster);

            StoreNode stoppedNode = cluster.getNode("store-2");
            cluster.stopNode("store-2");
            assertThrows(
                    CompletionException.class, () -> stoppedNode.createReport().join());
            waitForCondition(cluster.getNode("store-0"), "members [store-2]");

            // It reaches its peers, but they look for it at its previous address.
            var movedOptions = cluster.getOptions("store-2").setListenAddress(LoopbackPorts.reserveAddress());
            try (var movedNode =
                    StoreNode.start(movedOptions.build(), TransportSecurity.PLAINTEXT, Throwable::printStackTrace)) {
                for (int index = 0; index < 40; index++) {
                    assertFalse(movedNode.createReport().join().isReady());
                    Thread.sleep(50);
                }
            }

            cluster.startNode("store-2");
            waitUntilAllAreReady(cluster);
            assertTrue(cluster.getNode("store-2").createReport().join().syncCount() > 0);
        }
    }

    private static void waitUntilAllAreReady(StoreCluster cluster) {
        for (String name : StoreCluster.NODE_NAMES)
            retryUntil(() -> cluster.getNode(name).createReport().join(), NodeReport::isReady);
    }

    private static void waitForCondition(StoreNode node, String expectedText) {
        retryUntil(() -> node.createReport().join().unmetConditions().toString(), text -> text.contains(expectedText));
    }
}
