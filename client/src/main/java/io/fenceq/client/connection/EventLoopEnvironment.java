package io.fenceq.client.connection;

import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.ServerFrame;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Runs a producer, or workers, on the Netty event loop that also serves their connections. */
final class EventLoopEnvironment implements ClientEnvironment {
    private final EventLoop eventLoop;
    private final Executor resolverExecutor;
    private final RandomGenerator random;
    private final ChannelSecurity security;
    private final boolean sharesConnections;

    /** The connections that take further streams. */
    private final Map<String, BrokerChannel> channelsByAddress = new HashMap<>();

    private List<Runnable> tickActions = new ArrayList<>();

    EventLoopEnvironment(
            EventLoop eventLoop,
            Executor resolverExecutor,
            RandomGenerator random,
            ChannelSecurity security,
            boolean sharesConnections) {
        this.security = security;
        this.sharesConnections = sharesConnections;
        this.eventLoop = eventLoop;
        this.resolverExecutor = resolverExecutor;
        this.random = random;
    }

    @Override
    public long getTimeNanos() {
        return System.nanoTime();
    }

    @Override
    public boolean sharesConnections() {
        return sharesConnections;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public void execute(Runnable action) {
        eventLoop.execute(action);
    }

    @Override
    public void schedule(long delayMillis, Runnable action) {
        var unused = eventLoop.schedule(action, delayMillis, TimeUnit.MILLISECONDS);
    }

    /** One timer serves all connections, so the heartbeats of workers that share a socket also share a packet. */
    @Override
    public void scheduleTick(Runnable action) {
        if (tickActions.isEmpty()) schedule(BrokerConnection.TICK_MILLIS, this::runTick);
        tickActions.add(action);
    }

    private void runTick() {
        List<Runnable> actions = tickActions;
        tickActions = new ArrayList<>(actions.size());
        // As a task of its own, an action that throws cannot end the ticks of other connections.
        actions.forEach(eventLoop::execute);
    }

    @Override
    public Link<ClientFrame> connect(String address, LinkListener<ServerFrame> listener) {
        BrokerChannel channel = channelsByAddress.get(address);
        if (channel == null) {
            channel = new BrokerChannel(
                    eventLoop, address, security.tlsContext(), () -> channelsByAddress.remove(address));
            if (sharesConnections) channelsByAddress.put(address, channel);
            channel.connect(resolverExecutor);
        }
        return GrpcLink.open(channel, security, listener);
    }
}
