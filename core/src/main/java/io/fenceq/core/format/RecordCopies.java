package io.fenceq.core.format;

import com.google.protobuf.ByteString;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.wire.FieldWriter;

/**
 * The copy of a task's record in its pointer, which saves a drain from reading task rows: their keys are random, and
 * their table holds every retained task key. Only a task without a history or a signal has a copy. See journal/backlogs.md.
 *
 * <p>Invariant: a copy in an index equals the task's record. Only a signal changes the record of a successor, and
 * replaces its pointers. {@code TaskRow} writes an index row again if its record changes.
 */
public final class RecordCopies {
    /** Bounds the memory of an index entry. */
    public static final int MAX_COPY_BYTES = 384;

    private RecordCopies() {}

    /** Returns the record of a ready task, from a pointer that has a copy. */
    public static TaskRecord restoreReadyRecord(IndexEntry pointer) {
        return parseCopy(pointer).setState(TaskState.READY).build();
    }

    /** Returns the record of a successor, from a pointer that has a copy and its ordering key. */
    public static TaskRecord restoreSuccessorRecord(IndexEntry pointer, String orderingKey, ByteString keyRow) {
        return parseCopy(pointer)
                .setState(TaskState.WAITING)
                .setIsSuccessor(true)
                .setOrderingKey(orderingKey)
                .setKeyRow(keyRow)
                .build();
    }

    public static boolean hasCopy(IndexEntry pointer) {
        return !pointer.recordCopy().isEmpty();
    }

    public static boolean isCopyable(MutableTaskRecord record) {
        return record.history.isEmpty() && record.signals == null;
    }

    /** Returns the copy for a ready task or a successor, which is empty if the task gets none. */
    public static ByteString createCopy(MutableTaskRecord record, RowEncoder encoder) {
        if (!isCopyable(record)) return ByteString.EMPTY;
        FieldWriter output = encoder.beginValue();
        record.writeCopyTo(output);
        return output.size() <= MAX_COPY_BYTES ? output.toByteString() : ByteString.EMPTY;
    }

    private static TaskRecord.Builder parseCopy(IndexEntry pointer) {
        return RowValues.parseValue(TaskRecord.parser(), pointer.recordCopy().toByteArray()).toBuilder()
                .setTaskId(pointer.taskId())
                .setBodyBytes(pointer.bodyBytes());
    }
}
