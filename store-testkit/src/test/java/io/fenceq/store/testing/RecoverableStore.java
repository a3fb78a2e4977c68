package io.fenceq.store.testing;

import static java.util.stream.Collectors.toSet;

import io.fenceq.store.DataLossMarker;
import io.fenceq.store.LayoutCodec;
import io.fenceq.store.LayoutRow;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Seals;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.SlotStore;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.memory.InMemoryShardStream;
import io.fenceq.store.memory.InMemoryShardStream.Interceptor;
import io.fenceq.store.memory.ShardModel;
import io.fenceq.store.move.LayoutRepair;
import io.fenceq.store.move.NewReplicaSet;
import io.fenceq.store.move.Rebalancer;
import io.fenceq.store.move.RecoveryLease;
import io.fenceq.store.move.ShardHistory;
import io.fenceq.store.move.ShardMover;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Three replica sets of one group in memory, with their copies and recovery locks, the commands, and a broker that only adds rows. */
final class RecoverableStore {
    static final int SET_COUNT = 3;
    static final int SHARD_COUNT = 6;
    private static final byte TASK_TABLE = 1;

    /** The sets that refuse all clients but a recovery. */
    final Set<Integer> lockedSets = new LinkedHashSet<>();

    private final InMemoryShardStream store;
    private final StoreLayout initialLayout;
    private final Random random;
    private final List<List<List<WriteOperation>>> entriesByGroup = new ArrayList<>();
    private final Set<ShardLocation> writtenLocations = new LinkedHashSet<>();
    private long clockEpoch = 1 << 20;
    private int lastTask;

    RecoverableStore(long seed) {
        store = new InMemoryShardStream(seed, SHARD_COUNT, SET_COUNT);
        initialLayout = store.getLayout();
        random = new Random(seed);
        for (int group = 0; group < SET_COUNT; group++) entriesByGroup.add(new ArrayList<>());
    }

    List<List<WriteOperation>> copySet(int set) {
        return List.copyOf(entriesByGroup.get(set));
    }

    /** Also locks the set. */
    void restoreSet(int set, List<List<WriteOperation>> copy) {
        store.rollBackGroup(set, 0);
        entriesByGroup.get(set).clear();
        copy.forEach(entry -> appendEntry(set, entry));
        lockedSets.add(set);
    }

    long advanceClock() {
        return clockEpoch += 1_000;
    }

    List<WriteResult> appendEntry(int group, List<WriteOperation> operations) {
        List<WriteResult> results = store.appendEntry(group, operations);
        entriesByGroup.get(group).add(operations);
        for (WriteOperation operation : operations) {
            if (operation.shard() != LayoutRow.SLOT) writtenLocations.add(new ShardLocation(group, operation.shard()));
        }
        return results;
    }

    /** Returns the row of set 0. */
    StoreLayout getLayout() {
        return Objects.requireNonNullElse(findLayout(0), initialLayout);
    }

    LeaseRecord getLease(ShardLocation location) {
        return store.getCopy(location).getLease();
    }

    ShardHistory readHistory(ShardLocation location) throws IOException, InterruptedException {
        return Objects.requireNonNull(ShardHistory.readHistory(store, location, getLease(location)));
    }

    /** Returns the slots that have a complete state, other than an unused initial one. */
    List<ShardLocation> listStates() throws IOException, InterruptedException {
        List<ShardLocation> locations = new ArrayList<>();
        for (ShardLocation location : writtenLocations) {
            LeaseRecord lease = getLease(location);
            if (lease.epoch() > 0 && ShardHistory.readHistory(store, location, lease) != null) locations.add(location);
        }
        return locations;
    }

    Set<Integer> listTasks(ShardLocation location) {
        if (Seals.isDropped(getLease(location))) return Set.of();
        return store.getCopy(location).rowsByKey.keySet().stream()
                .filter(key -> key[0] == TASK_TABLE)
                .map(key -> ByteBuffer.wrap(key).getInt(1))
                .collect(toSet());
    }

    /** Follows the seals from the layout, as a broker does. */
    ShardLocation locateShard(int shard) {
        ShardLocation location = getLayout().getLocation(shard);
        for (ShardLocation target; (target = Seals.findTarget(getLease(location))) != null; ) location = target;
        return location;
    }

    /** Returns the location that has confirmed a new task, or null if no broker could serve the shard. */
    @Nullable
    ShardLocation tryAddTask(int shard) {
        ShardLocation location = locateShard(shard);
        LeaseRecord lease = getLease(location);
        boolean isMissing = location.slot() != shard && lease.epoch() == 0;
        if (lockedSets.contains(0) || lockedSets.contains(location.group()) || isMissing || Seals.isSealed(lease))
            return null;
        if (Seals.isFrozen(lease) && random.nextInt(8) > 0) return null;
        addTask(location);
        return location;
    }

    void addTask(ShardLocation location) {
        LeaseRecord lease = getLease(location);
        if (!lease.ownerName().equals("broker")) {
            var acquisition = new WriteOperation.AcquireLease(location.slot(), createId(), lease.epoch(), "broker", 0);
            appendEntry(location.group(), List.of(acquisition));
            lease = getLease(location);
        }
        var rows = new Mutations.Builder();
        rows.put(
                ByteBuffer.allocate(5).put(TASK_TABLE).putInt(++lastTask).array(),
                new byte[1],
                Mutations.NEVER_EXPIRES);
        ShardModel.Row marker = store.getCopy(location).rowsByKey.get(DataLossMarker.createKey());
        if (marker != null) {
            rows.delete(DataLossMarker.createKey());
            rows.put(DataLossMarker.createServedKey(), marker.value(), Mutations.NEVER_EXPIRES);
        }
        appendEntry(
                location.group(),
                List.of(new WriteOperation.Commit(
                        location.slot(), lease.owner(), lease.epoch(), lease.lastSequence() + 1, 0, rows.build())));
    }

    /** Runs `store replica-sets`, which spreads the shards over set 0 and {@code keptSets}. */
    void changeSets(Set<Integer> keptSets, Interceptor onCall) throws IOException, InterruptedException {
        var host = new Rebalancer.Host() {
            @Override
            public void startMove(Runnable move) {
                move.run();
            }

            @Override
            public void sleep(Duration duration) {}

            @Override
            public void onPlanned(StoreLayout layout) {}

            @Override
            public void onProgress(StoreLayout layout) {}
        };
        Connection connection = new Connection(/* isRecovery= */ false, onCall);
        List<NewReplicaSet> addedSets = keptSets.stream()
                .sorted()
                .map(id -> new NewReplicaSet(id, List.of(), List.of()))
                .toList();
        Set<Integer> removedSets = IntStream.range(1, SET_COUNT)
                .filter(set -> !keptSets.contains(set))
                .boxed()
                .collect(toSet());
        try {
            new Rebalancer(createMover(connection), host).changeSets(addedSets, removedSets);
        } catch (SetRemovalException e) {
            // The command stops once the set is empty. It stays in the layout, so its index always names the same
            // group.
        }
    }

    /** Takes the steps of `store recover` for a set whose nodes have accepted their loss. */
    LayoutRepair.Result recoverSet(int set, Set<ShardLocation> discardedLocations, Interceptor onCall)
            throws IOException, InterruptedException {
        var connection = new Connection(/* isRecovery= */ true, onCall);
        long historyId = createId();
        RecoveryLease lease = RecoveryLease.acquireLease(connection, historyId, List.of(), duration -> {});
        LayoutRepair.Result result = new LayoutRepair(createMover(connection), lease, historyId, advanceClock())
                .repairLayout(set, discardedLocations);
        for (ShardLocation location : result.layout().locations()) {
            LeaseRecord slotLease = connection.readLease(location);
            if (location.group() != set || slotLease.owner() == historyId) continue;
            ShardHistory history = ShardHistory.readHistory(connection, location, slotLease);
            if (history == null) throw new IOException("another process has dropped " + location);
            history.writeMarker(connection, location, slotLease, historyId, advanceClock());
        }
        lease.renewLease();
        lease.releaseLease();
        lockedSets.remove(set);
        return result;
    }

    private ShardMover createMover(Connection connection) {
        return new ShardMover(connection, store, this::createId);
    }

    private long createId() {
        return random.nextLong(2, Long.MAX_VALUE);
    }

    private @Nullable StoreLayout findLayout(int set) {
        ShardModel.Row row =
                store.getCopy(new ShardLocation(set, LayoutRow.SLOT)).rowsByKey.get(LayoutRow.createKey());
        return row == null ? null : LayoutCodec.decode(row.value());
    }

    private static final class SetRemovalException extends IOException {
        private static final long serialVersionUID = 1;
    }

    /** One command's client, with its own knowledge of the layout. */
    private final class Connection implements SlotStore {
        final boolean isRecovery;
        final Interceptor onCall;
        StoreLayout layout = RecoverableStore.this.getLayout();

        Connection(boolean isRecovery, Interceptor onCall) {
            this.isRecovery = isRecovery;
            this.onCall = onCall;
        }

        @Override
        public StoreLayout getLayout() {
            return layout;
        }

        @Override
        public void adoptLayout(StoreLayout newLayout) {
            layout = newLayout;
        }

        @Override
        public List<WriteResult> write(int group, List<WriteOperation> operations)
                throws IOException, InterruptedException {
            beginCall(group);
            if (operations.get(operations.size() - 1) instanceof WriteOperation.Commit commit
                    && commit.shard() == LayoutRow.SLOT) checkKeepsAllSets(commit);
            return appendEntry(group, operations);
        }

        /** Omits most unused slots of a large request, which only a search for used ones sends. */
        @Override
        public Map<ShardLocation, LeaseRecord> readLeases(Collection<ShardLocation> locations)
                throws IOException, InterruptedException {
            Map<ShardLocation, LeaseRecord> leases = new LinkedHashMap<>();
            boolean isSearch = locations.size() > 1_000;
            if (isSearch && locations.iterator().next().slot() > 0) return leases;
            for (int group = 0; group < SET_COUNT; group++) {
                int currentGroup = group;
                List<ShardLocation> part = locations.stream()
                        .filter(location -> location.group() == currentGroup)
                        .toList();
                if (!part.isEmpty()) beginCall(group);
                for (ShardLocation location : part) {
                    if (!isSearch || writtenLocations.contains(location)) leases.put(location, getLease(location));
                }
            }
            return leases;
        }

        @Override
        public List<ReadResult> read(int group, List<ReadOperation> operations)
                throws IOException, InterruptedException {
            beginCall(group);
            return store.read(group, operations);
        }

        @Override
        public boolean isSpaceLow(int group) {
            return false;
        }

        private void beginCall(int group) throws IOException, InterruptedException {
            onCall.interceptCall();
            if (!isRecovery && lockedSets.contains(group)) throw new IOException("set " + group + " is locked");
        }

        private void checkKeepsAllSets(WriteOperation.Commit commit) throws SetRemovalException {
            var scratch = new ShardModel();
            commit.mutations().forEach(scratch);
            ShardModel.Row row = scratch.rowsByKey.get(LayoutRow.createKey());
            if (row != null && LayoutCodec.decode(row.value()).sets().size() < SET_COUNT)
                throw new SetRemovalException();
        }
    }
}
