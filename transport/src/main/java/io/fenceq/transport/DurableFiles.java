package io.fenceq.transport;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;

/** Changes to small files and directories that survive a power loss once the method has returned. */
public final class DurableFiles {
    private DurableFiles() {}

    /** Replaces {@code file} atomically. An existing file keeps its owner, group and permissions. */
    public static void replaceFile(Path file, String content) throws IOException {
        replaceFile(file, content, "rw-rw-rw-");
    }

    /** The umask applies to {@code newFilePermissions}. */
    static void replaceFile(Path file, String content, String newFilePermissions) throws IOException {
        Path target = Files.exists(file) ? file.toRealPath() : file.toAbsolutePath();
        Path directory = Objects.requireNonNull(target.getParent());
        Path temporary = Files.createTempFile(
                directory,
                ".fenceq",
                null,
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(newFilePermissions)));
        try {
            try (FileChannel channel = FileChannel.open(temporary, StandardOpenOption.WRITE)) {
                Files.writeString(temporary, content);
                if (Files.exists(target)) {
                    PosixFileAttributes attributes = Files.readAttributes(target, PosixFileAttributes.class);
                    var view = Files.getFileAttributeView(temporary, PosixFileAttributeView.class);
                    view.setGroup(attributes.group());
                    view.setOwner(attributes.owner());
                    view.setPermissions(attributes.permissions());
                }
                channel.force(true);
            }
            Files.move(temporary, target, StandardCopyOption.ATOMIC_MOVE);
            syncDirectory(directory);
        } finally {
            Files.deleteIfExists(temporary);
        }
    }

    public static void createDirectories(Path directory, FileAttribute<?>... attributes) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent == null || Files.isDirectory(directory)) return;
        createDirectories(parent, attributes);
        Files.createDirectories(directory, attributes);
        syncDirectory(parent);
    }

    public static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }
}
