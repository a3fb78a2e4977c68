package io.fenceq.verification.workload;

import java.util.Arrays;

/** Draws index {@code i} in [0, size) with a probability proportional to {@code (i + 1)^-exponent}. */
final class ZipfDistribution {
    private static final double MAX_EXPONENT = 10;
    private static final int BISECTION_STEP_COUNT = 24;

    private final double[] cumulativeWeights;
    private final boolean isUniform;

    ZipfDistribution(int size, double exponent) {
        isUniform = exponent == 0;
        cumulativeWeights = new double[size];
        Arrays.setAll(cumulativeWeights, index -> Math.pow(index + 1, -exponent));
        for (int index = 1; index < size; index++) {
            cumulativeWeights[index] += cumulativeWeights[index - 1];
        }
    }

    /** Returns the distribution in which index 0 has {@code probability}, or a uniform one if that is higher. */
    static ZipfDistribution createWithTopProbability(int size, double probability) {
        if (probability <= 1.0 / size) {
            return new ZipfDistribution(size, 0);
        }
        double low = 0;
        double high = MAX_EXPONENT;
        for (int step = 0; step < BISECTION_STEP_COUNT; step++) {
            double middle = (low + high) / 2;
            if (1 / new ZipfDistribution(size, middle).cumulativeWeights[size - 1] < probability) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return new ZipfDistribution(size, high);
    }

    /** Maps {@code uniform}, in [0, 1), to an index. */
    int getIndex(double uniform) {
        int size = cumulativeWeights.length;
        if (isUniform) {
            return (int) (uniform * size);
        }
        int position = Arrays.binarySearch(cumulativeWeights, uniform * cumulativeWeights[size - 1]);
        return position >= 0 ? position : -position - 1;
    }
}
