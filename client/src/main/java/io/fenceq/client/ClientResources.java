package io.fenceq.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.IoEventLoop;
import io.grpc.netty.shaded.io.netty.channel.IoHandlerFactory;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import io.grpc.netty.shaded.io.netty.util.concurrent.FastThreadLocalThread;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** The threads that clients and workers run on. Any number of clients can share them. All are daemon threads. */
public final class ClientResources implements AutoCloseable {
    private static final int RESOLVER_THREAD_COUNT = 2;

    /** Lets closed connections finish their last writes before the event loops end. */
    private static final long QUIET_PERIOD_MILLIS = 100;

    private static final long CLOSE_TIMEOUT_MILLIS = 5_000;

    static {
        FrameLogFilter.install();
    }

    private final EventLoopGroup eventLoops;

    /** The workers' slots limit the number of these threads. */
    private final ExecutorService handlerExecutor =
            Executors.newCachedThreadPool(new DefaultThreadFactory("fenceq-handler", true));

    private final ExecutorService resolverExecutor =
            Executors.newFixedThreadPool(RESOLVER_THREAD_COUNT, new DefaultThreadFactory("fenceq-resolver", true));

    private final SecureRandom random = new SecureRandom();

    private ClientResources(int eventLoopCount) {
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

    /** Each client and each worker uses one of the {@code eventLoopCount} event loops, assigned in turn. */
    public static ClientResources create(int eventLoopCount) {
        checkArgument(eventLoopCount > 0, "eventLoopCount must be positive: %s", eventLoopCount);
        return new ClientResources(eventLoopCount);
    }

    static boolean isEventLoopThread() {
        return Thread.currentThread() instanceof EventLoopThread;
    }

    ClientEnvironment createEnvironment(ClientSecurity security, boolean sharesConnections) {
        return new EventLoopEnvironment(
                eventLoops.next(),
                resolverExecutor,
                new SplittableRandom(random.nextLong()),
                security,
                sharesConnections);
    }

    Executor getHandlerExecutor() {
        return handlerExecutor;
    }

    /** Stops the threads. Close the clients first. */
    @Override
    public void close() {
        BlockingCalls.checkMayBlock();
        handlerExecutor.shutdownNow();
        var unused = eventLoops
                .shutdownGracefully(QUIET_PERIOD_MILLIS, CLOSE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .awaitUninterruptibly();
        resolverExecutor.shutdownNow();
    }

    private static final class EventLoopThread extends FastThreadLocalThread {
        EventLoopThread(Runnable action, String name) {
            super(action, name);
        }
    }
}
