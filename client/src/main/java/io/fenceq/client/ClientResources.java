package io.fenceq.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.fenceq.client.connection.ClientEnvironment;
import io.fenceq.client.connection.EventLoops;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The threads that clients and workers run on. Any number of clients can share them. All are daemon threads. */
public final class ClientResources implements AutoCloseable {
    private final EventLoops eventLoops;

    /** The workers' slots limit the number of these threads. */
    private final ExecutorService handlerExecutor;

    private ClientResources(int eventLoopCount) {
        eventLoops = new EventLoops(eventLoopCount);
        handlerExecutor = Executors.newCachedThreadPool(new DefaultThreadFactory("fenceq-handler", true));
    }

    /** Each client and each worker uses one of the {@code eventLoopCount} event loops, assigned in turn. */
    public static ClientResources create(int eventLoopCount) {
        checkArgument(eventLoopCount > 0, "eventLoopCount must be positive: %s", eventLoopCount);
        return new ClientResources(eventLoopCount);
    }

    ClientEnvironment createEnvironment(ClientSecurity security, boolean sharesConnections) {
        return eventLoops.createEnvironment(security.toChannelSecurity(), sharesConnections);
    }

    Executor getHandlerExecutor() {
        return handlerExecutor;
    }

    /** Stops the threads. Close the clients first. */
    @Override
    public void close() {
        BlockingCalls.checkMayBlock();
        handlerExecutor.shutdownNow();
        eventLoops.close();
    }
}
