package io.fenceq.verification.history;

/** Receives the events of a history from which latency and throughput are computed. Must not block. */
public interface DispatchListener {
    /**
     * A worker received {@code task} for the first time.
     *
     * @param runnableNanos the later of the scheduled time (plus the delay) and the time at which the predecessor's
     *     completion was sent
     */
    void onFirstHandOut(TaskDescription task, long runnableNanos, long receivedNanos, boolean hasWaitedForPredecessor);

    /** {@code task} will never be handed out, because an operator cancelled it. */
    void onCancelledBeforeHandOut(TaskDescription task);

    /** A task became known to be finished. Called once per task. */
    void onTaskFinished(long nowNanos);
}
