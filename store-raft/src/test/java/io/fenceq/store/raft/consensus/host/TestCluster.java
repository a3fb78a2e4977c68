package io.fenceq.store.raft.consensus.host;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.fail;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.fenceq.store.raft.ClientFilterProxy;
import io.fenceq.store.raft.consensus.ConsensusOptions;
import io.fenceq.store.raft.consensus.LeaderZones;
import io.fenceq.store.raft.consensus.ProposalCallback;
import io.fenceq.store.raft.consensus.ProposalFailure;
import io.fenceq.store.raft.consensus.common.IoAction;
import io.fenceq.store.raft.consensus.log.TestFiles;
import io.fenceq.transport.LoopbackPorts;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** Replicas a, b and c on loopback, with a record of every command that a leader confirmed. */
final class TestCluster implements AutoCloseable {
    static final int SEGMENT_BYTES = 64 << 10;
    static final long SNAPSHOT_INTERVAL_BYTES = 128 << 10;
    static final List<String> NAMES = List.of("a", "b", "c");

    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    /** Longer than an election after a silent leader. */
    private static final Duration OBSERVATION_TIME = Duration.ofMillis(1_500);

    /** Applies to the replicas that start from now on. */
    final Map<String, String> zoneByName = new TreeMap<>();

    private final Map<String, Map<String, String>> peersByName = new TreeMap<>();
    private final Path directory;
    private final int groupCount;
    private final Map<String, String> addressByName = new TreeMap<>();
    private final Map<String, TestReplica> replicasByName = new ConcurrentHashMap<>();
    private final Map<Integer, Long> confirmedValueByPosition = new ConcurrentHashMap<>();
    private final AtomicLong nextValue = new AtomicLong();
    private final List<ClientFilterProxy> proxies = new ArrayList<>();

    /** Applies to the replicas that start later. */
    boolean compressesAlways;

    /** Applies to the replicas that start later. */
    LeaderZones leaderZones = LeaderZones.NONE;

    TestCluster(Path directory, int groupCount) {
        this(directory, groupCount, NAMES);
    }

    TestCluster(Path directory, int groupCount, List<String> names) {
        this.directory = directory;
        this.groupCount = groupCount;
        names.forEach(this::assignAddress);
    }

    /** Returns a cluster with one group whose replicas are all intact. */
    static TestCluster startCluster(Path directory) throws IOException {
        TestCluster cluster = new TestCluster(directory, 1);
        cluster.initializeCluster();
        return cluster;
    }

    void initializeCluster() throws IOException {
        for (String name : NAMES) {
            startReplica(name);
        }
        getReplica("b").host.initializeCluster();
        NAMES.forEach(this::waitUntilServing);
    }

    /** Replicas that start from now on have {@code name} among their peers. */
    void assignAddress(String name) {
        try {
            addressByName.putIfAbsent(name, LoopbackPorts.reserveAddress());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** From now on {@code name} starts with only itself and {@code peerNames} in its options. */
    void limitPeers(String name, List<String> peerNames) {
        peersByName.put(name, Maps.filterKeys(addressByName, peer -> peer.equals(name) || peerNames.contains(peer)));
    }

    /** From now on {@code name} starts with the current addresses in its options. */
    void freezePeers(String name) {
        peersByName.put(name, Map.copyOf(addressByName));
    }

    /** Replicas that start from now on reach each other through proxies. */
    void startProxies() throws IOException {
        Map<String, String> proxyAddressByName = new TreeMap<>();
        for (String name : addressByName.keySet()) {
            proxyAddressByName.put(name, LoopbackPorts.reserveAddress());
            proxies.add(new ClientFilterProxy(proxyAddressByName.get(name), addressByName.get(name)));
        }
        addressByName.forEach((name, address) -> {
            peersByName.put(name, new TreeMap<>(proxyAddressByName));
            peersByName.get(name).put(name, address);
        });
    }

    /** Requires {@link #startProxies}. */
    void setBytesPerSecond(int bytesPerSecond) {
        proxies.forEach(proxy -> proxy.setBytesPerSecond(bytesPerSecond));
    }

    /** Running replicas keep the former address of {@code name}. */
    void reassignAddress(String name) {
        addressByName.remove(name);
        assignAddress(name);
    }

    Path getDataDirectory(String name) {
        return directory.resolve(name);
    }

    Path getConsensusDirectory(String name) {
        return getDataDirectory(name).resolve("consensus");
    }

    TestReplica startReplica(String name) throws IOException {
        return startReplica(name, () -> {});
    }

    TestReplica startReplica(String name, IoAction beforeSync) throws IOException {
        ConsensusOptions options = new ConsensusOptions(
                getConsensusDirectory(name),
                name,
                zoneByName.getOrDefault(name, ""),
                leaderZones,
                peersByName.getOrDefault(name, addressByName),
                groupCount,
                "settings",
                TransportSecurity.PLAINTEXT,
                /* isSingleReplica= */ false);
        TestReplica replica =
                new TestReplica(options, getDataDirectory(name).resolve("state"), beforeSync, compressesAlways);
        replicasByName.put(name, replica);
        return replica;
    }

    TestReplica getReplica(String name) {
        return replicasByName.get(name);
    }

    void crashReplica(String name) {
        replicasByName.remove(name).stop(/* isGraceful= */ false);
    }

    void stopReplica(String name) {
        replicasByName.remove(name).stop(/* isGraceful= */ true);
    }

    /** Stops the replica once it has every confirmed command, copies its directory, and starts it again. */
    Path createBackup(String name) throws IOException {
        assertNothingLost();
        crashReplica(name);
        Path backup = directory.resolve("backup");
        TestFiles.copyDirectory(getDataDirectory(name), backup);
        startReplica(name);
        assertNothingLost();
        return backup;
    }

    void waitUntilServing(String name) {
        waitUntil(name + " serves", () -> getReplica(name).getLog().canServeReads());
    }

    void waitUntilCaughtUp(String name) {
        waitUntil(
                name + " has caught up",
                () -> getReplica(name).getLog().getCatchUpStatus().isCaughtUp());
    }

    void waitUntilLossIsReported(List<String> names) {
        for (String name : names) {
            waitUntil(name + " reports the loss", () -> getReplica(name).host.findMajorityLoss(0) != null);
        }
    }

    /** Waits until {@code names} report the loss of a majority, and accepts it. Forgets all confirmed commands. */
    void acceptLoss(List<String> names) {
        waitUntilLossIsReported(names);
        confirmedValueByPosition.clear();
        names.forEach(name -> getReplica(name).host.acceptMajorityLoss());
    }

    /** Accepts a rollback on each replica, with the retries of the command. Forgets all confirmed commands. */
    void acceptRollback() {
        confirmedValueByPosition.clear();
        replicasByName.forEach((name, replica) -> waitUntil(
                name + " accepts the rollback",
                () -> replica.host
                        .acceptRollback()
                        .handle((result, failure) -> failure == null)
                        .join()));
    }

    Optional<String> findLeader() {
        return replicasByName.entrySet().stream()
                .filter(entry -> entry.getValue().getLog().isLeader())
                .max(Comparator.comparingLong(entry -> entry.getValue().getLog().getTerm()))
                .map(Map.Entry::getKey);
    }

    String waitForLeader() {
        List<String> leader = new ArrayList<>();
        waitUntil("a leader exists", () -> findLeader().map(leader::add).isPresent());
        return leader.get(0);
    }

    static List<String> getOtherNames(String name) {
        return NAMES.stream().filter(other -> !other.equals(name)).toList();
    }

    /** The future yields null if the command was applied. */
    CompletableFuture<ProposalFailure> proposeCommand(TestReplica replica, int commandBytes) {
        long value = nextValue.incrementAndGet();
        CompletableFuture<ProposalFailure> outcome = new CompletableFuture<>();
        replica.getLog().proposeCommand(ByteBuffer.allocate(commandBytes).putLong(0, value), new ProposalCallback<>() {
            @Override
            public void onApplied(Integer position) {
                if (confirmedValueByPosition.putIfAbsent(position, value) != null) {
                    outcome.completeExceptionally(new AssertionError("Position " + position + " was confirmed twice"));
                }
                outcome.complete(null);
            }

            @Override
            public void onFailed(ProposalFailure failure) {
                outcome.complete(failure);
            }
        });
        return outcome;
    }

    /** Commits {@code commandCount} commands, one at a time, through whichever replica leads. */
    void commitCommands(int commandCount, int commandBytes) {
        for (int i = 0; i < commandCount; i++) {
            waitUntil("a command is committed", () -> {
                TestReplica leader = getReplica(waitForLeader());
                return leader != null
                        && proposeCommand(leader, commandBytes)
                                        .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                                        .join()
                                == null;
            });
        }
    }

    /** Commits until no running replica has the log's first entry, so that a replica without it needs a snapshot. */
    void commitUntilLogIsTruncated() {
        waitUntil("the logs are truncated", () -> {
            commitCommands(4, SEGMENT_BYTES / 2);
            return replicasByName.keySet().stream()
                    .noneMatch(name -> Files.exists(getLogDirectory(name).resolve(String.format("%020d.segment", 1))));
        });
    }

    Path getLogDirectory(String name) {
        return getConsensusDirectory(name).resolve("group-0").resolve("log");
    }

    /** Asserts that every running replica reaches the same list, with each confirmed value at its confirmed position. */
    void assertNothingLost() {
        commitCommands(1, Long.BYTES);
        int lastPosition = Collections.max(confirmedValueByPosition.keySet());
        Set<List<Long>> distinctLists = new HashSet<>();
        replicasByName.forEach((name, replica) -> {
            waitUntilServing(name);
            waitUntil(
                    name + " has applied everything",
                    () -> replica.getState().getValues().size() > lastPosition);
            List<Long> values = replica.getState().getValues().subList(0, lastPosition + 1);
            confirmedValueByPosition.forEach((position, value) -> assertEquals(value, values.get(position), name));
            assertEquals(values.size(), Set.copyOf(values).size(), name + " applied a command twice");
            assertNull(replica.fatalError.getNow(null));
            distinctLists.add(values);
        });
        assertEquals(1, distinctLists.size());
    }

    static void waitUntil(String description, BooleanSupplier condition) {
        if (!pollCondition(condition, TIMEOUT)) {
            fail("Timed out waiting until " + description);
        }
    }

    static void assertNever(String description, BooleanSupplier condition) {
        assertFalse(pollCondition(condition, OBSERVATION_TIME), description);
    }

    private static boolean pollCondition(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
        }
        return true;
    }

    @Override
    public void close() {
        List.copyOf(replicasByName.keySet()).forEach(this::crashReplica);
        try {
            for (ClientFilterProxy proxy : proxies) proxy.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
