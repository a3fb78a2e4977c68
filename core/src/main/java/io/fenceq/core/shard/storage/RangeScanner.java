package io.fenceq.core.shard.storage;

import io.fenceq.core.format.RowKeys;
import io.fenceq.store.ReadResult;
import java.util.function.Consumer;

/** Visits every row of a key range, one page of {@code maxPageRows} at a time. */
public record RangeScanner(PageReader reader, int maxPageRows) {
    public interface PageReader {
        void scanRows(byte[] fromKey, byte[] toKey, int maxRows, Consumer<ReadResult.Rows> callback);
    }

    public void scanTable(byte table, Consumer<ReadResult.Row> visitor, Runnable onEnd) {
        scanRange(RowKeys.forTable(table), RowKeys.forTable(table + 1), visitor, onEnd);
    }

    public void scanRange(byte[] fromKey, byte[] toKey, Consumer<ReadResult.Row> visitor, Runnable onEnd) {
        reader.scanRows(fromKey, toKey, maxPageRows, page -> {
            page.rows().forEach(visitor);
            byte[] nextKey = RowKeys.getNextPageKey(page);
            if (nextKey == null) onEnd.run();
            else scanRange(nextKey, toKey, visitor, onEnd);
        });
    }
}
