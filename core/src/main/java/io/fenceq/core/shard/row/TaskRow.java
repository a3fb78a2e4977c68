package io.fenceq.core.shard.row;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.fenceq.core.common.Receipt;
import io.fenceq.core.common.StepKey;
import io.fenceq.core.common.TaskKeyGrace;
import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.format.MutableTaskRecord;
import io.fenceq.core.format.RecordCopies;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.format.RowEncoder;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.TaskRecords;
import io.fenceq.core.proto.CombinedTask;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.core.shard.storage.DigestRow;
import io.fenceq.core.shard.storage.PagedIndex;
import io.fenceq.core.shard.storage.ReadWaiter;
import io.fenceq.core.shard.storage.Row;
import io.fenceq.core.shard.storage.ShardStorage;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.wire.FieldWriter;
import io.fenceq.store.ArchivedKeys;
import io.fenceq.store.Mutations;
import it.unimi.dsi.fastutil.objects.Object2ObjectArrayMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The row of one task key. The task's body row and index rows are derived from its record when a batch is sealed, so
 * they cannot disagree with it, and a state that lasts less than one batch writes nothing.
 */
public final class TaskRow extends DigestRow {
    private static final int OVERHEAD_BYTES = 900;
    private static final byte[] EMPTY_BODY = new byte[0];
    private static final int EVENT_OVERHEAD_BYTES = 100;

    /** Changed only by {@code TaskLifecycle}. The state is unspecified if the row is absent. */
    public MutableTaskRecord record = new MutableTaskRecord();

    /** An encoded {@code TaskBody}. Null only if the task has none, or if its body row is confirmed in the store. */
    public byte @Nullable [] body;

    /** Whether the task is near the front of its queue and of its key. */
    public boolean isInIndexWindow = true;

    /** Whether the row was read from the store, so that its key's rows are probably not in memory either. */
    public boolean isFromStore;

    /** The gateway through which this tenure handed out the latest attempt. */
    public long gatewayId;

    /** The broker time at which this tenure started the latest attempt, or 0. */
    public long attemptStartNanos;

    /** The commit that releases the latest attempt's hand-out, or 0. */
    public long handOutSequence;

    /** The row of the ordering key while the task's lease pins it, and otherwise null. */
    public @Nullable KeyRow leasedKey;

    /** The attempt whose lease notice awaits a commit, or 0. */
    public int pendingNoticeAttempt;

    /** Maintained by {@code LeaseIndex}. */
    public int leaseIndex = -1;

    /** What the task counts for in the {@code LeaseBudget} while it is leased. */
    public int leaseWeight;

    // Maintained by CombinedTasks. The references are null unless the task is combined.
    int combinedSlot;
    int reservedBytes;

    @Nullable
    Row combinedPartition;

    @Nullable
    CombinedTasks combinedTasks;

    @Nullable
    KeyRow combinedKey;

    @Nullable
    Map<PagedIndex, IndexEntry> unstoredEntriesByIndex;

    // What the store holds once every sealed batch is committed.
    private byte @Nullable [] storedCombinedKey;
    private @Nullable TaskState storedCombinedState;
    private byte @Nullable [] storedBodyKey;
    private byte @Nullable [] storedDetachedBodyKey;
    private byte @Nullable [] storedStateKey;
    private byte @Nullable [] storedRankKey;
    private byte @Nullable [] storedSuccessorKey;
    private byte @Nullable [] storedTimerKey;
    private boolean isStoredRecordCopyable = true;
    private int storedBytes;

    private @Nullable List<ReadWaiter> bodyWaiters;

    public TaskRow(ShardStorage storage, RowDigest digest) {
        super(storage, digest);
    }

    @Override
    protected byte getTable() {
        return RowKeys.TASK;
    }

    /** Returns whether the task's row is not in memory, and {@code pointer} has a copy of its record. */
    public static boolean canRestore(ShardStorage storage, IndexEntry pointer) {
        return RecordCopies.hasCopy(pointer) && storage.rows.findRow(RowKeys.TASK, pointer.taskRow()) == null;
    }

    /** Adds a task's row that is not in memory, from a copy of its stored record. The caller pins it at once. */
    public static TaskRow restoreRow(ShardStorage storage, RowDigest digest, TaskRecord storedRecord) {
        var task = new TaskRow(storage, digest);
        task.setStoredRecord(storedRecord);
        storage.rows.addLoadedRow(task);
        return task;
    }

    /** Adds the task of the stored row {@code combinedKey}, which is not in memory. The caller adopts or splits it at once. */
    public static TaskRow restoreCombinedRow(ShardStorage storage, byte[] combinedKey, CombinedTask combined) {
        var task = new TaskRow(storage, RowDigest.fromRowKey(combined.getTaskRow()));
        task.record = new MutableTaskRecord(combined.getRecord());
        if (combined.getBody().size() < task.record.bodyBytes) task.storedBodyKey = task.getBodyKey();
        else task.body = combined.getBody().toByteArray();
        task.storedCombinedKey = combinedKey;
        // Only a lease is likely to be used before the indexes are read.
        task.isInIndexWindow = task.getState() == TaskState.LEASED;
        task.storedCombinedState = task.getState();
        storage.rows.addLoadedRow(task);
        return task;
    }

    @Override
    public void markChanged() {
        boolean isFirstChange = writeSequence != storage.tenure.getOpenSequence();
        super.markChanged();
        if (combinedTasks != null && isFirstChange && storedCombinedKey != null) combinedTasks.recordChange(this);
    }

    @Override
    protected boolean deferIndexRow(PagedIndex index, IndexEntry entry) {
        if (combinedTasks == null) return false;
        if (unstoredEntriesByIndex == null) unstoredEntriesByIndex = new Object2ObjectArrayMap<>(1);
        unstoredEntriesByIndex.put(index, entry);
        return true;
    }

    /** Returns whether no sealed commit has a row of this unfinished task. */
    boolean isNewInOpenCommit() {
        return storedStateKey == null && storedCombinedKey == null;
    }

    /** Gives a combined task its ordinary rows with the next commit. */
    public void requireOwnRows() {
        if (combinedTasks == null) return;
        markChanged();
        combinedTasks.removeTask(this);
    }

    public TaskState getState() {
        return record.state;
    }

    /** Returns whether the task key is known: its task is unfinished, dead-lettered, or within its retention. */
    @Override
    public boolean exists() {
        return isRetired() ? existsSince(storage.tenure.getShardTimeMillis()) : hasBody();
    }

    /** Returns whether the task key has been known at or after {@code shardMillis}. It is exact within the grace period. */
    public boolean existsSince(long shardMillis) {
        return isRetired() ? shardMillis < record.deadlineMillis : hasBody();
    }

    /** Returns whether the latest attempt's hand-out awaits a commit. Its lease does not expire meanwhile. */
    public boolean isHandOutPending() {
        return handOutSequence > storage.tenure.getReleasedSequence();
    }

    /** Returns null if the task has no ordering key, or its row is not in memory. */
    public @Nullable KeyRow findKeyRow() {
        if (leasedKey != null || record.keyRow == null) return leasedKey;
        return (KeyRow) storage.rows.findRow(RowKeys.KEY, record.keyRow);
    }

    public boolean hasOrderingKey() {
        return record.keyRow != null;
    }

    /** Returns whether the task awaits its {@code scheduleAt} or {@code runAt}, and no shard time. */
    public boolean hasWallTimer() {
        return isScheduled() || (getState() == TaskState.DELAYED && record.deadlineMillis == 0);
    }

    /** Returns when a task that has a wall timer is due. */
    public long getWallDueMillis() {
        return isScheduled() ? record.deadlineMillis : record.runAt;
    }

    /** Returns whether the task is delayed after an attempt of its current step. */
    public boolean awaitsRetry() {
        return getState() == TaskState.DELAYED
                && record.attempt > record.skippedAttemptCount
                && record.pendingCancellation == null;
    }

    /** Returns WAITING or READY if the store has the task in that state before its first attempt, and otherwise null. */
    public @Nullable TaskState findStoredBacklogState() {
        if (record.attempt > 0 || storedTimerKey != null || storedCombinedState == TaskState.DELAYED) return null;
        if (storedStateKey == null) return storedCombinedState;
        return storedSuccessorKey == null ? TaskState.READY : TaskState.WAITING;
    }

    public boolean isScheduled() {
        return getState() == TaskState.SCHEDULED;
    }

    /** See {@code TaskLifecycle.blockLostStep}. */
    public boolean hasLostStep() {
        return !record.continuations.isEmpty()
                && record.continuations.get(record.continuations.size() - 1).getAttempt() == 0;
    }

    /** Returns whether the task has begun the step that {@code stepKey} names. */
    public boolean hasStep(StepKey stepKey) {
        int index = stepKey.step() - 2;
        return index >= 0
                && index < record.continuations.size()
                && record.continuations.get(index).getQueue().equals(stepKey.queue());
    }

    /** Returns only the fields of {@link #getPointer} that order an index, without reading the task's keys and history. */
    public IndexEntry getIndexPosition() {
        return IndexEntry.createPosition(0, getIndexId());
    }

    public IndexEntry getPointer() {
        return createPointer(0, ByteString.EMPTY);
    }

    /** Returns the entry of a ready task in the index of its rank. */
    public IndexEntry getRankedPointer() {
        return createPointer(record.getRank(), ByteString.EMPTY);
    }

    /** The task is ready or a successor. */
    IndexEntry getPointerWithCopy() {
        return createPointer(0, RecordCopies.createCopy(record, storage.resources.rowEncoder));
    }

    public IndexEntry getTimerPointer() {
        return createPointer(hasWallTimer() ? getWallDueMillis() : record.deadlineMillis, ByteString.EMPTY);
    }

    /** Returns the latest attempt's receipt for this tenure. */
    public Receipt createReceipt() {
        return new Receipt(
                storage.getShardId(),
                storage.tenure.getTenureEpoch(),
                digest,
                record.taskId,
                record.attempt,
                record.leaseSecret,
                storage.historyId);
    }

    /** Returns the memory that using the body takes: it is read and parsed, and then copied to a commit or a response. */
    public long estimateBodyReadBytes() {
        return OVERHEAD_BYTES + 2L * record.bodyBytes;
    }

    /**
     * Call it once the attempt is committed, and with it the body row. A leased task is pinned, and rarely needs a large
     * body again. A later attempt may be of a next step, whose body is not stored yet.
     */
    public void releaseBodyIfLeased(long taskId, int attempt) {
        if (record.taskId == taskId
                && record.attempt == attempt
                && getState() == TaskState.LEASED
                && record.bodyBytes > CombinedTasks.MAX_BODY_BYTES) body = null;
    }

    /** Returns the size of the body that a lease keeps in memory, rounded down. */
    public int getLeasedBodyKibibytes() {
        return record.bodyBytes > CombinedTasks.MAX_BODY_BYTES ? 0 : record.bodyBytes >> 10;
    }

    /** Returns the heap size of the keys, history, steps and signals, rounded down. It is 0 for a typical task, and at most 120. */
    public int getRecordKibibytes() {
        int charCount = record.taskKey.length
                + record.orderingKey.length
                + record.fairnessKey.length
                + record.history.countCharacters();
        if (record.signals != null) charCount += record.signals.getSerializedSize() / Character.BYTES;
        if (record.pendingCancellation != null) charCount += record.pendingCancellation.getSerializedSize();
        int eventCount = record.history.size();
        int continuationCount = record.continuations.size();
        for (int index = 0; index < continuationCount; index++)
            charCount += record.continuations.get(index).getQueue().length();
        return (Character.BYTES * charCount + EVENT_OVERHEAD_BYTES * (eventCount + continuationCount)) >> 10;
    }

    /** Returns the heap size of the row of {@code pointer}, without its body. */
    public static int estimateBytes(IndexEntry pointer) {
        return OVERHEAD_BYTES + ((1 + pointer.recordKibibytes()) << 10);
    }

    /**
     * Makes {@code waiter}, which has pinned this row, wait until the body is in memory or no longer exists. The caller
     * limits the memory of such bodies.
     */
    public void loadBody(ReadWaiter waiter) {
        if (body != null) return;
        waiter.beginWait();
        if (bodyWaiters == null) {
            beginBodyRead();
            readBody(requireNonNull(getPayloadKey()));
        }
        requireNonNull(bodyWaiters).add(waiter);
    }

    /** The caller continues with {@link #readBody} or {@link #endBodyRead}. */
    public void beginBodyRead() {
        bodyWaiters = new ArrayList<>(1);
        storage.rows.pin(this);
    }

    public void readBody(byte[] bodyKey) {
        storage.reader.readRow(bodyKey, record.bodyBytes, value -> endBodyRead(bodyKey, value));
    }

    public void endBodyRead(byte[] bodyKey, byte @Nullable [] value) {
        List<ReadWaiter> waiting = requireNonNull(bodyWaiters);
        bodyWaiters = null;
        if (body == null && Arrays.equals(bodyKey, getPayloadKey())) {
            checkState(value != null, "missing body: shard=%s, taskId=%s", storage.getShardId(), record.taskId);
            body = value;
            if (getState() == TaskState.LEASED) releaseBodyAfterCommit();
        }
        waiting.forEach(ReadWaiter::endWait);
        storage.rows.unpin(this);
    }

    /** A lease pins its row, so no budget would count the body after its readers have used it. */
    private void releaseBodyAfterCommit() {
        long taskId = record.taskId;
        int attempt = record.attempt;
        storage.tenure.afterCommit(() -> releaseBodyIfLeased(taskId, attempt));
    }

    private void setStoredRecord(TaskRecord value) {
        record = new MutableTaskRecord(value);
        isFromStore = true;
        storedBodyKey = getBodyKey();
        storedDetachedBodyKey = getDetachedBodyKey();
        storedStateKey = getStateKey();
        storedRankKey = getRankKey();
        storedSuccessorKey = getSuccessorKey();
        storedTimerKey = getTimerKey();
        isStoredRecordCopyable = RecordCopies.isCopyable(record);
        storedBytes = value.getSerializedSize();
    }

    @Override
    public int preloadMemory() {
        return super.preloadMemory() + preloadFields();
    }

    private int preloadFields() {
        return leaseIndex + storedBytes + record.attempt + (int) record.deadlineMillis;
    }

    /** Like {@link #preloadMemory}, with all that the end of an attempt reads. */
    public int preloadWithKey() {
        KeyRow key = findKeyRow();
        return preloadWithDigest()
                + preloadFields()
                + (key == null ? 0 : key.preloadWithDigest())
                + (record.keyRow == null ? 0 : (int) record.keyRow.low())
                + record.history.countCharacters()
                + record.taskKey.length
                + record.orderingKey.length
                + (storedCombinedKey == null ? 0 : storedCombinedKey.length);
    }

    @Override
    public void decode(byte[] value) {
        setStoredRecord(TaskRecords.parseRecord(value));
    }

    @Override
    public void encodeChanges(Mutations.Builder mutations) {
        if (combinedTasks != null && combinedTasks.retainTask(this)) putCombinedRow(mutations);
        else putOrdinaryRows(mutations);
    }

    private void putCombinedRow(Mutations.Builder mutations) {
        checkState(storedStateKey == null, "the combined taskId=%s has ordinary rows", record.taskId);
        FieldWriter value = storage.resources.rowEncoder.beginValue();
        digest.writeRowKey(value, CombinedTask.TASK_ROW_FIELD_NUMBER, RowKeys.TASK);
        int lengthOffset = value.beginMessage(CombinedTask.RECORD_FIELD_NUMBER);
        TaskRecords.writeRecord(record, value);
        value.endMessage(lengthOffset);
        storedBytes = value.size();
        if (hasInlineBody()) value.writeBytes(CombinedTask.BODY_FIELD_NUMBER, requireNonNull(body));
        if (storedCombinedKey == null)
            storedCombinedKey = RowKeys.forPair(RowKeys.COMBINED_TASK, record.queueId, record.taskId);
        storedCombinedState = getState();
        storage.resources.rowEncoder.putValue(mutations, storedCombinedKey, Mutations.NEVER_EXPIRES);
        if (hasInlineBody() || storedBodyKey != null) return;
        storedBodyKey = requireNonNull(getBodyKey());
        mutations.put(storedBodyKey, requireNonNull(body), Mutations.NEVER_EXPIRES);
    }

    /** Returns whether a combined row of this task includes the body, which each change then writes again. */
    public boolean hasInlineBody() {
        return record.bodyBytes <= CombinedTasks.MAX_INLINE_BODY_BYTES;
    }

    boolean hasBodyRow() {
        return storedBodyKey != null;
    }

    private void putOrdinaryRows(Mutations.Builder mutations) {
        if (storedCombinedKey != null) mutations.delete(storedCombinedKey);
        storedCombinedKey = null;
        storedCombinedState = null;

        RowEncoder encoder = storage.resources.rowEncoder;
        byte[] detachedBodyKey = getDetachedBodyKey();
        boolean hasNewBody = moveRow(mutations, storedDetachedBodyKey, detachedBodyKey);
        if (hasNewBody) mutations.put(requireNonNull(detachedBodyKey), requireNonNull(body), Mutations.NEVER_EXPIRES);
        storedDetachedBodyKey = detachedBodyKey;

        byte[] bodyKey = getBodyKey();
        if (moveRow(mutations, storedBodyKey, bodyKey) || (hasNewBody && bodyKey != null)) {
            byte[] value = detachedBodyKey == null ? requireNonNull(body) : EMPTY_BODY;
            mutations.put(requireNonNull(bodyKey), value, Mutations.NEVER_EXPIRES);
        }
        storedBodyKey = bodyKey;

        byte[] stateKey = getStateKey();
        boolean isReady = getState() == TaskState.READY;
        // A signal enlarges the record of a ready task, whose size its entries state.
        boolean isEntryOutdated = hasNewBody || (isReady && (isStoredRecordCopyable || record.signals != null));
        // Of the two entries of a ranked task, only the one by which it is usually leased has a copy of the record.
        byte[] rankKey = getRankKey();
        if (moveRow(mutations, storedStateKey, stateKey) || isEntryOutdated) {
            putEntry(
                    mutations,
                    requireNonNull(stateKey),
                    isReady && rankKey == null ? getPointerWithCopy() : getPointer());
        }
        storedStateKey = stateKey;
        if (moveRow(mutations, storedRankKey, rankKey) || (isEntryOutdated && rankKey != null)) {
            putEntry(
                    mutations,
                    requireNonNull(rankKey),
                    createPointer(record.getRank(), RecordCopies.createCopy(record, encoder)));
        }
        storedRankKey = rankKey;
        boolean hasOutdatedCopy = isStoredRecordCopyable && record.signals != null;
        isStoredRecordCopyable = RecordCopies.isCopyable(record);

        byte[] successorKey = getSuccessorKey();
        if (moveRow(mutations, storedSuccessorKey, successorKey) || (hasOutdatedCopy && successorKey != null))
            putEntry(mutations, requireNonNull(successorKey), getPointerWithCopy());
        storedSuccessorKey = successorKey;

        byte[] timerKey = getTimerKey();
        if (moveRow(mutations, storedTimerKey, timerKey))
            putEntry(mutations, requireNonNull(timerKey), getTimerPointer());
        storedTimerKey = timerKey;

        long expiresAtMillis = isRetired() ? getRowExpiryMillis() : Mutations.NEVER_EXPIRES;
        TaskRecords.writeRecord(record, encoder.beginValue());
        storedBytes = encoder.putValue(mutations, encodeKey(), expiresAtMillis);
        if (isRetired()) storage.filters.recordRetiredTask(digest, expiresAtMillis);
        else storage.filters.recordUnretiredTask(record.keyRow);
    }

    private long getRowExpiryMillis() {
        return ArchivedKeys.toFinalExpiry(TaskKeyGrace.getEndMillis(record.deadlineMillis, record.extraGraceMinutes));
    }

    private void putEntry(Mutations.Builder mutations, byte[] key, IndexEntry entry) {
        entry.writeTo(storage.resources.rowEncoder.beginValue());
        storage.resources.rowEncoder.putValue(mutations, key, Mutations.NEVER_EXPIRES);
    }

    @Override
    public int estimateBytes() {
        return OVERHEAD_BYTES + 2 * storedBytes + (body == null ? 0 : body.length);
    }

    @Override
    public int countVariableBytes() {
        // A pointer may have a copy of the keys.
        int byteCount = 2 * (record.taskKey.length + record.orderingKey.length + record.fairnessKey.length)
                + record.history.countEncodedBytes();
        if (record.result != null) byteCount += record.result.size();
        if (record.pendingCancellation != null) byteCount += record.pendingCancellation.getSerializedSize();
        if (record.signals != null) byteCount += record.signals.getSerializedSize();
        for (int index = 0; index < record.continuations.size(); index++)
            byteCount += CodedOutputStream.computeMessageSize(
                    TaskRecord.CONTINUATIONS_FIELD_NUMBER, record.continuations.get(index));
        return byteCount
                + record.extensionIds.size()
                        * CodedOutputStream.computeFixed64Size(TaskRecord.EXTENSION_IDS_FIELD_NUMBER, 0);
    }

    @Override
    public void removeWaiter(ReadWaiter waiter) {
        super.removeWaiter(waiter);
        if (bodyWaiters != null) bodyWaiters.remove(waiter);
    }

    @Override
    protected boolean isCacheable() {
        return switch (getState()) {
            case WAITING, READY, LEASED, DELAYED -> isInIndexWindow;
            default -> false;
        };
    }

    @Override
    protected void onEvicted() {
        if (hasBody()) storage.filters.recordEviction(digest);
    }

    /** Returns whether only the task key and its outcome remain. */
    public boolean isRetired() {
        return isRetired(getState());
    }

    static boolean isRetired(TaskState state) {
        return state == TaskState.COMPLETED || state == TaskState.CANCELLED;
    }

    private IndexEntry createPointer(long dueMillis, ByteString recordCopy) {
        long readyMillis = getState() == TaskState.READY ? record.deadlineMillis : 0;
        return new IndexEntry(
                digest, getIndexId(), record.bodyBytes, getRecordKibibytes(), dueMillis, readyMillis, recordCopy);
    }

    /** Deletes the old row of a derived row whose key has changed. Returns whether {@code newKey} must be put. */
    private static boolean moveRow(Mutations.Builder mutations, byte @Nullable [] oldKey, byte @Nullable [] newKey) {
        if (Arrays.equals(oldKey, newKey)) return false;
        if (oldKey != null) mutations.delete(oldKey);
        return newKey != null;
    }

    private boolean hasBody() {
        return getState() != TaskState.TASK_STATE_UNSPECIFIED && !isRetired();
    }

    private long getIndexId() {
        return isScheduled() ? record.bodyId : record.taskId;
    }

    /** Returns the key of the row that has the payload. That row never changes while it does. */
    private byte @Nullable [] getPayloadKey() {
        return record.bodyId == 0 ? getBodyKey() : getDetachedBodyKey();
    }

    private byte @Nullable [] getDetachedBodyKey() {
        return record.bodyId == 0
                ? null
                : RowKeys.forPair(RowKeys.DETACHED_BODY, record.getOriginQueueId(), record.bodyId);
    }

    /** The row exists even if the body is detached, because the first body row determines {@code ackWatermark}. */
    private byte @Nullable [] getBodyKey() {
        byte table = getState() == TaskState.DEAD_LETTERED ? RowKeys.DEAD_LETTER_BODY : RowKeys.BODY;
        return hasBody() && !isScheduled() ? RowKeys.forPair(table, record.getOriginQueueId(), record.taskId) : null;
    }

    byte @Nullable [] getStateKey() {
        return hasBody() ? RowKeys.forPair(RowKeys.getStateTable(getState()), record.queueId, getIndexId()) : null;
    }

    byte @Nullable [] getRankKey() {
        if (record.getRank() == 0) return null;
        byte table = record.inheritedPriority == 0 ? RowKeys.FAIR_READY : RowKeys.INHERITING_READY;
        return RowKeys.forRankedTask(table, record.queueId, record.getRank(), record.taskId);
    }

    byte @Nullable [] getSuccessorKey() {
        return record.isSuccessor ? RowKeys.forSuccessor(requireNonNull(record.keyRow), record.taskId) : null;
    }

    byte @Nullable [] getTimerKey() {
        if (hasWallTimer()) return RowKeys.forPair(RowKeys.WALL_TIMER, getWallDueMillis(), getIndexId());
        return getState() == TaskState.DELAYED
                ? RowKeys.forPair(RowKeys.TIMER, record.deadlineMillis, record.taskId)
                : null;
    }
}
