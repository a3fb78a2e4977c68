package io.fenceq.store.raft.rpc;

import io.fenceq.store.StoreLayout;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * The layout and the nodes of a store.
 *
 * @param replicaAddresses host:port of every node; each holds a replica of every group
 */
public record ClusterDescription(StoreLayout layout, List<String> replicaAddresses) {
    public ByteBuf encode(ByteBuf output) {
        output.writeLong(layout.clusterId()).writeInt(layout.groupCount());
        Lists.writeList(output, layout.groupByShard(), output::writeShort);
        return Lists.writeStrings(output, replicaAddresses);
    }

    public static ClusterDescription decode(ByteBuf input) {
        return new ClusterDescription(
                new StoreLayout(
                        input.readLong(),
                        input.readInt(),
                        List.copyOf(Lists.readList(input, input::readUnsignedShort))),
                Lists.readStrings(input));
    }
}
