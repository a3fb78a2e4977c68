package io.fenceq.store.raft.consensus.commit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.fenceq.store.raft.consensus.RecordVisitor;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class EntryCompressorTest {
    private static final int RECORD_BYTES = 32;

    private final EntryCompressor compressor = new EntryCompressor(EntryCompressorTest::findRecords);
    private final Random random = new Random(1);

    @Test
    void restoresEntriesOfAnySizeFromTheMiddleOfABuffer() {
        for (int round = 0; round < 200; round++) {
            byte[] entry = createRandomEntry(256 + random.nextInt(256 << random.nextInt(10)));
            for (int i = 2 * RECORD_BYTES; i < entry.length; i++) {
                if (i / RECORD_BYTES % 4 != 0) entry[i] = entry[i - RECORD_BYTES];
            }
            byte[] compressed = compressor.compressEntry(entry);
            assertEquals(ProposalBatcher.COMPRESSED_ENTRY, compressed[0]);
            ByteBuffer stored = ByteBuffer.allocate(compressed.length + 20)
                    .put(7, compressed)
                    .slice(3, compressed.length + 4)
                    .position(4);
            assertEquals(ByteBuffer.wrap(entry), EntryCompressor.decompressEntry(stored));
            assertEquals(4, stored.position());
        }
    }

    @Test
    void leavesAnIncompressibleEntryUnchanged() {
        byte[] entry = createRandomEntry(10_000);
        assertSame(entry, compressor.compressEntry(entry));
    }

    @Test
    void readsTheStoredFormatAndRejectsAWrongLength() {
        ByteBuffer stored =
                ByteBuffer.wrap(HexFormat.of().parseHex("04" + "00000006" + "220100" + "20012a" + "00".repeat(16)));
        assertEquals(
                ByteBuffer.wrap(new byte[] {42}),
                ProposalBatcher.listCommands(stored).get(0));
        assertThrows(IllegalStateException.class, () -> ProposalBatcher.listCommands(stored.putInt(1, 7)));
    }

    private static void findRecords(ByteBuffer command, RecordVisitor visitor) {
        for (int offset = 0; offset + RECORD_BYTES <= command.remaining(); offset += RECORD_BYTES)
            visitor.visitRecord(command.arrayOffset() + offset, RECORD_BYTES, 0);
    }

    /** The entry has one command. */
    private byte[] createRandomEntry(int byteCount) {
        byte[] entry = new byte[byteCount];
        random.nextBytes(entry);
        ByteBuffer.wrap(entry).put(ProposalBatcher.COMMANDS_ENTRY).putInt(byteCount - 1 - Integer.BYTES);
        return entry;
    }
}
