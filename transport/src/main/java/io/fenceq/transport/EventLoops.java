package io.fenceq.transport;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;

/** Creates the event loops that connections run on: epoll on Linux, NIO elsewhere. */
public final class EventLoops {
    private static final long SHUTDOWN_TIMEOUT_SECONDS = 10;

    private EventLoops() {}

    /** Returns an event loop with its own thread, whose name starts with {@code threadName}. */
    public static EventLoop createEventLoop(String threadName) {
        return createEventLoop(threadName, 0);
    }

    /** Under load, the loop iterates once per {@code intervalNanos}; 0 sets no limit. */
    public static EventLoop createEventLoop(String threadName, long intervalNanos) {
        return createEventLoopGroup(threadName, 1, intervalNanos, channel -> 0).next();
    }

    /** {@code threadSelector} returns the index of the event loop with which a channel is registered. */
    public static EventLoopGroup createEventLoopGroup(
            String threadName, int threadCount, long intervalNanos, ToIntFunction<Channel> threadSelector) {
        IoHandlerFactory handlerFactory = Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
        return new MultiThreadIoEventLoopGroup(threadCount, new DefaultThreadFactory(threadName), handlerFactory) {
            @Override
            protected IoEventLoop newChild(Executor executor, IoHandlerFactory factory, Object... arguments) {
                return new PacedEventLoop(this, executor, factory, intervalNanos);
            }

            @Override
            public ChannelFuture register(Channel channel) {
                var eventLoop = (EventLoop) Iterables.get(this, threadSelector.applyAsInt(channel));
                return requireNonNull(eventLoop).register(channel);
            }
        };
    }

    /** Sets the interval of {@code eventLoop}, but not below that with which it was created. Call it on that loop's thread. */
    public static void setInterval(EventLoop eventLoop, long nanos) {
        ((PacedEventLoop) eventLoop).setInterval(nanos);
    }

    /** Closes the connections of {@code eventLoop} and waits for its thread to end. Call it from another thread. */
    public static void stopEventLoop(EventLoop eventLoop) {
        eventLoop
                .parent()
                .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    /** Runs {@code task} after the I/O events and ordinary tasks of the current iteration of {@code eventLoop}. */
    public static void runAfterIteration(EventLoop eventLoop, Runnable task) {
        if (eventLoop.isShutdown()) return;
        if (eventLoop instanceof SingleThreadEventLoop loop) loop.executeAfterEventLoopIteration(task);
        else eventLoop.execute(task);
    }

    static Class<? extends Channel> getSocketChannelClass() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    public static Class<? extends ServerChannel> getServerChannelClass() {
        return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }
}
