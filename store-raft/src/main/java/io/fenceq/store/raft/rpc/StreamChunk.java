package io.fenceq.store.raft.rpc;

import io.netty.buffer.ByteBuf;

/** Rows of the state after the log entry of {@code term} and {@code index}. */
public record StreamChunk(long term, long index, ExportChunk chunk) {
    public void encode(ByteBuf output) {
        chunk.encode(output.writeLong(term).writeLong(index));
    }

    public static StreamChunk decode(ByteBuf input) {
        return new StreamChunk(input.readLong(), input.readLong(), ExportChunk.decode(input));
    }
}
