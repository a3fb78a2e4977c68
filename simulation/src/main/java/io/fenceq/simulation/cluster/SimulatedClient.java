package io.fenceq.simulation.cluster;

import static io.fenceq.simulation.runtime.Scheduler.MILLI;

import com.google.common.net.HostAndPort;
import io.fenceq.client.FenceqException;
import io.fenceq.client.connection.ClientEnvironment;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.simulation.runtime.Node;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One run of one client process, as the SDK sees it. */
public final class SimulatedClient implements ClientEnvironment {
    private final SimulatedCluster cluster;
    private final Node node;
    private final RandomGenerator random;

    public SimulatedClient(SimulatedCluster cluster, String name) {
        this.cluster = cluster;
        this.node = new Node(cluster.getScheduler(), name);
        this.random = cluster.getScheduler().getRandom().split();
    }

    public Node getNode() {
        return node;
    }

    /** Passes on the result in an event of its own, where a violation is not swallowed by the future. */
    public <T> void awaitResult(
            CompletableFuture<T> future, BiConsumer<@Nullable T, @Nullable FenceqException> callback) {
        var unused = future.whenComplete(
                (result, failure) -> execute(() -> callback.accept(result, (FenceqException) failure)));
    }

    @Override
    public long getTimeNanos() {
        return node.getMonotonicNanos();
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public void execute(Runnable action) {
        node.schedule(0, action);
    }

    @Override
    public void schedule(long delayMillis, Runnable action) {
        node.schedule(delayMillis * MILLI, action);
    }

    @Override
    public Link<ClientFrame> connect(String address, LinkListener<ServerFrame> listener) {
        String brokerName = HostAndPort.fromString(address).getHost();
        return cluster.getNetwork()
                .connect(node, brokerName, () -> cluster.getBroker(brokerName).getClientServer(), listener);
    }
}
