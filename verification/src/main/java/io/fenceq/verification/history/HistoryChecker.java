package io.fenceq.verification.history;

import static io.fenceq.verification.history.ViolationType.ACCEPTED_STALE_RECEIPT;
import static io.fenceq.verification.history.ViolationType.APPLIED_REFUSED_REQUEST;
import static io.fenceq.verification.history.ViolationType.CONCURRENT_LEASE;
import static io.fenceq.verification.history.ViolationType.CORRUPTED_TASK;
import static io.fenceq.verification.history.ViolationType.DECREASED_ATTEMPT;
import static io.fenceq.verification.history.ViolationType.DUPLICATED_TASK;
import static io.fenceq.verification.history.ViolationType.EARLY_HAND_OUT;
import static io.fenceq.verification.history.ViolationType.LOST_TASK;
import static io.fenceq.verification.history.ViolationType.REDELIVERED_FINISHED_TASK;
import static io.fenceq.verification.history.ViolationType.SKIPPED_TASK;
import static io.fenceq.verification.history.ViolationType.WRONG_STATUS;

import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.Queue;
import io.fenceq.protocol.v1.TaskCounts;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks G1-G5 online, from what the clients of one process send and receive. Thread-safe.
 *
 * <p>Callers record a request before they send it and a response after they receive it. A rule then fires only if no
 * delay of any message explains the history. The one clock is the callers' own; the rules on durations assume only
 * that it runs at nearly the rate of the servers' clocks.
 */
public final class HistoryChecker {
    /** Allows for servers that count whole milliseconds. */
    private static final long ROUNDING_TOLERANCE_NANOS = 3_000_000;

    /** Allows for a server's clock that runs 1% faster than the checker's. */
    private static final long MIN_NANOS_PER_SERVER_MILLI = 990_000;

    /** A pending GetQueue request. */
    public static final class WatermarkRequest {
        private final int queueIndex;
        private final long sentNanos;
        private final List<PartitionHistory.Floor> floors;

        private WatermarkRequest(int queueIndex, long sentNanos, List<PartitionHistory.Floor> floors) {
            this.queueIndex = queueIndex;
            this.sentNanos = sentNanos;
            this.floors = floors;
        }
    }

    private final ViolationLog violations = new ViolationLog();
    private final LongAdder unverifiedHandOutCount = new LongAdder();
    private final LongSupplier clock;
    private final DispatchListener listener;
    private final FinishedTasks finishedTasks;
    private final TaskTable tasks;

    /** {@code finishedTaskCapacity} is the number of finished tasks that are remembered, at 32 bytes each. */
    public HistoryChecker(
            int queueCount,
            int partitionCount,
            int finishedTaskCapacity,
            LongSupplier clock,
            DispatchListener listener) {
        this.clock = clock;
        this.listener = listener;
        this.finishedTasks = new FinishedTasks(finishedTaskCapacity);
        this.tasks = new TaskTable(queueCount, partitionCount, finishedTasks, violations, listener);
    }

    public ViolationLog getViolations() {
        return violations;
    }

    /** Counts the hand-outs of finished tasks that were too old to be checked. */
    public long getUnverifiedHandOutCount() {
        return unverifiedHandOutCount.sum();
    }

    // ---- Producers ----

    public TaskHistory recordEnqueueCalled(TaskDescription description) {
        return tasks.addTask(description, clock.getAsLong());
    }

    /** Records the success of the first enqueue of {@code task} or of a repeat, called at {@code calledNanos}. */
    public void recordEnqueueAccepted(TaskHistory task, long calledNanos, EnqueueTaskResponse response) {
        synchronized (task.lock) {
            if (task.acknowledgedNanos < calledNanos && !response.getDuplicate()) {
                violations.addViolation(DUPLICATED_TASK, "a repeated enqueue was accepted as new", task);
            }
            task.acknowledgedNanos = Math.min(task.acknowledgedNanos, clock.getAsLong());
            tasks.recordTaskId(task, response.getPartition(), response.getTaskId());
        }
    }

    /** Records the final failure of the first enqueue of {@code task}, before its ordering key is resumed. */
    public void recordEnqueueFailed(TaskHistory task, boolean isOutcomeUnknown) {
        synchronized (task.lock) {
            task.hasEnqueueFailed = true;
            if (isOutcomeUnknown) {
                return;
            }
            if (task.taskId != 0) {
                violations.addViolation(APPLIED_REFUSED_REQUEST, "a delivered task's enqueue was refused", task);
                return;
            }
            task.isRefused = true;
            tasks.finishTask(task, clock.getAsLong());
        }
    }

    // ---- Hand-outs ----

    /** Returns the handle for later requests about this attempt, or null if those cannot be checked. */
    public @Nullable AttemptHistory recordHandOut(HandOut handOut) {
        TaskHistory task = tasks.findTask(handOut);
        if (task == null) {
            if (finishedTasks.isEvicted(handOut.taskIndex())) {
                unverifiedHandOutCount.increment();
            } else {
                violations.addViolation(CORRUPTED_TASK, "the task was never enqueued", handOut);
            }
            return null;
        }
        synchronized (task.lock) {
            if (!checkIdentity(task, handOut)) {
                return null;
            }
            long nowNanos = clock.getAsLong();
            tasks.applyAckWatermark(task, nowNanos, SKIPPED_TASK);
            if (!task.isFinished()) {
                tasks.finishPredecessors(task, nowNanos);
            } else if (handOut.attempt() > task.finalAttemptLimit || handOut.requestSentNanos() > task.finishedNanos) {
                violations.addViolation(REDELIVERED_FINISHED_TASK, "attempt " + handOut.attempt(), task);
            }
            if (task.highestAttempt == null && !task.isRestored) {
                recordFirstHandOut(task, nowNanos);
            }
            return recordAttempt(task, handOut, nowNanos);
        }
    }

    private boolean checkIdentity(TaskHistory task, HandOut handOut) {
        if (task.isRefused) {
            violations.addViolation(APPLIED_REFUSED_REQUEST, "a refused task was handed out", handOut);
            return false;
        }
        if (task.description.queueIndex() != handOut.queueIndex()
                || task.description.keyIndex() != handOut.keyIndex()
                || handOut.attempt() < 1) {
            violations.addViolation(CORRUPTED_TASK, "received as " + handOut, task);
            return false;
        }
        return tasks.recordTaskId(task, handOut.partition(), handOut.taskId());
    }

    private void recordFirstHandOut(TaskHistory task, long nowNanos) {
        TaskDescription description = task.description;
        if (nowNanos < addServerMillis(task.calledNanos, description.delayMillis())) {
            violations.addViolation(EARLY_HAND_OUT, "delayMillis is " + description.delayMillis(), task);
        }
        long dueNanos = description.scheduledNanos() + description.delayMillis() * 1_000_000;
        long releaseNanos = task.key.releaseSentNanos;
        listener.onFirstHandOut(description, Math.max(dueNanos, releaseNanos), nowNanos, releaseNanos > dueNanos);
    }

    private AttemptHistory recordAttempt(TaskHistory task, HandOut handOut, long nowNanos) {
        AttemptHistory attempt = task.findAttempt(handOut.attempt());
        boolean isNew = attempt == null;
        if (attempt == null) {
            attempt = new AttemptHistory(task, handOut.attempt(), handOut.workerIndex(), nowNanos);
            task.insertAttempt(attempt);
        } else if (attempt.workerIndex != handOut.workerIndex() || (attempt.isPushed && handOut.isPushed())) {
            violations.addViolation(
                    CONCURRENT_LEASE,
                    "attempt " + attempt.number + " was handed out again, to worker " + handOut.workerIndex(),
                    task);
        }
        attempt.isPushed |= handOut.isPushed();
        attempt.lastReceiptNanos = nowNanos;
        // No lease starts before its enqueue, whatever the server says.
        long startNanos = Math.max(handOut.leaseStartNanos(), task.calledNanos);
        attempt.guaranteedUntilNanos =
                Math.max(attempt.guaranteedUntilNanos, addServerMillis(startNanos, handOut.leaseMillis()));

        long supersededNanos = task.findSupersededNanos(attempt.number);
        if (handOut.requestSentNanos() > supersededNanos || isLeasedAt(attempt, supersededNanos)) {
            violations.addViolation(DECREASED_ATTEMPT, "attempt " + attempt.number + " followed a higher one", task);
        }
        if (isNew) {
            for (var lower = attempt.lowerAttempt; lower != null; lower = lower.lowerAttempt) {
                checkSuccession(lower, nowNanos);
            }
        }
        return attempt;
    }

    /** Checks that {@code attempt} could have been superseded by {@code supersededNanos}. */
    private void checkSuccession(AttemptHistory attempt, long supersededNanos) {
        if (isLeasedAt(attempt, supersededNanos)) {
            violations.addViolation(
                    CONCURRENT_LEASE, "superseded while attempt " + attempt.number + " was leased", attempt.task);
        }
        if (attempt.returnConfirmedNanos != TaskHistory.NEVER && supersededNanos < attempt.retryNotBeforeNanos) {
            violations.addViolation(
                    EARLY_HAND_OUT, "retried within the delay of attempt " + attempt.number, attempt.task);
        }
    }

    private static boolean isLeasedAt(AttemptHistory attempt, long nanos) {
        return !attempt.task.isRestored && nanos < attempt.guaranteedUntilNanos && nanos < attempt.returnSentNanos;
    }

    /** Returns the earliest time at which a server's timer of {@code millis}, set after {@code nanos}, can fire. */
    private static long addServerMillis(long nanos, long millis) {
        return nanos + millis * MIN_NANOS_PER_SERVER_MILLI - ROUNDING_TOLERANCE_NANOS;
    }

    // ---- Requests with a receipt ----

    public void recordCompletionSent(AttemptHistory attempt) {
        TaskHistory task = attempt.task;
        synchronized (task.lock) {
            long nowNanos = clock.getAsLong();
            tasks.applyAckWatermark(task, nowNanos, SKIPPED_TASK);
            if (!attempt.isCompletionSent && !task.isFinished()) {
                task.key.releaseSentNanos = nowNanos;
            }
            attempt.isCompletionSent = true;
        }
    }

    public void recordCompletionAccepted(AttemptHistory attempt, long sentNanos, boolean isDuplicate) {
        TaskHistory task = attempt.task;
        synchronized (task.lock) {
            boolean isStaleAttempt = attempt.isSuperseded
                    || attempt.returnConfirmedNanos != TaskHistory.NEVER
                    || task.findSupersededNanos(attempt.number) != TaskHistory.NEVER
                    || (task.completedAttempt != 0 && task.completedAttempt != attempt.number);
            if (isStaleAttempt) {
                reportStaleReceipt("completion of a stale attempt", attempt);
            } else if (!isDuplicate && (attempt.isCompletionApplied || sentNanos > task.finishedNanos)) {
                reportStaleReceipt("completion of a finished task", attempt);
            } else if (!isDuplicate
                    && task.partition != null
                    && task.partition.isEpochStale(attempt.lastReceiptNanos, sentNanos)) {
                reportStaleReceipt("completion with the epoch of an earlier owner", attempt);
            }
            attempt.isCompletionApplied |= !isDuplicate;
            task.completedAttempt = attempt.number;
            tasks.finishTask(task, clock.getAsLong());
        }
    }

    /** Records that a completion was answered with STALE_ATTEMPT. */
    public void recordCompletionRejected(AttemptHistory attempt) {
        TaskHistory task = attempt.task;
        synchronized (task.lock) {
            attempt.isSuperseded = true;
            if (task.completedAttempt == attempt.number
                    || (task.isFinished() && task.finalAttemptLimit == attempt.number)) {
                violations.addViolation(
                        APPLIED_REFUSED_REQUEST,
                        "only attempt " + attempt.number + " can have finished the task, but it was rejected as stale",
                        task);
            }
        }
    }

    public void recordExtensionAccepted(AttemptHistory attempt, long sentNanos, long leaseMillis) {
        TaskHistory task = attempt.task;
        synchronized (task.lock) {
            long supersededNanos = task.findSupersededNanos(attempt.number);
            attempt.lastReceiptNanos = clock.getAsLong();
            if (sentNanos > Math.min(supersededNanos, Math.min(task.finishedNanos, attempt.returnConfirmedNanos))) {
                reportStaleReceipt("extension of an ended attempt", attempt);
                return;
            }
            attempt.guaranteedUntilNanos =
                    Math.max(attempt.guaranteedUntilNanos, addServerMillis(sentNanos, leaseMillis));
            checkSuccession(attempt, supersededNanos);
        }
    }

    /** Records a failure or release that asks for a delay of at least {@code delayMillis} before the next attempt. */
    public void recordReturnSent(AttemptHistory attempt, long delayMillis) {
        synchronized (attempt.task.lock) {
            if (attempt.returnSentNanos == TaskHistory.NEVER) {
                attempt.returnSentNanos = clock.getAsLong();
                attempt.retryNotBeforeNanos = addServerMillis(attempt.returnSentNanos, delayMillis);
            }
        }
    }

    public void recordReturnAccepted(AttemptHistory attempt, long sentNanos) {
        TaskHistory task = attempt.task;
        synchronized (task.lock) {
            long supersededNanos = task.findSupersededNanos(attempt.number);
            if (sentNanos > supersededNanos || task.completedAttempt == attempt.number) {
                reportStaleReceipt("failure or release of an ended attempt", attempt);
                return;
            }
            attempt.returnConfirmedNanos = Math.min(attempt.returnConfirmedNanos, clock.getAsLong());
            checkSuccession(attempt, supersededNanos);
        }
    }

    private void reportStaleReceipt(String request, AttemptHistory attempt) {
        violations.addViolation(ACCEPTED_STALE_RECEIPT, request + ", attempt " + attempt.number, attempt.task);
    }

    // ---- Reads ----

    public WatermarkRequest recordWatermarksRequested(int queueIndex) {
        List<PartitionHistory.Floor> floors = Arrays.stream(tasks.getPartitions(queueIndex))
                .map(PartitionHistory::getFloor)
                .toList();
        return new WatermarkRequest(queueIndex, clock.getAsLong(), floors);
    }

    public void recordWatermarks(WatermarkRequest request, Queue queue) {
        PartitionHistory[] partitions = tasks.getPartitions(request.queueIndex);
        if (queue.getPartitionsCount() != partitions.length) {
            violations.addViolation(
                    ViolationType.UNEXPECTED_ERROR,
                    queue.getPartitionsCount() + " partitions instead of " + partitions.length,
                    queue.getQueue());
            return;
        }
        checkCounts(queue);
        for (int index = 0; index < partitions.length; index++) {
            partitions[index].recordSample(
                    queue.getPartitions(index),
                    request.floors.get(index),
                    request.sentNanos,
                    clock.getAsLong(),
                    "queue " + queue.getQueue() + ", partition " + index,
                    violations);
        }
    }

    private void checkCounts(Queue queue) {
        TaskCounts counts = queue.getCounts();
        List<Long> unfinishedCounts = List.of(
                counts.getWaiting(), counts.getReady(), counts.getLeased(), counts.getDelayed(), counts.getBlocked());
        boolean isEmpty = unfinishedCounts.stream().allMatch(count -> count == 0);
        if (unfinishedCounts.stream().anyMatch(count -> count < 0) || (isDrained(queue) && !isEmpty)) {
            violations.addViolation(
                    WRONG_STATUS,
                    "the counts of unfinished tasks are " + unfinishedCounts
                            + (isDrained(queue) ? " at equal watermarks" : ""),
                    queue.getQueue());
        }
    }

    /** True if the watermarks of each partition of {@code queue} are equal. */
    public static boolean isDrained(Queue queue) {
        return queue.getPartitionsList().stream()
                .allMatch(partition -> partition.getAckWatermark() == partition.getReadWatermark());
    }

    /** Records the answer to a GetTask request that was sent at {@code sentNanos}, after the task was acknowledged. */
    public void recordTaskStatus(TaskHistory task, long sentNanos, TaskStatus status) {
        synchronized (task.lock) {
            if (!tasks.recordTaskId(task, status.getPartition(), status.getTaskId())) {
                return;
            }
            boolean isFinished = status.getState() == TaskState.COMPLETED;
            boolean isStateWrong = isFinished
                    ? !task.isFinished() && task.findFinalAttemptLimit() < 0
                    : task.finishedNanos < sentNanos;
            if (isStateWrong || task.findSupersededNanos(status.getAttempt()) < sentNanos) {
                violations.addViolation(
                        WRONG_STATUS,
                        "GetTask returned " + status.getState() + " at attempt " + status.getAttempt(),
                        task);
            } else if (isFinished) {
                tasks.finishTask(task, clock.getAsLong());
            }
        }
    }

    // ---- End of a run ----

    /** True while some task that is known to exist cannot have been finished. */
    public boolean hasOpenTasks() {
        for (TaskHistory task : tasks.getUnfinishedTasks()) {
            synchronized (task.lock) {
                if (task.taskId != 0 && !task.isFinished() && task.findFinalAttemptLimit() < 0) {
                    return true;
                }
            }
        }
        return false;
    }

    /**
     * Judges the remaining tasks by the latest watermarks.
     *
     * @return the number of tasks that their queues still hold: a backlog, not a violation
     */
    public long finishHistory() {
        long backlogCount = 0;
        for (TaskHistory task : tasks.getUnfinishedTasks()) {
            synchronized (task.lock) {
                tasks.applyAckWatermark(task, clock.getAsLong(), LOST_TASK);
                if (task.taskId != 0 && !task.isFinished()) {
                    backlogCount++;
                }
            }
        }
        return backlogCount;
    }

    /** Describes up to {@code limit} unfinished tasks that are first in their keys' order. */
    public List<String> describeBacklog(int limit) {
        return tasks.getUnfinishedTasks().stream()
                .<String>mapMulti((task, descriptions) -> {
                    synchronized (task.lock) {
                        if (task.key.firstTask == task) {
                            descriptions.accept(task.toString());
                        }
                    }
                })
                .limit(limit)
                .toList();
    }
}
