package io.fenceq.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;

/** Writes files that hold keys or tokens. */
public final class SecretFiles {
    private SecretFiles() {}

    /**
     * Replaces {@code file} atomically. Only its owner can read a new file. An existing one keeps its owner, group and
     * permissions, so that a node can still read it after root has changed it.
     */
    public static void replaceFile(Path file, String content) throws IOException {
        Path target = Files.exists(file) ? file.toRealPath() : file.toAbsolutePath();
        Path temporary = Files.createTempFile(target.getParent(), ".fenceq", null);
        try {
            Files.writeString(temporary, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
            if (Files.exists(target)) {
                PosixFileAttributes attributes = Files.readAttributes(target, PosixFileAttributes.class);
                var view = Files.getFileAttributeView(temporary, PosixFileAttributeView.class);
                view.setGroup(attributes.group());
                view.setOwner(attributes.owner());
                view.setPermissions(attributes.permissions());
            }
            Files.move(temporary, target, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporary);
        }
    }
}
