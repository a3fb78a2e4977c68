package io.fenceq.core.shard.takeover;

import static java.util.Objects.requireNonNull;

import io.fenceq.core.format.BigEndian;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.shard.LaterPartitionProbe;
import io.fenceq.core.shard.ReconciliationSteps;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.operation.IndexPages;
import io.fenceq.core.shard.operation.Operation;
import io.fenceq.core.shard.row.KeyRow;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.core.shard.split.Split;
import io.fenceq.protocol.TaskStates;
import io.fenceq.store.DataLossMarker;
import io.fenceq.store.ReadResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Restores the invariant that an ancestor partition has no row of an ordering key that a later partition has served, in a shard that
 * may have lost commits. A key leaves only when it is idle, so the lost commits had finished the tasks of such a key and ended its
 * pause. This cancels those tasks and ends that pause, before the shard opens. If it is interrupted, the next owner starts again.
 *
 * <p>No further key moves meanwhile, because each summary of this shard lists the keys that it has. {@code LegacyPauseCheck}
 * covers the pauses that no index lists.
 */
final class MovedKeyReconciler {
    private static final String CANCELLATION_REASON =
            "the store has lost the task's outcome; it had finished, because its ordering key has moved to a later partition";

    /** Bounds the memory. Each batch scans the scheduled tasks of the later partitions. */
    private static final int MAX_BATCH_CANDIDATES = 50_000;

    /** A task or, if {@code task} is null, a pause that retains a leaving key. */
    private record Candidate(RowDigest key, @Nullable RowDigest task) {}

    private final Shard shard;
    private final Runnable onEnd;
    private final ArrayDeque<Byte> remainingTables = new ArrayDeque<>();
    private final List<Candidate> candidates = new ArrayList<>();
    private final Map<Integer, Set<RowDigest>> keysByLaterShard = new TreeMap<>();

    /** The shard has adopted the splits of the catalog. */
    MovedKeyReconciler(Shard shard, Runnable onEnd) {
        this.shard = shard;
        this.onEnd = onEnd;
    }

    void start() {
        if (!shard.splits.listSplits().isEmpty()) {
            // Successors come first, so that no task becomes current only to be cancelled.
            TaskStates.LISTABLE.forEach(state -> remainingTables.add(RowKeys.getStateTable(state)));
            remainingTables.add(RowKeys.PAUSED_KEY);
        }
        scanNextTable();
    }

    private void scanNextTable() {
        if (remainingTables.isEmpty()) reconcileBatch(onEnd);
        else scanPage(RowKeys.forTable(remainingTables.remove()));
    }

    private void scanPage(byte[] fromKey) {
        byte table = fromKey[0];
        shard.reader.scanRows(fromKey, RowKeys.forTable(table + 1), shard.context.options.maxPageRows(), scanned -> {
            ReadResult.Rows page = table == RowKeys.PAUSED_KEY ? scanned : IndexPages.limitPage(scanned);
            byte[] nextKey = RowKeys.getNextPageKey(page);
            Runnable scanRest = nextKey == null ? this::scanNextTable : () -> scanPage(nextKey);
            shard.operations.execute(new Operation(shard.operations) {
                @Override
                public void run() {
                    if (table == RowKeys.PAUSED_KEY) addPauses(this, page.rows());
                    else addTasks(this, page.rows());
                    if (isWaiting()) return;
                    if (candidates.size() < MAX_BATCH_CANDIDATES) scanRest.run();
                    else reconcileBatch(scanRest);
                }
            });
        });
    }

    private void addTasks(Operation operation, List<ReadResult.Row> indexRows) {
        indexRows.forEach(row -> operation.requirePartition(BigEndian.getLong(row.key(), 1)));
        if (operation.isWaiting()) return;
        List<TaskRow> tasks = indexRows.stream()
                .filter(row -> findSplit(operation, BigEndian.getLong(row.key(), 1)) != null)
                .map(row -> operation.requireTask(IndexPages.parsePointer(row)))
                .toList();
        if (operation.isWaiting()) return;
        for (TaskRow task : tasks) {
            if (task.record.keyRow == null) continue;
            Split split = requireNonNull(findSplit(operation, task.record.queueId));
            addCandidate(
                    new Candidate(task.record.keyRow, task.digest), split.listLaterShards(task.record.orderingKey));
        }
    }

    private @Nullable Split findSplit(Operation operation, long queueId) {
        return shard.splits.findSplit(
                operation.requirePartition(queueId).getDescriptor().getGroup().getGroupId());
    }

    private void addPauses(Operation operation, List<ReadResult.Row> indexRows) {
        List<KeyRow> keys = indexRows.stream()
                .map(row -> operation.requireKey(RowDigest.fromRowKey(row.key(), 0)))
                .toList();
        if (operation.isWaiting()) return;
        for (KeyRow key : keys) {
            Split split = key.isPaused ? shard.splits.findSplit(key.pausedGroupId) : null;
            // The row has only the key's digest, which does not determine its partition.
            if (split != null) addCandidate(new Candidate(key.digest, null), split.listDescendantShards());
        }
    }

    private void addCandidate(Candidate candidate, List<Integer> laterShards) {
        if (!laterShards.isEmpty()) candidates.add(candidate);
        for (int laterShard : laterShards)
            keysByLaterShard
                    .computeIfAbsent(laterShard, unused -> new LinkedHashSet<>())
                    .add(candidate.key());
    }

    private void reconcileBatch(Runnable onReconciled) {
        Set<RowDigest> movedKeys = new HashSet<>();
        ReconciliationSteps.runAll(
                shard,
                keysByLaterShard.entrySet(),
                (entry, onProbed) -> new LaterPartitionProbe(shard, entry.getKey(), entry.getValue(), movedKeys::add)
                        .start(onProbed),
                () -> {
                    List<Candidate> outdated = candidates.stream()
                            .filter(candidate -> movedKeys.contains(candidate.key()))
                            .toList();
                    candidates.clear();
                    keysByLaterShard.clear();
                    ReconciliationSteps.runAll(shard, outdated, this::releaseKey, onReconciled);
                });
    }

    private void releaseKey(Candidate candidate, Runnable onReleased) {
        shard.operations.execute(new Operation(shard.operations) {
            @Override
            public void run() {
                KeyRow key = requireKey(candidate.key());
                TaskRow task = candidate.task() == null ? null : requireTask(candidate.task());
                if (isWaiting()) return;
                if (task != null && task.exists() && !task.isRetired()) {
                    if (!shard.lifecycle.requireKeyRelease(this, task)) return;
                    shard.lifecycle.cancelTask(task, CANCELLATION_REASON, DataLossMarker.OWNER_NAME);
                }
                if (key.isPaused && !key.hasCurrentTask())
                    shard.lifecycle.setKeyPaused(this, key, key.pausedGroupId, false, false);
                onReleased.run();
            }
        });
    }
}
