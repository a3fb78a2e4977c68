package io.fenceq.store.raft;

import io.fenceq.store.Store;
import io.fenceq.store.raft.client.RaftStoreClient;
import io.fenceq.store.raft.client.StoreAdmin;
import io.fenceq.store.raft.consensus.disk.Disk;
import io.fenceq.transport.EventLoops;
import io.fenceq.transport.LoopbackPorts;
import io.fenceq.transport.TransportSecurity;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/** Three store nodes, in this process or in their own, with real sockets and disks. */
public final class StoreCluster implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(60);
    static final List<String> NODE_NAMES = List.of("store-0", "store-1", "store-2");

    final EventLoop clientLoop = EventLoops.createEventLoop("client");

    private final Map<String, String> addressByName = new TreeMap<>();
    private final Map<String, StoreNode> runningNodes = new HashMap<>();
    private final Map<String, Process> processes = new HashMap<>();
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    private final Path directory;
    private final UnaryOperator<StoreNodeOptions.Builder> customizer;

    /** Starts no node. */
    public StoreCluster(Path directory, UnaryOperator<StoreNodeOptions.Builder> customizer) throws IOException {
        this.directory = directory;
        this.customizer = customizer;
        for (String name : NODE_NAMES) assignAddress(name);
    }

    /** Nodes that start from now on know the new node. */
    void assignAddress(String name) throws IOException {
        addressByName.put(name, LoopbackPorts.reserveAddress());
    }

    /** Gives each node a loopback address of its own. */
    void useSeparateHosts() {
        addressByName.replaceAll(
                (name, address) -> address.replace(LoopbackPorts.HOST, "127.0.0." + (NODE_NAMES.indexOf(name) + 1)));
    }

    public void startAndInitialize() throws IOException, InterruptedException {
        for (String name : NODE_NAMES) startNode(name);
        new StoreAdmin(TransportSecurity.PLAINTEXT)
                .initializeCluster(getAddresses().get(0), TIMEOUT);
    }

    StoreNodeOptions.Builder getOptions(String name) {
        return customizer.apply(createOptions(directory, name, addressByName));
    }

    private static StoreNodeOptions.Builder createOptions(
            Path directory, String name, Map<String, String> addressByName) {
        return StoreNodeOptions.newBuilder(directory.resolve(name), name, addressByName)
                .setGroupCount(2)
                .setMemoryBudgetBytes(64 << 20);
    }

    /** Starts a node that can be killed, without the customizer's options. */
    void startProcess(String name) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                NodeProcess.class.getName(),
                directory.toString(),
                name));
        command.addAll(getAddresses());
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        processes.put(
                name,
                builder.redirectOutput(directory.resolve(name + ".log").toFile())
                        .start());
    }

    void killProcess(String name) {
        processes.remove(name).destroyForcibly().onExit().join();
    }

    public List<String> getAddresses() {
        return List.copyOf(addressByName.values());
    }

    void startNode(String name) throws IOException {
        startNode(name, new Disk());
    }

    void startNode(String name, Disk logDisk) throws IOException {
        runningNodes.put(
                name,
                StoreNode.start(getOptions(name).build(), TransportSecurity.PLAINTEXT, fatalErrors::add, logDisk));
    }

    StoreNode getNode(String name) {
        return runningNodes.get(name);
    }

    void stopNode(String name) {
        runningNodes.remove(name).close();
    }

    Store connect() throws Exception {
        return connect(getAddresses());
    }

    Store connect(List<String> seedAddresses) throws Exception {
        return RaftStoreClient.connect(clientLoop, TransportSecurity.PLAINTEXT, seedAddresses, "test")
                .get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        EventLoops.stopEventLoop(clientLoop);
        List.copyOf(processes.keySet()).forEach(this::killProcess);
        runningNodes.values().forEach(StoreNode::close);
        if (!fatalErrors.isEmpty()) throw new AssertionError("a node failed", fatalErrors.get(0));
    }

    /** Arguments: the cluster's directory, the node name and every node's address. Ends with its parent process. */
    static final class NodeProcess {
        private NodeProcess() {}

        public static void main(String[] arguments) throws IOException {
            Map<String, String> addressByName = new TreeMap<>();
            for (int index = 0; index < NODE_NAMES.size(); index++) {
                addressByName.put(NODE_NAMES.get(index), arguments[2 + index]);
            }
            StoreNode.start(
                    createOptions(Path.of(arguments[0]), arguments[1], addressByName)
                            .build(),
                    TransportSecurity.PLAINTEXT,
                    error -> Runtime.getRuntime().halt(1));
            System.in.transferTo(OutputStream.nullOutputStream());
            Runtime.getRuntime().halt(0);
        }
    }
}
