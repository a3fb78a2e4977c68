package io.fenceq.client.connection;

import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.v1.ServerFrame;
import io.grpc.ManagedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * One connection to a broker, which ends with its last stream. It takes further streams only until it is retired, so a stream
 * that replaces a failed one never gets the connection of that.
 */
final class BrokerChannel {
    /** How long the broker may take to end the last call after this side has closed it. */
    private static final long CLOSE_TIMEOUT_MILLIS = 1_000;

    final ManagedChannel grpcChannel;
    private final ClientEnvironment environment;
    private final List<LinkListener<ServerFrame>> listeners = new ArrayList<>(1);
    private final Runnable onRetired;
    private boolean isRetired;

    /** {@code channelFactory} gets the action to run whenever bytes arrive. */
    BrokerChannel(
            ClientEnvironment environment, Function<Runnable, ManagedChannel> channelFactory, Runnable onRetired) {
        this.environment = environment;
        this.onRetired = onRetired;
        grpcChannel = channelFactory.apply(this::notifyBytesReceived);
    }

    void addStream(LinkListener<ServerFrame> listener) {
        listeners.add(listener);
    }

    /** {@code hasCallEnded} is false if only this side has closed the stream. */
    void removeStream(LinkListener<ServerFrame> listener, boolean hasCallEnded) {
        retire();
        listeners.remove(listener);
        if (!listeners.isEmpty()) return;
        if (hasCallEnded) {
            grpcChannel.shutdownNow();
        } else {
            grpcChannel.shutdown();
            environment.schedule(CLOSE_TIMEOUT_MILLIS, grpcChannel::shutdownNow);
        }
    }

    void retire() {
        if (!isRetired) onRetired.run();
        isRetired = true;
    }

    private void notifyBytesReceived() {
        for (int index = 0; index < listeners.size(); index++)
            listeners.get(index).onBytesReceived();
    }
}
