package io.fenceq.verification.stress;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.util.concurrent.Futures.getChecked;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.RateLimiter;
import io.fenceq.client.Task;
import io.fenceq.client.Worker;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.verification.load.Futures;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Measures what one merchant's batch costs the other merchants of its queue, from its first enqueue to its last hand-out. */
public final class FairnessRun {
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(30);
    private static final int OTHER_MERCHANT_COUNT = 100;
    private static final int MAX_WARM_UP_TASKS = 100_000;
    private static final int MAX_PENDING_ENQUEUES = 8_192;
    private static final int PAYLOAD_BYTES = 256;

    public record Options(
            int taskCount,
            int fillTasksPerSecond,
            int partitionCount,
            int slotCount,
            int handlerMillis,
            int probeSeconds,
            boolean hasFairnessKeys) {
        public Options {
            checkArgument(
                    taskCount > 0 && slotCount > 0 && probeSeconds > 0 && handlerMillis >= 0 && fillTasksPerSecond >= 0,
                    "--tasks, --slots and --probe-seconds must be positive, and --handler-millis and --fill-rate must not be negative");
        }
    }

    private final Options options;
    private final StressClients batchClients;
    private final StressClients workerClients;
    private final List<String> queues;
    private final NumberedTasks batch;
    private final LatencyProbe probe;

    private FairnessRun(Options options, List<StressClients> clients, String name) {
        this.options = options;
        batchClients = clients.get(0);
        workerClients = clients.get(1);
        queues = batchClients.createQueues(name, 1, options.partitionCount, QueueSettings.getDefaultInstance());
        batch = new NumberedTasks(queues, options.taskCount, options.taskCount, PAYLOAD_BYTES);
        probe = new LatencyProbe(clients.get(2), queues, options.hasFairnessKeys ? OTHER_MERCHANT_COUNT : 0);
    }

    /** Throws {@link IOException} if the batch does not drain or a guarantee is violated. */
    public static void run(Options options, StressedCluster cluster, Consumer<String> output)
            throws IOException, InterruptedException {
        List<String> addresses = cluster.getHttpAddresses();
        try (var batchClients = new StressClients(addresses, CALL_TIMEOUT);
                var workerClients = new StressClients(addresses, CALL_TIMEOUT);
                var probeClients = new StressClients(addresses, CALL_TIMEOUT)) {
            List<StressClients> clients = List.of(batchClients, workerClients, probeClients);
            new FairnessRun(options, clients, "warm-up")
                    .runSteps(Math.min(options.taskCount, MAX_WARM_UP_TASKS), text -> {});
            new FairnessRun(options, clients, "payouts").runSteps(options.taskCount, output);
        }
    }

    private void runSteps(int taskCount, Consumer<String> output) throws IOException, InterruptedException {
        List<Worker> workers = workerClients.startWorkers(queues, options.slotCount, this::handleTask);
        output.accept("Healthy: " + probe.measureLatency(options.probeSeconds, true));
        double targetMillis = 2 * probe.getDispatchP99Millis() + options.handlerMillis;

        var isRunning = new AtomicBoolean(true);
        var latency = new FutureTask<>(() -> probe.measureLatency(index -> isRunning.get(), true));
        new Thread(latency, "other-merchants").start();
        try {
            output.accept(runBatch(taskCount));
        } finally {
            isRunning.set(false);
        }
        output.accept("Beside the batch: " + getChecked(latency, IOException.class));
        StressClients.stopWorkers(workers);
        batch.checkNoViolation();
        output.accept(String.format(
                Locale.ROOT,
                "The others' dispatch p99 is %.1f ms; twice the healthy one plus a handler's time is %.1f ms",
                probe.getDispatchP99Millis(),
                targetMillis));
    }

    private String runBatch(int taskCount) throws IOException, InterruptedException {
        RateLimiter limiter = RateLimiter.create(
                options.fillTasksPerSecond > 0 ? options.fillTasksPerSecond : Double.POSITIVE_INFINITY);
        long startNanos = System.nanoTime();
        Futures.runAll(taskCount, MAX_PENDING_ENQUEUES, CALL_TIMEOUT, "enqueue the batch", index -> {
            limiter.acquire();
            return batch.enqueueTask(batchClients, index, options.hasFairnessKeys ? "batch" : null);
        });
        double fillSeconds = Waits.getSecondsSince(startNanos);
        if (!Waits.waitUntil(() -> batch.getDeliveredCount() == taskCount, DRAIN_TIMEOUT))
            throw new IOException("workers received " + batch.getDeliveredCount() + " of " + taskCount + " tasks");
        return String.format(
                Locale.ROOT,
                "Batch of %,d tasks: enqueued after %.1f s, handed out after %.1f s",
                taskCount,
                fillSeconds,
                Waits.getSecondsSince(startNanos));
    }

    private CompletionStage<?> handleTask(Task task) {
        CompletionStage<?> recorded = LatencyProbe.isProbeTask(task) ? probe.handleTask(task) : batch.handleTask(task);
        return recorded.thenRunAsync(
                () -> {}, CompletableFuture.delayedExecutor(options.handlerMillis, MILLISECONDS, Runnable::run));
    }
}
