package io.fenceq.system;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fenceq.cli.cluster.NodeJvm;
import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.store.raft.StoreNode;
import io.fenceq.store.raft.StoreNodeOptions;
import io.fenceq.store.raft.client.StoreAdmin;
import io.fenceq.store.raft.rpc.ReplicaSet;
import io.fenceq.transport.LoopbackPorts;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;

/** Two replica sets of three nodes and three groups each, in this process, and one broker process. */
final class ReplicaSetCluster implements AutoCloseable {
    static final int SET_COUNT = 2;
    private static final int REPLICA_COUNT = 3;
    private static final int SHARD_COUNT = 7;
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    record Replica(String name, int setIndex, String address, Path directory) {
        void deleteData() throws IOException {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }

        void saveCopy() throws IOException {
            try (Stream<Path> paths = Files.walk(directory)) {
                for (Path path : paths.toList()) Files.copy(path, getCopy().resolve(directory.relativize(path)));
            }
        }

        void returnToCopy() throws IOException {
            deleteData();
            Files.move(getCopy(), directory);
        }

        private Path getCopy() {
            return directory.resolveSibling(name + "-copy");
        }
    }

    final String brokerAddress = LoopbackPorts.reserveAddress();
    final List<Replica> replicas = new ArrayList<>();
    private final StoreAdmin admin = new StoreAdmin(TransportSecurity.PLAINTEXT);
    private final Map<Replica, StoreNode> runningNodes = new HashMap<>();
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    private final Path brokerLog;
    private Process broker;

    ReplicaSetCluster(Path directory) throws IOException {
        brokerLog = directory.resolve("broker.log");
        for (int index = 0; index < SET_COUNT * REPLICA_COUNT; index++) {
            String name = "store-" + index;
            replicas.add(
                    new Replica(name, index / REPLICA_COUNT, LoopbackPorts.reserveAddress(), directory.resolve(name)));
        }
    }

    static String joinAddresses(List<Replica> replicas) {
        return replicas.stream().map(Replica::address).collect(Collectors.joining(","));
    }

    List<Replica> getSet(int setIndex) {
        return replicas.subList(setIndex * REPLICA_COUNT, (setIndex + 1) * REPLICA_COUNT);
    }

    void startNewStore() throws Exception {
        startStoppedNodes();
        for (int setIndex = 0; setIndex < SET_COUNT; setIndex++)
            admin.initializeCluster(getSet(setIndex).get(0).address(), TIMEOUT);
    }

    void startStoppedNodes() throws Exception {
        for (Replica replica : replicas) {
            if (runningNodes.containsKey(replica)) continue;
            Map<String, String> addressesByName =
                    getSet(replica.setIndex()).stream().collect(Collectors.toMap(Replica::name, Replica::address));
            StoreNodeOptions options = StoreNodeOptions.newBuilder(replica.directory(), replica.name(), addressesByName)
                    .setShardCount(SHARD_COUNT)
                    .setGroupCount(REPLICA_COUNT)
                    .setReplicaSet(new ReplicaSet(replica.setIndex(), SET_COUNT))
                    .setMemoryBudgetBytes(64 << 20)
                    .build();
            runningNodes.put(replica, StoreNode.start(options, TransportSecurity.PLAINTEXT, fatalErrors::add));
        }
    }

    void stopNodes(List<Replica> stoppedReplicas) {
        for (Replica replica : stoppedReplicas) {
            StoreNode node = runningNodes.remove(replica);
            if (node != null) node.close();
        }
    }

    void waitUntilCaughtUp() throws Exception {
        for (Replica replica : replicas) {
            while (!admin.getStatus(replica.address(), TIMEOUT).isCaughtUp()) Thread.sleep(50);
        }
    }

    void startBroker() throws IOException {
        List<String> command = new ArrayList<>(
                NodeJvm.createJavaCommand(Runtime.getRuntime().availableProcessors() + 1, ClusterNode.BROKER_ROLE));
        command.addAll(List.of(
                "broker",
                "--name=broker",
                "--warm-up-seconds=0",
                "--listen=" + brokerAddress,
                "--peer-listen=" + LoopbackPorts.reserveAddress(),
                "--store=" + joinAddresses(replicas)));
        broker = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(brokerLog.toFile())
                .start();
    }

    void killBroker() throws IOException {
        Assertions.assertTrue(broker.isAlive(), Files.readString(brokerLog));
        broker.destroyForcibly().onExit().join();
        broker = null;
    }

    /** Returns the broker's log. */
    String waitForBrokerExit() throws IOException {
        broker.onExit().join();
        broker = null;
        return Files.readString(brokerLog);
    }

    @Override
    public void close() throws IOException {
        try {
            if (broker != null) killBroker();
        } finally {
            stopNodes(replicas);
        }
        Assertions.assertEquals(List.of(), fatalErrors);
    }
}
