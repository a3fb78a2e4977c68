package io.fenceq.core.shard;

import io.fenceq.core.format.BigEndian;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.shard.operation.IndexPages;
import io.fenceq.core.shard.operation.Operation;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.core.shard.split.Split;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.store.ReadResult;
import java.util.List;

/**
 * Gives the tasks that were scheduled or dead-lettered before a split their reservations, one index page at a time. A task that enters
 * those states later gets its reservation then. The next tenure repeats an unfinished scan.
 */
final class KeyReservationScan extends Operation {
    private static final List<TaskState> STATES = List.of(TaskState.DEAD_LETTERED, TaskState.SCHEDULED);
    private static final int MAX_PAGE_ROWS = 256;

    private final Shard shard;
    private final Split split;
    private final int stateIndex;
    private final byte[] fromKey;

    private KeyReservationScan(Shard shard, Split split, int stateIndex, byte[] fromKey) {
        super(shard.operations);
        this.shard = shard;
        this.split = split;
        this.stateIndex = stateIndex;
        this.fromKey = fromKey;
    }

    static void startScan(Shard shard, Split split) {
        if (!split.areKeysReserved()) scanState(shard, split, 0);
    }

    private static void scanState(Shard shard, Split split, int stateIndex) {
        if (stateIndex == STATES.size()) split.finishReservations();
        else if (shard.countTasks(STATES.get(stateIndex)) == 0) scanState(shard, split, stateIndex + 1);
        else
            shard.operations.execute(new KeyReservationScan(
                    shard, split, stateIndex, RowKeys.forTable(RowKeys.getStateTable(STATES.get(stateIndex)))));
    }

    @Override
    public void run() {
        // A later split has a scan of its own.
        if (shard.splits.isOutdated(split.group)) return;
        ReadResult.Rows page = requireScan(
                fromKey,
                RowKeys.forTable(fromKey[0] + 1),
                Math.min(MAX_PAGE_ROWS, shard.context.options.maxPageRows()));
        if (page == null) return;
        page = IndexPages.limitPage(page);
        List<ReadResult.Row> groupRows =
                page.rows().stream().filter(this::requireMembership).toList();
        if (isWaiting()) return;
        List<TaskRow> tasks = groupRows.stream()
                .map(row -> requireTask(IndexPages.parsePointer(row)))
                .toList();
        if (isWaiting()) return;
        tasks = tasks.stream()
                .filter(task -> STATES.contains(task.getState()) && split.isLeaving(task))
                .toList();
        if (!requireKeys(tasks)) return;
        tasks.forEach(split::updateReservation);
        scanNextPage(page);
    }

    private void scanNextPage(ReadResult.Rows page) {
        byte[] nextKey = RowKeys.getNextPageKey(page);
        if (nextKey == null) {
            scanState(shard, split, stateIndex + 1);
            return;
        }
        ReadResult.Row last = page.rows().get(page.rows().size() - 1);
        if (!requireMembership(last)) nextKey = RowKeys.forPair(fromKey[0], parseQueueId(last) + 1, 0);
        shard.operations.execute(new KeyReservationScan(shard, split, stateIndex, nextKey));
    }

    /** Requires the partition of an index row, and returns whether it is of the split group. */
    private boolean requireMembership(ReadResult.Row row) {
        return requirePartition(parseQueueId(row)).getDescriptor().getGroup().getGroupId() == split.group.getGroupId();
    }

    private static long parseQueueId(ReadResult.Row row) {
        return BigEndian.getLong(row.key(), 1);
    }
}
