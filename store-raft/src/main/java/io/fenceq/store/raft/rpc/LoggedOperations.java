package io.fenceq.store.raft.rpc;

import io.fenceq.store.WriteOperation;
import io.fenceq.store.raft.codec.WriteCodec;
import io.fenceq.transport.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;

/**
 * The operations on some shards in consecutive log entries, which end with the entry of {@code term} and {@code index}.
 *
 * @param gap why the log does not continue from the reader's position, or empty if it does
 */
public record LoggedOperations(String gap, long term, long index, boolean hasMore, List<WriteOperation> operations) {
    public static LoggedOperations createGap(String reason) {
        return new LoggedOperations(reason, 0, 0, false, List.of());
    }

    public void encode(ByteBuf output) {
        Frames.writeString(output, gap).writeLong(term).writeLong(index).writeBoolean(hasMore);
        WriteCodec.encodeRequest(operations, output);
    }

    public static LoggedOperations decode(ByteBuf input) {
        return new LoggedOperations(
                Frames.readString(input),
                input.readLong(),
                input.readLong(),
                input.readBoolean(),
                WriteCodec.decodeRequest(Unpooled.copiedBuffer(input)));
    }
}
