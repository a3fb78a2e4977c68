package io.fenceq.store.raft.client;

import static io.fenceq.store.testing.BlockingStore.retryUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.util.concurrent.Uninterruptibles;
import io.fenceq.store.Member;
import io.fenceq.store.MembershipView;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.ReplicaStatus;
import io.fenceq.store.Store;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.WriteTimeouts;
import io.fenceq.store.memory.InMemoryState;
import io.fenceq.store.raft.ClientFilterProxy;
import io.fenceq.store.raft.rpc.SpaceLevel;
import io.fenceq.store.testing.BlockingStore;
import io.fenceq.transport.Connection;
import io.fenceq.transport.Endpoint;
import io.fenceq.transport.EventLoops;
import io.fenceq.transport.Handshake;
import io.fenceq.transport.LoopbackPorts;
import io.fenceq.transport.TransportSecurity;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The client against real servers with scripted leadership. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RaftStoreClientTest {
    private static final long OWNER = 5;
    private static final int LARGE_VALUE_BYTES = 1_000_000;
    private static final List<WriteResult> UNKNOWN = List.of(WriteResult.UNKNOWN);

    private final InMemoryState state = new InMemoryState();
    private final List<Endpoint> replicas = new CopyOnWriteArrayList<>();
    private final List<ScriptedNode> nodes = new ArrayList<>();
    private final EventLoop eventLoop = EventLoops.createEventLoop("client");

    @AfterEach
    void stopNodes() {
        EventLoops.stopEventLoop(eventLoop);
        nodes.forEach(ScriptedNode::close);
    }

    @Test
    void resendsPendingWritesInOrderToTheSuccessorOfAPausedLeader() throws Exception {
        BlockingStore store = startCluster(WriteTimeouts.NONE);
        store.write(createAcquisition(0));
        nodes.get(0).pause();
        List<CompletableFuture<List<WriteResult>>> results = IntStream.rangeClosed(1, 20)
                .mapToObj(sequence -> startWrite(store, createCommit(sequence, Mutations.EMPTY)))
                .toList();
        nodes.get(1).setLeaderTerm(2);
        for (int index = 0; index < results.size(); index++) {
            assertEquals(
                    List.of(new WriteResult.Committed(index + 1)),
                    results.get(index).get());
        }
    }

    @Test
    void keepsEveryMemberInEveryViewAcrossAFailover() throws Exception {
        List<BlockingStore> stores = List.of(startCluster(WriteTimeouts.NONE), connect(), connect());
        List<MembershipView> views = new CopyOnWriteArrayList<>();
        Runnable sendHeartbeats = () -> {
            for (int index = 0; index < stores.size(); index++) {
                Member member = new Member("broker-" + index, 1, "127.0.0.1:1", "127.0.0.1:2", false);
                stores.get(index).callOnStoreThread(store -> {
                    store.sendHeartbeat(member, views::add);
                    return true;
                });
            }
        };
        MembershipView before = retryUntil(
                () -> {
                    sendHeartbeats.run();
                    return views.isEmpty() ? null : views.get(views.size() - 1);
                },
                view -> view != null && view.members().size() == 3);
        stores.forEach(store -> store.setViewListener(views::add));

        nodes.get(0).close();
        nodes.get(2).setLeaderTerm(2);
        retryUntil(
                () -> {
                    sendHeartbeats.run();
                    return views.get(views.size() - 1);
                },
                view -> view.version() > before.version());
        for (MembershipView view : views) {
            if (view.version() >= before.version()) assertEquals(before.members(), view.members());
        }
    }

    @Test
    void endsEveryRequestWithoutALeaderAndBoundsThePendingOnes() throws Exception {
        BlockingStore store = startCluster(WriteTimeouts.NONE);
        nodes.get(0).close();
        CompletableFuture<List<WriteResult>> oldest = new CompletableFuture<>();
        CompletableFuture<Boolean> didExcessEndFirst = new CompletableFuture<>();
        List<WriteOperation> operations = List.of(createAcquisition(0));
        store.callOnStoreThread(client -> {
            client.write(0, operations, oldest::complete);
            for (int count = 1; count < RaftStoreClient.MAX_PENDING_REQUESTS; count++) {
                client.write(0, operations, results -> {});
            }
            client.write(0, operations, results -> didExcessEndFirst.complete(!oldest.isDone()));
            return true;
        });
        assertTrue(didExcessEndFirst.get());
        assertEquals(UNKNOWN, oldest.get());
        assertEquals(List.of(ReadResult.UNAVAILABLE), store.readOnce(List.of(createGet())));
    }

    @Test
    void sendsNothingToALeaderOfAnotherClusterOrOfNone() throws Exception {
        startNodes(WriteTimeouts.NONE);
        nodes.get(1).clusterId = 2;
        nodes.get(1).setLeaderTerm(8);
        nodes.get(2).clusterId = Handshake.UNKNOWN_CLUSTER_ID;
        nodes.get(2).setLeaderTerm(9);
        assertEquals(UNKNOWN, startWrite(connect(), createAcquisition(0)).get());
        assertEquals(0, countAcquiredShards());
    }

    @Test
    void doesNotTakeAReplicaForTheOneWhoseAddressItHas() throws Exception {
        startNodes(WriteTimeouts.NONE);
        nodes.get(0).setLeaderTerm(1);
        replicas.set(1, new Endpoint("node-1", replicas.get(2).address()));
        BlockingStore store = connect();

        var expectedRoles = Map.of(
                "node-0", ReplicaStatus.Role.LEADER,
                "node-1", ReplicaStatus.Role.UNREACHABLE,
                "node-2", ReplicaStatus.Role.FOLLOWER);
        retryUntil(() -> getRolesByName(store), expectedRoles::equals);
        // The client keeps trying, because the address can lead to the expected node at any time.
        retryUntil(nodes.get(2).clientConnectionCount::get, count -> count > 3);
        assertEquals(expectedRoles, getRolesByName(store));
    }

    @Test
    void findsMovedReplicasThroughASeedThatNoReplicaLists() throws Exception {
        startNodes(WriteTimeouts.NONE);
        Endpoint seed = replicas.remove(2);
        Endpoint movedLeader = replicas.remove(1);
        nodes.get(0).setLeaderTerm(1);
        BlockingStore store = connect(seed.address());
        assertInstanceOf(WriteResult.Acquired.class, store.write(createAcquisition(0)));

        nodes.get(0).close();
        replicas.set(0, movedLeader);
        nodes.get(1).setLeaderTerm(2);

        retryUntil(() -> getRolesByName(store), Map.of("node-1", ReplicaStatus.Role.LEADER)::equals);
        assertInstanceOf(WriteResult.Acquired.class, store.write(createAcquisition(1)));
    }

    @Test
    void forgetsARemovedReplicaThatStillListsItself() throws Exception {
        BlockingStore store = startCluster(WriteTimeouts.NONE);
        retryUntil(() -> getRolesByName(store), roles -> roles.get("node-2") == ReplicaStatus.Role.FOLLOWER);

        nodes.get(2).replicas = List.copyOf(replicas);
        replicas.remove(2);

        retryUntil(() -> getRolesByName(store), roles -> !roles.containsKey("node-2"));
    }

    @Test
    void commandRefusesAnotherNodeAtTheAddressOfAReplica() throws Exception {
        startNodes(WriteTimeouts.NONE);
        String address = replicas.get(1).address();
        var admin = new StoreAdmin(TransportSecurity.PLAINTEXT);
        assertEquals(
                "node-1",
                admin.withExpectedNodes(replicas)
                        .getStatus(address, Duration.ofSeconds(30))
                        .nodeName());

        var failure = assertThrows(
                IOException.class,
                () -> admin.withExpectedNodes(List.of(new Endpoint("node-0", address)))
                        .getStatus(address, Duration.ofSeconds(2)));
        assertTrue(failure.getMessage().contains("belongs to node node-1, not node-0"), failure.getMessage());
    }

    @Test
    void retriesWithBackoffWhileTheLeaderIsOverloaded() throws Exception {
        BlockingStore store = startCluster(WriteTimeouts.NONE);
        store.write(createAcquisition(0));
        nodes.get(0).isOverloaded = true;
        assertEquals(UNKNOWN, startWrite(store, createAcquisition(1)).get());
        int attemptCount = nodes.get(0).overloadedProposalCount.get();
        assertTrue(attemptCount >= 2 && attemptCount <= 10, "attemptCount=" + attemptCount);
    }

    @Test
    void waitsForInitialization() throws Exception {
        startNodes(WriteTimeouts.NONE);
        nodes.get(0).clusterId = Handshake.UNKNOWN_CLUSTER_ID;
        CompletableFuture<Store> connected = RaftStoreClient.connect(
                eventLoop, TransportSecurity.PLAINTEXT, List.of(replicas.get(0).address()), "test");
        Thread.sleep(3 * NodeConnection.RECONNECT_DELAY_MILLIS);
        assertFalse(connected.isDone());
        nodes.get(0).clusterId = 1;
        assertEquals(1, connected.get().getLayout().clusterId());
    }

    @Test
    void rejectsInvalidWritesWithoutHarmingOtherRequests() throws Exception {
        BlockingStore store = startCluster(WriteTimeouts.NONE);
        store.write(createAcquisition(0));
        var malformed = startWrite(store, createCommit(1, new Mutations(new byte[] {9, 9})));
        var unknownShard = startWrite(store, createAcquisition(ScriptedNode.SHARD_COUNT));
        var valid = startWrite(store, createCommit(1, Mutations.EMPTY));
        assertEquals(UNKNOWN, malformed.get());
        assertEquals(UNKNOWN, unknownShard.get());
        assertEquals(List.of(new WriteResult.Committed(1)), valid.get());
    }

    @Test
    void reportsLowSpaceOfTheLeader() throws Exception {
        BlockingStore store = startCluster(WriteTimeouts.NONE);
        for (SpaceLevel level : List.of(SpaceLevel.LOW, SpaceLevel.CRITICAL, SpaceLevel.SUFFICIENT)) {
            nodes.get(0).spaceLevel = level;
            retryUntil(
                    () -> store.callOnStoreThread(client -> List.of(client.isSpaceLow(0), client.isSpaceCritical(0))),
                    List.of(level.isLow(), level == SpaceLevel.CRITICAL)::equals);
        }
    }

    @Test
    void reportsWhileTheWriterOfTheLeaderIsBehind() throws Exception {
        BlockingStore store = startCluster(WriteTimeouts.NONE);
        for (Boolean isBehind : List.of(true, false)) {
            nodes.get(0).isWriterBehind = isBehind;
            retryUntil(() -> store.callOnStoreThread(client -> client.isWriterBehind(0)), isBehind::equals);
        }
    }

    @Test
    void servesWritesWhileASlowReadIsBlocked() throws Exception {
        BlockingStore store = startCluster(WriteTimeouts.NONE);
        CompletableFuture<Void> blocked = new CompletableFuture<>();
        CompletableFuture<Void> released = new CompletableFuture<>();
        ScriptedNode leader = nodes.get(0);
        leader.beforeRead = () -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
            leader.beforeRead = () -> {
                blocked.complete(null);
                released.join();
            };
        };
        store.callOnStoreThread(client -> {
            client.read(0, List.of(createGet(), createGet()), results -> {});
            return true;
        });
        try {
            blocked.get();
            assertInstanceOf(WriteResult.Acquired.class, store.write(createAcquisition(0)));
        } finally {
            released.complete(null);
        }
    }

    @Test
    void keepsTheConnectionWhenResultsExceedItsOutboundLimit() throws Exception {
        BlockingStore store = startCluster(WriteTimeouts.NONE);
        store.write(createAcquisition(0));
        int valueBytes = 8 << 20;
        Mutations.Builder mutations = new Mutations.Builder();
        mutations.put(new byte[] {1}, new byte[valueBytes], Mutations.NEVER_EXPIRES);
        store.write(createCommit(1, mutations.build()));
        int readCount = Connection.MAX_OUTBOUND_BYTES / valueBytes + 4;
        CountDownLatch startedReads = new CountDownLatch(readCount);
        nodes.get(0).beforeRead = startedReads::countDown;

        // The client reads nothing from its socket until the server has produced every result.
        CompletableFuture<List<ReadResult>> firstResults = new CompletableFuture<>();
        store.callOnStoreThread(client -> {
            for (int index = 0; index < readCount; index++)
                client.read(0, List.of(createGet()), firstResults::complete);
            EventLoops.runAfterIteration(eventLoop, () -> Uninterruptibles.awaitUninterruptibly(startedReads));
            return true;
        });
        firstResults.get();
        store.read(createGet());
        assertEquals(1, nodes.get(0).clientConnectionCount.get());
    }

    @Test
    void injectsLostRepliesDroppedWritesAndWritesAppliedAfterTheSenderHasClosed() throws Exception {
        long timeoutMillis = 300;
        BlockingStore store = startCluster(new WriteTimeouts(1, timeoutMillis));
        assertInstanceOf(ReadResult.Values.class, store.read(createGet()));
        List<Long> applyNanos = new CopyOnWriteArrayList<>();
        nodes.get(0).beforeApply = () -> applyNanos.add(System.nanoTime());

        long startNanos = System.nanoTime();
        var results = IntStream.range(0, 900)
                .mapToObj(shard -> startWrite(store, createAcquisition(shard)))
                .toList();
        assertEquals(UNKNOWN, results.get(0).get());
        assertTrue(System.nanoTime() - startNanos >= TimeUnit.MILLISECONDS.toNanos(timeoutMillis));
        for (var result : results) assertEquals(UNKNOWN, result.get());
        store.close();
        long closeNanos = System.nanoTime();

        // The expected counts are 300 of each kind; the bounds are 7 standard deviations wide.
        retryUntil(this::countAcquiredShards, count -> count > 500);
        Thread.sleep(WriteTimeouts.MAX_LATENESS_MILLIS);
        assertTrue(countAcquiredShards() < 700);
        assertTrue(applyNanos.stream().filter(nanos -> nanos - closeNanos < 0).count() > 200);
        assertTrue(applyNanos.stream().anyMatch(nanos -> nanos - closeNanos > 0));
    }

    @Test
    void awaitsAResultWhoseTransferOutlastsTheTimeout() throws Exception {
        try (var proxy = startLeaderBehindProxy()) {
            BlockingStore store = connect();
            store.write(createAcquisition(0));
            store.write(createLargeCommit());
            proxy.setBytesPerSecond(LARGE_VALUE_BYTES / 4);

            var result = assertInstanceOf(ReadResult.Values.class, store.read(createGet()));
            assertEquals(LARGE_VALUE_BYTES, result.values().get(0).length);
        }
    }

    private ClientFilterProxy startLeaderBehindProxy() throws IOException {
        nodes.add(new ScriptedNode(state, replicas, WriteTimeouts.NONE));
        String proxyAddress = LoopbackPorts.reserveAddress();
        var proxy = new ClientFilterProxy(
                proxyAddress,
                replicas.set(0, new Endpoint("node-0", proxyAddress)).address());
        nodes.get(0).setLeaderTerm(1);
        return proxy;
    }

    private static WriteOperation createLargeCommit() {
        var mutations = new Mutations.Builder();
        mutations.put(new byte[] {1}, new byte[LARGE_VALUE_BYTES], Mutations.NEVER_EXPIRES);
        return createCommit(1, mutations.build());
    }

    private void startNodes(WriteTimeouts timeouts) throws IOException {
        for (int index = 0; index < 3; index++) nodes.add(new ScriptedNode(state, replicas, timeouts));
    }

    private BlockingStore startCluster(WriteTimeouts timeouts) throws Exception {
        startNodes(timeouts);
        nodes.get(0).setLeaderTerm(1);
        return connect();
    }

    private static Map<String, ReplicaStatus.Role> getRolesByName(BlockingStore store) {
        return store.callOnStoreThread(Store::getReplicaStatuses).stream()
                .collect(Collectors.toMap(ReplicaStatus::name, ReplicaStatus::role));
    }

    private BlockingStore connect() throws Exception {
        return connect(replicas.get(0).address());
    }

    private BlockingStore connect(String seedAddress) throws Exception {
        return new BlockingStore(
                RaftStoreClient.connect(eventLoop, TransportSecurity.PLAINTEXT, List.of(seedAddress), "test")
                        .get(),
                eventLoop);
    }

    private long countAcquiredShards() {
        synchronized (state) {
            return IntStream.range(0, ScriptedNode.SHARD_COUNT)
                    .filter(shard -> state.getLease(shard).owner() == OWNER)
                    .count();
        }
    }

    private static CompletableFuture<List<WriteResult>> startWrite(BlockingStore store, WriteOperation operation) {
        CompletableFuture<List<WriteResult>> results = new CompletableFuture<>();
        store.callOnStoreThread(client -> {
            client.write(0, List.of(operation), results::complete);
            return true;
        });
        return results;
    }

    private static WriteOperation createAcquisition(int shard) {
        return new WriteOperation.AcquireLease(shard, OWNER, 0, "broker", 1);
    }

    private static WriteOperation createCommit(long sequence, Mutations mutations) {
        return new WriteOperation.Commit(0, OWNER, 1, sequence, 0, mutations);
    }

    private static ReadOperation createGet() {
        return new ReadOperation.Get(0, 1, 0, List.of(new byte[] {1}));
    }
}
