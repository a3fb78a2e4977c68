package io.fenceq.core.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.fenceq.core.proto.Continuation;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.core.proto.TaskRecord.Outcome;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.protocol.v1.TaskState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The fields of a {@link TaskRecord}, which documents them. A task's record changes with each of its commits, and the
 * generated builder would copy and measure all of it each time. See journal/owner-cost.md.
 */
public final class MutableTaskRecord {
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
    public String taskKey = "";

    /** Empty if the task has none. */
    public String orderingKey = "";

    public ByteString keyRow = ByteString.EMPTY;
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
    public final List<TaskEvent> history = new ArrayList<>(2);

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
        taskKey = record.getTaskKey();
        orderingKey = record.getOrderingKey();
        keyRow = record.getKeyRow();
        isSuccessor = record.getIsSuccessor();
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
        history.addAll(record.getHistoryList());
    }

    /** Returns the number of the current step, from 1. */
    public int getStep() {
        return continuations.size() + 1;
    }

    /** Returns the task's ID before any redrive. */
    public long getFirstTaskId() {
        return firstTaskId == 0 ? taskId : firstTaskId;
    }

    /** Returns the ID that was allocated when the task, or its current step, entered its queue. */
    public long getEntryId() {
        return bodyId == 0 ? getFirstTaskId() : bodyId;
    }

    /** Returns the queue of the enqueue, whose watermarks and task key retention apply to the task. */
    public long getOriginQueueId() {
        return originQueueId == 0 ? queueId : originQueueId;
    }

    /** Drops the fields that a completed or cancelled task does not keep. */
    public void clearUnfinishedFields() {
        retiredQueueId = getOriginQueueId();
        queueId = 0;
        taskKey = "";
        orderingKey = "";
        keyRow = ByteString.EMPTY;
        bodyBytes = 0;
        enqueuedAt = 0;
        runAt = 0;
        leaseSecret = 0;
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
    }

    void writeTo(CodedOutputStream output) throws IOException {
        writeVarint(output, TaskRecord.TASK_ID_FIELD_NUMBER, taskId);
        writeVarint(output, TaskRecord.STATE_FIELD_NUMBER, state.getNumber());
        writeVarint(output, TaskRecord.BODY_BYTES_FIELD_NUMBER, bodyBytes);
        if (isSuccessor) {
            output.writeBool(TaskRecord.IS_SUCCESSOR_FIELD_NUMBER, true);
            writeOrderingKey(output);
        }
        writeCopyTo(output);
    }

    /** Writes the fields that {@link RecordCopies} cannot restore from a pointer, its index or a predecessor. */
    void writeCopyTo(CodedOutputStream output) throws IOException {
        if (!isSuccessor) writeOrderingKey(output);
        if (!taskKey.isEmpty()) output.writeString(TaskRecord.TASK_KEY_FIELD_NUMBER, taskKey);
        for (int i = 0; i < history.size(); i++) output.writeMessage(TaskRecord.HISTORY_FIELD_NUMBER, history.get(i));
        writeFixed64(output, TaskRecord.CONTENT_DIGEST_FIELD_NUMBER, contentDigest);
        writeVarint(output, TaskRecord.ATTEMPT_FIELD_NUMBER, attempt);
        writeVarint(output, TaskRecord.OUTCOME_FIELD_NUMBER, outcome.getNumber());
        writeVarint(output, TaskRecord.FAILURE_COUNT_FIELD_NUMBER, failureCount);
        writeVarint(output, TaskRecord.DEADLINE_MILLIS_FIELD_NUMBER, deadlineMillis);
        writeFixed32(output, TaskRecord.ENQUEUE_CALL_ID_FIELD_NUMBER, enqueueCallId);
        writeFixed32(output, TaskRecord.COMPLETION_CALL_ID_FIELD_NUMBER, completionCallId);
        writeUnpackedFields(output);
    }

    /** Writes the fields that the packed form of {@link TaskRecords} leaves in Protobuf's encoding. */
    void writeUnpackedFields(CodedOutputStream output) throws IOException {
        writeVarint(output, TaskRecord.QUEUE_ID_FIELD_NUMBER, queueId);
        writeVarint(output, TaskRecord.ENQUEUED_AT_FIELD_NUMBER, enqueuedAt);
        writeVarint(output, TaskRecord.RUN_AT_FIELD_NUMBER, runAt);
        writeFixed64(output, TaskRecord.LEASE_SECRET_FIELD_NUMBER, leaseSecret);
        writeFixed64(output, TaskRecord.SESSION_ID_FIELD_NUMBER, sessionId);
        writeVarint(output, TaskRecord.LEASE_MILLIS_FIELD_NUMBER, leaseMillis);
        writeVarint(output, TaskRecord.SKIPPED_ATTEMPT_COUNT_FIELD_NUMBER, skippedAttemptCount);
        writeVarint(output, TaskRecord.ORIGIN_QUEUE_ID_FIELD_NUMBER, originQueueId);
        writeVarint(output, TaskRecord.RETIRED_QUEUE_ID_FIELD_NUMBER, retiredQueueId);
        writeVarint(output, TaskRecord.BODY_ID_FIELD_NUMBER, bodyId);
        for (int i = 0; i < continuations.size(); i++)
            output.writeMessage(TaskRecord.CONTINUATIONS_FIELD_NUMBER, continuations.get(i));
        writeVarint(output, TaskRecord.SHARED_DELAY_START_MILLIS_FIELD_NUMBER, sharedDelayStartMillis);
        writeVarint(output, TaskRecord.UNCONFIRMED_ATTEMPT_COUNT_FIELD_NUMBER, unconfirmedAttemptCount);
        if (isUnconfirmed) output.writeBool(TaskRecord.IS_UNCONFIRMED_FIELD_NUMBER, true);
        writeFixed32(output, TaskRecord.ENQUEUE_CALL_ID_PREFIX_FIELD_NUMBER, enqueueCallIdPrefix);
        writeVarint(output, TaskRecord.FIRST_TASK_ID_FIELD_NUMBER, firstTaskId);
        for (int i = 0; i < extensionIds.size(); i++)
            output.writeFixed64(TaskRecord.EXTENSION_IDS_FIELD_NUMBER, extensionIds.get(i));
        writeVarint(output, TaskRecord.STATE_CHANGE_ID_FIELD_NUMBER, stateChangeId);
    }

    private void writeOrderingKey(CodedOutputStream output) throws IOException {
        if (!orderingKey.isEmpty()) output.writeString(TaskRecord.ORDERING_KEY_FIELD_NUMBER, orderingKey);
        if (!keyRow.isEmpty()) output.writeBytes(TaskRecord.KEY_ROW_FIELD_NUMBER, keyRow);
    }

    private static void writeVarint(CodedOutputStream output, int fieldNumber, long value) throws IOException {
        if (value != 0) output.writeUInt64(fieldNumber, value);
    }

    private static void writeFixed64(CodedOutputStream output, int fieldNumber, long value) throws IOException {
        if (value != 0) output.writeFixed64(fieldNumber, value);
    }

    private static void writeFixed32(CodedOutputStream output, int fieldNumber, int value) throws IOException {
        if (value != 0) output.writeFixed32(fieldNumber, value);
    }
}
