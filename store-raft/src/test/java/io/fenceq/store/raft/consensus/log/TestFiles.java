package io.fenceq.store.raft.consensus.log;

import com.google.common.collect.Lists;
import io.fenceq.store.raft.consensus.disk.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** Damages, copies and restores data directories. */
public final class TestFiles {
    private TestFiles() {}

    public static void copyDirectory(Path source, Path target) throws IOException {
        Disk.deleteDirectory(target);
        for (Path path : listRecursively(source)) {
            Files.copy(path, target.resolve(source.relativize(path)));
        }
    }

    /** Replaces a node's groups and state, and keeps the identity of its sentinel file and progress record, as a rollback of the block device would. */
    public static void rollBackInPlace(Path backup, Path dataDirectory) throws IOException {
        String progressDirectory = "consensus/group-0/progress";
        Path currentRecord =
                Disk.listFiles(dataDirectory.resolve(progressDirectory)).get(0);
        String identityCrc = currentRecord.getFileName().toString().split("-", 3)[1];
        Path originalRecord = Files.move(currentRecord, dataDirectory.resolve("original-record"));
        for (String subdirectory : List.of("consensus/group-0", "state")) {
            copyDirectory(backup.resolve(subdirectory), dataDirectory.resolve(subdirectory));
        }
        Path copiedRecord =
                Disk.listFiles(dataDirectory.resolve(progressDirectory)).get(0);
        Disk.deleteDirectory(copiedRecord);
        // The second field of a name is the checksum of the identity, which each start renews.
        String[] fields = copiedRecord.getFileName().toString().split("-", 3);
        Files.move(originalRecord, copiedRecord.resolveSibling(String.join("-", fields[0], identityCrc, fields[2])));
    }

    /** Restores like {@code cp -a}: existing files keep their inodes, and get the source's modification time. */
    public static void overwriteFiles(Path source, Path target) throws IOException {
        for (Path path : listRecursively(source)) {
            Path copy = target.resolve(source.relativize(path));
            if (Files.isDirectory(path)) {
                Files.createDirectories(copy);
            } else {
                Files.write(copy, Files.readAllBytes(path));
            }
            Files.setLastModifiedTime(copy, Files.getLastModifiedTime(path));
        }
    }

    /** Deletes what {@code source} lacks, like {@code rsync --delete}. */
    public static void deleteExtraFiles(Path source, Path target) throws IOException {
        for (Path path : Lists.reverse(listRecursively(target))) {
            if (!Files.exists(source.resolve(target.relativize(path)))) Files.delete(path);
        }
    }

    /** Sets every file's change time, like {@code chmod -R} and {@code chown -R}. */
    public static void rewritePermissions(Path directory) throws IOException {
        for (Path path : listRecursively(directory)) {
            Files.setPosixFilePermissions(path, Files.getPosixFilePermissions(path));
            Files.setOwner(path, Files.getOwner(path));
        }
    }

    public static void flipBit(Path file, int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[offset] ^= 1;
        Files.write(file, bytes, StandardOpenOption.WRITE);
    }

    public static List<Path> listSegments(Path logDirectory) throws IOException {
        return Disk.listFiles(logDirectory).stream()
                .filter(path -> path.toString().endsWith(LogSegment.FILE_SUFFIX))
                .toList();
    }

    private static List<Path> listRecursively(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.toList();
        }
    }
}
