package io.fenceq.store.raft.consensus.host;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.raft.consensus.RecordVisitor;
import io.fenceq.store.raft.consensus.ReplicatedStateMachine;
import io.fenceq.store.raft.consensus.StatePosition;
import io.fenceq.store.raft.consensus.common.IoAction;
import io.fenceq.store.raft.consensus.common.Positions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Keeps the first eight bytes of every command in a list, and saves the list only when it is told to flush. */
final class ListStateMachine implements ReplicatedStateMachine<Integer> {
    private static final String STATE_FILE = "state";

    /** Makes a checkpoint several chunks long. */
    private static final int CHECKPOINT_PADDING_BYTES = 3 << 20;

    volatile IoAction beforeCheckpoint = () -> {};
    volatile Runnable beforeApply = () -> {};
    volatile IoAction beforeVerification = () -> {};
    volatile CompletableFuture<Void> lazyFlushPermission = CompletableFuture.completedFuture(null);

    private final Path stateFile;
    private final List<Long> values = new ArrayList<>();
    private int finishedValueCount;
    private long appliedIndex;
    private StatePosition position = StatePosition.ZERO;
    private int restoreCount;

    ListStateMachine(Path directory) throws IOException {
        stateFile = Files.createDirectories(directory).resolve(STATE_FILE);
        if (Files.exists(stateFile)) {
            loadState();
        }
    }

    synchronized List<Long> getValues() {
        return List.copyOf(values);
    }

    synchronized int getRestoreCount() {
        return restoreCount;
    }

    synchronized void corruptFirstValue() {
        values.set(0, values.get(0) + 1);
    }

    @Override
    public synchronized long getAppliedIndex() {
        return appliedIndex;
    }

    @Override
    public synchronized StatePosition getPosition() {
        return position;
    }

    @Override
    public synchronized void setPosition(StatePosition newPosition) {
        position = newPosition;
    }

    @Override
    public synchronized void discardState() throws IOException {
        Files.deleteIfExists(stateFile);
        values.clear();
        finishedValueCount = 0;
        appliedIndex = 0;
        position = StatePosition.ZERO;
    }

    /** Returns the position of the value in the list. */
    /** A command is mostly padding, so it is compressed even if it is alone in its entry. */
    @Override
    public void findRecords(ByteBuffer command, RecordVisitor visitor) {
        int recordBytes = 256;
        for (int offset = command.position(); offset + recordBytes <= command.limit(); offset += recordBytes)
            visitor.visitRecord(command.arrayOffset() + offset, recordBytes, 0);
    }

    @Override
    public Integer applyCommand(ByteBuffer command) {
        beforeApply.run();
        synchronized (this) {
            values.add(command.getLong());
            return values.size() - 1;
        }
    }

    @Override
    public synchronized void finishEntry(long index) {
        assertTrue(index > appliedIndex);
        appliedIndex = index;
        finishedValueCount = values.size();
    }

    @Override
    public synchronized CompletableFuture<Void> flushState() {
        try {
            Path temporaryFile = stateFile.resolveSibling("state.tmp");
            saveState(temporaryFile);
            Files.move(temporaryFile, stateFile, StandardCopyOption.ATOMIC_MOVE);
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public synchronized void saveCheckpoint(Path directory) throws IOException {
        beforeCheckpoint.run();
        saveState(Files.createDirectory(directory).resolve(STATE_FILE));
        Files.write(directory.resolve("padding"), new byte[CHECKPOINT_PADDING_BYTES]);
    }

    @Override
    public CompletableFuture<Void> flushStateLazily() {
        return lazyFlushPermission.thenCompose(unused -> flushState());
    }

    @Override
    public void verifyCheckpointFile(Path file) throws IOException {
        beforeVerification.run();
    }

    @Override
    public synchronized void restoreCheckpoint(Path directory) throws IOException {
        assertEquals(CHECKPOINT_PADDING_BYTES, Files.size(directory.resolve("padding")));
        Files.move(directory.resolve(STATE_FILE), stateFile, StandardCopyOption.ATOMIC_MOVE);
        loadState();
        restoreCount++;
    }

    @Override
    public synchronized CompletableFuture<Long> computeChecksum() {
        return CompletableFuture.completedFuture((long) values.hashCode());
    }

    private void saveState(Path file) throws IOException {
        ByteBuffer bytes =
                ByteBuffer.allocate(Long.BYTES * (4 + finishedValueCount)).putLong(appliedIndex);
        bytes.putLong(position.lastEntry().getTerm())
                .putLong(position.lastEntry().getIndex())
                .putLong(position.storedIndex());
        values.subList(0, finishedValueCount).forEach(bytes::putLong);
        Files.write(file, bytes.array());
    }

    private void loadState() throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(stateFile));
        appliedIndex = bytes.getLong();
        position = new StatePosition(Positions.of(bytes.getLong(), bytes.getLong()), bytes.getLong());
        values.clear();
        while (bytes.hasRemaining()) {
            values.add(bytes.getLong());
        }
        finishedValueCount = values.size();
    }
}
