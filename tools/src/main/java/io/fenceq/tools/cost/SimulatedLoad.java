package io.fenceq.tools.cost;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;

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
import io.fenceq.verification.history.TaskDescription;
import io.fenceq.verification.workload.ArrivalSchedule;
import io.fenceq.verification.workload.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A workload's arrivals and handlers on the Java SDK. Payloads are empty, and no handler fails. */
final class SimulatedLoad {
    private static final long CREATION_TIMEOUT_NANOS = 10 * SECOND;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final Workload workload;
    private final NamePattern namePattern;
    private final ClientOptions clientOptions;
    private final Map<String, Long> dueNanosByTaskKey = new HashMap<>();
    private final Map<String, Long> completionNanosByOrderingKey = new HashMap<>();
    private LongConsumer latencyListener = nanos -> {};
    private int busySlotCount;
    private boolean isStopped;

    SimulatedLoad(SimulatedCluster cluster, Workload workload, NamePattern namePattern) {
        this.cluster = cluster;
        this.workload = workload;
        this.namePattern = namePattern;
        scheduler = cluster.getScheduler();
        clientOptions = cluster.createClientOptions();
    }

    /** {@code listener} receives the dispatch latency of each task's first hand-out. */
    void setLatencyListener(LongConsumer listener) {
        latencyListener = listener;
    }

    int getUnhandledTaskCount() {
        return dueNanosByTaskKey.size();
    }

    int getBusySlotCount() {
        return busySlotCount;
    }

    void createQueues() {
        List<Integer> indexes =
                IntStream.range(0, workload.queues().count()).boxed().collect(Collectors.toCollection(ArrayList::new));
        // In index order, a round-robin placement gives a pool only every n-th shard.
        if (namePattern == NamePattern.FLAT)
            Collections.shuffle(indexes, new Random(scheduler.getRandom().nextLong()));
        if (namePattern == NamePattern.SEQUENTIAL)
            indexes.sort(
                    Comparator.comparingInt(index -> index % workload.workers().poolCount()));
        for (int index : indexes) {
            Request.Builder request = Request.newBuilder();
            request.getCreateQueueBuilder()
                    .setQueue(namePattern.getQueueName(workload, index))
                    .setOrderingGroup("group." + index / workload.queues().countPerGroup())
                    .setPartitionCount(workload.queues().partitionCount())
                    .getSettingsBuilder()
                    .setLeaseMillis(workload.queues().leaseMillis());
            CompletableFuture<Response> response = cluster.getBroker("broker-0").submit("operator", request.build());
            checkState(scheduler.runUntil(response::isDone, CREATION_TIMEOUT_NANOS), "queue %s got no answer", index);
            checkArgument(
                    response.join().hasCreateQueue(),
                    "%s",
                    response.join().getProblem().getDetail());
        }
    }

    void startWorkers() {
        Workload.Workers workers = workload.workers();
        for (int index = 0; index < workers.count(); index++) {
            var client = new SimulatedClient(cluster, "worker-" + index);
            var session = ClientAssembly.createWorkerSession(
                    client,
                    createOptions(index / workers.poolCount()
                            + index % workers.poolCount() * (workers.count() / workers.poolCount())),
                    namePattern.listSelectors(workload, index % workers.poolCount()),
                    WorkerOptions.getDefaults().withConcurrency(workers.slotCount()),
                    task -> handleTask(client, task));
            client.execute(session::start);
        }
    }

    void startProducers(long seed) {
        List<SimulatedClient> clients = new ArrayList<>();
        List<Producer> producers = new ArrayList<>();
        for (int index = 0; index < workload.producerCount(); index++) {
            clients.add(new SimulatedClient(cluster, "producer-" + index));
            producers.add(ClientAssembly.createProducer(clients.get(index), createOptions(index)));
        }
        scheduleArrival(new ArrivalSchedule(workload, seed).createCursor(scheduler.getTimeNanos()), clients, producers);
    }

    void stopProducers() {
        isStopped = true;
    }

    private ClientOptions createOptions(int clientIndex) {
        return clientOptions.withPreferredAddress(
                "broker-" + clientIndex % cluster.getTopology().brokerCount() + ":1");
    }

    private void scheduleArrival(
            ArrivalSchedule.Cursor cursor, List<SimulatedClient> clients, List<Producer> producers) {
        int producerIndex = cursor.moveToNextArrival();
        TaskDescription task = cursor.createTask();
        scheduler.schedule(task.scheduledNanos() - scheduler.getTimeNanos(), () -> {
            if (isStopped) return;
            var request = EnqueueTaskRequest.newBuilder()
                    .setQueue(namePattern.getQueueName(workload, task.queueIndex()))
                    .setTaskKey(Long.toString(task.index()))
                    .setPayload(ByteString.EMPTY)
                    .setDelayMillis(task.delayMillis());
            if (task.keyIndex() != TaskDescription.NO_KEY) request.setOrderingKey(Integer.toString(task.keyIndex()));
            dueNanosByTaskKey.put(request.getTaskKey(), task.scheduledNanos() + task.delayMillis() * MILLI);
            // The task of a failed enqueue stays unhandled.
            clients.get(producerIndex)
                    .execute(() -> producers
                            .get(producerIndex)
                            .enqueueTask(request.build(), new CompletableFuture<EnqueueTaskResponse>()));
            scheduleArrival(cursor, clients, producers);
        });
    }

    private CompletableFuture<Void> handleTask(SimulatedClient client, Task task) {
        Long dueNanos = dueNanosByTaskKey.remove(task.taskKey());
        String orderingKey = task.orderingKey();
        if (dueNanos != null) {
            long startNanos = Math.max(dueNanos, completionNanosByOrderingKey.getOrDefault(orderingKey, 0L));
            latencyListener.accept(scheduler.getTimeNanos() - startNanos);
        }
        double sigma = workload.workers().handlerSigma();
        double factor = Math.exp(sigma * scheduler.getRandom().nextGaussian() - sigma * sigma / 2);
        var result = new CompletableFuture<Void>();
        busySlotCount++;
        client.getNode().schedule((long) (workload.workers().handlerMeanMillis() * MILLI * factor), () -> {
            busySlotCount--;
            if (orderingKey != null) completionNanosByOrderingKey.put(orderingKey, scheduler.getTimeNanos());
            result.complete(null);
        });
        return result;
    }
}
