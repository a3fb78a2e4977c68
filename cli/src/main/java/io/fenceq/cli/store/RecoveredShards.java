package io.fenceq.cli.store;

import io.fenceq.cli.backup.BlockingWriter;
import io.fenceq.cli.backup.DataLossWriter;
import io.fenceq.store.ReplicaSetEntry;
import io.fenceq.store.Store;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.move.LayoutRepair;
import io.fenceq.store.move.ShardMover;
import io.fenceq.store.raft.client.RaftShardStream;
import io.fenceq.store.raft.client.RaftStoreClient;
import io.fenceq.store.raft.rpc.ClusterDescription;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.transport.TransportSecurity;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The shards of a replica set that is being recovered. In a store whose sets have changed, only all sets together can tell which
 * those are.
 *
 * @param otherAddresses nodes of the other sets, which a set may have forgotten with its lost writes
 */
record RecoveredShards(ClusterDescription set, List<String> otherAddresses, TransportSecurity security) {
    /** Every node of the replica set must hold the recovery lock. */
    void markShards() throws IOException, InterruptedException {
        if (!hasMoves()) {
            DataLossWriter.markShards(this::connectToSet, this::isInitialShard);
            return;
        }
        LayoutRepair.Result repair;
        try (var stream = RaftShardStream.connect(security, listAddresses(), Messages.RECOVERY_CLIENT_NAME)) {
            var mover = new ShardMover(stream.getSlotStore(), stream, DataLossWriter::createRandomId);
            repair = new LayoutRepair(mover, DataLossWriter.createRandomId(), DataLossWriter.deriveEpochAbove(1))
                    .repairLayout();
        } catch (IOException e) {
            throw new IOException(
                    e.getMessage()
                            + ". Shards have moved, so all replica sets must answer: start or recover the others,"
                            + " and then run this command again",
                    e);
        }
        if (!repair.emptiedShards().isEmpty())
            System.out.println("These shards had no complete copy left, and are now empty: " + repair.emptiedShards());
        DataLossWriter.markShards(this::connectToAllSets, selectShards(repair.layout()));
    }

    boolean areMarkedAndUnused() throws IOException, InterruptedException {
        if (!hasMoves()) return DataLossWriter.isMarkedAndUnused(this::connectToSet, this::isInitialShard);
        try (var writer = new BlockingWriter(this::connectToAllSets)) {
            return DataLossWriter.isMarkedAndUnused(this::connectToAllSets, selectShards(writer.getLayout()));
        }
    }

    private boolean hasMoves() throws IOException, InterruptedException {
        try (var writer = new BlockingWriter(this::connectToSet)) {
            return LayoutRepair.hasMoves(writer.getSlotStore()) || !otherAddresses.isEmpty();
        }
    }

    private boolean isInitialShard(int shard) {
        return set.replicaSet().getSetIndex(shard) == set.replicaSet().index();
    }

    private IntPredicate selectShards(StoreLayout layout) throws IOException {
        ReplicaSetEntry entry = layout.findSetById(set.layout().clusterId());
        if (entry == null) throw new IOException("this replica set has been removed from its store");
        return shard -> layout.getSetIndex(layout.getGroup(shard)) == entry.index();
    }

    private List<String> listAddresses() {
        return Stream.concat(set.replicaAddresses().stream(), otherAddresses.stream())
                .toList();
    }

    private CompletableFuture<Store> connectToSet(EventLoop eventLoop) {
        return RaftStoreClient.connectForRecovery(eventLoop, security, set);
    }

    private CompletableFuture<Store> connectToAllSets(EventLoop eventLoop) {
        return RaftStoreClient.connect(eventLoop, security, listAddresses(), Messages.RECOVERY_CLIENT_NAME);
    }
}
