package io.fenceq.cli.store;

import static java.time.ZoneOffset.UTC;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.fenceq.cli.backup.BlockingWriter;
import io.fenceq.cli.backup.DataLossWriter;
import io.fenceq.cli.backup.DataLossWriter.LockCheck;
import io.fenceq.store.LayoutRow;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.ReplicaSetEntry;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.SlotStore;
import io.fenceq.store.Store;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.move.LayoutRepair;
import io.fenceq.store.move.RecoveryLease;
import io.fenceq.store.move.ShardMover;
import io.fenceq.store.raft.client.RaftShardStream;
import io.fenceq.store.raft.client.RaftStoreClient;
import io.fenceq.store.raft.client.StoreAdmin;
import io.fenceq.store.raft.rpc.ClusterDescription;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.transport.TransportSecurity;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The shards of a replica set that is being recovered. In a store whose sets have changed, only all sets together can tell which
 * those are.
 *
 * @param otherAddresses nodes of the other sets, which a set may have forgotten with its lost writes
 */
record RecoveredShards(ClusterDescription set, List<String> otherAddresses, TransportSecurity security) {
    private static final Duration DESCRIPTION_TIMEOUT = Duration.ofSeconds(2);

    /** A repeat of the same command cannot succeed. */
    private static final class PermanentException extends IOException {
        private static final long serialVersionUID = 1;

        PermanentException(String message) {
            super(message);
        }
    }

    /** Returns {@code otherAddresses}, or those that a set of several initial ones has stored. The set must answer. */
    List<String> findOtherAddresses() throws IOException, InterruptedException {
        if (!otherAddresses.isEmpty()) return otherAddresses;
        try (var writer = new BlockingWriter(this::connectToSet)) {
            StoreLayout stored = LayoutRow.findCopy(writer.getSlotStore(), 0);
            if (stored != null) checkAddressesAreUnchanged(stored);
            if (set.replicaSet().count() == 1 || LayoutRepair.hasMoves(writer.getSlotStore())) return otherAddresses;
            StoreLayout initial = LayoutRow.findInitialCopy(writer.getSlotStore());
            if (initial == null) {
                throw new IOException("this replica set does not know the others, whose queues must be paused too;"
                        + " give a node of each as --other-sets, and run this command again");
            }
            checkAddressesAreUnchanged(initial);
            return initial.withoutSet(set.replicaSet().index()).sets().stream()
                    .flatMap(other -> other.nodes().stream())
                    .map(ReplicaSetEntry.Node::address)
                    .toList();
        }
    }

    /** A copy cannot listen on an address of its running original. */
    private void checkAddressesAreUnchanged(StoreLayout stored) throws IOException {
        ReplicaSetEntry entry = stored.findSetById(set.layout().clusterId());
        if (entry == null || stored.sets().size() == 1) return;
        if (entry.nodes().stream().map(ReplicaSetEntry.Node::address).noneMatch(set.replicaAddresses()::contains)) {
            throw new IOException("this replica set has new addresses, so those that it has stored for the others"
                    + " may belong to the original of a copy; give a node of each other set as --other-sets,"
                    + " and run this command again");
        }
    }

    /**
     * Marks the shards of this set, and pauses all queues. Every node of the set must hold the recovery lock.
     *
     * @param peerAddresses the result of {@link #findOtherAddresses}
     * @param waitingAddress one of those, if its set is waiting for its own recovery
     */
    void restoreInPlace(
            List<String> peerAddresses,
            @Nullable String waitingAddress,
            Set<ShardLocation> discardedSlots,
            LockCheck lock)
            throws IOException, InterruptedException {
        // That set may get its disks back instead, and then nothing would pause its queues.
        if (waitingAddress != null) {
            throw new IOException("the replica set of " + waitingAddress
                    + " is waiting for `store recover` too; recover it, and then run this command again");
        }
        boolean needsRepair = hasMoves() || !discardedSlots.isEmpty();
        long historyId = DataLossWriter.createRandomId();
        if (!needsRepair && peerAddresses.isEmpty()) {
            try (var writer = new BlockingWriter(this::connectToSet)) {
                DataLossWriter.restoreInPlace(writer, this::isInitialShard, this::isInitialShard, historyId, lock);
            }
            return;
        }
        var allSets = new RecoveredShards(set, peerAddresses, security);
        try (var stream = RaftShardStream.connect(security, allSets.listAddresses(), Messages.RECOVERY_CLIENT_NAME)) {
            if (needsRepair || stream.getLayout().version() > 0)
                allSets.repairAndRestore(stream, historyId, discardedSlots, lock);
            else allSets.restoreInAllSets(historyId, lock);
        } catch (PermanentException e) {
            throw e;
        } catch (IOException e) {
            throw new IOException(
                    e.getMessage()
                            + ". Unless another command is running, all replica sets must answer: start or recover the others,"
                            + " and then run this command again",
                    e);
        }
    }

    boolean areMarkedAndUnused() throws IOException, InterruptedException {
        boolean hasMoves = hasMoves();
        try (var writer = new BlockingWriter(hasMoves ? this::connectToAllSets : this::connectToSet)) {
            return DataLossWriter.isMarkedAndUnused(
                    writer, hasMoves ? selectShards(writer.getLayout()) : this::isInitialShard);
        }
    }

    /** Prints the shards that this or any earlier recovery has emptied. */
    void printEmptiedShards() throws IOException, InterruptedException {
        if (!hasMoves()) return;
        try (var writer = new BlockingWriter(this::connectToAllSets)) {
            printEmptiedShards(writer);
        }
    }

    private static void printEmptiedShards(BlockingWriter writer) throws IOException, InterruptedException {
        List<Integer> emptyShards = new ArrayList<>();
        Map<LocalDate, List<Integer>> servedShardsByDate = new TreeMap<>();
        DataLossWriter.readHistories(writer, shard -> true).forEach((shard, history) -> {
            if (history.emptiedEpoch() == 0) return;
            LocalDate date = LocalDate.ofInstant(LeaseRecord.deriveTimeFromEpoch(history.emptiedEpoch()), UTC);
            (history.isEmpty() ? emptyShards : servedShardsByDate.computeIfAbsent(date, unused -> new ArrayList<>()))
                    .add(shard);
        });
        servedShardsByDate.forEach((date, shards) -> System.out.println(
                "A recovery on " + date + " (UTC) emptied these shards, which have served since: " + shards));
        if (!emptyShards.isEmpty())
            System.out.println("These shards had no complete copy left, and are now empty: " + emptyShards);
    }

    private void repairAndRestore(
            RaftShardStream stream, long historyId, Set<ShardLocation> discardedSlots, LockCheck lock)
            throws IOException, InterruptedException {
        SlotStore store = stream.getSlotStore();
        RecoveryLease lease = RecoveryLease.acquireLease(
                store, historyId, describeOtherSets(), duration -> Thread.sleep(duration.toMillis()));
        ReplicaSetEntry entry = store.getLayout().findSetById(set.layout().clusterId());
        if (entry == null) {
            lease.releaseLease();
            throw createRemovalError();
        }
        try {
            lock.checkLocked();
        } catch (IOException e) {
            lease.releaseLease();
            throw e;
        }
        ExecutorService renewals = startRenewals(lease);
        try {
            var mover = new ShardMover(store, stream, DataLossWriter::createRandomId);
            LayoutRepair.Result repair = new LayoutRepair(mover, lease, historyId, DataLossWriter.deriveEpochAbove(1))
                    .repairLayout(entry.index(), discardedSlots);
            if (!repair.keptLocations().isEmpty()) {
                System.out.println("These slots may have rows that their shards lack, and serve no more."
                        + " Their rows are kept until you name them in --discard-slots:\n"
                        + SlotNames.formatNamesBySet(repair.keptLocations(), repair.layout()));
            }
            lease.renewLease();
            stream.updateAddresses();
            restoreInAllSets(historyId, lock);
            lease.renewLease();
        } catch (LayoutRepair.UndecidedShardsException e) {
            throw new PermanentException(
                    e.getMessage() + ":\n" + SlotNames.formatNamesBySet(e.getLocations(), store.getLayout()));
        } finally {
            renewals.shutdownNow();
        }
        lease.releaseLease();
    }

    /** A failed renewal ends the renewals. The recovery then fails at its next own use of the lease, if that has been taken over. */
    private static ExecutorService startRenewals(RecoveryLease lease) {
        ExecutorService executor = Executors.newSingleThreadExecutor(new ThreadFactoryBuilder()
                .setNameFormat("fenceq-recovery-lease")
                .setDaemon(true)
                .build());
        var unused = executor.submit(() -> {
            while (true) {
                Thread.sleep(RecoveryLease.RENEWAL_INTERVAL.toMillis());
                lease.renewLease();
            }
        });
        return executor;
    }

    private void restoreInAllSets(long historyId, LockCheck lock) throws IOException, InterruptedException {
        try (var writer = new BlockingWriter(this::connectToAllSets)) {
            DataLossWriter.restoreInPlace(writer, selectShards(writer.getLayout()), shard -> true, historyId, lock);
            printEmptiedShards(writer);
        }
    }

    /** Returns the entry that each other set has for itself in its copy of the layout. */
    private List<ReplicaSetEntry> describeOtherSets() throws InterruptedException {
        List<ReplicaSetEntry> entries = new ArrayList<>();
        for (String address : otherAddresses) {
            try {
                ClusterDescription other = new StoreAdmin(security).describeCluster(address, DESCRIPTION_TIMEOUT);
                StoreLayout copy = other.findStoredLayout();
                ReplicaSetEntry entry =
                        copy == null ? null : copy.findSetById(other.layout().clusterId());
                if (entry != null) entries.add(entry.withNodes(other.listNodes()));
            } catch (IOException e) {
                System.out.println(address + ": " + e.getMessage());
            }
        }
        return entries;
    }

    private boolean hasMoves() throws IOException, InterruptedException {
        if (!otherAddresses.isEmpty()) return true;
        try (var writer = new BlockingWriter(this::connectToSet)) {
            return LayoutRepair.hasMoves(writer.getSlotStore());
        }
    }

    private static IOException createRemovalError() {
        return new PermanentException("this replica set has been removed from its store");
    }

    private boolean isInitialShard(int shard) {
        return set.replicaSet().getSetIndex(shard) == set.replicaSet().index();
    }

    private IntPredicate selectShards(StoreLayout layout) throws IOException {
        ReplicaSetEntry entry = layout.findSetById(set.layout().clusterId());
        if (entry == null) throw createRemovalError();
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
