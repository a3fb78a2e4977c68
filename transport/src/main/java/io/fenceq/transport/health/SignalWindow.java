package io.fenceq.transport.health;

import com.google.common.collect.EvictingQueue;
import com.google.common.math.Quantiles;
import java.util.Collection;
import java.util.Collections;
import java.util.Optional;
import java.util.Queue;
import java.util.function.ToDoubleFunction;

/** One value for each of the last periods that had samples. */
final class SignalWindow {
    static final int PERIOD_COUNT = 4;

    private static final int MAX_SAMPLES_PER_PERIOD = 256;
    private static final int MAX_EMPTY_PERIODS = 20;

    private final ToDoubleFunction<Collection<Double>> aggregation;
    private final Queue<Double> samples = EvictingQueue.create(MAX_SAMPLES_PER_PERIOD);
    private final Queue<Double> values = EvictingQueue.create(PERIOD_COUNT);
    private int emptyPeriodCount;

    SignalWindow(ToDoubleFunction<Collection<Double>> aggregation) {
        this.aggregation = aggregation;
    }

    void addSample(double sample) {
        samples.add(sample);
    }

    void endPeriod() {
        if (!samples.isEmpty()) {
            values.add(aggregation.applyAsDouble(samples));
            samples.clear();
            emptyPeriodCount = 0;
        } else if (++emptyPeriodCount == MAX_EMPTY_PERIODS) {
            values.clear();
        }
    }

    /** Returns the value that every period has reached, or nothing until the window is full. */
    Optional<Double> getSustainedValue() {
        return values.size() < PERIOD_COUNT ? Optional.empty() : Optional.of(Collections.min(values));
    }

    /** Returns the median of the periods, or 0 if there are none. */
    double computeMedian() {
        return values.isEmpty() ? 0 : Quantiles.median().compute(values);
    }

    Optional<Double> getPeakValue() {
        // With a stream here, JDK 25 needs about 15 s of CPU time to compile a caller. See journal/scale.md.
        return values.isEmpty() ? Optional.empty() : Optional.of(Collections.max(values));
    }
}
