package io.fenceq.store.raft.rpc;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.raft.codec.WriteCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;

/**
 * Consecutive rows of one shard in a snapshot.
 *
 * @param nextKey the key at which the next chunk starts; empty after the last chunk
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record ExportChunk(LeaseRecord lease, byte[] nextKey, Mutations rows) {
    public ByteBuf encode(ByteBuf output) {
        WriteCodec.encodeLease(lease, output);
        return output.writeByte(nextKey.length).writeBytes(nextKey).writeBytes(rows.getEncoded());
    }

    public static ExportChunk decode(ByteBuf input) {
        return new ExportChunk(
                WriteCodec.decodeLease(input),
                ByteBufUtil.getBytes(input.readSlice(input.readUnsignedByte())),
                new Mutations(ByteBufUtil.getBytes(input)));
    }
}
