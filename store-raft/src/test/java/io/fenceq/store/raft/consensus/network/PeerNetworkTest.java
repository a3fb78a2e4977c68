package io.fenceq.store.raft.consensus.network;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.raft.consensus.ConsensusOptions;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.consensus.ConsensusProto.StatusRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.StatusResponse;
import io.fenceq.store.raft.consensus.disk.Disk;
import io.fenceq.store.raft.consensus.log.Tuning;
import io.fenceq.store.raft.consensus.node.GroupContext;
import io.fenceq.store.raft.consensus.node.NodeIdentity;
import io.fenceq.transport.EventLoops;
import io.fenceq.transport.LoopbackPorts;
import io.fenceq.transport.TransportSecurity;
import io.fenceq.transport.TransportServer;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerNetworkTest {
    private final EventLoop eventLoop = EventLoops.createEventLoop("peers");

    @TempDir
    private Path directory;

    @AfterEach
    void stopEventLoop() {
        EventLoops.stopEventLoop(eventLoop);
    }

    @Test
    void keepsConnectionToNodeAtAddressOfRemovedNode() throws Exception {
        String address = LoopbackPorts.reserveAddress();
        Map<String, String> peers = Map.of("caller", "127.0.0.1:1", "removed", address, "added", address);
        PeerNetwork caller = createNetwork("caller", peers);
        PeerNetwork added = createNetwork("added", peers);
        var connectionCount = new AtomicInteger();
        try (var unused =
                TransportServer.bind(eventLoop, TransportSecurity.PLAINTEXT, address, () -> 0, "added", peer -> {
                    connectionCount.incrementAndGet();
                    return new TransportServer.Assignment(eventLoop, added);
                })) {
            eventLoop.execute(caller.findPeer("added")::maintainConnection);
            waitUntil(() -> caller.isResponsive("added"));
            requestStatus(caller);

            for (int tickCount = 0; tickCount < 5; tickCount++) {
                int expectedCount = tickCount + 2;
                waitUntil(() -> {
                    if (connectionCount.get() < expectedCount)
                        caller.findPeer("removed").maintainConnection();
                    return connectionCount.get() >= expectedCount && caller.isUnreachable("removed");
                });
                requestStatus(caller);
            }

            assertTrue(caller.findPeer("added").isAlive());
            assertFalse(caller.findPeer("removed").isAlive());
        }
    }

    private static void requestStatus(PeerNetwork caller) throws Exception {
        caller.callPeer("added", StatusRequest.getDefaultInstance(), StatusResponse.class)
                .get();
    }

    private void waitUntil(Callable<Boolean> condition) throws Exception {
        while (!eventLoop.submit(condition).get()) Thread.sleep(1);
    }

    private PeerNetwork createNetwork(String name, Map<String, String> peers) throws IOException {
        var options =
                new ConsensusOptions(directory.resolve(name), name, "", peers, 1, "", TransportSecurity.PLAINTEXT);
        return new PeerNetwork(
                new GroupContext(
                        0,
                        options,
                        Tuning.createDefaults(new Disk(), 1),
                        new NodeIdentity(options, new Disk()),
                        eventLoop,
                        null,
                        null),
                Position::getDefaultInstance,
                (sender, request, responder) -> responder.accept(StatusResponse.getDefaultInstance()),
                peerName -> {});
    }
}
