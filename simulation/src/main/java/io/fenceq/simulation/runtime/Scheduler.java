package io.fenceq.simulation.runtime;

import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.PrintStream;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs events in the order of simulated time, on the caller's thread. It holds the only source of randomness. */
public final class Scheduler {
    private static final long WALL_CLOCK_ORIGIN_MILLIS = 1_800_000_000_000L;

    public static final long MILLI = 1_000_000;
    public static final long SECOND = 1_000 * MILLI;

    private record Event(long timeNanos, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeNanos != other.timeNanos
                    ? Long.compare(timeNanos, other.timeNanos)
                    : Long.compare(sequence, other.sequence);
        }
    }

    /** More events than this at one instant are a livelock. */
    private static final int MAX_EVENTS_PER_INSTANT = 1_000_000;

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final SplittableRandom random;
    private final @Nullable PrintStream trace;
    private long nowNanos;
    private long lastSequence;
    private long eventCount;
    private int instantEventCount;
    private long digest;

    /** {@code trace} receives a line for every message, fault and commit. */
    public Scheduler(long seed, @Nullable PrintStream trace) {
        this.random = new SplittableRandom(seed);
        this.trace = trace;
    }

    /** Returns what an accurate wall clock shows. */
    public long getWallClockMillis() {
        return WALL_CLOCK_ORIGIN_MILLIS + getTimeNanos() / MILLI;
    }

    public long getTimeNanos() {
        return nowNanos;
    }

    public SplittableRandom getRandom() {
        return random;
    }

    public boolean drawChance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    public <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Returns a duration between the bounds whose logarithm is uniform, so that every magnitude is equally likely. */
    public long drawNanos(long minNanos, long maxNanos) {
        return (long) (minNanos * StrictMath.pow((double) maxNanos / minNanos, random.nextDouble()));
    }

    public void schedule(long delayNanos, Runnable action) {
        events.add(new Event(nowNanos + delayNanos, ++lastSequence, action));
    }

    /** Runs events until {@code condition} holds, and returns false if {@code timeoutNanos} pass first. */
    @CanIgnoreReturnValue
    public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
        long endNanos = nowNanos + timeoutNanos;
        while (!condition.getAsBoolean()) {
            Event event = events.peek();
            if (event == null || event.timeNanos > endNanos) {
                nowNanos = endNanos;
                return false;
            }
            events.remove();
            instantEventCount = event.timeNanos == nowNanos ? instantEventCount + 1 : 0;
            checkState(instantEventCount < MAX_EVENTS_PER_INSTANT, "livelock: simulated time does not advance");
            nowNanos = event.timeNanos;
            eventCount++;
            addToDigest(nowNanos);
            event.action.run();
        }
        return true;
    }

    public void runFor(long durationNanos) {
        runUntil(() -> false, durationNanos);
    }

    public long getEventCount() {
        return eventCount;
    }

    public void addToDigest(long value) {
        digest = Long.rotateLeft(digest ^ value, 17) * 0x9E3779B97F4A7C15L;
    }

    /** Returns a hash of the time of every event and the content of every commit. */
    public long getDigest() {
        return digest;
    }

    public void trace(Supplier<String> message) {
        if (trace != null) trace.printf(Locale.ROOT, "%10.3f %s%n", (double) nowNanos / MILLI, message.get());
    }
}
