package io.fenceq.cli.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.fenceq.store.raft.consensus.CatchUpStatus;
import io.fenceq.store.raft.consensus.ChecksumReport;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.store.raft.rpc.NodeStatus;
import io.fenceq.transport.Connection;
import io.fenceq.transport.ConnectionListener;
import io.fenceq.transport.EventLoops;
import io.fenceq.transport.TransportSecurity;
import io.fenceq.transport.TransportServer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** Only the second group has replaced replica b by c. */
class PartlyAppliedChangeTest {
    private final NodeStatus status = new NodeStatus(
            "a", 1, false, new NodeStatus.DiskSpace(1, 2), List.of(createGroup("a", "b"), createGroup("a", "c")));

    @Test
    void listsTheGroupsOfAReplicaThatIsNotInAll() throws IOException {
        ConnectionListener node = new ConnectionListener() {
            @Override
            public void onFrame(Connection connection, ByteBuf frame) {
                assertEquals(Messages.GET_STATUS, frame.readByte());
                connection.send(status.encode(Messages.startFrame(Messages.RESULT, frame.readLong())));
            }

            @Override
            public void onClose(Connection connection, String reason) {}
        };
        var output = new StringWriter();
        EventLoop eventLoop = EventLoops.createEventLoop("scripted-node");
        try (TransportServer server = TransportServer.bind(
                eventLoop,
                TransportSecurity.PLAINTEXT,
                "127.0.0.1:0",
                status::clusterId,
                status.nodeName(),
                peer -> new TransportServer.Assignment(eventLoop, node))) {
            var command = new CommandLine(new StoreReplicasCommand()).setOut(new PrintWriter(output, true));
            assertEquals(0, command.execute("--address", "127.0.0.1:" + server.getPort()));
        } finally {
            EventLoops.stopEventLoop(eventLoop);
        }

        assertEquals(
                List.of("a", "b (only in the groups [0])", "c (only in the groups [1])"),
                output.toString().lines().toList());
    }

    @Test
    void verifiesEachGroupAgainstItsOwnMembers() throws IOException {
        assertEquals(
                "Group 1: [a, c] agree at index 9",
                StoreVerifyCommand.checkReport(status, 1, new ChecksumReport(9, Map.of("a", 5L, "c", 5L))));
        var failure = assertThrows(
                IOException.class,
                () -> StoreVerifyCommand.checkReport(status, 1, new ChecksumReport(9, Map.of("a", 5L))));
        assertEquals("only [a] of [a, c] returned a checksum for group 1", failure.getMessage());
    }

    private static NodeStatus.GroupStatus createGroup(String... replicaNames) {
        return new NodeStatus.GroupStatus(
                true, 3, "a", 9, true, new CatchUpStatus(true, 0, 0), List.of(replicaNames), null);
    }
}
