package io.fenceq.tools.chaos;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.store.raft.client.StoreAdmin;
import io.fenceq.store.raft.rpc.NodeStatus;
import io.fenceq.tools.run.TemporaryCluster;
import io.fenceq.transport.Handshake;
import io.fenceq.transport.TransportSecurity;
import io.fenceq.verification.chaos.FaultyNetwork;
import io.fenceq.verification.chaos.FaultyNetwork.Greeting;
import io.fenceq.verification.chaos.FaultyNetwork.GreetingReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A temporary cluster whose network and disks can be made to fail, without privileges. Each node listens on 127.0.0.1,
 * and the others reach it through a proxy at the same port of 127.0.0.2. Needs Linux.
 */
final class ChaosCluster implements AutoCloseable {
    /** The name of all clients in the network's routes. */
    static final String CLIENTS = "clients";

    private static final String NODE_HOST = "127.0.0.1";
    private static final String PROXY_HOST = "127.0.0.2";
    private static final String COPY_SUFFIX = ".copy";
    private static final long STORE_TIMEOUT_MILLIS = 1000;
    private static final long POLL_INTERVAL_MILLIS = 100;

    /** A full disk leaves this many bytes in the node's log file, for the message with which it stops. */
    private static final long LOG_RESERVE_BYTES = 16 << 10;

    private final FaultyNetwork network = new FaultyNetwork();
    private final TemporaryCluster temporary;

    private final @Nullable ChaosDatabase database;

    /** With a {@code database}, which the caller closes, the cluster has no store nodes. */
    ChaosCluster(double storeTimeoutRate, @Nullable ChaosDatabase database, int replicaSetCount)
            throws IOException, InterruptedException {
        this.database = database;
        try {
            temporary = TemporaryCluster.start(
                    storeTimeoutRate,
                    STORE_TIMEOUT_MILLIS,
                    database == null ? null : database.getUrl(),
                    replicaSetCount,
                    this::routeThroughProxies);
        } catch (UncheckedIOException e) {
            network.close();
            throw new IOException("cannot start a proxy on " + PROXY_HOST + ": " + e.getMessage(), e);
        } catch (IOException | InterruptedException e) {
            network.close();
            throw e;
        }
    }

    private ClusterNode routeThroughProxies(ClusterNode node) {
        if (node.role().equals(ClusterNode.BROKER_ROLE)) {
            startProxy(node, requireNonNull(node.httpAddress()), input -> new Greeting(CLIENTS, new byte[0]));
            startProxy(node, node.findOption("--peer-listen"), ChaosCluster::readHandshake);
            return node.withOption("--advertise-host", PROXY_HOST)
                    .withOption(
                            "--store",
                            database == null
                                    ? toProxyAddresses(node.findOption("--store"))
                                    : database.startProxies(network, node.name()));
        }
        String address = requireNonNull(node.address());
        startProxy(node, address, ChaosCluster::readHandshake);
        return node.withOption("--listen", address)
                .withOption("--nodes", toProxyAddresses(node.findOption("--nodes")))
                .withMainClass(SlowDiskStore.class, getSyncDelayFile(node).toString());
    }

    private void startProxy(ClusterNode node, String address, GreetingReader greetingReader) {
        int port = HostAndPort.fromString(address).getPort();
        try {
            network.startProxy(
                    node.name(),
                    new InetSocketAddress(InetAddresses.forString(PROXY_HOST), port),
                    new InetSocketAddress(InetAddresses.forString(NODE_HOST), port),
                    greetingReader);
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    private static Greeting readHandshake(InputStream input) throws IOException {
        byte[] frame = Handshake.readFrame(input);
        return new Greeting(Handshake.decodeFrame(frame).nodeName(), frame);
    }

    private static String toProxyAddresses(String addresses) {
        return addresses.replace(NODE_HOST, PROXY_HOST);
    }

    private static Path getSyncDelayFile(ClusterNode store) {
        return Path.of(store.dataDirectory() + ".sync-delay");
    }

    TemporaryCluster getTemporaryCluster() {
        return temporary;
    }

    @Nullable
    ChaosDatabase getDatabase() {
        return database;
    }

    FaultyNetwork getNetwork() {
        return network;
    }

    List<String> getClientAddresses() {
        return temporary.getCluster().getHttpAddresses().stream()
                .map(ChaosCluster::toProxyAddresses)
                .toList();
    }

    /** Delays each fsync of the node's Raft logs. */
    void setSyncDelay(String storeName, long delayMillis) throws IOException {
        Files.writeString(getSyncDelayFile(temporary.getCluster().findNode(storeName)), Long.toString(delayMillis));
    }

    /** Makes the node's writes fail until it is restarted, by limiting the offsets at which it may write to files. */
    void fillDisk(String storeName) throws IOException, InterruptedException {
        ClusterNode store = temporary.getCluster().findNode(storeName);
        long limitBytes = Files.size(Path.of(store.logFile())) + LOG_RESERVE_BYTES;
        runCommand(List.of("prlimit", "--pid", Long.toString(store.pid()), "--fsize=" + limitBytes));
    }

    private static void runCommand(List<String> command) throws IOException, InterruptedException {
        int exitStatus = new ProcessBuilder(command).start().waitFor();
        if (exitStatus != 0) {
            throw new IOException(command + " exited with status " + exitStatus);
        }
    }

    /** Deletes the data of a node that has exited. */
    void eraseDisk(String storeName) throws IOException {
        MoreFiles.deleteRecursively(Path.of(getDataDirectory(storeName)), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    /** Copies the data of a node that has exited. */
    void copyDisk(String storeName) throws IOException, InterruptedException {
        String directory = getDataDirectory(storeName);
        runCommand(List.of("cp", "-a", directory, directory + COPY_SUFFIX));
    }

    /** Replaces the data of a node that has exited with the result of {@link #copyDisk}. */
    void restoreDisk(String storeName) throws IOException {
        eraseDisk(storeName);
        String directory = getDataDirectory(storeName);
        Files.move(Path.of(directory + COPY_SUFFIX), Path.of(directory));
    }

    private String getDataDirectory(String storeName) {
        return requireNonNull(temporary.getCluster().findNode(storeName).dataDirectory());
    }

    /** Waits until a store node serves all groups and has applied what the others had when this call began. */
    void waitUntilCaughtUp(String storeName, Duration timeout) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        List<NodeStatus> targets = new ArrayList<>();
        ClusterNode node = temporary.getCluster().findNode(storeName);
        for (ClusterNode store : temporary.getCluster().getStores()) {
            if (!store.findOption("--nodes").equals(node.findOption("--nodes"))) continue;
            targets.add(
                    new StoreAdmin(TransportSecurity.PLAINTEXT).getStatus(requireNonNull(store.address()), timeout));
        }
        String address = requireNonNull(node.address());
        while (true) {
            NodeStatus status = new StoreAdmin(TransportSecurity.PLAINTEXT).getStatus(address, timeout);
            if (targets.stream().allMatch(target -> hasCaughtUp(status, target))) {
                return;
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IOException(storeName + " did not catch up within " + timeout.toSeconds() + " s: " + status);
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }

    private static boolean hasCaughtUp(NodeStatus status, NodeStatus target) {
        for (int group = 0; group < status.groups().size(); group++) {
            NodeStatus.GroupStatus groupStatus = status.groups().get(group);
            if (!groupStatus.canServeReads()
                    || groupStatus.appliedIndex() < target.groups().get(group).appliedIndex()) {
                return false;
            }
        }
        return true;
    }

    @Override
    public void close() {
        temporary.close();
        network.close();
    }
}
