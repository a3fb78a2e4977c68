package io.fenceq.broker.connection;

import static io.fenceq.broker.connection.ClientThreadSelector.CONNECTIONS_PER_THREAD;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import com.google.common.collect.Iterables;
import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import io.fenceq.broker.call.BufferBudgets;
import io.fenceq.broker.http.HttpResponses;
import io.fenceq.transport.EventLoops;
import io.fenceq.transport.TransportSecurity;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.EventExecutor;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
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

    @Test
    void servesOnlyTheLaterHttp1ConnectionsOfAPortOnTheHttpThread() throws Exception {
        EventLoopGroup eventLoops =
                EventLoops.createEventLoopGroup("test", 2, 0, new ClientThreadSelector(1, 1)::selectThread);
        var budgets = BufferBudgets.create(64 << 20, 2);
        List<Integer> threadIndexes = new CopyOnWriteArrayList<>();
        var port = new ClientPort(
                HostAndPort.fromParts("127.0.0.1", 0),
                eventLoops,
                TransportSecurity.PLAINTEXT,
                budgets.input(),
                budgets.connections(),
                exchange -> {
                    threadIndexes.add(Iterables.indexOf(eventLoops, EventExecutor::inEventLoop));
                    exchange.sendResponse(HttpResponses.createTextResponse(""));
                });
        try (var sockets = Closer.create()) {
            for (String input : List.of("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", "GET / HTTP/1.1\r\n\r\n")) {
                for (int index = 0; index <= CONNECTIONS_PER_THREAD; index++) {
                    Socket socket = sockets.register(new Socket(InetAddress.getLoopbackAddress(), port.getPort()));
                    socket.setSoTimeout(60_000);
                    socket.getOutputStream().write(input.getBytes(US_ASCII));
                    assertNotEquals(-1, socket.getInputStream().read());
                }
            }
        } finally {
            port.close(Duration.ofSeconds(10));
            EventLoops.stopEventLoop(eventLoops.next());
        }

        assertEquals(Collections.nCopies(CONNECTIONS_PER_THREAD, 0), threadIndexes.subList(0, CONNECTIONS_PER_THREAD));
        assertEquals(1, threadIndexes.get(CONNECTIONS_PER_THREAD));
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
