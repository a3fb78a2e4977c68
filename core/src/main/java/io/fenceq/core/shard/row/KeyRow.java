package io.fenceq.core.shard.row;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.format.RecordCopies;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.CombinedTask;
import io.fenceq.core.proto.KeyRecord;
import io.fenceq.core.shard.storage.DigestRow;
import io.fenceq.core.shard.storage.PagedIndex;
import io.fenceq.core.shard.storage.ReadWaiter;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.protocol.wire.FieldWriter;
import io.fenceq.store.Mutations;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The row of one ordering key: its current task, which alone may run, and the successors in commit order. */
public final class KeyRow extends DigestRow {
    private static final int OVERHEAD_BYTES = 400;

    /** A key with at most this many successors keeps all of them in its row, and so needs no scan. */
    private static final int MAX_SHALLOW_SUCCESSORS = 4;

    /** The part of a page of successors that the row keeps, so that a drain scans once for that many tasks. */
    private static final int MAX_STORED_SUCCESSORS = 8;

    /** What a combined task contributes to the row of its ordering key. */
    public record Member(RowDigest taskRow, long taskId, boolean isSuccessor, int successorPriority) {
        public static Member fromTask(CombinedTask task) {
            return new Member(
                    RowDigest.fromRowKey(task.getTaskRow()),
                    task.getRecord().getTaskId(),
                    task.getRecord().getIsSuccessor(),
                    task.getRecord().getSuccessorPriority());
        }
    }

    // The fields of a KeyRecord. Only TaskLifecycle changes them.
    public @Nullable RowDigest currentTask;
    public long currentTaskId;
    public long successorCount;
    public boolean isPaused;
    public boolean isPauseTemporary;
    public long pausedGroupId;
    public long reservationCount;

    /** Maintained by {@link CombinedTasks}. */
    int combinedTaskCount;

    /** As last read or written. It starts {@link #successors}. */
    private List<IndexEntry> firstSuccessors = List.of();

    /** Counts the changes of the successors while this row is in memory. */
    private long successorVersion;

    private @Nullable PagedIndex successors;
    private @Nullable SuccessorPriorities successorPriorities;
    private @Nullable List<ReadWaiter> successorWaiters;
    private boolean isStored;
    private boolean isIndexed;

    /** Of a deeper key. It falls to 1 as a page is used up, because each stored successor lengthens every write. */
    private int storedSuccessorLimit = 1;

    public KeyRow(ShardStorage storage, RowDigest digest) {
        super(storage, digest);
    }

    @Override
    protected byte getTable() {
        return RowKeys.KEY;
    }

    public boolean hasCurrentTask() {
        return currentTask != null;
    }

    /** Gives a key its own row, from those of its combined {@code tasks} that it has not adopted. Does nothing if it has one. */
    public void restoreFromTasks(List<Member> tasks) {
        if (isStored) return;
        tasks.forEach(this::restoreMember);
        checkState(hasCurrentTask(), "the key of digest=%s has no current task", digest);
        markChanged();
    }

    /** Adds a task that stays combined in a takeover. The key must not change until it has all its tasks. */
    public void adoptTask(TaskRow task) {
        if (!isStored)
            restoreMember(new Member(
                    task.digest, task.record.taskId, task.record.isSuccessor, task.record.successorPriority));
        if (task.record.isSuccessor) getSuccessors().add(task.getPointerWithCopy());
    }

    private void restoreMember(Member task) {
        if (task.isSuccessor) {
            addSuccessorCount(task.successorPriority, 1);
        } else {
            checkState(!hasCurrentTask(), "the key of digest=%s has two current tasks", digest);
            currentTask = task.taskRow;
            currentTaskId = task.taskId;
        }
    }

    public RowDigest getCurrentTask() {
        return requireNonNull(currentTask);
    }

    public long getSuccessorVersion() {
        return successorVersion;
    }

    public int getMaxSuccessorPriority() {
        return successorPriorities == null ? 0 : successorPriorities.getMaxPriority();
    }

    /** Call before a lasting pin, because the cache's budget does not count a pinned row. */
    public void chargeSuccessorsToIndexBudget() {
        if (!firstSuccessors.isEmpty()) getSuccessors();
    }

    public PagedIndex getSuccessors() {
        if (successors == null) {
            successors = new PagedIndex(
                    storage,
                    storage.resources.successorBudget,
                    pointer -> RowKeys.forSuccessor(digest, pointer.taskId()),
                    currentTaskId,
                    successorCount == firstSuccessors.size());
            successors.restoreFirstEntries(firstSuccessors);
            firstSuccessors = List.of();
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
        task.record.successorPriority = 0;
        storedSuccessorLimit = Math.max(1, storedSuccessorLimit - 1);
    }

    /** Call when the record of a successor has changed. */
    public void replaceSuccessorPointer(TaskRow task) {
        getSuccessors().remove(task.getIndexPosition());
        getSuccessors().add(task.getPointerWithCopy());
        successorVersion++;
        markChanged();
    }

    private void countSuccessor(TaskRow task, boolean isSuccessor) {
        task.record.isSuccessor = isSuccessor;
        addSuccessorCount(task.record.successorPriority, isSuccessor ? 1 : -1);
        markChanged();
    }

    private void addSuccessorCount(int priority, int delta) {
        successorCount += delta;
        if (priority > 0) {
            if (successorPriorities == null) successorPriorities = new SuccessorPriorities(List.of());
            successorPriorities.addCount(priority, delta);
        }
        successorVersion++;
    }

    @Override
    public void decode(byte[] value) {
        KeyRecord record = RowValues.parseValue(KeyRecord.parser(), value);
        currentTask = record.getCurrentTaskRow().isEmpty() ? null : RowDigest.fromRowKey(record.getCurrentTaskRow());
        currentTaskId = record.getCurrentTaskId();
        successorCount = record.getSuccessorCount();
        if (record.getSuccessorPrioritiesCount() > 0)
            successorPriorities = new SuccessorPriorities(record.getSuccessorPrioritiesList());
        isPaused = record.getIsPaused();
        isPauseTemporary = record.getIsPauseTemporary();
        pausedGroupId = record.getPausedGroupId();
        reservationCount = record.getReservationCount();
        firstSuccessors = record.getFirstSuccessorsList().stream()
                .map(IndexEntry::fromPointer)
                .toList();
        isStored = true;
        isIndexed = needsIndex();
        if (successorCount > MAX_SHALLOW_SUCCESSORS) {
            storedSuccessorLimit = Math.max(1, firstSuccessors.size());
        }
    }

    @Override
    public void encodeChanges(Mutations.Builder mutations) {
        boolean needsRow = isPaused || needsIndex() || (hasCurrentTask() && combinedTaskCount <= successorCount);
        if (needsRow) putRecord(mutations);
        else if (isStored) mutations.delete(encodeKey());
        isStored = needsRow;
        if (needsIndex() == isIndexed) return;
        isIndexed = needsIndex();
        byte[] pausedKey = digest.toKeyBytes(RowKeys.PAUSED_KEY);
        if (isIndexed) mutations.put(pausedKey, new byte[0], Mutations.NEVER_EXPIRES);
        else mutations.delete(pausedKey);
    }

    @Override
    public int countVariableBytes() {
        return (int) Math.min(successorCount, getStoredSuccessorLimit()) * RecordCopies.MAX_COPY_BYTES
                + (successorPriorities == null ? 0 : successorPriorities.estimateEncodedBytes());
    }

    @Override
    public int estimateBytes() {
        return successors == null
                ? OVERHEAD_BYTES + firstSuccessors.size() * RecordCopies.MAX_COPY_BYTES
                : 2 * OVERHEAD_BYTES;
    }

    /** The keys of a backlog would replace all other cached rows, and every young collection would copy them. */
    @Override
    protected boolean isCacheable() {
        return hasCurrentTask() ? isCurrentTaskCached() : exists();
    }

    @Override
    protected void onEvicted() {
        if (successors != null) successors.discard();
        if (isStored) storage.filters.recordEviction(digest);
    }

    private void putRecord(Mutations.Builder mutations) {
        FieldWriter output = storage.resources.rowEncoder.beginValue();
        if (currentTask != null) currentTask.writeRowKey(output, KeyRecord.CURRENT_TASK_ROW_FIELD_NUMBER, RowKeys.TASK);
        output.writeVarint(KeyRecord.CURRENT_TASK_ID_FIELD_NUMBER, currentTaskId);
        output.writeVarint(KeyRecord.SUCCESSOR_COUNT_FIELD_NUMBER, successorCount);
        if (successorPriorities != null) successorPriorities.writeTo(output);
        output.writeBool(KeyRecord.IS_PAUSED_FIELD_NUMBER, isPaused);
        if (successors != null) firstSuccessors = successors.peekFirst(getStoredSuccessorLimit());
        for (int index = 0; index < firstSuccessors.size(); index++) {
            int lengthOffset = output.beginMessage(KeyRecord.FIRST_SUCCESSORS_FIELD_NUMBER);
            firstSuccessors.get(index).writeTo(output);
            output.endMessage(lengthOffset);
        }
        output.writeBool(KeyRecord.IS_PAUSE_TEMPORARY_FIELD_NUMBER, isPauseTemporary);
        output.writeVarint(KeyRecord.RESERVATION_COUNT_FIELD_NUMBER, reservationCount);
        output.writeVarint(KeyRecord.PAUSED_GROUP_ID_FIELD_NUMBER, pausedGroupId);
        storage.resources.rowEncoder.putValue(mutations, encodeKey(), Mutations.NEVER_EXPIRES);
    }

    private int getStoredSuccessorLimit() {
        return successorCount <= MAX_SHALLOW_SUCCESSORS ? MAX_SHALLOW_SUCCESSORS : storedSuccessorLimit;
    }

    private boolean isCurrentTaskCached() {
        return storage.rows.findRow(RowKeys.TASK, getCurrentTask()) instanceof TaskRow current && current.isCacheable();
    }

    @Override
    public boolean exists() {
        return hasCurrentTask() || isPaused || reservationCount > 0;
    }

    /** Returns whether a release before 0.5.0 has paused the key. Such a pause names no group, and has no index row. */
    public boolean hasLegacyPause() {
        return isPaused && pausedGroupId == 0;
    }

    /** Returns whether the row would exist without a current task, through which the shard's filters find it otherwise. */
    private boolean needsIndex() {
        return pausedGroupId != 0 || reservationCount > 0;
    }
}
