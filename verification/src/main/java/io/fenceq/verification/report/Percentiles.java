package io.fenceq.verification.report;

import java.util.Locale;
import org.HdrHistogram.Histogram;

/** A latency distribution in milliseconds. JSON shows an infinite value as the string "Infinity". */
public record Percentiles(double p50, double p99, double p999, double max) {
    public static Percentiles of(Histogram histogram) {
        return new Percentiles(
                toMillis(histogram.getValueAtPercentile(50)),
                toMillis(histogram.getValueAtPercentile(99)),
                toMillis(histogram.getValueAtPercentile(99.9)),
                toMillis(histogram.getMaxValue()));
    }

    private static double toMillis(long micros) {
        return micros >= Latency.INFINITE_MICROS ? Double.POSITIVE_INFINITY : micros / 1e3;
    }

    public String formatValues() {
        return String.format(Locale.ROOT, "p50 %.2f  p99 %.2f  p99.9 %.2f  max %.2f ms", p50, p99, p999, max);
    }
}
