package io.fenceq.store.raft.server;

import io.fenceq.store.TimeoutInjector;
import io.fenceq.store.WriteResult;
import io.fenceq.store.WriteTimeouts;
import io.fenceq.store.raft.codec.WriteCodec;
import io.fenceq.store.raft.consensus.ProposalCallback;
import io.fenceq.store.raft.consensus.ProposalFailure;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.transport.Connection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;

/** Validates write requests and proposes them to the log. Runs on the server's event loop. */
final class WriteHandler {
    private static final int EXPECTED_RESULT_BYTES = 16;

    private static final ProposalCallback<List<WriteResult>> DISCARD_OUTCOME = new ProposalCallback<>() {
        @Override
        public void onApplied(List<WriteResult> results) {}

        @Override
        public void onFailed(ProposalFailure failure) {}
    };

    private final TimeoutInjector timeoutInjector;
    private final WritePauses pauses;

    WriteHandler(EventLoop eventLoop, WriteTimeouts timeouts, WritePauses pauses) {
        this.pauses = pauses;
        timeoutInjector = new TimeoutInjector(timeouts, eventLoop);
    }

    /** @throws IllegalArgumentException if {@code request} is invalid */
    void handleWrite(Connection connection, long requestId, GroupReplica group, ByteBuf request) {
        ByteBuffer command = ByteBuffer.wrap(ByteBufUtil.getBytes(request));
        int operationCount = WriteCodec.validateRequest(Unpooled.wrappedBuffer(command), group.isShardOfGroup());
        Reply reply = new Reply(connection, requestId);
        if (timeoutInjector.drawTimeout() && group.log().isLeader()) {
            // A late proposal does not depend on the connection, so it also happens after the sender has exited.
            timeoutInjector.injectTimeout(
                    command.remaining(),
                    () -> proposeWrite(group, command, DISCARD_OUTCOME),
                    () -> reply.onApplied(Collections.nCopies(operationCount, WriteResult.UNKNOWN)));
        } else {
            proposeWrite(group, command, reply);
        }
    }

    private void proposeWrite(GroupReplica group, ByteBuffer command, ProposalCallback<List<WriteResult>> callback) {
        pauses.runOrDeferWrite(group, () -> group.log().proposeCommand(command, callback));
    }

    record Reply(Connection connection, long requestId) implements ProposalCallback<List<WriteResult>> {
        @Override
        public void onApplied(List<WriteResult> results) {
            ByteBuf frame = Messages.startFrame(Messages.RESULT, requestId, EXPECTED_RESULT_BYTES * results.size());
            WriteCodec.encodeResults(results, frame);
            connection.send(frame);
        }

        /** Every write is idempotent, so the client may also repeat one whose outcome is unknown. */
        @Override
        public void onFailed(ProposalFailure failure) {
            connection.send(Messages.encodeRetry(requestId, failure.name()));
        }
    }
}
