package io.fenceq.store.postgres;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the last commit of each {@link Witness} of one cluster on the broker's machine, where it outlasts both the process
 * and a rollback of the database. A missing, outdated or damaged file only weakens the detection of a loss. Thread safe.
 *
 * <p>A commit is written before it is confirmed, and synced once per second. While either fails, the client confirms nothing.
 *
 * <p>A file has the format version, the witness ID, the commit number, the two times of its {@link Witness.Run}, 8 unused bytes
 * and a CRC-32C. Version 1 has the version, 4 unused bytes, the ID, the number, the verification time and the CRC.
 */
final class WitnessFiles implements AutoCloseable {
    private static final int FORMAT_VERSION = 2;
    private static final int FILE_BYTES = 2 * Integer.BYTES + 5 * Long.BYTES;
    private static final Duration SYNC_INTERVAL = Duration.ofSeconds(1);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);
    /** Exceeds {@link ServerStart#LIVENESS_WINDOW}, so no server start waits for the witness of a deleted file. */
    private static final Duration RETENTION = Duration.ofMinutes(1);

    private static final Logger LOG = LoggerFactory.getLogger(WitnessFiles.class);

    private final Path directory;
    /** A slow fsync delays no commit. */
    private final ExecutorService syncThread = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(1),
            new ThreadFactoryBuilder()
                    .setDaemon(true)
                    .setNameFormat("fenceq-postgres-witness")
                    .build(),
            new ThreadPoolExecutor.DiscardOldestPolicy());

    private volatile boolean hasSyncFailed;
    /** Null unless a call of {@link #saveCommit} is in progress. */
    private volatile @Nullable Long saveStartNanos;
    // Guarded by this.
    private Witness.@Nullable Commit savedCommit;
    private long nextSyncNanos = System.nanoTime();
    // syncThread only.
    private boolean hasDeletedOldFiles;

    WitnessFiles(Path stateDirectory, long clusterId) {
        directory = stateDirectory.resolve("postgres-" + clusterId);
    }

    Path getFile(Witness.Commit commit) {
        return directory.resolve(Long.toString(commit.witnessId()));
    }

    List<Witness.Commit> readCommits() throws SQLException {
        List<Witness.Commit> commits = new ArrayList<>();
        try {
            for (Path file : listFiles()) {
                ByteBuffer content = readVerifiedContent(file);
                if (content.hasRemaining()) commits.add(decodeCommit(file, content));
            }
        } catch (IOException e) {
            throw Schema.createRefusal("cannot read the state directory: " + e);
        }
        return commits;
    }

    /**
     * Writes the later of {@code commit} and the previous one, or throws a refusal. Has no effect after {@link #close}, when the
     * client confirms no further commit.
     */
    synchronized void saveCommit(Witness.Commit commit) throws SQLException {
        if (syncThread.isShutdown()) return;
        Witness.Commit latest = savedCommit != null && savedCommit.number() > commit.number() ? savedCommit : commit;
        savedCommit = latest;
        saveStartNanos = System.nanoTime();
        try {
            writeFile(latest);
            if (hasSyncFailed) syncFile(latest);
        } catch (IOException e) {
            throw Schema.createRefusal(
                    "cannot write to --state-dir, without which this broker confirms no write: " + e);
        } finally {
            saveStartNanos = null;
        }
        if (System.nanoTime() - nextSyncNanos < 0) return;
        nextSyncNanos = System.nanoTime() + SYNC_INTERVAL.toNanos();
        scheduleSync(latest);
    }

    /** Returns whether the disk has been blocking a write for {@code durationNanos}. */
    boolean isStalledFor(long durationNanos) {
        Long startNanos = saveStartNanos;
        return startNanos != null && System.nanoTime() - startNanos >= durationNanos;
    }

    @Override
    public void close() {
        synchronized (this) {
            if (syncThread.isShutdown()) return;
            if (savedCommit != null) scheduleSync(savedCommit);
            syncThread.shutdown();
        }
        if (!Uninterruptibles.awaitTerminationUninterruptibly(syncThread, CLOSE_TIMEOUT))
            LOG.warn("The last write to {} has not finished", directory);
    }

    private static Witness.Commit decodeCommit(Path file, ByteBuffer content) throws IOException {
        int version = content.getInt();
        if (version == 1) {
            content.getInt();
            return new Witness.Commit(content.getLong(), content.getLong(), new Witness.Run(0, content.getLong()));
        }
        if (version != FORMAT_VERSION) throw new IOException(file + " has the unknown version " + version);
        return new Witness.Commit(
                content.getLong(), content.getLong(), new Witness.Run(content.getLong(), content.getLong()));
    }

    private void writeFile(Witness.Commit commit) throws IOException {
        ByteBuffer content = ByteBuffer.allocate(FILE_BYTES)
                .putInt(FORMAT_VERSION)
                .putLong(commit.witnessId())
                .putLong(commit.number())
                .putLong(commit.run().recoveryMicros())
                .putLong(commit.run().verificationMicros())
                .putLong(0);
        content.putInt(computeChecksum(content.array()));
        if (!Files.isDirectory(directory)) Files.createDirectories(directory);
        Files.write(getFile(commit), content.array(), CREATE, WRITE);
    }

    private void scheduleSync(Witness.Commit commit) {
        syncThread.execute(() -> {
            try {
                syncFile(commit);
                if (commit.number() > 0 && !hasDeletedOldFiles) deleteOldFiles();
            } catch (IOException e) {
                // The next call of saveCommit reports it.
                hasSyncFailed = true;
            }
        });
    }

    private void syncFile(Witness.Commit commit) throws IOException {
        for (Path path : List.of(getFile(commit), directory, directory.resolve(".."))) {
            try (FileChannel channel = FileChannel.open(path)) {
                channel.force(false);
            }
        }
        hasSyncFailed = false;
    }

    /** This client has found their commits in the database, so a database that has its own commit has those too. */
    private void deleteOldFiles() {
        hasDeletedOldFiles = true;
        try {
            for (Path file : listFiles()) {
                long modifiedMillis = file.toFile().lastModified();
                if (modifiedMillis < System.currentTimeMillis() - RETENTION.toMillis()) Files.deleteIfExists(file);
            }
        } catch (IOException e) {
            LOG.warn("Cannot delete the old files of --state-dir: {}", e.toString());
        }
    }

    private List<Path> listFiles() throws IOException {
        if (!Files.isDirectory(directory)) return List.of();
        try (Stream<Path> files = Files.list(directory)) {
            return files.toList();
        }
    }

    /** Returns an empty buffer for a file that another process is writing or has deleted, or that a power loss has damaged. */
    private static ByteBuffer readVerifiedContent(Path file) throws IOException {
        try {
            ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
            boolean isValid = content.limit() >= 2 * Integer.BYTES
                    && content.getInt(content.limit() - Integer.BYTES) == computeChecksum(content.array());
            return isValid ? content : content.limit(0);
        } catch (NoSuchFileException e) {
            return ByteBuffer.allocate(0);
        }
    }

    private static int computeChecksum(byte[] content) {
        return Hashing.crc32c()
                .hashBytes(content, 0, content.length - Integer.BYTES)
                .asInt();
    }
}
