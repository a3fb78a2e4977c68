package io.fenceq.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.raft.StoreNode;
import io.fenceq.store.raft.StoreNodeOptions;
import io.fenceq.store.raft.client.StoreAdmin;
import io.fenceq.store.raft.rpc.ReplicaSet;
import io.fenceq.transport.LoopbackPorts;
import io.fenceq.transport.TransportSecurity;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class StoreVerifyCommandTest {
    private final List<StoreNode> nodes = new ArrayList<>();
    private final StringWriter errors = new StringWriter();

    @AfterEach
    void stopNodes() {
        nodes.forEach(StoreNode::close);
    }

    @Test
    void refusesAddressesOfTwoReplicaSets(@TempDir Path directory) throws Exception {
        String first = startReplicaSet(directory, 0);
        String second = startReplicaSet(directory, 1);
        assertEquals(0, verifyStore(first), errors::toString);
        assertEquals(0, verifyStore(second), errors::toString);

        assertEquals(1, verifyStore(first + "," + second));
        assertTrue(errors.toString().contains("are in different replica sets"), errors.toString());
    }

    /** Returns the address of the set's only node. */
    private String startReplicaSet(Path directory, int setIndex) throws Exception {
        String address = LoopbackPorts.reserveAddress();
        var options = StoreNodeOptions.newBuilder(
                        directory.resolve("set-" + setIndex), "store", Map.of("store", address))
                .setReplicaSet(new ReplicaSet(setIndex, 2))
                .setGroupCount(1)
                .setMemoryBudgetBytes(64 << 20);
        nodes.add(StoreNode.start(options.build(), TransportSecurity.PLAINTEXT, error -> {}));
        new StoreAdmin(TransportSecurity.PLAINTEXT).initializeCluster(address, Duration.ofMinutes(1));
        return address;
    }

    /** Returns the exit status. */
    private int verifyStore(String addresses) {
        return FenceqCommand.createCommandLine()
                .setErr(new PrintWriter(errors))
                .execute("store", "verify", "--address=" + addresses);
    }
}
