package io.fenceq.core.admission;

import static io.fenceq.core.common.Context.MILLISECOND;

import com.google.common.math.LongMath;
import io.fenceq.core.common.Context;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Measures a base latency while a window limits the work, so that a distant or slow store is not taken for an overloaded
 * one. Most work is withheld until the latency stops falling.
 */
final class BaseLatencyProbe {
    // Probes start at multiples of these wall-clock periods, so that owners that share a store relieve it together.
    private static final long FIRST_PERIOD_MILLIS = 128;
    private static final int TARGET_LATENCIES_PER_PERIOD = 20;
    private static final long MIN_PERIOD_MILLIS = 2_048;

    private static final long MIN_ROUND_NANOS = 10 * MILLISECOND;

    /** A precise round has this many regular enqueues, or lasts this many times the minimum. */
    private static final int PRECISE_SAMPLE_COUNT = 10;

    private static final double FALLING_FACTOR = 0.75;
    private static final double JITTER_FACTOR = 2;

    /** A result above the expected latency needs this many rounds, because completions of earlier work can still delay two. */
    private static final int CONFIRMING_ROUND_COUNT = 4;

    private enum State {
        IDLE,
        WITHHOLDING_BULK,
        WITHHOLDING_ALL
    }

    private final Context context;
    private final Map<State, Long> lastMillisByKind = new EnumMap<>(State.class);
    private State state = State.IDLE;
    private long lastCheckMillis;
    private int roundCount;
    private @Nullable Sample previousRound;

    /** The work that has started in the current round. */
    private Sample round = new Sample(0);

    BaseLatencyProbe(Context context) {
        this.context = context;
    }

    boolean isRunning() {
        return state != State.IDLE;
    }

    boolean isWithholdingBulk() {
        return state == State.WITHHOLDING_BULK;
    }

    boolean isWithholdingAll() {
        return state == State.WITHHOLDING_ALL;
    }

    /** Call it after each sample, with the windows that hold work back. */
    void startIfDue(boolean isTotalLimiting, boolean isBulkLimiting, double latencyNanos, long targetNanos) {
        if (!isTotalLimiting && !isBulkLimiting) return;
        long wallMillis = context.getWallMillis();
        long targetMillis = targetNanos / MILLISECOND;
        long periodMillis =
                LongMath.ceilingPowerOfTwo(Math.max(MIN_PERIOD_MILLIS, TARGET_LATENCIES_PER_PERIOD * targetMillis));
        State kind = isTotalLimiting ? State.WITHHOLDING_ALL : State.WITHHOLDING_BULK;
        long ageMillis = Math.abs(wallMillis - lastMillisByKind.getOrDefault(kind, Long.MIN_VALUE / 2));
        if (ageMillis > 2 * periodMillis) periodMillis = FIRST_PERIOD_MILLIS;
        boolean isLasting = Math.abs(wallMillis - lastCheckMillis) < targetMillis + latencyNanos / MILLISECOND;
        if (isLasting
                && wallMillis / periodMillis != lastCheckMillis / periodMillis
                && ageMillis > periodMillis * 3 / 4) {
            state = kind;
            lastMillisByKind.put(kind, wallMillis);
            startRound(null);
        }
        lastCheckMillis = wallMillis;
    }

    void cancelProbe() {
        state = State.IDLE;
    }

    void recordWork(int count, int cost, boolean isBulk, long startNanos) {
        if (startNanos >= round.startNanos) round.addWork(count, cost, isBulk, context.getNanos() - startNanos);
    }

    /** Ends the probe and returns its last round, or the one before if a pause has slowed the last. Returns null if it continues. */
    @Nullable
    Sample pollResult(boolean expectsRegularWork, boolean needsPrecision, double maxExpectedNanos, double baseNanos) {
        if (round.finishedCost == 0 || (expectsRegularWork && round.regularCount == 0)) return null;
        double meanNanos = round.getMeanNanos();
        long elapsedNanos = context.getNanos() - round.startNanos;
        if (elapsedNanos < MIN_ROUND_NANOS + meanNanos) return null;
        boolean isPrecise = Math.max(round.regularCount, elapsedNanos / MIN_ROUND_NANOS) >= PRECISE_SAMPLE_COUNT;
        if (needsPrecision && !isPrecise) return null;
        boolean isUnconfirmed = meanNanos > maxExpectedNanos && roundCount < CONFIRMING_ROUND_COUNT;
        if (previousRound == null || isUnconfirmed || meanNanos < FALLING_FACTOR * previousRound.getMeanNanos()) {
            startRound(round);
            return null;
        }
        state = State.IDLE;
        // A short round is one commit, so with jitter the lower of two would underestimate the base.
        boolean isJitter = !needsPrecision && meanNanos <= JITTER_FACTOR * baseNanos;
        return isJitter || FALLING_FACTOR * meanNanos < previousRound.getMeanNanos() ? round : previousRound;
    }

    private void startRound(@Nullable Sample previous) {
        previousRound = previous;
        roundCount = previous == null ? 1 : roundCount + 1;
        round = new Sample(context.getNanos());
    }
}
