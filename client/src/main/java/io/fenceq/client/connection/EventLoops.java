package io.fenceq.client.connection;

import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.IoEventLoop;
import io.grpc.netty.shaded.io.netty.channel.IoHandlerFactory;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** The event loops of clients and workers, and the threads that resolve their addresses. All are daemon threads. */
public final class EventLoops implements AutoCloseable {
    private static final int RESOLVER_THREAD_COUNT = 2;

    /** Lets closed connections finish their last writes before the event loops end. */
    private static final long QUIET_PERIOD_MILLIS = 100;

    private static final long CLOSE_TIMEOUT_MILLIS = 5_000;

    private final EventLoopGroup eventLoops;

    private final ExecutorService resolverExecutor =
            Executors.newFixedThreadPool(RESOLVER_THREAD_COUNT, new DefaultThreadFactory("fenceq-resolver", true));

    private final SecureRandom random = new SecureRandom();

    public EventLoops(int eventLoopCount) {
        var threadFactory = new DefaultThreadFactory("fenceq-client", true) {
            @Override
            protected Thread newThread(Runnable action, String name) {
                return new EventLoopThread(action, name);
            }
        };
        eventLoops = new MultiThreadIoEventLoopGroup(eventLoopCount, threadFactory, NioIoHandler.newFactory()) {
            @Override
            protected IoEventLoop newChild(Executor executor, IoHandlerFactory factory, Object... arguments) {
                return new ClientEventLoop(this, executor, factory);
            }
        };
    }

    /** Assigns the event loops in turn. */
    public ClientEnvironment createEnvironment(ChannelSecurity security, boolean sharesConnections) {
        return new EventLoopEnvironment(
                eventLoops.next(),
                resolverExecutor,
                new SplittableRandom(random.nextLong()),
                security,
                sharesConnections);
    }

    @Override
    public void close() {
        var unused = eventLoops
                .shutdownGracefully(QUIET_PERIOD_MILLIS, CLOSE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .awaitUninterruptibly();
        resolverExecutor.shutdownNow();
    }
}
