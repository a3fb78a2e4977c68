package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.proto.GatewayFrame;
import io.fenceq.core.proto.OwnerFrame;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.store.Member;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OwnerLinkTest {
    private final SingleBroker broker = new SingleBroker();
    private final List<LinkListener<OwnerFrame>> listeners = new ArrayList<>();
    private boolean isLinkClosed;

    @Test
    void staysOpenOnlyWhileBytesOfIncompleteFrameArrive() {
        broker.addPeer(new Member("broker-1", 1, "", "", false), (owner, listener) -> {
            listeners.add(listener);
            return new Link<>() {
                @Override
                public void send(GatewayFrame frame) {}

                @Override
                public void close() {
                    isLinkClosed = true;
                }
            };
        });
        broker.advanceMillis(1_000);
        var unused = broker.submit("search_tasks {text: 'payment'}");
        broker.advanceMillis(100);
        for (int index = 0; index < 10; index++) {
            listeners.get(0).onBytesReceived();
            broker.advanceMillis(300);
        }
        assertFalse(isLinkClosed, "the link closed while bytes arrived");

        broker.advanceMillis(2_500);
        assertTrue(isLinkClosed);
    }
}
