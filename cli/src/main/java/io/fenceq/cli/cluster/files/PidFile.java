package io.fenceq.cli.cluster.files;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A file that holds a node's process ID and is locked while that process lives. The lock tells a running node from an
 * unrelated process that has reused its ID.
 */
public final class PidFile {
    private PidFile() {}

    /** Claims {@code path} for this process until the returned channel is closed. */
    public static FileChannel claimFile(Path path) throws IOException {
        FileChannel channel = FileChannel.open(path, CREATE, WRITE);
        // findProcess() locks the file for a moment, so wait for the lock unless a process is known to hold it.
        Optional<ProcessHandle> holder = findProcess(path);
        if (holder.isPresent()) {
            channel.close();
            throw new IOException(
                    "the node is already running as process " + holder.get().pid() + ", says " + path);
        }
        channel.lock();
        channel.truncate(0).write(ByteBuffer.wrap((ProcessHandle.current().pid() + "\n").getBytes(US_ASCII)));
        return channel;
    }

    /** Returns the other process that has claimed {@code path}, if any. */
    public static Optional<ProcessHandle> findProcess(Path path) throws IOException {
        if (!Files.exists(path)) return Optional.empty();
        try (FileChannel channel = FileChannel.open(path, READ)) {
            if (channel.tryLock(0, Long.MAX_VALUE, /* shared= */ true) != null) return Optional.empty();
        }
        String pid = Files.readString(path, US_ASCII).strip();
        return pid.isEmpty() ? Optional.empty() : ProcessHandle.of(Long.parseLong(pid));
    }
}
