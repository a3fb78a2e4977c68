package io.fenceq.store.raft.state.archive;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Writes an {@link ArchiveFile}. It waits for the disk in small steps, because the Raft log's fsync waits for all queued writes. */
final class BlockWriter implements Closeable {
    private static final int STEP_BYTES = 1 << 20;

    private final DirectFile file;
    private final Runnable afterStep;
    private final ByteBuffer number = ByteBuffer.allocate(Integer.BYTES);
    private long offset;

    /** @param afterStep may wait, to limit the rate, or throw, to cancel the file */
    BlockWriter(Path path, Runnable afterStep) throws IOException {
        this.afterStep = afterStep;
        file = new DirectFile(Files.createFile(path), StandardOpenOption.WRITE, STEP_BYTES);
    }

    /** Returns the offset of the next block. */
    long getOffset() {
        return offset;
    }

    void writeBlock(byte[] block, int length) throws IOException {
        appendBytes(block, length);
        appendInt(ArchiveFile.computeChecksum(block, length));
    }

    /** Writes the bytes before the position of {@code footer}, and makes the file durable. */
    @SuppressWarnings("ByteBufferBackingArray") // A block starts at index 0 of its array.
    void finishFile(ByteBuffer footer) throws IOException {
        writeBlock(footer.array(), footer.position());
        appendInt(footer.position());
        file.buffer.position((int) DirectFile.alignUp(file.buffer.position()));
        writeBuffer();
        file.channel.truncate(offset).force(false);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void appendInt(int value) throws IOException {
        appendBytes(number.putInt(0, value).array(), Integer.BYTES);
    }

    private void appendBytes(byte[] bytes, int length) throws IOException {
        for (int start = 0; start < length; ) {
            int count = Math.min(length - start, file.buffer.remaining());
            file.buffer.put(bytes, start, count);
            start += count;
            if (file.buffer.hasRemaining()) break;
            writeBuffer();
            if (!file.isDirect) file.channel.force(false);
            afterStep.run();
        }
        offset += length;
    }

    private void writeBuffer() throws IOException {
        for (file.buffer.flip(); file.buffer.hasRemaining(); ) file.channel.write(file.buffer);
        file.buffer.clear();
    }
}
