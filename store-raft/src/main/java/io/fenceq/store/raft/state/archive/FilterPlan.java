package io.fenceq.store.raft.state.archive;

import java.util.Arrays;

/**
 * Divides the filter memory among the index runs so that an absent key reads the fewest pages. At that optimum, each run's
 * false positive rate is proportional to its size. With little memory, the largest run therefore gets no filter and costs one
 * read, while the others cost almost none.
 */
final class FilterPlan {
    /** A filter is rebuilt once its size differs from the plan by this factor. */
    private static final double TOLERANCE = 1.2;

    private static final double MAX_LOG_SCALE = 64;
    private static final int BISECTION_COUNT = 20;

    private final long[] entryCounts;

    /** The natural logarithm of the run size at which the false positive rate reaches 1. */
    private double logScale;

    FilterPlan(long[] entryCounts, long budgetBytes) {
        this.entryCounts = entryCounts;
        double step = MAX_LOG_SCALE;
        for (int i = 0; i < BISECTION_COUNT; i++) {
            step /= 2;
            logScale += step;
            double bitCount = 0;
            for (long entryCount : entryCounts) bitCount += entryCount * getBitsPerEntry(entryCount);
            if (bitCount * TOLERANCE > (double) budgetBytes * Byte.SIZE) logScale -= step;
        }
    }

    double getBitsPerEntry(long entryCount) {
        double bits = Math.min(
                (logScale - Math.log((double) entryCount)) / RunFilter.LOG_RATE_PER_BIT, RunFilter.MAX_BITS_PER_ENTRY);
        return bits < 1 ? 0 : bits;
    }

    double estimateReadsPerAbsentKey() {
        return Arrays.stream(entryCounts)
                .mapToDouble(entryCount -> Math.exp(-RunFilter.LOG_RATE_PER_BIT * getBitsPerEntry(entryCount)))
                .sum();
    }

    boolean needsNewFilter(IndexRun run) {
        double plannedBits = getBitsPerEntry(run.entryCount);
        return run.filter.bitsPerEntry > TOLERANCE * plannedBits || plannedBits > TOLERANCE * run.filter.bitsPerEntry;
    }
}
