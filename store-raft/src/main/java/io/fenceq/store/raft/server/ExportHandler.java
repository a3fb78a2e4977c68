package io.fenceq.store.raft.server;

import static com.google.common.base.Preconditions.checkArgument;

import io.fenceq.store.Mutations;
import io.fenceq.store.raft.rpc.ExportChunk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Serves the requests of a backup. An invalid request throws {@link IllegalArgumentException}. */
record ExportHandler(StoreHost host, List<GroupReplica> groups, WritePauses pauses) {
    /** For the request of the snapshot. */
    private static final long PAUSE_TIMEOUT_MILLIS = 1_000;

    CompletableFuture<Boolean> pauseWrites(ByteBuf request) {
        GroupReplica group = GroupReplica.readGroup(request, groups);
        long pauseId = request.readLong();
        if (!group.log().isLeader()) return CompletableFuture.failedFuture(new IOException("not the leader"));
        if (pauseId != 0 && !pauses.startPause(group, pauseId, PAUSE_TIMEOUT_MILLIS))
            return CompletableFuture.failedFuture(new IOException("another backup is taking its snapshots"));
        return CompletableFuture.completedFuture(true);
    }

    /** An empty write triggers the snapshot in an idle group, and proves that no newer leader has confirmed a write. */
    CompletableFuture<Long> openExport(ByteBuf request) {
        GroupReplica group = GroupReplica.readGroup(request, groups);
        if (!group.log().isLeader()) return CompletableFuture.failedFuture(new IOException("not the leader"));
        long pauseId = request.readLong();
        if (pauseId != 0 && !pauses.isPaused(group, pauseId)) return createTimeoutFailure();
        CompletableFuture<Long> exportId =
                host.getExports(groups.indexOf(group)).openExport();
        CompletableFuture<Boolean> applied = group.commitEmptyWrite();
        // A snapshot is taken between log entries, and a write that is proposed now could join the empty one's entry.
        return (pauseId == 0 ? applied : pauses.endPauseAfter(applied, group, pauseId))
                .thenCompose(wasPaused -> wasPaused ? exportId : createTimeoutFailure());
    }

    private static CompletableFuture<Long> createTimeoutFailure() {
        return CompletableFuture.failedFuture(
                new IOException("the leaders did not take their snapshots before the pause of their writes timed out"));
    }

    /** Consumes the rest of {@code request}. */
    static byte[] readFirstKey(GroupReplica group, int shard, ByteBuf request) {
        checkArgument(shard >= 0 && group.isShardOfGroup().test(shard), "shard %s is not in the group", shard);
        checkArgument(request.readableBytes() <= Mutations.MAX_KEY_BYTES, "the first key is too long");
        return ByteBufUtil.getBytes(request);
    }

    CompletableFuture<ExportChunk> readChunk(ByteBuf request) {
        GroupReplica group = GroupReplica.readGroup(request, groups);
        long exportId = request.readLong();
        int shard = request.readInt();
        byte[] fromKey = readFirstKey(group, shard, request);
        return CompletableFuture.completedFuture(groups.indexOf(group))
                .thenCompose(index -> host.getExports(index).readChunk(exportId, shard, fromKey))
                .thenApply(chunk -> chunk.orElseThrow(() ->
                        new IllegalStateException("the node no longer has the snapshot; start the backup again")));
    }
}
