package io.fenceq.store.raft.state.archive;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class ColumnBlockTest {
    @SuppressWarnings("ArrayRecordComponent") // The components are compared one by one.
    private record Row(byte[] key, long expiresAtMillis, byte[] value) {}

    private final ColumnBlock.Builder builder = new ColumnBlock.Builder();
    private final Random random = new Random(1);
    private int rowNumber;

    /** The blocks differ in the lengths of their rows, and in how many of the bytes vary. */
    @Test
    void returnsTheRowsOfEveryBlock() throws Exception {
        for (int round = 0; round < 2_000; round++) {
            int minValueLength = random.nextInt(1 << random.nextInt(17));
            int lengthCount = 1 << random.nextInt(11);
            int varyingInterval = 1 + random.nextInt(1 << random.nextInt(10));
            List<Row> rows = new ArrayList<>();
            do {
                byte[] value = new byte[minValueLength + random.nextInt(lengthCount)];
                for (int i = 0; i < value.length; i++)
                    value[i] = (byte) (i % varyingInterval == 0 ? random.nextInt() : i);
                int keyLength = Integer.BYTES + random.nextInt(Math.min(lengthCount, RowReader.MAX_KEY_BYTES - 3));
                rows.add(addRow(keyLength, random.nextLong() >> (round % Long.SIZE), value));
            } while (!builder.isFull() && random.nextInt(300) > 0);
            assertArrayEquals(rows.get(rows.size() - 1).key, builder.getLastKey());

            RowReader reader = new ColumnBlock.Reader(finishBlock());

            for (Row row : rows) {
                assertTrue(reader.readNext());
                assertEquals(0, reader.compareKey(row.key, 0, row.key.length));
                assertEquals(row.expiresAtMillis, reader.number);
                assertArrayEquals(
                        row.value,
                        Arrays.copyOfRange(
                                reader.valueBytes, reader.valueOffset, reader.valueOffset + reader.valueLength));
            }
            assertFalse(reader.readNext());
        }
    }

    @Test
    void storesOnlyTheBytesThatVaryAmongRowsOfOneLength() {
        int rowCount = 0;
        for (; !builder.isFull(); rowCount++) {
            ByteBuffer value = ByteBuffer.allocate(50 + rowCount % 2);
            addRow(
                    19,
                    1L << 40,
                    value.putLong(3, random.nextLong())
                            .putInt(30, random.nextInt())
                            .array());
        }

        // Each row has its group, one byte of its key, and 12 of its value.
        int sizeBytes = finishBlock().limit();
        assertTrue(sizeBytes < 14 * rowCount + 200, "sizeBytes=" + sizeBytes + ", rowCount=" + rowCount);
    }

    @Test
    void refusesTheLastKeyOfThePreviousBlock() {
        Row row = addRow(Integer.BYTES, 1, new byte[0]);
        finishBlock();

        assertThrows(IllegalStateException.class, () -> builder.addRow(row.key, 0, row.key.length, 1, row.value, 0, 0));
    }

    private Row addRow(int keyLength, long expiresAtMillis, byte[] value) {
        byte[] key = ByteBuffer.allocate(keyLength).putInt(rowNumber++).array();
        builder.addRow(key, 0, key.length, expiresAtMillis, value, 0, value.length);
        return new Row(key, expiresAtMillis, value);
    }

    private ByteBuffer finishBlock() {
        ByteBuffer output = builder.finishBlock().flip();
        return ByteBuffer.allocate(output.remaining()).put(output).flip();
    }
}
