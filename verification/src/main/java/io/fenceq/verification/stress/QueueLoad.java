package io.fenceq.verification.stress;

import io.fenceq.client.FenceqException;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.verification.report.Latency;
import io.fenceq.verification.report.Percentiles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** A set of queues with producers and workers of their own, and the record of what was accepted and refused. */
@SuppressWarnings("FutureReturnValueIgnored") // Each callback handles both outcomes.
final class QueueLoad implements AutoCloseable {
    /** Leaves the SDK time for the retries of its budget, but not for those at the maximum backoff. */
    private static final Duration OPEN_LOOP_CALL_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);
    private static final int MAX_TASK_COUNT = 1 << 28;
    private static final int PAYLOAD_BYTES = 256;
    private static final int TASKS_PER_SECOND_PER_SENDER = 200_000;

    /** The tasks between enqueue and hand-out while capacity is measured. */
    private static final int CAPACITY_WINDOW = 8_192;

    private final StressClients clients;
    private final StressClients openLoopClients;
    private final List<String> queues;
    private final NumberedTasks tasks;
    private final Semaphore capacityWindow = new Semaphore(0);
    private final BitSet acceptedIndexes = new BitSet();
    private final BitSet refusedIndexes = new BitSet();
    private final AtomicLong endedCount = new AtomicLong();
    private final Recorder acceptanceMicros = Latency.createRecorder();
    private final Recorder refusalMicros = Latency.createRecorder();
    private final AtomicInteger nextIndex = new AtomicInteger();

    QueueLoad(List<String> addresses, String name, int queueCount, int slotCount) {
        clients = new StressClients(addresses, CALL_TIMEOUT);
        openLoopClients = new StressClients(addresses, OPEN_LOOP_CALL_TIMEOUT);
        queues = clients.createQueues(name, queueCount, QueueSettings.getDefaultInstance());
        tasks = new NumberedTasks(queues, MAX_TASK_COUNT, MAX_TASK_COUNT, PAYLOAD_BYTES);
        clients.startWorkers(queues, slotCount, task -> {
            capacityWindow.release();
            return tasks.handleTask(task);
        });
    }

    /** Returns the rate of a closed loop, in which each hand-out permits one enqueue. */
    double measureCapacity(int seconds) throws IOException, InterruptedException {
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

    /** Starts an open-loop load on threads of its own. */
    Step startStep(double rate, int seconds) {
        return new Step(rate, seconds);
    }

    /** @throws IOException unless every accepted task was handed out, and no refused one */
    synchronized void checkDeliveries() throws IOException {
        acceptedIndexes.stream()
                .filter(index -> !tasks.isDelivered(index))
                .forEach(index -> tasks.recordViolation("task " + index + " was accepted but not handed out"));
        refusedIndexes.stream()
                .filter(tasks::isDelivered)
                .forEach(index -> tasks.recordViolation("task " + index + " was refused but handed out"));
        tasks.checkNoViolation();
    }

    @Override
    public void close() {
        openLoopClients.close();
        clients.close();
    }

    private void enqueueTask(StressClients producers) {
        int index = nextIndex.getAndIncrement();
        long startNanos = System.nanoTime();
        // whenComplete would wrap each failure in an exception with a stack trace.
        tasks.enqueueTask(producers, index).handle((response, error) -> {
            long micros = Latency.toMicros(System.nanoTime() - startNanos);
            if (error == null) {
                acceptanceMicros.recordValue(micros);
                recordIndex(acceptedIndexes, index);
            } else if (error instanceof FenceqException failure && failure.getCode() == ErrorCode.OVERLOADED) {
                refusalMicros.recordValue(micros);
                recordIndex(refusedIndexes, index);
            }
            if (error != null) tasks.resumeOrderingKey(producers, index);
            return endedCount.incrementAndGet();
        });
    }

    private synchronized void recordIndex(BitSet indexes, int index) {
        indexes.set(index);
    }

    private void waitUntilDrained() throws IOException, InterruptedException {
        BooleanSupplier isDrained = () -> endedCount.get() == nextIndex.get()
                && clients.countTasks(queues, counts -> counts.getReady() + counts.getLeased()) == 0;
        if (!Waits.waitUntil(isDrained, DRAIN_TIMEOUT)) {
            throw new IOException("the queues did not drain within " + DRAIN_TIMEOUT.toSeconds() + " s");
        }
    }

    /** What one period of open-loop load achieved. */
    record Result(
            long sentCount,
            int seconds,
            double deliveryRate,
            double drainSeconds,
            Histogram accepted,
            Histogram refused) {
        String format(double capacity) {
            return String.format(
                    Locale.ROOT,
                    "offered %,d/s, delivered %,.0f/s (%.0f%% of capacity), drained %.1f s after the load ended%n"
                            + "  %,d accepted: %s%n  %,d refused with OVERLOADED: %s%n  %,d timed out",
                    sentCount / seconds,
                    deliveryRate,
                    100 * deliveryRate / capacity,
                    drainSeconds,
                    accepted.getTotalCount(),
                    Percentiles.of(accepted).formatValues(),
                    refused.getTotalCount(),
                    Percentiles.of(refused).formatValues(),
                    sentCount - accepted.getTotalCount() - refused.getTotalCount());
        }
    }

    /** One period of open-loop load. */
    final class Step {
        private final int seconds;
        private final int firstIndex = nextIndex.get();
        private final long deliveredBefore = tasks.getDeliveredCount();
        private final long startNanos = System.nanoTime();
        private final List<CompletableFuture<Double>> deliveryRates = new ArrayList<>();

        private Step(double rate, int seconds) {
            this.seconds = seconds;
            acceptanceMicros.reset();
            refusalMicros.reset();
            for (int count = 0; count <= rate / TASKS_PER_SECOND_PER_SENDER; count++) {
                deliveryRates.add(
                        CompletableFuture.supplyAsync(() -> sendTasks(rate), task -> new Thread(task).start()));
            }
        }

        private double sendTasks(double rate) {
            for (double elapsed; (elapsed = Waits.getSecondsSince(startNanos)) < seconds; ) {
                if (nextIndex.get() - firstIndex < elapsed * rate) enqueueTask(openLoopClients);
                else LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(500));
            }
            return (tasks.getDeliveredCount() - deliveredBefore) / Waits.getSecondsSince(startNanos);
        }

        /** Waits until the load has ended and the queues have drained. */
        Result awaitResult() throws IOException, InterruptedException {
            double rate =
                    deliveryRates.stream().map(CompletableFuture::join).toList().get(0);
            waitUntilDrained();
            return new Result(
                    (long) nextIndex.get() - firstIndex,
                    seconds,
                    rate,
                    Waits.getSecondsSince(startNanos) - seconds,
                    acceptanceMicros.getIntervalHistogram(),
                    refusalMicros.getIntervalHistogram());
        }
    }
}
