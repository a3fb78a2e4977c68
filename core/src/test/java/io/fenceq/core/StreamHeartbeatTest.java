package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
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

    @Test
    void sendsHeartbeatsOfOneConnectionInOneIterationAndAtLeastEvery500Millis() {
        var broker = new SingleBroker();
        int streamsPerConnection = 10;
        int connectionCount = 20;
        SetMultimap<Long, Integer> millisByConnection = HashMultimap.create();
        int[] lastFrameMillis = new int[streamsPerConnection * connectionCount];
        int[] nowMillis = {0};
        for (int index = 0; index < lastFrameMillis.length; index++) {
            int streamIndex = index;
            broker.getGateway().acceptClient(Principal.ANONYMOUS, new Link<>() {
                @Override
                public void send(ServerFrame frame) {
                    if (lastFrameMillis[streamIndex] > 0) assertTrue(nowMillis[0] - lastFrameMillis[streamIndex] < 500);
                    lastFrameMillis[streamIndex] = nowMillis[0];
                    millisByConnection.put(getConnectionId(), nowMillis[0]);
                }

                @Override
                public long getConnectionId() {
                    return 1L + streamIndex % connectionCount;
                }

                @Override
                public void close() {}
            });
            nowMillis[0] += 3;
            broker.advanceMillis(3);
        }

        for (int millis = 0; millis < 6_000; millis++) {
            if (millis == 2_000) millisByConnection.clear();
            nowMillis[0]++;
            broker.advanceMillis(1);
        }

        assertEquals(connectionCount * 4_000 / 400, millisByConnection.size());
        for (int millis : lastFrameMillis) assertTrue(nowMillis[0] - millis < 500);
    }
}
