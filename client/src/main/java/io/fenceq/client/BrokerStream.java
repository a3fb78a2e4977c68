package io.fenceq.client;

import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.ServerFrame;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One OpenStream call and the requests that await its responses. */
final class BrokerStream implements LinkListener<ServerFrame> {
    final String address;

    private final BrokerConnection connection;
    private final Link<ClientFrame> link;
    private final Map<Long, Exchange> exchangesById = new LinkedHashMap<>();
    private int silentTickCount;

    BrokerStream(BrokerConnection connection, ClientEnvironment environment, String address) {
        this.connection = connection;
        this.address = address;
        this.link = environment.connect(address, this);
    }

    @Override
    public void onFrame(ServerFrame frame) {
        silentTickCount = 0;
        connection.handleFrame(this, frame);
    }

    @Override
    public void onClosed() {
        connection.closeStream(this, "the connection failed or was closed");
    }

    void send(ClientFrame frame) {
        link.send(frame);
    }

    void addExchange(long requestId, Exchange exchange) {
        exchangesById.put(requestId, exchange);
    }

    @Nullable
    Exchange removeExchange(long requestId) {
        return exchangesById.remove(requestId);
    }

    Collection<Exchange> getExchanges() {
        return exchangesById.values();
    }

    /** Returns the number of ticks since the last frame, including this one. */
    int countSilentTick() {
        return ++silentTickCount;
    }

    void close() {
        link.close();
    }
}
