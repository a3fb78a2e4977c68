package io.fenceq.store.raft.consensus;

import com.google.protobuf.UnsafeByteOperations;
import io.fenceq.store.raft.consensus.ConsensusProto.OpenCheckpointResponse;
import io.fenceq.store.raft.consensus.ConsensusProto.ReadCheckpointRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.ReadCheckpointResponse;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Takes checkpoints for replicas that are too far behind for the log, and serves their files. Runs on workers. */
final class CheckpointServer {
    private static final int CHUNK_BYTES = 1 << 20;

    /** Also covers the time that a follower needs to restore the checkpoint and ask for the log after it. */
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

    private static final class Checkpoint {
        final long id = new SecureRandom().nextLong();
        final Path directory;
        /** Empty while the checkpoint is being taken. */
        volatile List<Path> files = List.of();

        volatile long lastUseNanos = System.nanoTime();

        Checkpoint(Path directory) {
            this.directory = directory;
        }

        boolean isIdle() {
            return !files.isEmpty() && System.nanoTime() - lastUseNanos > IDLE_TIMEOUT_NANOS;
        }
    }

    private final Path directory;
    private final ReplicatedStateMachine<?> stateMachine;
    private final Consumer<Throwable> onFatalError;
    private final Map<String, Checkpoint> checkpointsByPeer = new ConcurrentHashMap<>();

    CheckpointServer(GroupContext context, ReplicatedStateMachine<?> stateMachine) throws IOException {
        this.directory = context.getDirectory().resolve("outgoing-checkpoints");
        this.stateMachine = stateMachine;
        this.onFatalError = context.onFatalError();
        Disk.deleteDirectory(directory);
    }

    /** May be called on any thread. */
    boolean isServing() {
        return !checkpointsByPeer.isEmpty();
    }

    /** May be called on any thread. */
    boolean hasIdleCheckpoint() {
        return checkpointsByPeer.values().stream().anyMatch(Checkpoint::isIdle);
    }

    /** Replaces any earlier checkpoint of {@code peerName}. */
    synchronized OpenCheckpointResponse openCheckpoint(String peerName) throws IOException {
        Checkpoint checkpoint =
                new Checkpoint(Files.createDirectories(directory).resolve(peerName));
        checkpointsByPeer.put(peerName, checkpoint);
        Disk.deleteDirectory(checkpoint.directory);
        IoAction save = () -> stateMachine.saveCheckpoint(checkpoint.directory);
        if (!save.runOrReport("Taking a checkpoint in " + checkpoint.directory, onFatalError)) {
            throw new IOException("The checkpoint failed");
        }
        checkpoint.lastUseNanos = System.nanoTime();
        checkpoint.files = Disk.listFiles(checkpoint.directory);
        OpenCheckpointResponse.Builder response =
                OpenCheckpointResponse.newBuilder().setCheckpointId(checkpoint.id);
        for (Path file : checkpoint.files) {
            response.addFilesBuilder().setName(file.getFileName().toString()).setSizeBytes(Files.size(file));
        }
        return response.build();
    }

    synchronized ReadCheckpointResponse readChunk(String peerName, ReadCheckpointRequest request) throws IOException {
        Checkpoint checkpoint = checkpointsByPeer.get(peerName);
        if (checkpoint == null || checkpoint.id != request.getCheckpointId()) {
            throw new IOException("The checkpoint has expired");
        }
        checkpoint.lastUseNanos = System.nanoTime();
        Path path = checkpoint.files.get(request.getFileIndex());
        try (FileChannel file = FileChannel.open(path)) {
            ByteBuffer chunk = Disk.readBytes(file, request.getOffset(), CHUNK_BYTES);
            if (!chunk.hasRemaining()) {
                throw new IOException(path + " ends before offset " + request.getOffset());
            }
            return ReadCheckpointResponse.newBuilder()
                    .setData(UnsafeByteOperations.unsafeWrap(chunk))
                    .build();
        }
    }

    synchronized void deleteIdleCheckpoints() throws IOException {
        for (Map.Entry<String, Checkpoint> entry : Map.copyOf(checkpointsByPeer).entrySet()) {
            if (entry.getValue().isIdle()) {
                checkpointsByPeer.remove(entry.getKey());
                Disk.deleteDirectory(entry.getValue().directory);
            }
        }
    }
}
