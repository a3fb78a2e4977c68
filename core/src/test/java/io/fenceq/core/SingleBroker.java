package io.fenceq.core;

import static io.fenceq.core.common.Context.MILLISECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Iterables;
import com.google.common.reflect.Reflection;
import com.google.protobuf.TextFormat;
import io.fenceq.core.access.AuditListener;
import io.fenceq.core.access.Principal;
import io.fenceq.core.common.MemoryBudget;
import io.fenceq.core.common.PeerFrames;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.environment.Clock;
import io.fenceq.core.gateway.Gateway;
import io.fenceq.core.gateway.routing.PeerConnector;
import io.fenceq.core.membership.BrokerLocation;
import io.fenceq.core.proto.GatewayFrame;
import io.fenceq.core.proto.OwnerFrame;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.protocol.v1.TaskStatus;
import io.fenceq.store.DataLossMarker;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Member;
import io.fenceq.store.MembershipView;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Store;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteOperation.Commit;
import io.fenceq.store.WriteResult;
import io.fenceq.store.memory.InMemoryCluster;
import io.fenceq.store.memory.InMemoryState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One broker on a virtual clock and an in-memory store, for tests of API behavior. It has no row cache and pages of two
 * rows, so every request takes the paths that read the store. Requests are written in protobuf text format.
 */
final class SingleBroker implements Clock {
    private static final long MILLISECOND = 1_000_000;
    private static final long WALL_ORIGIN_MILLIS = 1_800_000_000_000L;
    static final BrokerOptions OPTIONS = createOptions(2, 1 << 20, 0);

    static final int SHARD_COUNT = 8;

    private final int shardCount;
    private InMemoryCluster cluster;
    private List<WriteOperation> writes = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<ReadOperation> reads = new ArrayList<>();
    private final MemoryBudget outputBudget = new MemoryBudget(64 << 20);
    private final BrokerOptions options;
    private ArrayDeque<Runnable> storeCallbacks;
    private ArrayDeque<Runnable> handOffs;
    private final int gatewayCount;
    private List<Gateway> gateways;
    private Gateway gateway;
    private Store store;
    private BrokerCore core;
    private AuditListener auditListener = (caller, request, response) -> {};
    private Principal principal = Principal.ANONYMOUS;
    private boolean isSpaceLow;
    private boolean isSpaceCritical;
    private boolean areReadsFailing;
    private boolean areWritesFailing;
    private boolean holdsNextScan;
    private Runnable heldScan = () -> {};
    private final List<Member> peerMembers = new ArrayList<>();
    private PeerConnector peerConnector = (member, listener) -> {
        throw new AssertionError("a single broker connected to " + member);
    };
    private int maxReadsPerRequest;
    private long nowNanos;
    private long wallOffsetMillis;
    private long storeWallOffsetMillis;

    SingleBroker() {
        this(OPTIONS);
    }

    SingleBroker(BrokerOptions options) {
        this(options, 1);
    }

    private SingleBroker(BrokerOptions options, int gatewayCount) {
        this(options, gatewayCount, SHARD_COUNT);
    }

    SingleBroker(BrokerOptions options, int gatewayCount, int shardCount) {
        this.shardCount = shardCount;
        cluster = new InMemoryCluster(shardCount);
        this.options = options;
        this.gatewayCount = gatewayCount;
        start();
    }

    private static BrokerOptions createOptions(int maxPageRows, long filterBytes, long cacheBytes) {
        return new BrokerOptions(
                /* idBlockSize= */ 3,
                /* maxBatchBytes= */ 512,
                /* maxRequestsInFlight= */ 2,
                cacheBytes,
                maxPageRows,
                /* maxIndexEntries= */ 16,
                /* maxCachedQueues= */ 2,
                /* maxPendingEnqueues= */ 4096,
                /* maxPendingBytes= */ 64 << 20,
                /* maxLeases= */ 4096,
                /* loadResolution= */ 1_000,
                /* maxFullMeshSize= */ 16,
                filterBytes);
    }

    /** Every enqueue of the result reads the store, and no filter loads in the background. */
    static SingleBroker createWithoutFilters() {
        return new SingleBroker(createOptions(2, 0, 0));
    }

    static SingleBroker createWithPageRows(int maxPageRows) {
        return new SingleBroker(createOptions(maxPageRows, 1 << 20, 0));
    }

    static SingleBroker createWithCache() {
        return new SingleBroker(createOptions(2, 1 << 20, 1 << 20));
    }

    static SingleBroker createWithTwoGateways() {
        return new SingleBroker(OPTIONS.scaleLimits(2), 2);
    }

    /** Sends the requests of {@code action} to the second gateway, so the first keeps its cached routes. */
    void runOnOtherGateway(Runnable action) {
        gateway = gateways.get(1);
        action.run();
        gateway = gateways.get(0);
    }

    @Override
    public long getNanos() {
        return nowNanos;
    }

    @Override
    public long getWallMillis() {
        return WALL_ORIGIN_MILLIS + wallOffsetMillis + nowNanos / MILLISECOND;
    }

    /** Moves the clock without running anything. */
    void pauseMillis(long millis) {
        nowNanos += millis * MILLISECOND;
    }

    void stepWallClock(long millis) {
        wallOffsetMillis += millis;
    }

    /** {@link #stepWallClock} moves only the broker's clock. */
    void stepStoreClock(long millis) {
        storeWallOffsetMillis += millis;
    }

    BrokerCore getCore() {
        return core;
    }

    MemoryBudget getOutputBudget() {
        return outputBudget;
    }

    Gateway getGateway() {
        return gateway;
    }

    /** Returns the store reads since the previous call. */
    List<ReadOperation> takeReads() {
        List<ReadOperation> taken = List.copyOf(reads);
        reads.clear();
        return taken;
    }

    /** Returns the most reads that one store request has had. */
    int getMaxReadsPerRequest() {
        return maxReadsPerRequest;
    }

    void setSpaceLow(boolean isSpaceLow) {
        this.isSpaceLow = isSpaceLow;
    }

    void setSpaceCritical(boolean isSpaceCritical) {
        this.isSpaceCritical = isSpaceCritical;
    }

    void setReadsFailing(boolean areReadsFailing) {
        this.areReadsFailing = areReadsFailing;
    }

    void setWritesFailing(boolean areWritesFailing) {
        this.areWritesFailing = areWritesFailing;
    }

    /** Makes the store read the next scan at once, but deliver its result only at {@link #releaseScan}. */
    void holdNextScan() {
        holdsNextScan = true;
    }

    void releaseScan() {
        storeCallbacks.add(heldScan);
    }

    /** Adds {@code member} to the view of each further heartbeat. {@code connector} creates the links to it. */
    void addPeer(Member member, PeerConnector connector) {
        peerMembers.add(member);
        peerConnector = connector;
    }

    /** Gives every shard's lease to a broker that is not a member, which fences this broker's next commits. */
    void stealShards() {
        Store connection = cluster.connect(Runnable::run);
        for (int shard = 0; shard < shardCount; shard++) {
            int slot = shard;
            connection.write(0, List.of(WriteOperation.createLeaseProbe(slot)), results -> {
                LeaseRecord lease = ((WriteResult.Fenced) results.get(0)).lease();
                var acquisition = new WriteOperation.AcquireLease(slot, 1, lease.epoch(), "other", lease.viewVersion());
                connection.write(0, List.of(acquisition), unused -> {});
            });
        }
    }

    /** Replaces the broker as a crash would. */
    void restart() {
        store.close();
        start();
    }

    void restartWithAuditListener(AuditListener listener) {
        auditListener = listener;
        restart();
    }

    /** Frees memory in a long test. No snapshot can be restored afterwards. */
    void discardRecordedOperations() {
        reads.clear();
        writes.clear();
    }

    /** Returns the writes so far, which {@link #restoreShards} replays. */
    List<WriteOperation> takeSnapshot() {
        return List.copyOf(writes);
    }

    /** Like {@link #takeSnapshot}, with the values that {@code convertValue} returns for each key and value. */
    List<WriteOperation> convertSnapshot(BinaryOperator<byte[]> convertValue) {
        return takeSnapshot().stream()
                .map(write -> write instanceof Commit commit ? convertCommit(commit, convertValue) : write)
                .toList();
    }

    private static Commit convertCommit(Commit commit, BinaryOperator<byte[]> convertValue) {
        var mutations = new Mutations.Builder();
        commit.mutations().forEach(new Mutations.Visitor() {
            @Override
            public void put(byte[] key, byte[] value, long expiresAtMillis) {
                byte[] convertedValue = convertValue.apply(key, value);
                if (convertedValue != null) mutations.put(key, convertedValue, expiresAtMillis);
            }

            @Override
            public void delete(byte[] key) {
                mutations.delete(key);
            }
        });
        return new Commit(
                commit.shard(),
                commit.owner(),
                commit.epoch(),
                commit.sequence(),
                commit.shardTimeMillis(),
                mutations.build());
    }

    /** Restarts a second later, with the shards of {@code isRestored} as of {@code snapshot} and marked. */
    void restoreShards(List<WriteOperation> snapshot, IntPredicate isRestored) {
        restoreShards(snapshot, isRestored, 0);
    }

    /** The broker starts {@code startDelayMillis} after the shards are marked. */
    void restoreShards(List<WriteOperation> snapshot, IntPredicate isRestored, long startDelayMillis) {
        pauseMillis(1_000);
        writes = Stream.concat(
                        snapshot.stream().filter(write -> isRestored.test(write.shard())),
                        writes.stream().filter(write -> !isRestored.test(write.shard())))
                .collect(Collectors.toCollection(ArrayList::new));
        var state = new InMemoryState();
        writes.forEach(state::write);
        long epoch = LeaseRecord.deriveEpochFromClock(getWallMillis());
        IntStream.range(0, shardCount)
                .filter(isRestored)
                .forEach(shard ->
                        writes.addAll(DataLossMarker.createOperations(shard, state.getLease(shard), epoch, epoch)));
        pauseMillis(startDelayMillis);
        restartWithWrites(writes);
    }

    /** Restarts on a new store that has applied only {@code storedWrites}. */
    void restartWithWrites(List<WriteOperation> storedWrites) {
        writes = new ArrayList<>(storedWrites);
        cluster = new InMemoryCluster(shardCount);
        cluster.connect(callback -> {}).write(0, writes, results -> {});
        start();
    }

    void advanceMillis(long millis) {
        long endNanos = nowNanos + millis * MILLISECOND;
        runUntil(() -> nowNanos >= endNanos, endNanos);
    }

    /** Sets who makes the further requests. */
    void setPrincipal(Principal newPrincipal) {
        principal = newPrincipal;
    }

    /** Opens a client's stream, whose frames from the broker are added to {@code frames}. */
    LinkListener<ClientFrame> openStream(List<ServerFrame> frames) {
        return gateway.acceptClient(principal, new Link<>() {
            @Override
            public void send(ServerFrame frame) {
                frames.add(frame);
            }

            @Override
            public void close() {}
        });
    }

    List<Response> submit(String request) {
        try {
            return submit(TextFormat.parse(request, Request.class));
        } catch (TextFormat.ParseException e) {
            throw new IllegalArgumentException(e);
        }
    }

    List<Response> submit(Request request) {
        List<Response> responses = new ArrayList<>();
        gateway.submit(principal, request, responses::add);
        return responses;
    }

    /** Sends a request as the gateway of another broker would. */
    ShardResponse callOwner(ShardRequest.Builder request) {
        List<ShardResponse> responses = new ArrayList<>();
        getCore()
                .getOwners()
                .get(0)
                .acceptGateway(new Link<>() {
                    @Override
                    public void send(OwnerFrame frame) {
                        responses.addAll(PeerFrames.parseResponses(frame));
                    }

                    @Override
                    public void close() {}
                })
                .onFrame(GatewayFrame.newBuilder()
                        .setRequests(PeerFrames.encodeMessage(request.build()))
                        .build());
        advanceMillis(10);
        return Iterables.getOnlyElement(responses);
    }

    Response await(List<Response> responses) {
        runUntil(() -> !responses.isEmpty(), nowNanos + 70_000 * MILLISECOND);
        assertEquals(1, responses.size());
        return responses.get(0);
    }

    Response call(String request) {
        Response response = await(submit(request));
        assertFalse(response.hasProblem(), response.toString());
        return response;
    }

    /** Returns the problem's detail. */
    String assertFails(ErrorCode expectedCode, String request) {
        Response response = await(submit(request));
        assertEquals(expectedCode, response.getProblem().getCode(), response.toString());
        return response.getProblem().getDetail();
    }

    void createQueue(String queue, String settings) {
        call("create_queue {queue: '" + queue + "' ordering_group: 'payments' settings {" + settings + "}}");
    }

    void enqueueTasks(String queue, String orderingKey, String... taskKeys) {
        for (String taskKey : taskKeys) {
            call("enqueue_task {queue: '" + queue + "' ordering_key: '" + orderingKey + "' task_key: '" + taskKey
                    + "' payload: 'payload of " + taskKey + "'}");
        }
    }

    List<LeasedTask> leaseTasks() {
        return call("lease_tasks {queues: '*' max_tasks: 1000 worker_id: 'worker-1'}")
                .getLeaseTasks()
                .getTasksList();
    }

    /** Leases the only task that is ready. */
    LeasedTask leaseTask(String expectedTaskKey) {
        List<LeasedTask> tasks = leaseTasks();
        assertEquals(
                List.of(expectedTaskKey),
                tasks.stream().map(LeasedTask::getTaskKey).toList());
        return tasks.get(0);
    }

    void completeTask(LeasedTask task) {
        call("complete_task {receipt: '" + task.getReceipt() + "'}");
    }

    void failTask(LeasedTask task, String fields) {
        call("fail_task {receipt: '" + task.getReceipt() + "' " + fields + "}");
    }

    /** Completes tasks until none is ready, and returns their task keys in the order of hand-out. */
    List<String> drainTasks() {
        List<String> taskKeys = new ArrayList<>();
        for (List<LeasedTask> tasks = leaseTasks(); !tasks.isEmpty(); tasks = leaseTasks()) {
            for (LeasedTask task : tasks) {
                assertEquals(
                        "payload of " + task.getTaskKey(), task.getPayload().toStringUtf8());
                taskKeys.add(task.getTaskKey());
                completeTask(task);
            }
        }
        return taskKeys;
    }

    TaskStatus getTask(String queue, String taskKey) {
        return call("get_task {queue: '" + queue + "' task_key: '" + taskKey + "'}")
                .getGetTask();
    }

    private void start() {
        storeCallbacks = new ArrayDeque<>();
        Store connection = cluster.connect(storeCallbacks::add);
        store = Reflection.newProxy(Store.class, (proxy, method, arguments) -> {
            if (method.getName().equals("isSpaceLow")) return isSpaceLow || isSpaceCritical;
            if (method.getName().equals("isSpaceCritical")) return isSpaceCritical;
            if (method.getName().equals("getWallMillis"))
                return WALL_ORIGIN_MILLIS + storeWallOffsetMillis + nowNanos / MILLISECOND;
            if (method.getName().equals("sendHeartbeat") && !peerMembers.isEmpty()) {
                @SuppressWarnings("unchecked")
                var callback = (Consumer<MembershipView>) arguments[1];
                arguments[1] = (Consumer<MembershipView>) view -> callback.accept(new MembershipView(
                        view.version() + peerMembers.size(),
                        Stream.concat(view.members().stream(), peerMembers.stream())
                                .toList()));
            }
            boolean isRead = method.getName().equals("read");
            if (isRead ? areReadsFailing : method.getName().equals("write") && areWritesFailing) {
                @SuppressWarnings("unchecked")
                var callback = (Consumer<List<Object>>) arguments[2];
                Object result = isRead ? ReadResult.UNAVAILABLE : WriteResult.UNKNOWN;
                storeCallbacks.add(() -> callback.accept(Collections.nCopies(((List<?>) arguments[1]).size(), result)));
                return null;
            }
            if (isRead) maxReadsPerRequest = Math.max(maxReadsPerRequest, ((List<?>) arguments[1]).size());
            if (method.getName().equals("read"))
                ((List<?>) arguments[1]).forEach(read -> reads.add((ReadOperation) read));
            if (method.getName().equals("write"))
                ((List<?>) arguments[1]).forEach(write -> writes.add((WriteOperation) write));
            if (holdsNextScan
                    && method.getName().equals("read")
                    && reads.get(reads.size() - 1) instanceof ReadOperation.Scan) {
                holdsNextScan = false;
                arguments[2] = holdResult((Consumer<?>) arguments[2]);
            }
            return method.invoke(connection, arguments);
        });
        var self = new Member("broker-0", random.nextLong(), "", "", false);
        handOffs = new ArrayDeque<>();
        core = new BrokerCore(
                self,
                BrokerLocation.UNKNOWN,
                options,
                List.of(new OwnerEnvironment(handOffs::add, this, random, store)));
        PeerConnector peers = (member, listener) -> peerConnector.connect(member, listener);
        gateways = core.createGateways(
                Collections.nCopies(gatewayCount, new GatewayThread(handOffs::add, this, peers, random, outputBudget)),
                0,
                auditListener);
        gateway = gateways.get(0);
        runUntil(() -> core.getStatus().isSettled(), nowNanos + 1_000 * MILLISECOND);
    }

    private <T> Consumer<T> holdResult(Consumer<T> callback) {
        return result -> heldScan = () -> callback.accept(result);
    }

    private void runUntil(BooleanSupplier condition, long deadlineNanos) {
        while (true) {
            long flushNanos =
                    Math.min(gateways.stream().mapToLong(Gateway::flush).min().orElseThrow(), core.flush());
            if (!handOffs.isEmpty()) {
                while (!handOffs.isEmpty()) handOffs.remove().run();
            } else if (!storeCallbacks.isEmpty()) {
                storeCallbacks.remove().run();
            } else if (condition.getAsBoolean()) {
                return;
            } else {
                assertTrue(nowNanos < deadlineNanos, "the condition did not hold in time");
                nowNanos = Math.min(flushNanos, deadlineNanos);
            }
        }
    }
}
