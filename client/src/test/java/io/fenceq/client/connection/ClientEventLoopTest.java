package io.fenceq.client.connection;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ClientEventLoopTest {
    private static final int TIMER_COUNT = 50;
    private static final int MAX_ITERATIONS_PER_TIMER = 10;

    @Test
    void blocksUntilATimerIsDue() throws Exception {
        var iterationCount = new AtomicInteger();
        var eventLoop = new ClientEventLoop(null, action -> new Thread(action).start(), NioIoHandler.newFactory()) {
            @Override
            protected int runIo() {
                iterationCount.incrementAndGet();
                return super.runIo();
            }
        };
        try {
            for (int index = 0; index < TIMER_COUNT; index++)
                eventLoop.schedule(() -> {}, 450, MICROSECONDS).get();

            assertTrue(
                    iterationCount.get() <= MAX_ITERATIONS_PER_TIMER * TIMER_COUNT,
                    "iterationCount=" + iterationCount + " for " + TIMER_COUNT + " timers");
        } finally {
            eventLoop.shutdownGracefully(0, 0, SECONDS).get();
        }
    }
}
