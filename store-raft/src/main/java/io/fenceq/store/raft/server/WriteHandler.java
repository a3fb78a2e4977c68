package io.fenceq.store.raft.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceq.store.WriteResult;
import io.fenceq.store.raft.codec.WriteCodec;
import io.fenceq.store.raft.consensus.ProposalCallback;
import io.fenceq.store.raft.consensus.ProposalFailure;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.transport.Connection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** Validates write requests and proposes them to the log. Runs on the server's event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Injected delays are never cancelled.
final class WriteHandler {
    /** A late write that would exceed this total is dropped instead. */
    private static final long MAX_LATE_WRITE_BYTES = 128 << 20;

    private static final int EXPECTED_RESULT_BYTES = 16;

    private static final ProposalCallback<List<WriteResult>> DISCARD_OUTCOME = new ProposalCallback<>() {
        @Override
        public void onApplied(List<WriteResult> results) {}

        @Override
        public void onFailed(ProposalFailure failure) {}
    };

    private enum Fault {
        REPLY_LOST,
        DROPPED,
        APPLIED_LATE
    }

    private static final List<Fault> FAULTS = List.of(Fault.values());

    private final EventLoop eventLoop;
    private final WriteTimeouts timeouts;
    private final SplittableRandom random = new SplittableRandom();
    private long lateWriteBytes;

    WriteHandler(EventLoop eventLoop, WriteTimeouts timeouts) {
        this.eventLoop = eventLoop;
        this.timeouts = timeouts;
    }

    /** @throws IllegalArgumentException if {@code request} is invalid */
    void handleWrite(Connection connection, long requestId, GroupReplica group, ByteBuf request) {
        int operationCount = WriteCodec.validateRequest(request, group.isShardOfGroup());
        ByteBuffer command = ByteBuffer.wrap(ByteBufUtil.getBytes(request));
        Reply reply = new Reply(connection, requestId);
        if (random.nextDouble() < timeouts.rate() && group.log().isLeader()) {
            eventLoop.schedule(
                    () -> reply.onApplied(Collections.nCopies(operationCount, WriteResult.UNKNOWN)),
                    timeouts.timeoutMillis(),
                    MILLISECONDS);
            injectFault(group, command);
        } else {
            group.log().proposeCommand(command, reply);
        }
    }

    private void injectFault(GroupReplica group, ByteBuffer command) {
        switch (FAULTS.get(random.nextInt(FAULTS.size()))) {
            case REPLY_LOST -> group.log().proposeCommand(command, DISCARD_OUTCOME);
            case APPLIED_LATE -> proposeLate(group, command);
            case DROPPED -> {}
        }
    }

    /** The proposal does not depend on the connection, so it also happens after the sender has exited. */
    private void proposeLate(GroupReplica group, ByteBuffer command) {
        int commandBytes = command.remaining();
        if (lateWriteBytes + commandBytes > MAX_LATE_WRITE_BYTES) return;
        lateWriteBytes += commandBytes;
        eventLoop.schedule(
                () -> {
                    lateWriteBytes -= commandBytes;
                    group.log().proposeCommand(command, DISCARD_OUTCOME);
                },
                timeouts.timeoutMillis() + 1 + random.nextLong(WriteTimeouts.MAX_LATENESS_MILLIS),
                MILLISECONDS);
    }

    private record Reply(Connection connection, long requestId) implements ProposalCallback<List<WriteResult>> {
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
