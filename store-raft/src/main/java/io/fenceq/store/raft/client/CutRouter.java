package io.fenceq.store.raft.client;

import io.fenceq.store.raft.rpc.GroupLeader;
import io.fenceq.store.raft.rpc.Lists;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.transport.TransportSecurity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds a {@link CutCoordinator} that reaches every leader, for one reader. It tries the first leader, then each store node, and then
 * the reader itself. Runs on the reader's event loop.
 */
final class CutRouter {
    /** Exceeds the time after which a coordinator gives up. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);

    /** Another coordinator can be farther from the leaders, which prolongs their pauses. So the first leader is tried again. */
    private static final int CUTS_PER_RETRY_OF_FIRST_LEADER = 30;

    private final EventLoop eventLoop;
    private final TransportSecurity security;
    private final String clientName;
    private final CutCoordinator localCoordinator;
    private List<GroupLeader> leaders = List.of();

    /** Whether the first leader has failed to reach one of the {@link #leaders}. */
    private boolean needsOtherCoordinator;

    /** An index of the store's nodes, or their count for this process. */
    private int otherIndex;

    private @Nullable AdminConnection otherConnection;
    private int otherCutCount;

    CutRouter(EventLoop eventLoop, TransportSecurity security, String clientName) {
        this.eventLoop = eventLoop;
        this.security = security;
        this.clientName = clientName;
        localCoordinator = new CutCoordinator(eventLoop, security, clientName);
    }

    /**
     * Makes one attempt, which never fails.
     *
     * @param firstSet the client of the first leader's replica set
     * @param nodes every node of the store, each with any group of its set
     */
    CompletableFuture<CutResult> takeCut(
            RaftStoreClient firstSet, List<GroupLeader> currentLeaders, List<GroupLeader> nodes) {
        if (!currentLeaders.equals(leaders) || otherCutCount >= CUTS_PER_RETRY_OF_FIRST_LEADER) {
            leaders = currentLeaders;
            needsOtherCoordinator = false;
            otherCutCount = 0;
            close();
        }
        return sendRequest(firstSet, nodes).handle((result, failure) -> {
            if (failure == null && result.hasReachedLeaders()) {
                if (needsOtherCoordinator && !result.positions().isEmpty()) otherCutCount++;
                return result;
            }
            if (needsOtherCoordinator) otherIndex = (otherIndex + 1) % (nodes.size() + 1);
            needsOtherCoordinator = true;
            close();
            return CutResult.UNREACHABLE;
        });
    }

    /** Closes the connections to other coordinators. A later attempt opens them again. */
    void close() {
        if (otherConnection != null) otherConnection.close();
        otherConnection = null;
        localCoordinator.close();
    }

    private CompletableFuture<CutResult> sendRequest(RaftStoreClient firstSet, List<GroupLeader> nodes) {
        List<GroupLeader> requestedLeaders = leaders;
        Consumer<ByteBuf> encoder = body -> Lists.writeList(body, requestedLeaders, leader -> leader.encode(body));
        if (!needsOtherCoordinator)
            return firstSet.sendRequest(Messages.TAKE_CUT, leaders.get(0).group(), encoder, CutResult::decode);
        if (otherIndex >= nodes.size()) return localCoordinator.takeCut(leaders);
        GroupLeader node = nodes.get(otherIndex);
        if (otherConnection == null)
            otherConnection = new AdminConnection(eventLoop, security, node.endpoint(), node.clusterId(), clientName);
        return otherConnection.sendRequest(new AdminConnection.Request<>(
                Messages.TAKE_CUT,
                body -> encoder.accept(body.writeInt(node.group())),
                CutResult::decode,
                REQUEST_TIMEOUT));
    }
}
