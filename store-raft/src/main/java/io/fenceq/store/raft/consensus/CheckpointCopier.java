package io.fenceq.store.raft.consensus;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.fenceq.store.raft.consensus.ConsensusProto.OpenCheckpointRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.OpenCheckpointResponse;
import io.fenceq.store.raft.consensus.ConsensusProto.ReadCheckpointRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.ReadCheckpointResponse;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies a checkpoint from the leader to disk, one chunk at a time, on the thread that calls {@link #join}. */
final class CheckpointCopier extends SnapshotCopier {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointCopier.class);

    /** Limits the dirty pages that a log fsync on the same disk can have to wait for. */
    private static final int MAX_UNSYNCED_BYTES = 8 << 20;

    private static final Pattern FILE_NAME_PATTERN = Pattern.compile("\\w[\\w.-]*");

    private final GroupContext context;
    private final PeerNetwork network;
    private final String leaderName;
    private final SnapshotMeta snapshot;
    private final Path directory;
    private volatile boolean isCancelled;
    private volatile @Nullable CompletableFuture<?> pendingCall;
    private boolean isStarted;

    CheckpointCopier(GroupContext context, PeerNetwork network, String leaderName, SnapshotMeta snapshot) {
        this.context = context;
        this.network = network;
        this.leaderName = leaderName;
        this.snapshot = snapshot;
        this.directory = getDirectory(context);
    }

    static Path getDirectory(GroupContext context) {
        return context.getDirectory().resolve("incoming-checkpoint");
    }

    /** A repeated request of the leader joins the copy that is already running. */
    @Override
    public synchronized void join() {
        if (isStarted) {
            return;
        }
        isStarted = true;
        IoAction copy = () -> {
            try {
                copyFiles();
            } catch (CompletionException e) {
                LOG.warn("Group {}: the copy from {} ended early: {}", context.group(), leaderName, e.getMessage());
                setError(RaftError.EAGAIN, "The copy ended early");
                Disk.deleteDirectory(directory);
            }
        };
        if (!copy.runOrReport("Writing a checkpoint to " + directory, context.onFatalError())) {
            setError(RaftError.EIO, "The copy failed");
        }
    }

    private void copyFiles() throws IOException {
        Disk disk = context.tuning().disk();
        Disk.deleteDirectory(directory);
        disk.createDirectory(directory);
        OpenCheckpointResponse checkpoint =
                callLeader(OpenCheckpointRequest.getDefaultInstance(), OpenCheckpointResponse.class);
        LOG.info(
                "Group {}: copying a checkpoint of {} bytes from {}",
                context.group(),
                checkpoint.getFilesList().stream()
                        .mapToLong(OpenCheckpointResponse.File::getSizeBytes)
                        .sum(),
                leaderName);
        for (int fileIndex = 0; fileIndex < checkpoint.getFilesCount(); fileIndex++) {
            copyFile(checkpoint, fileIndex, disk);
        }
        disk.syncDirectory(directory);
    }

    private void copyFile(OpenCheckpointResponse checkpoint, int fileIndex, Disk disk) throws IOException {
        OpenCheckpointResponse.File source = checkpoint.getFiles(fileIndex);
        if (!FILE_NAME_PATTERN.matcher(source.getName()).matches()) {
            throw new IOException("Checkpoint file names must match " + FILE_NAME_PATTERN);
        }
        ReadCheckpointRequest.Builder request = ReadCheckpointRequest.newBuilder()
                .setCheckpointId(checkpoint.getCheckpointId())
                .setFileIndex(fileIndex);
        try (FileChannel file = FileChannel.open(
                directory.resolve(source.getName()), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            long syncedOffset = 0;
            while (request.getOffset() < source.getSizeBytes()) {
                ByteString data = callLeader(request.build(), ReadCheckpointResponse.class)
                        .getData();
                Disk.writeFully(file, data.asReadOnlyByteBuffer(), request.getOffset());
                request.setOffset(request.getOffset() + data.size());
                if (request.getOffset() - syncedOffset >= MAX_UNSYNCED_BYTES) {
                    disk.syncFile(file);
                    syncedOffset = request.getOffset();
                }
            }
            disk.syncFile(file);
        }
    }

    /** Throws {@link CompletionException} if the leader fails or the copy is cancelled. */
    private <M extends Message> M callLeader(Message request, Class<M> responseClass) {
        CompletableFuture<M> call = network.callPeer(leaderName, request, responseClass);
        pendingCall = call;
        if (isCancelled) {
            cancel();
        }
        return call.join();
    }

    @Override
    public void cancel() {
        isCancelled = true;
        CompletableFuture<?> call = pendingCall;
        if (call != null) {
            call.completeExceptionally(new IOException("cancelled"));
        }
    }

    @Override
    public SnapshotReader getReader() {
        return new OnDemandSnapshots.Reader(snapshot, leaderName, directory);
    }

    @Override
    public void start() {}

    @Override
    public void close() {}
}
