package io.fenceq.core;

import static io.fenceq.core.common.Context.MILLISECOND;
import static io.fenceq.core.common.Context.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.google.common.math.Quantiles;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.fenceq.core.access.Principal;
import io.fenceq.core.common.MemoryBudget;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.environment.Clock;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.gateway.Gateway;
import io.fenceq.core.gateway.routing.PeerConnector;
import io.fenceq.core.membership.BrokerLocation;
import io.fenceq.core.metrics.CoreMetrics;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.protocol.v1.Subscription;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.Member;
import io.fenceq.store.Mutations;
import io.fenceq.store.Store;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.memory.InMemoryCluster;
import java.lang.reflect.Method;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * One broker under an open-loop load, on a virtual clock. Its store is the bottleneck: one server that takes a fixed time
 * per task row, behind a round trip. A task writes its row twice, or three times if it waits for a worker. A
 * resent commit costs half, and each KiB of a row as much as a task row.
 */
final class LoadModel implements Clock {
    private static final long STEP_NANOS = MILLISECOND / 2;
    private static final long CHECKPOINT_NANOS = 2 * SECOND;

    private static final long BUFFERED_DISK_NANOS = 3 * SECOND;
    private static final Set<Byte> TASK_TABLES = Set.of(
            RowKeys.TASK,
            RowKeys.COMBINED_TASK,
            RowKeys.BODY,
            RowKeys.KEY,
            RowKeys.SUCCESSOR,
            RowKeys.FAIR_READY,
            RowKeys.TIMER);

    private static final int SHARD_COUNT = 8;
    private static final int SLOT_COUNT = 2_000;
    /** The latency of the tasks whose keys start with this is not measured. */
    static final String BATCH_KEY = "batch";

    private static final BrokerOptions OPTIONS = new BrokerOptions(
            /* idBlockSize= */ 1 << 20,
            /* maxBatchBytes= */ 1 << 20,
            /* maxRequestsInFlight= */ 4,
            /* cacheBytes= */ 1 << 20,
            /* maxPageRows= */ 256,
            /* maxIndexEntries= */ 4096,
            /* maxCachedQueues= */ 100,
            /* maxPendingEnqueues= */ 16_384,
            /* maxPendingBytes= */ 64 << 20,
            /* maxLeases= */ 16_384,
            /* loadResolution= */ 1_000,
            /* maxFullMeshSize= */ 16,
            /* filterBytes= */ 1 << 20);

    private final TreeMap<Long, Queue<Runnable>> actionsByNanos = new TreeMap<>();
    private final SplittableRandom random;
    private final List<Load> loads = new ArrayList<>();
    private final long[] lastSequenceByShard = new long[SHARD_COUNT];
    private final Map<ByteString, Long> lastWriteNanosByKey = new HashMap<>();
    private final BrokerCore core;
    private final Gateway gateway;
    private long nowNanos;
    private long nextId;
    private long rowNanos;
    private long roundTripNanos = MILLISECOND;
    private long jitterNanos;
    private long storeBusyUntilNanos;
    private long lastReplyNanos;
    private int checkpointedRowCost;
    private long diskNanosPerBody;
    private long diskBusyUntilNanos;
    private boolean isWriterBehind;
    private boolean chargesEveryMutation;
    private long replyStallNanos;
    private long replyPeriodNanos = SECOND;

    LoadModel(int tasksPerSecond, long seed) {
        random = new SplittableRandom(seed);
        setCapacity(tasksPerSecond);
        Store connection = new InMemoryCluster(SHARD_COUNT).connect(Runnable::run);
        Store store = Reflection.newProxy(Store.class, (proxy, method, arguments) -> {
            if (method.getName().equals("isWriterBehind")) return isWriterBehind;
            boolean isWrite = method.getName().equals("write");
            if (!isWrite && !method.getName().equals("read")) return method.invoke(connection, arguments);
            schedule(
                    extendToEndOfStall(isWrite ? computeWriteDelay((List<?>) arguments[1]) : drawRoundTrip()),
                    () -> invokeMethod(method, connection, arguments));
            return null;
        });
        core = new BrokerCore(
                new Member("broker-0", 1, "", "", false),
                BrokerLocation.UNKNOWN,
                OPTIONS,
                List.of(new OwnerEnvironment(action -> schedule(0, action), this, random, store)));
        PeerConnector peers = (member, listener) -> {
            throw new AssertionError("a single broker connected to " + member);
        };
        gateway = core.createGateways(
                        List.of(new GatewayThread(
                                action -> schedule(0, action), this, peers, random, new MemoryBudget(256 << 20))),
                        0,
                        (caller, request, response) -> {})
                .get(0);
        runSeconds(1);
    }

    @Override
    public long getNanos() {
        return nowNanos;
    }

    @Override
    public long getWallMillis() {
        return nowNanos / MILLISECOND;
    }

    Gateway getGateway() {
        return gateway;
    }

    boolean isSaturated() {
        return core.getOwners().get(0).getStatus().isSaturated();
    }

    long getDelayedEnqueueCount() {
        return core.getMetrics().get(CoreMetrics.Counter.DELAYED_ENQUEUES);
    }

    void setCapacity(int tasksPerSecond) {
        rowNanos = SECOND / tasksPerSecond / 2;
    }

    void setRoundTripMillis(int minMillis, int maxMillis) {
        roundTripNanos = minMillis * MILLISECOND;
        jitterNanos = (maxMillis - minMillis) * MILLISECOND;
    }

    void stallStoreMillis(long millis) {
        storeBusyUntilNanos = Math.max(storeBusyUntilNanos, nowNanos) + millis * MILLISECOND;
    }

    void pauseStorePeriodically(long pauseMillis, long periodMillis) {
        stallStoreMillis(pauseMillis);
        schedule(periodMillis * MILLISECOND, () -> pauseStorePeriodically(pauseMillis, periodMillis));
    }

    /** The store answers nothing in the first {@code stallMillis} of each period, but keeps its capacity. */
    void stallRepliesPeriodically(long stallMillis, long periodMillis) {
        replyStallNanos = stallMillis * MILLISECOND;
        replyPeriodNanos = periodMillis * MILLISECOND;
    }

    /**
     * Makes each put and delete of a task, its body, its ordering key or its index entries cost half a row, and the record of an
     * unfinished task a whole one. A combined task costs what it did, and one with ordinary rows 2.75 times as much, as on a cluster.
     */
    void chargeEveryMutation() {
        chargesEveryMutation = true;
    }

    /** As on PostgreSQL, a write of a task row that a checkpoint has seen costs {@code rowCount} further rows. */
    void setCheckpointedRowCost(int rowCount) {
        checkpointedRowCost = rowCount;
    }

    /**
     * As in the built-in store, bodies reach the disk after their commits, and delay all writes once the buffers are full. The store
     * reports every 50 ms whether four fifths of the buffers are.
     */
    void setDiskCapacity(int bodiesPerSecond) {
        diskNanosPerBody = SECOND / bodiesPerSecond;
        isWriterBehind = diskBusyUntilNanos - nowNanos > BUFFERED_DISK_NANOS * 4 / 5;
        schedule(50 * MILLISECOND, () -> setDiskCapacity(bodiesPerSecond));
    }

    /** Creates queues that share a load, which starts at a rate of 0 and without a worker. */
    Load addLoad(String name, int queueCount) {
        for (int index = 0; index < queueCount; index++) {
            Request.Builder request = Request.newBuilder();
            request.getCreateQueueBuilder().setQueue(name + index).setOrderingGroup(name + index);
            gateway.submit(Principal.ANONYMOUS, request.build(), response -> {});
        }
        runSeconds(1);
        var load = new Load(name, queueCount);
        loads.add(load);
        return load;
    }

    /** Runs the loads, whose measurements then describe this period. */
    void runSeconds(int seconds) {
        for (Load load : loads) load.resetMeasurements();
        runMillis(1_000L * seconds);
    }

    void runMillis(long millis) {
        for (long endNanos = nowNanos + millis * MILLISECOND; nowNanos < endNanos; nowNanos += STEP_NANOS) {
            for (Load load : loads) load.enqueueDueTasks();
            do {
                while (hasDueEvent()) actionsByNanos.pollFirstEntry().getValue().forEach(Runnable::run);
                gateway.flush();
                core.flush();
            } while (hasDueEvent());
        }
    }

    private boolean hasDueEvent() {
        return !actionsByNanos.isEmpty() && actionsByNanos.firstKey() <= nowNanos;
    }

    void schedule(long delayNanos, Runnable action) {
        // Task keys take their numbers from nextId. Consecutive ones would be sampled more evenly than real keys.
        nextId++;
        actionsByNanos
                .computeIfAbsent(nowNanos + delayNanos, nanos -> new ArrayDeque<>(2))
                .add(action);
    }

    private long extendToEndOfStall(long delayNanos) {
        return delayNanos + Math.max(0, replyStallNanos - (nowNanos + delayNanos) % replyPeriodNanos);
    }

    private long drawRoundTrip() {
        return roundTripNanos + random.nextLong(jitterNanos + 1);
    }

    private long computeWriteDelay(List<?> operations) {
        storeBusyUntilNanos = Math.max(storeBusyUntilNanos, nowNanos);
        for (Object operation : operations) {
            if (!(operation instanceof WriteOperation.Commit commit)) continue;
            boolean isResent = commit.sequence() <= lastSequenceByShard[commit.shard()];
            lastSequenceByShard[commit.shard()] = Math.max(lastSequenceByShard[commit.shard()], commit.sequence());
            commit.mutations().forEach(new Mutations.Visitor() {
                @Override
                public void put(byte[] key, byte[] value, long expiresAtMillis) {
                    boolean isTaskRow = key[0] == RowKeys.TASK || key[0] == RowKeys.COMBINED_TASK;
                    long nanos = rowNanos * ((isTaskRow ? 1 : 0) + (value.length >> 10));
                    if (isTaskRow && expiresAtMillis != Mutations.NEVER_EXPIRES) nanos -= getMutationNanos(key);
                    else if (!isTaskRow) nanos += getMutationNanos(key);
                    storeBusyUntilNanos += isResent ? nanos / 2 : nanos;
                    if (diskNanosPerBody > 0 && key[0] == RowKeys.BODY && !isResent) {
                        diskBusyUntilNanos = Math.max(diskBusyUntilNanos, nowNanos) + diskNanosPerBody;
                        storeBusyUntilNanos = Math.max(storeBusyUntilNanos, diskBusyUntilNanos - BUFFERED_DISK_NANOS);
                    }
                    if (checkpointedRowCost > 0 && isTaskRow) {
                        Long lastNanos = lastWriteNanosByKey.put(ByteString.copyFrom(key), nowNanos);
                        if (lastNanos != null && lastNanos / CHECKPOINT_NANOS != nowNanos / CHECKPOINT_NANOS)
                            storeBusyUntilNanos += checkpointedRowCost * rowNanos;
                    }
                }

                @Override
                public void delete(byte[] key) {
                    storeBusyUntilNanos += isResent ? getMutationNanos(key) / 2 : getMutationNanos(key);
                }
            });
        }
        lastReplyNanos = Math.max(lastReplyNanos, storeBusyUntilNanos + drawRoundTrip());
        return lastReplyNanos - nowNanos;
    }

    private long getMutationNanos(byte[] key) {
        if (!chargesEveryMutation) return 0;
        boolean isStateIndex = key[0] >= RowKeys.STATE_INDEX && key[0] <= RowKeys.getStateTable(TaskState.SCHEDULED);
        return isStateIndex || TASK_TABLES.contains(key[0]) ? rowNanos / 2 : 0;
    }

    private static void invokeMethod(Method method, Store store, Object[] arguments) {
        try {
            method.invoke(store, arguments);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("the store call failed", exception);
        }
    }

    /** A producer, and a worker that completes each task. */
    final class Load implements Link<ServerFrame> {
        int tasksPerSecond;

        /** Whether a refused enqueue is repeated after 1 to 2 s, as by an SDK without retry budget. */
        boolean isRetrying;

        /** Whether requests may time out. The worker then repeats its request. */
        boolean expectsOutage;

        /** If positive, an enqueue is repeated after this long without an answer, and 100 ms after a refusal. */
        int timeoutMillis;

        /** The time that each try with a timeout takes from the store, as if the two shared saturated CPUs. */
        long tryNanos;

        /** Whether the worker fails every attempt, with a retry delay of 50 ms. */
        boolean isFailing;

        /** If positive, each task has one of this many ordering keys, at random. */
        int orderingKeyCount;

        /** The time between a hand-out and the worker's outcome. */
        int workMillis;

        /** If positive, each task has one of this many fairness keys, at random. */
        int fairnessKeyCount;

        int delayMillis;

        ByteString payload = ByteString.copyFrom(new byte[256]);
        /** Unlike the following counts, it is not reset for each period. */
        int totalAcceptedCount;

        int acceptedCount;
        int refusedCount;
        int handOutCount;

        private final String name;
        private final int queueCount;
        private final Map<String, Long> startNanosByTaskKey = new HashMap<>();
        private final List<Long> dispatchNanos = new ArrayList<>();
        private final Map<Long, Request> outcomesById = new HashMap<>();
        private long lastOutcomeId;
        private LinkListener<ClientFrame> stream;
        private double dueTaskCount;

        private Load(String name, int queueCount) {
            this.name = name;
            this.queueCount = queueCount;
        }

        Load startWorker(int slotCount) {
            stream = gateway.acceptClient(Principal.ANONYMOUS, this);
            stream.onFrame(ClientFrame.newBuilder()
                    .setSubscription(
                            Subscription.newBuilder().addQueues(name + "*").setSessionId(++nextId))
                    .setCredits(slotCount)
                    .build());
            return this;
        }

        Load startWorker() {
            return startWorker(SLOT_COUNT);
        }

        double getDispatchP99Millis() {
            return Quantiles.percentiles().index(99).compute(dispatchNanos) / MILLISECOND;
        }

        @Override
        public void send(ServerFrame frame) {
            var reply = ClientFrame.newBuilder().setCredits(frame.getTasksCount());
            for (LeasedTask task : frame.getTasksList()) {
                handOutCount++;
                if (task.getAttempt() == 1 && !task.getTaskKey().startsWith(BATCH_KEY))
                    dispatchNanos.add(nowNanos - startNanosByTaskKey.remove(task.getTaskKey()));
                Request.Builder outcome = reply.addRequestsBuilder().setId(++lastOutcomeId);
                if (isFailing)
                    outcome.getFailTaskBuilder().setReceipt(task.getReceipt()).setRetryDelayMillis(50);
                else outcome.getCompleteTaskBuilder().setReceipt(task.getReceipt());
                outcomesById.put(outcome.getId(), outcome.build());
            }
            for (Response response : frame.getResponsesList()) {
                Request outcome = outcomesById.remove(response.getId());
                if (expectsOutage && response.getProblem().getRetryable()) {
                    reply.addRequests(outcome);
                    outcomesById.put(outcome.getId(), outcome);
                } else {
                    assertFalse(response.hasProblem(), response::toString);
                }
            }
            schedule(workMillis * MILLISECOND, () -> stream.onFrame(reply.build()));
        }

        @Override
        public void close() {
            throw new AssertionError("the broker closed the worker's stream");
        }

        private void resetMeasurements() {
            acceptedCount = 0;
            refusedCount = 0;
            handOutCount = 0;
            dispatchNanos.clear();
        }

        private void enqueueDueTasks() {
            dueTaskCount += (double) tasksPerSecond * STEP_NANOS / SECOND;
            for (; dueTaskCount > 0; dueTaskCount += Math.log(1 - random.nextDouble())) {
                Request.Builder request = Request.newBuilder();
                request.getEnqueueTaskBuilder()
                        .setQueue(name + random.nextInt(queueCount))
                        .setTaskKey("task-" + nextId++)
                        .setDelayMillis(delayMillis)
                        .setPayload(payload);
                if (orderingKeyCount > 0) {
                    int keyIndex = random.nextInt(orderingKeyCount);
                    request.getEnqueueTaskBuilder()
                            .setQueue(name + keyIndex % queueCount)
                            .setOrderingKey("key-" + keyIndex);
                }
                if (fairnessKeyCount > 0)
                    request.getEnqueueTaskBuilder().setFairnessKey("merchant-" + random.nextInt(fairnessKeyCount));
                if (timeoutMillis > 0) {
                    startNanosByTaskKey.put(request.getEnqueueTask().getTaskKey(), nowNanos);
                    enqueueUntilAccepted(request.build());
                } else {
                    enqueueTask(request.build());
                }
            }
        }

        /** Enqueues tasks of one fairness key into the first queue, each after the answer to the last. Their latency is not measured. */
        void enqueueBatch(int taskCount) {
            if (taskCount == 0) return;
            Request.Builder request = Request.newBuilder();
            request.getEnqueueTaskBuilder()
                    .setQueue(name + 0)
                    .setTaskKey(BATCH_KEY + nextId++)
                    .setFairnessKey(BATCH_KEY)
                    .setPayload(payload);
            gateway.submit(
                    Principal.ANONYMOUS,
                    request.build(),
                    response -> schedule(STEP_NANOS, () -> enqueueBatch(taskCount - 1)));
        }

        private void enqueueUntilAccepted(Request request) {
            if (tryNanos > 0) storeBusyUntilNanos = Math.max(storeBusyUntilNanos, nowNanos) + tryNanos;
            var isEnded = new AtomicBoolean();
            gateway.submit(Principal.ANONYMOUS, request, response -> {
                if (isEnded.getAndSet(true)) return;
                if (response.hasProblem()) {
                    refusedCount++;
                    schedule(100 * MILLISECOND, () -> enqueueUntilAccepted(request));
                } else {
                    acceptedCount++;
                    totalAcceptedCount++;
                }
            });
            if (isEnded.get()) return;
            schedule(timeoutMillis * MILLISECOND, () -> {
                if (!isEnded.getAndSet(true)) enqueueUntilAccepted(request);
            });
        }

        private void enqueueTask(Request request) {
            String taskKey = request.getEnqueueTask().getTaskKey();
            startNanosByTaskKey.put(taskKey, nowNanos);
            gateway.submit(Principal.ANONYMOUS, request, response -> {
                if (!response.hasProblem()) return;
                if (!expectsOutage)
                    assertEquals(ErrorCode.OVERLOADED, response.getProblem().getCode());
                refusedCount++;
                if (!expectsOutage) startNanosByTaskKey.remove(taskKey);
                if (isRetrying) schedule(random.nextLong(SECOND, 2 * SECOND), () -> enqueueTask(request));
            });
        }
    }
}
