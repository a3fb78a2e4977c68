package io.fenceq.core.shard.takeover;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.fenceq.core.format.RowDigest;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.CombinedTask;
import io.fenceq.core.shard.Shard;
import io.fenceq.core.shard.operation.Operation;
import io.fenceq.core.shard.partition.QueuePartition;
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
 * Reads the previous owner's {@link CombinedTasks}, page by page, within the owner's {@code OperationMemory}. It adopts them as they
 * are, which writes nothing. From the first page that does not fit into the budgets on, it splits them instead. An ordering key then gets
 * its row before its first task is split, so a later takeover can continue after any commit.
 */
final class CombinedTaskLoader {
    /** A page ends early if its rows are larger than this on average. */
    private static final int STORED_BYTES_PER_ROW = 1 << 10;
    /** A row is held as read, as parsed, as the rows of a task and of a key, and as a part of a commit. */
    private static final int HEAP_BYTES_PER_ROW = 5 << 10;

    private static final int HEAP_BYTES_PER_KEY_MEMBER = 200;

    /** All shards read their first page at once, without a reservation. */
    private static final int FIRST_PAGE_DIVISOR = 32;

    private static final int PAGE_GROWTH_FACTOR = 4;

    private final Shard shard;
    private final int maxPageRows;
    private ReadResult.@Nullable Rows firstPage;
    private @Nullable Runnable onFirstPage;
    private Runnable onLoaded = () -> {};
    private long adoptedCount;

    CombinedTaskLoader(Shard shard) {
        this.shard = shard;
        maxPageRows = shard.context.options.maxPageRows();
    }

    /** Reads a small page beside the shard's first one. Most shards have no further combined row. */
    void startRead() {
        scanPage(RowKeys.forTable(RowKeys.COMBINED_TASK), Math.max(1, maxPageRows / FIRST_PAGE_DIVISOR), page -> {
            firstPage = page;
            if (onFirstPage != null) onFirstPage.run();
        });
    }

    /**
     * Calls {@code callback} once each task is in memory or has its ordinary rows in the store. The shard's format has been checked, and
     * its partitions are loaded.
     *
     * @param requiresOwnRows whether the caller reads the tasks' tables without the row cache
     */
    void loadTasks(boolean requiresOwnRows, Runnable callback) {
        onLoaded = callback;
        ReadResult.Rows page = firstPage;
        firstPage = null;
        if (page == null) onFirstPage = () -> loadTasks(requiresOwnRows, callback);
        else if (page.rows().isEmpty()) callback.run();
        else if (requiresOwnRows)
            shard.operations.execute(new TableSplit(page.rows().get(0).key()));
        else shard.operations.execute(new PageAdoption(page));
    }

    private void scanPage(byte[] fromKey, int maxRows, Consumer<ReadResult.Rows> callback) {
        byte[] toKey = RowKeys.forTable(RowKeys.COMBINED_TASK + 1);
        shard.reader.scanBytes(fromKey, toKey, maxRows, maxRows * STORED_BYTES_PER_ROW, callback);
    }

    /** Returns an upper bound on the combined rows that are not adopted. */
    private long countRemainingTasks() {
        return Math.min(shard.countUnretiredTasks(), shard.combinedTasks.getMaxTaskCount()) - adoptedCount;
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

    /** Reads a page unless it is given, and then its ordering keys. */
    private final class PageAdoption extends Operation {
        private final byte[] fromKey;
        private final int pageRows;
        private ReadResult.@Nullable Rows page;
        private @Nullable List<CombinedTask> tasks;
        private final List<@Nullable KeyRow> keys = new ArrayList<>();

        PageAdoption(byte[] fromKey, int pageRows) {
            super(shard.operations);
            this.fromKey = fromKey;
            this.pageRows = pageRows;
        }

        PageAdoption(ReadResult.Rows page) {
            this(page.rows().get(0).key(), page.rows().size());
            this.page = page;
        }

        @Override
        public void run() {
            if (!requireMemory((long) pageRows * HEAP_BYTES_PER_ROW)) return;
            if (page == null) {
                beginWait();
                scanPage(fromKey, pageRows, rows -> {
                    page = rows;
                    endWait();
                });
                return;
            }
            if (tasks == null) {
                tasks = parseTasks(page);
                for (CombinedTask task : tasks) {
                    ByteString keyRow = task.getRecord().getKeyRow();
                    keys.add(keyRow.isEmpty() ? null : requireKey(keyRow));
                }
            }
            if (isWaiting()) return;
            releaseMemory();
            if (!canAdoptTasks(tasks)) {
                shard.operations.execute(new TableSplit(fromKey));
                return;
            }
            for (int index = 0; index < tasks.size(); index++)
                adoptTask(
                        TaskRow.restoreCombinedRow(
                                shard.storage, page.rows().get(index).key(), tasks.get(index)),
                        keys.get(index));
            byte[] nextKey = RowKeys.getNextPageKey(page);
            if (nextKey == null) onLoaded.run();
            else if (!shard.lifecycle.deadlines.canHoldInheritedLeases(1))
                shard.operations.execute(new TableSplit(nextKey));
            else shard.operations.execute(new PageAdoption(nextKey, computeNextPageRows()));
        }

        /** Nearly all leases are combined, but most tasks of a backlog are not. */
        private int computeNextPageRows() {
            long expectedCount =
                    Math.max(shard.countTasks(TaskState.LEASED) + pageRows, (long) PAGE_GROWTH_FACTOR * pageRows);
            return (int)
                    Longs.constrainToRange(Math.min(expectedCount, countRemainingTasks() + 1), 1, 2L * maxPageRows);
        }

        private boolean canAdoptTasks(List<CombinedTask> rows) {
            long leaseCount = rows.stream()
                    .filter(task -> task.getRecord().getState() == TaskState.LEASED)
                    .count();
            // A combined task pins its partition.
            return shard.partitions.evicted.isEmpty()
                    && shard.lifecycle.deadlines.canHoldInheritedLeases((int) leaseCount)
                    && shard.combinedTasks.canAdoptTasks(rows);
        }

        private void adoptTask(TaskRow task, @Nullable KeyRow key) {
            QueuePartition partition = shard.getPartition(task);
            shard.combinedTasks.adoptTask(task, partition);
            if (key != null) key.adoptTask(task);
            if (task.getState() == TaskState.LEASED) shard.lifecycle.deadlines.holdLease(task);
            else if (task.getState() == TaskState.READY) partition.readyTasks.returnTask(task);
            else if (task.getState() == TaskState.DELAYED) shard.lifecycle.deadlines.addDelayedTask(task);
            adoptedCount++;
        }
    }

    /** Splits the rows from {@code fromKey} on. It holds the reservation, and waits until the last page is committed. */
    private final class TableSplit extends Operation {
        private final byte[] fromKey;
        private final int pageRows =
                (int) Longs.constrainToRange(countRemainingTasks() + 1, 1, Math.max(1, maxPageRows / 2));
        private final boolean hasSuccessors = shard.countTasks(TaskState.WAITING) > 0;

        /** The tasks of all pages. It stays empty if no ordering key can have tasks in several pages. */
        private final Map<RowDigest, List<KeyRow.Member>> membersByKey = new HashMap<>();

        private boolean isFinished;

        TableSplit(byte[] fromKey) {
            super(shard.operations);
            this.fromKey = fromKey;
        }

        @Override
        public void run() {
            if (isFinished) {
                releaseMemory();
            } else if (requireMemory(estimateBytes())) {
                beginWait();
                scanPage(fromKey, pageRows, page -> {
                    if (hasSuccessors && page.hasMore()) collectKeyMembers(page);
                    else splitPage(page);
                });
            }
        }

        private long estimateBytes() {
            long memberCount = hasSuccessors ? Math.max(0, countRemainingTasks()) : 0;
            return (long) pageRows * HEAP_BYTES_PER_ROW + memberCount * HEAP_BYTES_PER_KEY_MEMBER;
        }

        private void collectKeyMembers(ReadResult.Rows page) {
            addKeyMembers(parseTasks(page), membersByKey);
            byte[] nextKey = RowKeys.getNextPageKey(page);
            if (nextKey != null) scanPage(nextKey, pageRows, this::collectKeyMembers);
            else scanPage(fromKey, pageRows, this::splitPage);
        }

        private void splitPage(ReadResult.Rows page) {
            byte[] nextKey = RowKeys.getNextPageKey(page);
            shard.operations.execute(new PageSplit(page, membersByKey, () -> {
                if (nextKey != null) {
                    scanPage(nextKey, pageRows, this::splitPage);
                } else {
                    isFinished = true;
                    endWait();
                    onLoaded.run();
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
                TaskRow.restoreCombinedRow(shard.storage, page.rows().get(index).key(), tasks.get(index))
                        .markChanged();
                shard.tenure.requestCommit(tasks.get(index).getBody().size());
                shard.tenure.sealBatchIfFull();
            }
            shard.tenure.afterCommit(() -> {
                if (!shard.isClosed()) onCommitted.run();
            });
        }
    }
}
