package io.fenceq.store.raft.consensus.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.function.Predicate;

/**
 * Distinguishes a file from its copies. File systems reuse inodes, so the identity includes a time that no program can
 * set: the birth time. Where the JVM or the file system reports none, it is the change time, which chmod also changes.
 */
public final class FileIdentity {
    private FileIdentity() {}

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
        Object device = Files.getAttribute(path, "unix:dev");
        for (Path file = path.toRealPath();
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
