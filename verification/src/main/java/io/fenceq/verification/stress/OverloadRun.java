package io.fenceq.verification.stress;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.FormatMethod;
import io.fenceq.protocol.v1.QueueSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** Measures a cluster's capacity, overloads it in several ways, and measures what each costs other queues. */
public final class OverloadRun {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
    private static final int PROBE_QUEUE_COUNT = 12;
    private static final int PROBE_SLOT_COUNT = 600;
    private static final int PAYLOAD_BYTES = 256;

    /** Leaves the SDK time for the retries of its budget, but not for those at the maximum backoff. */
    private static final Retries SDK_RETRIES = new Retries(false, Duration.ofSeconds(1), Duration.ZERO);

    /** The latency in this first part of an overload is reported separately. */
    private static final int ONSET_SECONDS = 2;

    private static final int RECOVERY_SECONDS = 5;

    /** Two measurements of a healthy cluster's capacity differ by up to a fifth. */
    private static final double MIN_RECOVERED_SHARE = 0.75;

    /** The kinds of overload. */
    public enum Case {
        ALL_QUEUES,
        FLOODS,
        LARGE_TASKS,
        RETRY_STORM,
        BACKLOG,
        STALLED_WORKERS
    }

    /** How the overloading producers retry: as the Java SDK does until {@code timeout}, or after {@code delay} forever. */
    public record Retries(boolean isUnlimited, Duration timeout, Duration delay) {}

    /** The size of a run. {@code loadFactor} and {@code backgroundLoad} are multiples of the measured capacity. */
    public record Options(
            List<Case> cases,
            Retries retries,
            int queueCount,
            int slotCount,
            double loadFactor,
            double backgroundLoad,
            int warmUpSeconds,
            int seconds,
            int isolationSeconds,
            List<Integer> floodCounts,
            int largePayloadBytes,
            int backlogPayloadBytes,
            int backlogRate,
            int failingTaskCount,
            int stalledTaskCount) {
        public Options {
            checkArgument(
                    queueCount > 0 && slotCount > 0 && loadFactor > 0 && seconds > 0 && isolationSeconds > 0,
                    "--queues, --slots, --load-factor, --seconds and --isolation-seconds must be positive");
            checkArgument(
                    floodCounts.stream().allMatch(count -> count > 0)
                            && largePayloadBytes > 0
                            && backlogPayloadBytes > 0
                            && retries.timeout.toMillis() > 0,
                    "--flood-counts, --large-payload-bytes, --backlog-payload-bytes and --timeout-millis must be positive");
            checkArgument(
                    backgroundLoad >= 0 && backgroundLoad < 1, "--background-load must be at least 0 and below 1");
        }
    }

    /** What runs beside the background load. It may outlast its measurement. */
    private interface Disturbance {
        void run() throws IOException, InterruptedException;
    }

    private final Options options;
    private final List<String> addresses;
    private final QueueLoad load;
    private final LatencyProbe probe;
    private Consumer<String> output = line -> {};
    private double capacity;
    private double healthyP99Millis;

    private OverloadRun(Options options, List<String> addresses, QueueLoad load, StressClients probeClients) {
        this.options = options;
        this.addresses = addresses;
        this.load = load;
        List<String> queues = probeClients.createQueues("probe", PROBE_QUEUE_COUNT, QueueSettings.getDefaultInstance());
        probe = new LatencyProbe(probeClients, queues);
        probeClients.startWorkers(queues, PROBE_SLOT_COUNT, probe::handleTask);
        load.startWorkers(options.slotCount);
    }

    /** Throws {@link IOException} if a step fails, a guarantee is violated, or the capacity does not return. */
    public static void run(Options options, List<String> addresses, Consumer<String> output)
            throws IOException, InterruptedException {
        try (var load = new QueueLoad(addresses, "loaded", options.queueCount, PAYLOAD_BYTES, SDK_RETRIES);
                var probeClients = new StressClients(addresses, CALL_TIMEOUT)) {
            var run = new OverloadRun(options, addresses, load, probeClients);
            run.warmUp();
            run.output = output;
            run.measureHealthyCluster();
            for (Case overloadCase : options.cases) run.runCase(overloadCase);
            load.checkDeliveries();
            output.accept("PASSED");
        }
    }

    /** The first refusals and the first light load make the JVMs compile much of their code again. */
    private void warmUp() throws IOException, InterruptedException {
        int seconds = options.warmUpSeconds / 4;
        if (seconds == 0) return;
        capacity = load.measureCapacity(seconds);
        floodQueues(options.queueCount, PAYLOAD_BYTES, 2 * seconds);
        load.measureCapacity(seconds);
    }

    private void measureHealthyCluster() throws IOException, InterruptedException {
        capacity = load.measureCapacity(options.seconds);
        printLine("Capacity: %,.0f tasks/s", capacity);
        runBesideBackground("Healthy", options.isolationSeconds, () -> {
            printLine("  Other queues: %s", probe.measureLatency(options.isolationSeconds, true));
            healthyP99Millis = probe.getDispatchP99Millis();
        });
    }

    private void runCase(Case overloadCase) throws IOException, InterruptedException {
        switch (overloadCase) {
            case ALL_QUEUES -> overloadAllQueues();
            case FLOODS -> {
                for (int queueCount : options.floodCounts)
                    floodQueues(queueCount, PAYLOAD_BYTES, options.isolationSeconds);
            }
            case LARGE_TASKS -> floodQueues(1, options.largePayloadBytes, options.isolationSeconds);
            case RETRY_STORM -> failAllHandlers();
            case BACKLOG -> fillAndDrainBacklog();
            case STALLED_WORKERS -> addStalledWorkers();
        }
    }

    /** Capacity drifts as the store grows, so it is measured before and after the overload. */
    private void overloadAllQueues() throws IOException, InterruptedException {
        try (var overload = createLoad("overloaded", options.queueCount, PAYLOAD_BYTES)) {
            overload.startWorkers(options.slotCount);
            printLine("%s times capacity on %d queues", options.loadFactor, options.queueCount);
            QueueLoad.Step step =
                    overload.startStep(options.loadFactor * capacity, ONSET_SECONDS + options.isolationSeconds);
            measureOnsetAndRest(options.isolationSeconds);
            runBesideBackground("After its end", 2 * RECOVERY_SECONDS, () -> {
                measureLatency("in the first " + RECOVERY_SECONDS + " s", RECOVERY_SECONDS);
                measureLatency("afterwards", RECOVERY_SECONDS);
            });
            QueueLoad.Result result = step.awaitResult();
            double capacityAfter = load.measureCapacity(options.seconds);
            double capacityBefore = capacity;
            capacity = (capacity + capacityAfter) / 2;
            printLine("Capacity afterwards: %,.0f tasks/s; mean %,.0f", capacityAfter, capacity);
            printLine("  The overload: %s", result.format(capacity));
            overload.checkDeliveries();
            checkRecovery(capacityBefore, capacityAfter);
        }
    }

    /** @throws IOException if the capacity, in tasks per second, has not returned after an overload */
    static void checkRecovery(double capacityBefore, double capacityAfter) throws IOException {
        if (capacityAfter >= MIN_RECOVERED_SHARE * capacityBefore) return;
        throw new IOException(String.format(
                Locale.ROOT,
                "the capacity was %,.0f tasks/s before the overload, but only %,.0f tasks/s %d s after it; expected at least %.0f%%",
                capacityBefore,
                capacityAfter,
                2 * RECOVERY_SECONDS,
                100 * MIN_RECOVERED_SHARE));
    }

    /** The floods together offer a multiple of the capacity in bytes. */
    private void floodQueues(int queueCount, int payloadBytes, int seconds) throws IOException, InterruptedException {
        try (var flood = createLoad("flooded", queueCount, payloadBytes)) {
            flood.startWorkers(options.slotCount);
            runBesideBackground(
                    "Flooded queues: " + queueCount + ", with tasks of " + payloadBytes + " B",
                    ONSET_SECONDS + seconds,
                    () -> {
                        QueueLoad.Step step = flood.startStep(
                                options.loadFactor * capacity * PAYLOAD_BYTES / payloadBytes, ONSET_SECONDS + seconds);
                        measureOnsetAndRest(seconds);
                        printLine("  The floods: %s", step.awaitResult().format(capacity));
                    });
            flood.checkDeliveries();
        }
    }

    private void failAllHandlers() throws IOException, InterruptedException {
        try (var failing = new QueueLoad(addresses, "failing", 1, PAYLOAD_BYTES, SDK_RETRIES)) {
            int fillSeconds = (int) Math.max(1, Math.ceil(options.failingTaskCount / (capacity / 8)));
            failing.startStep((double) options.failingTaskCount / fillSeconds, fillSeconds)
                    .awaitResult();
            failing.setFailing(true);
            int seconds = ONSET_SECONDS + options.isolationSeconds;
            runBesideBackground("Every handler of " + failing.getAcceptedCount() + " tasks fails", seconds, () -> {
                failing.startWorkers(options.slotCount);
                measureOnsetAndRest(options.isolationSeconds);
                printLine("  The failing queue: %,d attempts/s", failing.getFailedAttemptCount() / seconds);
            });
            failing.setFailing(false);
            failing.waitUntilDrained();
            failing.checkDeliveries();
        }
    }

    private void fillAndDrainBacklog() throws IOException, InterruptedException {
        try (var backlog = createLoad("backlog", options.queueCount, options.backlogPayloadBytes)) {
            int seconds = ONSET_SECONDS + options.isolationSeconds;
            runBesideBackground("Tasks of " + options.backlogPayloadBytes + " B without workers", seconds, () -> {
                QueueLoad.Step step = backlog.startStep(options.backlogRate, seconds);
                measureOnsetAndRest(options.isolationSeconds);
                printLine("  The backlog: %s", step.awaitResult().format(capacity));
            });
            runBesideBackground("Their drain", options.isolationSeconds, () -> {
                long startNanos = System.nanoTime();
                backlog.startWorkers(options.slotCount);
                while (backlog.getDeliveredCount() < backlog.getAcceptedCount()
                        && Waits.getSecondsSince(startNanos) < options.isolationSeconds) {
                    measureLatency("for " + ONSET_SECONDS + " s", ONSET_SECONDS);
                }
                printLine(
                        "  The backlog: delivered at least %,.0f/s",
                        backlog.getDeliveredCount() / Waits.getSecondsSince(startNanos));
            });
            backlog.waitUntilDrained();
            backlog.checkDeliveries();
        }
    }

    private void addStalledWorkers() throws IOException, InterruptedException {
        try (var clients = new StressClients(addresses, CALL_TIMEOUT);
                var stalled = new StalledClients(clients, addresses, options.stalledTaskCount)) {
            runBesideBackground(
                    stalled.toString(),
                    ONSET_SECONDS + options.isolationSeconds,
                    () -> measureOnsetAndRest(options.isolationSeconds));
        }
    }

    private QueueLoad createLoad(String name, int queueCount, int payloadBytes) {
        return new QueueLoad(addresses, name, queueCount, payloadBytes, options.retries);
    }

    private void runBesideBackground(String title, int seconds, Disturbance disturbance)
            throws IOException, InterruptedException {
        output.accept(title);
        QueueLoad.Step step = load.startStep(options.backgroundLoad * capacity, seconds);
        disturbance.run();
        printLine("  The background load: %s", step.awaitResult().format(capacity));
    }

    private void measureOnsetAndRest(int seconds) throws InterruptedException {
        measureLatency("in the first " + ONSET_SECONDS + " s", ONSET_SECONDS);
        measureLatency("afterwards", seconds);
    }

    private void measureLatency(String period, int seconds) throws InterruptedException {
        String latencies = probe.measureLatency(seconds, true);
        printLine(
                "  Other queues %s: %s; %.1f times the healthy p99",
                period, latencies, probe.getDispatchP99Millis() / healthyP99Millis);
    }

    @FormatMethod
    private void printLine(String format, Object... arguments) {
        output.accept(String.format(Locale.ROOT, format, arguments));
    }
}
