package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.fenceq.core.format.HistoryRows;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.protocol.v1.KeyHistoryEntry;
import io.fenceq.protocol.v1.ListKeyHistoryRequest;
import io.fenceq.protocol.v1.ListKeyHistoryResponse;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.Mutations;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The commit that finishes a keyed task records it in the key's history for the task key's retention. A listing returns only
 * committed entries, the newest first, and omits none that was committed before the request.
 */
final class KeyHistories implements Invariant {
    private final CommittedState state;
    private final RowKeys rowKeys = new RowKeys();

    KeyHistories(CommittedState state) {
        this.state = state;
    }

    @Override
    public void checkCommit(AppliedCommit commit) {
        for (AppliedCommit.TaskChange change : commit.changes()) {
            CommittedTask task = change.task();
            boolean wasDeadLettered = change.before().getState() == TaskState.DEAD_LETTERED;
            boolean isDeadLettered = task.record.getState() == TaskState.DEAD_LETTERED;
            boolean isFinished = isDeadLettered || CommittedTask.isRetired(task.record);
            if (task.key == null || !(isFinished || wasDeadLettered)) continue;
            int currentCount = 0;
            for (var row : getEntries(task.shard, task.key).entrySet()) {
                KeyHistoryEntry entry = row.getKey();
                if (!entry.getTaskKey().equals(task.taskKey)
                        || row.getValue().record().getQueueId() != task.queue.getQueueId()) {
                    continue;
                }
                long expiresAtMillis = row.getValue().expiresAtMillis();
                if (entry.getTaskId() == task.record.getTaskId()
                        && entry.getState() == task.record.getState()
                        && entry.getTime()
                                == task.record
                                        .getHistory(task.record.getHistoryCount() - 1)
                                        .getTime()) {
                    currentCount++;
                    checkInvariant(
                            expiresAtMillis == task.expiresAtMillis, "the entry of %s has another retention", task);
                } else {
                    checkInvariant(
                            expiresAtMillis != Mutations.NEVER_EXPIRES, "an earlier entry of %s never expires", task);
                }
            }
            checkInvariant(currentCount == (isFinished ? 1 : 0), "%s has %s entries for its state", task, currentCount);
        }
    }

    @Override
    public Consumer<Response> observeRequest(Request request) {
        ListKeyHistoryRequest query = request.getListKeyHistory();
        QueueDescriptor queue = request.hasListKeyHistory() ? state.queuesByName.get(query.getQueue()) : null;
        if (queue == null) return ANY_RESPONSE;
        var key = new CommittedTask.KeyId(queue.getGroup().getGroupId(), query.getOrderingKey());
        Set<KeyHistoryEntry> earlierEntries = getEntries(key).keySet();
        return response -> {
            if (response.hasProblem() || !state.hasQueue(queue)) return;
            ListKeyHistoryResponse page = response.getListKeyHistory();
            Deque<KeyHistoryEntry> unmatched = new ArrayDeque<>(page.getEntriesList());
            // A later partition of a key has a higher index.
            for (int index = state.shards.size() - 1; index >= 0; index--) {
                CommittedShard shard = state.getShard(queue, index);
                getEntries(shard, key).forEach((entry, row) -> {
                    if (entry.equals(unmatched.peek())) {
                        unmatched.remove();
                        return;
                    }
                    boolean isOnLaterPage =
                            unmatched.isEmpty() && !page.getNextPageToken().isEmpty();
                    boolean isForgotten = row.expiresAtMillis() <= shard.timeMillis || !state.hasQueue(getQueue(row));
                    checkInvariant(
                            isOnLaterPage || isForgotten || !earlierEntries.contains(entry),
                            "the history omits %s",
                            entry);
                });
            }
            checkInvariant(
                    unmatched.isEmpty(), "the history lists %s, which is uncommitted or out of order", unmatched);
        };
    }

    private Map<KeyHistoryEntry, CommittedShard.HistoryRow> getEntries(CommittedTask.KeyId key) {
        Map<KeyHistoryEntry, CommittedShard.HistoryRow> entries = new HashMap<>();
        for (CommittedShard shard : state.shards) entries.putAll(getEntries(shard, key));
        return entries;
    }

    /** Returns the entries in the order of their rows. */
    private Map<KeyHistoryEntry, CommittedShard.HistoryRow> getEntries(CommittedShard shard, CommittedTask.KeyId key) {
        byte[] prefix = rowKeys.forOrderingKey(key.groupId(), key.orderingKey()).toByteArray();
        prefix[0] = RowKeys.HISTORY;
        Map<KeyHistoryEntry, CommittedShard.HistoryRow> entries = new LinkedHashMap<>();
        for (var row : shard.historyRows.tailMap(prefix).entrySet()) {
            if (Arrays.mismatch(prefix, row.getKey()) < prefix.length) break;
            KeyHistoryEntry.Builder entry =
                    HistoryRows.decodeEntry(row.getKey(), row.getValue().record());
            entries.put(entry.setQueue(getQueue(row.getValue()).getName()).build(), row.getValue());
        }
        return entries;
    }

    private QueueDescriptor getQueue(CommittedShard.HistoryRow row) {
        return requireNonNull(state.queuesById.get(row.record().getQueueId()));
    }
}
