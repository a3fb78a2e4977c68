package io.fenceq.verification.stress;

import io.fenceq.client.Task;
import io.fenceq.client.TaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.verification.report.Latency;
import io.fenceq.verification.report.Percentiles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongPredicate;
import org.HdrHistogram.Recorder;

/** A light open-loop load that measures what the other load on a cluster costs its queues. */
final class LatencyProbe {
    private static final String TASK_KEY_PREFIX = "probe-";
    private static final int TASKS_PER_SECOND = 500;
    private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(10);

    private final StressClients clients;
    private final List<String> queues;
    private final Recorder enqueueMicros = Latency.createRecorder();
    private final Recorder dispatchMicros = Latency.createRecorder();
    private final Map<String, Long> scheduledNanosByTaskKey = new ConcurrentHashMap<>();
    private final int fairnessKeyCount;
    private long nextTaskIndex;
    private double dispatchP99Millis;

    LatencyProbe(StressClients clients, List<String> queues) {
        this(clients, queues, 0);
    }

    LatencyProbe(StressClients clients, List<String> queues, int fairnessKeyCount) {
        this.fairnessKeyCount = fairnessKeyCount;
        this.clients = clients;
        this.queues = queues;
    }

    static boolean isProbeTask(Task task) {
        return task.taskKey().startsWith(TASK_KEY_PREFIX);
    }

    CompletionStage<?> handleTask(Task task) {
        Long scheduledNanos = scheduledNanosByTaskKey.remove(task.taskKey());
        if (scheduledNanos != null) dispatchMicros.recordValue(Latency.toMicros(System.nanoTime() - scheduledNanos));
        return CompletableFuture.completedFuture(null);
    }

    /** Returns that of the last measurement with workers. */
    double getDispatchP99Millis() {
        return dispatchP99Millis;
    }

    long getTaskCount() {
        return nextTaskIndex;
    }

    /** Returns the percentiles as text. A task that failed, or that no worker received, has infinite latency. */
    String measureLatency(int seconds, boolean hasWorkers) throws InterruptedException {
        return measureLatency(index -> index < (long) seconds * TASKS_PER_SECOND, hasWorkers);
    }

    /** Enqueues tasks for as long as {@code hasNextTask} accepts their indexes. */
    String measureLatency(LongPredicate hasNextTask, boolean hasWorkers) throws InterruptedException {
        List<CompletableFuture<?>> enqueues = new ArrayList<>();
        long startNanos = System.nanoTime();
        for (long index = 0; hasNextTask.test(index); index++) {
            long scheduledNanos = startNanos + TimeUnit.SECONDS.toNanos(index) / TASKS_PER_SECOND;
            while (System.nanoTime() < scheduledNanos) LockSupport.parkNanos(scheduledNanos - System.nanoTime());
            enqueues.add(enqueueTask(scheduledNanos).handle((response, error) -> {
                long micros = Latency.toMicros(System.nanoTime() - scheduledNanos);
                enqueueMicros.recordValue(error == null ? micros : Latency.INFINITE_MICROS);
                return null;
            }));
        }
        enqueues.forEach(CompletableFuture::join);
        String text = "enqueue "
                + Percentiles.of(enqueueMicros.getIntervalHistogram()).formatValues();
        if (hasWorkers) {
            Waits.waitUntil(scheduledNanosByTaskKey::isEmpty, DELIVERY_TIMEOUT);
            scheduledNanosByTaskKey.forEach((taskKey, nanos) -> dispatchMicros.recordValue(Latency.INFINITE_MICROS));
            Percentiles dispatch = Percentiles.of(dispatchMicros.getIntervalHistogram());
            dispatchP99Millis = dispatch.p99();
            text += "; dispatch " + dispatch.formatValues();
        }
        scheduledNanosByTaskKey.clear();
        return text;
    }

    /** Returns once every queue has accepted a new task. */
    void enqueueToEachQueue() {
        queues.stream().map(queue -> enqueueTask(System.nanoTime())).toList().forEach(CompletableFuture::join);
        scheduledNanosByTaskKey.clear();
    }

    private CompletableFuture<EnqueueTaskResponse> enqueueTask(long scheduledNanos) {
        long index = nextTaskIndex++;
        String taskKey = TASK_KEY_PREFIX + index;
        scheduledNanosByTaskKey.put(taskKey, scheduledNanos);
        TaskRequest task = TaskRequest.of(taskKey, "probe").withOrderingKey(taskKey);
        if (fairnessKeyCount > 0) task = task.withFairnessKey(TASK_KEY_PREFIX + index % fairnessKeyCount);
        return clients.getClient(index / queues.size())
                .enqueueTaskAsync(queues.get((int) (index % queues.size())), task);
    }
}
