package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.fenceq.client.ClientAssembly;
import io.fenceq.client.ClientOptions;
import io.fenceq.client.Task;
import io.fenceq.client.WorkerOptions;
import io.fenceq.client.producer.Producer;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.simulation.cluster.SimulatedClient;
import io.fenceq.simulation.cluster.SimulatedCluster;
import io.fenceq.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** An open-loop load from the SDK on default settings. Queues have a Zipf distribution, and keys a uniform one. */
final class SteadyLoad {
    /** The defaults resemble the workload "peer". */
    static class Settings {
        int queueCount = 4;
        int partitionCount = 6;
        boolean isGroupShared;
        boolean areKeysShared;
        boolean usesOneAddress;
        int keyCountPerQueue = 1_000;
        int producerCount = 2;
        int workerCount = 1;
        int slotCount = 2_000;
        int poolCount = 1;
        long handlerNanos;
        int ratePerSecond = 500;
    }

    interface Listener {
        /** {@code waitNanos} counts from the enqueue call or, if {@code isSuccessor}, from the end of the predecessor's handler. */
        void onHandOut(Task task, long waitNanos, boolean isSuccessor);
    }

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final Settings settings;
    private final Listener listener;
    private final Map<String, Long> enqueueNanosByTaskKey = new HashMap<>();
    private final Map<String, Long> completionNanosByOrderingKey = new HashMap<>();
    private int taskCount;
    private boolean isLoadEnded;

    /** Creates the queues. */
    SteadyLoad(SimulatedCluster cluster, Settings settings, Listener listener) {
        this.cluster = cluster;
        this.settings = settings;
        this.listener = listener;
        scheduler = cluster.getScheduler();
        createQueues();
    }

    void start() {
        for (int index = 0; index < settings.workerCount; index++) startWorker(index);
        for (int index = 0; index < settings.producerCount; index++) {
            var client = new SimulatedClient(cluster, "producer-" + index);
            scheduleEnqueue(client, ClientAssembly.createProducer(client, createClientOptions(index)));
        }
    }

    /** Ends the load, and checks that every task is handled. */
    void finish() {
        isLoadEnded = true;
        assertTrue(scheduler.runUntil(enqueueNanosByTaskKey::isEmpty, Scenario.TIMEOUT_NANOS), "unhandled tasks");
    }

    private void createQueues() {
        List<CompletableFuture<Response>> responses = new ArrayList<>();
        for (int index = 0; index < settings.queueCount; index++) {
            Request.Builder request = Request.newBuilder();
            request.getCreateQueueBuilder()
                    .setQueue(getQueueName(index))
                    .setOrderingGroup(settings.isGroupShared ? "shared" : getQueueName(index))
                    .setPartitionCount(settings.partitionCount);
            responses.add(cluster.getBrokers().get(0).submit("operator", request.build()));
            assertTrue(scheduler.runUntil(responses.get(index)::isDone, Scenario.TIMEOUT_NANOS));
        }
        assertTrue(responses.stream().allMatch(response -> response.join().hasCreateQueue()));
    }

    private String getQueueName(int index) {
        return "pool-" + index % settings.poolCount + ".queue-" + index;
    }

    private ClientOptions createClientOptions(int index) {
        if (settings.usesOneAddress) return ClientOptions.of(List.of("broker-0:1"));
        return cluster.createClientOptions()
                .withPreferredAddress("broker-" + index % cluster.getTopology().brokerCount() + ":1");
    }

    private void startWorker(int index) {
        var client = new SimulatedClient(cluster, "worker-" + index);
        int poolIndex = index % settings.poolCount;
        var session = ClientAssembly.createWorkerSession(
                client,
                createClientOptions(index / settings.poolCount + poolIndex),
                List.of("pool-" + poolIndex + ".*"),
                WorkerOptions.getDefaults().withConcurrency(settings.slotCount),
                task -> handleTask(client, task));
        client.execute(session::start);
    }

    private void scheduleEnqueue(SimulatedClient client, Producer producer) {
        double meanGapNanos = (double) SECOND * settings.producerCount / settings.ratePerSecond;
        client.getNode().schedule((long) (scheduler.getRandom().nextExponential() * meanGapNanos), () -> {
            if (isLoadEnded) return;
            int queueIndex = (int) Math.pow(
                            settings.queueCount + 1, scheduler.getRandom().nextDouble())
                    - 1;
            EnqueueTaskRequest task = EnqueueTaskRequest.newBuilder()
                    .setQueue(getQueueName(queueIndex))
                    .setTaskKey("task-" + taskCount++)
                    .setOrderingKey((settings.areKeysShared ? 0 : queueIndex) + "-"
                            + scheduler.getRandom().nextInt(settings.keyCountPerQueue))
                    .setPayload(ByteString.EMPTY)
                    .build();
            enqueueNanosByTaskKey.put(task.getTaskKey(), scheduler.getTimeNanos());
            var result = new CompletableFuture<EnqueueTaskResponse>();
            client.awaitResult(result, (response, failure) -> assertNull(failure));
            producer.enqueueTask(task, result);
            scheduleEnqueue(client, producer);
        });
    }

    private CompletionStage<?> handleTask(SimulatedClient client, Task task) {
        long enqueueNanos = enqueueNanosByTaskKey.remove(task.taskKey());
        long startNanos = Math.max(enqueueNanos, completionNanosByOrderingKey.getOrDefault(task.orderingKey(), 0L));
        listener.onHandOut(task, scheduler.getTimeNanos() - startNanos, startNanos != enqueueNanos);
        var result = new CompletableFuture<Void>();
        client.getNode().schedule(settings.handlerNanos, () -> {
            completionNanosByOrderingKey.put(task.orderingKey(), scheduler.getTimeNanos());
            result.complete(null);
        });
        return result;
    }
}
