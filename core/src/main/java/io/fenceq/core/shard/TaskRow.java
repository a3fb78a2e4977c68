package io.fenceq.core.shard;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.fenceq.core.common.Receipt;
import io.fenceq.core.proto.TaskBody;
import io.fenceq.core.proto.TaskPointer;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.core.proto.TaskRecordOrBuilder;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.Mutations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The row of one task key. The task's body row and index rows are derived from its record when a batch is sealed, so
 * they cannot disagree with it, and a state that lasts less than one batch writes nothing.
 */
final class TaskRow extends Row {
    private static final int OVERHEAD_BYTES = 900;

    /** Changed only by {@link TaskLifecycle}. The state is unspecified if the row is absent. */
    TaskRecord.Builder record = TaskRecord.newBuilder();

    /** Null only if the task has no body, or if its body row is confirmed in the store. */
    @Nullable
    TaskBody body;

    /** Whether the task is near the front of its queue and of its key. */
    boolean isDueSoon = true;

    /** Whether the row was read from the store, so that its key's rows are probably not in memory either. */
    boolean isFromStore;

    /** The gateway through which this tenure handed out the latest attempt. */
    long gatewayId;

    private TaskRecord storedRecord = TaskRecord.getDefaultInstance();
    private @Nullable List<Operation> bodyWaiters;

    TaskRow(Shard shard, ByteString key) {
        super(shard, key);
    }

    TaskState getState() {
        return record.getState();
    }

    /** Returns whether the task key is known: its task is unfinished, dead-lettered, or within its retention. */
    boolean exists() {
        return isRetired(record)
                ? shard.tenure.getShardTimeMillis() < record.getDeadlineMillis()
                : getState() != TaskState.TASK_STATE_UNSPECIFIED;
    }

    boolean hasOrderingKey() {
        return !record.getKeyRow().isEmpty();
    }

    TaskPointer getPointer() {
        return createPointer(record, 0);
    }

    /** The task is ready or a successor. */
    TaskPointer getPointerWithCopy() {
        return getPointer().toBuilder()
                .setRecord(RecordCopies.createCopy(record))
                .build();
    }

    TaskPointer getTimerPointer() {
        return createPointer(record, record.getDeadlineMillis());
    }

    /** Returns the latest attempt's receipt for this tenure. */
    String formatReceipt() {
        return new Receipt(
                        shard.getId(),
                        shard.tenure.getTenureEpoch(),
                        key,
                        record.getTaskId(),
                        record.getAttempt(),
                        record.getLeaseSecret())
                .format();
    }

    /** Makes {@code operation}, which has pinned this row, wait until the body is in memory or no longer exists. */
    void requireBody(Operation operation) {
        if (body != null) return;
        operation.beginWait();
        if (bodyWaiters == null) {
            beginBodyRead();
            readBody(requireNonNull(getBodyKey(record)));
        }
        requireNonNull(bodyWaiters).add(operation);
    }

    /** The caller continues with {@link #readBody} or {@link #endBodyRead}. */
    void beginBodyRead() {
        bodyWaiters = new ArrayList<>(1);
        shard.rows.pin(this);
    }

    void readBody(byte[] bodyKey) {
        shard.reader.readRow(bodyKey, record.getBodyBytes(), value -> endBodyRead(bodyKey, value));
    }

    void endBodyRead(byte[] bodyKey, byte @Nullable [] value) {
        List<Operation> waiting = requireNonNull(bodyWaiters);
        bodyWaiters = null;
        if (body == null && Arrays.equals(bodyKey, getBodyKey(record))) {
            checkState(value != null, "missing body: shard=%s, taskId=%s", shard.getId(), record.getTaskId());
            body = parseValue(TaskBody.parser(), requireNonNull(value));
        }
        waiting.forEach(Operation::endWait);
        shard.rows.unpin(this);
    }

    void setStoredRecord(TaskRecord value) {
        storedRecord = value;
        record = value.toBuilder();
        isFromStore = true;
    }

    @Override
    void decode(byte[] value) {
        setStoredRecord(parseValue(TaskRecord.parser(), value));
    }

    @Override
    void encodeChanges(Mutations.Builder mutations) {
        TaskRecord next = record.build();
        byte[] bodyKey = moveRow(mutations, getBodyKey(storedRecord), getBodyKey(next));
        if (bodyKey != null) mutations.put(bodyKey, requireNonNull(body).toByteArray(), Mutations.NEVER_EXPIRES);
        byte[] stateKey = moveRow(mutations, getStateKey(storedRecord), getStateKey(next));
        boolean isReady = next.getState() == TaskState.READY;
        if (isReady && stateKey == null && RecordCopies.isCopyable(storedRecord)) stateKey = getStateKey(next);
        if (stateKey != null) putPointer(mutations, stateKey, isReady ? getPointerWithCopy() : getPointer());
        byte[] successorKey = moveRow(mutations, getSuccessorKey(storedRecord), getSuccessorKey(next));
        if (successorKey != null) putPointer(mutations, successorKey, getPointerWithCopy());
        byte[] timerKey = moveRow(mutations, getTimerKey(storedRecord), getTimerKey(next));
        if (timerKey != null) putPointer(mutations, timerKey, getTimerPointer());
        long expiresAtMillis = isRetired(next) ? next.getDeadlineMillis() : Mutations.NEVER_EXPIRES;
        mutations.put(key.toByteArray(), next.toByteArray(), expiresAtMillis);
        storedRecord = next;
    }

    @Override
    int estimateBytes() {
        return OVERHEAD_BYTES + 2 * storedRecord.getSerializedSize() + (body == null ? 0 : record.getBodyBytes());
    }

    @Override
    boolean isWorthCaching() {
        return switch (getState()) {
            case WAITING, READY, LEASED, DELAYED -> isDueSoon;
            default -> false;
        };
    }

    /** Returns whether only the task key and its outcome remain. */
    static boolean isRetired(TaskRecordOrBuilder record) {
        return record.getState() == TaskState.COMPLETED || record.getState() == TaskState.CANCELLED;
    }

    private TaskPointer createPointer(TaskRecordOrBuilder source, long dueMillis) {
        return TaskPointer.newBuilder()
                .setTaskRow(key)
                .setTaskId(source.getTaskId())
                .setBodyBytes(source.getBodyBytes())
                .setDueMillis(dueMillis)
                .setReadyMillis(source.getState() == TaskState.READY ? source.getDeadlineMillis() : 0)
                .build();
    }

    private static void putPointer(Mutations.Builder mutations, byte[] indexKey, TaskPointer pointer) {
        mutations.put(indexKey, pointer.toByteArray(), Mutations.NEVER_EXPIRES);
    }

    /** Deletes the old row of a derived row whose key has changed. Returns the key to put, if any. */
    private static byte @Nullable [] moveRow(
            Mutations.Builder mutations, byte @Nullable [] oldKey, byte @Nullable [] newKey) {
        if (Arrays.equals(oldKey, newKey)) return null;
        if (oldKey != null) mutations.delete(oldKey);
        return newKey;
    }

    private static boolean hasBody(TaskRecordOrBuilder record) {
        return record.getState() != TaskState.TASK_STATE_UNSPECIFIED && !isRetired(record);
    }

    private static byte @Nullable [] getBodyKey(TaskRecordOrBuilder record) {
        byte table = record.getState() == TaskState.DEAD_LETTERED ? RowKeys.DEAD_LETTER_BODY : RowKeys.BODY;
        return hasBody(record) ? RowKeys.forPair(table, record.getQueueId(), record.getTaskId()) : null;
    }

    private static byte @Nullable [] getStateKey(TaskRecord record) {
        return hasBody(record)
                ? RowKeys.forPair(RowKeys.getStateTable(record.getState()), record.getQueueId(), record.getTaskId())
                : null;
    }

    private static byte @Nullable [] getSuccessorKey(TaskRecord record) {
        return record.getIsSuccessor() ? RowKeys.forSuccessor(record.getKeyRow(), record.getTaskId()) : null;
    }

    private static byte @Nullable [] getTimerKey(TaskRecord record) {
        return record.getState() == TaskState.DELAYED
                ? RowKeys.forPair(RowKeys.TIMER, record.getDeadlineMillis(), record.getTaskId())
                : null;
    }
}
