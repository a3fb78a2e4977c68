package io.fenceq.core.shard.takeover;

import com.google.protobuf.ByteString;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.CombinedTask;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.operation.Operation;
import io.fenceq.core.shard.row.CombinedTasks;
import io.fenceq.core.shard.row.KeyRow;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.core.shard.storage.RangeScanner;
import io.fenceq.store.ReadResult;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Splits the previous owner's {@link CombinedTasks}. It reads them beside the shard's first page, and they fit into memory. */
final class CombinedTaskLoader {
    private final Shard shard;
    private final List<ReadResult.Row> rows = new ArrayList<>();
    private boolean hasAllRows;
    private @Nullable Runnable onSplit;

    CombinedTaskLoader(Shard shard) {
        this.shard = shard;
    }

    void startRead() {
        new RangeScanner(shard.reader::scanRows, shard.context.options.maxPageRows())
                .scanTable(RowKeys.COMBINED_TASK, rows::add, () -> {
                    hasAllRows = true;
                    if (onSplit != null) splitTasks(onSplit);
                });
    }

    /** Calls {@code callback} once the store has the ordinary rows. The shard's format has been checked. */
    void splitTasks(Runnable callback) {
        if (!hasAllRows) {
            onSplit = callback;
        } else if (rows.isEmpty()) {
            callback.run();
        } else {
            shard.operations.execute(new SplitOperation(callback));
        }
    }

    /** An ordering key gets its row before its first task is split, so a later takeover can continue after any commit. */
    private final class SplitOperation extends Operation {
        private final Runnable onCommitted;
        private final List<CombinedTask> tasks = new ArrayList<>();
        private final Map<KeyRow, List<CombinedTask>> tasksByKey = new LinkedHashMap<>();

        SplitOperation(Runnable onCommitted) {
            super(shard.operations);
            this.onCommitted = onCommitted;
            for (ReadResult.Row row : rows) {
                CombinedTask task = RowValues.parseValue(CombinedTask.parser(), row.value());
                tasks.add(task);
                ByteString keyRow = task.getRecord().getKeyRow();
                if (!keyRow.isEmpty())
                    tasksByKey
                            .computeIfAbsent(requireKey(keyRow), key -> new ArrayList<>())
                            .add(task);
            }
        }

        @Override
        public void run() {
            if (isWaiting()) return;
            tasksByKey.forEach((key, keyTasks) -> {
                key.restoreFromTasks(keyTasks);
                shard.tenure.sealBatchIfFull();
            });
            for (int index = 0; index < tasks.size(); index++) {
                TaskRow.splitStoredRow(shard.storage, rows.get(index).key(), tasks.get(index));
                shard.tenure.sealBatchIfFull();
            }
            shard.tenure.afterCommit(() -> {
                if (!shard.isClosed()) onCommitted.run();
            });
        }
    }
}
