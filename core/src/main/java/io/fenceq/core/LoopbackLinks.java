package io.fenceq.core;

import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import java.util.ArrayDeque;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Links within one broker. Frames pass by reference, and only in {@link #deliverFrames}. */
final class LoopbackLinks {
    private final ArrayDeque<Runnable> deliveries = new ArrayDeque<>();

    <A, B> Link<A> connect(LinkListener<B> listener, Function<Link<B>, LinkListener<A>> acceptor) {
        var connection = new Connection();
        var outbound = new Direction<A>(connection);
        var inbound = new Direction<B>(connection);
        inbound.receiver = listener;
        outbound.receiver = acceptor.apply(inbound);
        return outbound;
    }

    /** Returns whether there was anything to deliver. */
    boolean deliverFrames() {
        boolean hasDeliveries = !deliveries.isEmpty();
        for (Runnable delivery; (delivery = deliveries.poll()) != null; ) delivery.run();
        return hasDeliveries;
    }

    private static final class Connection {
        @Nullable
        Object closedBy;
    }

    private final class Direction<F> implements Link<F> {
        private final Connection connection;
        private @Nullable LinkListener<F> receiver;

        Direction(Connection connection) {
            this.connection = connection;
        }

        @Override
        public void send(F frame) {
            if (connection.closedBy != null) return;
            deliveries.add(() -> {
                boolean isReceiverOpen = connection.closedBy == null || connection.closedBy == this;
                if (receiver != null && isReceiverOpen) receiver.onFrame(frame);
            });
        }

        @Override
        public void close() {
            if (connection.closedBy != null) return;
            connection.closedBy = this;
            if (receiver != null) deliveries.add(receiver::onClosed);
        }
    }
}
