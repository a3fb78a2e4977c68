package io.fenceq.verification.stress;

import io.fenceq.client.AsyncTaskHandler;
import io.fenceq.client.ClientOptions;
import io.fenceq.client.ClientResources;
import io.fenceq.client.FenceqClient;
import io.fenceq.client.Worker;
import io.fenceq.client.WorkerOptions;
import io.fenceq.protocol.v1.CreateQueueRequest;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.TaskCounts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Two clients per broker, and the queues of one run, whose names no other run uses. */
final class StressClients implements AutoCloseable {
    private static final int CLIENTS_PER_BROKER = 2;

    private final String queuePrefix;
    private final ClientResources resources;
    private final List<FenceqClient> clients = new ArrayList<>();

    StressClients(List<String> addresses, Duration callTimeout) {
        this(addresses, callTimeout, UUID.randomUUID().toString().substring(0, 8));
    }

    /** Instances with the same {@code runName} use the same queues. */
    StressClients(List<String> addresses, Duration callTimeout, String runName) {
        queuePrefix = "stress-" + runName + ".";
        resources = ClientResources.create(CLIENTS_PER_BROKER * addresses.size());
        ClientOptions options =
                ClientOptions.of(addresses).withResources(resources).withCallTimeout(callTimeout);
        for (int index = 0; index < CLIENTS_PER_BROKER * addresses.size(); index++) {
            clients.add(FenceqClient.connect(options.withPreferredAddress(addresses.get(index % addresses.size()))));
        }
    }

    FenceqClient getClient(long index) {
        return clients.get((int) (index % clients.size()));
    }

    /** Creates queues that each have their own ordering group, and so their own shard. */
    List<String> createQueues(String name, int count, QueueSettings settings) {
        return createQueues(name, count, 1, settings);
    }

    List<String> createQueues(String name, int count, int partitionCount, QueueSettings settings) {
        List<String> queues = IntStream.range(0, count)
                .mapToObj(index -> queuePrefix + name + "." + index)
                .toList();
        for (String queue : queues) {
            getClient(0)
                    .createQueue(CreateQueueRequest.newBuilder()
                            .setQueue(queue)
                            .setOrderingGroup(queue)
                            .setPartitionCount(partitionCount)
                            .setSettings(settings)
                            .build());
        }
        return queues;
    }

    /** Starts one worker per client, with {@code slotCount} slots in all. */
    List<Worker> startWorkers(List<String> queues, int slotCount, AsyncTaskHandler handler) {
        WorkerOptions options = WorkerOptions.getDefaults().withConcurrency(Math.max(1, slotCount / clients.size()));
        List<Worker> workers = clients.stream()
                .map(client -> client.startAsyncWorker(queues, options, handler))
                .toList();
        workers.forEach(worker -> worker.whenConnected().join());
        return workers;
    }

    static void stopWorkers(List<Worker> workers) {
        workers.stream().map(Worker::shutdown).toList().forEach(CompletableFuture::join);
    }

    long countTasks(List<String> queues, ToLongFunction<TaskCounts> toCount) {
        return queues.stream()
                .map(queue -> getClient(0).getQueue(queue).getCounts())
                .mapToLong(toCount)
                .sum();
    }

    @Override
    public void close() {
        clients.forEach(FenceqClient::close);
        resources.close();
    }
}
