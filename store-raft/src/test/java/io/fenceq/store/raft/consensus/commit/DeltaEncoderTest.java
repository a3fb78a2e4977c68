package io.fenceq.store.raft.consensus.commit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class DeltaEncoderTest {
    private final DeltaEncoder encoder = new DeltaEncoder();
    private final Random random = new Random(1);

    private record TypedRecord(int type, ByteBuffer content) {}

    @Test
    void restoresRecordsWithChangesOfEveryLengthAndDensity() {
        for (int round = 0; round < 3000; round++) {
            byte[][] latestByType = new byte[1 + random.nextInt(5)][];
            Arrays.setAll(latestByType, type -> createRandomBytes(1 + random.nextInt(1 << random.nextInt(10))));
            // The rare large record puts the others beyond the largest distance.
            if (round % 100 == 0) latestByType[0] = createRandomBytes(60_000 + random.nextInt(10_000));
            byte[] digest = createRandomBytes(DeltaFormat.DIGEST_BYTES);
            List<TypedRecord> records = new ArrayList<>();
            for (int i = 1 + random.nextInt(60); i > 0; i--) {
                int type = random.nextInt(latestByType.length);
                latestByType[type] = changeRecord(latestByType[type], digest);
                records.add(new TypedRecord(type, ByteBuffer.wrap(latestByType[type])));
            }
            encodeAndCheck(records);
        }
    }

    @Test
    void storesASharedDigestOnceAndOnlyTheChangedBytesOfACounter() {
        int pairCount = 1000;
        byte[] firstLayout = createRandomBytes(60);
        byte[] secondLayout = createRandomBytes(40);
        List<TypedRecord> records = new ArrayList<>();
        for (int i = 0; i < pairCount; i++) {
            byte[] digest = createRandomBytes(DeltaFormat.DIGEST_BYTES);
            records.add(new TypedRecord(
                    0, ByteBuffer.wrap(firstLayout.clone()).put(3, digest).putLong(30, i)));
            records.add(new TypedRecord(1, ByteBuffer.wrap(secondLayout.clone()).put(9, digest)));
        }
        int length = encodeAndCheck(records);
        assertTrue(length < 27 * pairCount, "length=" + length);
    }

    @Test
    void shortensARunOfEqualBytesWithoutAnEarlierRecord() {
        int length = encodeAndCheck(List.of(new TypedRecord(0, ByteBuffer.allocate(1 << 20))));
        assertTrue(length < 64, "length=" + length);
    }

    @Test
    void decodesEveryOperationOfTheStoredFormat() {
        String digest = "000102030405060708090a0b0c0d0e0f";
        String tokens = "c0" + digest + "12aa" + "e01300" + "d002bbcc" + "ff020001";
        byte[] input = HexFormat.of().parseHex(tokens + "00".repeat(DeltaFormat.PADDING_BYTES));
        byte[] expected = HexFormat.of().parseHex(digest + "aaaaaa" + digest + "bbcc".repeat(9));
        assertEquals(ByteBuffer.wrap(expected), DeltaDecoder.decodeBytes(input, 0, input.length, expected.length));
    }

    private byte[] changeRecord(byte[] record, byte[] digest) {
        byte[] changed = Arrays.copyOf(record, Math.max(1, record.length + random.nextInt(-7, 8) / 7));
        for (int i = random.nextInt(1 << random.nextInt(6)); i > 0; i--) {
            byte[] part = random.nextInt(4) == 0 ? digest : createRandomBytes(random.nextInt(1 << random.nextInt(9)));
            int offset = random.nextInt(changed.length);
            System.arraycopy(part, 0, changed, offset, Math.min(part.length, changed.length - offset));
        }
        return changed;
    }

    /** Returns the length of the encoding, after checking that it decodes to the records. */
    private int encodeAndCheck(List<TypedRecord> records) {
        var concatenated = new ByteArrayOutputStream();
        for (TypedRecord record : records)
            concatenated.writeBytes(record.content().array());
        byte[] input = concatenated.toByteArray();
        encoder.startInput(input, 0);
        int offset = 0;
        for (TypedRecord record : records) {
            encoder.visitRecord(offset, record.content().capacity(), record.type());
            offset += record.content().capacity();
        }
        int length = encoder.finishInput();
        byte[] encoded = Arrays.copyOf(encoder.getOutput(), length);
        assertEquals(ByteBuffer.wrap(input), DeltaDecoder.decodeBytes(encoded, 0, length, input.length));
        return length;
    }

    private byte[] createRandomBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
