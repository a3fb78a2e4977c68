package io.fenceq.core.shard;

import com.google.protobuf.ByteString;
import io.fenceq.core.proto.KeyRecord;
import io.fenceq.store.Mutations;
import org.jspecify.annotations.Nullable;

/** The row of one ordering key: its current task, which alone may run, and the successors in commit order. */
final class KeyRow extends Row {
    private static final int OVERHEAD_BYTES = 400;

    /** More would save further scans in a drain, but lengthen every write of a busy key. See journal/backlogs.md. */
    private static final int MAX_STORED_SUCCESSORS = 4;

    /** Changed only by {@link TaskLifecycle}. */
    final KeyRecord.Builder record = KeyRecord.newBuilder();

    /** Counts the changes of the successors while this row is in memory. */
    private long successorVersion;

    private @Nullable PagedIndex successors;
    private boolean isStored;

    KeyRow(Shard shard, ByteString key) {
        super(shard, key);
    }

    boolean hasCurrentTask() {
        return !record.getCurrentTaskRow().isEmpty();
    }

    long getSuccessorVersion() {
        return successorVersion;
    }

    PagedIndex getSuccessors() {
        if (successors == null) {
            successors = new PagedIndex(
                    shard,
                    shard.resources.successorBudget,
                    pointer -> RowKeys.forSuccessor(key, pointer.getTaskId()),
                    record.getCurrentTaskId(),
                    record.getSuccessorCount() == record.getFirstSuccessorsCount());
            successors.restoreFirstEntries(record.getFirstSuccessorsList());
        }
        return successors;
    }

    void addSuccessor(TaskRow task) {
        task.isDueSoon &= getSuccessors().add(task.getPointer());
        countSuccessor(task, true);
    }

    void removeSuccessor(TaskRow task) {
        getSuccessors().remove(task.getPointer());
        countSuccessor(task, false);
    }

    private void countSuccessor(TaskRow task, boolean isSuccessor) {
        task.record.setIsSuccessor(isSuccessor);
        record.setSuccessorCount(record.getSuccessorCount() + (isSuccessor ? 1 : -1));
        successorVersion++;
        markChanged();
    }

    @Override
    void decode(byte[] value) {
        record.mergeFrom(parseValue(KeyRecord.parser(), value));
        isStored = true;
    }

    @Override
    void encodeChanges(Mutations.Builder mutations) {
        if (successors != null) {
            record.clearFirstSuccessors().addAllFirstSuccessors(successors.peekFirst(MAX_STORED_SUCCESSORS));
        }
        if (exists()) mutations.put(key.toByteArray(), record.build().toByteArray(), Mutations.NEVER_EXPIRES);
        else if (isStored) mutations.delete(key.toByteArray());
        isStored = exists();
    }

    @Override
    int estimateBytes() {
        return successors == null ? OVERHEAD_BYTES : 2 * OVERHEAD_BYTES;
    }

    @Override
    boolean isWorthCaching() {
        return exists();
    }

    @Override
    void onEvicted() {
        if (successors != null) successors.discard();
    }

    private boolean exists() {
        return hasCurrentTask() || record.getIsPaused();
    }
}
