package io.fenceq.store.raft.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.store.raft.rpc.NodeStatus;
import io.fenceq.store.raft.rpc.NodeStatus.GroupStatus;
import io.fenceq.transport.EventLoops;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/**
 * Blocking requests for tools and tests. Each retries until its timeout, and then throws an {@link IOException} with the
 * last failure in one line.
 */
public final class StoreAdmin {
    private static final long RETRY_DELAY_MILLIS = 50;

    /** The nodes are asked again if none has reported leadership by then. */
    private static final long STATUS_WAIT_MILLIS = 500;

    private static final String CLIENT_NAME = "admin";

    private StoreAdmin() {}

    /** Creates the cluster once all of its nodes are running and empty. Does nothing if the node has a cluster. */
    public static void initializeCluster(String address, Duration timeout) throws IOException, InterruptedException {
        retryUntilTimeout(timeout, loop -> sendRequest(loop, address, Messages.INITIALIZE_CLUSTER, body -> true));
    }

    public static NodeStatus getStatus(String address, Duration timeout) throws IOException, InterruptedException {
        return retryUntilTimeout(timeout, loop -> sendRequest(loop, address, Messages.GET_STATUS, NodeStatus::decode));
    }

    /** Returns the name of the first node among {@code addresses} to report that it leads {@code group}. */
    public static String findLeaderName(List<String> addresses, int group, Duration timeout)
            throws IOException, InterruptedException {
        return retryUntilTimeout(timeout, loop -> requestLeaderName(loop, addresses, group));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A node that fails to answer is not the leader.
    private static CompletableFuture<String> requestLeaderName(EventLoop loop, List<String> addresses, int group) {
        CompletableFuture<String> leaderName = new CompletableFuture<>();
        for (String address : addresses) {
            sendRequest(loop, address, Messages.GET_STATUS, NodeStatus::decode).thenAccept(status -> {
                GroupStatus groupStatus = status.groups().get(group);
                if (groupStatus.isLeader()) leaderName.complete(status.nodeName());
            });
        }
        loop.schedule(
                () -> leaderName.completeExceptionally(
                        new IOException("no store node of " + addresses + " leads group " + group)),
                STATUS_WAIT_MILLIS,
                MILLISECONDS);
        return leaderName;
    }

    private static <T> CompletableFuture<T> sendRequest(
            EventLoop loop, String address, byte type, Function<ByteBuf, T> decoder) {
        return SingleCall.sendRequest(loop, address, CLIENT_NAME, type, decoder);
    }

    private static <T> T retryUntilTimeout(Duration timeout, Function<EventLoop, CompletableFuture<T>> attempt)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        String lastFailure = "the store did not answer";
        EventLoop loop = EventLoops.createEventLoop("fenceq-store-admin");
        try {
            do {
                try {
                    return attempt.apply(loop).get(deadlineNanos - System.nanoTime(), NANOSECONDS);
                } catch (ExecutionException e) {
                    lastFailure =
                            e.getCause() == null ? e.toString() : e.getCause().getMessage();
                    Thread.sleep(RETRY_DELAY_MILLIS);
                } catch (TimeoutException e) {
                    break;
                }
            } while (System.nanoTime() - deadlineNanos < 0);
            throw new IOException(lastFailure + " (timeout " + timeout.toMillis() + " ms)");
        } finally {
            EventLoops.stopEventLoop(loop);
        }
    }
}
