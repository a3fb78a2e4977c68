package io.fenceq.core.membership;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;

/**
 * How much of its share of the shards this broker takes. In a busy cluster it takes them, and hands them over, in steps:
 * a shard stalls for as long as all shards that move with it take to load. See journal/placement.md.
 */
final class Participation {
    // A new broker takes no shards while the gateways connect and subscribe, which keeps a cold JVM busy for about a
    // second in a large cluster. See journal/scale.md.
    private static final long STANDBY_QUIET_TIME_NANOS = 200 * MILLISECOND;
    private static final long MAX_STANDBY_TIME_NANOS = 5_000 * MILLISECOND;

    /** Exceeds the reconnections after a network partition. A group without a leader for longer has failed for all brokers. */
    private static final long STORE_GROUP_TIMEOUT_NANOS = 10_000 * MILLISECOND;

    private static final long PEER_CHECK_INTERVAL_NANOS = 100 * MILLISECOND;

    /** Longer than at a stop, because the new broker's compiler has to keep up with its load. */
    private static final long JOIN_STEP_INTERVAL_NANOS = 300 * MILLISECOND;

    /** A step waits this long for the shards of the previous one, so a cold broker joins more slowly. */
    private static final long MAX_JOIN_STEP_INTERVAL_NANOS = 2_000 * MILLISECOND;

    /** The total time for which a join waits while this broker is saturated or lagging. It bounds the time until readiness in an overload. */
    static final long MAX_JOIN_DELAY_NANOS = 30_000 * MILLISECOND;

    /** A shorter saturation may be the backlog of the last step's shards. */
    private static final int DELAYED_CHECKS_PER_RETURNED_STEP = 4;

    private static final long STOP_STEP_INTERVAL_NANOS = 100 * MILLISECOND;

    /** About this share of all shards moves at once, so a broker of a large cluster needs only one step. */
    private static final int SHARD_SHARES_PER_STEP = 64;

    private enum Phase {
        UNREGISTERED,
        STANDBY,
        JOINING,
        ACTIVE,
        STOPPING
    }

    private final Context context;
    private final Membership membership;
    private final Timers.Timer stepTimer;
    private Phase phase = Phase.UNREGISTERED;
    private long standbyDeadlineNanos;
    private long storeGroupDeadlineNanos;
    private long joinStepDeadlineNanos;
    private long joinDelayNanos;
    private int delayedCheckCount;
    private long requestCountAtLastStep;
    private int withheldStepCount = Placement.STEP_COUNT;

    Participation(Context context, Membership membership) {
        this.context = context;
        this.membership = membership;
        stepTimer = context.timers.create(this::takeStep);
    }

    boolean isActive() {
        return phase == Phase.ACTIVE;
    }

    boolean isStopping() {
        return phase == Phase.STOPPING;
    }

    /** Called with each view that includes this broker. */
    void onRegistered(boolean isColdStart) {
        if (phase != Phase.UNREGISTERED) return;
        phase = Phase.STANDBY;
        standbyDeadlineNanos = context.getNanos() + (isColdStart ? 1 : MAX_STANDBY_TIME_NANOS);
        storeGroupDeadlineNanos = context.getNanos() + (isColdStart ? 0 : STORE_GROUP_TIMEOUT_NANOS);
        extendStandby();
    }

    /** Called with each view that lacks this broker. Others have its shards now, so it joins like a new broker. */
    void onRemoved() {
        if (phase == Phase.STOPPING) return;
        phase = Phase.UNREGISTERED;
        stepTimer.cancel();
        withheldStepCount = Placement.STEP_COUNT;
        membership.publishWithheldSteps(withheldStepCount);
    }

    void extendStandby() {
        if (phase != Phase.STANDBY) return;
        stepTimer.cancel();
        stepTimer.scheduleBy(Math.min(standbyDeadlineNanos, context.getNanos() + STANDBY_QUIET_TIME_NANOS));
    }

    /** Takes the shards back in steps, as at a start, so that a broker that is still slow shows it with few of them. */
    void startRejoining() {
        if (phase != Phase.ACTIVE) return;
        phase = Phase.JOINING;
        withheldStepCount = Placement.STEP_COUNT;
        joinStepDeadlineNanos = 0;
        // The caller ends the drain, which would give this broker all shards while the first step is delayed.
        if (isJoinBehind()) membership.publishWithheldSteps(withheldStepCount);
        takeStep();
    }

    void startStopping() {
        phase = Phase.STOPPING;
        stepTimer.cancel();
        takeStep();
    }

    /** This broker takes no shard while a gateway may not reach it, or while it could not load that shard. */
    private boolean isAwaitingConnections() {
        return phase == Phase.STANDBY
                && (membership.hasUnconnectedPeer()
                        || (context.getNanos() < storeGroupDeadlineNanos && !membership.hasReachedAllStoreGroups()));
    }

    private boolean isAwaitingShards() {
        return phase == Phase.JOINING && context.getNanos() < joinStepDeadlineNanos && membership.isLoadingShards();
    }

    private void takeStep() {
        if (isJoinBehind()) {
            delayJoin();
            return;
        }
        if (isAwaitingConnections() || isAwaitingShards()) {
            stepTimer.scheduleWithin(PEER_CHECK_INTERVAL_NANOS);
            return;
        }
        int stepCount = computeStepsPerInterval();
        if (phase == Phase.STOPPING) {
            // The published loads are up to a second old.
            if (membership.getRequestCount() == requestCountAtLastStep) stepCount = Placement.STEP_COUNT;
            requestCountAtLastStep = membership.getRequestCount();
            withheldStepCount = Math.min(Placement.STEP_COUNT, withheldStepCount + stepCount);
            if (withheldStepCount < Placement.STEP_COUNT) stepTimer.scheduleWithin(STOP_STEP_INTERVAL_NANOS);
        } else {
            if (isFallingBehind() && canOthersTakeShards()) {
                // The join may wait no longer, but further shards would only wait here.
                membership.declineWithheldShards();
                stepCount = Placement.STEP_COUNT;
            }
            withheldStepCount = Math.max(0, withheldStepCount - stepCount);
            phase = withheldStepCount == 0 ? Phase.ACTIVE : Phase.JOINING;
            delayedCheckCount = 0;
            if (phase == Phase.ACTIVE) joinDelayNanos = 0;
            joinStepDeadlineNanos = context.getNanos() + MAX_JOIN_STEP_INTERVAL_NANOS;
            if (withheldStepCount > 0) stepTimer.scheduleWithin(JOIN_STEP_INTERVAL_NANOS);
        }
        membership.publishWithheldSteps(withheldStepCount);
    }

    private boolean isJoinBehind() {
        return phase != Phase.STOPPING && joinDelayNanos < MAX_JOIN_DELAY_NANOS && isFallingBehind();
    }

    /** Beside a saturated peer, even a lagging broker is a relief. */
    private boolean isFallingBehind() {
        return hasBusyPeers() && (membership.isSaturated() || (membership.isLagging() && canOthersTakeShards()));
    }

    /** Waiting alone would let the backlog grow, so a step is returned unless another broker is saturated too. */
    private void delayJoin() {
        joinDelayNanos += JOIN_STEP_INTERVAL_NANOS;
        stepTimer.scheduleWithin(JOIN_STEP_INTERVAL_NANOS);
        // A shard that a lagging thread has not opened serves nobody, and its checks are late too.
        boolean isLoadingLate = ++delayedCheckCount == 1 && membership.isLagging() && membership.isLoadingShards();
        boolean isReturnDue = isLoadingLate || delayedCheckCount % DELAYED_CHECKS_PER_RETURNED_STEP == 0;
        if (!isReturnDue || !canOthersTakeShards()) return;
        withheldStepCount = Math.min(Placement.STEP_COUNT, withheldStepCount + computeStepsPerInterval());
        membership.publishWithheldSteps(withheldStepCount);
    }

    private boolean canOthersTakeShards() {
        return membership.getPlacement().candidates.stream()
                .noneMatch(peer -> peer.getIncarnation() != membership.getIncarnation()
                        && peer.state().getIsSaturated());
    }

    private boolean hasBusyPeers() {
        var candidates = membership.getPlacement().candidates;
        return candidates.stream().anyMatch(peer -> peer.state().getThreadLoadsCount() > 0)
                && candidates.stream().anyMatch(peer -> peer.getIncarnation() != membership.getIncarnation());
    }

    private int computeStepsPerInterval() {
        int candidateCount = membership.getPlacement().candidates.size();
        return hasBusyPeers()
                ? Math.max(1, Placement.STEP_COUNT * candidateCount / SHARD_SHARES_PER_STEP)
                : Placement.STEP_COUNT;
    }
}
