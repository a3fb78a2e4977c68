package io.fenceq.store.raft.consensus.recovery;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Maps;
import io.fenceq.store.raft.consensus.ConsensusProto.ChangeMembersRequest;
import io.fenceq.store.raft.consensus.common.IoAction;
import io.fenceq.store.raft.consensus.common.Positions;
import io.fenceq.store.testing.KnownIssue;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** -DseedCount lengthens the search, and -DfirstSeed repeats a failure. */
final class RecoverySimulationTest {
    private static final List<String> THREE_NAMES = ModelDisk.INITIAL_CONFIGURATION.members();
    private static final int FAULT_COUNT = 150;
    private static final int TIMEOUT_MILLIS = 60_000;

    private RecoverySimulation simulation;
    private Random random;
    private final Map<String, ModelDisk> backupsByName = new HashMap<>();
    private int lostDiskCount;

    @Test
    void losesNothingWhileAtMostAMinorityOfTheDisksIsLost() {
        runSeeds(THREE_NAMES, () -> {
            for (int count = 0; count < FAULT_COUNT; count++) injectFault();
            assertRecovers();
        });
        assertTrue(lostDiskCount > 0);
    }

    @Test
    void losesNothingWhileReplicasChangeAndDisksAreLost() {
        Set<List<String>> configurations = new HashSet<>();
        runSeeds(List.of("a", "b", "c", "d", "e"), () -> {
            changeMembersAmongFaults();
            assertRecovers();
            simulation.committedEntries.forEach(entry -> configurations.add(entry.members()));
        });
        assertTrue(lostDiskCount > 0 && configurations.size() > 1);
    }

    /** While c replaces the lagging e, b loses its disk, and c restarts before it is intact. Only d of the new members is. */
    @Test
    void knownIssueNeedsAnOperatorButLosesNothingWithSeed1006() throws IOException {
        simulation = new RecoverySimulation(1006, List.of("a", "b", "c", "d", "e"));
        random = simulation.random;
        assertRecovers();
        changeMembersAmongFaults();

        KnownIssue.expectFailure("no recovery", this::assertRecovers);
        acceptMajorityLoss(List.of("b", "c"));
        assertRecovers();
    }

    private void changeMembersAmongFaults() throws IOException {
        for (int count = 0; count < FAULT_COUNT; count++) {
            injectFault();
            if (random.nextInt(3) == 0) requestChange();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void losesNothingWhileLogsLoseTheirLastEntries(int nodeCount) {
        runSeeds(List.of("a", "b", "c", "d", "e").subList(0, nodeCount), this::shortenLogsAmongFaults);
    }

    /** This seed once left the group without a leader. */
    @Test
    void recoversFromShortenedLogsWithSeed465() throws IOException {
        simulation = new RecoverySimulation(465, List.of("a", "b", "c", "d", "e"));
        random = simulation.random;
        assertRecovers();
        shortenLogsAmongFaults();
    }

    @Test
    void electsALeaderIfOnlyTheRemovedLeaderHasTheFinalConfiguration() {
        runSeeds(List.of("a", "b", "c", "d"), () -> {
            changeMembersUntil(
                    () -> simulation.getLastCommittedEntry().members().size() == 4,
                    leader -> ChangeMembersRequest.newBuilder().addAddedNames("d"));
            assertRecovers();
            Predicate<RecoverySimulation.Node> isRemoved =
                    node -> !node.disk.getLastEntry().getAllMembers().contains(node.name) && node.isLeader();
            changeMembersUntil(
                    () -> simulation.nodesByName.values().stream().anyMatch(isRemoved),
                    leader -> ChangeMembersRequest.newBuilder().addRemovedNames(leader));
            RecoverySimulation.Node removed = simulation.nodesByName.values().stream()
                    .filter(isRemoved)
                    .findAny()
                    .orElseThrow();
            simulation.names.forEach(peer -> simulation.cutLinks.add(removed.name + peer));
            String emptied = removed.disk.getLastEntry().members().get(random.nextInt(3));
            replaceDisk(emptied, new ModelDisk(emptied));
            simulation.clock.runFor(1_000);
            simulation.crashNode(removed.name);
            simulation.clock.runFor(1_000); // Its last messages must not arrive after the links are restored.
            assertRecovers();
        });
    }

    /** Sends each leader the request that {@code requestFactory} creates from its name. */
    private void changeMembersUntil(
            BooleanSupplier condition, Function<String, ChangeMembersRequest.Builder> requestFactory)
            throws IOException {
        assertTrue(simulation.clock.runUntil(
                () -> {
                    if (condition.getAsBoolean()) return true;
                    sendToLeaders(requestFactory);
                    return false;
                },
                TIMEOUT_MILLIS));
    }

    private void shortenLogsAmongFaults() throws IOException {
        for (int count = 0; count < FAULT_COUNT; count++) {
            injectFault();
            if (simulation.names.size() > 3 && random.nextInt(3) == 0) requestChange();
            String name = chooseName();
            if (random.nextInt(4) > 0 || !isLossTolerated(name)) continue;
            simulation.crashNode(name);
            ModelDisk disk = simulation.disksByName.get(name);
            disk.truncateAfter(Math.max(0, disk.durableIndex - random.nextInt(20)));
            disk.votes.markAsSuspect();
            simulation.startNode(name);
        }
        assertRecovers();
    }

    @Test
    void discardsAStateBeyondTheLongestLogAfterAnAcceptedLoss() {
        runSeeds(THREE_NAMES, () -> {
            simulation.crashNode("c");
            ModelDisk backup = simulation.disksByName.get("b").createCopy();
            ModelDisk survivor = simulation.disksByName.get("c");
            int keptCount = (int) backup.stateEntry.getIndex() + 1;
            int lastIndex = Math.max(backup.durableIndex, survivor.durableIndex);
            assertTrue(simulation.clock.runUntil(
                    () -> simulation.disksByName.get("b").stateEntry.getIndex() > lastIndex, TIMEOUT_MILLIS));
            backup.stateEntry = simulation.disksByName.get("b").stateEntry;
            replaceDisk("a", new ModelDisk("a"));
            simulation.disksByName.get("a").isDamaged = random.nextBoolean();
            replaceDisk("b", backup);
            simulation
                    .committedEntries
                    .subList(Math.min(keptCount, backup.durableIndex + 1), simulation.committedEntries.size())
                    .clear();
            simulation.leaderByTerm.clear();
            THREE_NAMES.forEach(simulation::startNode);
            simulation.clock.runFor(5_000);

            acceptMajorityLoss(List.of("a", "b"));

            assertTrue(simulation.clock.runUntil(() -> simulation.nodesByName.get("b").raft != null, TIMEOUT_MILLIS));
            assertEquals(Positions.ZERO, backup.createStatus().getStateEntry());
            assertRecovers();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void usesNewTermsOf31BitsAfterEachStartFromCopies(boolean isBackupReused) {
        runSeeds(THREE_NAMES, () -> {
            for (int count = 0; count < 4; count++) {
                if (count == 0 || !isBackupReused) {
                    for (String name : THREE_NAMES)
                        backupsByName.put(name, simulation.disksByName.get(name).createCopy());
                }
                simulation.clock.runFor(10_000);
                long lostTerm = Collections.max(simulation.leaderByTerm.keySet());
                for (String name : THREE_NAMES)
                    replaceDisk(name, backupsByName.get(name).createCopy());
                simulation
                        .committedEntries
                        .subList(1, simulation.committedEntries.size())
                        .clear();
                simulation.leaderByTerm.clear();
                THREE_NAMES.forEach(simulation::startNode);
                simulation.clock.runFor(5_000);
                acceptMajorityLoss(THREE_NAMES);
                assertRecovers();

                for (long term : simulation.leaderByTerm.keySet()) {
                    assertTrue(term > lostTerm && term <= Integer.MAX_VALUE, "term=" + term + ", lostTerm=" + lostTerm);
                }
            }
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void waitsForAnOperatorAndLosesNothingWhenEveryDiskIsMoved(int restartCount) {
        runSeeds(THREE_NAMES, () -> {
            simulation.crashNode(chooseName());
            simulation.clock.runFor(random.nextInt(3_000));
            for (String name : THREE_NAMES)
                replaceDisk(name, simulation.disksByName.get(name).createCopy());
            THREE_NAMES.forEach(simulation::startNode);
            int committedCount = simulation.committedEntries.size();
            simulation.clock.runFor(10_000);
            assertEquals(committedCount, simulation.committedEntries.size());

            acceptMajorityLoss(THREE_NAMES);
            for (int count = 0; count < restartCount; count++) {
                simulation.clock.runFor(random.nextInt(500));
                simulation.crashNode(chooseName());
                THREE_NAMES.forEach(simulation::startNode);
            }
            // An interrupted recovery needs the command again.
            simulation.clock.runFor(5_000);
            simulation.nodesByName.values().forEach(node -> node.recovery.acceptMajorityLoss());
            assertRecovers();
        });
    }

    @Test
    void commitsNothingAfterTheLossOfAMajorityUntilAnOperatorAcceptsIt() {
        runSeeds(THREE_NAMES, () -> {
            String survivor = Collections.max(
                    THREE_NAMES,
                    Comparator.comparing(
                            name -> simulation
                                    .disksByName
                                    .get(name)
                                    .createStatus()
                                    .getLastEntry(),
                            Positions.ORDER));
            simulation.crashNode(survivor);
            for (String name : THREE_NAMES) {
                if (!name.equals(survivor)) replaceDisk(name, new ModelDisk(name));
            }
            THREE_NAMES.forEach(simulation::startNode);
            int committedCount = simulation.committedEntries.size();
            simulation.clock.runFor(5_000);
            assertEquals(committedCount, simulation.committedEntries.size());
            simulation.leaderByTerm.clear(); // The lost replicas can have held an election that nobody remembers.
            simulation.nodesByName.forEach(
                    (name, node) -> assertEquals(name.equals(survivor), node.recovery.findMajorityLoss() == null));
            acceptMajorityLoss(
                    THREE_NAMES.stream().filter(name -> !name.equals(survivor)).toList());
            assertRecovers();
        });
    }

    /** Replica c stops at a random instant of the replacement, and a and b may then commit without it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void losesNothingWhenAReplacedDiskReturns(boolean isMajorityLost) {
        runSeeds(THREE_NAMES, () -> {
            THREE_NAMES.forEach(simulation::crashNode);
            ModelDisk lostDisk = simulation.disksByName.get("b");
            replaceDisk("b", isMajorityLost ? lostDisk.createCopy() : new ModelDisk("b"));
            if (isMajorityLost) replaceDisk("a", simulation.disksByName.get("a").createCopy());
            THREE_NAMES.forEach(simulation::startNode);
            if (isMajorityLost) {
                simulation.clock.runFor(5_000);
                acceptMajorityLoss(List.of("a", "b"));
            }
            simulation.clock.runFor(random.nextInt(1_500));

            assertExposesOutdatedDisk(lostDisk);
        });
    }

    @Test
    void losesNothingAfterABlockLevelRollbackToBeforeAnotherReplicaStopped() {
        runSeeds(THREE_NAMES, () -> {
            ModelDisk snapshot = simulation.disksByName.get("b").createBlockSnapshot();
            simulation.clock.runFor(5_000);

            assertExposesOutdatedDisk(snapshot);
        });
    }

    @Test
    void losesNothingAfterABlockLevelRollbackToASnapshotOfAnIdleGroup() {
        runSeeds(THREE_NAMES, () -> {
            simulation.isIdle = true;
            simulation.clock.runFor(5_000);
            ModelDisk snapshot = simulation.disksByName.get("b").createBlockSnapshot();
            simulation.clock.runFor(5_000);
            simulation.isIdle = false;

            assertExposesOutdatedDisk(snapshot);
        });
    }

    /** Commits without c, and then runs c and {@code outdatedDisk} of b without a, with restarts. */
    private void assertExposesOutdatedDisk(ModelDisk outdatedDisk) throws IOException {
        simulation.crashNode("c");
        simulation.clock.runFor(5_000);
        simulation.crashNode("a");
        replaceDisk("b", outdatedDisk);
        simulation.outdatedDisks.add(outdatedDisk);
        for (int count = 0; count < 10; count++) {
            String name = random.nextBoolean() ? "b" : "c";
            simulation.crashNode(name);
            simulation.startNode(name);
            simulation.clock.runFor(random.nextInt(random.nextBoolean() ? 150 : 3_000));
        }
        // An interrupted recovery needs the command again.
        THREE_NAMES.forEach(simulation::startNode);
        simulation.clock.runFor(5_000);
        simulation.nodesByName.values().forEach(node -> node.recovery.acceptMajorityLoss());
        assertRecovers();
    }

    private void acceptMajorityLoss(List<String> waitingNames) {
        for (String name : waitingNames) {
            Recovery recovery = simulation.nodesByName.get(name).recovery;
            assertNotNull(recovery.findMajorityLoss(), name + " is in state " + recovery.getState());
            recovery.acceptMajorityLoss();
        }
    }

    private void runSeeds(List<String> names, IoAction scenario) {
        long firstSeed = Long.getLong("firstSeed", 1);
        for (long seed = firstSeed; seed < firstSeed + Long.getLong("seedCount", 50); seed++) {
            simulation = new RecoverySimulation(seed, names);
            random = simulation.random;
            backupsByName.clear();
            assertDoesNotThrow(
                    () -> {
                        assertRecovers();
                        scenario.run();
                    },
                    "-DfirstSeed=" + seed);
        }
    }

    private String chooseName() {
        return simulation.names.get(random.nextInt(simulation.names.size()));
    }

    private void injectFault() throws IOException {
        String name = chooseName();
        switch (random.nextInt(12)) {
            case 0, 1 -> simulation.crashNode(name);
            case 2 -> simulation.cutLinks.add(name + chooseName());
            case 3 -> simulation.names.forEach(peer -> simulation.cutLinks.addAll(List.of(name + peer, peer + name)));
            case 4, 5 -> simulation.cutLinks.clear();
            case 6 -> backupsByName.put(name, simulation.disksByName.get(name).createCopy());
            case 7, 8 -> loseDisk(name);
            default -> simulation.names.forEach(simulation::startNode);
        }
        simulation.clock.runFor(random.nextInt(random.nextBoolean() ? 150 : 1_500));
    }

    /** Returns whether every configuration that is or can become current keeps a majority of intact disks. */
    private boolean isLossTolerated(String name) {
        int lastCommittedIndex = simulation.committedEntries.size() - 1;
        return simulation.disksByName.values().stream()
                .flatMap(disk -> disk.log.stream().skip(lastCommittedIndex))
                .allMatch(entry -> entry.hasQuorum(member -> !member.equals(name)
                        && simulation.disksByName.get(member).isIntact()));
    }

    private void loseDisk(String name) throws IOException {
        if (!isLossTolerated(name)) return;
        ModelDisk disk = random.nextBoolean() && backupsByName.containsKey(name)
                ? backupsByName.get(name).createCopy()
                : new ModelDisk(name);
        disk.isDamaged |= random.nextInt(4) == 0;
        replaceDisk(name, disk);
        simulation.startNode(name);
        lostDiskCount++;
    }

    private void replaceDisk(String name, ModelDisk disk) {
        simulation.crashNode(name);
        simulation.disksByName.put(name, disk);
    }

    private void requestChange() {
        ChangeMembersRequest.Builder request = ChangeMembersRequest.newBuilder();
        for (int count = random.nextInt(4); count > 0; count--) request.addAddedNames(chooseName());
        for (int count = random.nextInt(3); count > 0; count--) request.addRemovedNames(chooseName());
        sendToLeaders(leader -> request);
    }

    private void sendToLeaders(Function<String, ChangeMembersRequest.Builder> requestFactory) {
        for (RecoverySimulation.Node node : simulation.nodesByName.values()) {
            if (node.isLeader()) {
                var unused = node.memberChanges.changeMembers(
                        requestFactory.apply(node.name).build());
            }
        }
    }

    /** Ends the faults, and requires a new commit and that every member catches up. */
    private void assertRecovers() throws IOException {
        simulation.cutLinks.clear();
        simulation.names.forEach(simulation::startNode);
        int committedCount = simulation.committedEntries.size();
        BooleanSupplier hasRecovered = () -> simulation.committedEntries.size() > committedCount
                && simulation.getLastCommittedEntry().members().stream()
                        .allMatch(name -> simulation.nodesByName.get(name).isCaughtUp());
        assertTrue(
                simulation.clock.runUntil(hasRecovered, TIMEOUT_MILLIS),
                () -> "no recovery: "
                        + Maps.transformValues(
                                        simulation.nodesByName,
                                        node -> (node.raft == null ? "waiting " : "admitted ")
                                                + node.recovery.createOwnStatus())
                                .toString()
                                .replaceAll("\\s+", " "));
    }
}
