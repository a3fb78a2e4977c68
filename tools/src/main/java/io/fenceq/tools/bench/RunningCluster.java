package io.fenceq.tools.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.fenceq.cli.cluster.SettlementCheck;
import io.fenceq.cli.cluster.files.ClusterFile;
import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.cli.cluster.files.LocalSecurity;
import io.fenceq.cli.cluster.files.PidFile;
import io.fenceq.client.ClientSecurity;
import io.fenceq.verification.stress.StressedCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A local cluster that another process has started. */
final class RunningCluster implements StressedCluster {
    private static final Duration RESTART_TIMEOUT = Duration.ofMinutes(2);
    private static final long POLL_INTERVAL_MILLIS = 100;

    private final Path dataDirectory;
    private final ClusterFile cluster;

    RunningCluster(Path dataDirectory) throws IOException {
        this.dataDirectory = dataDirectory;
        cluster = ClusterFile.readFrom(dataDirectory)
                .orElseThrow(
                        () -> new IOException("no cluster: " + ClusterFile.getPath(dataDirectory) + " is missing"));
        checkArgument(
                !LocalSecurity.isSecure(cluster.nodes()), "this benchmark needs a cluster without TLS and tokens");
        ClusterFile.checkIsRunning(dataDirectory, cluster.nodes());
    }

    @Override
    public List<String> getHttpAddresses() {
        return getBrokers().stream()
                .map(broker -> requireNonNull(broker.httpAddress()))
                .toList();
    }

    @Override
    public String describeResources() throws IOException {
        List<String> descriptions = new ArrayList<>();
        for (ClusterNode node : cluster.nodes()) {
            String description = node.name() + " " + readMemoryMebibytes(findProcess(node.name())) + " MiB";
            String directory = node.dataDirectory();
            if (directory != null) {
                description += " (state " + measureMebibytes(Path.of(directory, "state")) + ", log "
                        + measureMebibytes(Path.of(directory, "raft")) + " MiB on disk)";
            }
            descriptions.add(description);
        }
        return String.join(", ", descriptions);
    }

    @Override
    public void killBroker(String name) throws IOException {
        findProcess(name).destroyForcibly();
    }

    @Override
    public void restartBroker(String name) throws IOException, InterruptedException {
        restartBrokers(
                getBrokers().stream().filter(node -> node.name().equals(name)).toList());
    }

    List<ClusterNode> getBrokers() {
        return cluster.findNodes(ClusterNode.BROKER_ROLE);
    }

    /** Starts killed brokers, and waits until all brokers own their shards. */
    void restartBrokers(List<ClusterNode> killedBrokers) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + RESTART_TIMEOUT.toNanos();
        for (ClusterNode broker : killedBrokers) {
            while (PidFile.findProcess(ClusterFile.getPidFile(dataDirectory, broker.name()))
                    .isPresent()) {
                pauseBeforeRetry(deadlineNanos, broker.name() + " has not exited");
            }
            new ProcessBuilder(broker.command())
                    .directory(dataDirectory.toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(new File(broker.logFile())))
                    .start();
        }
        for (String unmetCondition;
                (unmetCondition = SettlementCheck.findUnmetBrokerCondition(ClientSecurity.NONE, getBrokers()))
                        != null; ) {
            pauseBeforeRetry(deadlineNanos, unmetCondition);
        }
    }

    private static void pauseBeforeRetry(long deadlineNanos, String unmetCondition)
            throws IOException, InterruptedException {
        if (System.nanoTime() - deadlineNanos > 0) {
            throw new IOException(
                    "the restart did not finish within " + RESTART_TIMEOUT.toSeconds() + " s: " + unmetCondition);
        }
        Thread.sleep(POLL_INTERVAL_MILLIS);
    }

    private ProcessHandle findProcess(String name) throws IOException {
        return PidFile.findProcess(ClusterFile.getPidFile(dataDirectory, name))
                .orElseThrow(() -> new IOException(name + " is not running; the logs are in " + dataDirectory));
    }

    /** Returns the proportional set size, because the resident set counts ZGC's heap up to three times. */
    private static long readMemoryMebibytes(ProcessHandle process) throws IOException {
        return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "smaps_rollup")).stream()
                .filter(line -> line.startsWith("Pss:"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) >> 10)
                .sum();
    }

    /** A file that is deleted meanwhile counts as empty. */
    private static long measureMebibytes(Path directory) {
        long byteCount = 0;
        for (File file : com.google.common.io.Files.fileTraverser().breadthFirst(directory.toFile())) {
            byteCount += file.length();
        }
        return byteCount >> 20;
    }
}
