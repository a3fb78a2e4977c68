package io.fenceq.store.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the last commit of each {@link Witness} of one cluster on the broker's machine, where it outlasts both the process
 * and a rollback of the database. A missing, outdated or damaged file only weakens the detection of a loss. Thread safe.
 *
 * <p>A file has the format version, a hash of the URL's hosts and database, the witness ID, the commit number,
 * the time of its server's verification and a CRC-32C.
 */
final class WitnessFiles implements AutoCloseable {
    private static final int FORMAT_VERSION = 1;
    private static final int FILE_BYTES = 3 * Integer.BYTES + 3 * Long.BYTES;
    private static final Duration SYNC_INTERVAL = Duration.ofSeconds(1);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);
    /** Exceeds {@link ServerStart#LIVENESS_WINDOW}, so no server start waits for the witness of a deleted file. */
    private static final Duration RETENTION = Duration.ofMinutes(1);

    private static final Logger LOG = LoggerFactory.getLogger(WitnessFiles.class);

    private final Path directory;
    private final int locationHash;
    /** Writes only the latest commit, and on its own thread, so that a slow disk delays no commit. */
    private final ExecutorService writerThread = new ThreadPoolExecutor(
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

    // writerThread only.
    private long nextSyncNanos = System.nanoTime();
    private boolean hasDeletedOldFiles;
    private boolean hasLoggedFailure;

    WitnessFiles(Path stateDirectory, long clusterId, DatabaseUrl url) {
        directory = stateDirectory.resolve("postgres-" + clusterId);
        locationHash = Hashing.crc32c().hashString(url.toString(), UTF_8).asInt();
    }

    Path getFile(Witness.Commit commit) {
        return directory.resolve(Long.toString(commit.witnessId()));
    }

    /** Returns the commits of the clients whose hosts and database are this client's if {@code hasSameLocation}, or else the others. */
    List<Witness.Commit> readCommits(boolean hasSameLocation) throws SQLException {
        List<Witness.Commit> commits = new ArrayList<>();
        try {
            for (Path file : listFiles()) {
                ByteBuffer content = readVerifiedContent(file);
                if (!content.hasRemaining()) continue;
                int version = content.getInt();
                if (version != FORMAT_VERSION) throw new IOException(file + " has the unknown version " + version);
                if ((content.getInt() == locationHash) == hasSameLocation)
                    commits.add(new Witness.Commit(content.getLong(), content.getLong(), content.getLong()));
            }
        } catch (IOException e) {
            throw Schema.createRefusal("cannot read the state directory: " + e);
        }
        return commits;
    }

    void saveCommit(Witness.Commit commit) {
        writerThread.execute(() -> {
            try {
                writeFile(commit);
            } catch (IOException e) {
                if (!hasLoggedFailure) {
                    LOG.warn(
                            "Cannot write to --state-dir, so after a restart this broker may not detect that the database has lost commits: {}",
                            e.toString());
                }
                hasLoggedFailure = true;
            }
        });
    }

    @Override
    public void close() {
        writerThread.shutdown();
        if (!Uninterruptibles.awaitTerminationUninterruptibly(writerThread, CLOSE_TIMEOUT))
            LOG.warn("The last write to {} has not finished", directory);
    }

    private void writeFile(Witness.Commit commit) throws IOException {
        ByteBuffer content = ByteBuffer.allocate(FILE_BYTES)
                .putInt(FORMAT_VERSION)
                .putInt(locationHash)
                .putLong(commit.witnessId())
                .putLong(commit.number())
                .putLong(commit.verificationMicros());
        content.putInt(computeChecksum(content.array()));
        boolean isSyncDue = System.nanoTime() - nextSyncNanos >= 0;
        if (isSyncDue) Files.createDirectories(directory);
        Files.write(getFile(commit), content.array(), CREATE, WRITE);
        if (!isSyncDue) return;
        for (Path path : List.of(getFile(commit), directory)) {
            try (FileChannel channel = FileChannel.open(path)) {
                channel.force(false);
            }
        }
        nextSyncNanos = System.nanoTime() + SYNC_INTERVAL.toNanos();
        if (!hasDeletedOldFiles) deleteOldFiles();
        hasDeletedOldFiles = true;
    }

    /** This client has found their commits in the database, so a database that has its own commit has those too. */
    private void deleteOldFiles() throws IOException {
        for (Path file : listFiles()) {
            long modifiedMillis = file.toFile().lastModified();
            if (modifiedMillis < System.currentTimeMillis() - RETENTION.toMillis()) Files.deleteIfExists(file);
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
            boolean isValid = content.limit() >= FILE_BYTES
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
