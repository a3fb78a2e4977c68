package io.fenceq.core.shard.operation;

import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.store.ReadResult;

/** Reads pages of index rows, whose values are task pointers. */
public final class IndexPages {
    /** A page of tasks ends with the one that reaches this size in memory. 1,000 typical tasks fit. */
    static final int MAX_PAGE_BYTES = 2 << 20;

    private IndexPages() {}

    /** Returns the first rows of an index page, as many as a listing may load. */
    public static ReadResult.Rows limitPage(ReadResult.Rows page) {
        return limitPage(page, MAX_PAGE_BYTES);
    }

    /** Ends {@code page} with the row whose task reaches {@code maxBytes} in memory. */
    public static ReadResult.Rows limitPage(ReadResult.Rows page, int maxBytes) {
        int rowCount = 0;
        for (long byteCount = 0; rowCount < page.rows().size() && byteCount < maxBytes; rowCount++) {
            byteCount += TaskRow.estimateBytes(parsePointer(page.rows().get(rowCount)));
        }
        return rowCount == page.rows().size()
                ? page
                : new ReadResult.Rows(page.sequence(), page.rows().subList(0, rowCount), true);
    }

    /** Returns the last task ID of an index page, or the empty token if no page follows. */
    public static String getNextPageToken(ReadResult.Rows page) {
        if (!page.hasMore()) return "";
        return Long.toString(
                parsePointer(page.rows().get(page.rows().size() - 1)).taskId());
    }

    public static IndexEntry parsePointer(ReadResult.Row row) {
        return IndexEntry.parseEntry(row.value());
    }
}
