package io.fenceq.store.raft.state.archive;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * An open file and a buffer for large sequential transfers, which bypass the page cache if the file system allows it. Filling
 * that cache takes 3 to 10 times the CPU of the transfer itself, and evicts the pages of look-ups. See journal/archive-cost.md.
 */
final class DirectFile implements Closeable {
    /** The offset and the length of each transfer must be multiples of this. */
    static final int ALIGNMENT_BYTES = 4096;

    final FileChannel channel;
    final ByteBuffer buffer;
    final boolean isDirect;
    private final ByteBuf memory;

    /** {@code path} must exist, and {@code bufferBytes} is a multiple of {@link #ALIGNMENT_BYTES}. */
    DirectFile(Path path, OpenOption access, int bufferBytes) throws IOException {
        FileChannel directChannel = tryOpenDirectly(path, access);
        isDirect = directChannel != null;
        channel = directChannel != null ? directChannel : FileChannel.open(path, access);
        memory = Unpooled.directBuffer(bufferBytes + ALIGNMENT_BYTES);
        buffer = memory.nioBuffer(0, memory.capacity())
                .alignedSlice(ALIGNMENT_BYTES)
                .slice(0, bufferBytes);
    }

    static long alignUp(long offset) {
        return (offset + ALIGNMENT_BYTES - 1) & -ALIGNMENT_BYTES;
    }

    @Override
    public void close() throws IOException {
        memory.release();
        channel.close();
    }

    /** Returns null on file systems such as ZFS, whose blocks are larger, and tmpfs before Linux 6.6. */
    private static @Nullable FileChannel tryOpenDirectly(Path path, OpenOption access) {
        try {
            boolean isAligned = ALIGNMENT_BYTES % Files.getFileStore(path).getBlockSize() == 0;
            // Naming this class in the source causes a compiler warning that cannot be suppressed.
            var direct = (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
            return isAligned ? FileChannel.open(path, access, direct) : null;
        } catch (IOException | ReflectiveOperationException | UnsupportedOperationException e) {
            return null;
        }
    }
}
