package io.fenceq.store.raft.state;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The background threads of one open database. After the first failure no further task runs. */
final class BackgroundTasks {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundTasks.class);

    private final List<ExecutorService> threads = new ArrayList<>();
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private final Semaphore stopSignal = new Semaphore(0);
    private final String directory;
    private volatile boolean isStopping;

    /** Errors name {@code directory}, because RocksDB names no file if a blob is corrupt. */
    BackgroundTasks(String directory) {
        this.directory = directory;
    }

    /** A task without a result. */
    interface Task {
        void run() throws RocksDBException, IOException;
    }

    /** One step of a loop. */
    interface Step {
        /** Returns the delay before the next step. */
        Duration run() throws RocksDBException, IOException;
    }

    /** Returns a new thread that runs its tasks in order. */
    Executor createThread(String name) {
        var thread = new ThreadPoolExecutor(
                1,
                1,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory("store-" + name, /* daemon= */ true));
        // A shutdown can cancel the lazy start of the thread. Tasks that were queued meanwhile would then never run.
        thread.prestartCoreThread();
        threads.add(thread);
        return thread;
    }

    CompletableFuture<Void> runTask(Executor thread, Task task) {
        return this.<Boolean>callTask(thread, () -> {
                    task.run();
                    return true;
                })
                .thenRun(() -> {});
    }

    <T> CompletableFuture<T> callTask(Executor thread, Callable<T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        try {
            thread.execute(() -> {
                try {
                    checkRunning();
                    result.complete(task.call());
                } catch (Throwable e) {
                    recordFailure(e);
                    result.completeExceptionally(e);
                }
            });
        } catch (RejectedExecutionException e) {
            result.completeExceptionally(e);
        }
        return result;
    }

    /** Repeats {@code step} on a new thread until the tasks stop or fail. */
    void startLoop(String name, Duration initialDelay, Step step) {
        var unused = callTask(createThread(name), () -> {
            for (Duration delay = initialDelay; !stopSignal.tryAcquire(delay.toNanos(), TimeUnit.NANOSECONDS); ) {
                checkRunning();
                delay = step.run();
            }
            return true;
        });
    }

    void recordFailure(Throwable cause) {
        if (!isStopping && failure.compareAndSet(null, cause))
            LOG.error("The state storage failed in {}", directory, cause);
    }

    /** Throws if a task has failed, or if the tasks are stopping. */
    void checkRunning() {
        Throwable cause = failure.get();
        if (cause != null)
            throw new IllegalStateException(
                    "the state storage failed in " + directory + ": " + cause.getMessage(), cause);
        if (isStopping) throw new CancellationException("the state machine is closed");
    }

    /** Fails the queued tasks, calls {@code abortRunningTasks}, and waits until no task uses the database. */
    void stopTasks(Runnable abortRunningTasks) {
        isStopping = true;
        stopSignal.release(threads.size());
        abortRunningTasks.run();
        threads.forEach(ExecutorService::shutdown);
        boolean wasInterrupted = false;
        for (ExecutorService thread : threads) {
            while (!thread.isTerminated()) {
                try {
                    var unused = thread.awaitTermination(1, TimeUnit.MINUTES);
                } catch (InterruptedException e) {
                    // Closing the database under a running task would crash the process.
                    wasInterrupted = true;
                }
            }
        }
        if (wasInterrupted) Thread.currentThread().interrupt();
    }
}
