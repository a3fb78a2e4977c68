package io.fenceq.core.format;

import com.google.protobuf.ByteString;
import io.fenceq.core.proto.TaskPointer;
import io.fenceq.protocol.wire.FieldWriter;

/** The fields of a {@link TaskPointer}, which documents them. Every task needs several, so they are coded by hand. */
public record IndexEntry(
        RowDigest taskRow,
        long taskId,
        int bodyBytes,
        int recordKibibytes,
        long dueMillis,
        long readyMillis,
        ByteString recordCopy) {
    private static final RowDigest NO_ROW = new RowDigest(0, 0);

    /** Returns an entry that has only the fields that order an index. */
    public static IndexEntry createPosition(long dueMillis, long taskId) {
        return new IndexEntry(NO_ROW, taskId, 0, 0, dueMillis, 0, ByteString.EMPTY);
    }

    public static IndexEntry parseEntry(byte[] value) {
        return fromPointer(RowValues.parseValue(TaskPointer.parser(), value));
    }

    public static IndexEntry fromPointer(TaskPointer pointer) {
        return new IndexEntry(
                RowDigest.fromRowKey(pointer.getTaskRow()),
                pointer.getTaskId(),
                pointer.getBodyBytes(),
                pointer.getRecordKibibytes(),
                pointer.getDueMillis(),
                pointer.getReadyMillis(),
                pointer.getRecord());
    }

    public static int comparePositions(IndexEntry a, IndexEntry b) {
        return a.dueMillis == b.dueMillis ? Long.compare(a.taskId, b.taskId) : Long.compare(a.dueMillis, b.dueMillis);
    }

    public IndexEntry withoutRecordCopy() {
        return new IndexEntry(taskRow, taskId, bodyBytes, recordKibibytes, dueMillis, readyMillis, ByteString.EMPTY);
    }

    public void writeTo(FieldWriter output) {
        taskRow.writeRowKey(output, TaskPointer.TASK_ROW_FIELD_NUMBER, RowKeys.TASK);
        output.writeVarint(TaskPointer.TASK_ID_FIELD_NUMBER, taskId);
        output.writeVarint(TaskPointer.BODY_BYTES_FIELD_NUMBER, bodyBytes);
        output.writeVarint(TaskPointer.DUE_MILLIS_FIELD_NUMBER, dueMillis);
        output.writeVarint(TaskPointer.READY_MILLIS_FIELD_NUMBER, readyMillis);
        output.writeBytes(TaskPointer.RECORD_FIELD_NUMBER, recordCopy);
        output.writeVarint(TaskPointer.RECORD_KIBIBYTES_FIELD_NUMBER, recordKibibytes);
    }
}
