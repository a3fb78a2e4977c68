package io.fenceq.verification.load;

import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.verification.history.TaskDescription;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Enqueues each task with one EnqueueTask call. A key has one call in progress, which keeps its tasks in order. */
final class UnaryProducer implements AutoCloseable {
    private record Enqueue(TaskDescription task, CompletableFuture<EnqueueTaskResponse> result) {}

    private final TaskCodec codec;
    private final UnaryClient client;

    /** Has an entry for each key with a call in progress. The length of the run limits it. */
    private final Map<Integer, ArrayDeque<Enqueue>> successorsByKey = new HashMap<>();

    UnaryProducer(TaskCodec codec, UnaryClient client) {
        this.codec = codec;
        this.client = client;
    }

    /** Thread-safe. */
    CompletableFuture<EnqueueTaskResponse> enqueueTask(TaskDescription task) {
        var enqueue = new Enqueue(task, new CompletableFuture<>());
        client.execute(() -> {
            ArrayDeque<Enqueue> successors = task.keyIndex() == TaskDescription.NO_KEY
                    ? null
                    : successorsByKey.putIfAbsent(task.keyIndex(), new ArrayDeque<>(1));
            if (successors == null) startEnqueue(enqueue);
            else successors.add(enqueue);
        });
        return enqueue.result();
    }

    private void startEnqueue(Enqueue enqueue) {
        client.startCall(() -> codec.createEnqueueRequest(enqueue.task()), (response, sentNanos) -> {
            if (response.hasProblem()) {
                enqueue.result().completeExceptionally(new IllegalStateException("refused: " + response.getProblem()));
            } else {
                enqueue.result().complete(response.getEnqueueTask());
            }
            int keyIndex = enqueue.task().keyIndex();
            ArrayDeque<Enqueue> successors = successorsByKey.get(keyIndex);
            if (successors == null || successors.isEmpty()) successorsByKey.remove(keyIndex);
            else startEnqueue(successors.remove());
        });
    }

    @Override
    public void close() {
        client.close();
    }
}
