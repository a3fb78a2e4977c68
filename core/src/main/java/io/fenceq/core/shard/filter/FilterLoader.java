package io.fenceq.core.shard.filter;

import io.fenceq.core.common.Context;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.lease.ShardReader;
import io.fenceq.core.lease.Tenure;
import io.fenceq.store.ReadResult;
import java.util.function.Consumer;

/** Runs the steps with which one shard's filters load, at the pace of {@code budget}, until {@code reader} closes. */
record FilterLoader(Context context, Tenure tenure, ShardReader reader, FilterBudget budget) {
    /** Returns the number of avoidable reads that cost about as much as the load of an empty filter. */
    int getMinWastedReadCount() {
        return 1 + context.options.maxPageRows() / 16;
    }

    void runStep(Runnable step) {
        context.timers.create(() -> runIfOpen(step)).scheduleBy(budget.reserveStep(context.getNanos()));
    }

    /** The reads of {@code step} see every change that has been decided so far. */
    void runAfterCommit(Runnable step) {
        tenure.afterUnrequestedCommit(() -> runIfOpen(step));
    }

    /** {@code rowBytes} is the expected size of a value. */
    void scanRange(
            byte[] fromKey,
            byte[] toKey,
            int pageRows,
            int rowBytes,
            Consumer<ReadResult.Row> visitor,
            Runnable onEnd) {
        runStep(() -> reader.scanRows(fromKey, toKey, pageRows, pageRows * rowBytes, page -> {
            page.rows().forEach(visitor);
            byte[] nextKey = RowKeys.getNextPageKey(page);
            if (nextKey == null) onEnd.run();
            else scanRange(nextKey, toKey, pageRows, rowBytes, visitor, onEnd);
        }));
    }

    private void runIfOpen(Runnable step) {
        if (!reader.isClosed()) step.run();
    }
}
