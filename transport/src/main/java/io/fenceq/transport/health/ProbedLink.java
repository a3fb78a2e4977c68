package io.fenceq.transport.health;

import static io.fenceq.transport.health.SlownessDetector.TICK_MILLIS;

import com.google.common.math.Quantiles;
import java.util.ArrayDeque;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/**
 * The probes to one peer. Only one is in flight, on a connection without other traffic, so a lost packet costs TCP's
 * retransmission timeout of at least 200 ms, and no queue of requests adds to the round trip.
 */
final class ProbedLink {
    private static final int MIN_RETRANSMISSION_TICKS = 140 / TICK_MILLIS;
    private static final int TIMEOUT_TICKS = 4_000 / TICK_MILLIS;
    private static final int LOSS_WINDOW_TICKS = 4_000 / TICK_MILLIS;
    private static final int AVERAGED_LOSS_WINDOW_COUNT = 8;

    final SignalWindow roundTripMillis = new SignalWindow(Quantiles.median()::compute);
    final long firstTick;

    private final SignalWindow minRoundTripMillis = new SignalWindow(Collections::min);
    private final ArrayDeque<Long> lossTicks = new ArrayDeque<>();
    private @Nullable HealthReport report;
    private boolean isProbeInFlight;
    private long sentTick;
    private long sentNanos;
    private long replyTick;
    private long previousDurationTicks;

    ProbedLink(long tick) {
        firstTick = tick;
    }

    @Nullable
    HealthReport getReport() {
        return report;
    }

    void endPeriod() {
        roundTripMillis.endPeriod();
        minRoundTripMillis.endPeriod();
    }

    /** Returns the part of a typical round trip that distance does not explain. */
    double computeQueueingMillis() {
        return roundTripMillis.computeMedian() - minRoundTripMillis.computeMedian();
    }

    boolean isPeerDrained() {
        return report != null && report.isDrained();
    }

    /** A peer that is only saturated does not count, so that the probed peers remain a fair sample of an overload. */
    boolean isPeerSlowOrDistant() {
        if (isPeerDrained()) return true;
        if (report == null || report.isSaturated()) return false;
        return roundTripMillis.getPeakValue().orElse(0.0) > Signal.NETWORK_DELAY.computeLimit(0)
                || report.valuesBySignal().entrySet().stream()
                        .anyMatch(entry -> entry.getValue() > entry.getKey().computeLimit(0));
    }

    boolean hasFullLossWindow(long tick) {
        return tick - firstTick > LOSS_WINDOW_TICKS;
    }

    /** Returns false if a probe is in flight. */
    boolean tryStartProbe(long tick, long nowNanos) {
        if (isProbeInFlight) return false;
        isProbeInFlight = true;
        sentTick = tick;
        sentNanos = nowNanos;
        return true;
    }

    boolean hasTimedOut(long tick) {
        return isProbeInFlight && tick - sentTick > TIMEOUT_TICKS;
    }

    /** Returns the time since the last probe was sent. */
    double getElapsedMillis(long nowNanos) {
        return (double) (nowNanos - sentNanos) / 1e6;
    }

    /** {@code millis} is the round trip, without the distance to another zone. */
    void recordReply(HealthReport reply, long tick, double millis) {
        // The first probe has waited for the connection.
        if (report != null) {
            roundTripMillis.addSample(millis);
            minRoundTripMillis.addSample(millis);
            // Only the time in which both processes ran counts, so a pause of either is not taken for a loss.
            long durationTicks =
                    Math.min(tick - sentTick, reply.tickCount() - report.tickCount() - (sentTick - replyTick));
            if (durationTicks - previousDurationTicks >= MIN_RETRANSMISSION_TICKS) lossTicks.add(tick);
            previousDurationTicks = durationTicks;
        }
        lossTicks.removeIf(lossTick -> tick - lossTick > AVERAGED_LOSS_WINDOW_COUNT * LOSS_WINDOW_TICKS);
        report = reply;
        replyTick = tick;
        isProbeInFlight = false;
    }

    double countRecentLosses(long tick) {
        return (double) lossTicks.stream()
                .filter(lossTick -> tick - lossTick <= LOSS_WINDOW_TICKS)
                .count();
    }

    /** Returns the long-term mean of {@link #countRecentLosses}. */
    double computeMeanLossCount(long tick) {
        double windowCount = (double) (tick - firstTick) / LOSS_WINDOW_TICKS;
        return lossTicks.size() / Math.max(1, Math.min(windowCount, AVERAGED_LOSS_WINDOW_COUNT));
    }
}
