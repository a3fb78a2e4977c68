package io.fenceq.verification.stress;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fenceq.protocol.v1.QueueSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** Measures a cluster's capacity, offers it a multiple of that, and measures what that costs other queues. */
public final class OverloadRun {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
    private static final int PROBE_QUEUE_COUNT = 12;
    private static final int PROBE_SLOT_COUNT = 600;

    /** The latency in this first part of an overload is reported separately. */
    private static final int ONSET_SECONDS = 2;

    /** The size of a run. {@code loadFactor} is the overload as a multiple of the measured capacity. */
    public record Options(
            int queueCount,
            int slotCount,
            double loadFactor,
            int warmUpSeconds,
            int seconds,
            int isolationSeconds,
            int stalledTaskCount) {
        public Options {
            checkArgument(
                    queueCount > 0 && slotCount > 0 && loadFactor > 0 && seconds > 0 && isolationSeconds > 0,
                    "--queues, --slots, --load-factor, --seconds and --isolation-seconds must be positive");
        }
    }

    private final Options options;
    private final List<String> addresses;
    private final Consumer<String> output;
    private final QueueLoad load;
    private final LatencyProbe probe;
    private double capacity;

    private OverloadRun(
            Options options,
            List<String> addresses,
            Consumer<String> output,
            QueueLoad load,
            StressClients probeClients) {
        this.options = options;
        this.addresses = addresses;
        this.output = output;
        this.load = load;
        List<String> queues = probeClients.createQueues("probe", PROBE_QUEUE_COUNT, QueueSettings.getDefaultInstance());
        probe = new LatencyProbe(probeClients, queues);
        probeClients.startWorkers(queues, PROBE_SLOT_COUNT, probe::handleTask);
    }

    /** Throws {@link IOException} if a step fails or a guarantee is violated. */
    public static void run(Options options, List<String> addresses, Consumer<String> output)
            throws IOException, InterruptedException {
        try (var load = new QueueLoad(addresses, "loaded", options.queueCount, options.slotCount);
                var flood = new QueueLoad(addresses, "flooded", 1, options.slotCount);
                var probeClients = new StressClients(addresses, CALL_TIMEOUT)) {
            var run = new OverloadRun(options, addresses, output, load, probeClients);
            run.warmUp(flood);
            run.overloadAllQueues();
            run.offerHalfOfCapacity();
            run.floodOneQueue(flood);
            output.accept(run.addStalledClients(run.capacity, options.stalledTaskCount, options.isolationSeconds));
            load.checkDeliveries();
            flood.checkDeliveries();
            output.accept("PASSED");
        }
    }

    /** The first refusals and the first light load make the JVMs compile much of their code again. */
    private void warmUp(QueueLoad flood) throws IOException, InterruptedException {
        int seconds = options.warmUpSeconds / 4;
        if (seconds == 0) return;
        double rate = load.measureCapacity(seconds);
        QueueLoad.Step floodStep = flood.startStep(options.loadFactor * rate, seconds);
        QueueLoad.Step step = load.startStep(options.loadFactor * rate, seconds);
        probe.measureLatency(seconds, true);
        floodStep.awaitResult();
        step.awaitResult();
        addStalledClients(rate, options.stalledTaskCount / 4, Math.max(1, seconds - ONSET_SECONDS));
        load.measureCapacity(seconds);
    }

    /** Capacity drifts as the store grows, so it is measured before and after the overload. */
    private void overloadAllQueues() throws IOException, InterruptedException {
        double capacityBefore = load.measureCapacity(options.seconds);
        QueueLoad.Step step = load.startStep(options.loadFactor * capacityBefore, ONSET_SECONDS + options.seconds);
        String latency = measureLatencyAfterOnset(options.seconds);
        QueueLoad.Result result = step.awaitResult();
        double capacityAfter = load.measureCapacity(options.seconds);
        capacity = (capacityBefore + capacityAfter) / 2;
        output.accept(String.format(
                Locale.ROOT,
                "Capacity: %,.0f tasks/s, the mean of %,.0f and %,.0f",
                capacity,
                capacityBefore,
                capacityAfter));
        output.accept(options.loadFactor + " times capacity: " + result.format(capacity) + latency);
    }

    private void offerHalfOfCapacity() throws IOException, InterruptedException {
        QueueLoad.Step step = load.startStep(capacity / 2, options.isolationSeconds);
        String latency = measureLatency("other queues'", options.isolationSeconds);
        output.accept("Half of capacity: " + step.awaitResult().format(capacity) + latency);
    }

    private void floodOneQueue(QueueLoad flood) throws IOException, InterruptedException {
        QueueLoad.Step step = load.startStep(capacity / 2, ONSET_SECONDS + options.isolationSeconds);
        QueueLoad.Step floodStep =
                flood.startStep(options.loadFactor * capacity - capacity / 2, ONSET_SECONDS + options.isolationSeconds);
        String latency = measureLatencyAfterOnset(options.isolationSeconds);
        output.accept(
                "Half of capacity beside a flooded queue: " + step.awaitResult().format(capacity) + latency);
        output.accept("The flooded queue: " + floodStep.awaitResult().format(capacity));
    }

    /** Returns the measurements as text. */
    @CanIgnoreReturnValue
    private String addStalledClients(double capacity, int taskCount, int seconds)
            throws IOException, InterruptedException {
        try (var clients = new StressClients(addresses, CALL_TIMEOUT);
                var stalled = new StalledClients(clients, addresses, taskCount)) {
            QueueLoad.Step step = load.startStep(capacity / 2, ONSET_SECONDS + seconds);
            String latency = measureLatencyAfterOnset(seconds);
            return "Half of capacity with " + stalled + ": "
                    + step.awaitResult().format(capacity) + latency;
        }
    }

    private String measureLatencyAfterOnset(int seconds) throws InterruptedException {
        return measureLatency("in the first " + ONSET_SECONDS + " s, other queues'", ONSET_SECONDS)
                + measureLatency("then other queues'", seconds);
    }

    private String measureLatency(String label, int seconds) throws InterruptedException {
        return System.lineSeparator() + "  " + label + " " + probe.measureLatency(seconds, true);
    }
}
