package io.fenceq.verification.load;

import io.fenceq.verification.workload.Workload;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Creates the {@link UnaryClient}s of a run, spread evenly over the brokers and its event loops. */
final class UnaryClients implements AutoCloseable {
    private static final long QUIET_PERIOD_MILLIS = 100;
    private static final long CLOSE_TIMEOUT_MILLIS = 5_000;

    private final Workload.Api api;
    private final List<String> addresses;

    /** A thread starts with its first task. */
    private final EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(
            Math.max(1, Runtime.getRuntime().availableProcessors() * 2 / 3),
            new DefaultThreadFactory("load-unary", true),
            NioIoHandler.newFactory());

    private int clientCount;

    UnaryClients(Workload.Api api, List<String> addresses) {
        this.api = api;
        this.addresses = addresses;
    }

    synchronized UnaryClient createClient() {
        return new UnaryClient(api, addresses, clientCount++, eventLoops.next());
    }

    /** Close the clients first. */
    @Override
    public void close() {
        eventLoops
                .shutdownGracefully(QUIET_PERIOD_MILLIS, CLOSE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .awaitUninterruptibly();
    }
}
