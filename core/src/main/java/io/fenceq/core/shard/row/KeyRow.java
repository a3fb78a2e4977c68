package io.fenceq.core.shard.row;

import com.google.protobuf.ByteString;
import io.fenceq.core.format.RecordCopies;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.KeyRecord;
import io.fenceq.core.shard.storage.PagedIndex;
import io.fenceq.core.shard.storage.ReadWaiter;
import io.fenceq.core.shard.storage.Row;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.store.Mutations;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The row of one ordering key: its current task, which alone may run, and the successors in commit order. */
public final class KeyRow extends Row {
    private static final int OVERHEAD_BYTES = 400;

    /** A key with at most this many successors keeps all of them in its row, and so needs no scan. */
    private static final int MAX_SHALLOW_SUCCESSORS = 4;

    /** The part of a page of successors that the row keeps, so that a drain scans once for that many tasks. */
    private static final int MAX_STORED_SUCCESSORS = 8;

    /** Changed only by {@code TaskLifecycle}. */
    public final KeyRecord.Builder record = KeyRecord.newBuilder();

    /** Counts the changes of the successors while this row is in memory. */
    private long successorVersion;

    private @Nullable PagedIndex successors;
    private @Nullable List<ReadWaiter> successorWaiters;
    private boolean isStored;

    /** Of a deeper key. It falls to 1 as a page is used up, because each stored successor lengthens every write. */
    private int storedSuccessorLimit = 1;

    public KeyRow(ShardStorage storage, ByteString key) {
        super(storage, key);
    }

    public boolean hasCurrentTask() {
        return !record.getCurrentTaskRow().isEmpty();
    }

    public long getSuccessorVersion() {
        return successorVersion;
    }

    public PagedIndex getSuccessors() {
        if (successors == null) {
            successors = new PagedIndex(
                    storage,
                    storage.resources.successorBudget,
                    pointer -> RowKeys.forSuccessor(key, pointer.getTaskId()),
                    record.getCurrentTaskId(),
                    record.getSuccessorCount() == record.getFirstSuccessorsCount());
            successors.restoreFirstEntries(record.getFirstSuccessorsList());
        }
        return successors;
    }

    /** Makes {@code waiter}, which has pinned this row, wait for the next page of successors. */
    public void loadSuccessors(ReadWaiter waiter) {
        storedSuccessorLimit = MAX_STORED_SUCCESSORS;
        if (successorWaiters == null) {
            List<ReadWaiter> waiters = new ArrayList<>(1);
            successorWaiters = waiters;
            getSuccessors().loadPage(() -> {
                successorWaiters = null;
                waiters.forEach(ReadWaiter::endWait);
            });
        }
        successorWaiters.add(waiter);
        waiter.beginWait();
    }

    @Override
    public void removeWaiter(ReadWaiter waiter) {
        super.removeWaiter(waiter);
        if (successorWaiters != null) successorWaiters.remove(waiter);
    }

    /** Call after the last change of the task's record. */
    public void addSuccessor(TaskRow task) {
        PagedIndex index = getSuccessors();
        countSuccessor(task, true);
        task.isInIndexWindow &= index.add(task.getPointerWithCopy()) && isCurrentTaskCached();
    }

    public void removeSuccessor(TaskRow task) {
        getSuccessors().remove(task.getIndexPosition());
        countSuccessor(task, false);
        storedSuccessorLimit = Math.max(1, storedSuccessorLimit - 1);
    }

    private void countSuccessor(TaskRow task, boolean isSuccessor) {
        task.record.isSuccessor = isSuccessor;
        record.setSuccessorCount(record.getSuccessorCount() + (isSuccessor ? 1 : -1));
        successorVersion++;
        markChanged();
    }

    @Override
    public void decode(byte[] value) {
        record.mergeFrom(RowValues.parseValue(KeyRecord.parser(), value));
        isStored = true;
        if (record.getSuccessorCount() > MAX_SHALLOW_SUCCESSORS) {
            storedSuccessorLimit = Math.max(1, record.getFirstSuccessorsCount());
        }
    }

    @Override
    public void encodeChanges(Mutations.Builder mutations) {
        if (successors != null) {
            record.clearFirstSuccessors().addAllFirstSuccessors(successors.peekFirst(getStoredSuccessorLimit()));
        }
        if (exists()) storage.resources.rowEncoder.putRow(mutations, key.toByteArray(), record.build()::writeTo);
        else if (isStored) mutations.delete(key.toByteArray());
        isStored = exists();
    }

    @Override
    public int countVariableBytes() {
        return (int) Math.min(record.getSuccessorCount(), getStoredSuccessorLimit()) * RecordCopies.MAX_COPY_BYTES;
    }

    @Override
    public int estimateBytes() {
        return successors == null ? OVERHEAD_BYTES : 2 * OVERHEAD_BYTES;
    }

    /** The keys of a backlog would replace all other cached rows, and every young collection would copy them. */
    @Override
    protected boolean isCacheable() {
        return hasCurrentTask() ? isCurrentTaskCached() : exists();
    }

    @Override
    protected void onEvicted() {
        if (successors != null) successors.discard();
    }

    private int getStoredSuccessorLimit() {
        return record.getSuccessorCount() <= MAX_SHALLOW_SUCCESSORS ? MAX_SHALLOW_SUCCESSORS : storedSuccessorLimit;
    }

    private boolean isCurrentTaskCached() {
        return storage.rows.findRow(record.getCurrentTaskRow()) instanceof TaskRow current && current.isCacheable();
    }

    private boolean exists() {
        return hasCurrentTask() || record.getIsPaused();
    }
}
