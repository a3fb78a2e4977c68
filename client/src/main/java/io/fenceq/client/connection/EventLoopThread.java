package io.fenceq.client.connection;

import io.grpc.netty.shaded.io.netty.util.concurrent.FastThreadLocalThread;

/** A thread of the SDK's event loops, which must never block. */
public final class EventLoopThread extends FastThreadLocalThread {
    EventLoopThread(Runnable action, String name) {
        super(action, name);
    }

    public static boolean isCurrent() {
        return Thread.currentThread() instanceof EventLoopThread;
    }
}
