package io.fenceq.broker.connection;

import static com.google.common.base.Preconditions.checkArgument;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Selects the thread of each new client connection. Streams are cheapest on few threads, while an HTTP/1 call costs a thread
 * ten times as much as a stream's request. So the HTTP threads, which follow the client threads, are used only while there are
 * many HTTP/1 connections. See journal/unary-interfaces.md.
 */
public final class ClientThreadSelector {
    /** An HTTP/1 connection has one call at a time, and each call takes a commit, so these cannot saturate a thread. */
    static final int CONNECTIONS_PER_THREAD = 24;

    /** Removes the connection from the count of its thread. Null once it has run. */
    private static final AttributeKey<Runnable> DECREMENT_COUNT = AttributeKey.valueOf(ClientThreadSelector.class, "");

    private final int clientThreadCount;
    /** By thread index. A connection counts until it closes or starts HTTP/2. */
    private final AtomicIntegerArray connectionCounts;

    private int nextIndex;

    public ClientThreadSelector(int clientThreadCount, int httpThreadCount) {
        checkArgument(clientThreadCount >= 1, "clientThreadCount=%s", clientThreadCount);
        this.clientThreadCount = clientThreadCount;
        connectionCounts = new AtomicIntegerArray(clientThreadCount + httpThreadCount);
    }

    /** Returns the index of the thread for {@code channel}. Only the acceptor's thread calls it. */
    public int selectThread(Channel channel) {
        int totalCount = 0;
        for (int index = 0; index < connectionCounts.length(); index++) totalCount += connectionCounts.get(index);
        int threadCount = Math.min(totalCount / CONNECTIONS_PER_THREAD + 1, connectionCounts.length());
        int index = threadCount > clientThreadCount ? findLeastLoadedThread(threadCount) : selectNextClientThread();
        connectionCounts.incrementAndGet(index);
        channel.attr(DECREMENT_COUNT).set(() -> connectionCounts.decrementAndGet(index));
        var unused = channel.closeFuture().addListener(closed -> stopCounting(channel));
        return index;
    }

    /** Has no effect the second time. May be called on any thread. */
    static void stopCounting(Channel channel) {
        Runnable decrementCount = channel.attr(DECREMENT_COUNT).getAndSet(null);
        if (decrementCount != null) decrementCount.run();
    }

    private int selectNextClientThread() {
        int index = nextIndex;
        nextIndex = (index + 1) % clientThreadCount;
        return index;
    }

    private int findLeastLoadedThread(int threadCount) {
        int bestIndex = 0;
        for (int index = 1; index < threadCount; index++) {
            if (connectionCounts.get(index) < connectionCounts.get(bestIndex)) bestIndex = index;
        }
        return bestIndex;
    }
}
