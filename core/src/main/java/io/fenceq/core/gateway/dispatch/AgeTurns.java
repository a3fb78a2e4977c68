package io.fenceq.core.gateway.dispatch;

import com.google.common.collect.Iterables;
import io.fenceq.core.gateway.dispatch.WorkerPool.OwnerCredits;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives every second pull of one priority share to the owner whose tasks wait longest, if they wait longer than those of the
 * owner that is next in the rotation. An owner with more partitions, older tasks or slower workers of its own thus gets more pulls.
 */
final class AgeTurns {
    /** Bounds the work for one pull. The rotation brings the other owners forward. */
    private static final int MAX_COMPARED_OWNERS = 32;

    // For an owner that is not preferred, smaller differences are not worth the messages between brokers.
    private static final double MIN_WAIT_FACTOR = 1.25;
    private static final int MIN_EXCESS_MILLIS = 10;

    private boolean isAgeTurn;

    /** Returns null if {@code nextOwner} gets the pull. {@code toWaitMillis} is 0 for an owner without tasks in this share. */
    @Nullable
    OwnerCredits takeTurn(
            OwnerCredits nextOwner, Iterable<OwnerCredits> owners, ToIntFunction<OwnerCredits> toWaitMillis) {
        OwnerCredits chosenOwner = null;
        if (isAgeTurn) {
            int maxWaitMillis = toWaitMillis.applyAsInt(nextOwner);
            double minRemoteWaitMillis = MIN_WAIT_FACTOR * maxWaitMillis + MIN_EXCESS_MILLIS;
            for (OwnerCredits owner : Iterables.limit(owners, MAX_COMPARED_OWNERS)) {
                int waitMillis = toWaitMillis.applyAsInt(owner);
                if (waitMillis <= maxWaitMillis || (!owner.isPreferred && waitMillis < minRemoteWaitMillis)) continue;
                maxWaitMillis = waitMillis;
                chosenOwner = owner;
            }
        }
        isAgeTurn = chosenOwner == null;
        return chosenOwner;
    }
}
