package io.fenceq.cli.backup;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The position of a {@link Segment} in its continuous backup.
 *
 * @param number from 1, without gaps
 * @param previousChecksum the first 8 bytes of the previous segment's checksum, or in segment 1 the follower's ID (0 in release 0.5.0)
 * @param baseNumber the segment in which the latest complete base begins, or 0 if the store's history since then is not all there
 * @param cut null unless the segments from {@code baseNumber} through this one reproduce one instant of the store
 */
record SegmentHeader(
        long number,
        long previousChecksum,
        int shardCount,
        long baseNumber,
        @Nullable Cut cut) {
    /** Has every commit that was confirmed before {@code start}, and none that was sent after {@code end}. */
    record Cut(Instant start, Instant end) {}
}
