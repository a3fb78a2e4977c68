package io.fenceq.core.metrics;

import java.util.Arrays;
import java.util.OptionalDouble;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** Counts durations in fixed buckets, so that the counts of several brokers can be added. One thread writes, and any can read. */
public final class LatencyHistogram {
    /** Inclusive upper bounds. They are part of the peer protocol. One more bucket counts all longer durations. */
    private static final long[] BOUNDS_MICROS = {
        500,
        1_000,
        2_000,
        3_000,
        5_000,
        7_500,
        10_000,
        15_000,
        25_000,
        50_000,
        100_000,
        250_000,
        500_000,
        1_000_000,
        2_500_000,
        10_000_000,
        60_000_000,
        600_000_000
    };

    public static final int BUCKET_COUNT = BOUNDS_MICROS.length + 1;

    private final AtomicLongArray counts = new AtomicLongArray(BUCKET_COUNT);
    /** The bits of a double, because a sum of backlog ages can exceed a long. */
    private final AtomicLong sumNanos = new AtomicLong();

    void recordNanos(long nanos) {
        int bucket = 0;
        while (bucket < BOUNDS_MICROS.length && nanos > 1_000 * BOUNDS_MICROS[bucket]) bucket++;
        addCount(bucket, 1);
        addNanos((double) nanos);
    }

    void addHistogram(LatencyHistogram other) {
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) addCount(bucket, other.counts.get(bucket));
        addNanos(Double.longBitsToDouble(other.sumNanos.get()));
    }

    private void addCount(int bucket, long count) {
        counts.setOpaque(bucket, counts.getPlain(bucket) + count);
    }

    private void addNanos(double nanos) {
        sumNanos.setOpaque(Double.doubleToRawLongBits(Double.longBitsToDouble(sumNanos.getPlain()) + nanos));
    }

    /** Returns a copy of the count of each bucket. The counts are not cumulative. */
    public long[] getCounts() {
        return IntStream.range(0, BUCKET_COUNT).mapToLong(counts::get).toArray();
    }

    public double getSumSeconds() {
        return Double.longBitsToDouble(sumNanos.get()) / 1e9;
    }

    /** Returns the upper bound of each bucket; the last is infinite. */
    public static double[] getBoundsSeconds() {
        double[] bounds = new double[BUCKET_COUNT];
        Arrays.setAll(
                bounds, i -> i < BOUNDS_MICROS.length ? (double) BOUNDS_MICROS[i] / 1e6 : Double.POSITIVE_INFINITY);
        return bounds;
    }

    /** Interpolates within a bucket as Prometheus does. The result is empty if all {@code counts} are 0. */
    public static OptionalDouble estimateQuantileMillis(long[] counts, double quantile) {
        double rank = quantile * (double) Arrays.stream(counts).sum();
        if (rank == 0) return OptionalDouble.empty();
        double lowerMillis = 0;
        for (int bucket = 0; bucket < BOUNDS_MICROS.length; bucket++) {
            double upperMillis = (double) BOUNDS_MICROS[bucket] / 1e3;
            double count = (double) counts[bucket];
            if (rank <= count) return OptionalDouble.of(lowerMillis + (upperMillis - lowerMillis) * rank / count);
            rank -= count;
            lowerMillis = upperMillis;
        }
        return OptionalDouble.of(lowerMillis);
    }
}
