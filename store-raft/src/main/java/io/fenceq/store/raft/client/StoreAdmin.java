package io.fenceq.store.raft.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableMap;
import io.fenceq.store.raft.client.AdminConnection.Request;
import io.fenceq.store.raft.consensus.ChecksumReport;
import io.fenceq.store.raft.rpc.ClusterDescription;
import io.fenceq.store.raft.rpc.Lists;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.store.raft.rpc.NodeStatus;
import io.fenceq.transport.Endpoint;
import io.fenceq.transport.EventLoops;
import io.fenceq.transport.Frames;
import io.fenceq.transport.Handshake;
import io.fenceq.transport.TransportSecurity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Blocking requests for tools and tests. Each retries until its timeout, and then throws an {@link IOException} with the
 * last failure in one line.
 */
public final class StoreAdmin {
    private static final long RETRY_DELAY_MILLIS = 50;

    /** A paused node delays the search for a leader by this much. */
    private static final Duration LEADER_STATUS_TIMEOUT = Duration.ofSeconds(1);

    /** A rejected request is repeated only briefly, in case it names a node that is still starting. */
    private static final Duration REJECTION_TIMEOUT = Duration.ofSeconds(5);

    private static final String CLIENT_NAME = "admin";

    private final TransportSecurity security;
    private final List<Endpoint> expectedNodes;

    public StoreAdmin(TransportSecurity security) {
        this(security, List.of());
    }

    private StoreAdmin(TransportSecurity security, List<Endpoint> expectedNodes) {
        this.security = security;
        this.expectedNodes = expectedNodes;
    }

    /** Returns an instance whose requests to the address of one of {@code nodes} fail if another node answers there. */
    public StoreAdmin withExpectedNodes(List<Endpoint> nodes) {
        return new StoreAdmin(security, List.copyOf(nodes));
    }

    /** Creates the cluster once all of its nodes are running and empty. Does nothing if the node has a cluster. */
    public void initializeCluster(String address, Duration timeout) throws IOException, InterruptedException {
        callNode(address, Request.withoutBody(Messages.INITIALIZE_CLUSTER, body -> true), timeout);
    }

    public NodeStatus getStatus(String address, Duration timeout) throws IOException, InterruptedException {
        return callNode(address, Request.withoutBody(Messages.GET_STATUS, NodeStatus::decode), timeout);
    }

    /**
     * Adds and removes replicas in every group, through the current replica at {@code address}. An added node must be
     * running, with a current replica in its options.
     */
    public void changeReplicas(String address, Set<String> addedNames, Set<String> removedNames, Duration timeout)
            throws IOException, InterruptedException {
        Consumer<ByteBuf> encoder = body -> Lists.writeStrings(Lists.writeStrings(body, addedNames), removedNames);
        callNode(address, new Request<>(Messages.CHANGE_REPLICAS, encoder, body -> true, timeout), timeout);
    }

    /** Lets the node's groups continue after the loss of a majority. Requires its recovery lock. */
    public void acceptDataLoss(String address, Duration timeout) throws IOException, InterruptedException {
        callNode(address, new Request<>(Messages.ACCEPT_DATA_LOSS, body -> {}, body -> true, timeout), timeout);
    }

    public ClusterDescription describeCluster(String address, Duration timeout)
            throws IOException, InterruptedException {
        return callNode(address, Request.withoutBody(Messages.DESCRIBE_CLUSTER, ClusterDescription::decode), timeout);
    }

    public boolean isRecoveryLocked(String address, Duration timeout) throws IOException, InterruptedException {
        return callNode(address, Request.withoutBody(Messages.GET_RECOVERY_LOCK, ByteBuf::readBoolean), timeout);
    }

    /** While it is locked, a node serves reads and writes only to {@link RaftStoreClient#connectForRecovery}. */
    public void setRecoveryLock(String address, boolean isLocked, Duration timeout)
            throws IOException, InterruptedException {
        callNode(
                address,
                new Request<>(Messages.SET_RECOVERY_LOCK, body -> body.writeBoolean(isLocked), body -> true, timeout),
                timeout);
    }

    /** Returns the name of the first node among {@code addresses} to report that it leads {@code group}. */
    public String findLeaderName(List<String> addresses, int group, Duration timeout)
            throws IOException, InterruptedException {
        Request<NodeStatus> request =
                new Request<>(Messages.GET_STATUS, body -> {}, NodeStatus::decode, LEADER_STATUS_TIMEOUT);
        return retryUntilTimeout(
                timeout,
                loop -> getFirstResult(
                        addresses,
                        address -> AdminConnection.sendSingleRequest(
                                        loop, security, getEndpoint(address), CLIENT_NAME, request)
                                .thenCompose(status -> requireLeader(status, group))));
    }

    /** Makes the leader of {@code group}, among {@code addresses}, compare the replicas' whole state at one log index. */
    public ChecksumReport compareChecksums(List<String> addresses, int group, Duration timeout)
            throws IOException, InterruptedException {
        return compareChecksums(addresses, Handshake.UNKNOWN_CLUSTER_ID, group, timeout);
    }

    /** Ignores those of {@code addresses} whose nodes are not of {@code clusterId}. */
    public ChecksumReport compareChecksums(List<String> addresses, long clusterId, int group, Duration timeout)
            throws IOException, InterruptedException {
        Request<ChecksumReport> request = new Request<>(
                Messages.COMPARE_CHECKSUMS, body -> body.writeInt(group), StoreAdmin::decodeChecksums, timeout);
        Map<String, AdminConnection> connectionsByAddress = new HashMap<>();
        return retryUntilTimeout(
                timeout,
                loop -> getFirstResult(
                        addresses,
                        address -> connectionsByAddress
                                .computeIfAbsent(
                                        address,
                                        key -> new AdminConnection(
                                                loop, security, getEndpoint(key), clusterId, CLIENT_NAME))
                                .sendRequest(request)));
    }

    private static CompletableFuture<String> requireLeader(NodeStatus status, int group) {
        return group < status.groups().size() && status.groups().get(group).isLeader()
                ? CompletableFuture.completedFuture(status.nodeName())
                : CompletableFuture.failedFuture(
                        new IOException("store node " + status.nodeName() + " does not lead group " + group));
    }

    private static ChecksumReport decodeChecksums(ByteBuf body) {
        return new ChecksumReport(
                body.readLong(),
                ImmutableMap.copyOf(Lists.readList(body, () -> Map.entry(Frames.readString(body), body.readLong()))));
    }

    /** Fails only when every call has failed. */
    @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
    static <N, T> CompletableFuture<T> getFirstResult(List<N> nodes, Function<N, CompletableFuture<T>> call) {
        CompletableFuture<T> firstResult = new CompletableFuture<>();
        AtomicInteger failureCount = new AtomicInteger();
        for (N node : nodes) {
            call.apply(node).whenComplete((result, failure) -> {
                if (failure == null) {
                    firstResult.complete(result);
                } else if (failureCount.incrementAndGet() == nodes.size()) {
                    firstResult.completeExceptionally(failure);
                }
            });
        }
        return firstResult;
    }

    private Endpoint getEndpoint(String address) {
        return expectedNodes.stream()
                .filter(node -> node.address().equals(address))
                .findFirst()
                .orElse(Endpoint.ofAnyNode(address));
    }

    private <T> T callNode(String address, Request<T> request, Duration timeout)
            throws IOException, InterruptedException {
        return retryUntilTimeout(
                timeout,
                loop -> AdminConnection.sendSingleRequest(loop, security, getEndpoint(address), CLIENT_NAME, request));
    }

    private static <T> T retryUntilTimeout(Duration timeout, Function<EventLoop, CompletableFuture<T>> attempt)
            throws IOException, InterruptedException {
        EventLoop loop = EventLoops.createEventLoop("fenceq-store-admin");
        try {
            return retryCall(timeout, () -> attempt.apply(loop));
        } finally {
            EventLoops.stopEventLoop(loop);
        }
    }

    static <T> T retryCall(Duration timeout, Supplier<CompletableFuture<T>> attempt)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        long rejectionDeadlineNanos = System.nanoTime() + REJECTION_TIMEOUT.toNanos();
        String lastFailure = "the store did not answer";
        do {
            try {
                return attempt.get().get(deadlineNanos - System.nanoTime(), NANOSECONDS);
            } catch (ExecutionException e) {
                lastFailure = Throwables.getRootCause(e).getMessage();
                if (e.getCause() instanceof ClusterDiscovery.InvalidSeedsException cause) throw cause;
                if (Throwables.getRootCause(e) instanceof AdminConnection.RejectionException
                        && System.nanoTime() - rejectionDeadlineNanos > 0) throw new IOException(lastFailure, e);
                Thread.sleep(RETRY_DELAY_MILLIS);
            } catch (TimeoutException e) {
                break;
            }
        } while (System.nanoTime() - deadlineNanos < 0);
        throw new IOException(lastFailure + " (timeout " + timeout.toMillis() + " ms)");
    }
}
