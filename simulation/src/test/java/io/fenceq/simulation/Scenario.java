package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.fenceq.client.AsyncTaskHandler;
import io.fenceq.client.ClientAssembly;
import io.fenceq.client.ClientOptions;
import io.fenceq.client.WorkerOptions;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.protocol.v1.CompleteTaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.LeaseTasksRequest;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.simulation.cluster.SimulatedBroker;
import io.fenceq.simulation.cluster.SimulatedClient;
import io.fenceq.simulation.cluster.SimulatedCluster;
import io.fenceq.simulation.runtime.Node;
import io.fenceq.simulation.runtime.Scheduler;
import io.fenceq.simulation.runtime.SimulatedStore;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.ReadOperation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** The steps of a scripted test, on a cluster without random faults. Every invariant is checked throughout. */
final class Scenario {
    static final String QUEUE = "payments";
    static final long LEASE_MILLIS = 5_000;
    static final long TIMEOUT_NANOS = 30 * SECOND;

    /** ID blocks of 2, no row cache, index pages of 2 rows, and placement that reacts to 20 requests/s. */
    private static final BrokerOptions OPTIONS = createOptions(/* cacheBytes= */ 0);

    final Scheduler scheduler;
    final SimulatedCluster cluster;
    final SimulatedStore store;

    /** Starts two brokers and creates {@link #QUEUE} with a partition in every shard. */
    Scenario(int shardCount) {
        this(2, shardCount);
    }

    Scenario(int brokerCount, int shardCount) {
        this(brokerCount, shardCount, 1);
    }

    Scenario(int brokerCount, int shardCount, int storeGroupCount) {
        this(brokerCount, shardCount, storeGroupCount, 1);
    }

    /** {@code limitFactor} multiplies the limits on memory. */
    Scenario(int brokerCount, int shardCount, int storeGroupCount, double limitFactor) {
        this(brokerCount, shardCount, storeGroupCount, OPTIONS.scaleLimits(limitFactor));
    }

    Scenario(int brokerCount, int shardCount, int storeGroupCount, BrokerOptions options) {
        this(42, new SimulatedCluster.Topology(brokerCount, shardCount, storeGroupCount, options));
    }

    /** {@code seed} determines the latencies, and each broker's number of threads. */
    Scenario(long seed, SimulatedCluster.Topology topology) {
        scheduler = new Scheduler(seed, null);
        cluster = new SimulatedCluster(scheduler, topology);
        store = cluster.getStore();
        runUntil(() -> cluster.isSettled()
                && cluster.getBrokers().get(0).getCore().getStatus().members().size() == topology.brokerCount());
        createQueue(getOwner(), topology.shardCount());
    }

    static BrokerOptions createOptions(long cacheBytes) {
        return new BrokerOptions(
                /* idBlockSize= */ 2,
                /* maxBatchBytes= */ 1 << 20,
                /* maxRequestsInFlight= */ 2,
                cacheBytes,
                /* maxPageRows= */ 2,
                /* maxIndexEntries= */ 0,
                /* maxCachedQueues= */ 100,
                /* maxPendingEnqueues= */ 10_000,
                /* maxPendingBytes= */ 1 << 20,
                /* maxLeases= */ 1_000,
                /* loadResolution= */ 20,
                /* maxFullMeshSize= */ 16,
                /* filterBytes= */ 1 << 20);
    }

    void createQueue(SimulatedBroker broker, int partitionCount) {
        Request.Builder request = Request.newBuilder();
        request.getCreateQueueBuilder()
                .setQueue(QUEUE)
                .setOrderingGroup(QUEUE)
                .setPartitionCount(partitionCount)
                .getSettingsBuilder()
                .setLeaseMillis(LEASE_MILLIS);
        assertTrue(call(broker, request).hasCreateQueue());
    }

    /** Starts one broker whose limit is 25 partitions. Leases keep more than that in memory. */
    static Scenario createBeyondPartitionLimit(int shardCount) {
        var scenario = new Scenario(1, shardCount, 1, /* limitFactor= */ 0.05);
        for (int index = 0; index < 28; index++) {
            scenario.createQueueWithTasks("leased" + index, 1);
            scenario.leaseTaskForAnHour("leased" + index);
        }
        return scenario;
    }

    void createQueueWithTasks(String queue, int taskCount) {
        Request.Builder creation = Request.newBuilder();
        creation.getCreateQueueBuilder().setQueue(queue).setOrderingGroup(queue);
        assertTrue(call(getOwner(), creation).hasCreateQueue());
        enqueueToQueue(queue, taskCount);
    }

    void createQueueWithTasks(String queue, int partitionCount, QueueSettings.Builder settings, int taskCount) {
        Request.Builder creation = Request.newBuilder();
        creation.getCreateQueueBuilder()
                .setQueue(queue)
                .setOrderingGroup(queue)
                .setPartitionCount(partitionCount)
                .setSettings(settings);
        callSuccessfully(creation);
        enqueueToQueue(queue, taskCount);
    }

    @CanIgnoreReturnValue
    Response callSuccessfully(Request.Builder request) {
        Response response = call(getOwner(), request);
        assertFalse(response.hasProblem(), response::toString);
        return response;
    }

    void enqueueToQueue(String queue, int taskCount) {
        for (int index = 0; index < taskCount; index++) {
            Request.Builder enqueue = createEnqueue("account" + index, queue + "-" + index);
            enqueue.getEnqueueTaskBuilder().setQueue(queue);
            assertTrue(call(getOwner(), enqueue).hasEnqueueTask());
        }
    }

    void leaseTaskForAnHour(String queue) {
        Request.Builder poll = Request.newBuilder();
        poll.getLeaseTasksBuilder().addQueues(queue).setLeaseMillis(3_600_000);
        assertEquals(1, call(getOwner(), poll).getLeaseTasks().getTasksCount());
    }

    void runUntil(BooleanSupplier condition) {
        assertTrue(scheduler.runUntil(condition, TIMEOUT_NANOS), "timeout");
    }

    LeaseRecord getLease() {
        return store.getState().getLease(0);
    }

    /** Returns the broker that holds the lease of shard 0. */
    SimulatedBroker getOwner() {
        return cluster.getBroker(getLease().ownerName());
    }

    SimulatedBroker getOtherBroker() {
        return cluster.getBrokers().stream()
                .filter(broker -> !broker.equals(getOwner()))
                .findFirst()
                .orElseThrow();
    }

    /** Kills the owner and waits for the takeover. */
    void crashOwner() {
        SimulatedBroker owner = getOwner();
        owner.getNode().kill();
        awaitTakeover(owner);
    }

    /** Lets the other broker take over without the owner's knowledge, and returns the stale owner. */
    SimulatedBroker replaceOwnerSilently() {
        SimulatedBroker owner = getOwner();
        store.setMemberEvicted(owner.getNode().getName(), true);
        awaitTakeover(owner);
        return owner;
    }

    void awaitTakeover(SimulatedBroker previousOwner) {
        runUntil(() -> !getOwner().equals(previousOwner) && getOwner().isSettled());
    }

    /** Holds back the next {@code count} write requests. Running an element of the result delivers that request. */
    List<Runnable> holdWrites(int count) {
        List<Runnable> held = new ArrayList<>();
        store.setWriteInterceptor((nodeName, operations, delivery) -> held.size() < count && held.add(delivery));
        return held;
    }

    /** Holds back every write request of {@code broker}. */
    List<Runnable> holdWritesOf(SimulatedBroker broker) {
        List<Runnable> held = new ArrayList<>();
        store.setWriteInterceptor((nodeName, operations, delivery) ->
                nodeName.equals(broker.getNode().getName()) && held.add(delivery));
        return held;
    }

    /** Holds back the results of the next {@code count} read requests that have an operation of {@code type}. */
    List<Runnable> holdReadResults(Class<? extends ReadOperation> type, int count) {
        List<Runnable> held = new ArrayList<>();
        store.setReadResultInterceptor((nodeName, operations, delivery) ->
                held.size() < count && operations.stream().anyMatch(type::isInstance) && held.add(delivery));
        return held;
    }

    void deliverWithoutReply(Runnable write, SimulatedBroker sender) {
        cluster.getNetwork().block(SimulatedStore.NAME, sender.getNode().getName());
        write.run();
        cluster.getNetwork().unblock(SimulatedStore.NAME, sender.getNode().getName());
    }

    CompletableFuture<Response> submit(SimulatedBroker broker, Request.Builder request) {
        return broker.submit("client", request.build());
    }

    Response await(CompletableFuture<Response> response) {
        runUntil(response::isDone);
        return response.join();
    }

    Response call(SimulatedBroker broker, Request.Builder request) {
        return await(submit(broker, request));
    }

    static Request.Builder createEnqueue(String orderingKey, String taskKey) {
        return Request.newBuilder()
                .setEnqueueTask(EnqueueTaskRequest.newBuilder()
                        .setQueue(QUEUE)
                        .setOrderingKey(orderingKey)
                        .setTaskKey(taskKey)
                        .setPayload(ByteString.copyFromUtf8(taskKey)));
    }

    static Request.Builder createPoll() {
        return Request.newBuilder().setLeaseTasks(LeaseTasksRequest.newBuilder().addQueues(QUEUE));
    }

    static Request.Builder createCompletion(LeasedTask task) {
        return Request.newBuilder()
                .setCompleteTask(CompleteTaskRequest.newBuilder().setReceipt(task.getReceipt()));
    }

    @CanIgnoreReturnValue
    EnqueueTaskResponse enqueueTask(String orderingKey, String taskKey) {
        Response response = call(getOwner(), createEnqueue(orderingKey, taskKey));
        assertTrue(response.hasEnqueueTask(), response::toString);
        return response.getEnqueueTask();
    }

    /** Returns null if no task is ready. */
    LeasedTask leaseTask() {
        Response response = call(getOwner(), createPoll());
        assertTrue(response.hasLeaseTasks(), response::toString);
        return Iterables.getOnlyElement(response.getLeaseTasks().getTasksList(), null);
    }

    void assertConcurrentPollsGetTasks(Request.Builder poll, int pollCount) {
        var responses =
                Stream.generate(() -> submit(getOwner(), poll)).limit(pollCount).toList();
        for (var response : responses)
            assertEquals(
                    1,
                    await(response).getLeaseTasks().getTasksCount(),
                    () -> response.join().toString());
    }

    /** Completes tasks one at a time until none is left, and returns their task keys in the order of their hand-outs. */
    List<String> drainTaskKeys() {
        List<String> taskKeys = new ArrayList<>();
        for (LeasedTask task = leaseTask(); task != null; task = leaseTask()) {
            taskKeys.add(task.getTaskKey());
            assertTrue(call(getOwner(), createCompletion(task)).hasCompleteTask());
        }
        assertTrue(cluster.getState().isDrained());
        return taskKeys;
    }

    TaskRecord getRecord(String taskKey) {
        return Iterables.getOnlyElement(cluster.getState().getTasks(taskKey)).getRecord();
    }

    /** Starts an SDK worker with one slot, connected to {@code broker}, and waits for its subscription. */
    @CanIgnoreReturnValue
    Node startWorker(String name, SimulatedBroker broker, AsyncTaskHandler handler) {
        return startWorker(name, broker, WorkerOptions.getDefaults().withConcurrency(1), handler);
    }

    @CanIgnoreReturnValue
    Node startWorker(String name, SimulatedBroker broker, WorkerOptions workerOptions, AsyncTaskHandler handler) {
        return startWorker(name, broker, QUEUE, workerOptions, handler);
    }

    @CanIgnoreReturnValue
    Node startWorker(
            String name, SimulatedBroker broker, String queue, WorkerOptions workerOptions, AsyncTaskHandler handler) {
        var client = new SimulatedClient(cluster, name);
        ClientOptions options = cluster.createClientOptions()
                .withPreferredAddress(broker.getNode().getName() + ":1");
        var session = ClientAssembly.createWorkerSession(client, options, List.of(queue), workerOptions, handler);
        client.execute(session::start);
        scheduler.runFor(20 * MILLI);
        return client.getNode();
    }
}
