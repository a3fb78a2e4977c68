package io.fenceq.core.shard.takeover;

import io.fenceq.core.format.RowKeys;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.row.CombinedTasks;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.core.shard.storage.RangeScanner;
import io.fenceq.store.ReadResult;
import java.util.ArrayList;
import java.util.List;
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
            for (ReadResult.Row row : rows) {
                TaskRow.splitStoredRow(shard.storage, row);
                shard.tenure.sealBatchIfFull();
            }
            shard.tenure.afterCommit(() -> {
                if (!shard.isClosed()) callback.run();
            });
        }
    }
}
