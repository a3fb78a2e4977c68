package io.fenceq.client.connection;

import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.ServerFrame;
import java.util.random.RandomGenerator;

/**
 * Everything that {@code Producer} and {@code WorkerSession} need from outside: one thread, its clock, randomness and
 * connections. {@code FenceqClient} supplies an event loop and sockets; a simulator supplies its own.
 */
public interface ClientEnvironment {
    /** Returns a monotonic time. */
    long getTimeNanos();

    default long getTimeMillis() {
        return Math.floorDiv(getTimeNanos(), 1_000_000);
    }

    RandomGenerator getRandom();

    /** Runs {@code action} after the actions already queued. The only method that other threads may call. */
    void execute(Runnable action);

    void schedule(long delayMillis, Runnable action);

    /** Runs {@code action} at the next tick, which is at most {@link BrokerConnection#TICK_MILLIS} away. */
    default void scheduleTick(Runnable action) {
        schedule(BrokerConnection.TICK_MILLIS, action);
    }

    /** Returns whether the streams of several workers share each connection. */
    default boolean sharesConnections() {
        return false;
    }

    /** Starts an OpenStream call to the broker at {@code address}. The connection is not that of a call that has ended. */
    Link<ClientFrame> connect(String address, LinkListener<ServerFrame> listener);
}
