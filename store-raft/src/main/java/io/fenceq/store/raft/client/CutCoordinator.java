package io.fenceq.store.raft.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.raft.consensus.common.Positions;
import io.fenceq.store.raft.rpc.GroupLeader;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.transport.TransportSecurity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Takes the cuts of one reader on a store node, so that the leaders pause for a round trip among themselves and not for one to
 * the reader. Runs on one event loop. See journal/continuous-backup.md.
 */
public final class CutCoordinator {
    /** The first round trips include the handshakes. */
    private static final int MIN_PROBE_COUNT = 4;

    private static final int MAX_LEADER_COUNT = 4_096;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

    private final EventLoop eventLoop;
    private final TransportSecurity security;
    private final String nodeName;
    private List<GroupLeader> leaders = List.of();
    private List<AdminConnection> connections = List.of();
    private long probeCount;
    private CutTimeout timeout = new CutTimeout();
    private boolean isBusy;

    public CutCoordinator(EventLoop eventLoop, TransportSecurity security, String nodeName) {
        this.eventLoop = eventLoop;
        this.security = security;
        this.nodeName = nodeName;
    }

    public CompletableFuture<CutResult> takeCut(List<GroupLeader> currentLeaders) {
        checkArgument(
                !currentLeaders.isEmpty() && currentLeaders.size() <= MAX_LEADER_COUNT,
                "a cut needs 1 to %s leaders, but has %s",
                MAX_LEADER_COUNT,
                currentLeaders.size());
        if (isBusy) return CompletableFuture.completedFuture(CutResult.LATE);
        if (!currentLeaders.equals(leaders)) setLeaders(currentLeaders);
        isBusy = true;
        return probeLeaders()
                .thenCompose(arePunctual ->
                        arePunctual ? pauseLeaders() : CompletableFuture.completedFuture(List.<Position>of()))
                .handle((positions, failure) -> {
                    isBusy = false;
                    if (failure != null) return CutResult.UNREACHABLE;
                    if (positions.isEmpty() || positions.contains(Positions.ZERO)) {
                        timeout.recordFailure();
                        return CutResult.LATE;
                    }
                    timeout.recordCut();
                    return new CutResult(positions, true);
                });
    }

    public void close() {
        setLeaders(List.of());
    }

    private void setLeaders(List<GroupLeader> newLeaders) {
        List<AdminConnection> oldConnections = connections;
        connections = newLeaders.stream()
                .map(leader ->
                        new AdminConnection(eventLoop, security, leader.endpoint(), leader.clusterId(), nodeName))
                .toList();
        leaders = newLeaders;
        probeCount = 0;
        timeout = new CutTimeout();
        oldConnections.forEach(AdminConnection::close);
    }

    /** Pauses nothing, and yields whether all leaders have answered within the timeout of a pause. */
    private CompletableFuture<Boolean> probeLeaders() {
        long startNanos = System.nanoTime();
        return callLeaders(Messages.FINISH_CUT, index -> 0, body -> true).thenCompose(unused -> {
            long roundTripMillis = NANOSECONDS.toMillis(System.nanoTime() - startNanos);
            timeout.recordRoundTrip(roundTripMillis);
            return ++probeCount < MIN_PROBE_COUNT
                    ? probeLeaders()
                    : CompletableFuture.completedFuture(roundTripMillis < timeout.getMillis());
        });
    }

    private CompletableFuture<List<Position>> pauseLeaders() {
        return callLeaders(Messages.START_CUT, index -> timeout.getMillis(), ByteBuf::readLong)
                .thenCompose(pauseIds -> callLeaders(
                        Messages.FINISH_CUT, pauseIds::get, body -> Positions.of(body.readLong(), body.readLong())));
    }

    /** {@code getArgument} maps a leader's index to the value that follows the group index in its request. */
    private <T> CompletableFuture<List<T>> callLeaders(
            byte type, IntToLongFunction getArgument, Function<ByteBuf, T> decoder) {
        List<CompletableFuture<T>> results = IntStream.range(0, leaders.size())
                .mapToObj(index -> {
                    int group = leaders.get(index).group();
                    long argument = getArgument.applyAsLong(index);
                    return connections
                            .get(index)
                            .sendRequest(new AdminConnection.Request<>(
                                    type, body -> body.writeInt(group).writeLong(argument), decoder, REQUEST_TIMEOUT));
                })
                .toList();
        return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                .thenApply(
                        unused -> results.stream().map(CompletableFuture::join).toList());
    }
}
