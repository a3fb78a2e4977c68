package io.fenceq.core.shard.lifecycle;

import com.google.protobuf.CodedOutputStream;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.format.HistoryRows;
import io.fenceq.core.format.MutableTaskRecord;
import io.fenceq.core.proto.HistoryRecord;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.wire.FieldWriter;
import io.fenceq.store.ArchivedKeys;
import io.fenceq.store.Mutations;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes one row for each completion, cancellation and dead-lettering of a task that has an ordering key. It reads
 * nothing, and keeps nothing in memory beyond the open batch.
 */
public final class KeyHistoryWriter implements Preloadable {

    private static final int EXPECTED_ROW_BYTES = 64;

    @SuppressWarnings("ArrayRecordComponent") // Rows are never compared.
    private record PendingRow(byte[] key, byte[] value, long expiresAtMillis) {}

    private final ShardStorage storage;
    /** Null until the open batch has a row, so that the list is in the processor's cache. */
    private @Nullable List<PendingRow> pendingRows;

    KeyHistoryWriter(ShardStorage storage) {
        this.storage = storage;
    }

    /** Records the event with which the task has just entered its state. */
    void addEntry(TaskRow task) {
        putEntry(
                task,
                task.isRetired() ? ArchivedKeys.toFinalExpiry(task.record.deadlineMillis) : Mutations.NEVER_EXPIRES);
    }

    /** Starts the retention of a dead-lettered task's entry. Call it before the task's next event. */
    void releaseDeadLetter(TaskRow task, long retentionEndMillis) {
        putEntry(task, ArchivedKeys.toFinalExpiry(retentionEndMillis));
    }

    @Override
    public int preloadMemory() {
        return pendingRows == null ? 0 : pendingRows.get(0).value.length;
    }

    void encodeChanges(Mutations.Builder mutations) {
        if (pendingRows == null) return;
        for (PendingRow row : pendingRows) mutations.put(row.key, row.value, row.expiresAtMillis);
        pendingRows = null;
    }

    private void putEntry(TaskRow task, long expiresAtMillis) {
        MutableTaskRecord record = task.record;
        if (record.keyRow == null) return;
        long time = record.history.getLastTime();
        byte[] key = record.taskId == 0
                ? HistoryRows.createKey(record.keyRow, time, record.bodyId, TaskState.SCHEDULED_VALUE)
                : HistoryRows.createKey(record.keyRow, time, record.taskId, record.state.getNumber());
        FieldWriter value = storage.resources.rowEncoder.beginValue();
        value.writeVarint(HistoryRecord.QUEUE_ID_FIELD_NUMBER, record.getOriginQueueId());
        value.writeBytes(HistoryRecord.TASK_KEY_FIELD_NUMBER, record.taskKey);
        value.writeVarint(HistoryRecord.ATTEMPT_FIELD_NUMBER, record.history.getLastAttempt());
        value.writeVarint(
                HistoryRecord.AGE_MILLIS_FIELD_NUMBER, CodedOutputStream.encodeZigZag64(time - record.enqueuedAt));
        if (pendingRows == null) pendingRows = new ArrayList<>(2);
        pendingRows.add(new PendingRow(key, value.toByteArray(), expiresAtMillis));
        storage.tenure.requestCommit(EXPECTED_ROW_BYTES + record.taskKey.length);
    }
}
