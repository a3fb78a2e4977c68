package io.fenceq.store.raft.client;

import io.fenceq.store.ReplicaSetEntry;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.move.NewReplicaSet;
import io.fenceq.store.move.Rebalancer;
import io.fenceq.store.move.ShardMover;
import io.fenceq.store.raft.rpc.ClusterDescription;
import io.fenceq.store.raft.rpc.OperatorAction;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Blocking requests that list and change the replica sets of a store. */
public final class ReplicaSetAdmin implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final StoreAdmin admin;
    private final RaftShardStream stream;

    /** {@code seedAddresses} must satisfy {@link ClusterDiscovery}. */
    public ReplicaSetAdmin(TransportSecurity security, List<String> seedAddresses)
            throws IOException, InterruptedException {
        admin = new StoreAdmin(security);
        stream = RaftShardStream.connect(security, seedAddresses, "admin");
    }

    public StoreLayout readLayout() throws IOException, InterruptedException {
        return stream.readLayout();
    }

    /** See {@link RaftShardStream#updateAddresses}. */
    public void updateAddresses() throws IOException, InterruptedException {
        stream.updateAddresses();
    }

    /** {@code addedAddresses} has a node of each set to add. See {@link Rebalancer#changeSets}. */
    public StoreLayout changeSets(List<String> addedAddresses, Set<Integer> removedIndexes, Rebalancer.Host host)
            throws IOException, InterruptedException {
        // An added set would otherwise inherit the addresses of the original of a copy.
        if (readLayout().version() > 0 && !stream.usesStoredAddresses()) updateAddresses();
        StoreLayout layout = readLayout();
        Map<Long, NewReplicaSet> setsById = new LinkedHashMap<>();
        for (String address : addedAddresses) {
            NewReplicaSet set = describeNewSet(address, layout);
            ReplicaSetEntry known = layout.findSetById(set.id());
            if (known != null && removedIndexes.contains(known.index()))
                throw new IOException(
                        "replica set " + known.index() + " is both added and removed; nothing was changed");
            setsById.putIfAbsent(set.id(), set);
        }
        for (NewReplicaSet set : setsById.values()) set.checkUnused(stream.getSlotStore(), layout);
        stream.recordAction(
                OperatorAction.CHANGE_REPLICA_SETS, "added=" + addedAddresses + " removed=" + removedIndexes);
        stream.getSlotStore().adoptLayout(layout);
        var random = new SecureRandom();
        var mover = new ShardMover(stream.getSlotStore(), stream, () -> random.nextLong(2, Long.MAX_VALUE));
        return new Rebalancer(mover, host).changeSets(List.copyOf(setsById.values()), removedIndexes);
    }

    @Override
    public void close() {
        stream.close();
    }

    private NewReplicaSet describeNewSet(String address, StoreLayout layout) throws IOException, InterruptedException {
        ClusterDescription set = admin.describeCluster(address, TIMEOUT);
        int shardCount = set.layout().getShardCount();
        int groupCount = set.layout().groupCount();
        if (shardCount != layout.getShardCount() || groupCount != layout.groupsPerSet()) {
            throw new IOException("the replica set at " + address + " has " + shardCount + " shards and " + groupCount
                    + " groups; create it with --shards " + layout.getShardCount() + " --groups "
                    + layout.groupsPerSet());
        }
        return new NewReplicaSet(set.layout().clusterId(), set.listNodes(), set.listInitialLocations());
    }
}
