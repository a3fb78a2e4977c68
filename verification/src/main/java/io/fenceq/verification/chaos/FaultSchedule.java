package io.fenceq.verification.chaos;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;

/** An endless sequence of faults, as a function of a seed. Each type occurs once before any occurs again. */
public final class FaultSchedule {
    private static final long MIN_DELAY_MILLIS = 300;
    private static final long MAX_DELAY_MILLIS = 3_000;

    /** The durations lie on both sides of the election, membership and task lease timeouts. */
    private static final long MIN_DURATION_MILLIS = 200;

    private static final long MAX_DURATION_MILLIS = 5_000;

    /**
     * One fault.
     *
     * @param delayMillis the time without a fault of this layer before it
     * @param seed determines its targets and parameters
     */
    public record Fault(FaultType type, long delayMillis, long durationMillis, long seed) {}

    private final List<FaultType> types;
    private final List<FaultType> remainingTypes = new ArrayList<>();
    private final SplittableRandom random;

    public FaultSchedule(Collection<FaultType> types, long seed) {
        this.types = List.copyOf(types);
        this.random = new SplittableRandom(seed);
    }

    public Fault createNextFault() {
        if (remainingTypes.isEmpty()) {
            remainingTypes.addAll(types);
        }
        return new Fault(
                remainingTypes.remove(random.nextInt(remainingTypes.size())),
                random.nextLong(MIN_DELAY_MILLIS, MAX_DELAY_MILLIS),
                random.nextLong(MIN_DURATION_MILLIS, MAX_DURATION_MILLIS),
                random.nextLong());
    }
}
