package io.fenceq.store.raft.consensus.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.function.Predicate;

/**
 * Distinguishes a file from its copies. File systems reuse inodes, so the identity includes a time that no program can
 * set: the birth time. Where the JVM or the file system reports none, it is the change time, which chmod also changes.
 */
public final class FileIdentity {
    private FileIdentity() {}

    /** Creates an empty file durably, and returns its identity. On overlayfs, a directory's inode can change at each mount. */
    public static String createFile(Path path, Disk disk) throws IOException {
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            file.force(true);
        }
        disk.syncDirectory(path.resolveSibling("."));
        return readIdentity(path);
    }

    public static String readIdentity(Path path) throws IOException {
        return formatIdentity(path, hasBirthTime(path) ? "creationTime" : "unix:ctime");
    }

    public static boolean hasIdentity(Path path, Predicate<String> isExpectedIdentity) throws IOException {
        return Files.exists(path)
                && (isExpectedIdentity.test(readIdentity(path))
                        || isExpectedIdentity.test(formatIdentity(path, "unix:ctime")));
    }

    /** In place of an unknown birth time the JVM returns 0 or the modification time, which copies preserve. */
    private static boolean hasBirthTime(Path path) throws IOException {
        // On overlayfs, a file can have another device than its directory.
        Path directory = path.resolveSibling(".").toRealPath();
        Object device = Files.getAttribute(directory, "unix:dev");
        for (Path file = directory;
                file != null && Files.getAttribute(file, "unix:dev").equals(device);
                file = file.getParent()) {
            BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
            if (!attributes.creationTime().equals(attributes.lastModifiedTime())) {
                return attributes.creationTime().toMillis() > 0;
            }
        }
        return false;
    }

    /** Releases up to 0.4.0 saved this format with the change time of a new file, which is its birth time. */
    private static String formatIdentity(Path path, String timeAttribute) throws IOException {
        return "{ctime=" + Files.getAttribute(path, timeAttribute) + ", ino=" + Files.getAttribute(path, "unix:ino")
                + "}";
    }
}
