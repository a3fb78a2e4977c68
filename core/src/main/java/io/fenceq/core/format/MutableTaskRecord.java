package io.fenceq.core.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.fenceq.core.proto.Continuation;
import io.fenceq.core.proto.CorrectionRecord;
import io.fenceq.core.proto.PendingCancellation;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.core.proto.TaskRecord.Outcome;
import io.fenceq.core.proto.TaskSignals;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.wire.FieldWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a {@link TaskRecord}, which documents them. A task's record changes with each of its commits, and the
 * generated builder would copy and measure all of it each time. See journal/owner-cost.md.
 */
public final class MutableTaskRecord {
    private static final byte[] NO_TEXT = new byte[0];

    public long taskId;
    public long firstTaskId;
    public long contentDigest;
    public TaskState state = TaskState.TASK_STATE_UNSPECIFIED;
    public int attempt;
    public Outcome outcome = Outcome.CLOSED;
    public int failureCount;
    public long deadlineMillis;
    public int enqueueCallId;
    public int enqueueCallIdPrefix;
    public int completionCallId;
    public long queueId;
    /** In UTF-8, like {@link #orderingKey}. */
    public byte[] taskKey = NO_TEXT;

    /** Empty if the task has none. */
    public byte[] orderingKey = NO_TEXT;

    public @Nullable RowDigest keyRow;

    /** In UTF-8; empty if the task has none. */
    public byte[] fairnessKey = NO_TEXT;

    public long fairnessRound;
    public int successorPriority;
    public int inheritedPriority;
    public boolean isSuccessor;
    public int bodyBytes;
    public long enqueuedAt;
    public long runAt;
    public long leaseSecret;
    public long sessionId;
    public long leaseMillis;
    public int skippedAttemptCount;
    public long originQueueId;
    public long retiredQueueId;
    public long bodyId;
    public long stateChangeId;

    /** Immutable, because few tasks have any. */
    public List<Continuation> continuations = List.of();

    /** Immutable, because few tasks have any. */
    public List<Long> extensionIds = List.of();

    public long sharedDelayStartMillis;
    public int unconfirmedAttemptCount;
    public boolean isUnconfirmed;
    public boolean isPurged;
    public long extraGraceMinutes;
    public @Nullable ByteString result;
    public boolean hasKeyReservation;
    public @Nullable TaskSignals signals;
    public @Nullable CorrectionRecord corrections;
    public @Nullable PendingCancellation pendingCancellation;
    public final EventHistory history = new EventHistory();

    public MutableTaskRecord() {}

    public MutableTaskRecord(TaskRecord record) {
        taskId = record.getTaskId();
        firstTaskId = record.getFirstTaskId();
        extensionIds = record.getExtensionIdsList();
        contentDigest = record.getContentDigest();
        state = record.getState();
        attempt = record.getAttempt();
        outcome = record.getOutcome();
        failureCount = record.getFailureCount();
        deadlineMillis = record.getDeadlineMillis();
        enqueueCallId = record.getEnqueueCallId();
        enqueueCallIdPrefix = record.getEnqueueCallIdPrefix();
        completionCallId = record.getCompletionCallId();
        queueId = record.getQueueId();
        taskKey = record.getTaskKeyBytes().toByteArray();
        orderingKey = record.getOrderingKeyBytes().toByteArray();
        keyRow = record.getKeyRow().isEmpty() ? null : RowDigest.fromRowKey(record.getKeyRow());
        isSuccessor = record.getIsSuccessor();
        fairnessKey = record.getFairnessKeyBytes().toByteArray();
        fairnessRound = record.getFairnessRound();
        successorPriority = record.getSuccessorPriority();
        inheritedPriority = record.getInheritedPriority();
        bodyBytes = record.getBodyBytes();
        enqueuedAt = record.getEnqueuedAt();
        runAt = record.getRunAt();
        leaseSecret = record.getLeaseSecret();
        sessionId = record.getSessionId();
        leaseMillis = record.getLeaseMillis();
        skippedAttemptCount = record.getSkippedAttemptCount();
        originQueueId = record.getOriginQueueId();
        retiredQueueId = record.getRetiredQueueId();
        bodyId = record.getBodyId();
        stateChangeId = record.getStateChangeId();
        continuations = record.getContinuationsList();
        sharedDelayStartMillis = record.getSharedDelayStartMillis();
        unconfirmedAttemptCount = record.getUnconfirmedAttemptCount();
        isUnconfirmed = record.getIsUnconfirmed();
        isPurged = record.getIsPurged();
        extraGraceMinutes = record.getExtraGraceMinutes();
        result = record.hasResult() ? record.getResult() : null;
        hasKeyReservation = record.getHasKeyReservation();
        signals = record.hasSignals() ? record.getSignals() : null;
        corrections = record.hasCorrections() ? record.getCorrections() : null;
        pendingCancellation = record.hasPendingCancellation() ? record.getPendingCancellation() : null;
        record.getHistoryList().forEach(history::addEvent);
    }

    public String getTaskKey() {
        return new String(taskKey, UTF_8);
    }

    /** Returns the empty string if the task has none. */
    public String getOrderingKey() {
        return new String(orderingKey, UTF_8);
    }

    /** Returns the key of the ordering key's row, which is empty if the task has none. */
    public ByteString getKeyRow() {
        return keyRow == null ? ByteString.EMPTY : keyRow.toRowKey(RowKeys.KEY);
    }

    /** Returns the rank of a ready task in the index of inherited priorities or of fairness rounds, or 0 if it is in neither. */
    public long getRank() {
        return inheritedPriority == 0 ? fairnessRound : Priorities.toRank(inheritedPriority);
    }

    /** Returns the number of the current step, from 1. */
    public int getStep() {
        return continuations.size() + 1;
    }

    /** Returns the task's ID before any redrive. */
    public long getFirstTaskId() {
        return firstTaskId == 0 ? taskId : firstTaskId;
    }

    public long getFullEnqueueCallId() {
        return BigEndian.joinHalves(enqueueCallIdPrefix, enqueueCallId);
    }

    public int getCorrectionCount() {
        return corrections == null ? 0 : corrections.getCount();
    }

    /** Returns the ID that was allocated when the task, or its current step, entered its queue. */
    public long getEntryId() {
        if (corrections != null) return corrections.getEntryId();
        return bodyId == 0 ? getFirstTaskId() : bodyId;
    }

    /** Returns the queue of the enqueue, whose watermarks and task key retention apply to the task. */
    public long getOriginQueueId() {
        return originQueueId == 0 ? queueId : originQueueId;
    }

    /** Drops the fields that a completed or cancelled task does not keep. */
    public void clearUnfinishedFields() {
        retiredQueueId = getOriginQueueId();
        if (signals != null) signals = SignalRecords.dropPayloads(signals);
        queueId = 0;
        taskKey = NO_TEXT;
        orderingKey = NO_TEXT;
        keyRow = null;
        fairnessKey = NO_TEXT;
        bodyBytes = 0;
        enqueuedAt = 0;
        runAt = 0;
        // Only the attempt's worker may learn whether a result equals this one.
        if (result == null) leaseSecret = 0;
        sessionId = 0;
        leaseMillis = 0;
        extensionIds = List.of();
        skippedAttemptCount = 0;
        originQueueId = 0;
        bodyId = 0;
        stateChangeId = 0;
        sharedDelayStartMillis = 0;
        unconfirmedAttemptCount = 0;
        isUnconfirmed = false;
        pendingCancellation = null;
    }

    void writeTo(FieldWriter output) {
        output.writeVarint(TaskRecord.TASK_ID_FIELD_NUMBER, taskId);
        output.writeVarint(TaskRecord.STATE_FIELD_NUMBER, state.getNumber());
        output.writeVarint(TaskRecord.BODY_BYTES_FIELD_NUMBER, bodyBytes);
        if (isSuccessor) {
            output.writeBool(TaskRecord.IS_SUCCESSOR_FIELD_NUMBER, true);
            writeOrderingKey(output);
        }
        writeCopyTo(output);
    }

    /** Writes the fields that {@link RecordCopies} cannot restore from a pointer, its index or a predecessor. */
    void writeCopyTo(FieldWriter output) {
        if (!isSuccessor) writeOrderingKey(output);
        output.writeBytes(TaskRecord.TASK_KEY_FIELD_NUMBER, taskKey);
        history.writeTo(output);
        output.writeFixed64(TaskRecord.CONTENT_DIGEST_FIELD_NUMBER, contentDigest);
        output.writeVarint(TaskRecord.ATTEMPT_FIELD_NUMBER, attempt);
        output.writeVarint(TaskRecord.OUTCOME_FIELD_NUMBER, outcome.getNumber());
        output.writeVarint(TaskRecord.FAILURE_COUNT_FIELD_NUMBER, failureCount);
        output.writeVarint(TaskRecord.DEADLINE_MILLIS_FIELD_NUMBER, deadlineMillis);
        output.writeFixed32(TaskRecord.ENQUEUE_CALL_ID_FIELD_NUMBER, enqueueCallId);
        output.writeFixed32(TaskRecord.COMPLETION_CALL_ID_FIELD_NUMBER, completionCallId);
        writeUnpackedFields(output);
    }

    /** Writes the fields that the packed form of {@link TaskRecords} leaves in Protobuf's encoding. */
    void writeUnpackedFields(FieldWriter output) {
        output.writeVarint(TaskRecord.QUEUE_ID_FIELD_NUMBER, queueId);
        output.writeVarint(TaskRecord.ENQUEUED_AT_FIELD_NUMBER, enqueuedAt);
        output.writeVarint(TaskRecord.RUN_AT_FIELD_NUMBER, runAt);
        output.writeFixed64(TaskRecord.LEASE_SECRET_FIELD_NUMBER, leaseSecret);
        output.writeFixed64(TaskRecord.SESSION_ID_FIELD_NUMBER, sessionId);
        output.writeVarint(TaskRecord.LEASE_MILLIS_FIELD_NUMBER, leaseMillis);
        output.writeVarint(TaskRecord.SKIPPED_ATTEMPT_COUNT_FIELD_NUMBER, skippedAttemptCount);
        output.writeVarint(TaskRecord.ORIGIN_QUEUE_ID_FIELD_NUMBER, originQueueId);
        output.writeVarint(TaskRecord.RETIRED_QUEUE_ID_FIELD_NUMBER, retiredQueueId);
        output.writeVarint(TaskRecord.BODY_ID_FIELD_NUMBER, bodyId);
        output.writeBytes(TaskRecord.FAIRNESS_KEY_FIELD_NUMBER, fairnessKey);
        output.writeVarint(TaskRecord.FAIRNESS_ROUND_FIELD_NUMBER, fairnessRound);
        output.writeVarint(TaskRecord.SUCCESSOR_PRIORITY_FIELD_NUMBER, successorPriority);
        output.writeVarint(TaskRecord.INHERITED_PRIORITY_FIELD_NUMBER, inheritedPriority);
        for (int i = 0; i < continuations.size(); i++)
            output.writeMessage(TaskRecord.CONTINUATIONS_FIELD_NUMBER, continuations.get(i));
        output.writeVarint(TaskRecord.SHARED_DELAY_START_MILLIS_FIELD_NUMBER, sharedDelayStartMillis);
        output.writeVarint(TaskRecord.UNCONFIRMED_ATTEMPT_COUNT_FIELD_NUMBER, unconfirmedAttemptCount);
        if (isUnconfirmed) output.writeBool(TaskRecord.IS_UNCONFIRMED_FIELD_NUMBER, true);
        if (isPurged) output.writeBool(TaskRecord.IS_PURGED_FIELD_NUMBER, true);
        output.writeVarint(TaskRecord.EXTRA_GRACE_MINUTES_FIELD_NUMBER, extraGraceMinutes);
        if (hasKeyReservation) output.writeBool(TaskRecord.HAS_KEY_RESERVATION_FIELD_NUMBER, true);
        output.writeFixed32(TaskRecord.ENQUEUE_CALL_ID_PREFIX_FIELD_NUMBER, enqueueCallIdPrefix);
        output.writeVarint(TaskRecord.FIRST_TASK_ID_FIELD_NUMBER, firstTaskId);
        for (int i = 0; i < extensionIds.size(); i++)
            output.writePresentFixed64(TaskRecord.EXTENSION_IDS_FIELD_NUMBER, extensionIds.get(i));
        output.writeVarint(TaskRecord.STATE_CHANGE_ID_FIELD_NUMBER, stateChangeId);
        if (corrections != null) output.writeMessage(TaskRecord.CORRECTIONS_FIELD_NUMBER, corrections);
        if (pendingCancellation != null)
            output.writeMessage(TaskRecord.PENDING_CANCELLATION_FIELD_NUMBER, pendingCancellation);
        if (signals != null) output.writeMessage(TaskRecord.SIGNALS_FIELD_NUMBER, signals);
        if (result != null) {
            output.writeLength(TaskRecord.RESULT_FIELD_NUMBER, result.size());
            output.writeRawBytes(result);
        }
    }

    private void writeOrderingKey(FieldWriter output) {
        output.writeBytes(TaskRecord.ORDERING_KEY_FIELD_NUMBER, orderingKey);
        if (keyRow != null) keyRow.writeRowKey(output, TaskRecord.KEY_ROW_FIELD_NUMBER, RowKeys.KEY);
    }
}
