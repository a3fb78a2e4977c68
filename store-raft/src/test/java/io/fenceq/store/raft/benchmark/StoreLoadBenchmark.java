package io.fenceq.store.raft.benchmark;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Splitter;
import io.fenceq.store.Store;
import io.fenceq.store.raft.client.RaftStoreClient;
import io.fenceq.transport.EventLoops;
import io.fenceq.transport.TransportSecurity;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Drives three store processes without brokers, and prints their CPU time per task by thread name. It runs on Linux, from a
 * checkout's root. The arguments are an empty directory, the group count, and steps of the form {@code
 * TASKS_PER_SECOND:SECONDS:TASK_LIFETIME_MILLIS}. System properties set the fields below. See journal/store-throughput.md.
 */
final class StoreLoadBenchmark {
    private static final String COMMAND = System.getProperty("command", "bin/fenceq");
    private static final String SERVER_CPUS = System.getProperty("serverCpus", "0-11");
    private static final int BASE_PORT = Integer.getInteger("basePort", 20300);

    private static final int NODE_COUNT = 3;
    private static final int OWNER_COUNT = 3;
    private static final int WRITTEN_SECTORS_INDEX = 6;
    private static final int SECTOR_BYTES = 512;
    private static final double MIN_PRINTED_MICROS = 0.1;

    private final List<Process> nodes = new ArrayList<>();
    private final List<SyntheticOwner> owners = new ArrayList<>();
    private final List<String> addresses = IntStream.range(0, NODE_COUNT)
            .mapToObj(node -> "127.0.0.1:" + (BASE_PORT + node))
            .toList();

    // The commits of the current step.
    private final List<Long> latenciesNanos = new ArrayList<>();
    private long committedTaskCount;

    private record NodeThread(Path directory, String name) {}

    public static void main(String[] arguments) throws Exception {
        var benchmark = new StoreLoadBenchmark();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> benchmark.nodes.forEach(Process::destroyForcibly)));
        benchmark.startNodes(Path.of(arguments[0]), arguments[1]);
        benchmark.startOwners();
        for (int i = 2; i < arguments.length; i++) benchmark.runStep(arguments[i]);
        System.exit(0);
    }

    private void startNodes(Path directory, String groupCount) throws IOException, InterruptedException {
        List<String> members = IntStream.range(0, NODE_COUNT)
                .mapToObj(node -> "store-" + node + "=" + addresses.get(node))
                .toList();
        for (int node = 0; node < NODE_COUNT; node++) {
            var builder = new ProcessBuilder(
                    "taskset",
                    "-c",
                    SERVER_CPUS,
                    COMMAND,
                    "store",
                    "--name=store-" + node,
                    "--data-dir=" + directory.resolve("store-" + node),
                    "--groups=" + groupCount,
                    "--nodes=" + String.join(",", members));
            nodes.add(builder.redirectErrorStream(true)
                    .redirectOutput(directory.resolve("store-" + node + ".log").toFile())
                    .start());
        }
        Process initialization = new ProcessBuilder(COMMAND, "store", "init", "--address=" + addresses.get(0))
                .inheritIO()
                .start();
        checkState(initialization.waitFor() == 0, "store init failed; see the logs in %s", directory);
    }

    private void startOwners() throws Exception {
        for (int index = 0; index < OWNER_COUNT; index++) {
            EventLoop eventLoop = EventLoops.createEventLoop("owner");
            Store store = RaftStoreClient.connect(eventLoop, TransportSecurity.PLAINTEXT, addresses, "owner-" + index)
                    .get(30, TimeUnit.SECONDS);
            owners.add(new SyntheticOwner(store, index, this::recordCommit));
            owners.get(index).startCommits(eventLoop);
        }
    }

    private synchronized void recordCommit(int taskCount, long latencyNanos) {
        committedTaskCount += taskCount;
        latenciesNanos.add(latencyNanos);
    }

    private void runStep(String step) throws IOException, InterruptedException {
        List<Long> fields =
                Splitter.on(':').splitToStream(step).map(Long::valueOf).toList();
        for (SyntheticOwner owner : owners)
            owner.load = new SyntheticOwner.Load((double) fields.get(0) / OWNER_COUNT, fields.get(2));
        Map<NodeThread, Long> startNanos = readThreadNanos();
        long startBytes = readWrittenBytes();
        synchronized (this) {
            committedTaskCount = 0;
            latenciesNanos.clear();
        }
        TimeUnit.SECONDS.sleep(fields.get(1));
        Map<String, DoubleSummaryStatistics> nanosByName = new TreeMap<>();
        readThreadNanos()
                .forEach((thread, nanos) -> nanosByName
                        .computeIfAbsent(thread.name(), name -> new DoubleSummaryStatistics())
                        .accept((double) (nanos - startNanos.getOrDefault(thread, 0L))));
        printStep(step, fields.get(1), readWrittenBytes() - startBytes, nanosByName);
    }

    /** Each thread name has the time of all its threads, and in brackets that of the busiest one, in microseconds per task. */
    private synchronized void printStep(
            String step, long seconds, long writtenBytes, Map<String, DoubleSummaryStatistics> nanosByName) {
        checkState(committedTaskCount > 0, "step %s committed no task", step);
        var threads = new StringBuilder();
        double totalMicros = 0;
        for (Map.Entry<String, DoubleSummaryStatistics> entry : nanosByName.entrySet()) {
            double micros = entry.getValue().getSum() / 1e3 / committedTaskCount;
            if (!entry.getKey().contains("Compiler")) totalMicros += micros;
            double busiestMicros = entry.getValue().getMax() / 1e3 / committedTaskCount;
            if (micros >= MIN_PRINTED_MICROS)
                threads.append(String.format(" %s %.2f (%.2f)", entry.getKey(), micros, busiestMicros));
        }
        latenciesNanos.sort(null);
        System.out.printf(
                "%s: %d tasks/s, commit p50 %.1f p99 %.1f max %.0f ms, %d B per replica, %.2f us without JIT;%s%n",
                step,
                committedTaskCount / seconds,
                latenciesNanos.get(latenciesNanos.size() / 2) / 1e6,
                latenciesNanos.get(latenciesNanos.size() * 99 / 100) / 1e6,
                latenciesNanos.get(latenciesNanos.size() - 1) / 1e6,
                writtenBytes / NODE_COUNT / committedTaskCount,
                totalMicros,
                threads);
    }

    /** Counts the writes of all processes. The nodes' own counters include whole cached folios; see journal/store-cost.md. */
    private static long readWrittenBytes() throws IOException {
        long sectorCount = 0;
        try (var devices = Files.newDirectoryStream(Path.of("/sys/block"), "{vd,sd,nvme}*")) {
            for (Path device : devices) {
                String statistics = Files.readString(device.resolve("stat"));
                sectorCount += Long.parseLong(Splitter.on(' ')
                        .omitEmptyStrings()
                        .splitToList(statistics)
                        .get(WRITTEN_SECTORS_INDEX));
            }
        }
        return SECTOR_BYTES * sectorCount;
    }

    private Map<NodeThread, Long> readThreadNanos() throws IOException {
        Map<NodeThread, Long> nanosByThread = new HashMap<>();
        for (Process node : nodes) {
            try (var directories = Files.newDirectoryStream(Path.of("/proc/" + node.pid() + "/task"))) {
                for (Path directory : directories) {
                    try {
                        String name =
                                Files.readString(directory.resolve("comm")).replaceAll("[-#\\d\\s]+$", "");
                        String statistics = Files.readString(directory.resolve("schedstat"));
                        nanosByThread.put(
                                new NodeThread(directory, name),
                                Long.valueOf(statistics.substring(0, statistics.indexOf(' '))));
                    } catch (NoSuchFileException threadHasEnded) {
                        // Its time since the last reading is not counted.
                    }
                }
            }
        }
        return nanosByThread;
    }
}
