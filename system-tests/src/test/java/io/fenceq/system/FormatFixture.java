package io.fenceq.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.fenceq.cli.cluster.ClusterOptions;
import io.fenceq.cli.cluster.LocalCluster;
import io.fenceq.client.FenceqClient;
import io.fenceq.client.TaskRequest;
import io.fenceq.store.raft.consensus.ConsensusProto.NodeRecord;
import io.fenceq.store.raft.consensus.disk.Disk;
import io.fenceq.store.raft.consensus.disk.FileIdentity;
import io.fenceq.store.raft.consensus.node.NodeIdentity;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/** An archive of a killed local cluster's data directory, and of a backup of it. See docs/upgrades.md. */
final class FormatFixture {
    /** The first set of {@link SampleQueues} is in table files, and the second only in the Raft log. */
    static final List<String> QUEUE_PREFIXES = List.of("flushed-", "logged-");

    /** Exists from the archive of 0.3.0 on. */
    static final String RUN_AT_QUEUE = "run-at";

    static final String NEW_FIXTURE_PROPERTY = "fenceq.newFixture";
    static final int RUN_AT_TASK_COUNT = 40;
    static final String BACKUP_FILE_NAME = "backup";
    static final String STORE_NAME = "store-0";

    private FormatFixture() {}

    static ClusterOptions createClusterOptions(Path directory) {
        return new ClusterOptions(directory, 1, 1, 0, 0, 1000);
    }

    /** Records the extracted sentinel file's identity, so that the store node does not detect a copy. */
    static void markAsOriginal(Path directory) throws IOException {
        Path raftDirectory = directory.resolve(STORE_NAME).resolve("raft");
        NodeRecord record = requireNonNull(NodeIdentity.readRecord(raftDirectory));
        var identity =
                new TreeMap<>(Files.readAttributes(raftDirectory.resolve(record.getSentinelName()), "unix:ino,ctime"));
        new Disk()
                .writeRecord(
                        raftDirectory.resolve("node"),
                        record.toBuilder()
                                .setSentinelIdentity(identity.toString())
                                .build());
        for (Path identityFile : listIdentityFiles(raftDirectory)) {
            Path progressRecord = identityFile.getParent();
            String checksum =
                    Integer.toUnsignedString(Disk.computeCrc(UTF_8.encode(FileIdentity.readIdentity(identityFile))));
            Files.move(
                    progressRecord,
                    progressRecord.resolveSibling(
                            progressRecord.getFileName().toString().replaceFirst("-\\d+", "-" + checksum)));
        }
    }

    /** Returns the file, or in 0.4.1 the directory, inside each progress record. The record's name has the checksum of its identity. */
    private static List<Path> listIdentityFiles(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(path -> path.getFileName().toString().startsWith("identity"))
                    .toList();
        }
    }

    /** {@code directory} holds the files of {@code archive}. */
    static void checkAndRunAllTasks(FenceqClient client, Path archive, Path directory, String queuePrefix)
            throws IOException {
        if (hasSampleFeatures(archive)) new SampleFeatures(client, queuePrefix).checkYoungTasks();
        var queues = new SampleQueues(client, queuePrefix);
        queues.checkUnchanged();
        queues.runRemainingTasks();
        queues.finishLeasedTask(Files.readString(getReceiptFile(directory, queuePrefix)));
        checkAndRunLaterSamples(client, archive, queuePrefix);
    }

    static void checkRestoredQueues(FenceqClient client, Path archive, String queuePrefix) {
        new SampleQueues(client, queuePrefix).checkUnchanged();
        checkAndRunLaterSamples(client, archive, queuePrefix);
    }

    /** Covers the samples that the first releases lack. */
    private static void checkAndRunLaterSamples(FenceqClient client, Path archive, String queuePrefix) {
        if (!archive.getFileName().toString().matches("0\\.[1-3]\\..*"))
            new SampleFlows(client, queuePrefix).checkAndRunTasks();
        if (hasSampleFeatures(archive)) new SampleFeatures(client, queuePrefix).checkAndRunTasks();
    }

    private static boolean hasSampleFeatures(Path archive) {
        return !archive.getFileName().toString().matches("0\\.[1-4]\\..*");
    }

    /** Creates all samples with {@code queuePrefix}, and saves the receipt of the leased task in {@code directory}. */
    static void createSamples(FenceqClient client, Path directory, String queuePrefix) throws IOException {
        Files.writeString(
                getReceiptFile(directory, queuePrefix),
                new SampleQueues(client, queuePrefix).createQueues().getReceipt());
        new SampleFlows(client, queuePrefix).createQueues();
        new SampleFeatures(client, queuePrefix).createQueues();
    }

    static Path getReceiptFile(Path directory, String queuePrefix) {
        return directory.resolve(queuePrefix + "receipt");
    }

    static void createArchive(Path directory, Path archive) throws Exception {
        try (var cluster = LocalCluster.start(createClusterOptions(directory));
                var client = FenceqClient.connect(cluster.getHttpAddresses().get(0))) {
            for (String prefix : QUEUE_PREFIXES) {
                createSamples(client, directory, prefix);
                // A log entry triggers the periodic flush.
                while (listFiles(directory).stream()
                        .noneMatch(file -> file.toString().endsWith(".sst"))) {
                    client.getAdmin().setQueuePaused(prefix + "paused", true);
                    Thread.sleep(2_000);
                }
                Thread.sleep(2_000);
            }
            createRunAtTasks(client);
            CommandOutcome.runCommand(
                            "backup",
                            "create",
                            "--store=" + cluster.getStores().get(0).address(),
                            directory.resolve(BACKUP_FILE_NAME).toString())
                    .assertSuccess("27 queues");
            for (String prefix : QUEUE_PREFIXES) new SampleFeatures(client, prefix).createYoungTasks();
            cluster.killAllNodes();
        }
        try (var output = new ZipOutputStream(Files.newOutputStream(archive))) {
            for (Path file : listFiles(directory)) {
                // These are not state, and most hold this machine's paths.
                if (file.getFileName()
                        .toString()
                        .matches("(broker|store)-0\\.(log|pid)|cluster\\.json|LOG.*|librocksdb.*")) continue;
                output.putNextEntry(new ZipEntry(directory.relativize(file).toString()));
                Files.copy(file, output);
            }
        }
    }

    /** Each task key is the task's {@code runAt}. */
    private static void createRunAtTasks(FenceqClient client) {
        client.createQueue(RUN_AT_QUEUE, RUN_AT_QUEUE);
        long firstMillis = System.currentTimeMillis() + 180_000;
        for (long runAt = firstMillis; runAt < firstMillis + RUN_AT_TASK_COUNT; runAt++) {
            client.enqueueTask(
                    RUN_AT_QUEUE, TaskRequest.of(Long.toString(runAt), "").withRunAt(Instant.ofEpochMilli(runAt)));
        }
    }

    static void extractArchive(Path archive, Path directory) throws IOException {
        try (InputStream file = Files.newInputStream(archive);
                var input = new ZipInputStream(file)) {
            for (ZipEntry entry; (entry = input.getNextEntry()) != null; ) {
                Path target = directory.resolve(entry.getName());
                Files.createDirectories(target.getParent());
                if (entry.isDirectory()) Files.createDirectory(target);
                else Files.copy(input, target);
            }
        }
    }

    static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(Files::isRegularFile).sorted().toList();
        }
    }
}
