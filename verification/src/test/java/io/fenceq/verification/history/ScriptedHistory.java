package io.fenceq.verification.history;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.Partition;
import io.fenceq.protocol.v1.Queue;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Writes a history step by step, on a clock that advances by a microsecond at each reading. */
final class ScriptedHistory implements DispatchListener {
    static final long LEASE_MILLIS = 1000;
    static final int FINISHED_TASK_CAPACITY = 16;

    record Dispatch(long latencyMillis, boolean hasWaited) {}

    final HistoryChecker checker;
    final List<Dispatch> dispatches = new ArrayList<>();
    int finishedCount;
    int cancelledCount;
    private long nowNanos;
    private long nextTaskIndex;
    private int nextWorkerIndex;

    ScriptedHistory() {
        this(1);
    }

    ScriptedHistory(int partitionCount) {
        checker = new HistoryChecker(2, partitionCount, FINISHED_TASK_CAPACITY, this::readClock, this);
    }

    long readClock() {
        nowNanos += 1000;
        return nowNanos;
    }

    void advanceMillis(long millis) {
        nowNanos += millis * 1_000_000;
    }

    TaskHistory callEnqueue(int queueIndex, int keyIndex, long delayMillis) {
        return checker.recordEnqueueCalled(
                new TaskDescription(nextTaskIndex++, queueIndex, keyIndex, readClock(), delayMillis));
    }

    TaskHistory callEnqueue(int keyIndex) {
        return callEnqueue(0, keyIndex, 0);
    }

    void acceptEnqueue(TaskHistory task, long taskId, boolean isDuplicate) {
        checker.recordEnqueueAccepted(
                task,
                readClock(),
                EnqueueTaskResponse.newBuilder()
                        .setTaskId(taskId)
                        .setDuplicate(isDuplicate)
                        .build());
    }

    TaskHistory enqueueTask(int keyIndex, long taskId) {
        TaskHistory task = callEnqueue(keyIndex);
        acceptEnqueue(task, taskId, false);
        return task;
    }

    /** A push to a new worker, of a lease that starts now. */
    AttemptHistory pushTask(TaskHistory task, long taskId, int attempt) {
        return receiveTask(task, taskId, attempt, nextWorkerIndex++, true, readClock());
    }

    AttemptHistory receiveTask(
            TaskHistory task, long taskId, int attempt, int workerIndex, boolean isPushed, long leaseStartNanos) {
        TaskDescription description = task.getDescription();
        return checker.recordHandOut(new HandOut(
                description.index(),
                description.queueIndex(),
                description.keyIndex(),
                0,
                taskId,
                attempt,
                workerIndex,
                isPushed,
                LEASE_MILLIS,
                leaseStartNanos,
                isPushed ? HandOut.UNKNOWN_NANOS : leaseStartNanos));
    }

    void completeTask(AttemptHistory attempt) {
        checker.getReceipts().recordCompletionSent(attempt);
        checker.getReceipts().recordCompletionAccepted(attempt, readClock(), false);
    }

    void failTask(AttemptHistory attempt, long delayMillis) {
        checker.getReceipts().recordReturnSent(attempt, delayMillis);
        checker.getReceipts().recordReturnAccepted(attempt, readClock());
    }

    void sampleWatermarks(String owner, long readWatermark, long ackWatermark) {
        checker.getReads()
                .recordWatermarks(
                        checker.getReads().recordWatermarksRequested(0),
                        createQueue(owner, readWatermark, ackWatermark));
    }

    static Queue createQueue(String owner, long readWatermark, long ackWatermark) {
        return Queue.newBuilder()
                .addPartitions(Partition.newBuilder()
                        .setOwner(owner)
                        .setReadWatermark(readWatermark)
                        .setAckWatermark(ackWatermark))
                .build();
    }

    void assertViolations(ViolationType... expectedTypes) {
        ViolationLog violations = checker.getViolations();
        assertEquals(
                Set.of(expectedTypes),
                violations.getCountsByType().keySet(),
                violations.getDescriptions().toString());
    }

    @Override
    public void onFirstHandOut(TaskDescription task, long runnableNanos, long receivedNanos, boolean hasWaited) {
        dispatches.add(new Dispatch((receivedNanos - runnableNanos) / 1_000_000, hasWaited));
    }

    @Override
    public void onCancelledBeforeHandOut(TaskDescription task) {
        cancelledCount++;
    }

    @Override
    public void onTaskFinished(long finishedNanos) {
        finishedCount++;
    }
}
