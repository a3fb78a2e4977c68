package io.fenceq.store.raft.rpc;

import io.fenceq.store.StoreLayout;
import io.fenceq.transport.Endpoint;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * The layout and the nodes of one replica set.
 *
 * @param replicas every node; each holds a replica of every group
 */
public record ClusterDescription(StoreLayout layout, List<Endpoint> replicas, ReplicaSet replicaSet) {
    public List<String> replicaAddresses() {
        return replicas.stream().map(Endpoint::address).toList();
    }

    public ByteBuf encode(ByteBuf output) {
        output.writeLong(layout.clusterId()).writeInt(layout.groupCount());
        Lists.writeList(output, layout.groupByShard(), output::writeShort);
        return Lists.writeEndpoints(output, replicas)
                .writeInt(replicaSet.index())
                .writeInt(replicaSet.count());
    }

    public static ClusterDescription decode(ByteBuf input) {
        return new ClusterDescription(
                new StoreLayout(
                        input.readLong(),
                        input.readInt(),
                        List.copyOf(Lists.readList(input, input::readUnsignedShort))),
                Lists.readEndpoints(input),
                new ReplicaSet(input.readInt(), input.readInt()));
    }
}
