package io.fenceq.verification.stress;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.fenceq.client.Task;
import io.fenceq.client.TaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Tasks whose keys and payloads are functions of their index, so that checking their delivery takes one bit per task.
 * Task {@code i} has ordering key {@code i % keyCount}, and so follows task {@code i - keyCount}. Thread-safe.
 */
final class NumberedTasks {
    private final List<String> queues;
    private final long keyCount;
    private final int payloadBytes;
    private final AtomicLongArray deliveredBits;
    private final LongAdder deliveredCount = new LongAdder();
    private final AtomicReference<@Nullable String> firstViolation = new AtomicReference<>();

    NumberedTasks(List<String> queues, long maxTaskCount, long keyCount, int payloadBytes) {
        this.queues = queues;
        this.keyCount = keyCount;
        this.payloadBytes = payloadBytes;
        deliveredBits = new AtomicLongArray(Math.toIntExact(maxTaskCount / Long.SIZE + 1));
    }

    /** All tasks of one ordering key use one client, which keeps their order. */
    CompletableFuture<EnqueueTaskResponse> enqueueTask(StressClients clients, long index) {
        return enqueueTask(clients, index, null);
    }

    CompletableFuture<EnqueueTaskResponse> enqueueTask(
            StressClients clients, long index, @Nullable String fairnessKey) {
        long keyIndex = index % keyCount;
        TaskRequest task =
                TaskRequest.of(Long.toString(index), createPayload(index)).withOrderingKey(getOrderingKey(index));
        if (fairnessKey != null) task = task.withFairnessKey(fairnessKey);
        return clients.getClient(keyIndex / queues.size()).enqueueTaskAsync(getQueue(index), task);
    }

    EnqueueTaskRequest createRequest(long index) {
        return EnqueueTaskRequest.newBuilder()
                .setQueue(getQueue(index))
                .setTaskKey(Long.toString(index))
                .setOrderingKey(getOrderingKey(index))
                .setPayload(createPayload(index))
                .build();
    }

    void resumeOrderingKey(StressClients clients, long index) {
        clients.getClient(index % keyCount / queues.size()).resumeOrderingKey(getQueue(index), getOrderingKey(index));
    }

    CompletionStage<?> handleTask(Task task) {
        recordHandOut(Long.parseLong(task.taskKey()), task.queue(), task.payload(), task.attempt());
        return CompletableFuture.completedFuture(null);
    }

    void recordHandOut(long index, String queue, ByteString payload, int attempt) {
        if (!payload.equals(createPayload(index)) || !queue.equals(getQueue(index))) {
            recordViolation("task " + index + " has another payload or queue than was enqueued");
        } else if (index >= keyCount && !isDelivered(index - keyCount)) {
            recordViolation("task " + index + " was handed out before its predecessor " + (index - keyCount));
        } else if (index + keyCount < (long) deliveredBits.length() * Long.SIZE && isDelivered(index + keyCount)) {
            recordViolation("task " + index + " was handed out after its successor " + (index + keyCount));
        }
        long bit = 1L << index;
        if ((deliveredBits.getAndUpdate((int) (index / Long.SIZE), bits -> bits | bit) & bit) == 0) {
            deliveredCount.increment();
        } else if (attempt == 1) {
            recordViolation("task " + index + " was handed out twice with attempt=1");
        }
    }

    /** Returns the number of distinct tasks that workers have received. */
    long getDeliveredCount() {
        return deliveredCount.sum();
    }

    boolean isDelivered(long index) {
        return (deliveredBits.get((int) (index / Long.SIZE)) & 1L << index) != 0;
    }

    void recordViolation(String description) {
        firstViolation.compareAndSet(null, description);
    }

    /** @throws IOException with the first violation, if there was one */
    void checkNoViolation() throws IOException {
        String violation = firstViolation.get();
        if (violation != null) throw new IOException("violation: " + violation);
    }

    private String getQueue(long index) {
        return queues.get((int) (index % keyCount % queues.size()));
    }

    private String getOrderingKey(long index) {
        return "key-" + index % keyCount;
    }

    private ByteString createPayload(long index) {
        byte[] payload = new byte[payloadBytes];
        new SplittableRandom(index).nextBytes(payload);
        return UnsafeByteOperations.unsafeWrap(payload);
    }
}
