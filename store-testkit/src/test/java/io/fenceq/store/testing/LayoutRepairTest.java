package io.fenceq.store.testing;

import static io.fenceq.store.testing.RecoverableStore.SHARD_COUNT;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.DataLossMarker;
import io.fenceq.store.Seals;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.move.LayoutRepair;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Recoveries that meet other commands, and the slots of earlier ones. Shards 1 and 4 start in set 1. */
final class LayoutRepairTest {
    private final RecoverableStore store = new RecoverableStore(1);

    @BeforeEach
    void addTasks() {
        for (int shard = 0; shard < SHARD_COUNT; shard++) store.addTask(store.locateShard(shard));
    }

    @Test
    void prefersNoEmptySlotThatAnOverlappingRecoveryHasLeft() throws Exception {
        var orphan = new ShardLocation(1, 1 + 2 * SHARD_COUNT);
        writeMarkerWithoutHistory(orphan);
        List<Set<Integer>> expectedTasks = listTasksByShard();

        assertEquals(List.of(), recoverSet(0).keptLocations());

        assertEquals(expectedTasks, listTasksByShard());
        assertTrue(Seals.isDropped(store.getLease(orphan)));
    }

    @Test
    void takesNoInitialSlotOfAnotherSetForAStateOfItsShard() throws Exception {
        var unusedSlot = new ShardLocation(1, 0);
        var servedSlot = new ShardLocation(1, 3);
        writeMarkerWithoutHistory(unusedSlot);
        writeMarkerWithoutHistory(servedSlot);
        store.addTask(servedSlot);
        List<Set<Integer>> expectedTasks = listTasksByShard();

        assertEquals(List.of(servedSlot), recoverSet(1).keptLocations());

        assertEquals(expectedTasks, listTasksByShard());
        assertFalse(store.listTasks(servedSlot).isEmpty());
    }

    @Test
    void remembersWhichShardsAnInterruptedRecoveryHasEmptied() throws Exception {
        List<List<WriteOperation>> copy = store.copySet(0);
        store.changeSets(Set.of(), () -> {});
        store.restoreSet(0, copy);

        for (int stepCount = 0; !store.lockedSets.isEmpty(); stepCount++) {
            var command = new InterleavedCommand(self -> store.recoverSet(0, Set.of(), self::beginStep));
            if (command.runSteps(stepCount)) assertNull(command.getFailure());
            else command.killCommand();
        }

        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            ShardLocation location = store.locateShard(shard);
            assertEquals(shard % 3 != 0, store.readHistory(location).emptiedEpoch() > 0);
            assertTrue(location.slot() < 3 * SHARD_COUNT, "each repeat has used another slot: " + location);
        }
    }

    @Test
    void refusesAChangeOfTheSetsUntilARecoveryHasFinished() throws Exception {
        var recovery = new InterleavedCommand(self -> store.recoverSet(1, Set.of(), self::beginStep));
        while (!store.getLayout().isRecovering()) assertFalse(recovery.runSteps(1));
        assertFalse(recovery.runSteps(5));

        IOException error = assertThrows(IOException.class, () -> store.changeSets(Set.of(), () -> {}));

        assertTrue(error.getMessage().contains("finish it first"), error::toString);
        recoverSet(2);
        store.changeSets(Set.of(), () -> {});
        assertTrue(recovery.runSteps(Integer.MAX_VALUE));
        assertEquals(
                "another `store recover` has taken over",
                requireNonNull(recovery.getFailure()).getMessage());
    }

    @Test
    void keepsTheRowsOfAnAbandonedHistoryWithoutServingThem() throws Exception {
        ShardLocation abandoned = returnToAbandonedCopy();
        Set<Integer> expectedTasks = store.listTasks(new ShardLocation(1, 1));
        Set<Integer> abandonedTasks = store.listTasks(abandoned);

        assertEquals(List.of(abandoned), recoverSet(0).keptLocations());
        assertEquals(List.of(abandoned), recoverSet(1).keptLocations());

        assertEquals(expectedTasks, store.listTasks(store.locateShard(1)));
        assertEquals(abandonedTasks, store.listTasks(abandoned));
        assertEquals(List.of(), store.recoverSet(0, Set.of(abandoned), () -> {}).keptLocations());
        assertEquals(Set.of(), store.listTasks(abandoned));
    }

    @Test
    void emptiesAShardThatHasOnlyAKeptSlot() throws Exception {
        ShardLocation abandoned = returnToAbandonedCopy();
        Set<Integer> abandonedTasks = store.listTasks(abandoned);
        recoverSet(0);
        List<List<List<WriteOperation>>> copies =
                IntStream.range(0, 3).mapToObj(store::copySet).toList();
        store.changeSets(Set.of(2), () -> {});
        int targetSet = store.locateShard(1).group();
        store.restoreSet(targetSet, copies.get(targetSet));

        assertTrue(recoverSet(targetSet).keptLocations().contains(abandoned));

        assertTrue(store.readHistory(store.locateShard(1)).emptiedEpoch() > 0);
        assertEquals(abandonedTasks, store.listTasks(abandoned));
    }

    @Test
    void letsTheOperatorChooseBetweenDivergedSlotsOfIntactSets() throws Exception {
        ShardLocation abandoned = returnToAbandonedCopy();
        var served = new ShardLocation(1, 1);
        Set<Integer> abandonedTasks = store.listTasks(abandoned);

        var error = assertThrows(LayoutRepair.UndecidedShardsException.class, () -> recoverSet(2));

        assertEquals(Set.of(served, abandoned), Set.copyOf(error.getLocations()));
        for (Set<ShardLocation> invalid : List.of(Set.of(store.locateShard(0)), Set.of(served, abandoned)))
            assertThrows(IOException.class, () -> store.recoverSet(2, invalid, () -> {}));
        store.recoverSet(2, Set.of(served), () -> {});
        assertEquals(abandonedTasks, store.listTasks(store.locateShard(1)));
    }

    @Test
    void continuesFromASealedSourceOnlyOnceTheOperatorHasGivenUpItsTargetsSet() throws Exception {
        ShardLocation source = store.locateShard(1);
        var target = new ShardLocation(7, 1 + SHARD_COUNT);
        store.addTask(source);
        List<Set<Integer>> expectedTasks = listTasksByShard();
        store.appendEntry(1, List.of(Seals.createSeal(1, store.getLease(source).epoch(), target)));

        var error = assertThrows(LayoutRepair.UndecidedShardsException.class, () -> recoverSet(1));
        assertEquals(List.of(target), error.getLocations());
        store.recoverSet(1, Set.of(target), () -> {});

        assertEquals(expectedTasks, listTasksByShard());
    }

    /** Shard 1 moves to set 0 and gets a task. Both sets lose that, and the shard gets another. Set 0 then returns to the first. */
    private ShardLocation returnToAbandonedCopy() throws IOException, InterruptedException {
        List<List<List<WriteOperation>>> copies =
                IntStream.range(0, 3).mapToObj(store::copySet).toList();
        store.changeSets(Set.of(), () -> {});
        ShardLocation abandoned = store.locateShard(1);
        store.addTask(abandoned);
        List<List<WriteOperation>> abandonedCopy = store.copySet(0);
        for (int set = 0; set < 3; set++) store.restoreSet(set, copies.get(set));
        for (int set = 0; set < 3; set++) recoverSet(set);
        store.addTask(store.locateShard(1));
        store.restoreSet(0, abandonedCopy);
        return abandoned;
    }

    /** As release 0.5.0 did. */
    private void writeMarkerWithoutHistory(ShardLocation location) {
        store.appendEntry(
                location.group(),
                DataLossMarker.createOperations(location.slot(), store.getLease(location), 7, store.advanceClock()));
    }

    private LayoutRepair.Result recoverSet(int set) throws IOException, InterruptedException {
        return store.recoverSet(set, Set.of(), () -> {});
    }

    private List<Set<Integer>> listTasksByShard() {
        return IntStream.range(0, SHARD_COUNT)
                .mapToObj(shard -> store.listTasks(store.locateShard(shard)))
                .toList();
    }
}
