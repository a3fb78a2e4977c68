package io.fenceq.store.raft.state;

import static io.fenceq.store.Mutations.NEVER_EXPIRES;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceq.store.ArchivedKeys;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.raft.codec.WriteCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Drives one state machine with the mutations and reads of a broker, and prints the cost per task. It runs on Linux. See
 * journal/row-storage.md. The arguments are an empty directory, and {@code flow} (tasks complete soon after their
 * enqueue), {@code backlog} (all tasks are enqueued, then drained) or {@code archive} (only the rows of finished tasks).
 * System properties set the fields below.
 */
final class StateMachineBenchmark {
    private static final long TASK_COUNT = Long.getLong("tasks", 10_000_000);
    private static final long REPORT_TASK_COUNT = Long.getLong("report", TASK_COUNT / 5);
    private static final long TASKS_PER_SECOND = Long.getLong("rate", Long.MAX_VALUE);
    private static final long BUDGET_BYTES = Long.getLong("budget", StorageResources.DEFAULT_MEMORY_BUDGET_BYTES);
    private static final long CACHE_BYTES = Long.getLong("cache", 0);
    private static final int QUEUE_COUNT = Integer.getInteger("queues", 40_000);
    private static final int SHARD_COUNT = Math.min(QUEUE_COUNT, Integer.getInteger("shards", 1024));
    private static final int IN_FLIGHT_COUNT = Integer.getInteger("inFlight", 4500);
    private static final byte[] PAYLOAD = new byte[Integer.getInteger("payload", 256) + 40];

    private static final boolean HAS_UUID_KEYS = Boolean.getBoolean("uuidKeys");
    private static final byte[] WORKER_PREFIX = "\bworker-".getBytes(UTF_8);

    private static final int ACCOUNTS_PER_QUEUE = Integer.getInteger("accounts", 5_000_000) / QUEUE_COUNT;
    private static final int TASKS_PER_REPEATED_KEY = 100;
    private static final int TASKS_PER_ENTRY = 50;
    /** Reads run on the driver's thread for only one task in this many, so that they do not limit its rate. */
    private static final int READ_SAMPLE_INTERVAL = Integer.getInteger("readInterval", 16);

    private static final int SCAN_PAGE_ROWS = 256;
    private static final long FLUSH_LOG_BYTES = 256 << 20;
    private static final long RETENTION_MILLIS =
            Long.getLong("retention", Duration.ofDays(7).toMillis());

    private static final int BODY = 0x10;
    private static final int READY = 0x20;
    private static final int LEASE = 0x30;
    private static final int QUEUE = 0x80;
    private static final int ORDERING_KEY = 0x81;
    private static final int STATUS = 0xC0;

    private final GroupStateMachine machine;
    private final long[] sequences = new long[SHARD_COUNT];
    private final Mutations.Builder[] builders = new Mutations.Builder[SHARD_COUNT];
    private final Map<Integer, Mutations.Builder> openCommits = new HashMap<>();
    private final ByteBuf command = Unpooled.buffer();
    private final Map<String, Timings> timings = new TreeMap<>();
    private Map<String, Long> lastCpuMillis = Map.of();
    private long reportNanos;
    private long lastReadCount;
    private long unflushedBytes;
    private long shardTimeMillis;

    private interface TaskStep {
        void run(long task);
    }

    private StateMachineBenchmark(GroupStateMachine machine) {
        this.machine = machine;
        Arrays.setAll(builders, shard -> new Mutations.Builder());
        new Random(1).nextBytes(PAYLOAD);
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        try (StorageResources resources = new StorageResources(BUDGET_BYTES, CACHE_BYTES, 1, directory);
                GroupStateMachine machine = GroupStateMachine.open(directory.resolve("state"), resources)) {
            StateMachineBenchmark benchmark = new StateMachineBenchmark(machine);
            List<WriteOperation> acquisitions = new ArrayList<>();
            for (int shard = 0; shard < SHARD_COUNT; shard++)
                acquisitions.add(new WriteOperation.AcquireLease(shard, 1, 0, "broker", 1));
            benchmark.applyEntry(acquisitions);
            if (arguments[1].equals("flow")) {
                benchmark.runPhase("flow", benchmark::runFlowStep);
            } else if (arguments[1].equals("archive")) {
                benchmark.runPhase("archive", benchmark::archiveTask);
            } else {
                benchmark.runPhase("fill", task -> benchmark.enqueueTask(task, READY));
                benchmark.runPhase("drain", benchmark::runDrainStep);
            }
        }
    }

    private void runFlowStep(long task) {
        enqueueTask(task, LEASE);
        if (task >= IN_FLIGHT_COUNT) completeTask(task - IN_FLIGHT_COUNT);
        if (task > 2L * IN_FLIGHT_COUNT && task % ((long) TASKS_PER_REPEATED_KEY * READ_SAMPLE_INTERVAL) == 0) {
            // Half of the tasks that the average rate retains.
            long maxAge = Math.round((task - IN_FLIGHT_COUNT) * Math.min(1, RETENTION_MILLIS / 2.0 / shardTimeMillis));
            long oldTask = task - IN_FLIGHT_COUNT - Math.floorMod(mixBits(task), maxAge);
            getRow("repeat status", oldTask, createDigestKey(STATUS, oldTask), true);
        }
    }

    private void runDrainStep(long task) {
        if (task % SCAN_PAGE_ROWS == 0) scanReadyRows("scan from cursor", task, createIndexKey(READY, task));
        if (task % 100_000 == 0) scanReadyRows("scan from start", task, Arrays.copyOf(createIndexKey(READY, task), 5));
        if (task % READ_SAMPLE_INTERVAL == 0) {
            getRow("get body", task, createIndexKey(BODY, task), true);
            getRow("get status", task, createDigestKey(STATUS, task), true);
            getRow("get ordering key", task, createDigestKey(ORDERING_KEY, task), true);
        }
        Mutations.Builder mutations = openCommit(task);
        mutations.delete(createIndexKey(READY, task));
        mutations.put(createIndexKey(LEASE, task), new byte[24], NEVER_EXPIRES);
        mutations.put(createDigestKey(STATUS, task), new byte[70], NEVER_EXPIRES);
        if (task >= IN_FLIGHT_COUNT) completeTask(task - IN_FLIGHT_COUNT);
    }

    private void enqueueTask(long task, int indexKind) {
        if (task % READ_SAMPLE_INTERVAL == 0) {
            getRow("miss status", task, createDigestKey(STATUS, task), false);
            getRow("miss ordering key", task, createDigestKey(ORDERING_KEY, task), false);
        }
        Mutations.Builder mutations = openCommit(task);
        mutations.put(createIndexKey(BODY, task), PAYLOAD, NEVER_EXPIRES);
        mutations.put(createIndexKey(indexKind, task), new byte[24], NEVER_EXPIRES);
        mutations.put(createDigestKey(STATUS, task), new byte[70], NEVER_EXPIRES);
        mutations.put(createDigestKey(ORDERING_KEY, task), new byte[16], NEVER_EXPIRES);
        mutations.put(createDigestKey(QUEUE, getQueue(task)), new byte[40], NEVER_EXPIRES);
    }

    private void completeTask(long task) {
        Mutations.Builder mutations = openCommit(task);
        mutations.delete(createIndexKey(BODY, task));
        mutations.delete(createIndexKey(LEASE, task));
        archiveTask(task);
        mutations.delete(createDigestKey(ORDERING_KEY, task));
        mutations.put(createDigestKey(QUEUE, getQueue(task)), new byte[40], NEVER_EXPIRES);
    }

    private void archiveTask(long task) {
        Mutations.Builder mutations = openCommit(task);
        long expiresAtMillis = shardTimeMillis + RETENTION_MILLIS;
        mutations.put(createDigestKey(STATUS, task), createFinishedRecord(task), expiresAtMillis);
        mutations.put(createHistoryKey(task), createHistoryRecord(task), expiresAtMillis);
    }

    /** Has the layout of a packed task record: an ID, a digest, two call IDs, two times, a worker, a duration and tags. */
    private byte[] createFinishedRecord(long task) {
        long random = mixBits(task + 1);
        ByteBuffer record = ByteBuffer.allocate(53).order(ByteOrder.LITTLE_ENDIAN);
        record.put((byte) 0)
                .putInt((int) task)
                .putLong(mixBits(task + 2))
                .putInt((int) task)
                .putInt((int) (2 * task));
        record.putInt((int) shardTimeMillis)
                .put((byte) 2)
                .putInt((int) shardTimeMillis)
                .putShort((short) 0x34af);
        record.put(WORKER_PREFIX).put((byte) (random & 7));
        return finishRecord(record, random, 9);
    }

    /** The task key is a prefix and a counter, or with {@code -DuuidKeys=true} 36 random characters. */
    private static byte[] createHistoryRecord(long task) {
        String taskKey = HAS_UUID_KEYS ? new UUID(mixBits(task), mixBits(~task)).toString() : "1ayizws2ay-" + task;
        ByteBuffer record = ByteBuffer.allocate(64).putInt(0x08011211).put(taskKey.getBytes(UTF_8));
        return finishRecord(record.putShort((short) 0x1801).put((byte) 0x20), mixBits(task + 3), 0);
    }

    /** Appends a duration of one or two bytes, and {@code tagBytes} constant bytes. */
    private static byte[] finishRecord(ByteBuffer record, long random, int tagBytes) {
        record.put((byte) (random >> 8));
        if (random < 0) record.put((byte) (random >> 16 & 3));
        byte[] bytes = new byte[record.put(PAYLOAD, 0, tagBytes).position()];
        record.get(0, bytes);
        return bytes;
    }

    private void runPhase(String name, TaskStep step) throws IOException {
        long startNanos = System.nanoTime();
        reportNanos = startNanos;
        lastCpuMillis = readCpuMillisByThread();
        for (long task = 0; task < TASK_COUNT; task++) {
            step.run(task);
            if ((task + 1) % TASKS_PER_ENTRY == 0) {
                shardTimeMillis = (System.nanoTime() - startNanos) / 1_000_000;
                applyOpenCommits();
                LockSupport.parkNanos(startNanos + task * 1_000_000_000 / TASKS_PER_SECOND - System.nanoTime());
            }
            if ((task + 1) % REPORT_TASK_COUNT == 0) printReport(name + " " + (task + 1));
        }
    }

    private Mutations.Builder openCommit(long task) {
        return openCommits.computeIfAbsent(getQueue(task) % SHARD_COUNT, shard -> builders[shard]);
    }

    private void applyOpenCommits() {
        List<WriteOperation> commits = new ArrayList<>();
        openCommits.forEach((shard, mutations) -> commits.add(
                new WriteOperation.Commit(shard, 1, 1, ++sequences[shard], shardTimeMillis, mutations.build())));
        openCommits.clear();
        applyEntry(commits);
    }

    private void applyEntry(List<WriteOperation> operations) {
        WriteCodec.encodeRequest(operations, command.clear());
        unflushedBytes += command.readableBytes();
        long startNanos = System.nanoTime();
        machine.applyCommand(command.nioBuffer());
        machine.finishEntry(machine.getAppliedIndex() + 1);
        if (unflushedBytes > FLUSH_LOG_BYTES) {
            var unused = machine.flushStateLazily();
            unflushedBytes = 0;
        }
        recordTime("apply " + TASKS_PER_ENTRY + " tasks", startNanos);
    }

    private void getRow(String name, long task, byte[] key, boolean isExpected) {
        ReadOperation get = new ReadOperation.Get(getQueue(task) % SHARD_COUNT, 1, 0, List.of(key));
        long startNanos = System.nanoTime();
        ReadResult.Values result = (ReadResult.Values) machine.read(get);
        recordTime(name, startNanos);
        if ((result.values().get(0) != null) != isExpected)
            throw new AssertionError(name + " is wrong for task " + task);
    }

    private void scanReadyRows(String name, long task, byte[] fromKey) {
        byte[] toKey = createIndexKey(READY, task);
        Arrays.fill(toKey, 5, toKey.length, (byte) 0xff);
        long startNanos = System.nanoTime();
        machine.read(
                new ReadOperation.Scan(getQueue(task) % SHARD_COUNT, 1, 0, fromKey, toKey, SCAN_PAGE_ROWS, 1 << 20));
        recordTime(name, startNanos);
    }

    /** The queues have about a Zipf distribution with exponent 1. */
    private static int getQueue(long task) {
        double uniform = (mixBits(task) >>> 11) / (double) (1L << 53);
        return (int) Math.pow(QUEUE_COUNT + 1, uniform) - 1;
    }

    private static byte[] createIndexKey(int kind, long task) {
        return ByteBuffer.allocate(13)
                .put((byte) kind)
                .putInt(getQueue(task))
                .putLong(task)
                .array();
    }

    private static byte[] createDigestKey(int kind, long id) {
        return ByteBuffer.allocate(17)
                .put((byte) kind)
                .putLong(mixBits(~id))
                .putLong(mixBits(id * 31))
                .array();
    }

    private byte[] createHistoryKey(long task) {
        long account = (long) getQueue(task) * ACCOUNTS_PER_QUEUE + Math.floorMod(mixBits(~task), ACCOUNTS_PER_QUEUE);
        return ByteBuffer.allocate(32)
                .put(createDigestKey(ArchivedKeys.SCANNED_TABLE, account))
                .putShort((short) -1)
                .putInt((int) ~shardTimeMillis)
                .putLong(~task)
                .array();
    }

    private static long mixBits(long value) {
        long mixed = (value ^ (value >>> 31)) * 0x9e3779b97f4a7c15L;
        return (mixed ^ (mixed >>> 29)) * 0xbf58476d1ce4e5b9L;
    }

    private void recordTime(String name, long startNanos) {
        timings.computeIfAbsent(name, unused -> new Timings()).samples.add((int)
                Math.min(Integer.MAX_VALUE, (System.nanoTime() - startNanos) / 10));
    }

    private void printReport(String title) throws IOException {
        double seconds = (System.nanoTime() - reportNanos) / 1e9;
        Map<String, Long> cpuMillis = readCpuMillisByThread();
        System.out.printf("%s: %.0f tasks/s; CPU us/task:", title, REPORT_TASK_COUNT / seconds);
        cpuMillis.forEach((name, millis) -> {
            double micros = 1000.0 * (millis - lastCpuMillis.getOrDefault(name, 0L)) / REPORT_TASK_COUNT;
            if (micros >= 0.05) System.out.printf(" %s=%.2f", name, micros);
        });
        System.out.printf("%n  %s%n ", machine.getStatistics());
        ManagementFactory.getGarbageCollectorMXBeans()
                .forEach(gc -> System.out.printf(" GC %d in %d ms;", gc.getCollectionCount(), gc.getCollectionTime()));
        for (String file : List.of("status", "io")) {
            Files.readAllLines(Path.of("/proc/self", file)).stream()
                    .filter(line ->
                            line.startsWith("VmRSS") || line.startsWith("wchar") || line.startsWith("read_bytes"))
                    .forEach(line -> System.out.printf(" %s;", line.replaceAll("\\s+", " ")));
        }
        System.out.println();
        long readCount = Files.readAllLines(Path.of("/proc/thread-self/io")).stream()
                .filter(line -> line.startsWith("syscr"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
        System.out.printf(
                "  file reads per enqueue: %.3f%n",
                (double) (readCount - lastReadCount) * READ_SAMPLE_INTERVAL / REPORT_TASK_COUNT);
        lastReadCount = readCount;
        timings.forEach((name, samples) -> System.out.printf("  %-18s %s%n", name, samples.formatSummary()));
        timings.clear();
        lastCpuMillis = cpuMillis;
        reportNanos = System.nanoTime();
    }

    private static Map<String, Long> readCpuMillisByThread() throws IOException {
        Map<String, Long> millisByName = new TreeMap<>();
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            for (Path thread : threads.toList()) {
                String[] stat;
                try {
                    stat = Files.readString(thread.resolve("stat")).split("[()]", -1);
                } catch (IOException threadEnded) {
                    continue;
                }
                String[] fields = stat[2].split(" ", -1);
                long tickCount = Long.parseLong(fields[12]) + Long.parseLong(fields[13]);
                millisByName.merge(stat[1].replaceAll("[-#0-9]+$", ""), 10 * tickCount, Long::sum);
            }
        }
        return millisByName;
    }

    private static final class Timings {
        /** In hundredths of a microsecond. */
        final IntList samples = new IntList();

        String formatSummary() {
            int[] sorted = samples.removeAll();
            Arrays.sort(sorted);
            return String.format(
                    "us: mean=%.1f p50=%.1f p99=%.1f p99.9=%.1f max=%.0f",
                    Arrays.stream(sorted).average().orElseThrow() / 100,
                    sorted[sorted.length / 2] / 100.0,
                    sorted[(int) (sorted.length * 0.99)] / 100.0,
                    sorted[(int) (sorted.length * 0.999)] / 100.0,
                    sorted[sorted.length - 1] / 100.0);
        }
    }
}
