package io.fenceq.store.raft.state.archive;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** An immutable file of blocks, each followed by its CRC-32C. The last block is a footer, and its length ends the file. */
abstract class ArchiveFile implements BlockReader {
    static final int CHECKSUM_BYTES = Integer.BYTES;

    private static final int FINGERPRINT_BYTES = 4096;

    final Path path;
    final long sizeBytes;
    /** A hash of the first and last bytes, which include the footer's checksum. */
    final long fingerprint;

    private final FileChannel channel;
    private final @Nullable Object fileKey;

    ArchiveFile(Path path) throws IOException {
        this.path = path;
        channel = FileChannel.open(path, StandardOpenOption.READ);
        fileKey = readFileKey(path);
        sizeBytes = channel.size();
        int length = (int) Math.min(sizeBytes, FINGERPRINT_BYTES);
        fingerprint = Hashing.farmHashFingerprint64()
                .newHasher()
                .putBytes(readBytes(0, length))
                .putBytes(readBytes(sizeBytes - length, length))
                .hash()
                .asLong();
    }

    /** Reads every block, and throws if one is corrupt. */
    abstract void verifyBlocks() throws IOException;

    final ByteBuffer readFooter() throws IOException {
        long endOffset = sizeBytes - Integer.BYTES;
        int length = readBytes(endOffset, Integer.BYTES).getInt();
        // Zeros would pass as an empty block, whose checksum is 0.
        if (length == 0) throw createCorruption(endOffset);
        return readBlock(endOffset - CHECKSUM_BYTES - length, length);
    }

    @Override
    @SuppressWarnings("ByteBufferBackingArray") // readBytes allocates the buffer.
    public final ByteBuffer readBlock(long offset, int length) throws IOException {
        if (length < 0) throw createCorruption(offset);
        return verifyBlock(readBytes(offset, length + CHECKSUM_BYTES).array(), offset);
    }

    /** Returns the content of the block that was read from {@code offset}, which ends with its checksum. */
    final ByteBuffer verifyBlock(byte[] block, long offset) throws IOException {
        int length = block.length - CHECKSUM_BYTES;
        ByteBuffer content = ByteBuffer.wrap(block);
        if (content.getInt(length) != computeChecksum(block, length)) throw createCorruption(offset);
        return content.limit(length);
    }

    /** Throws unless {@link #path} still names the open file. The blocks of another would pass their checksums. */
    final void checkPath() throws IOException {
        if (!Objects.equals(fileKey, readFileKey(path)))
            throw new IOException(path + " has been replaced by another file");
    }

    final void close() throws IOException {
        channel.close();
    }

    static int computeChecksum(byte[] bytes, int length) {
        var checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }

    private static @Nullable Object readFileKey(Path path) throws IOException {
        return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    }

    private ByteBuffer readBytes(long offset, int length) throws IOException {
        if (offset < 0 || length < 0 || offset + length > sizeBytes) throw createCorruption(offset);
        ByteBuffer bytes = ByteBuffer.allocate(length);
        while (bytes.hasRemaining()) {
            if (channel.read(bytes, offset + bytes.position()) < 0) throw createCorruption(offset);
        }
        return bytes.flip();
    }

    private IOException createCorruption(long offset) {
        return new IOException(path + " is corrupt at offset " + offset);
    }
}
