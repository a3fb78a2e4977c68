package io.fenceq.core.gateway.dispatch;

import com.google.common.collect.Iterables;
import io.fenceq.core.gateway.dispatch.WorkerPool.OwnerCredits;
import io.fenceq.core.proto.Announcement.Waits;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives every second pull of one priority share to an owner that waits longer than the next one in the rotation. These pulls go
 * alternately to the longest wait for a turn, as with more partitions or slower workers, and to the oldest tasks.
 */
final class AgeTurns {
    /** Bounds the work for one pull. The rotation brings the other owners forward. */
    private static final int MAX_COMPARED_OWNERS = 32;

    // For an owner that is not preferred, smaller differences are not worth the messages between brokers.
    private static final double MIN_WAIT_FACTOR = 1.25;
    private static final int MIN_EXCESS_MILLIS = 10;

    private boolean isAgeTurn;
    private boolean prefersOldTasks;

    /** Returns null if {@code nextOwner} gets the pull. {@code toWaits} gives zeros for an owner without tasks in this share. */
    @Nullable
    OwnerCredits takeTurn(
            OwnerCredits nextOwner, Iterable<OwnerCredits> owners, Function<OwnerCredits, Waits> toWaits) {
        OwnerCredits chosenOwner = null;
        for (int count = 0; isAgeTurn && chosenOwner == null && count < 2; count++) {
            ToIntFunction<Waits> toMillis = prefersOldTasks ? Waits::getTaskAgeMillis : Waits::getTurnWaitMillis;
            prefersOldTasks = !prefersOldTasks;
            chosenOwner = findDelayedOwner(nextOwner, owners, owner -> toMillis.applyAsInt(toWaits.apply(owner)));
        }
        isAgeTurn = chosenOwner == null;
        return chosenOwner;
    }

    private static @Nullable OwnerCredits findDelayedOwner(
            OwnerCredits nextOwner, Iterable<OwnerCredits> owners, ToIntFunction<OwnerCredits> toWaitMillis) {
        OwnerCredits delayedOwner = null;
        int maxWaitMillis = toWaitMillis.applyAsInt(nextOwner);
        double minRemoteWaitMillis = MIN_WAIT_FACTOR * maxWaitMillis + MIN_EXCESS_MILLIS;
        for (OwnerCredits owner : Iterables.limit(owners, MAX_COMPARED_OWNERS)) {
            int waitMillis = toWaitMillis.applyAsInt(owner);
            if (waitMillis <= maxWaitMillis || (!owner.isPreferred && waitMillis < minRemoteWaitMillis)) continue;
            maxWaitMillis = waitMillis;
            delayedOwner = owner;
        }
        return delayedOwner;
    }
}
