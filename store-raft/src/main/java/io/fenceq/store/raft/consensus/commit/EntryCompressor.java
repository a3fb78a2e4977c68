package io.fenceq.store.raft.consensus.commit;

import io.fenceq.store.raft.consensus.RecordVisitor;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.BiConsumer;

/**
 * Converts a {@link ProposalBatcher#COMMANDS_ENTRY} to and from a {@link ProposalBatcher#COMPRESSED_ENTRY}, which is the type
 * byte, the length of the original (4 bytes), and the original in the {@link DeltaFormat}. See journal/log-encoding.md.
 */
final class EntryCompressor {
    private static final int HEADER_BYTES = 1 + Integer.BYTES;

    /** An entry that shrinks by less than one in this many bytes is not worth its decompression. */
    private static final int MIN_SAVING_DIVISOR = 8;

    private final DeltaEncoder encoder = new DeltaEncoder();
    private final BiConsumer<ByteBuffer, RecordVisitor> recordFinder;

    /** {@code recordFinder} passes the records of a command to a visitor. */
    EntryCompressor(BiConsumer<ByteBuffer, RecordVisitor> recordFinder) {
        this.recordFinder = recordFinder;
    }

    /** Returns the compressed form of {@code entry}, or {@code entry} if that saves too little. */
    byte[] compressEntry(byte[] entry) {
        encoder.startInput(entry, HEADER_BYTES);
        for (ByteBuffer command : ProposalBatcher.listCommands(ByteBuffer.wrap(entry)))
            recordFinder.accept(command, encoder);
        int length = encoder.finishInput();
        if (length > entry.length - entry.length / MIN_SAVING_DIVISOR) return entry;
        ByteBuffer.wrap(encoder.getOutput())
                .put(ProposalBatcher.COMPRESSED_ENTRY)
                .putInt(entry.length);
        return Arrays.copyOf(encoder.getOutput(), length);
    }

    /** Returns the original of {@code entry}, or {@code entry} if it is not compressed. Its position is unchanged. */
    static ByteBuffer decompressEntry(ByteBuffer entry) {
        if (entry.get(entry.position()) != ProposalBatcher.COMPRESSED_ENTRY) return entry;
        int offset = entry.arrayOffset() + entry.position();
        return DeltaDecoder.decodeBytes(
                entry.array(), offset + HEADER_BYTES, offset + entry.remaining(), entry.getInt(entry.position() + 1));
    }
}
