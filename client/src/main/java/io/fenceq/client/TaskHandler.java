package io.fenceq.client;

/** Processes tasks, each on a thread of its own. Delivery is at least once: see {@link Task#idempotencyKey}. */
@FunctionalInterface
public interface TaskHandler {
    /**
     * A normal return completes the task, and an exception fails it (see {@link TaskFailedException}). The thread is
     * interrupted if the task is {@linkplain Task#isCancelled cancelled}.
     */
    void handleTask(Task task) throws Exception;
}
