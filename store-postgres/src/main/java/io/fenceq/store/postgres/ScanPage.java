package io.fenceq.store.postgres;

import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import java.util.ArrayList;
import java.util.List;

/** Collects rows up to the limits of a scan. */
final class ScanPage {
    private final ReadOperation.Scan scan;
    private final List<ReadResult.Row> rows = new ArrayList<>();
    private long byteCount;

    ScanPage(ReadOperation.Scan scan) {
        this.scan = scan;
    }

    /** Ignores {@code row} if the page is full. */
    void addRow(ReadResult.Row row) {
        if (isFull()) return;
        rows.add(row);
        byteCount += (long) row.key().length + row.value().length;
    }

    boolean isFull() {
        return !rows.isEmpty() && (rows.size() >= scan.maxRows() || byteCount >= scan.maxBytes());
    }

    ReadResult.Rows createResult(long sequence) {
        return new ReadResult.Rows(sequence, rows, isFull());
    }
}
