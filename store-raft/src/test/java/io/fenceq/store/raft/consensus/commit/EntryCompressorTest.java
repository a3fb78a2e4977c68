package io.fenceq.store.raft.consensus.commit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class EntryCompressorTest {
    private final EntryCompressor compressor = new EntryCompressor();
    private final Random random = new Random(1);

    @Test
    void restoresEntriesOfAnySizeFromTheMiddleOfABuffer() {
        for (int round = 0; round < 200; round++) {
            byte[] entry = createRandomEntry(256 + random.nextInt(256 << random.nextInt(10)));
            for (int i = 64; i < entry.length; i++) {
                if (i / 64 % 4 != 0) entry[i] = entry[i - 64];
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
        ByteBuffer stored = ByteBuffer.wrap(HexFormat.of().parseHex("03" + "00000006" + "60" + "01000000012a"));
        assertEquals(
                ByteBuffer.wrap(new byte[] {42}),
                ProposalBatcher.listCommands(stored).get(0));
        assertThrows(IllegalStateException.class, () -> ProposalBatcher.listCommands(stored.putInt(1, 7)));
    }

    private byte[] createRandomEntry(int byteCount) {
        byte[] entry = new byte[byteCount];
        random.nextBytes(entry);
        entry[0] = ProposalBatcher.COMMANDS_ENTRY;
        return entry;
    }
}
