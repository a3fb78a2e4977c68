package io.fenceq.core.shard.lifecycle;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.fenceq.core.call.NewTask;
import io.fenceq.core.common.QueueDefaults;
import io.fenceq.core.common.TaskKeyGrace;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.format.CorrectionRecords;
import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.format.MutableTaskRecord;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.format.SignalRecords;
import io.fenceq.core.lease.ForeignShardReader;
import io.fenceq.core.metrics.CoreMetrics.Counter;
import io.fenceq.core.proto.Continuation;
import io.fenceq.core.proto.PendingCancellation;
import io.fenceq.core.proto.Pull;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.ReceivedSignal;
import io.fenceq.core.proto.TaskBody;
import io.fenceq.core.proto.TaskRecord.Outcome;
import io.fenceq.core.proto.TaskSignals;
import io.fenceq.core.shard.deadline.DeadlineHandler;
import io.fenceq.core.shard.deadline.TaskDeadlines;
import io.fenceq.core.shard.feed.Feeds;
import io.fenceq.core.shard.operation.Operation;
import io.fenceq.core.shard.operation.OperationScheduler;
import io.fenceq.core.shard.partition.LeaseBudget;
import io.fenceq.core.shard.partition.Partitions;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.CombinedTasks;
import io.fenceq.core.shard.row.DataLossRow;
import io.fenceq.core.shard.row.DeduplicationRow;
import io.fenceq.core.shard.row.KeyRow;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.core.shard.split.Splits;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.FailTaskRequest;
import io.fenceq.protocol.v1.NextStep;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.Mutations;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every transition of a task, and the order of each ordering key.
 *
 * <p>Invariant: of the unfinished tasks of one key, only the key's current task is in a state other than WAITING, and
 * only finishing it makes the next one current.
 *
 * <p>A method that takes an {@link Operation} requires the further rows that it needs. If the operation is waiting
 * afterwards, the method has changed nothing.
 */
public final class TaskLifecycle implements DeadlineHandler, Preloadable {
    /** See OrderingKey.recently_cancelled. */
    public static final long CANCELLATION_WINDOW_MILLIS = Duration.ofMinutes(15).toMillis();

    private static final int MAX_PREFETCHED_BODY_BYTES = 4 << 10;
    private static final int MAX_EXTENSION_IDS = 32;

    public final TaskDeadlines deadlines;

    private final ShardStorage storage;
    private final Partitions partitions;
    private final CombinedTasks combinedTasks;
    private final DataLossRow dataLoss;
    private final Splits splits;
    private final ReplayMonitor replay;
    private final RowKeys rowKeys;
    private final KeyHistoryWriter history;
    private final TaskEvents events;

    public TaskLifecycle(
            ShardStorage storage,
            Partitions partitions,
            OperationScheduler operations,
            DataLossRow dataLoss,
            Feeds feeds,
            Splits splits,
            ForeignShardReader foreignReader,
            RowKeys rowKeys,
            LeaseBudget leaseBudget) {
        this.storage = storage;
        this.partitions = partitions;
        combinedTasks = operations.combinedTasks;
        this.dataLoss = dataLoss;
        this.splits = splits;
        this.rowKeys = rowKeys;
        history = new KeyHistoryWriter(storage);
        events = new TaskEvents(storage.context, partitions, feeds);
        deadlines = new TaskDeadlines(storage, operations, this, leaseBudget);
        replay = new ReplayMonitor(storage.context, foreignReader, deadlines::checkDeferredTasks);
    }

    @Override
    public int preloadMemory() {
        return history.preloadMemory() + events.preloadMemory() + splits.preloadMemory() + (int) dataLoss.getEpoch();
    }

    /** Writes the history entries since the last call. */
    public void encodeChanges(Mutations.Builder mutations) {
        history.encodeChanges(mutations);
    }

    /** Creates a task in a row that is absent or expired. The caller has called {@link #requireAppend} for {@code keyRow}, unless it is null. */
    public void createTask(
            TaskRow task, QueuePartition partition, NewTask newTask, long contentDigest, @Nullable RowDigest keyRow) {
        EnqueueTaskRequest options = newTask.options;
        task.body = newTask.body;
        if (task.getState() != TaskState.TASK_STATE_UNSPECIFIED) {
            task.requireOwnRows();
            long extraGraceMinutes = task.record.extraGraceMinutes;
            task.record = new MutableTaskRecord();
            task.record.extraGraceMinutes = extraGraceMinutes;
        }
        MutableTaskRecord record = task.record;
        record.queueId = partition.getQueueId();
        record.taskKey = newTask.taskKey;
        record.orderingKey = newTask.orderingKey;
        record.keyRow = keyRow;
        if (options.hasFairnessKey())
            record.fairnessKey = options.getFairnessKeyBytes().toByteArray();
        record.contentDigest = contentDigest;
        record.enqueueCallId = newTask.callId;
        record.enqueueCallIdPrefix = newTask.callIdPrefix;
        record.bodyBytes = task.body.length;
        record.enqueuedAt = storage.context.getWallMillis();
        record.runAt = options.getRunAt();
        if (options.getUseSharedDelay()) record.sharedDelayStartMillis = storage.tenure.getShardTimeMillis() + 1;
        if (options.hasScheduleAt()) {
            detachBody(task);
            setState(task, TaskState.SCHEDULED, options.getScheduleAt());
        } else {
            assignTaskId(task, partition);
            combinedTasks.addTask(task, partition);
            appendTask(task, partition, toDeadline(options.getDelayMillis()));
        }
        events.publishEvent(task, partition, TaskEvent.Type.ENQUEUED);
        storage.context.metrics.increment(Counter.ENQUEUED_TASKS);
    }

    public void startAttempt(TaskRow task, Pull pull) {
        checkState(task.getState() == TaskState.READY, "leasing a task in state %s", task.getState());
        checkState(task.record.pendingCancellation == null, "leasing the cancelled taskId=%s", task.record.taskId);
        long leaseMillis = pull.getLeaseMillis() > 0
                ? pull.getLeaseMillis()
                : getSettings(task).getLeaseMillis();
        if (task.record.signals != null) endSignalWait(task, task.record.signals);
        dataLoss.skipLostAttempts(task.record);
        task.record.attempt++;
        task.attemptStartNanos = storage.context.getNanos();
        task.record.sharedDelayStartMillis = 0;
        task.record.outcome = Outcome.OPEN;
        task.record.leaseSecret = storage.context.random.nextLong();
        task.record.sessionId = pull.getSessionId();
        QueuePartition partition = partitions.getPartition(task);
        QueueDescriptor queue = partition.getDescriptor();
        boolean mayHaveRedrivePolicy =
                queue.hasHasRedrivePolicy() ? queue.getHasRedrivePolicy() : !pull.hasRequiresConfirmation();
        task.record.isUnconfirmed = pull.getRequiresConfirmation() || mayHaveRedrivePolicy;
        if (task.record.isUnconfirmed) task.record.unconfirmedAttemptCount++;
        task.record.leaseMillis = leaseMillis;
        events.addLease(task, partition, pull.getWorkerIdBytes());
        task.record.extensionIds = List.of();
        setState(task, TaskState.LEASED, toDeadline(leaseMillis));
        storage.context.metrics.increment(Counter.LEASED_TASKS);
    }

    /** A signal that follows the timeout still counts until the first attempt, whose outcome all later ones share. */
    private void endSignalWait(TaskRow task, TaskSignals signals) {
        if (!SignalRecords.isAwaiting(signals)) return;
        task.record.signals = signals.toBuilder().setIsTimedOut(true).build();
        events.publishEvent(task, TaskEvent.Type.SIGNAL_TIMED_OUT, signals.getAwaitedName());
    }

    /** The task is unfinished or dead-lettered, and has no signal of that name. */
    public void addSignal(Operation operation, TaskRow task, ReceivedSignal signal) {
        if (!requireKey(operation, task)) return;
        boolean wasAwaiting = SignalRecords.isAwaiting(task.record.signals);
        task.markChanged();
        task.record.signals = SignalRecords.addReceived(task.record.signals, signal);
        events.publishEvent(task, TaskEvent.Type.SIGNALED, signal.getName());
        if (task.record.isSuccessor) {
            requireNonNull(findKey(task)).replaceSuccessorPointer(task);
        } else if (task.getState() == TaskState.READY) {
            // A pointer has the record's size, which limits a poll's response, and can have a copy of the record.
            partitions.getPartition(task).readyTasks.replacePointers(task);
        } else if (task.getState() == TaskState.LEASED) {
            // The lease budget must count the larger record.
            setState(task, TaskState.LEASED, task.record.deadlineMillis);
        } else if (wasAwaiting && !SignalRecords.isAwaiting(task.record.signals) && !task.hasLostStep()) {
            makeRunnable(task, toRetryDeadline(task, 0));
        }
    }

    /** Raises the deadline of an open attempt, and restores its lease if that has expired. */
    public void extendLease(TaskRow task, long leaseMillis) {
        long currentMillis = task.getState() == TaskState.LEASED ? task.record.deadlineMillis : 0;
        setLeaseDeadline(task, Math.max(currentMillis, toDeadline(leaseMillis)));
    }

    private void setLeaseDeadline(TaskRow task, long deadlineMillis) {
        if (task.getState() != TaskState.LEASED) events.publishEvent(task, TaskEvent.Type.LEASE_RESTORED, "");
        setState(task, TaskState.LEASED, deadlineMillis);
    }

    /**
     * Like {@link #extendLease}, but the first copy of {@code extensionId} also lowers the deadline, and a copy that follows
     * a later ID changes nothing.
     */
    public void replaceLease(TaskRow task, long leaseMillis, long extensionId) {
        if (addExtensionId(task, extensionId)) setLeaseDeadline(task, toDeadline(leaseMillis));
        else if (task.record.extensionIds.indexOf(extensionId) == task.record.extensionIds.size() - 1)
            extendLease(task, leaseMillis);
    }

    /** The first copy of {@code extensionId} ends the lease. The attempt stays open until the next begins. */
    public void releaseLease(Operation operation, TaskRow task, long extensionId) {
        if (!requireKey(operation, task) || !addExtensionId(task, extensionId) || task.getState() != TaskState.LEASED)
            return;
        events.addEvent(task, TaskEvent.Type.RELEASED, "");
        makeRunnable(task, toRetryDeadline(task, 0));
    }

    /** Returns false if the attempt already has {@code extensionId}. */
    private static boolean addExtensionId(TaskRow task, long extensionId) {
        List<Long> extensionIds = task.record.extensionIds;
        if (extensionIds.contains(extensionId)) return false;
        task.markChanged();
        task.record.extensionIds = Stream.concat(extensionIds.stream(), Stream.of(extensionId))
                .skip(extensionIds.size() == MAX_EXTENSION_IDS ? 1 : 0)
                .toList();
        return true;
    }

    /** Records whether the latest attempt is known to have reached a worker. */
    public void setAttemptConfirmed(TaskRow task, boolean isConfirmed) {
        if (task.record.isUnconfirmed != isConfirmed) return;
        task.markChanged();
        task.record.isUnconfirmed = !isConfirmed;
        task.record.unconfirmedAttemptCount += isConfirmed ? -1 : 1;
    }

    /** Makes the receipt of an expired attempt stale. */
    public void closeAttempt(TaskRow task) {
        task.record.outcome = Outcome.CLOSED;
        task.markChanged();
    }

    public void completeAttempt(Operation operation, TaskRow task, @Nullable ByteString result) {
        if (!requireKeyRelease(operation, task)) return;
        task.record.result = result;
        task.record.outcome = Outcome.COMPLETED;
        QueuePartition partition = partitions.getPartition(task);
        partition.lastAttemptNanos = storage.context.getNanos() - task.attemptStartNanos;
        events.addCompletion(task, partition);
        finishTask(task, TaskState.COMPLETED);
        storage.tenure.recordCompletion();
        storage.context.metrics.increment(Counter.COMPLETED_TASKS);
    }

    /** Completes the current step and starts the next in {@code target}. The task stays its key's current task. */
    public void continueTask(Operation operation, TaskRow task, QueuePartition target, NextStep step, int callId) {
        if (!requireKey(operation, task)) return;
        MutableTaskRecord record = task.record;
        Continuation continuation = Continuation.newBuilder()
                .setAttempt(record.attempt)
                .setLeaseSecret(record.leaseSecret)
                .setCallId(callId)
                .setQueue(step.getQueue())
                .setContentDigest(rowKeys.digestContent("", step.getPayload()))
                .build();
        events.addEvent(task, TaskEvent.Type.CONTINUED, step.getQueue());
        addContinuation(record, continuation);
        moveToPartition(task, target);
        record.outcome = Outcome.CLOSED;
        record.failureCount = 0;
        record.skippedAttemptCount = record.attempt;
        record.unconfirmedAttemptCount = 0;
        record.isUnconfirmed = false;
        record.runAt = 0;
        record.corrections = null;
        record.pendingCancellation = null;
        replaceBody(task, TaskBody.newBuilder().setPayload(step.getPayload()).putAllHeaders(step.getHeadersMap()));

        record.signals =
                SignalRecords.beginStep(record.signals, step.getAwaitSignal().getName());
        long delayMillis = SignalRecords.isAwaiting(record.signals)
                ? step.getAwaitSignal().getTimeoutMillis()
                : step.getDelayMillis();
        makeRunnable(task, toRetryDeadline(task, delayMillis));
        storage.tenure.recordCompletion();
        storage.context.metrics.increment(Counter.CONTINUED_STEPS);
    }

    /** The task's step has ended in a lost commit, and its queue is deleted. The task returns to its first queue, for an operator to decide. */
    public void blockLostStep(Operation operation, TaskRow task) {
        if (!requireKey(operation, task)) return;
        TaskState state = task.getState() == TaskState.DEAD_LETTERED ? TaskState.DEAD_LETTERED : TaskState.BLOCKED;
        QueuePartition origin = partitions.getOriginPartition(task);
        // The time of a dead letter's last event is in the key of its history entry.
        if (state != TaskState.DEAD_LETTERED) {
            events.addEvent(
                    task,
                    TaskEvent.Type.BLOCKED,
                    "the store has lost what followed the step in the deleted queue="
                            + partitions.getPartition(task).getQueueName());
        }
        addContinuation(
                task.record,
                Continuation.newBuilder().setQueue(origin.getQueueName()).build());
        // The move makes the task WAITING, which counts as unacknowledged, unlike DEAD_LETTERED.
        origin.counters.moveOwnTask(task.getState(), TaskState.WAITING);
        moveToPartition(task, origin);
        task.record.outcome = Outcome.CLOSED;
        setState(task, task.record.isSuccessor ? TaskState.WAITING : state, 0);
    }

    private static void addContinuation(MutableTaskRecord record, Continuation continuation) {
        record.continuations = Stream.concat(record.continuations.stream(), Stream.of(continuation))
                .toList();
    }

    public void failAttempt(Operation operation, TaskRow task, FailTaskRequest request) {
        boolean isFinal = request.getPermanent() || TaskRetryPolicy.isLastAttempt(task, getSettings(task));
        if (!requireFailure(operation, task, isFinal)) return;
        task.record.outcome = Outcome.FAILED;
        countFailure(task, Counter.FAILED_ATTEMPTS);
        events.addEvent(task, TaskEvent.Type.FAILED, request.getError());
        long delayMillis = request.hasRetryDelayMillis()
                ? request.getRetryDelayMillis()
                : TaskRetryPolicy.drawBackoffMillis(task, getSettings(task), storage.context.random);
        applyRetryPolicy(task, isFinal, delayMillis);
    }

    /** Finishes a task whose copy is in the dead-letter queue {@code targetQueue}. It has not been processed, so it is not completed. */
    public void finishMovedTask(Operation operation, TaskRow task, String targetQueue) {
        if (!requireKeyRelease(operation, task)) return;
        task.record.outcome = Outcome.FAILED;
        events.addEvent(task, TaskEvent.Type.DEAD_LETTERED, targetQueue);
        if (task.record.pendingCancellation != null) makeRunnable(task, 0);
        else cancelTask(task, "moved to the dead-letter queue " + targetQueue, "");
    }

    public void releaseAttempt(Operation operation, TaskRow task, long delayMillis) {
        if (!requireKey(operation, task)) return;
        task.record.outcome = Outcome.RELEASED;
        events.addEvent(task, TaskEvent.Type.RELEASED, "");
        makeRunnable(task, toRetryDeadline(task, delayMillis));
    }

    /** The task keeps its key and its position. Its attempt stays open until the next begins, or the task is blocked. */
    @Override
    public void expireLease(Operation operation, TaskRow task) {
        boolean isFinal = TaskRetryPolicy.isLastAttempt(task, getSettings(task));
        if (!requireFailure(operation, task, isFinal)) return;
        if (isFinal) task.record.outcome = Outcome.CLOSED;
        countFailure(task, Counter.EXPIRED_LEASES);
        events.addEvent(task, TaskEvent.Type.EXPIRED, "");
        applyRetryPolicy(task, isFinal, 0);
    }

    @Override
    public void endDelay(Operation operation, TaskRow task) {
        if (task.record.pendingCancellation != null)
            continueCancellation(operation, task, task.record.pendingCancellation);
        else if (requireKey(operation, task)) makeRunnable(task, 0);
    }

    /** Cancels a leased task once its attempt has ended, unless that completes the step. */
    public void requestCancellation(TaskRow task, PendingCancellation cancellation) {
        events.publishEvent(
                task,
                TaskEvents.createEvent(TaskEvent.Type.CANCELLATION_REQUESTED, cancellation.getReason())
                        .setActor(cancellation.getActor()));
        setPendingCancellation(task, cancellation);
    }

    public void withdrawCancellation(TaskRow task, String reason, String actor) {
        events.publishEvent(
                task,
                TaskEvents.createEvent(TaskEvent.Type.CANCELLATION_WITHDRAWN, reason)
                        .setActor(actor));
        setPendingCancellation(task, null);
    }

    private void setPendingCancellation(TaskRow task, @Nullable PendingCancellation cancellation) {
        checkState(task.getState() == TaskState.LEASED, "a pending cancellation in state %s", task.getState());
        task.record.pendingCancellation = cancellation;
        // The lease budget must count the changed record.
        setState(task, TaskState.LEASED, task.record.deadlineMillis);
    }

    /** Cancels one successor at a time, and last the task, which holds the key until then. */
    private void continueCancellation(Operation operation, TaskRow task, PendingCancellation cancellation) {
        DeduplicationRow window = task.hasOrderingKey()
                ? operation.requireDeduplication(RowKeys.forKeyCancellation(task.record.getKeyRow()))
                : null;
        if (!requireKeyRelease(operation, task)) return;
        KeyRow key = findKey(task);
        IndexEntry successor = key == null || key.successorCount == 0
                ? null
                : key.getSuccessors().peekFirst();
        if (successor != null && successor.taskId() < cancellation.getSuccessorIdLimit()) {
            cancelTask(getLoadedTask(successor), cancellation.getReason(), cancellation.getActor());
            makeRunnable(task, 0);
            return;
        }
        if (window != null) window.openWindow(task, CANCELLATION_WINDOW_MILLIS);
        cancelTask(task, cancellation.getReason(), cancellation.getActor());
    }

    @Override
    public void appendScheduledTask(TaskRow task) {
        // If the task must wait, monitoring counts its age from this time on.
        appendExistingTask(task, storage.tenure.getShardTimeMillis());
    }

    @Override
    public long getGroupId(TaskRow task) {
        return partitions.getPartition(task).getDescriptor().getGroup().getGroupId();
    }

    @Override
    public Set<Long> findGroupsAwaitingReplay() {
        if (dataLoss.getEpoch() == 0) return Set.of();
        return Stream.concat(
                        partitions.evicted.getReplayDescriptors().stream(),
                        partitions.resident.getPartitions().stream()
                                .filter(partition -> partition.countTasks(TaskState.SCHEDULED) > 0)
                                .map(QueuePartition::getDescriptor))
                .filter(replay::awaitsReplay)
                .map(queue -> queue.getGroup().getGroupId())
                .collect(Collectors.toSet());
    }

    public void retryTask(Operation operation, TaskRow task, String reason, String actor) {
        if (!requireKey(operation, task)) return;
        task.record.failureCount = 0;
        partitions.getPartition(task).removeBackoff(task.record.taskId);
        events.addEvent(
                task, TaskEvents.createEvent(TaskEvent.Type.RETRIED, reason).setActor(actor));
        makeRunnable(task, 0);
    }

    /** Retries a blocked task with another payload. Its content digest stays, so a repeat of its enqueue is still a duplicate. */
    public void correctTask(Operation operation, TaskRow task, ByteString payload, String reason, String actor) {
        operation.requireBody(task);
        if (!requireKey(operation, task)) return;
        TaskBody body = RowValues.parseValue(TaskBody.parser(), requireNonNull(task.body));
        // An unchanged payload must not give a payment a second idempotency key.
        if (!body.getPayload().equals(payload)) {
            task.record.corrections = CorrectionRecords.addCorrection(task.record, body.getPayload(), payload);
            replaceBody(task, body.toBuilder().setPayload(payload));
            events.addEvent(
                    task,
                    TaskEvents.createEvent(TaskEvent.Type.CORRECTED, reason).setActor(actor));
        }
        retryTask(operation, task, reason, actor);
    }

    /** The caller has called {@link #requireKeyRelease}, or has already cancelled every successor. */
    public void cancelTask(TaskRow task, String reason, String actor) {
        if (task.record.outcome == Outcome.OPEN) task.record.outcome = Outcome.CLOSED;
        releaseDeadLetter(task);
        events.addEvent(
                task, TaskEvents.createEvent(TaskEvent.Type.CANCELLED, reason).setActor(actor));
        finishTask(task, TaskState.CANCELLED);
    }

    public void redriveTask(Operation operation, TaskRow task, String reason, String actor) {
        operation.requireBody(task);
        if (!requireAppend(operation, task)) return;
        task.record.failureCount = 0;
        task.record.outcome = Outcome.CLOSED;
        releaseDeadLetter(task);
        events.addEvent(
                task, TaskEvents.createEvent(TaskEvent.Type.REDRIVEN, reason).setActor(actor));
        dataLoss.skipLostAttempts(task.record);
        task.record.firstTaskId = task.record.getFirstTaskId();
        appendExistingTask(task, 0);
    }

    public void rescheduleTask(TaskRow task, long scheduleAt, String reason, String actor) {
        events.addEvent(
                task, TaskEvents.createEvent(TaskEvent.Type.RESCHEDULED, reason).setActor(actor));
        setState(task, TaskState.SCHEDULED, scheduleAt);
    }

    public void runTaskNow(Operation operation, TaskRow task, String reason, String actor) {
        if (!requireAppend(operation, task)) return;
        events.addEvent(
                task, TaskEvents.createEvent(TaskEvent.Type.RUN_NOW, reason).setActor(actor));
        appendExistingTask(task, 0);
    }

    public void setKeyPaused(Operation operation, KeyRow key, long groupId, boolean isPaused, boolean isTemporary) {
        if (isTemporary && key.isPaused && !key.isPauseTemporary) return;
        TaskRow current = key.hasCurrentTask() ? operation.requireTask(key.getCurrentTask()) : null;
        if (operation.isWaiting()) return;
        key.isPaused = isPaused;
        key.isPauseTemporary = isPaused && isTemporary;
        key.pausedGroupId = isPaused ? groupId : 0;
        key.markChanged();
        if (current != null && current.getState() == (isPaused ? TaskState.READY : TaskState.WAITING)) {
            makeRunnable(current, current.record.deadlineMillis);
        }
    }

    /** Requires what a new task of {@code key} in {@code partition} changes: the current task, which may inherit its priority. */
    public static void requireAppend(Operation operation, QueuePartition partition, KeyRow key) {
        if (partition.getSettings().getPriority() > 0 && key.hasCurrentTask())
            operation.requireTask(key.getCurrentTask());
    }

    @Override
    public boolean requireAppend(Operation operation, TaskRow task) {
        if (!requireKey(operation, task)) return false;
        if (task.hasOrderingKey())
            requireAppend(operation, partitions.getPartition(task), operation.requireKeyOf(task));
        return !operation.isWaiting();
    }

    /** Requires what finishing the task changes: its key, and the successor that becomes current. */
    public boolean requireKeyRelease(Operation operation, TaskRow task) {
        if (!requireKey(operation, task)) return false;
        KeyRow key = findKey(task);
        if (key == null || !isCurrent(key, task) || key.successorCount == 0) return true;
        IndexEntry successor = key.getSuccessors().peekFirst();
        if (successor == null) {
            checkState(!key.getSuccessors().isComplete(), "missing successors of taskId=%s", task.record.taskId);
            key.loadSuccessors(operation);
        } else {
            operation.requireSuccessor(successor, task);
        }
        return !operation.isWaiting();
    }

    /** Also reads the body of a successor that will be due at once, so that its lease shares the completion's commit. */
    public void prefetchKeyRelease(Operation operation, TaskRow task) {
        if (!requireKeyRelease(operation, task)) return;
        KeyRow key = requireNonNull(findKey(task));
        long readyCount = partitions.getPartition(task).countTasks(TaskState.READY);
        if (key.successorCount == 0 || readyCount > storage.context.options.maxPageRows()) return;
        IndexEntry successor = requireNonNull(key.getSuccessors().peekFirst());
        if (successor.bodyBytes() > MAX_PREFETCHED_BODY_BYTES) return;
        getLoadedTask(successor).loadBody(operation);
    }

    /** Returns the shard time until which a task key that is finished now is remembered. */
    public long getRetentionEndMillis(QueuePartition partition) {
        long retentionMillis = partition.getSettings().getTaskKeyRetentionMillis();
        return retentionMillis == QueueDefaults.RETAIN_FOREVER ? Mutations.NEVER_EXPIRES : toDeadline(retentionMillis);
    }

    private boolean requireKey(Operation operation, TaskRow task) {
        if (task.hasOrderingKey()) operation.requireKeyOf(task);
        return !operation.isWaiting();
    }

    private boolean requireFailure(Operation operation, TaskRow task, boolean isFinal) {
        if (!isFinal || !getSettings(task).getDeadLetter()) return requireKey(operation, task);
        operation.requireBody(task);
        return requireKeyRelease(operation, task);
    }

    private void appendExistingTask(TaskRow task, long dueMillis) {
        QueuePartition partition = partitions.getPartition(task);
        assignTaskId(task, partition);
        appendTask(task, partition, dueMillis);
        events.publishEvent(task, TaskEvent.Type.APPENDED, "");
    }

    private void assignTaskId(TaskRow task, QueuePartition partition) {
        storage.tenure.skipTaskIds(partition.getDescriptor().getGroup().getTaskIdFloor());
        task.record.taskId = storage.tenure.allocateTaskId();
    }

    /** Puts a task that has just got its ID last in the order of its key. The caller has called {@link #requireAppend}. */
    private void appendTask(TaskRow task, QueuePartition partition, long dueMillis) {
        task.isInIndexWindow = true;
        if (task.record.bodyId == 0) storage.tenure.requestCommit(task.record.bodyBytes);
        partitions.getOriginPartition(task).counters.advanceReadWatermark(task.record.taskId);
        partition.prepaidHandOuts.recordEnqueue(task.record.bodyBytes, partition.countTasks(TaskState.LEASED) > 0);
        KeyRow key = findKey(task);
        if (key != null && key.hasCurrentTask()) {
            setState(task, TaskState.WAITING, dueMillis);
            task.record.successorPriority = partition.getSettings().getPriority();
            key.addSuccessor(task);
            if (task.record.successorPriority > 0)
                inheritPriority((TaskRow) storage.rows.getLoadedRow(RowKeys.TASK, key.getCurrentTask()), key);
        } else {
            if (key != null) setCurrent(key, task);
            makeRunnable(task, dueMillis);
        }
    }

    private void replaceBody(TaskRow task, TaskBody.Builder body) {
        task.body = body.build().toByteArray();
        task.record.bodyBytes = task.body.length;
        detachBody(task);
    }

    /** Stores the task's new body under an ID of its own, because its task ID has another body or does not exist yet. */
    private void detachBody(TaskRow task) {
        task.record.bodyId = storage.tenure.allocateTaskId();
        storage.tenure.requestCommit(task.record.bodyBytes);
    }

    /** Counts the current step as completed and the next as waiting. The task as a whole stays unfinished. */
    private void moveToPartition(TaskRow task, QueuePartition target) {
        countContinuedTask(task, -1);
        setStepState(task, partitions.getPartition(task), TaskState.COMPLETED, 0);
        task.record.originQueueId = task.record.getOriginQueueId();
        task.record.queueId = target.getQueueId();
        task.record.state = TaskState.TASK_STATE_UNSPECIFIED;
        setStepState(task, target, TaskState.WAITING, 0);
        countContinuedTask(task, 1);
    }

    private void countContinuedTask(TaskRow task, int delta) {
        if (task.record.queueId != task.record.getOriginQueueId())
            partitions.getOriginPartition(task).counters.addContinuedCount(delta);
    }

    /** Lets a task that holds its key, or has none, run from {@code dueMillis} on. */
    private void makeRunnable(TaskRow task, long dueMillis) {
        if (task.record.pendingCancellation != null) {
            // The timer reads the rows that the cancellation needs.
            if (task.record.outcome == Outcome.OPEN) task.record.outcome = Outcome.CLOSED;
            setState(task, TaskState.DELAYED, toDeadline(1));
            return;
        }
        KeyRow key = findKey(task);
        boolean awaitsRunAt = task.record.runAt != 0 && task.record.runAt > storage.context.getWallMillis();
        long deadlineMillis = partitions.getPartition(task).sharedDelay.getDueMillis(task, dueMillis);
        long nowMillis = storage.tenure.getShardTimeMillis();
        if (task.hasLostStep()) setState(task, TaskState.BLOCKED, 0);
        else if (key != null && key.isPaused) setState(task, TaskState.WAITING, dueMillis);
        else if (deadlineMillis > nowMillis) setState(task, TaskState.DELAYED, deadlineMillis);
        else if (awaitsRunAt) setState(task, TaskState.DELAYED, 0);
        else setState(task, TaskState.READY, nowMillis);
        if (key != null && key.getMaxSuccessorPriority() > 0) inheritPriority(task, key);
    }

    private void inheritPriority(TaskRow current, KeyRow key) {
        if (current.getState() == TaskState.READY)
            partitions.getPartition(current).readyTasks.raisePriority(current, key.getMaxSuccessorPriority());
    }

    /** Call before adding the failure's event. */
    private void countFailure(TaskRow task, Counter counter) {
        if (TaskRetryPolicy.isFailureCounted(task)) return;
        task.record.failureCount++;
        storage.context.metrics.increment(counter);
    }

    private void applyRetryPolicy(TaskRow task, boolean isFinal, long retryDelayMillis) {
        if (!isFinal || task.record.pendingCancellation != null) {
            partitions
                    .getPartition(task)
                    .recordRetriedFailure(task.record.taskId, task.record.failureCount, retryDelayMillis);
            makeRunnable(task, toRetryDeadline(task, retryDelayMillis));
        } else if (getSettings(task).getDeadLetter()) {
            events.addEvent(task, TaskEvent.Type.DEAD_LETTERED, "");
            storage.tenure.requestCommit(task.record.bodyBytes);
            releaseKey(task);
            setState(task, TaskState.DEAD_LETTERED, 0);
            storage.waiters.wakeAfterCommit(task.digest);
            history.addEntry(task);
        } else {
            events.addEvent(task, TaskEvent.Type.BLOCKED, "");
            setState(task, TaskState.BLOCKED, 0);
        }
    }

    /** Call before adding the task's next event. */
    private void releaseDeadLetter(TaskRow task) {
        if (task.getState() != TaskState.DEAD_LETTERED) return;
        history.releaseDeadLetter(task, getRetentionEndMillis(partitions.getOriginPartition(task)));
    }

    /** Finishes a task permanently. Only what a repeated enqueue, a repeated outcome or GetTask needs remains. */
    private void finishTask(TaskRow task, TaskState state) {
        releaseKey(task);
        countContinuedTask(task, -1);
        QueuePartition origin = partitions.getOriginPartition(task);
        setState(task, state, getRetentionEndMillis(origin));
        task.record.extraGraceMinutes = Math.max(
                task.record.extraGraceMinutes,
                TaskKeyGrace.getExtraMinutes(origin.getSettings().getTaskKeyRetentionMillis()));
        task.body = null;
        history.addEntry(task);
        storage.waiters.wakeAfterCommit(task.digest);
        task.record.clearUnfinishedFields();
    }

    private void releaseKey(TaskRow task) {
        KeyRow key = findKey(task);
        if (key == null) return;
        if (task.record.isSuccessor) {
            key.removeSuccessor(task);
        } else if (isCurrent(key, task) && key.successorCount == 0) {
            key.currentTask = null;
            key.currentTaskId = 0;
            key.markChanged();
        } else if (isCurrent(key, task)) {
            TaskRow successor = getLoadedTask(requireNonNull(key.getSuccessors().peekFirst()));
            key.removeSuccessor(successor);
            setCurrent(key, successor);
            successor.isInIndexWindow = true;
            makeRunnable(successor, successor.record.deadlineMillis);
        }
    }

    /** The one place where a task's state changes, with the counts, indexes and watermark that follow it. */
    private void setState(TaskRow task, TaskState state, long deadlineMillis) {
        QueuePartition partition = partitions.getPartition(task);
        QueuePartition origin = task.record.originQueueId == 0 ? partition : partitions.getOriginPartition(task);
        boolean isNewState = state != task.getState();
        origin.counters.moveOwnTask(task.getState(), state);
        setStepState(task, partition, state, deadlineMillis);
        if (isNewState) splits.recordStateChange(partition.getDescriptor().getGroup(), task);
    }

    private void setStepState(TaskRow task, QueuePartition partition, TaskState state, long deadlineMillis) {
        TaskState previousState = task.getState();
        task.markChanged();
        if (previousState == TaskState.LEASED && state != previousState) task.requireOwnRows();
        switch (previousState) {
            case READY -> partition.readyTasks.removeTask(task, /* isLeased= */ state == TaskState.LEASED);
            case DELAYED, SCHEDULED -> deadlines.removeDelayedTask(task);
            case LEASED -> deadlines.removeLease(task);
            default -> {}
        }
        if (state != TaskState.READY) task.record.inheritedPriority = 0;
        task.record.state = state;
        task.record.deadlineMillis = deadlineMillis;
        boolean isNewTask = previousState == TaskState.TASK_STATE_UNSPECIFIED && task.record.getStep() == 1;
        if (!isNewTask && !task.isRetired() && (state != previousState || task.isScheduled())) {
            task.record.stateChangeId = storage.tenure.getTaskIdLimit();
            partitions.moveTracker.recordMove(partition.getQueueId(), task.record.getEntryId());
        }
        switch (state) {
            case READY -> task.isInIndexWindow = partition.readyTasks.addTask(task);
            case DELAYED, SCHEDULED -> task.isInIndexWindow = deadlines.addDelayedTask(task);
            case LEASED -> deadlines.addLease(task);
            case COMPLETED, CANCELLED, BLOCKED, DEAD_LETTERED -> partition.removeBackoff(task.record.taskId);
            default -> {}
        }
        partition.counters.recordBodySize(task.record.bodyBytes);
        partition.counters.moveTask(previousState, state);
        partition.sharedDelay.moveTask(task, previousState, state);
    }

    private static void setCurrent(KeyRow key, TaskRow task) {
        key.currentTask = task.digest;
        key.currentTaskId = task.record.taskId;
        key.markChanged();
    }

    private static boolean isCurrent(KeyRow key, TaskRow task) {
        return key.currentTaskId == task.record.taskId;
    }

    /** Returns null if the task has no ordering key, or has not joined its order. */
    private @Nullable KeyRow findKey(TaskRow task) {
        if (task.leasedKey != null) return task.leasedKey;
        RowDigest keyRow = task.record.keyRow;
        return keyRow != null && task.record.taskId != 0
                ? (KeyRow) storage.rows.getLoadedRow(RowKeys.KEY, keyRow)
                : null;
    }

    private TaskRow getLoadedTask(IndexEntry entry) {
        return (TaskRow) storage.rows.getLoadedRow(RowKeys.TASK, entry.taskRow());
    }

    private QueueSettings getSettings(TaskRow task) {
        return partitions.getPartition(task).getSettings();
    }

    private long toRetryDeadline(TaskRow task, long delayMillis) {
        return toDeadline(Math.max(delayMillis, dataLoss.getMinRetryDelayMillis(task.record)));
    }

    /** Returns the shard time at which {@code delayMillis} have fully passed, or 0 if there is no delay. */
    private long toDeadline(long delayMillis) {
        return delayMillis <= 0 ? 0 : storage.tenure.getShardTimeMillis() + delayMillis + 1;
    }
}
