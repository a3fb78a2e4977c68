package io.fenceq.store.raft.consensus.log;

import io.fenceq.store.raft.consensus.common.IoAction;
import io.fenceq.store.raft.consensus.common.Threads;
import io.fenceq.store.raft.consensus.disk.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * Supplies segment files whose blocks are already written, so that an fsync of the log changes no file system metadata.
 * A background thread recycles truncated segments and zero-fills new files.
 */
final class SegmentPool implements AutoCloseable {
    private static final String SPARE_SUFFIX = ".spare";
    private static final int MAX_SPARE_COUNT = 24;
    /** Each chunk is fsynced, so that the log's own fsync never queues behind a whole segment. */
    private static final int ZERO_FILL_CHUNK_BYTES = 256 << 10;

    private final Path directory;
    private final Tuning tuning;
    private final Consumer<Throwable> onFatalError;
    private final Queue<Path> spares = new ConcurrentLinkedQueue<>();
    private final ExecutorService executor = Executors.newSingleThreadExecutor(Threads.createFactory("log-segments"));
    private volatile boolean isClosed;

    SegmentPool(Path directory, Tuning tuning, Consumer<Throwable> onFatalError) throws IOException {
        this.directory = directory;
        this.tuning = tuning;
        this.onFatalError = onFatalError;
        for (Path path : Disk.listFiles(directory)) {
            if (path.toString().endsWith(SPARE_SUFFIX)) {
                recycleFile(path);
            }
        }
    }

    boolean hasSpare() {
        return !spares.isEmpty();
    }

    /** Returns a spare file or, if none is ready, the path of a file that does not exist yet. */
    Path takeFile() {
        Path spare = spares.poll();
        runInBackground(this::prepareSpare);
        return spare != null ? spare : createSparePath();
    }

    /** Removes {@code segment} from the directory in the background. Removals become durable in call order. */
    void recycleSegment(LogSegment segment) {
        runInBackground(() -> {
            segment.close();
            recycleFile(segment.getPath());
        });
    }

    void awaitPendingRemovals() {
        CompletableFuture.runAsync(() -> {}, executor).join();
    }

    private void recycleFile(Path path) throws IOException {
        if (spares.size() < MAX_SPARE_COUNT && Files.size(path) >= tuning.segmentBytes()) {
            Path spare = createSparePath();
            tuning.disk().renameFile(path, spare);
            spares.add(spare);
        } else {
            Files.delete(path);
            tuning.disk().syncDirectory(directory);
        }
    }

    private void prepareSpare() throws IOException {
        if (hasSpare()) {
            return;
        }
        Path spare = createSparePath();
        ByteBuffer zeros = ByteBuffer.allocate(Math.min(ZERO_FILL_CHUNK_BYTES, tuning.segmentBytes()));
        try (FileChannel file = FileChannel.open(spare, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            for (int offset = 0; offset < tuning.segmentBytes() && !isClosed; offset += zeros.capacity()) {
                Disk.writeFully(file, zeros.clear(), offset);
                tuning.disk().syncFile(file);
            }
        }
        spares.add(spare);
    }

    private Path createSparePath() {
        return directory.resolve(UUID.randomUUID() + SPARE_SUFFIX);
    }

    private void runInBackground(IoAction action) {
        executor.execute(() -> action.runOrReport("Preparing a log segment in " + directory, onFatalError));
    }

    @Override
    public void close() {
        isClosed = true;
        Threads.stopExecutor(executor);
    }
}
