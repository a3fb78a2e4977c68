package io.fenceq.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The outcome of one {@link ReadOperation}. {@code sequence} is the last commit that the view includes. */
@SuppressWarnings("ArrayRecordComponent") // Rows are passed without copying, and results are never compared.
public sealed interface ReadResult {
    Fenced FENCED = new Fenced();
    Unavailable UNAVAILABLE = new Unavailable();

    /** The result of a Get: one value per key, null for an absent row. */
    record Values(long sequence, List<byte @Nullable []> values) implements ReadResult {}

    /** The result of a Scan. If {@code hasMore}, then {@code rows} is not empty and the range may hold further rows. */
    record Rows(long sequence, List<Row> rows, boolean hasMore) implements ReadResult {}

    record Row(byte[] key, byte[] value) {}

    record Fenced() implements ReadResult {}

    /** No replica answered in time. */
    record Unavailable() implements ReadResult {}
}
