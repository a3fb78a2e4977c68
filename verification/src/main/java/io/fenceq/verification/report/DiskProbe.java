package io.fenceq.verification.report;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.HdrHistogram.Histogram;

/** Measures fdatasync, which bounds every commit, so that a report says what disk it was made on. */
public final class DiskProbe {
    private static final int MAX_SYNC_COUNT = 500;
    private static final long MAX_DURATION_NANOS = 1_000_000_000;
    private static final int APPEND_BYTES = 4096;

    private DiskProbe() {}

    /** Appends to a temporary file in {@code directory}, with one fdatasync per append. */
    public static Percentiles measureSyncLatency(Path directory) throws IOException {
        Histogram histogram = Latency.createHistogram();
        Path file = Files.createTempFile(directory, "fenceq-disk-probe", null);
        try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            long deadlineNanos = System.nanoTime() + MAX_DURATION_NANOS;
            while (histogram.getTotalCount() < MAX_SYNC_COUNT && System.nanoTime() < deadlineNanos) {
                channel.write(ByteBuffer.allocate(APPEND_BYTES));
                long startNanos = System.nanoTime();
                channel.force(false);
                histogram.recordValue(Latency.toMicros(System.nanoTime() - startNanos));
            }
        } finally {
            Files.delete(file);
        }
        return Percentiles.of(histogram);
    }
}
