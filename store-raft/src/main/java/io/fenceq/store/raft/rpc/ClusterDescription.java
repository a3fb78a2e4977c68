package io.fenceq.store.raft.rpc;

import com.google.protobuf.ByteString;
import io.fenceq.store.LayoutCodec;
import io.fenceq.store.ReplicaSetEntry;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.StoreLayout;
import io.fenceq.transport.Endpoint;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings and the nodes of one replica set.
 *
 * @param layout the one with which this set was created; its cluster ID is the set's ID
 * @param replicas every node; each holds a replica of every group
 * @param storedLayout the layout of the whole store as far as the node knows it, or no bytes while that is the initial one
 */
public record ClusterDescription(
        StoreLayout layout, List<Endpoint> replicas, ReplicaSet replicaSet, ByteString storedLayout) {
    public List<String> replicaAddresses() {
        return replicas.stream().map(Endpoint::address).toList();
    }

    public List<ReplicaSetEntry.Node> listNodes() {
        return replicas.stream()
                .map(replica -> new ReplicaSetEntry.Node(replica.name(), replica.address()))
                .toList();
    }

    /** Returns the locations of the shards that start in this set. */
    public List<ShardLocation> listInitialLocations() {
        return layout.locations().stream()
                .filter(location -> replicaSet.getSetIndex(location.slot()) == replicaSet.index())
                .toList();
    }

    public @Nullable StoreLayout findStoredLayout() {
        return storedLayout.isEmpty() ? null : LayoutCodec.decode(storedLayout.toByteArray());
    }

    public ByteBuf encode(ByteBuf output) {
        output.writeLong(layout.clusterId()).writeInt(layout.groupCount());
        Lists.writeList(output, layout.groupByShard(), output::writeShort);
        Lists.writeEndpoints(output, replicas).writeInt(replicaSet.index()).writeInt(replicaSet.count());
        return Lists.writeBytes(output, storedLayout);
    }

    public static ClusterDescription decode(ByteBuf input) {
        return new ClusterDescription(
                new StoreLayout(
                        input.readLong(),
                        input.readInt(),
                        List.copyOf(Lists.readList(input, input::readUnsignedShort))),
                Lists.readEndpoints(input),
                new ReplicaSet(input.readInt(), input.readInt()),
                Lists.readBytes(input));
    }
}
