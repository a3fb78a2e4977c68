package io.fenceq.store.testing;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.DataLossMarker;
import io.fenceq.store.LayoutRow;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReplicaSetEntry;
import io.fenceq.store.Seals;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.ShardMove;
import io.fenceq.store.SlotStore;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.memory.InMemoryShardStream;
import io.fenceq.store.move.LayoutRepair;
import io.fenceq.store.move.NewReplicaSet;
import io.fenceq.store.move.Rebalancer;
import io.fenceq.store.move.RecoveryLease;
import io.fenceq.store.move.ShardHistory;
import io.fenceq.store.move.ShardMover;
import io.fenceq.store.stream.ImportProgress;
import io.fenceq.store.stream.ShardImporter;
import io.fenceq.store.stream.ShardStream;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whole changes of the replica sets on a store in memory, in which each set has one group. */
final class RebalancerTest implements Rebalancer.Host {
    private static final int SET_COUNT = 3;
    private static final long MARKER_EPOCH = 1 << 20;
    private static final String MARKER_KEY = HexFormat.of().formatHex(DataLossMarker.createKey());
    private static final ShardMove MOVE = new ShardMove(new ShardLocation(1, 1), new ShardLocation(2, 1 + SET_COUNT));
    private static final int PROBE_CALL_COUNT = 8 * SET_COUNT;

    private final Map<Integer, Set<Map<String, String>>> earlierStatesByShard = new HashMap<>();
    private final List<StoreLayout> plans = new ArrayList<>();
    private InMemoryShardStream store = new InMemoryShardStream(1, 96, SET_COUNT);
    private RandomOperations operations = new RandomOperations(1, 1);
    private Random random = new Random(1);
    private Runnable onSleep = () -> {};

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("seedCount", 25));
    }

    @Test
    void movesTheFewestShardsAndSpreadsTheBusyOnes() throws Exception {
        changeSets(Set.of(), Set.of(1, 2));
        assertEquals(64, plans.get(0).moves().size());
        List<Integer> busyShards = IntStream.range(1, 13).boxed().toList();
        onSleep = () -> busyShards.forEach(shard -> IntStream.range(0, 30).forEach(unused -> writeShard(shard)));

        StoreLayout layout = changeSets(Set.of(1, 2), Set.of());

        assertEquals(64, plans.get(1).moves().size());
        for (int index = 0; index < SET_COUNT; index++) {
            assertEquals(32, layout.countShards(index));
            assertEquals(
                    4,
                    Collections.frequency(
                            busyShards.stream().map(layout::getGroup).toList(), index),
                    1);
        }
        assertEquals(new ShardLocation(0, 0), layout.getLocation(0));
        changeSets(Set.of(1, 2), Set.of());
        assertEquals(2, plans.size());
    }

    @Test
    void copiesAgainAfterTheSourceHasDeletedItsCommits() throws Exception {
        store = new InMemoryShardStream(1, SET_COUNT, SET_COUNT);
        for (int count = 0; count < 300; count++) writeShard(1);
        store.setInterceptor(() -> {
            if (plans.size() != 1) return;
            writeShard(1);
            store.forgetReaders();
            store.truncateLogs(0);
        });

        StoreLayout layout = changeSets(Set.of(), Set.of(1));

        assertEquals(2, plans.size());
        assertTrue(Seals.isDropped(
                store.getCopy(plans.get(0).moves().get(0).target()).getLease()));
        assertEquals(store.locateShard(1), layout.getLocation(1));
        assertTrue(earlierStatesByShard.get(1).contains(describeRows(layout.getLocation(1))));
    }

    @Test
    void removesASetOnlyAfterEveryBackupHasLeftIt() throws Exception {
        long readerId = ShardStream.createBackupReaderId(1);
        store.retainCommits(readerId, 0, 0);
        store.retainCommits(readerId, 1, 0);
        var remainingSleepCount = new AtomicInteger(1_000);
        onSleep = () -> {
            if (remainingSleepCount.decrementAndGet() == 0) store.retainCommits(readerId, 1, ShardStream.END_OF_LOG);
        };

        assertEquals(SET_COUNT - 1, changeSets(Set.of(), Set.of(1)).sets().size());
        assertEquals(0, remainingSleepCount.get());
    }

    @Test
    void removesAnEmptiedSetWhoseNodesAreGone() throws Exception {
        onSleep = () -> {
            if (store.getLayout().countShards(1) == 0) throw new IllegalStateException("the command was killed");
        };
        assertThrows(IllegalStateException.class, () -> changeSets(Set.of(), Set.of(1)));
        onSleep = () -> {};

        StoreLayout layout = new Rebalancer(createMoverWithoutGroup(1), this).changeSets(List.of(), Set.of(1));

        assertNull(layout.findSet(1));
        assertEquals(layout, LayoutRow.findCopy(store, 2));
    }

    @Test
    void keepsASetWithShardsWhoseNodesDoNotAnswer() throws Exception {
        var rebalancer = new Rebalancer(createMoverWithoutGroup(1), this);

        assertThrows(IOException.class, () -> rebalancer.changeSets(List.of(), Set.of(1)));

        assertEquals(32, LayoutRow.readLayout(store).countShards(1));
    }

    @Test
    void knownIssueRemovesASetWhoseNodesAreGoneBeforeItsFirstMoveHasEnded() throws Exception {
        changeSets(Set.of(), Set.of(1));
        store.setInterceptor(() -> {
            if (plans.size() > 1) throw new IOException("the command was killed");
        });
        assertThrows(IOException.class, () -> changeSets(Set.of(1), Set.of()));
        store.setInterceptor(() -> {});
        var rebalancer = new Rebalancer(createMoverWithoutGroup(1), this);

        KnownIssue.expectFailure(
                "does not answer", () -> assertDoesNotThrow(() -> rebalancer.changeSets(List.of(), Set.of(1))));
    }

    /** The follower has stopped before the addition, so it has no hold in the added set. */
    @Test
    void knownIssueRemovesASetOnlyAfterABackupThatHasNotReachedIt() throws Exception {
        long readerId = ShardStream.createBackupReaderId(1);
        changeSets(Set.of(), Set.of(1));
        store.retainCommits(readerId, 0, store.readEndPosition(0).index());
        changeSets(Set.of(1), Set.of());
        var remainingSleepCount = new AtomicInteger(1_000);
        onSleep = () -> {
            if (remainingSleepCount.decrementAndGet() == 0) store.retainCommits(readerId, 0, ShardStream.END_OF_LOG);
        };

        changeSets(Set.of(), Set.of(1));

        KnownIssue.expectFailure("has not waited", () -> assertTrue(remainingSleepCount.get() <= 0, "has not waited"));
    }

    @Test
    void knownIssueRecoversAStoreThatHasLostAllNodesOfASet() {
        SlotStore remainingSets = createMoverWithoutGroup(1).store();

        KnownIssue.expectFailure(
                "does not answer",
                () -> assertDoesNotThrow(
                        () -> RecoveryLease.acquireLease(remainingSets, 1, List.of(), duration -> {})));
    }

    @Test
    void refusesAMoveOnceAShardHasUsedItsSlots() {
        store = new InMemoryShardStream(1, 65_535, SET_COUNT);
        IOException error = assertThrows(IOException.class, () -> changeSets(Set.of(), Set.of(1)));
        assertTrue(error.getMessage().contains("has used all of its 1 slots"), error::toString);
    }

    @Test
    void repairKeepsTheSourceOfAMoveThatBothSetsHaveLost() throws Exception {
        store = new InMemoryShardStream(1, 6, SET_COUNT);
        for (int count = 0; count < 600; count++) writeShard(count % 6);
        Map<Integer, Map<String, String>> expectedRowsByShard = new HashMap<>();
        for (int shard : List.of(1, 4)) expectedRowsByShard.put(shard, describeRows(store.locateShard(shard)));
        List<Integer> entryCounts = List.of(store.countEntries(1), store.countEntries(2));
        // One shard of set 1 moves to set 0, and the other to set 2. Only set 0 keeps its writes.
        changeSets(Set.of(), Set.of(1));
        int lostShard = store.locateShard(1).group() == 2 ? 1 : 4;
        assertEquals(2, store.locateShard(lostShard).group());
        changeSets(Set.of(1), Set.of());
        store.rollBackGroup(1, entryCounts.get(0));
        store.rollBackGroup(2, entryCounts.get(1));

        LayoutRepair.Result result = repairLayout(9);

        assertFalse(listEmptiedShards(result).contains(lostShard), result::toString);
        ShardLocation location = result.layout().getLocation(lostShard);
        assertFalse(expectedRowsByShard.get(lostShard).isEmpty());
        assertEquals(expectedRowsByShard.get(lostShard), describeMarkedRows(location));
        assertTrue(Seals.isDropped(store.readLease(new ShardLocation(1, lostShard))));
    }

    /** The target returns to each of its earlier states: no copy, a partial one, and complete ones that lack later commits. */
    @Test
    void repairKeepsTheRowsOfASealedSource() throws Exception {
        for (int keptCount = 0; keptCount < moveShardWithCommits(); keptCount++) {
            Map<String, String> expectedRows = describeRows(MOVE.target());
            store.rollBackGroup(MOVE.target().group(), keptCount);
            assertRepairKeepsRows(expectedRows);
        }
    }

    @Test
    void repairKeepsTheRowsOfACopyThatIsLaterThanItsSource() throws Exception {
        for (int keptCount : List.of(0, 100)) {
            moveShardWithCommits();
            store.rollBackGroup(MOVE.source().group(), keptCount);
            assertRepairKeepsRows(describeRows(MOVE.target()));
        }
    }

    @Test
    void repairKeepsTheRowsOfASealedSourceAfterAnInterruptionAtAnyCall() throws Exception {
        for (int callCount = 0; ; callCount += 3) {
            moveShardWithCommits();
            Map<String, String> expectedRows = describeRows(MOVE.target());
            store.rollBackGroup(MOVE.target().group(), 0);
            // The calls before the first read of rows only probe leases.
            var remainingCalls = new AtomicInteger(PROBE_CALL_COUNT + callCount);
            store.setInterceptor(() -> {
                if (remainingCalls.decrementAndGet() < 0) throw new InterruptedException();
            });
            try {
                repairLayout(8);
                assertTrue(callCount > 0);
                return;
            } catch (InterruptedException e) {
                store.setInterceptor(() -> {});
                assertRepairKeepsRows(expectedRows);
            }
        }
    }

    @Test
    void repairLeavesAFinishedCopyThatNoBrokerHasUsed() throws Exception {
        moveShardWithCommits();
        Map<String, String> expectedRows = describeRows(MOVE.target());

        LayoutRepair.Result result = repairLayout(9);

        assertEquals(MOVE.target(), result.layout().getLocation(1));
        assertEquals(expectedRows, describeRows(MOVE.target()));
    }

    @Test
    void recoveryRefusesAKnownSetWhoseIndexAnotherSetHas() {
        var knownSet = new ReplicaSetEntry(1, 77, List.of(), /* isLeaving= */ false);

        IOException error = assertThrows(
                IOException.class, () -> RecoveryLease.acquireLease(store, 9, List.of(knownSet), duration -> {}));

        assertTrue(error.getMessage().contains("another replica set at index 1"), error::toString);
    }

    /** Runs {@link #MOVE} up to its seal in a new store, and returns the number of log entries at the target. */
    private int moveShardWithCommits() throws IOException, InterruptedException {
        store = new InMemoryShardStream(1, SET_COUNT, SET_COUNT);
        operations = new RandomOperations(1, 1);
        for (int count = 0; count < 200; count++) writeShard(1);
        store.setInterceptor(() -> {
            if (!Seals.isSealed(store.getCopy(MOVE.source()).getLease())) writeShard(1);
        });
        createMover().moveShard(MOVE, () -> {});
        store.setInterceptor(() -> {});
        return store.countEntries(MOVE.target().group());
    }

    private void assertRepairKeepsRows(Map<String, String> expectedRows) throws IOException, InterruptedException {
        LayoutRepair.Result result = repairLayout(9);

        assertEquals(List.of(), listEmptiedShards(result));
        assertFalse(expectedRows.isEmpty());
        // A target with the latest state stays, and the recovery of its own set marks it.
        ShardLocation location = result.layout().getLocation(1);
        assertEquals(
                expectedRows, location.equals(MOVE.target()) ? describeRows(location) : describeMarkedRows(location));
        assertTrue(Seals.isDropped(store.readLease(MOVE.source()))
                || store.readLease(MOVE.source()).epoch() == 0);
    }

    /** A command stops at a random call, and then random sets return to random earlier states. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void repairGivesEachShardOneEarlierStateAndKeepsThoseOfIntactSets(long seed) throws Exception {
        int shardCount = 6;
        store = new InMemoryShardStream(seed, shardCount, SET_COUNT);
        operations = new RandomOperations(seed, 1);
        random = new Random(seed);
        for (int count = 0; count < 200; count++) writeShard(random.nextInt(shardCount));
        var remainingCalls = new AtomicInteger(random.nextInt(500));
        store.setInterceptor(() -> {
            writeShard(random.nextInt(shardCount));
            if (remainingCalls.decrementAndGet() < 0) throw new InterruptedException();
        });
        // Set 1 is emptied and filled again, so that shards move in both directions and several times.
        assertThrows(Exception.class, () -> {
            changeSets(Set.of(), Set.of(1));
            changeSets(Set.of(1), Set.of());
            while (true) store.readLayout();
        });
        store.setInterceptor(() -> {});
        List<ShardLocation> locations =
                IntStream.range(0, shardCount).mapToObj(store::locateShard).toList();
        List<Map<String, String>> states =
                locations.stream().map(this::describeRows).toList();
        // Until a broker has used a copy, all confirmed commits are those of its source.
        List<Boolean> wereUsed = locations.stream()
                .map(location ->
                        !ShardImporter.isImporting(store.getCopy(location).getLease()))
                .toList();
        Set<Integer> lostGroups = new HashSet<>(List.of(random.nextInt(SET_COUNT), random.nextInt(SET_COUNT)));
        for (int group : lostGroups) store.rollBackGroup(group, random.nextInt(store.countEntries(group) + 1));

        Set<ShardLocation> sealedSources = new HashSet<>();
        for (StoreLayout plan : plans) {
            for (ShardMove move : plan.moves()) {
                LeaseRecord lease = store.getCopy(move.source()).getLease();
                if (Seals.isSealed(lease) && !Seals.isDropped(lease)) sealedSources.add(move.source());
            }
        }

        // A client starts with the latest layout that any set has.
        List<StoreLayout> copies = new ArrayList<>(List.of(store.getLayout()));
        for (int index = 0; index < SET_COUNT; index++)
            Optional.ofNullable(LayoutRow.findCopy(store, index)).ifPresent(copies::add);
        store.adoptLayout(Collections.max(copies, Comparator.comparingLong(StoreLayout::version)));

        LayoutRepair.Result result = repairLayout(9);

        StoreLayout layout = LayoutRow.readLayout(store);
        assertEquals(List.of(), layout.moves());
        for (int shard = 0; shard < shardCount; shard++) {
            ShardLocation location = layout.getLocation(shard);
            Map<String, String> rows = describeRows(location);
            assertFalse(Seals.isSealed(store.getCopy(location).getLease()));
            if (wereUsed.get(shard) && !lostGroups.contains(locations.get(shard).group()))
                assertEquals(locations.get(shard), location);
            if (listEmptiedShards(result).contains(shard)) {
                assertEquals(Map.of(), describeMarkedRows(location));
                // A set that has left the store is not read.
                for (ShardLocation source : sealedSources)
                    assertFalse(
                            layout.getShardOfSlot(source.slot()) == shard && layout.hasGroup(source.group()),
                            source::toString);
            } else if (!lostGroups.contains(location.group())) {
                assertEquals(states.get(shard), rows);
            } else {
                rows.remove(MARKER_KEY);
                assertTrue(rows.isEmpty() || earlierStatesByShard.get(shard).contains(rows), "a partial copy serves");
            }
        }
        assertEquals(layout.locations(), repairLayout(10).layout().locations());
    }

    private StoreLayout changeSets(Set<Integer> addedIds, Set<Integer> removedIndexes)
            throws IOException, InterruptedException {
        List<NewReplicaSet> addedSets = addedIds.stream()
                .sorted()
                .map(id -> new NewReplicaSet(id, List.of(), List.of()))
                .toList();
        return new Rebalancer(createMover(), this).changeSets(addedSets, removedIndexes);
    }

    private LayoutRepair.Result repairLayout(long historyId) throws IOException, InterruptedException {
        RecoveryLease lease = RecoveryLease.acquireLease(store, historyId, List.of(), duration -> {});
        LayoutRepair.Result result =
                new LayoutRepair(createMover(), lease, historyId, MARKER_EPOCH).repairLayout(0, Set.of());
        assertEquals(List.of(), result.keptLocations());
        return result;
    }

    private List<Integer> listEmptiedShards(LayoutRepair.Result result) throws IOException, InterruptedException {
        List<Integer> shards = new ArrayList<>();
        for (ShardLocation location : result.layout().locations()) {
            ShardHistory history = requireNonNull(ShardHistory.readHistory(store, location, store.readLease(location)));
            if (history.emptiedEpoch() > 0) shards.add(result.layout().getShardOfSlot(location.slot()));
        }
        return shards;
    }

    private ShardMover createMover() {
        return new ShardMover(store, store, () -> random.nextLong(2, Long.MAX_VALUE));
    }

    /** Each write to {@code lostGroup} fails as after its timeout. Reads follow the write of a probe. */
    private ShardMover createMoverWithoutGroup(int lostGroup) {
        InvocationHandler handler = (proxy, method, arguments) -> {
            if (method.isDefault()) return InvocationHandler.invokeDefault(proxy, method, arguments);
            if (method.getName().equals("write") && arguments[0].equals(lostGroup))
                throw new IOException("group " + lostGroup + " does not answer");
            return method.invoke(store, arguments);
        };
        var remainingGroups = (SlotStore)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {SlotStore.class}, handler);
        return new ShardMover(remainingGroups, store, () -> random.nextLong(2, Long.MAX_VALUE));
    }

    private void writeShard(int shard) {
        LeaseRecord lease = store.getShard(shard).getLease();
        if (Seals.isFrozen(lease)) return;
        store.write(
                ShardImporter.isImporting(lease)
                        ? new WriteOperation.AcquireLease(shard, 3, lease.epoch(), "broker", 0)
                        : removeMarkerRow(operations.createWrite(shard, lease)));
        earlierStatesByShard
                .computeIfAbsent(shard, unused -> new HashSet<>())
                .add(describeRows(store.locateShard(shard)));
    }

    /** Random keys include that of the data-loss marker, which no broker writes. */
    private static WriteOperation removeMarkerRow(WriteOperation operation) {
        if (!(operation instanceof WriteOperation.Commit commit)) return operation;
        var mutations = new Mutations.Builder();
        commit.mutations().forEach(mutations);
        mutations.delete(DataLossMarker.createKey());
        return new WriteOperation.Commit(
                commit.shard(),
                commit.owner(),
                commit.epoch(),
                commit.sequence(),
                commit.shardTimeMillis(),
                mutations.build());
    }

    private Map<String, String> describeRows(ShardLocation location) {
        Map<String, String> rows = store.getCopy(location).describeRows();
        rows.remove(HexFormat.of().formatHex(ImportProgress.createKey()));
        rows.remove(HexFormat.of().formatHex(ShardHistory.createKey()));
        return rows;
    }

    /** Asserts that the last write is a data-loss marker, and returns the other rows. */
    private Map<String, String> describeMarkedRows(ShardLocation location) {
        LeaseRecord lease = store.getCopy(location).getLease();
        assertTrue(DataLossMarker.isLastWrite(lease), lease::toString);
        assertEquals(MARKER_EPOCH, lease.epoch());
        Map<String, String> rows = describeRows(location);
        assertNotNull(rows.remove(MARKER_KEY));
        return rows;
    }

    @Override
    public void startMove(Runnable move) {
        move.run();
    }

    @Override
    public void sleep(Duration duration) {
        onSleep.run();
    }

    @Override
    public void onPlanned(StoreLayout layout) {
        plans.add(layout);
    }

    @Override
    public void onProgress(StoreLayout layout) {}
}
