package io.fenceq.store.raft.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.rocksdb.RocksDBException;

/**
 * The files of a group's state. {@code current} holds the database and its format version. {@code restored} exists only
 * while a checkpoint replaces it, and takes precedence after a crash.
 */
final class StateDirectory {
    static final String FORMAT_FILE_NAME = "STATE_FORMAT";

    private static final String FORMAT_VERSION = "4";

    /** Version 2 adds kinds of files, 3 the fingerprints in the archive's manifest, and 4 a format of segments. Each is valid in the next. */
    private static final List<String> SUPPORTED_FORMAT_VERSIONS = List.of("1", "2", "3", FORMAT_VERSION);

    private final Path root;
    private final Path current;
    private final Path restored;

    StateDirectory(Path root) {
        this.root = root.toAbsolutePath();
        current = this.root.resolve("current");
        restored = this.root.resolve("restored");
    }

    /** Completes an interrupted restore, or creates an empty database if there is none. */
    RowDatabase openDatabase(StorageResources resources) throws IOException, RocksDBException {
        if (!Files.exists(current) && !Files.exists(restored)) createEmptyState(resources);
        if (Files.exists(restored)) {
            deleteDirectory(current);
            moveDurably(restored, current);
        }
        if (!readSupportedFormat(current).equals(FORMAT_VERSION)) writeFormat(current);
        return new RowDatabase(current, resources, /* isNew= */ false);
    }

    /** Makes {@code checkpoint} the state that {@link #openDatabase} opens, atomically and durably. */
    void installCheckpoint(Path checkpoint) throws IOException {
        readSupportedFormat(checkpoint);
        CheckpointFiles.verifyDatabase(checkpoint, /* minAppliedIndex= */ 0);
        syncFile(checkpoint);
        moveDurably(checkpoint, restored);
    }

    static void writeFormat(Path directory) throws IOException {
        Path temporaryFile = Files.writeString(directory.resolve(FORMAT_FILE_NAME + ".new"), FORMAT_VERSION + "\n");
        syncFile(temporaryFile);
        Files.move(temporaryFile, directory.resolve(FORMAT_FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
        syncFile(directory);
    }

    /** The database is complete before it gets its name, so missing files in it are damage and never a first start. */
    void createEmptyState(StorageResources resources) throws IOException, RocksDBException {
        Path created = root.resolve("created");
        deleteDirectory(created);
        Files.createDirectories(created);
        syncFile(root.resolve(".."));
        new RowDatabase(created, resources, /* isNew= */ true).close();
        writeFormat(created);
        installCheckpoint(created);
    }

    @CanIgnoreReturnValue
    private static String readSupportedFormat(Path directory) throws IOException {
        Path file = directory.resolve(FORMAT_FILE_NAME);
        if (!Files.exists(file)) throw new IOException("the state is damaged: " + file + " is missing");
        String version = Files.readString(file, ISO_8859_1).strip();
        if (!SUPPORTED_FORMAT_VERSIONS.contains(version)) {
            throw new IOException("unknown state format version " + version + " in " + directory
                    + "; this build supports " + SUPPORTED_FORMAT_VERSIONS);
        }
        return version;
    }

    private void moveDurably(Path source, Path target) throws IOException {
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        syncFile(root);
    }

    private static void syncFile(Path fileOrDirectory) throws IOException {
        try (FileChannel channel = FileChannel.open(fileOrDirectory, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    private static void deleteDirectory(Path directory) throws IOException {
        if (!Files.exists(directory)) return;
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) Files.delete(file);
        }
    }
}
