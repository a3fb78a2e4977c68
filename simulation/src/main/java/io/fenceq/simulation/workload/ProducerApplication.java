package io.fenceq.simulation.workload;

import static io.fenceq.simulation.check.Violation.checkInvariant;

import io.fenceq.client.ClientAssembly;
import io.fenceq.client.FenceqException;
import io.fenceq.client.OrderingKeySuspendedException;
import io.fenceq.client.producer.Producer;
import io.fenceq.protocol.v1.CreateQueueRequest;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.simulation.check.CommittedState;
import io.fenceq.simulation.check.CommittedTask;
import io.fenceq.simulation.cluster.SimulatedClient;
import io.fenceq.simulation.cluster.SimulatedCluster;
import io.fenceq.simulation.runtime.Node;
import io.fenceq.simulation.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Enqueues bursts of tasks through the SDK, and repeats failed calls in their original order. It checks that tasks of
 * one key are committed in call order, those of a batch atomically, and that an error claims "not applied" only if that is true.
 */
final class ProducerApplication {
    /** The calls of one ordering group and key, or one call without a key. */
    private static final class Sequence {
        final List<EnqueueTaskRequest> tasks = new ArrayList<>();
        final TreeSet<Integer> failedIndexes = new TreeSet<>();
        int pendingCount;
    }

    private final Scheduler scheduler;
    private final CommittedState state;
    private final QueueSet queueSet;
    private final SimulatedClient client;
    private final Producer producer;
    private final Map<String, Sequence> sequencesByKey = new LinkedHashMap<>();
    private int unconfirmedCount;

    ProducerApplication(SimulatedCluster cluster, QueueSet queueSet, String name) {
        this.scheduler = cluster.getScheduler();
        this.state = cluster.getState();
        this.queueSet = queueSet;
        this.client = new SimulatedClient(cluster, name);
        this.producer = ClientAssembly.createProducer(
                client,
                cluster.createClientOptions()
                        .withCallTimeout(Duration.ofMillis(scheduler.drawElement(List.of(300, 3_000, 30_000))))
                        .withMaxPendingCalls(scheduler.drawElement(List.of(4, 1_000, 1_000))));
    }

    Node getNode() {
        return client.getNode();
    }

    boolean isFinished() {
        return unconfirmedCount == 0;
    }

    void enqueueBurst(int taskCount) {
        unconfirmedCount += taskCount;
        client.execute(() -> {
            CreateQueueRequest batchQueue = scheduler.drawChance(0.3) ? scheduler.drawElement(queueSet.queues) : null;
            Map<Sequence, List<EnqueueTaskRequest>> batchesBySequence = new LinkedHashMap<>();
            List<EnqueueTaskRequest> batch = new ArrayList<>();
            List<CompletableFuture<EnqueueTaskResponse>> batchResults = new ArrayList<>();
            for (int count = 0; count < taskCount; count++) {
                CreateQueueRequest queue = batchQueue != null ? batchQueue : scheduler.drawElement(queueSet.queues);
                EnqueueTaskRequest task = queueSet.drawTask(queue.getQueue());
                String key = task.hasOrderingKey()
                        ? queue.getOrderingGroup() + "/" + task.getOrderingKey()
                        : task.getTaskKey();
                Sequence sequence = sequencesByKey.computeIfAbsent(key, unused -> new Sequence());
                int index = sequence.tasks.size();
                sequence.tasks.add(task);
                if (!sequence.failedIndexes.isEmpty()) {
                    sequence.failedIndexes.add(index);
                } else if (batchQueue == null) {
                    enqueue(sequence, index);
                } else {
                    List<EnqueueTaskRequest> keyTasks =
                            batchesBySequence.computeIfAbsent(sequence, unused -> new ArrayList<>());
                    keyTasks.add(task);
                    batch.add(task);
                    batchResults.add(createResult(sequence, index, keyTasks));
                }
            }
            if (!batch.isEmpty()) producer.enqueueTasks(batch, batchResults);
        });
    }

    private void enqueue(Sequence sequence, int index) {
        producer.enqueueTask(sequence.tasks.get(index), createResult(sequence, index, List.of()));
    }

    private CompletableFuture<EnqueueTaskResponse> createResult(
            Sequence sequence, int index, List<EnqueueTaskRequest> atomicBatch) {
        var result = new CompletableFuture<EnqueueTaskResponse>();
        sequence.pendingCount++;
        client.awaitResult(result, (response, failure) -> {
            sequence.pendingCount--;
            checkAtomicity(atomicBatch);
            if (failure == null) {
                unconfirmedCount--;
                checkCallOrder(sequence, index);
            } else {
                sequence.failedIndexes.add(index);
                checkFailure(sequence.tasks.get(index), failure);
            }
            if (sequence.pendingCount == 0 && !sequence.failedIndexes.isEmpty()) {
                client.schedule(scheduler.getRandom().nextInt(1, 300), () -> repeatFailedCalls(sequence));
            }
        });
        return result;
    }

    private void repeatFailedCalls(Sequence sequence) {
        while (!sequence.failedIndexes.isEmpty()) enqueue(sequence, sequence.failedIndexes.pollFirst());
    }

    /** Runs before a failed task of {@code batch} is repeated on its own. */
    private void checkAtomicity(List<EnqueueTaskRequest> batch) {
        List<Long> sequences = batch.stream()
                .map(task -> state.getTasks(task.getTaskKey()))
                .map(tasks -> tasks.isEmpty() ? -1 : tasks.get(0).getCreationSequence())
                .toList();
        checkInvariant(
                sequences.stream().distinct().count() <= 1,
                "the batch of %s was committed with the sequences %s",
                batch.stream().map(EnqueueTaskRequest::getTaskKey).toList(),
                sequences);
    }

    private void checkCallOrder(Sequence sequence, int index) {
        List<CommittedTask> tasks = state.getTasks(sequence.tasks.get(index).getTaskKey());
        checkInvariant(!tasks.isEmpty(), "the SDK confirmed %s before its commit", sequence.tasks.get(index));
        if (index == 0) return;
        String previousKey = sequence.tasks.get(index - 1).getTaskKey();
        List<CommittedTask> previous = state.getTasks(previousKey);
        checkInvariant(
                !previous.isEmpty()
                        && previous.get(0).getFirstTaskId() < tasks.get(0).getFirstTaskId(),
                "%s was committed before the earlier call for taskKey=%s",
                tasks.get(0),
                previousKey);
    }

    private void checkFailure(EnqueueTaskRequest task, FenceqException failure) {
        scheduler.trace(() -> getNode().getName() + " failed " + task.getTaskKey() + ": " + failure.getMessage());
        checkInvariant(
                failure.isRetryable() || failure instanceof OrderingKeySuspendedException,
                "a valid enqueue failed: %s",
                failure);
        // The SDK remembers an unknown outcome from an earlier call only for a task with an ordering key.
        if (!task.hasOrderingKey()) return;
        checkInvariant(
                failure.isOutcomeUnknown() || state.getTasks(task.getTaskKey()).isEmpty(),
                "the SDK reported the committed taskKey=%s as not applied: %s",
                task.getTaskKey(),
                failure);
    }
}
