package io.fenceq.store.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.fenceq.store.raft.rpc.NodeStatus.DiskSpace;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A store node's exclusive use of its directory. */
final class DataDirectory implements AutoCloseable {
    /** Space is low below this size, which leaves room for compactions, or below a fraction of a small disk. */
    private static final long LOW_SPACE_BYTES = 2L << 30;

    private static final double LOW_SPACE_FRACTION = 0.1;

    private final File directory;
    private final FileChannel lockFile;
    private final Path recoveryLockFile;
    private volatile boolean isRecoveryLocked;

    private DataDirectory(File directory, FileChannel lockFile) {
        this.directory = directory;
        this.lockFile = lockFile;
        recoveryLockFile = directory.toPath().resolve("recovery-lock");
        isRecoveryLocked = Files.exists(recoveryLockFile);
    }

    /** Creates {@code path} if necessary. The lock ends with {@link #close} or with the process. */
    static DataDirectory lock(Path path) throws IOException {
        FileChannel lockFile;
        try {
            lockFile = FileChannel.open(Files.createDirectories(path).resolve("lock"), CREATE, WRITE);
        } catch (IOException e) {
            throw new IOException("cannot write to the data directory " + path + ": " + e, e);
        }
        if (!tryLock(lockFile)) {
            lockFile.close();
            throw new IOException("another store node is using the data directory " + path);
        }
        return new DataDirectory(path.toFile(), lockFile);
    }

    private static boolean tryLock(FileChannel file) throws IOException {
        try {
            return file.tryLock() != null;
        } catch (OverlappingFileLockException e) {
            return false;
        }
    }

    boolean isRecoveryLocked() {
        return isRecoveryLocked;
    }

    void setRecoveryLock(boolean isLocked) throws IOException {
        if (isLocked) {
            Files.write(recoveryLockFile, new byte[0]);
        } else {
            Files.deleteIfExists(recoveryLockFile);
        }
        try (FileChannel channel = FileChannel.open(directory.toPath())) {
            channel.force(true);
        }
        isRecoveryLocked = isLocked;
    }

    DiskSpace getDiskSpace() {
        return new DiskSpace(directory.getUsableSpace(), directory.getTotalSpace());
    }

    boolean isSpaceLow() {
        return directory.getUsableSpace()
                < Math.min(LOW_SPACE_BYTES, (long) (LOW_SPACE_FRACTION * directory.getTotalSpace()));
    }

    @Override
    public void close() throws IOException {
        lockFile.close();
    }
}
