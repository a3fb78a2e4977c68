package io.fenceq.store.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.fenceq.store.raft.rpc.NodeStatus.DiskSpace;
import io.fenceq.store.raft.rpc.SpaceLevel;
import io.fenceq.transport.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;

/** A store node's exclusive use of its directory. */
final class DataDirectory implements AutoCloseable {
    /** The reserve for the log's growth and for flushes, unless {@link #BASE_RESERVE_FRACTION} of the disk is less. */
    private static final long BASE_RESERVE_BYTES = 2L << 30;

    private static final double BASE_RESERVE_FRACTION = 0.1;

    /** The part of the base reserve that writes which add data may not use. */
    private static final double CRITICAL_BASE_FRACTION = 0.75;

    /** What the running compactions write before they delete their inputs. It is never more than all rows. */
    private static final long MAX_COMPACTION_BYTES = 4L << 30;

    /** A drain writes new versions and tombstones, which take this fraction of the rows until they are compacted. */
    private static final double DRAIN_RESERVE_FRACTION = 0.1;

    /** The files hold payloads, and get the process's default permissions. */
    private static final FileAttribute<?> OWNER_ONLY =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

    private final File directory;
    private final long quotaBytes;
    private final FileChannel lockFile;

    private DataDirectory(File directory, long quotaBytes, FileChannel lockFile) {
        this.directory = directory;
        this.quotaBytes = quotaBytes;
        this.lockFile = lockFile;
    }

    /** Creates {@code path} if necessary. The lock ends with {@link #close} or with the process. */
    static DataDirectory lock(Path path, long quotaBytes) throws IOException {
        FileChannel lockFile;
        try {
            DurableFiles.createDirectories(path, OWNER_ONLY);
            lockFile = FileChannel.open(path.resolve("lock"), CREATE, WRITE);
        } catch (IOException e) {
            throw new IOException("cannot write to the data directory " + path + ": " + e, e);
        }
        if (!tryLock(lockFile)) {
            lockFile.close();
            throw new IOException("another store node is using the data directory " + path);
        }
        return new DataDirectory(path.toFile(), quotaBytes, lockFile);
    }

    private static boolean tryLock(FileChannel file) throws IOException {
        try {
            return file.tryLock() != null;
        } catch (OverlappingFileLockException e) {
            return false;
        }
    }

    DiskSpace getDiskSpace() {
        long freeBytes = directory.getUsableSpace();
        long totalBytes = directory.getTotalSpace();
        if (quotaBytes == StoreNodeOptions.NO_DISK_QUOTA) return new DiskSpace(freeBytes, totalBytes);
        // A file that is deleted meanwhile counts as empty.
        long usedBytes = 0;
        for (File file : com.google.common.io.Files.fileTraverser().breadthFirst(directory)) usedBytes += file.length();
        return new DiskSpace(
                Math.max(0, Math.min(freeBytes, quotaBytes - usedBytes)), Math.min(totalBytes, quotaBytes));
    }

    /** Compares the free space with what draining a backlog in table files of {@code rowBytes} takes. */
    SpaceLevel getSpaceLevel(long rowBytes) {
        DiskSpace space = getDiskSpace();
        double baseBytes = Math.min(BASE_RESERVE_BYTES, BASE_RESERVE_FRACTION * space.totalBytes());
        long spareBytes = space.freeBytes() - Math.min(MAX_COMPACTION_BYTES, rowBytes);
        if (spareBytes < CRITICAL_BASE_FRACTION * baseBytes) return SpaceLevel.CRITICAL;
        return spareBytes < baseBytes + DRAIN_RESERVE_FRACTION * rowBytes ? SpaceLevel.LOW : SpaceLevel.SUFFICIENT;
    }

    @Override
    public void close() throws IOException {
        lockFile.close();
    }
}
