package io.fenceq.store.raft.state.archive;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.StandardOpenOption;

/** Reads the blocks of a file in large transfers. It suits a caller that reads all of them in ascending order. */
final class ReadAhead implements BlockReader, Closeable {
    private static final int MAX_WINDOW_BYTES = 256 << 10;

    private final ArchiveFile source;
    private final DirectFile file;

    /** The buffer holds the bytes from this offset on, up to its position. */
    private long windowOffset;

    ReadAhead(ArchiveFile source) throws IOException {
        this.source = source;
        source.checkPath();
        int windowBytes = (int) Math.min(MAX_WINDOW_BYTES, DirectFile.alignUp(source.sizeBytes));
        file = new DirectFile(source.path, StandardOpenOption.READ, windowBytes);
    }

    @Override
    public ByteBuffer readBlock(long offset, int length) throws IOException {
        long endOffset = offset + length + ArchiveFile.CHECKSUM_BYTES;
        if (!isInWindow(offset, endOffset)) {
            windowOffset = offset & -DirectFile.ALIGNMENT_BYTES;
            file.channel.read(file.buffer.clear(), windowOffset);
            // The block is larger than the window, or the read was short.
            if (!isInWindow(offset, endOffset)) return source.readBlock(offset, length);
        }
        byte[] bytes = new byte[length + ArchiveFile.CHECKSUM_BYTES];
        file.buffer.get((int) (offset - windowOffset), bytes);
        return source.verifyBlock(bytes, offset);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private boolean isInWindow(long offset, long endOffset) {
        return offset >= windowOffset && endOffset <= windowOffset + file.buffer.position();
    }
}
