package io.fenceq.store.raft.consensus.commit;

import static com.google.common.base.Preconditions.checkState;
import static io.fenceq.store.raft.consensus.commit.ColumnLayout.PADDING_BYTES;
import static io.fenceq.store.raft.consensus.commit.EntryCompressor.FIRST_LONG_INDEX;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Reads the commands of log entries. It expands each into the same array, which therefore stays in the CPU cache. */
public final class EntryReader {
    private byte[] command = {};

    /** A command is valid only during the call of {@code visitor}. Entries of other types have none. */
    public void visitCommands(ByteBuffer entry, Consumer<ByteBuffer> visitor) {
        byte type = entry.get(entry.position());
        if (type == ProposalBatcher.COMPRESSED_ENTRY) {
            visitCompressedCommands(entry, visitor);
        } else if (type == ProposalBatcher.COMMANDS_ENTRY) {
            for (int offset = entry.position() + 1; offset < entry.limit(); ) {
                int length = entry.getInt(offset);
                visitor.accept(entry.slice(offset + Integer.BYTES, length));
                offset += Integer.BYTES + length;
            }
        }
    }

    private void visitCompressedCommands(ByteBuffer entry, Consumer<ByteBuffer> visitor) {
        byte[] input = entry.array();
        int offset = entry.arrayOffset() + entry.position() + 1;
        CodedInputStream header = CodedInputStream.newInstance(input, offset, entry.remaining() - 1);
        ColumnLayout[] layouts;
        int commandCount;
        try {
            layouts = new ColumnLayout[header.readUInt32()];
            commandCount = header.readUInt32();
            for (int i = 0; i < layouts.length; i++) layouts[i] = ColumnLayout.readFrom(header);
        } catch (IOException e) {
            throw new UncheckedIOException("the header of a compressed entry is malformed", e);
        }
        offset += header.getTotalBytesRead();
        for (int i = 0; i < commandCount; i++) {
            int length = ByteBuffer.wrap(input).getInt(offset);
            offset = expandCommand(input, offset + Integer.BYTES, layouts, length);
            visitor.accept(ByteBuffer.wrap(command, 0, length));
        }
        int remainingBytes = entry.arrayOffset() + entry.limit() - offset;
        checkState(
                remainingBytes == PADDING_BYTES, "a compressed entry has %s bytes after its commands", remainingBytes);
    }

    /** Returns the offset in {@code input} after the command. */
    private int expandCommand(byte[] input, int startOffset, ColumnLayout[] layouts, int length) {
        if (command.length < length + PADDING_BYTES) command = new byte[length + length / 2 + PADDING_BYTES];
        int offset = startOffset;
        int recordOffset = 0;
        while (recordOffset < length) {
            int index = input[offset++];
            if (index < 0) index = (index & (FIRST_LONG_INDEX - 1)) << Byte.SIZE | Byte.toUnsignedInt(input[offset++]);
            ColumnLayout layout = layouts[index];
            layout.expandRecord(input, offset, command, recordOffset);
            offset += layout.packedLength;
            recordOffset += layout.recordLength;
        }
        checkState(recordOffset == length, "a compressed command has %s bytes instead of %s", recordOffset, length);
        return offset;
    }
}
