package io.fenceq.store.raft.consensus.commit;

import static io.fenceq.store.raft.consensus.commit.ColumnLayout.PADDING_BYTES;
import static io.fenceq.store.raft.consensus.commit.ColumnLayout.WORD;

import com.google.protobuf.CodedOutputStream;
import io.fenceq.store.raft.consensus.RecordVisitor;
import io.netty.util.collection.LongObjectHashMap;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds one {@link ProposalBatcher#COMPRESSED_ENTRY}, which {@link EntryReader} reads. It cuts the commands into records, and
 * those of equal type and length share a {@link ColumnLayout}. See journal/store-throughput.md.
 *
 * <pre>
 * entry:   type (1), layout count and command count (varints), layouts, commands, padding
 * command: original length (4), and for each record the index of its layout and its packed form
 * index:   one byte below FIRST_LONG_INDEX, and otherwise two big-endian bytes with the highest bit set
 * </pre>
 */
final class EntryCompressor implements RecordVisitor {
    static final int FIRST_LONG_INDEX = 0x80;

    /** Records with more layouts have little in common. */
    private static final int MAX_LAYOUT_COUNT = 1 << 12;

    /** An entry that shrinks by less than one in this many bytes is not worth its compression and expansions. */
    private static final int MIN_SAVING_DIVISOR = 4;

    /** The type of the bytes between the records that the state machine finds. */
    private static final int GAP_TYPE = -1;

    private static final int EXPECTED_RECORD_BYTES = 128;

    private final LongObjectHashMap<Group> groupsByTypeAndLength = new LongObjectHashMap<>();
    private final List<Group> groups = new ArrayList<>();
    private int[] groupIndexesByRecord;
    private int recordCount;

    // The array of the current command, and the end of its last record.
    private byte[] input = {};
    private int inputOffset;

    private EntryCompressor(int byteCount) {
        groupIndexesByRecord = new int[1 + byteCount / EXPECTED_RECORD_BYTES];
    }

    /**
     * Returns null if the result would save too little of {@code entryBytes}, the size of the uncompressed entry.
     *
     * @param recordFinder passes the records of a command to a visitor
     */
    static byte @Nullable [] compressCommands(
            List<ByteBuffer> commands, int entryBytes, BiConsumer<ByteBuffer, RecordVisitor> recordFinder) {
        var compressor = new EntryCompressor(entryBytes);
        for (ByteBuffer command : commands) {
            compressor.input = command.array();
            compressor.inputOffset = command.arrayOffset() + command.position();
            recordFinder.accept(command, compressor);
            compressor.addGapBefore(command.arrayOffset() + command.limit());
            if (compressor.groups.size() > MAX_LAYOUT_COUNT) return null;
        }
        return compressor.encodeEntry(commands, entryBytes - entryBytes / MIN_SAVING_DIVISOR);
    }

    @Override
    public void visitRecord(int offset, int length, int type) {
        addGapBefore(offset);
        addRecord(length, type);
    }

    private void addGapBefore(int offset) {
        if (offset > inputOffset) addRecord(offset - inputOffset, GAP_TYPE);
    }

    private void addRecord(int length, int type) {
        // The map hashes a key by the exclusive or of its halves.
        long key = (type * 0x9e3779b9L) << Integer.SIZE | length;
        Group group = groupsByTypeAndLength.get(key);
        if (group == null) {
            group = new Group(groups.size(), input, inputOffset, length);
            groups.add(group);
            groupsByTypeAndLength.put(key, group);
        } else {
            group.addRecord(input, inputOffset);
        }
        if (recordCount == groupIndexesByRecord.length)
            groupIndexesByRecord = Arrays.copyOf(groupIndexesByRecord, 2 * recordCount);
        groupIndexesByRecord[recordCount++] = group.index;
        inputOffset += length;
    }

    private byte @Nullable [] encodeEntry(List<ByteBuffer> commands, int maxBytes) {
        ColumnLayout[] layouts = new ColumnLayout[groups.size()];
        int byteCount = Integer.BYTES * commands.size() + PADDING_BYTES;
        for (Group group : groups) {
            layouts[group.index] = ColumnLayout.create(group.firstRecord, group.differences);
            int indexBytes = group.index < FIRST_LONG_INDEX ? 1 : 2;
            byteCount += group.recordCount * (indexBytes + layouts[group.index].packedLength);
        }
        byte[] header = encodeHeader(layouts, commands.size());
        if (header.length + byteCount > maxBytes) return null;
        byte[] output = Arrays.copyOf(header, header.length + byteCount);
        int offset = header.length;
        recordCount = 0;
        for (ByteBuffer command : commands) offset = packCommand(command, layouts, output, offset);
        Arrays.fill(output, offset, output.length, (byte) 0);
        return output;
    }

    private static byte[] encodeHeader(ColumnLayout[] layouts, int commandCount) {
        var bytes = new ByteArrayOutputStream();
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        try {
            output.writeRawByte(ProposalBatcher.COMPRESSED_ENTRY);
            output.writeUInt32NoTag(layouts.length);
            output.writeUInt32NoTag(commandCount);
            for (ColumnLayout layout : layouts) layout.writeTo(output);
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    /** Returns the offset in {@code output} after the command. */
    private int packCommand(ByteBuffer command, ColumnLayout[] layouts, byte[] output, int startOffset) {
        ByteBuffer.wrap(output).putInt(startOffset, command.remaining());
        int offset = startOffset + Integer.BYTES;
        byte[] source = command.array();
        int endOffset = command.arrayOffset() + command.limit();
        for (int recordOffset = endOffset - command.remaining(); recordOffset < endOffset; ) {
            int index = groupIndexesByRecord[recordCount++];
            if (index >= FIRST_LONG_INDEX) output[offset++] = (byte) (FIRST_LONG_INDEX | index >> Byte.SIZE);
            output[offset++] = (byte) index;
            ColumnLayout layout = layouts[index];
            layout.packRecord(source, recordOffset, output, offset);
            recordOffset += layout.recordLength;
            offset += layout.packedLength;
        }
        return offset;
    }

    /** The records of one type and length. */
    private static final class Group {
        final int index;
        final int length;
        final byte[] firstRecord;
        int recordCount = 1;

        /** The bits in which a record differs from the first. If it is null, no byte counts as a constant. */
        byte @Nullable [] differences;

        Group(int index, byte[] source, int offset, int length) {
            this.index = index;
            this.length = length;
            firstRecord = new byte[length + PADDING_BYTES];
            System.arraycopy(source, offset, firstRecord, 0, length);
        }

        void addRecord(byte[] source, int offset) {
            recordCount++;
            if (length < Long.BYTES) return;
            if (differences == null) differences = new byte[length];
            byte[] bits = differences;
            int lastOffset = length - Long.BYTES;
            for (int i = 0; i < lastOffset; i += Long.BYTES) addDifferences(source, offset, bits, i);
            addDifferences(source, offset, bits, lastOffset);
        }

        private void addDifferences(byte[] source, int offset, byte[] bits, int wordOffset) {
            long difference = (long) WORD.get(source, offset + wordOffset) ^ (long) WORD.get(firstRecord, wordOffset);
            // A store is rare, and one that overlaps the next load would stall it.
            long knownBits = (long) WORD.get(bits, wordOffset);
            if ((difference & ~knownBits) != 0) WORD.set(bits, wordOffset, knownBits | difference);
        }
    }
}
