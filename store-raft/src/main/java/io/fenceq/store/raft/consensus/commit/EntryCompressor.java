package io.fenceq.store.raft.consensus.commit;

import static com.google.common.base.Preconditions.checkState;

import io.airlift.compress.lz4.Lz4Compressor;
import io.airlift.compress.lz4.Lz4Decompressor;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Converts a {@link ProposalBatcher#COMMANDS_ENTRY} to and from a {@link ProposalBatcher#COMPRESSED_ENTRY}, which is the type
 * byte, the length of the original (4 bytes), and the original as an LZ4 block. See journal/store-cost.md.
 */
final class EntryCompressor {
    private static final int HEADER_BYTES = 1 + Integer.BYTES;

    /** An entry that shrinks by less than one in this many bytes is not worth its decompression. */
    private static final int MIN_SAVING_DIVISOR = 8;

    private final Lz4Compressor compressor = new Lz4Compressor();
    private byte[] output = {};

    /** Returns the compressed form of {@code entry}, or {@code entry} if that saves too little. */
    byte[] compressEntry(byte[] entry) {
        int maxLength = compressor.maxCompressedLength(entry.length);
        if (output.length < HEADER_BYTES + maxLength) output = new byte[HEADER_BYTES + maxLength];
        int length = HEADER_BYTES + compressor.compress(entry, 0, entry.length, output, HEADER_BYTES, maxLength);
        if (length > entry.length - entry.length / MIN_SAVING_DIVISOR) return entry;
        ByteBuffer.wrap(output).put(ProposalBatcher.COMPRESSED_ENTRY).putInt(entry.length);
        return Arrays.copyOf(output, length);
    }

    /** Returns the original of {@code entry}, or {@code entry} if it is not compressed. Its position is unchanged. */
    static ByteBuffer decompressEntry(ByteBuffer entry) {
        if (entry.get(entry.position()) != ProposalBatcher.COMPRESSED_ENTRY) return entry;
        ByteBuffer original = ByteBuffer.allocate(entry.getInt(entry.position() + 1));
        new Lz4Decompressor()
                .decompress(entry.slice(entry.position() + HEADER_BYTES, entry.remaining() - HEADER_BYTES), original);
        checkState(!original.hasRemaining(), "a compressed entry lacks %s bytes", original.remaining());
        return original.flip();
    }
}
