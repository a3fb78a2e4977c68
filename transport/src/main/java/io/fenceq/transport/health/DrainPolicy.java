package io.fenceq.transport.health;

import static io.fenceq.transport.health.SlownessDetector.PERIOD_MILLIS;

import com.google.common.primitives.Ints;

/** Decides, once per period, when a slow process gives up its work and when it takes it back. */
final class DrainPolicy {
    /** A new JVM is slow until it has compiled its code. */
    private static final int WARM_UP_PERIODS = 7_000 / PERIOD_MILLIS;

    private static final int MIN_RECOVERY_PERIODS = 30_000 / PERIOD_MILLIS;
    private static final int MAX_RECOVERY_PERIODS = 16 * MIN_RECOVERY_PERIODS;
    private static final int EARLY_RECOVERY_PERIODS = 2_000 / PERIOD_MILLIS;

    /** After a return, a waiting peer needs one window of measurements to drain, and its report must arrive here. */
    private static final int PEER_PRIORITY_PERIODS = 3 * SignalWindow.PERIOD_COUNT;

    /** A shorter saturation of the peers may be the cost of the move itself. */
    private static final int OVERLOAD_PERIODS = 5_000 / PERIOD_MILLIS;

    /** How this process compares with its peers. */
    enum Verdict {
        RECOVERED,
        /** Between recovered and slow lies a range of values in which nothing changes. */
        MARGINAL,
        SLOW,
        /** Slow, and doing so little work that draining it costs the cluster no capacity that it could use. */
        SLOW_AND_UNPRODUCTIVE
    }

    /** The state of the other processes, in a set of which only one may be drained. */
    enum PeerState {
        HEALTHY,
        SLOW,
        DRAINED,
        /** Of two processes that drained at the same time, that one stays drained. */
        DRAINED_WITH_PRIORITY
    }

    private boolean isDrained;
    private int blockedPeriodCount = WARM_UP_PERIODS;
    private int recoveredPeriodCount;
    private int requiredRecoveryPeriods;
    private long periodsSinceReturn = MAX_RECOVERY_PERIODS;
    // Rises while the peers are saturated and falls otherwise, so a short gap in an overload permits no drain.
    private int saturationPeriodCount;
    // After a drain that overloaded the peers, their spare capacity is known to be too small for this long.
    private int holdDownPeriodCount;

    boolean isDrained() {
        return isDrained;
    }

    boolean isRecovering() {
        return isDrained && recoveredPeriodCount > 0;
    }

    boolean havePeersCapacity() {
        return saturationPeriodCount == 0 && holdDownPeriodCount == 0;
    }

    void endPeriod(Verdict verdict, PeerState peers, boolean arePeersSaturated) {
        saturationPeriodCount =
                Ints.constrainToRange(saturationPeriodCount + (arePeersSaturated ? 1 : -1), 0, 2 * OVERLOAD_PERIODS);
        if (isDrained) updateRecovery(verdict, peers);
        else updateDrain(verdict, peers);
    }

    private void updateRecovery(Verdict verdict, PeerState peers) {
        recoveredPeriodCount = verdict == Verdict.RECOVERED ? recoveredPeriodCount + 1 : 0;
        boolean arePeersOverloaded = saturationPeriodCount >= OVERLOAD_PERIODS;
        boolean isPeerWaiting = peers == PeerState.SLOW;
        // A process that became slow again after its last return seems recovered whenever it has no work.
        boolean isFirstDrain = requiredRecoveryPeriods == MIN_RECOVERY_PERIODS;
        int requiredPeriods = arePeersOverloaded || (isPeerWaiting && isFirstDrain)
                ? EARLY_RECOVERY_PERIODS
                : requiredRecoveryPeriods;
        blockedPeriodCount = isPeerWaiting ? PEER_PRIORITY_PERIODS : 0;
        isDrained = recoveredPeriodCount < requiredPeriods && peers != PeerState.DRAINED_WITH_PRIORITY;
        holdDownPeriodCount = arePeersOverloaded ? 2 * requiredRecoveryPeriods : 0;
    }

    private void updateDrain(Verdict verdict, PeerState peers) {
        if (holdDownPeriodCount > 0) holdDownPeriodCount--;
        else periodsSinceReturn++;
        if (peers == PeerState.DRAINED || peers == PeerState.DRAINED_WITH_PRIORITY) {
            // The drained peer's work may be what slows this process, so it is measured again after that peer's return.
            blockedPeriodCount = Math.max(blockedPeriodCount, SignalWindow.PERIOD_COUNT);
        } else if (blockedPeriodCount > 0) {
            blockedPeriodCount--;
        } else if (verdict == Verdict.SLOW_AND_UNPRODUCTIVE || (verdict == Verdict.SLOW && havePeersCapacity())) {
            isDrained = true;
            requiredRecoveryPeriods = periodsSinceReturn < MAX_RECOVERY_PERIODS
                    ? Math.min(2 * requiredRecoveryPeriods, MAX_RECOVERY_PERIODS)
                    : MIN_RECOVERY_PERIODS;
            recoveredPeriodCount = 0;
            periodsSinceReturn = 0;
        }
    }
}
