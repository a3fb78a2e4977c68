package io.fenceq.core;

import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One end of a link between two threads of a broker. It sends frames of type O by reference, and receives type I. */
final class LocalLink<I, O> implements Link<O> {
    private final RoleExecutor executor;
    private final LocalLink<O, I> peer;

    /** Confined to {@link #executor}; null once either end has closed the link. */
    private @Nullable LinkListener<I> listener;

    private LocalLink(RoleExecutor executor, RoleExecutor peerExecutor) {
        this.executor = executor;
        peer = new LocalLink<>(peerExecutor, this);
    }

    private LocalLink(RoleExecutor executor, LocalLink<O, I> peer) {
        this.executor = executor;
        this.peer = peer;
    }

    /** Call it on {@code executor}, where {@code listener} runs. {@code acceptor} runs on {@code peerExecutor}. */
    static <I, O> Link<O> connect(
            RoleExecutor executor,
            LinkListener<I> listener,
            RoleExecutor peerExecutor,
            Function<Link<I>, LinkListener<O>> acceptor) {
        var link = new LocalLink<I, O>(executor, peerExecutor);
        link.listener = listener;
        peerExecutor.execute(() -> link.peer.listener = acceptor.apply(link.peer));
        return link;
    }

    @Override
    public void send(O frame) {
        peer.executor.execute(() -> {
            if (peer.listener != null) peer.listener.onFrame(frame);
        });
    }

    @Override
    public void close() {
        listener = null;
        peer.executor.execute(() -> {
            LinkListener<O> receiver = peer.listener;
            peer.listener = null;
            if (receiver != null) receiver.onClosed();
        });
    }
}
