package io.fenceq.store.raft.state;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.MutationReader;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.raft.codec.WriteCodec;
import io.fenceq.store.raft.consensus.RecordVisitor;
import io.fenceq.store.raft.consensus.ReplicatedStateMachine;
import io.fenceq.store.raft.consensus.StatePosition;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** The state machine of one store group. A command is a write request in the encoding of {@link WriteCodec}. */
public final class GroupStateMachine implements ReplicatedStateMachine<List<WriteResult>>, AutoCloseable {
    private final StateDirectory directory;
    private final StorageResources resources;
    /** Threads other than the apply thread hold the read lock while they use {@link #state}. */
    private final ReadWriteLock stateLock = new ReentrantReadWriteLock();

    private volatile @Nullable GroupState state;
    private volatile long appliedIndex;

    private GroupStateMachine(Path directory, StorageResources resources) {
        this.directory = new StateDirectory(directory);
        this.resources = resources;
    }

    /** Opens the state in {@code directory}, or creates an empty one. */
    public static GroupStateMachine open(Path directory, StorageResources resources) throws IOException {
        GroupStateMachine stateMachine = new GroupStateMachine(directory, resources);
        stateMachine.openState();
        return stateMachine;
    }

    /**
     * Reads on the calling thread, which may be any thread and may wait for the disk. Returns null if this replica has not
     * applied the operation's {@code minSequence} or the {@linkplain #getConsistentIndex consistent index}, or is
     * restoring a checkpoint.
     *
     * @throws IllegalStateException after a storage failure or {@link #close}
     */
    public @Nullable ReadResult read(ReadOperation operation) {
        return read(operation, /* mayReadFiles= */ true);
    }

    /** Without {@code mayReadFiles}, a Get or a scan of the archive that needs a file is {@link ReadResult#UNAVAILABLE}. */
    public @Nullable ReadResult read(ReadOperation operation, boolean mayReadFiles) {
        if (!stateLock.readLock().tryLock()) return null;
        try {
            return getState().read(operation, mayReadFiles);
        } finally {
            stateLock.readLock().unlock();
        }
    }

    /** Returns counters (named {@code *_total}) and gauges, or nothing during a restore. Any thread may call it. */
    public Map<String, Long> getStatistics() {
        if (!stateLock.readLock().tryLock()) return Map.of();
        try {
            return getState().getStatistics();
        } finally {
            stateLock.readLock().unlock();
        }
    }

    /** Returns the shard's applied lease, or null during a restore. Any thread may call it, and never waits. */
    public @Nullable LeaseRecord findLease(int shard) {
        GroupState open = state;
        return open == null ? null : open.getLease(shard);
    }

    /** Returns a recent size of the rows on disk, or 0 during a restore. Any thread may call it, and never waits. */
    public long getTableFileBytes() {
        GroupState open = state;
        return open == null ? 0 : open.getTableFileBytes();
    }

    /** Returns whether rows arrive faster than the disk takes them. Any thread may call it, and never waits. */
    public boolean isWriterBehind() {
        GroupState open = state;
        return open != null && open.isWriterBehind();
    }

    /** Any thread may call it. Throws {@link IllegalStateException} during a restore. */
    public SnapshotExports getExports() {
        return getState().getExports();
    }

    @Override
    public long getAppliedIndex() {
        return appliedIndex;
    }

    @Override
    public StatePosition getPosition() {
        return getState().getPosition();
    }

    @Override
    public void setPosition(StatePosition position) {
        getState().setPosition(position);
    }

    @Override
    public long getConsistentIndex() {
        return getState().getConsistentIndex();
    }

    @Override
    public boolean canApplyWithoutWaiting() {
        GroupState open = state;
        return open != null && open.canApplyWithoutWaiting();
    }

    /** A record is a mutation, and its type is the mutation's kind and first key byte. */
    @Override
    public void findRecords(ByteBuffer command, RecordVisitor visitor) {
        ByteBuf request = Unpooled.wrappedBuffer(command);
        byte[] bytes = request.array();
        for (WriteOperation operation : WriteCodec.decodeRequest(request)) {
            if (!(operation instanceof WriteOperation.Commit commit)) continue;
            MutationReader reader = commit.mutations().createReader();
            for (int offset = reader.getPosition(); reader.readNext(); offset = reader.getPosition()) {
                int type = bytes[offset] << Byte.SIZE | Byte.toUnsignedInt(bytes[reader.getKeyOffset()]);
                visitor.visitRecord(offset, reader.getPosition() - offset, type);
            }
        }
    }

    @Override
    public List<WriteResult> applyCommand(ByteBuffer command) {
        return getState().applyOperations(WriteCodec.decodeRequest(Unpooled.wrappedBuffer(command)));
    }

    @Override
    public void finishEntry(long index) {
        getState().finishEntry(index);
        appliedIndex = index;
    }

    @Override
    public CompletableFuture<Void> flushState() {
        return getState().flushState();
    }

    @Override
    public CompletableFuture<Void> flushStateLazily() {
        return getState().flushStateLazily();
    }

    /** Reads the whole state on a background thread. */
    @Override
    public CompletableFuture<Long> computeChecksum() {
        return getState().computeChecksum();
    }

    @Override
    public void saveCheckpoint(Path checkpointDirectory) throws IOException {
        stateLock.readLock().lock();
        try {
            getState().saveCheckpoint(checkpointDirectory);
            StateDirectory.writeFormat(checkpointDirectory);
        } finally {
            stateLock.readLock().unlock();
        }
    }

    @Override
    public void verifyCheckpointFile(Path file) throws IOException {
        CheckpointFiles.verifyFile(file);
    }

    /** {@code checkpointDirectory} must be on the same file system as the state. */
    @Override
    public void restoreCheckpoint(Path checkpointDirectory) throws IOException {
        replaceState(() -> directory.installCheckpoint(checkpointDirectory));
    }

    @Override
    public void discardState() throws IOException {
        replaceState(() -> directory.createEmptyState(resources));
    }

    private void replaceState(BackgroundTasks.Task installation) throws IOException {
        getState().waitForPendingResults();
        stateLock.writeLock().lock();
        try {
            installation.run();
            close();
            openState();
        } catch (RocksDBException e) {
            throw new IOException("cannot replace the state: " + e.getMessage(), e);
        } finally {
            stateLock.writeLock().unlock();
        }
    }

    /** Discards what is not flushed, which the log restores. The apply thread must have stopped. */
    @Override
    public void close() {
        stateLock.writeLock().lock();
        try {
            GroupState closed = state;
            state = null;
            if (closed != null) closed.close();
        } finally {
            stateLock.writeLock().unlock();
        }
    }

    private void openState() throws IOException {
        RowDatabase database = null;
        try {
            database = directory.openDatabase(resources);
            GroupState opened = new GroupState(database, resources);
            appliedIndex = opened.getAppliedIndex();
            state = opened;
        } catch (RocksDBException e) {
            if (database != null) database.close();
            throw new IOException("cannot open the state: " + e.getMessage(), e);
        }
    }

    private GroupState getState() {
        GroupState open = state;
        if (open == null) throw new IllegalStateException("the state machine is closed");
        return open;
    }
}
