package io.fenceq.client;

import java.util.concurrent.CompletionStage;

/** Processes tasks without a thread per task. */
@FunctionalInterface
public interface AsyncTaskHandler {
    /**
     * Runs on an event loop, and must not block. The task holds its slot until the returned stage ends, even if it is
     * {@linkplain Task#isCancelled cancelled}. A normal end completes the task, and an exception fails it.
     */
    CompletionStage<?> handleTask(Task task);
}
