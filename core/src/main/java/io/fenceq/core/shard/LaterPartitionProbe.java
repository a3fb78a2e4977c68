package io.fenceq.core.shard;

import io.fenceq.core.format.HistoryRows;
import io.fenceq.core.format.MutableTaskRecord;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.format.TaskRecords;
import io.fenceq.core.lease.ForeignShardReader;
import io.fenceq.core.proto.CombinedTask;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.core.shard.operation.IndexPages;
import io.fenceq.core.shard.storage.RangeScanner;
import io.fenceq.protocol.v1.TaskState;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds the ordering keys of which another shard has a task, a pause or a history entry. That shard may be serving, so its tables
 * are read in the order in which a task passes through them: scheduled tasks, combined tasks, keys, and history.
 */
public final class LaterPartitionProbe {
    private static final int MAX_PAGE_ROWS = 256;
    private static final byte SCHEDULED_TABLE = RowKeys.getStateTable(TaskState.SCHEDULED);

    private final Shard shard;
    private final ForeignShardReader reader;
    private final int laterShard;
    private final Set<RowDigest> keys;
    private final Consumer<RowDigest> onFound;

    /** {@code onFound} gets each of {@code keys} that {@code laterShard} has, at least once. */
    public LaterPartitionProbe(Shard shard, int laterShard, Set<RowDigest> keys, Consumer<RowDigest> onFound) {
        this.shard = shard;
        this.laterShard = laterShard;
        this.keys = keys;
        this.onFound = onFound;
        reader = new ForeignShardReader(shard.resources.pipelines, shard::isClosed);
    }

    public void start(Runnable onEnd) {
        scanScheduledTasks(
                RowKeys.forTable(SCHEDULED_TABLE),
                () -> scanCombinedTasks(() -> ReconciliationSteps.runAll(shard, keys, this::probeKey, onEnd)));
    }

    private void scanScheduledTasks(byte[] fromKey, Runnable onEnd) {
        int pageRows = Math.min(MAX_PAGE_ROWS, shard.context.options.maxPageRows());
        reader.scanRows(laterShard, fromKey, RowKeys.forTable(SCHEDULED_TABLE + 1), pageRows, page -> {
            if (page.rows().isEmpty()) {
                onEnd.run();
                return;
            }
            List<byte[]> taskRows = page.rows().stream()
                    .map(row -> IndexPages.parsePointer(row).taskRow().toKeyBytes(RowKeys.TASK))
                    .toList();
            reader.readRows(laterShard, taskRows, result -> {
                for (byte[] value : result.values()) {
                    if (value != null) visitTask(TaskRecords.parseRecord(value));
                }
                byte[] nextKey = RowKeys.getNextPageKey(page);
                if (nextKey == null) onEnd.run();
                else scanScheduledTasks(nextKey, onEnd);
            });
        });
    }

    private void scanCombinedTasks(Runnable onEnd) {
        new RangeScanner(
                        (fromKey, toKey, maxRows, callback) ->
                                reader.scanRows(laterShard, fromKey, toKey, maxRows, callback),
                        shard.context.options.maxPageRows())
                .scanTable(
                        RowKeys.COMBINED_TASK,
                        row -> visitTask(RowValues.parseValue(CombinedTask.parser(), row.value())
                                .getRecord()),
                        onEnd);
    }

    private void visitTask(TaskRecord task) {
        RowDigest key = new MutableTaskRecord(task).keyRow;
        if (key != null && keys.contains(key)) onFound.accept(key);
    }

    private void probeKey(RowDigest key, Runnable onProbed) {
        var keyRow = key.toRowKey(RowKeys.KEY);
        reader.readRows(
                laterShard,
                List.of(keyRow.toByteArray()),
                result -> reader.scanRows(
                        laterShard,
                        HistoryRows.createTimeBound(keyRow, HistoryRows.MAX_TIME_MILLIS),
                        HistoryRows.createTimeBound(keyRow, 0),
                        1,
                        history -> {
                            if (result.values().get(0) != null
                                    || !history.rows().isEmpty()) onFound.accept(key);
                            onProbed.run();
                        }));
    }
}
