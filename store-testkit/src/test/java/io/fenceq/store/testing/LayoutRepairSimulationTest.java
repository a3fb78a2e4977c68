package io.fenceq.store.testing;

import static io.fenceq.store.testing.RecoverableStore.SET_COUNT;
import static io.fenceq.store.testing.RecoverableStore.SHARD_COUNT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Seals;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.move.LayoutRepair;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Rounds of moves, after which sets return to any of their copies, including those of abandoned histories. Recoveries and changes of
 * the sets overlap, stall and are killed at any request, while a broker serves. Run more seeds with {@code -DfirstSeed=N -DseedCount=N}.
 */
final class LayoutRepairSimulationTest {
    private static final int ROUND_COUNT = 4;

    private final List<InterleavedCommand> commands = new ArrayList<>();
    private final Map<Integer, List<List<List<WriteOperation>>>> copiesBySet = new HashMap<>();

    /** The tasks that each shard must keep, and the slot that has confirmed its last one. */
    private final Map<Integer, Set<Integer>> requiredTasksByShard = new HashMap<>();

    private final Map<Integer, ShardLocation> servedLocationsByShard = new HashMap<>();
    private final Map<Integer, LeaseRecord> servedLeasesByShard = new HashMap<>();
    private RecoverableStore store = new RecoverableStore(0);
    private Random random = new Random(0);

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("firstSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("seedCount", 300));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void losesNoRowOfAnIntactSetAndDropsOnlyRowsThatSurvive(long seed) throws Exception {
        store = new RecoverableStore(seed);
        random = new Random(seed);
        for (int set = 0; set < SET_COUNT; set++) copiesBySet.put(set, new ArrayList<>(List.of(store.copySet(set))));
        for (int round = 0; round < ROUND_COUNT; round++) {
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                startChange();
                runCommands(random.nextInt(10, 80));
            }
            Set<Integer> lostSets = new HashSet<>(List.of(random.nextInt(SET_COUNT), random.nextInt(SET_COUNT)));
            restoreSets(lostSets);
            Set<Integer> remainingTasks = new HashSet<>();
            for (ShardLocation location : store.listStates()) remainingTasks.addAll(store.listTasks(location));

            for (int count = random.nextInt(4); count > 0; count--) {
                for (int set : List.copyOf(store.lockedSets)) startRecovery(set);
                if (random.nextBoolean()) startChange();
                runCommands(random.nextInt(1, 40));
            }
            for (int set : List.copyOf(store.lockedSets)) finishRecovery(set, remainingTasks);
            // Commands that have stalled until now continue.
            while (!commands.isEmpty()) runCommands(1);
            if (store.getLayout().isRecovering()) finishRecovery(0, remainingTasks);
            checkTasks(remainingTasks);
        }
    }

    private void startChange() {
        Set<Integer> keptSets = List.<Set<Integer>>of(Set.of(), Set.of(1), Set.of(2), Set.of(1, 2))
                .get(random.nextInt(4));
        commands.add(new InterleavedCommand(command -> store.changeSets(keptSets, command::beginStep)));
    }

    private void startRecovery(int set) {
        commands.add(new InterleavedCommand(command -> store.recoverSet(set, Set.of(), command::beginStep)));
    }

    private void runCommands(int turnCount) {
        for (int turn = 0; turn < turnCount; turn++) {
            addTask(random.nextInt(SHARD_COUNT));
            int set = random.nextInt(SET_COUNT * 4);
            if (set < SET_COUNT) copiesBySet.getOrDefault(set, List.of()).add(store.copySet(set));
            if (commands.isEmpty()) continue;
            InterleavedCommand command = commands.get(random.nextInt(commands.size()));
            if (random.nextInt(40) == 0) command.killCommand();
            if (command.runSteps(random.nextInt(1 << random.nextInt(7)))) commands.remove(command);
        }
    }

    private void addTask(int shard) {
        ShardLocation location = store.tryAddTask(shard);
        if (location == null) return;
        Set<Integer> tasks = store.listTasks(location);
        assertTrue(
                tasks.containsAll(requiredTasksByShard.getOrDefault(shard, Set.of())),
                () -> location + " serves without tasks that an intact set had confirmed");
        LeaseRecord lease = store.getLease(location);
        LeaseRecord previous = servedLeasesByShard.getOrDefault(shard, LeaseRecord.INITIAL);
        assertTrue(
                lease.epoch() > previous.epoch()
                        || (lease.owner() == previous.owner() && lease.lastSequence() > previous.lastSequence()),
                () -> location + " repeats an epoch: " + lease + " follows " + previous);
        requiredTasksByShard.put(shard, tasks);
        servedLocationsByShard.put(shard, location);
        servedLeasesByShard.put(shard, lease);
    }

    private void restoreSets(Set<Integer> lostSets) {
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            // Until a broker has used a copy, its source holds the confirmed tasks too.
            ShardLocation location = store.locateShard(shard);
            if (lostSets.contains(location.group())) {
                ShardLocation served = servedLocationsByShard.get(shard);
                boolean hasIntactSource = served != null
                        && !lostSets.contains(served.group())
                        && !Seals.isDropped(store.getLease(served));
                if (!hasIntactSource) {
                    requiredTasksByShard.remove(shard);
                    servedLocationsByShard.remove(shard);
                }
            }
        }
        // The model of the log has no terms, with which a reader would notice the loss.
        commands.forEach(InterleavedCommand::killCommand);
        commands.clear();
        for (int set : lostSets) {
            List<List<List<WriteOperation>>> copies = copiesBySet.getOrDefault(set, List.of());
            store.restoreSet(set, copies.get(random.nextInt(copies.size())));
        }
    }

    /** Of diverged slots, the operator keeps one with the required tasks. */
    private void finishRecovery(int set, Set<Integer> remainingTasks) throws IOException, InterruptedException {
        Set<ShardLocation> discardedLocations = new HashSet<>();
        while (true) {
            try {
                store.recoverSet(set, discardedLocations, () -> {});
                return;
            } catch (LayoutRepair.UndecidedShardsException e) {
                Set<Integer> decidedShards = new HashSet<>();
                for (ShardLocation location : e.getLocations()) {
                    int shard = location.slot() % SHARD_COUNT;
                    Set<Integer> tasks = store.listTasks(location);
                    if (tasks.containsAll(requiredTasksByShard.getOrDefault(shard, Set.of()))
                            && decidedShards.add(shard)) continue;
                    assertTrue(discardedLocations.add(location));
                    remainingTasks.removeAll(tasks);
                }
            }
        }
    }

    private void checkTasks(Set<Integer> remainingTasks) throws IOException, InterruptedException {
        Set<Integer> droppedTasks = new HashSet<>(remainingTasks);
        for (ShardLocation location : store.listStates()) droppedTasks.removeAll(store.listTasks(location));
        assertEquals(Set.of(), droppedTasks);
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            ShardLocation location = store.locateShard(shard);
            assertFalse(Seals.isSealed(store.getLease(location)), location::toString);
            assertTrue(store.listTasks(location).containsAll(requiredTasksByShard.getOrDefault(shard, Set.of())));
        }
        IntStream.range(0, SHARD_COUNT).filter(unused -> random.nextBoolean()).forEach(this::addTask);
    }
}
