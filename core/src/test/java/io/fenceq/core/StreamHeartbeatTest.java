package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.core.access.Principal;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.v1.ServerFrame;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StreamHeartbeatTest {
    private static final int STREAM_COUNT = 2_000;

    @Test
    void sendsHeartbeatsOnTimeWhileEventLoopIterationsAreLong() {
        var broker = new SingleBroker();
        Set<Link<ServerFrame>> linksWithFrame = new HashSet<>();
        for (int index = 0; index < STREAM_COUNT; index++) {
            broker.getGateway().acceptClient(Principal.ANONYMOUS, new Link<>() {
                @Override
                public void send(ServerFrame frame) {
                    linksWithFrame.add(this);
                }

                @Override
                public void close() {}
            });
        }
        broker.advanceMillis(1_000);

        for (int period = 0; period < 10; period++) {
            linksWithFrame.clear();
            for (int iteration = 0; iteration < 4; iteration++) {
                broker.pauseMillis(150);
                broker.getGateway().flush();
            }
            assertEquals(STREAM_COUNT, linksWithFrame.size());
        }
    }
}
