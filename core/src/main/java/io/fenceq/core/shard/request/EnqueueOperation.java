package io.fenceq.core.shard.request;

import static com.google.common.base.Preconditions.checkState;
import static io.fenceq.core.common.Context.CALL_TIMEOUT_MILLIS;
import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import io.fenceq.core.call.NewTask;
import io.fenceq.core.call.ShardCall;
import io.fenceq.core.common.TaskKeyGrace;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.metrics.CoreMetrics.Counter;
import io.fenceq.core.proto.DeduplicationRecord;
import io.fenceq.core.proto.Passage;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.filter.AncestorFilter;
import io.fenceq.core.shard.lifecycle.TaskLifecycle;
import io.fenceq.core.shard.partition.QueuePartition;
import io.fenceq.core.shard.row.DeduplicationRow;
import io.fenceq.core.shard.row.KeyRow;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.EnqueueResult;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.EnqueueTasksResponse;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.OriginalTask;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.wire.FieldWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Enqueues tasks in list order, and those of one ordering key atomically. */
final class EnqueueOperation extends RequestOperation {
    /** An enqueue waits at its gateway for a deduplication window that certainly ends within this time. */
    private static final long MAX_WINDOW_WAIT_MILLIS = CALL_TIMEOUT_MILLIS - 1_000;

    private final class Item {
        final NewTask newTask;
        final QueuePartition partition;
        final TaskRow task;
        final @Nullable RowDigest keyRow;
        final long contentDigest;

        // The task key's retention is judged as of a shard time in this range. The bounds are equal if the task has its
        // own age, and this try was not delayed.
        final long firstTryMillis;
        final long latestFirstTryMillis;

        final @Nullable WindowRows deduplication;
        final @Nullable WindowRows alternateDeduplication;
        final @Nullable PurgedWindows purgedWindows;
        final @Nullable PredecessorCheck predecessor;

        @Nullable
        DeduplicationRow discardedTaskKey;

        @Nullable
        Problem refusal;

        /** What the ancestors of a split group's partition know of the task. */
        final Passage.Task inherited;

        /** Requires the task's rows. */
        Item(NewTask newTask, int index) {
            RowKeys rowKeys = shard.resources.rowKeys;
            this.newTask = newTask;
            firstTryMillis = EnqueueAge.getFirstTryMillis(shard, call, newTask);
            latestFirstTryMillis = EnqueueAge.getLatestFirstTryMillis(shard, call, newTask, firstTryMillis);
            inherited = index < request.getPassage().getTasksCount()
                    ? request.getPassage().getTasks(index)
                    : Passage.Task.getDefaultInstance();
            long queueId = newTask.queueId;
            partition = requirePartition(queueId);
            task = requireNewTask(partition, newTask.getTaskRow());
            contentDigest = rowKeys.digestContent(
                    newTask.orderingKey, newTask.body, newTask.payloadOffset, newTask.payloadLength);
            deduplication =
                    requireWindow(newTask, newTask.options.getDeduplication().getId());
            alternateDeduplication =
                    requireWindow(newTask, newTask.options.getDeduplication().getAlternateId());
            purgedWindows = deduplication == null ? null : new PurgedWindows(EnqueueOperation.this, rowKeys, queueId);
            RowDigest keyDigest = newTask.getKeyRow();
            keyRow = keyDigest == null ? null : requireIdleKey(partition, keyDigest).digest;
            predecessor = newTask.options.hasAfter()
                    ? new PredecessorCheck(EnqueueOperation.this, newTask, index, requireNonNull(keyRow))
                    : null;
        }

        /** Returns no bytes if the task has no ordering key. */
        ByteString encodeKeyRow() {
            return EnqueueOperation.encodeKeyRow(keyRow);
        }

        /** Returns the content with which this partition has the task key, or null if it does not know any. */
        @Nullable
        Long findStoredDigest() {
            if (hasTask()) return task.record.contentDigest;
            DeduplicationRecord discard = findDiscard(this);
            return discard != null && discard.hasContentDigest() ? discard.getContentDigest() : null;
        }

        boolean hasOtherContent() {
            Long storedDigest = findStoredDigest();
            return storedDigest != null && storedDigest != contentDigest;
        }

        Problem describeConflict() {
            return Problems.create(
                    ErrorCode.TASK_KEY_CONFLICT,
                    "taskKey=" + newTask.getTaskKey() + " is in use in partition=" + partition.getIndex() + " of queue="
                            + partition.getQueueName() + " with another payload or orderingKey");
        }

        boolean hasTask() {
            return task.existsSince(firstTryMillis);
        }

        /** Returns whether the task is a duplicate by the request's age, but not by every age that it can have itself. */
        boolean dependsOnUnknownAge() {
            if (hasTask()) return !task.existsSince(latestFirstTryMillis);
            return findDiscard(this) != null
                    && !requireNonNull(discardedTaskKey).isOpenSince(latestFirstTryMillis);
        }

        /** Returns whether the task is a duplicate only if the shard's latest outage was shorter than the wall clock shows. */
        boolean dependsOnOutage() {
            if (hasTask()) {
                return task.isRetired()
                        && !task.record.history.isEmpty()
                        && EnqueueAge.mayFollowRetention(
                                shard,
                                firstTryMillis,
                                task.record.deadlineMillis,
                                LongMath.saturatedAdd(
                                        task.record.history.getLastTime(),
                                        partition.getSettings().getTaskKeyRetentionMillis()));
            }
            DeduplicationRecord discard = findDiscard(this);
            return discard != null
                    && EnqueueAge.mayFollowRetention(
                            shard, firstTryMillis, discard.getShardDeadlineMillis(), discard.getWallDeadlineMillis());
        }

        boolean isNewTaskKey() {
            return !hasTask() && findDiscard(this) == null && !inherited.hasResponse();
        }

        boolean mayHaveRowsIn(AncestorFilter ancestor) {
            return (keyRow != null && ancestor.mayHaveKey(keyRow))
                    || ancestor.mayHaveTask(task.digest)
                    || mayHaveWindowIn(ancestor, deduplication)
                    || mayHaveWindowIn(ancestor, alternateDeduplication)
                    || (predecessor != null
                            && !predecessor.isCommitted()
                            && ancestor.mayHaveTask(predecessor.getTaskDigest()));
        }

        private static boolean mayHaveWindowIn(AncestorFilter ancestor, @Nullable WindowRows window) {
            return window != null && window.mayExistIn(ancestor);
        }

        /** A retry of the call that has created the task passes even if the predecessor has expired since. */
        boolean hasPredecessor(PredecessorCheck check) {
            return check.isCommitted() || (isCreatedByOwnCall() && check.hasExpired());
        }

        boolean isCreatedByOwnCall() {
            return hasTask() && task.record.getFullEnqueueCallId() == newTask.getFullCallId();
        }
    }

    private final Item[] items;

    private boolean hasDeduplication;
    /** Present if the key has left this partition, which then creates nothing. */
    private @Nullable KeyCustody formerCustody;

    EnqueueOperation(Shard shard, ShardCall call) {
        super(shard, call);
        items = new Item[call.tasks.size()];
    }

    /** Starts the reads on arrival, so that they overlap with those of earlier enqueues. */
    @Override
    public void start() {
        requireRows();
        shard.operations.startInOrder(this);
    }

    @Override
    public int preloadMemory() {
        NewTask newTask = items[0].newTask;
        return call.preloadMemory() + newTask.body.length + newTask.taskKey.length;
    }

    /** The tasks of a queue that have no ordering key keep their order too, as do those of one task key or deduplication ID. */
    @Override
    protected void forEachOrderKey(Consumer<Object> action) {
        for (Item item : items) {
            action.accept(item.keyRow != null ? item.keyRow : item.partition);
            action.accept(item.task.digest);
            if (item.deduplication != null) action.accept(item.deduplication.idRow);
            if (item.alternateDeduplication != null) action.accept(item.alternateDeduplication.idRow);
        }
    }

    private void requireRows() {
        for (int i = 0; i < items.length; i++) {
            items[i] = new Item(call.tasks.get(i), i);
            hasDeduplication |= items[i].newTask.options.hasDeduplication();
        }
        requireDiscardedTaskKeys();
    }

    private @Nullable WindowRows requireWindow(NewTask newTask, String deduplicationId) {
        return deduplicationId.isEmpty()
                ? null
                : new WindowRows(
                        this, newTask.queueId, deduplicationId, encodeKeyRow(newTask.getKeyRow()), call.splitCount > 0);
    }

    private static ByteString encodeKeyRow(@Nullable RowDigest keyRow) {
        return keyRow == null ? ByteString.EMPTY : keyRow.toRowKey(RowKeys.KEY);
    }

    /** A partition that has never discarded a task key is spared these reads. */
    private void requireDiscardedTaskKeys() {
        for (Item item : items) {
            if (item.discardedTaskKey == null && (hasDeduplication || item.partition.hasDiscardedTaskKeys())) {
                item.discardedTaskKey = requireDeduplication(shard.resources.rowKeys.forDiscardedTaskKey(
                        item.partition.getQueueId(), item.newTask.getTaskKey()));
            }
            if (item.predecessor != null) item.predecessor.requireDiscardedTaskKey();
        }
    }

    private boolean requireAppends() {
        for (Item item : items) {
            if (item.keyRow != null && item.partition.getSettings().getPriority() > 0)
                TaskLifecycle.requireAppend(this, item.partition, requireKey(item.keyRow));
        }
        return !isWaiting();
    }

    /** Requires what the rows that are loaded by now refer to. */
    private void requireReferencedRows() {
        for (Item item : items) {
            if (item.predecessor != null) item.predecessor.requireOrderingKey();
            if (item.purgedWindows == null) continue;
            requireNonNull(item.deduplication).requireReferencedRows(item.purgedWindows);
            if (item.alternateDeduplication != null)
                item.alternateDeduplication.requireReferencedRows(item.purgedWindows);
        }
    }

    @Override
    public void run() {
        requireDiscardedTaskKeys();
        if (!isWaiting()) requireReferencedRows();
        if (isWaiting()
                || !checkPartitions()
                || !requireAppends()
                || (call.splitCount > 0 && !checkCustody())
                || !checkTry()
                || !checkCallOrder()
                || !checkWindowEnds()
                || !checkTaskKeys()) return;
        if (formerCustody != null) formerCustody.passOn(createPassage());
        else if (call.isBatch) replyAfterCommit(Response.ENQUEUE_TASKS_FIELD_NUMBER, this::enqueueBatch);
        else replyAfterCommit(Response.ENQUEUE_TASK_FIELD_NUMBER, output -> enqueue(items[0], output));
    }

    /** In a split group, the tasks of one request have the same ordering key, or it has one task. */
    private boolean checkCustody() {
        Item first = items[0];
        for (Item item : items)
            checkState(
                    item == first || (item.keyRow != null && item.keyRow.equals(first.keyRow)),
                    "an enqueue into the split groupId=%s has several keys",
                    call.groupId);
        var custody = new KeyCustody(
                this, first.partition, first.keyRow == null ? first.newTask.taskKey : first.newTask.orderingKey);
        KeyRow key = first.keyRow == null ? null : (KeyRow) shard.storage.rows.getLoadedRow(RowKeys.KEY, first.keyRow);
        if (!custody.checkAncestors(this::mayHaveRowsIn, (key != null && key.exists()) || hasAllTasks())
                || !custody.checkDecidable(key)) return false;
        if (custody.hasLeft(key)) formerCustody = custody;
        else if (hasDeduplication) custody.recordDeduplication();
        return true;
    }

    private boolean hasAllTasks() {
        for (Item item : items) {
            if (!item.hasTask() || item.task.record.contentDigest != item.contentDigest) return false;
        }
        return true;
    }

    private boolean mayHaveRowsIn(AncestorFilter ancestor) {
        for (Item item : items) {
            if (item.mayHaveRowsIn(ancestor)) return true;
        }
        return false;
    }

    private Passage.Builder createPassage() {
        Passage.Builder passage = request.getPassage().toBuilder().clearTasks().setIsBeforeLoss(isBeforeLoss());
        for (Item item : items) {
            Passage.Task.Builder found = item.inherited.toBuilder();
            DeduplicationRow window = findOpenWindow(item);
            if (item.hasOtherContent()) {
                found.setConflict(item.describeConflict());
            } else if (!item.isNewTaskKey()) {
                var response = new FieldWriter();
                enqueue(item, response);
                found.setResponse(response.toByteString());
            } else if (window != null) {
                found.setWindow(window.record.toBuilder().setPartition(item.partition.getIndex()));
            }
            if (item.predecessor != null && item.hasPredecessor(item.predecessor)) found.setHasPredecessor(true);
            passage.addTasks(found);
        }
        return passage;
    }

    /** Writes an EnqueueTasksResponse. */
    private void enqueueBatch(FieldWriter output) {
        for (Item item : items) {
            int resultOffset = output.beginMessage(EnqueueTasksResponse.RESULTS_FIELD_NUMBER);
            if (item.refusal == null) {
                int taskOffset = output.beginMessage(EnqueueResult.TASK_FIELD_NUMBER);
                enqueue(item, output);
                output.endMessage(taskOffset);
            } else {
                // A retryable refusal says that nothing was applied, but an earlier try can still arrive.
                output.writeMessage(
                        EnqueueResult.PROBLEM_FIELD_NUMBER,
                        call.isInDoubt && item.refusal.getRetryable()
                                ? Problems.create(ErrorCode.OUTCOME_UNKNOWN, item.refusal.getDetail())
                                : item.refusal);
            }
            output.endMessage(resultOffset);
        }
    }

    private boolean checkTry() {
        for (Item item : items) {
            String timeout = EnqueueAge.findTimeout(
                    shard, call, item.partition.getSettings().getTaskKeyRetentionMillis());
            if (timeout == null) continue;
            failNow(ErrorCode.UNAVAILABLE, timeout);
            return false;
        }
        if (!shard.dataLoss.isUnknownToClient(call)) return true;
        Problem.Builder refusal = Problems.create(
                        ErrorCode.UNAVAILABLE,
                        "the try may precede the restore or recovery with historyId="
                                + Long.toUnsignedString(shard.dataLoss.getHistoryId()))
                .toBuilder()
                .setHistoryId(shard.dataLoss.getHistoryId());
        replyNow(ShardResponse.newBuilder().setResponse(Response.newBuilder().setProblem(refusal)));
        return false;
    }

    /** Only duplicates pass: a lost task can belong between a duplicate and the next task of the request. */
    private boolean checkCallOrder() {
        if (!isBeforeLoss()
                || formerCustody != null
                || Arrays.stream(items).allMatch(item -> item.hasTask() || item.inherited.hasResponse())) return true;
        replyAfterCommit(Response.newBuilder().setProblem(Problems.PRECEDES_DATA_LOSS));
        return false;
    }

    private boolean isBeforeLoss() {
        return shard.dataLoss.isBeforeLoss(call) || request.getPassage().getIsBeforeLoss();
    }

    /** A change of owner loses a little shard time, so a window's end can be uncertain for that long. */
    private boolean checkWindowEnds() {
        for (Item item : items) {
            DeduplicationRow window = item.isNewTaskKey() ? findOpenWindow(item) : null;
            if (window != null && window.mayHaveEnded() && window.getRemainingShardMillis() <= MAX_WINDOW_WAIT_MILLIS) {
                reject(ShardResponse.Rejection.TOO_EARLY);
                return false;
            }
        }
        return true;
    }

    private boolean checkPartitions() {
        for (Item item : items) {
            if (!openPartition(item.partition)
                    || (item.predecessor != null && !openPartition(item.predecessor.partition))) {
                if (!isWaiting()) reject(ShardResponse.Rejection.PARTITION_OUTDATED);
                return false;
            }
            long groupId = item.partition.getDescriptor().getGroup().getGroupId();
            checkState(groupId == call.groupId, "an enqueue into groupId=%s names %s", groupId, call.groupId);
        }
        return true;
    }

    /** Refuses each task that cannot be applied, with all of its ordering key. Answers, and returns false, if none is left. */
    private boolean checkTaskKeys() {
        for (Item item : items) {
            if (item.dependsOnUnknownAge()) {
                refuseKey(
                        item,
                        ErrorCode.UNAVAILABLE,
                        "the retention of taskKey=" + item.newTask.getTaskKey()
                                + " may have ended before or after its first try; retry, and in a batch state the task's own ageMillis");
            } else if (item.dependsOnOutage()) {
                refuseKey(
                        item,
                        ErrorCode.UNAVAILABLE,
                        "the retention of taskKey=" + item.newTask.getTaskKey()
                                + " ended before an outage, and the call may have been made on either side of that end;"
                                + " if it is a new task, resume its ordering key and make a new call");
            }
            if (item.predecessor != null && formerCustody == null && !followsPredecessor(item, item.predecessor))
                refuseKey(item, item.predecessor.describeAbsence());
        }
        for (Item item : items) {
            if (!item.isNewTaskKey() || formerCustody != null) continue;
            checkDueTime(item, "runAt", item.newTask.options.getRunAt());
            checkDueTime(item, "scheduleAt", item.newTask.options.getScheduleAt());
        }
        Map<RowDigest, Long> newDigests = items.length == 1 ? Map.of() : new HashMap<>();
        for (Item item : items) {
            if (item.refusal != null && item.refusal.getCode() == ErrorCode.INVALID_ARGUMENT) continue;
            Problem conflict = findConflict(item, newDigests);
            if (conflict != null) refuseKey(item, conflict);
        }
        for (Item item : items) {
            if (item.refusal == null && item.isNewTaskKey()) checkNewTaskKey(item);
        }
        Problem refusal = items[0].refusal;
        if (refusal == null || !Arrays.stream(items).allMatch(item -> Objects.equals(refusal, item.refusal)))
            return true;
        if (refusal.getRetryable()) failNow(refusal.getCode(), refusal.getDetail());
        else failAfterCommit(refusal.getCode(), refusal.getDetail());
        return false;
    }

    /**
     * The partitions of a split group can have one task key for several ordering keys. So other content is a conflict only if no
     * partition of the lineage has the task itself, which the last one knows. {@code newDigests} has the batch's earlier new tasks.
     */
    private @Nullable Problem findConflict(Item item, Map<RowDigest, Long> newDigests) {
        if (formerCustody != null || item.inherited.hasResponse()) return null;
        if (item.findStoredDigest() != null) return item.hasOtherContent() ? item.describeConflict() : null;
        if (item.inherited.hasConflict()) return item.inherited.getConflict();
        return items.length > 1
                        && requireNonNull(newDigests.computeIfAbsent(item.task.digest, key -> item.contentDigest))
                                != item.contentDigest
                ? item.describeConflict()
                : null;
    }

    private boolean followsPredecessor(Item item, PredecessorCheck predecessor) {
        if (item.inherited.getHasPredecessor() || item.hasPredecessor(predecessor)) return true;
        // An earlier task with the same ordering key commits together with this one, or neither does.
        for (Item earlier : items) {
            if (earlier == item) break;
            if (predecessor.matches(
                    earlier.task, earlier.keyRow, earlier.contentDigest, earlier.newTask.getFullCallId())) return true;
        }
        return false;
    }

    /** Only a new task key is checked, so a clock that is behind cannot make a repeat invalid. */
    private void checkDueTime(Item item, String field, long dueMillis) {
        if (dueMillis == 0) return;
        long maxDueMillis = shard.getMaxDueMillis();
        if (dueMillis > maxDueMillis)
            refuseKey(item, ErrorCode.INVALID_ARGUMENT, field + "=" + dueMillis + " must be at most " + maxDueMillis);
    }

    private void checkNewTaskKey(Item item) {
        DeduplicationRow window = findOpenWindow(item);
        String expiry = EnqueueAge.findExpiry(shard, item.firstTryMillis, item.partition.getDescriptor());
        boolean createsTask = window == null && formerCustody == null && !item.inherited.hasWindow();
        if (expiry != null) {
            refuseKey(item, ErrorCode.UNAVAILABLE, expiry);
        } else if (createsTask && shard.tenure.isStoreSpaceLow()) {
            shard.context.metrics.increment(Counter.OVERLOADED_REQUESTS);
            refuseKey(
                    item, ErrorCode.OVERLOADED, "the store's disk is nearly full; workers can still drain the queues");
        } else if (createsTask && !shard.resources.partitions.evictedQueues.hasRoomFor(item.partition)) {
            shard.context.metrics.increment(Counter.OVERLOADED_REQUESTS);
            refuseKey(
                    item,
                    ErrorCode.OVERLOADED,
                    "broker " + shard.context.nodeName + " has too many queues with unfinished tasks for queue="
                            + item.partition.getQueueName() + "; drain others, or add brokers or heap");
        } else if (window != null && requireNonNull(item.purgedWindows).isAwaitingPurge(window)) {
            // The purge would cancel the task that stands for this one, unless a worker completes it first.
            refuseKey(
                    item,
                    ErrorCode.UNAVAILABLE,
                    "a purge has yet to cancel the task of deduplication.id="
                            + item.newTask.options.getDeduplication().getId() + "; retry when it has finished");
        } else if (window != null && window.mayHaveEnded()) {
            // Discarding the task could lose it, and creating it could duplicate the first.
            refuseKey(
                    item,
                    ErrorCode.UNAVAILABLE,
                    "the window of deduplication.id="
                            + item.newTask.options.getDeduplication().getId()
                            + " may have ended during an outage, or a wall clock is wrong; retry in "
                            + window.getRemainingShardMillis() + " ms");
        }
    }

    private void refuseKey(Item cause, ErrorCode code, String detail) {
        refuseKey(cause, Problems.create(code, detail));
    }

    private void refuseKey(Item cause, Problem refusal) {
        if (cause.refusal != null) return;
        cause.refusal = refusal;
        if (cause.keyRow == null) return;
        for (Item item : items) {
            if (cause.keyRow.equals(item.keyRow)) item.refusal = cause.refusal;
        }
    }

    /** Returns the answer that the task key got when a deduplication ID discarded it, or null if none did. */
    private @Nullable DeduplicationRecord findDiscard(Item item) {
        return item.discardedTaskKey != null && item.discardedTaskKey.isOpenSince(item.firstTryMillis)
                ? item.discardedTaskKey.record
                : null;
    }

    private @Nullable DeduplicationRow findOpenWindow(Item item) {
        if (item.deduplication == null) return null;
        DeduplicationRow alternate = item.alternateDeduplication == null
                ? null
                : item.alternateDeduplication.findWindow(window ->
                        isOpen(item, window) && window.record.getKeyRow().equals(item.encodeKeyRow()));
        return alternate != null ? alternate : item.deduplication.findWindow(window -> isOpen(item, window));
    }

    /** A restore continues the shard time of its backup, and requires a correct wall clock. */
    private boolean isOpen(Item item, DeduplicationRow window) {
        return window.isWindowOpen()
                && !requireNonNull(item.purgedWindows).isEndedByPurge(window)
                && !(window.isPastWallDeadline() && shard.dataLoss.isBeforeLoss(window.getEpoch()));
    }

    /** Returns the task that stands for {@code item}, whose task key has no task of its own, or null if none does. */
    private @Nullable DeduplicationRecord discardIfDuplicate(Item item) {
        DeduplicationRecord discard = findDiscard(item);
        DeduplicationRow window = findOpenWindow(item);
        if (discard != null || (window == null && !item.inherited.hasWindow())) return discard;
        DeduplicationRow discardedTaskKey = requireNonNull(item.discardedTaskKey);
        discardedTaskKey.recordDiscard(
                item.task,
                item.encodeKeyRow(),
                window == null ? item.inherited.getWindow() : window.record,
                item.contentDigest,
                shard.lifecycle.getRetentionEndMillis(item.partition),
                TaskKeyGrace.getExtraMinutes(item.partition.getSettings().getTaskKeyRetentionMillis()));
        item.partition.recordDiscardedTaskKey();
        return discardedTaskKey.record;
    }

    /** Writes an EnqueueTaskResponse. */
    private void enqueue(Item item, FieldWriter output) {
        if (item.inherited.hasResponse() && (!item.hasTask() || item.hasOtherContent())) {
            output.writeRawBytes(item.inherited.getResponse());
            return;
        }
        WindowRows deduplication = item.deduplication;
        // A client may repeat its call ID, and only one of its requests may report the task as new.
        boolean isApplied = call.isInDoubt && item.newTask.options.getCallId() == 0 && item.isCreatedByOwnCall();
        DeduplicationRecord original = item.hasTask() ? null : discardIfDuplicate(item);
        if (original != null) {
            shard.context.metrics.increment(Counter.DUPLICATE_ENQUEUES);
            output.writeFields(EnqueueTaskResponse.newBuilder()
                    .setTaskId(original.getTaskId())
                    .setPartition(original.hasPartition() ? original.getPartition() : item.partition.getIndex())
                    .setDuplicate(true)
                    .setOriginal(OriginalTask.newBuilder().setTaskKey(original.getTaskKey()))
                    .build());
            return;
        }
        boolean isDuplicate = item.hasTask() && !isApplied;
        if (isDuplicate) {
            shard.context.metrics.increment(Counter.DUPLICATE_ENQUEUES);
        } else if (!isApplied) {
            shard.lifecycle.createTask(item.task, item.partition, item.newTask, item.contentDigest, item.keyRow);
            if (deduplication != null) {
                deduplication.openWindow(
                        item.task, item.newTask.options.getDeduplication().getWindowMillis());
                shard.splits.recordDeduplication(item.partition.getDescriptor().getGroup());
            }
        }
        output.writeVarint(EnqueueTaskResponse.TASK_ID_FIELD_NUMBER, item.task.record.getFirstTaskId());
        output.writeVarint(EnqueueTaskResponse.PARTITION_FIELD_NUMBER, item.partition.getIndex());
        output.writeBool(EnqueueTaskResponse.DUPLICATE_FIELD_NUMBER, isDuplicate);
        output.writeVarint(
                EnqueueTaskResponse.STATE_FIELD_NUMBER, item.task.getState().getNumber());
    }
}
