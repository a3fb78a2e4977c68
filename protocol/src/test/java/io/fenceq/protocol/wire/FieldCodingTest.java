package io.fenceq.protocol.wire;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Compares {@link FieldWriter} and {@link FieldReader} with the Protobuf library. */
class FieldCodingTest {
    private static final int MESSAGE_COUNT = 2_000;
    private static final int LARGE_FIELD_NUMBER = 2_048;

    private record Values(long varint, int fixed32, long fixed64, ByteString bytes) {
        /** Lengths of one, two and three bytes are about equally likely. */
        static Values create(Random random) {
            byte[] bytes = new byte[random.nextInt(1 << (7 + 4 * random.nextInt(3)))];
            random.nextBytes(bytes);
            return new Values(
                    random.nextLong() >>> random.nextInt(Long.SIZE),
                    random.nextInt() | 1,
                    random.nextLong(),
                    ByteString.copyFrom(bytes));
        }

        byte[] encodeWithLibrary() throws IOException {
            ByteString.Output inner = ByteString.newOutput();
            CodedOutputStream innerOutput = CodedOutputStream.newInstance(inner);
            innerOutput.writeBytes(1, bytes);
            innerOutput.writeFixed64(2, fixed64);
            innerOutput.flush();
            ByteString.Output outer = ByteString.newOutput();
            CodedOutputStream outerOutput = CodedOutputStream.newInstance(outer);
            outerOutput.writeUInt64(1, varint);
            outerOutput.writeBytes(2, inner.toByteString());
            outerOutput.writeFixed32(LARGE_FIELD_NUMBER, fixed32);
            outerOutput.flush();
            return outer.toByteString().toByteArray();
        }
    }

    @Test
    void writerProducesTheBytesOfTheLibrary() throws IOException {
        var random = new Random(1);
        for (int i = 0; i < MESSAGE_COUNT; i++) {
            Values values = Values.create(random);

            var output = new FieldWriter();
            output.writePresentVarint(1, values.varint());
            int lengthOffset = output.beginMessage(2);
            output.writePresentBytes(
                    1, values.bytes().toByteArray(), 0, values.bytes().size());
            output.writePresentFixed64(2, values.fixed64());
            output.endMessage(lengthOffset);
            output.writeFixed32(LARGE_FIELD_NUMBER, values.fixed32());

            assertArrayEquals(values.encodeWithLibrary(), output.toByteArray());
        }
    }

    @Test
    void readerReturnsTheValuesThatTheLibraryWrote() throws IOException {
        var random = new Random(2);
        for (int i = 0; i < MESSAGE_COUNT; i++) {
            Values values = Values.create(random);
            byte[] encoded = values.encodeWithLibrary();

            var input = new FieldReader(encoded, 0, encoded.length);
            assertEquals(1, input.readFieldNumber());
            assertEquals(values.varint(), input.readVarint());
            assertEquals(2, input.readFieldNumber());
            int outerEndOffset = input.enterMessage();
            assertEquals(1, input.readFieldNumber());
            assertArrayEquals(values.bytes().toByteArray(), input.readBytes());
            // Leaving a message skips its unread fields.
            if (random.nextBoolean()) {
                assertEquals(2, input.readFieldNumber());
                assertEquals(values.fixed64(), input.readFixed64());
                assertFalse(input.hasRemaining());
            }
            input.exitMessage(outerEndOffset);
            assertEquals(LARGE_FIELD_NUMBER, input.readFieldNumber());
            assertEquals(values.fixed32(), input.readFixed32());
            assertFalse(input.hasRemaining());
        }
    }

    @Test
    void readerRefusesEveryTruncationOfAField() throws IOException {
        byte[] encoded = new Values(-1, 1, 2, ByteString.copyFrom(new byte[200])).encodeWithLibrary();

        for (int length = 0; length < encoded.length; length++) {
            var input = new FieldReader(encoded, 0, length);
            assertThrows(IllegalArgumentException.class, () -> {
                for (int field = 0; field < 3; field++) {
                    input.readFieldNumber();
                    input.skipValue();
                }
            });
        }
    }

    @Test
    void readerRefusesAnotherWireType() {
        var output = new FieldWriter();
        output.writeVarint(7, 1);
        var input = new FieldReader(output.getArray(), 0, output.size());
        input.readFieldNumber();

        assertEquals(
                "field number 7 has wireType=0 instead of 2",
                assertThrows(IllegalArgumentException.class, input::readBytes).getMessage());
    }
}
