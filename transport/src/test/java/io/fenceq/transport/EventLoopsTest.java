package io.fenceq.transport;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class EventLoopsTest {
    @Test
    void endsAnIterationWhileTasksAreStillQueued() {
        EventLoop eventLoop = EventLoops.createEventLoop("busy");
        AtomicInteger finishedTaskCount = new AtomicInteger();
        CompletableFuture<Integer> countAtIterationEnd = new CompletableFuture<>();
        eventLoop.execute(() -> {
            EventLoops.runAfterIteration(eventLoop, () -> countAtIterationEnd.complete(finishedTaskCount.get()));
            for (int index = 0; index < 200; index++) {
                eventLoop.execute(() -> {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
                    finishedTaskCount.incrementAndGet();
                });
            }
        });
        int taskCount = countAtIterationEnd.join();
        EventLoops.stopEventLoop(eventLoop);
        assertTrue(taskCount <= 64, "taskCount=" + taskCount);
    }
}
