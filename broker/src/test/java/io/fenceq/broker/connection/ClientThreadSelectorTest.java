package io.fenceq.broker.connection;

import static io.fenceq.broker.connection.ClientThreadSelector.CONNECTIONS_PER_THREAD;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClientThreadSelectorTest {
    private final ClientThreadSelector selector = new ClientThreadSelector(2, 2);
    private final List<EmbeddedChannel> channels = new ArrayList<>();

    @Test
    void usesAnHttpThreadOnceTheEarlierThreadsHaveTheirConnections() {
        int count = CONNECTIONS_PER_THREAD;
        assertArrayEquals(new int[] {count, count, 0, 0}, openConnections(2 * count, false));
        assertArrayEquals(new int[] {0, 0, count, 0}, openConnections(count, false));
        assertArrayEquals(new int[] {0, 0, 0, count}, openConnections(count, false));
        assertArrayEquals(new int[] {100, 100, 100, 100}, openConnections(400, false));
    }

    @Test
    void keepsAnyNumberOfHttp2ConnectionsOnTheClientThreads() {
        assertArrayEquals(new int[] {200, 200, 0, 0}, openConnections(400, true));
    }

    @Test
    void stopsCountingAConnectionOnce() {
        openConnections(100, true);
        openConnections(400, false);
        channels.forEach(EmbeddedChannel::finishAndReleaseAll);

        int count = CONNECTIONS_PER_THREAD;
        assertArrayEquals(new int[] {count, count, 1, 0}, openConnections(2 * count + 1, false));
    }

    /** Returns the number of new connections by thread index. */
    private int[] openConnections(int connectionCount, boolean isHttp2) {
        int[] counts = new int[4];
        for (int index = 0; index < connectionCount; index++) {
            var channel = new EmbeddedChannel();
            channels.add(channel);
            counts[selector.selectThread(channel)]++;
            if (isHttp2) ClientThreadSelector.stopCounting(channel);
        }
        return counts;
    }
}
