package io.fenceq.verification.stress;

import static com.google.common.base.Preconditions.checkArgument;

import io.fenceq.client.FenceqException;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.verification.report.Latency;
import io.fenceq.verification.report.Percentiles;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Measures a cluster's capacity, offers it a multiple of that, and measures what that costs other queues. */
@SuppressWarnings("FutureReturnValueIgnored") // Each callback handles both outcomes.
public final class OverloadRun {
    /** Leaves the SDK time for the retries of its budget, but not for those at the maximum backoff. */
    private static final Duration FLOOD_CALL_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);
    private static final int MAX_TASK_COUNT = 1 << 28;
    private static final int PAYLOAD_BYTES = 256;
    private static final int PROBE_QUEUE_COUNT = 12;
    private static final int PROBE_SLOT_COUNT = 600;

    /** The tasks between enqueue and hand-out while capacity is measured. */
    private static final int CAPACITY_WINDOW = 8_192;

    /** The size of a run. {@code loadFactor} is the overload as a multiple of the measured capacity. */
    public record Options(
            int queueCount, int slotCount, double loadFactor, int warmUpSeconds, int seconds, int stalledTaskCount) {
        public Options {
            checkArgument(
                    queueCount > 0 && slotCount > 0 && loadFactor > 0 && seconds > 0,
                    "--queues, --slots, --load-factor and --seconds must be positive");
        }
    }

    private final Options options;
    private final Consumer<String> output;
    private final StressClients clients;
    private final StressClients floodClients;
    private final List<String> queues;
    private final NumberedTasks tasks;
    private final LatencyProbe probe;

    private final Semaphore capacityWindow = new Semaphore(0);
    private final BitSet acceptedIndexes = new BitSet();
    private final BitSet refusedIndexes = new BitSet();
    private final AtomicLong endedCount = new AtomicLong();
    private final Recorder acceptanceMicros = Latency.createRecorder();
    private final Recorder refusalMicros = Latency.createRecorder();
    private int nextIndex;

    private OverloadRun(
            Options options,
            Consumer<String> output,
            StressClients clients,
            StressClients floodClients,
            StressClients probeClients) {
        this.options = options;
        this.output = output;
        this.clients = clients;
        this.floodClients = floodClients;
        queues = clients.createQueues("flooded", options.queueCount, QueueSettings.getDefaultInstance());
        tasks = new NumberedTasks(queues, MAX_TASK_COUNT, MAX_TASK_COUNT, PAYLOAD_BYTES);
        List<String> probeQueues = clients.createQueues("probe", PROBE_QUEUE_COUNT, QueueSettings.getDefaultInstance());
        probe = new LatencyProbe(probeClients, probeQueues);
        probeClients.startWorkers(probeQueues, PROBE_SLOT_COUNT, probe::handleTask);
    }

    /** Throws {@link IOException} if a step fails or a guarantee is violated. */
    public static void run(Options options, List<String> addresses, Consumer<String> output)
            throws IOException, InterruptedException {
        try (var clients = new StressClients(addresses, CALL_TIMEOUT);
                var floodClients = new StressClients(addresses, FLOOD_CALL_TIMEOUT);
                var probeClients = new StressClients(addresses, CALL_TIMEOUT)) {
            new OverloadRun(options, output, clients, floodClients, probeClients).runSteps(addresses);
        }
    }

    private void runSteps(List<String> addresses) throws IOException, InterruptedException {
        clients.startWorkers(queues, options.slotCount, task -> {
            capacityWindow.release();
            return tasks.handleTask(task);
        });
        measureCapacity(options.warmUpSeconds);
        double capacity = measureCapacity(options.seconds);
        output.accept(String.format(Locale.ROOT, "Capacity: %,.0f tasks/s", capacity));
        offerLoad("Half of capacity", capacity / 2, capacity);
        offerLoad(options.loadFactor + " times capacity", options.loadFactor * capacity, capacity);
        offerLoad("Half of capacity again", capacity / 2, capacity);

        output.accept("Idle: other queues' " + probe.measureLatency(options.seconds, true));
        try (var stalled = new StalledClients(clients, addresses, options.stalledTaskCount)) {
            output.accept("With " + stalled + ": other queues' " + probe.measureLatency(options.seconds, true));
        }
        checkDeliveries();
        output.accept("PASSED");
    }

    /** Returns the rate of a closed loop, in which each hand-out permits one enqueue. */
    private double measureCapacity(int seconds) throws IOException, InterruptedException {
        capacityWindow.drainPermits();
        capacityWindow.release(CAPACITY_WINDOW);
        long deliveredBefore = tasks.getDeliveredCount();
        long startNanos = System.nanoTime();
        while (Waits.getSecondsSince(startNanos) < seconds) {
            if (capacityWindow.tryAcquire(1, TimeUnit.SECONDS)) enqueueTask(clients);
        }
        double rate = (tasks.getDeliveredCount() - deliveredBefore) / Waits.getSecondsSince(startNanos);
        waitUntilDrained();
        return rate;
    }

    private void offerLoad(String name, double rate, double capacity) throws IOException, InterruptedException {
        acceptanceMicros.reset();
        refusalMicros.reset();
        long deliveredBefore = tasks.getDeliveredCount();
        int firstIndex = nextIndex;
        long startNanos = System.nanoTime();
        var sender = CompletableFuture.supplyAsync(() -> {
            for (double elapsed; (elapsed = Waits.getSecondsSince(startNanos)) < options.seconds; ) {
                if (nextIndex - firstIndex < elapsed * rate) enqueueTask(floodClients);
                else LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(500));
            }
            return (tasks.getDeliveredCount() - deliveredBefore) / Waits.getSecondsSince(startNanos);
        });
        String probeLatency = probe.measureLatency(options.seconds, true);
        double deliveryRate = sender.join();
        waitUntilDrained();

        Histogram accepted = acceptanceMicros.getIntervalHistogram();
        Histogram refused = refusalMicros.getIntervalHistogram();
        long sentCount = (long) nextIndex - firstIndex;
        output.accept(String.format(
                Locale.ROOT,
                "%s: offered %,d/s, delivered %,.0f/s (%.0f%% of capacity), drained %.1f s after the load ended%n"
                        + "  %,d accepted: %s%n  %,d refused with OVERLOADED: %s%n  %,d timed out%n  other queues' %s",
                name,
                sentCount / options.seconds,
                deliveryRate,
                100 * deliveryRate / capacity,
                Waits.getSecondsSince(startNanos) - options.seconds,
                accepted.getTotalCount(),
                Percentiles.of(accepted).formatValues(),
                refused.getTotalCount(),
                Percentiles.of(refused).formatValues(),
                sentCount - accepted.getTotalCount() - refused.getTotalCount(),
                probeLatency));
    }

    private void enqueueTask(StressClients producers) {
        int index = nextIndex++;
        long startNanos = System.nanoTime();
        tasks.enqueueTask(producers, index).whenComplete((response, error) -> {
            long micros = Latency.toMicros(System.nanoTime() - startNanos);
            if (error == null) {
                acceptanceMicros.recordValue(micros);
                recordIndex(acceptedIndexes, index);
            } else if (error instanceof FenceqException failure && failure.getCode() == ErrorCode.OVERLOADED) {
                refusalMicros.recordValue(micros);
                recordIndex(refusedIndexes, index);
            }
            if (error != null) tasks.resumeOrderingKey(producers, index);
            endedCount.incrementAndGet();
        });
    }

    private synchronized void recordIndex(BitSet indexes, int index) {
        indexes.set(index);
    }

    private void waitUntilDrained() throws IOException, InterruptedException {
        BooleanSupplier isDrained = () -> endedCount.get() == nextIndex
                && clients.countTasks(queues, counts -> counts.getReady() + counts.getLeased()) == 0;
        if (!Waits.waitUntil(isDrained, DRAIN_TIMEOUT)) {
            throw new IOException("the queues did not drain within " + DRAIN_TIMEOUT.toSeconds() + " s");
        }
    }

    private synchronized void checkDeliveries() throws IOException {
        acceptedIndexes.stream()
                .filter(index -> !tasks.isDelivered(index))
                .forEach(index -> tasks.recordViolation("task " + index + " was accepted but not handed out"));
        refusedIndexes.stream()
                .filter(tasks::isDelivered)
                .forEach(index -> tasks.recordViolation("task " + index + " was refused but handed out"));
        tasks.checkNoViolation();
    }
}
