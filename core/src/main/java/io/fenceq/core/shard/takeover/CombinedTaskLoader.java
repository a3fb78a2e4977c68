package io.fenceq.core.shard.takeover;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.CombinedTask;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.operation.Operation;
import io.fenceq.core.shard.row.CombinedTasks;
import io.fenceq.core.shard.row.KeyRow;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.ReadResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Splits the previous owner's {@link CombinedTasks}, page by page, within one reservation of the owner's {@code OperationMemory}.
 * An ordering key gets its row before its first task is split, so a later takeover can continue after any commit.
 */
final class CombinedTaskLoader {
    /** A page ends early if its rows are larger than this on average. */
    private static final int STORED_BYTES_PER_ROW = 1 << 10;
    /** A row is held as read, as parsed, as the rows of a task and of a key, and as a part of a commit. */
    private static final int HEAP_BYTES_PER_ROW = 5 << 10;

    private static final int HEAP_BYTES_PER_KEY_MEMBER = 200;

    private final Shard shard;
    private @Nullable Boolean hasRows;
    private @Nullable Runnable onSplit;

    CombinedTaskLoader(Shard shard) {
        this.shard = shard;
    }

    /** Finds out, beside the shard's first page, whether there is a combined row. */
    void startRead() {
        scanPage(RowKeys.forTable(RowKeys.COMBINED_TASK), 1, page -> {
            hasRows = !page.rows().isEmpty();
            if (onSplit != null) splitTasks(onSplit);
        });
    }

    /** Calls {@code callback} once the store has the ordinary rows. The shard's format has been checked, and its partitions are loaded. */
    void splitTasks(Runnable callback) {
        if (hasRows == null) onSplit = callback;
        else if (hasRows) shard.operations.execute(new TableSplit(callback));
        else callback.run();
    }

    private void scanPage(byte[] fromKey, int maxRows, Consumer<ReadResult.Rows> callback) {
        byte[] toKey = RowKeys.forTable(RowKeys.COMBINED_TASK + 1);
        shard.reader.scanBytes(fromKey, toKey, maxRows, maxRows * STORED_BYTES_PER_ROW, callback);
    }

    private static List<CombinedTask> parseTasks(ReadResult.Rows page) {
        return page.rows().stream()
                .map(row -> RowValues.parseValue(CombinedTask.parser(), row.value()))
                .toList();
    }

    private static void addKeyMembers(List<CombinedTask> tasks, Map<RowDigest, List<KeyRow.Member>> membersByKey) {
        for (CombinedTask task : tasks) {
            ByteString keyRow = task.getRecord().getKeyRow();
            if (keyRow.isEmpty()) continue;
            membersByKey
                    .computeIfAbsent(RowDigest.fromRowKey(keyRow), key -> new ArrayList<>(1))
                    .add(KeyRow.Member.fromTask(task));
        }
    }

    /** Holds the reservation, and waits until the last page is committed. */
    private final class TableSplit extends Operation {
        private final Runnable onCommitted;
        private final int pageRows;
        private final boolean hasSuccessors = shard.countTasks(TaskState.WAITING) > 0;

        /** The tasks of all pages. It stays empty if no ordering key can have tasks in several pages. */
        private final Map<RowDigest, List<KeyRow.Member>> membersByKey = new HashMap<>();

        private boolean isFinished;

        TableSplit(Runnable onCommitted) {
            super(shard.operations);
            this.onCommitted = onCommitted;
            int maxPageRows = shard.context.options.maxPageRows();
            pageRows = (int) Longs.constrainToRange(
                    shard.countTasks(TaskState.LEASED), Math.max(1, maxPageRows / 8), Math.max(1, maxPageRows / 2));
        }

        @Override
        public void run() {
            if (isFinished) {
                releaseMemory();
            } else if (requireMemory(estimateBytes())) {
                beginWait();
                scanPage(RowKeys.forTable(RowKeys.COMBINED_TASK), pageRows, page -> {
                    if (hasSuccessors && page.hasMore()) collectKeyMembers(page);
                    else splitPage(page);
                });
            }
        }

        private long estimateBytes() {
            long memberCount =
                    hasSuccessors ? Math.min(shard.countUnretiredTasks(), shard.combinedTasks.getMaxTaskCount()) : 0;
            return (long) pageRows * HEAP_BYTES_PER_ROW + memberCount * HEAP_BYTES_PER_KEY_MEMBER;
        }

        private void collectKeyMembers(ReadResult.Rows page) {
            addKeyMembers(parseTasks(page), membersByKey);
            byte[] nextKey = RowKeys.getNextPageKey(page);
            if (nextKey != null) scanPage(nextKey, pageRows, this::collectKeyMembers);
            else scanPage(RowKeys.forTable(RowKeys.COMBINED_TASK), pageRows, this::splitPage);
        }

        private void splitPage(ReadResult.Rows page) {
            byte[] nextKey = RowKeys.getNextPageKey(page);
            shard.operations.execute(new PageSplit(page, membersByKey, () -> {
                if (nextKey != null) {
                    scanPage(nextKey, pageRows, this::splitPage);
                } else {
                    isFinished = true;
                    endWait();
                    onCommitted.run();
                }
            }));
        }
    }

    private final class PageSplit extends Operation {
        private final ReadResult.Rows page;
        private final List<CombinedTask> tasks;
        private final Map<KeyRow, List<KeyRow.Member>> membersByKeyRow = new LinkedHashMap<>();
        private final Runnable onCommitted;

        /** A key that {@code membersByKey} lacks has all its combined tasks in {@code page}. */
        PageSplit(ReadResult.Rows page, Map<RowDigest, List<KeyRow.Member>> membersByKey, Runnable onCommitted) {
            super(shard.operations);
            this.page = page;
            this.onCommitted = onCommitted;
            tasks = parseTasks(page);
            Map<RowDigest, List<KeyRow.Member>> pageMembersByKey = new LinkedHashMap<>();
            addKeyMembers(tasks, pageMembersByKey);
            pageMembersByKey.forEach(
                    (key, members) -> membersByKeyRow.put(requireKey(key), membersByKey.getOrDefault(key, members)));
        }

        @Override
        public void run() {
            if (isWaiting()) return;
            membersByKeyRow.forEach((key, members) -> {
                key.restoreFromTasks(members);
                shard.tenure.sealBatchIfFull();
            });
            for (int index = 0; index < tasks.size(); index++) {
                TaskRow.splitStoredRow(shard.storage, page.rows().get(index).key(), tasks.get(index));
                shard.tenure.sealBatchIfFull();
            }
            shard.tenure.afterCommit(() -> {
                if (!shard.isClosed()) onCommitted.run();
            });
        }
    }
}
