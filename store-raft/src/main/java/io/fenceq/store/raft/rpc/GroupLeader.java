package io.fenceq.store.raft.rpc;

import io.fenceq.transport.Endpoint;
import io.fenceq.transport.Frames;
import io.netty.buffer.ByteBuf;

/** A node that leads a group. {@code clusterId} is that of its replica set, and {@code group} the index within that set. */
public record GroupLeader(Endpoint endpoint, long clusterId, int group) {
    public ByteBuf encode(ByteBuf output) {
        Frames.writeString(Frames.writeString(output, endpoint.name()), endpoint.address());
        return output.writeLong(clusterId).writeInt(group);
    }

    public static GroupLeader decode(ByteBuf input) {
        return new GroupLeader(
                new Endpoint(Frames.readString(input), Frames.readString(input)), input.readLong(), input.readInt());
    }
}
