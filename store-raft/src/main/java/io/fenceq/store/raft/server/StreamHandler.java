package io.fenceq.store.raft.server;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.MoreExecutors;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.raft.client.CutCoordinator;
import io.fenceq.store.raft.client.CutResult;
import io.fenceq.store.raft.codec.WriteCodec;
import io.fenceq.store.raft.consensus.CommittedLog;
import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.consensus.common.Positions;
import io.fenceq.store.raft.rpc.GroupLeader;
import io.fenceq.store.raft.rpc.Lists;
import io.fenceq.store.raft.rpc.LoggedOperations;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.store.raft.rpc.StreamChunk;
import io.fenceq.store.raft.state.SnapshotExports;
import io.fenceq.store.stream.ShardStream;
import io.fenceq.store.stream.StreamGapException;
import io.fenceq.transport.Connection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Serves the requests of a {@link ShardStream}, on the server's event loop. An invalid request throws {@link
 * IllegalArgumentException}.
 */
final class StreamHandler implements AutoCloseable {
    private static final int MAX_QUEUED_REQUESTS = 256;
    private static final long SHUTDOWN_TIMEOUT_SECONDS = 10;

    /** A reader has one page outstanding. One that has stopped receiving gets no further pages. */
    private static final int MAX_UNSENT_BYTES = 2 * ShardStream.PAGE_BYTES;

    /** A response covers up to this many pages of the log while they have little of the reader's shards. */
    private static final int MAX_SCANNED_PAGE_COUNT = 16;

    /** An estimate. */
    private static final int OPERATION_HEADER_BYTES = 64;

    private final StoreHost host;
    private final List<GroupReplica> groups;
    private final WritePauses pauses;

    /** All readers of the log share one thread, which bounds the CPU time that they take. */
    private final ThreadPoolExecutor logThread = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_REQUESTS),
            new DefaultThreadFactory("fenceq-store-stream"));

    StreamHandler(StoreHost host, List<GroupReplica> groups, WritePauses pauses) {
        this.host = host;
        this.groups = groups;
        this.pauses = pauses;
    }

    void handleRequest(Connection connection, byte type, long requestId, GroupReplica group, ByteBuf body) {
        if (type == Messages.RETAIN_COMMITS) {
            group.log().findCommittedLog().ifPresent(log -> log.holdEntries(body.readLong(), body.readLong()));
            return;
        }
        CommittedLog log = group.log().findCommittedLog().orElse(null);
        if (log == null || !group.log().isLeader() || host.isLockedFor(connection)) {
            connection.send(Messages.encodeRetry(requestId, "not a serving leader"));
            return;
        }
        if (connection.getUnsentBytes() > MAX_UNSENT_BYTES) {
            connection.send(Messages.encodeRetry(requestId, "earlier results are still unsent"));
            return;
        }
        switch (type) {
            case Messages.READ_ROWS ->
                AdminHandler.replyWhenDone(connection, requestId, readRows(group, body), StreamChunk::encode);
            case Messages.READ_COMMITS ->
                AdminHandler.replyWhenDone(connection, requestId, readCommits(log, body), LoggedOperations::encode);
            case Messages.READ_END_POSITION -> {
                Position entry = log.getCommittedEntry();
                connection.send(Messages.startFrame(Messages.RESULT, requestId)
                        .writeLong(entry.getTerm())
                        .writeLong(entry.getIndex()));
            }
            case Messages.GET_BACKUP_HOLD ->
                AdminHandler.replyWhenDone(
                        connection, requestId, log.hasBackupHold(), (isHeld, output) -> output.writeBoolean(isHeld));
            case Messages.START_CUT ->
                connection.send(
                        Messages.startFrame(Messages.RESULT, requestId).writeLong(startCut(group, body.readLong())));
            case Messages.FINISH_CUT ->
                AdminHandler.replyWhenDone(
                        connection, requestId, finishCut(group, log, body.readLong()), StreamHandler::writePosition);
            default -> throw new IllegalArgumentException("unknown request type " + type);
        }
    }

    static void takeCut(Connection connection, long requestId, CutCoordinator coordinator, ByteBuf body) {
        AdminHandler.replyWhenDone(
                connection,
                requestId,
                coordinator.takeCut(Lists.readList(body, () -> GroupLeader.decode(body))),
                CutResult::encode);
    }

    private static void writePosition(Position entry, ByteBuf output) {
        output.writeLong(entry.getTerm()).writeLong(entry.getIndex());
    }

    @Override
    public void close() {
        logThread.getQueue().clear();
        MoreExecutors.shutdownAndAwaitTermination(logThread, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    private CompletableFuture<StreamChunk> readRows(GroupReplica group, ByteBuf request) {
        int shard = request.readInt();
        long minIndex = request.readLong();
        byte[] cursor = ExportHandler.readFirstKey(group, shard, request);
        return CompletableFuture.completedFuture(groups.indexOf(group))
                .thenApply(host::getExports)
                .thenCompose(exports -> exports.readStreamChunk(shard, cursor, minIndex)
                        .thenCompose(chunk -> chunk.isPresent()
                                ? CompletableFuture.completedFuture(chunk)
                                : renewSnapshot(group, exports)
                                        .thenCompose(unused -> exports.readStreamChunk(shard, cursor, 0))))
                .thenApply(Optional::orElseThrow);
    }

    private static CompletableFuture<Long> renewSnapshot(GroupReplica group, SnapshotExports exports) {
        CompletableFuture<Long> renewal = exports.renewStreamSnapshot();
        return group.commitEmptyWrite().thenCompose(unused -> renewal);
    }

    private CompletableFuture<LoggedOperations> readCommits(CommittedLog log, ByteBuf request) {
        Position after = Positions.of(request.readLong(), request.readLong());
        long maxIndex = request.readLong();
        checkArgument(after.getTerm() > 0 && after.getIndex() > 0, "invalid log position %s", Positions.format(after));
        checkArgument(request.readableBytes() <= WriteCodec.MAX_SHARD_COUNT / Byte.SIZE, "the shard set is too long");
        BitSet shards = BitSet.valueOf(ByteBufUtil.getBytes(request));
        return CompletableFuture.completedFuture(log)
                .thenApplyAsync(unused -> readOperations(log, after, maxIndex, shards), logThread);
    }

    private static LoggedOperations readOperations(CommittedLog log, Position after, long maxIndex, BitSet shards) {
        List<WriteOperation> operations = new ArrayList<>();
        CommittedLog.Page page = new CommittedLog.Page(List.of(), after, true);
        int byteCount = 0;
        for (int pageCount = 0;
                pageCount < MAX_SCANNED_PAGE_COUNT && page.hasMore() && byteCount < ShardStream.PAGE_BYTES / 2;
                pageCount++) {
            try {
                page = log.readEntries(page.lastEntry(), maxIndex, ShardStream.PAGE_BYTES - byteCount);
            } catch (IOException e) {
                // The reader's next request gets the failure.
                if (pageCount > 0) break;
                if (e instanceof StreamGapException) return LoggedOperations.createGap(String.valueOf(e.getMessage()));
                throw new CompletionException(e);
            }
            for (ByteBuffer command : page.commands()) {
                for (WriteOperation operation : WriteCodec.decodeRequest(Unpooled.wrappedBuffer(command))) {
                    if (!shards.get(operation.shard())) continue;
                    operations.add(operation);
                    byteCount += OPERATION_HEADER_BYTES
                            + (operation instanceof WriteOperation.Commit commit
                                    ? commit.mutations().getByteCount()
                                    : 0);
                }
            }
        }
        return new LoggedOperations(
                "", page.lastEntry().getTerm(), page.lastEntry().getIndex(), page.hasMore(), operations);
    }

    /** This node draws the ID, so that a repeated request cannot renew a pause that has been interrupted. */
    private long startCut(GroupReplica group, long timeoutMillis) {
        checkArgument(
                timeoutMillis > 0 && timeoutMillis <= Messages.MAX_CUT_PAUSE_MILLIS,
                "timeoutMillis must be 1 to %s, but is %s",
                Messages.MAX_CUT_PAUSE_MILLIS,
                timeoutMillis);
        long pauseId = ThreadLocalRandom.current().nextLong() | 1;
        return pauses.startPause(group, pauseId, timeoutMillis) ? pauseId : 0;
    }

    /**
     * A committed write was sent before the pause, so the writes that caused it were visible before any group's cut was finished.
     * The empty write proves afterwards that no newer leader had made one visible.
     */
    private CompletableFuture<Position> finishCut(GroupReplica group, CommittedLog log, long pauseId) {
        long term = group.getLeaderTerm();
        Position entry = log.getCommittedEntry();
        boolean wasPaused = pauses.isPaused(group, pauseId);
        pauses.endPause(group, pauseId);
        if (!wasPaused) return CompletableFuture.completedFuture(Positions.ZERO);
        return group.commitEmptyWrite()
                .handle((unused, failure) -> failure == null && group.getLeaderTerm() == term ? entry : Positions.ZERO);
    }
}
