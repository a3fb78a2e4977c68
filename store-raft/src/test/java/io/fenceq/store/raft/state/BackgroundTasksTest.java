package io.fenceq.store.raft.state;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class BackgroundTasksTest {
    private static final int SUBMITTER_COUNT = 3;

    /** The key filters submit their first tasks like this if a database is closed just after it was opened. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void completesEveryTaskWhenTheFirstSubmissionsRaceWithTheStop() throws Exception {
        ExecutorService submitters = Executors.newFixedThreadPool(SUBMITTER_COUNT);
        var startBarrier = new CyclicBarrier(SUBMITTER_COUNT);
        try {
            for (int iteration = 0; iteration < 500; iteration++) {
                var tasks = new BackgroundTasks("state");
                Executor thread = tasks.createThread("test");
                List<Future<Boolean>> submissions = Stream.generate(() -> submitters.submit(() -> {
                            startBarrier.await();
                            CompletableFuture<Void> result = tasks.runTask(thread, () -> {});
                            tasks.stopTasks(() -> {});
                            return result.isDone();
                        }))
                        .limit(SUBMITTER_COUNT)
                        .toList();
                for (var submission : submissions) assertTrue(submission.get());
            }
        } finally {
            submitters.shutdownNow();
        }
    }
}
