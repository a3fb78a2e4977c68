package io.fenceq.core.shard.filter;

import io.fenceq.core.common.Context;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.lease.ShardReader;
import io.fenceq.core.lease.Tenure;
import io.fenceq.store.ReadResult;
import java.util.function.Consumer;

/** Runs the steps with which one shard's filters load, at the pace of {@code budget}, until {@code reader} closes. */
record FilterLoader(Context context, Tenure tenure, ShardReader reader, FilterBudget budget) {
    // A page of 8,000 hashes or of 256 tasks takes the owner up to about half a millisecond.
    private static final int MAX_PAGE_BYTES = 40 << 10;
    private static final int MAX_PAGE_ROWS = 256;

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

    /** Reads one page, in a step of its own. */
    void scanPage(byte[] fromKey, byte[] toKey, Consumer<ReadResult.Rows> callback) {
        int maxRows = Math.min(MAX_PAGE_ROWS, context.options.maxPageRows());
        runStep(() -> reader.scanBytes(fromKey, toKey, maxRows, MAX_PAGE_BYTES, callback));
    }

    /** Visits the rows from {@code fromKey} to the end of its table. */
    void scanTable(byte[] fromKey, Consumer<ReadResult.Row> visitor, Runnable onEnd) {
        scanPage(fromKey, RowKeys.forTable(fromKey[0] + 1), page -> {
            page.rows().forEach(visitor);
            byte[] nextKey = RowKeys.getNextPageKey(page);
            if (nextKey == null) onEnd.run();
            else scanTable(nextKey, visitor, onEnd);
        });
    }

    private void runIfOpen(Runnable step) {
        if (!reader.isClosed()) step.run();
    }
}
