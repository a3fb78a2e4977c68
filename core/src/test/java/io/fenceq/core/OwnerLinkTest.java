package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.proto.GatewayFrame;
import io.fenceq.core.proto.OwnerFrame;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.store.Member;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OwnerLinkTest {
    private final SingleBroker broker = new SingleBroker();
    private final List<LinkListener<OwnerFrame>> listeners = new ArrayList<>();
    private boolean isLinkClosed;

    @BeforeEach
    void addPeer() {
        broker.call("create_queue {queue: 'q' ordering_group: 'g' partition_count: 8}");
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
    }

    @Test
    void staysOpenOnlyWhileBytesOfIncompleteFrameArrive() {
        var unused = broker.submit("search_tasks {text: 'payment'}");
        receiveBytes(10);

        broker.advanceMillis(2_500);
        assertTrue(isLinkClosed);
    }

    @Test
    void requestWaitsUpToAMinuteWhileBytesOfItsResponseArrive() {
        var responses = broker.submit("get_queue {queue: 'q'}");
        receiveBytes(15);
        assertEquals(List.of(), responses);
        receiveBytes(5);

        assertEquals(List.of(), responses);

        receiveBytes(185);
        assertEquals(ErrorCode.OUTCOME_UNKNOWN, responses.get(0).getProblem().getCode());
    }

    @Test
    void stoppedStreamReturnsItsCreditsWhileAnOwnerIsSilent() {
        List<ServerFrame> frames = new ArrayList<>();
        var stream = broker.openStream(frames);
        var firstFrame = ClientFrame.newBuilder().setCredits(4);
        firstFrame
                .getSubscriptionBuilder()
                .addQueues("q")
                .setSessionId(1)
                .setResumed(true)
                .getRoutingBuilder()
                .setSlotCount(8);
        stream.onFrame(firstFrame.build());
        broker.advanceMillis(10);
        stream.onFrame(ClientFrame.newBuilder().setUnsubscribe(true).build());
        broker.advanceMillis(1_500);

        assertTrue(frames.stream().noneMatch(ServerFrame::getUnsubscribed));
        assertEquals(
                4, frames.stream().mapToInt(ServerFrame::getReturnedCredits).sum());
    }

    private void receiveBytes(int readCount) {
        broker.advanceMillis(100);
        for (int index = 0; index < readCount; index++) {
            listeners.get(0).onBytesReceived();
            broker.advanceMillis(300);
        }
        assertFalse(isLinkClosed, "the link closed while bytes arrived");
    }
}
