package io.fenceq.store.raft.consensus.commit;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.raft.consensus.RecordVisitor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class EntryCompressorTest {
    private record FoundRecord(int offset, int length, int type) {}

    /** A record of a shape has the bytes of {@code constants}, except where {@code isVariable}. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Shape(byte[] constants, boolean[] isVariable, int type) {}

    private final Random random = new Random(1);
    private final IdentityHashMap<ByteBuffer, List<FoundRecord>> recordsByCommand = new IdentityHashMap<>();
    private final EntryReader reader = new EntryReader();

    @Test
    void restoresCommandsOfAnyShapes() {
        for (int round = 0; round < 1000; round++) {
            List<Shape> shapes = Stream.generate(() -> createShape(1 + random.nextInt(1 << random.nextInt(9))))
                    .limit(1 + random.nextInt(1 << random.nextInt(10)))
                    .toList();
            List<ByteBuffer> commands = Stream.generate(
                            () -> createCommand(shapes, random.nextInt(1 << random.nextInt(10))))
                    .limit(1 + random.nextInt(4))
                    .toList();

            byte[] entry = requireNonNull(compressCommands(commands, 1 << 20));

            ByteBuffer stored = ByteBuffer.allocate(entry.length + 7)
                    .put(7, entry)
                    .slice(3, entry.length + 4)
                    .position(4);
            assertEquals(commands, readCommands(stored));
            assertEquals(4, stored.position());
        }
    }

    @Test
    void storesOnlyTheVariableBytesAndOneMorePerRecord() {
        Shape shape = createShape(400);
        int variableCount = 0;
        for (boolean isVariable : shape.isVariable()) variableCount += isVariable ? 1 : 0;
        ByteBuffer command = createCommand(List.of(shape), 1000);

        byte[] entry = requireNonNull(compressCommands(List.of(command), 1 << 20));

        assertTrue(entry.length < 1000 * (variableCount + 2), entry.length + " bytes for " + variableCount);
    }

    @Test
    void leavesIncompressibleCommandsAndThoseWithTooManyLayouts() {
        ByteBuffer command = createCommand(List.of(createShape(100)), 100);
        for (int i = 0; i < command.limit(); i++) command.put(i, (byte) random.nextInt());
        assertNull(compressCommands(List.of(command), command.remaining()));
        List<Shape> shapes = Stream.generate(() -> createShape(8 + random.nextInt(64)))
                .limit(30_000)
                .toList();
        assertNull(compressCommands(List.of(createCommand(shapes, 30_000)), 1 << 30));
    }

    @Test
    void readsTheStoredFormatAndRejectsAWrongLength() {
        String layout = "0a" + "02aabb" + "01" + "05ccccccccdd" + "02";
        String command = "00000014" + "00" + "010203" + "00" + "040506";
        ByteBuffer stored = ByteBuffer.wrap(HexFormat.of().parseHex("050101" + layout + command + "00".repeat(8)));
        byte[] expected = HexFormat.of().parseHex("aabb01ccccccccdd0203" + "aabb04ccccccccdd0506");
        assertEquals(List.of(ByteBuffer.wrap(expected)), readCommands(stored));
        assertThrows(IllegalStateException.class, () -> readCommands(stored.putInt(15, 19)));
    }

    private byte @Nullable [] compressCommands(List<ByteBuffer> commands, int entryBytes) {
        return EntryCompressor.compressCommands(commands, entryBytes, this::findRecords);
    }

    private void findRecords(ByteBuffer command, RecordVisitor visitor) {
        for (FoundRecord record : requireNonNull(recordsByCommand.get(command)))
            visitor.visitRecord(record.offset(), record.length(), record.type());
    }

    private List<ByteBuffer> readCommands(ByteBuffer entry) {
        List<ByteBuffer> commands = new ArrayList<>();
        reader.visitCommands(
                entry,
                command -> commands.add(
                        ByteBuffer.allocate(command.remaining()).put(command).flip()));
        return commands;
    }

    private Shape createShape(int length) {
        byte[] constants = new byte[length];
        random.nextBytes(constants);
        boolean[] isVariable = new boolean[length];
        int meanRunLength = 1 << random.nextInt(7);
        boolean isInColumn = random.nextBoolean();
        for (int i = 0; i < length; i++) {
            isInColumn ^= random.nextInt(meanRunLength) == 0;
            isVariable[i] = isInColumn;
        }
        return new Shape(constants, isVariable, random.nextInt(300));
    }

    /** The command starts inside its array and ends with it. Some records are not reported, so that they form gaps. */
    private ByteBuffer createCommand(List<Shape> shapes, int recordCount) {
        List<Shape> chosen = Stream.generate(() -> shapes.get(random.nextInt(shapes.size())))
                .limit(recordCount)
                .toList();
        int startOffset = random.nextInt(5);
        ByteBuffer bytes = ByteBuffer.allocate(startOffset
                        + chosen.stream()
                                .mapToInt(shape -> shape.constants().length)
                                .sum())
                .position(startOffset);
        List<FoundRecord> records = new ArrayList<>();
        for (Shape shape : chosen) {
            if (shapes.size() == 1 || random.nextInt(10) > 0)
                records.add(new FoundRecord(bytes.position(), shape.constants().length, shape.type()));
            for (int i = 0; i < shape.constants().length; i++)
                bytes.put(shape.isVariable()[i] ? (byte) random.nextInt() : shape.constants()[i]);
        }
        ByteBuffer command = bytes.position(startOffset / 2).slice().position(startOffset - startOffset / 2);
        recordsByCommand.put(command, records);
        return command;
    }
}
