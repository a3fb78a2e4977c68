package io.fenceq.verification.load;

/** Chooses the rates of a search for the highest one that passes: growth until a failure, then bisection. */
public final class RateSearch {
    private static final double GROWTH_FACTOR = 1.5;
    private static final double RESOLUTION = 0.05;
    private static final int MAX_RUN_COUNT = 20;

    private double highestPassedRate;
    private double lowestFailedRate = Double.POSITIVE_INFINITY;
    private double nextRate;
    private int runCount;

    public RateSearch(double initialRate) {
        nextRate = initialRate;
    }

    public boolean hasNextRate() {
        return runCount < MAX_RUN_COUNT && nextRate >= 1 && lowestFailedRate > highestPassedRate * (1 + RESOLUTION);
    }

    public double getNextRate() {
        return nextRate;
    }

    /** Records the outcome of the run at {@link #getNextRate}. */
    public void recordOutcome(boolean hasPassed) {
        runCount++;
        if (hasPassed) {
            highestPassedRate = nextRate;
        } else {
            lowestFailedRate = nextRate;
        }
        nextRate = Double.isInfinite(lowestFailedRate)
                ? Math.ceil(highestPassedRate * GROWTH_FACTOR)
                : Math.floor((highestPassedRate + lowestFailedRate) / 2);
    }

    /** Zero if no rate passed. */
    public double getHighestPassedRate() {
        return highestPassedRate;
    }
}
