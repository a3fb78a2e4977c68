package io.fenceq.core.lease;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.core.common.Context;
import io.fenceq.core.common.Timers;
import io.fenceq.core.membership.KnownMembership;
import io.fenceq.core.metrics.CoreMetrics.Counter;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Seals;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteOperation.AcquireLease;
import io.fenceq.store.WriteResult;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Acquires one shard's lease by compare-and-set on its epoch, until that succeeds or is cancelled. It follows the shard's moves.
 *
 * <p>It waits while this broker's view is stale, or older than the view on which the current owner acquired, and while a move has
 * frozen the shard. That only keeps processes from taking a shard back and forth; safety rests on the store's conditions alone.
 */
public final class LeaseAcquisition {
    private static final long VIEW_POLL_INTERVAL_NANOS = 20 * MILLISECOND;
    private static final long SEAL_POLL_INTERVAL_NANOS = 2 * MILLISECOND;

    /** A view that has not arrived by then is one that the store has lost, in a recovery of the membership's replica set. */
    private static final long MAX_NEWER_VIEW_WAIT_NANOS = 5_000 * MILLISECOND;

    // A move that has not sealed its frozen shard after the sum of these has probably been killed.
    private static final long FREEZE_TIMEOUT_NANOS = 500 * MILLISECOND;
    private static final int ROUND_TRIPS_PER_FREEZE = 10;

    private static final int OPERATION_BYTES = 64;

    private final Context context;
    private final StorePipelines pipelines;
    private final KnownMembership membership;
    private final int shard;
    private final ShardLocator locator;
    private final BiConsumer<ShardLocation, LeaseRecord> onAcquired;
    private final Timers.Timer retryTimer;

    /** Null once the acquisition has finished. */
    private @Nullable SlotRequests requests;

    public LeaseAcquisition(
            Context context,
            StorePipelines pipelines,
            KnownMembership membership,
            int shard,
            BiConsumer<ShardLocation, LeaseRecord> onAcquired) {
        this.context = context;
        this.pipelines = pipelines;
        this.membership = membership;
        this.shard = shard;
        this.onAcquired = onAcquired;
        locator = new ShardLocator(context, shard);
        retryTimer = context.timers.create(this::scheduleRequest);
        requests = new SlotRequests(locator.getLocation());
        scheduleRequest();
    }

    public void cancel() {
        requests = null;
        retryTimer.cancel();
    }

    /** Leaves a location from which the layout has moved the shard, whatever requests are outstanding there. */
    public void applyLayout() {
        if (requests != null && !requests.location.equals(locator.getLocation())) scheduleRequest();
    }

    private void scheduleRequest() {
        if (requests == null) return;
        ShardLocation location = locator.getLocation();
        if (!location.equals(requests.location)) requests = new SlotRequests(location);
        pipelines.getWritePipeline(location.group()).schedule(requests);
    }

    /** The requests to one location. */
    private final class SlotRequests extends RequestPipeline.Source<WriteOperation, WriteResult> {
        final ShardLocation location;
        LeaseRecord knownLease = LeaseRecord.INITIAL;
        long knownLeaseNanos;

        // New for each expectedEpoch. Otherwise a late acquisition with an earlier epoch could pass for the current
        // one.
        long owner = context.createRandomId();

        SlotRequests(ShardLocation location) {
            this.location = location;
        }

        @Override
        boolean collectOperations(RequestPipeline.Request<WriteOperation, WriteResult> request) {
            if (!equals(requests)) return false;
            long viewVersion = membership.getView().version();
            boolean isNewerViewExpected = viewVersion < knownLease.viewVersion()
                    && context.getNanos() - knownLeaseNanos < MAX_NEWER_VIEW_WAIT_NANOS;
            if (!membership.isViewFresh() || isNewerViewExpected) {
                retryTimer.scheduleWithin(VIEW_POLL_INTERVAL_NANOS);
                return false;
            }
            boolean mayBeUnusedSlot = location.slot() != shard && knownLease.epoch() == 0;
            WriteOperation operation = mayBeUnusedSlot || isFrozen()
                    ? WriteOperation.createLeaseProbe(location.slot())
                    : new AcquireLease(location.slot(), owner, knownLease.epoch(), context.nodeName, viewVersion);
            request.add(operation, OPERATION_BYTES, new Attempt(this));
            return false;
        }

        boolean isFrozen() {
            long timeoutNanos = FREEZE_TIMEOUT_NANOS
                    + ROUND_TRIPS_PER_FREEZE
                            * pipelines.getWritePipeline(location.group()).getRoundTripNanos();
            return Seals.isFrozen(knownLease) && context.getNanos() - knownLeaseNanos < timeoutNanos;
        }

        void handleConflict(LeaseRecord lease) {
            owner = context.createRandomId();
            if (!locator.checkLease(location, lease)) {
                if (locator.getLocation().isAfter(location)) scheduleRequest();
                else retryTimer.scheduleWithin(VIEW_POLL_INTERVAL_NANOS);
                return;
            }
            // A command that freezes the shard again and again does not extend the wait.
            if (!Seals.isFrozen(lease) || !Seals.isFrozen(knownLease)) knownLeaseNanos = context.getNanos();
            knownLease = lease;
            if (isFrozen()) retryTimer.scheduleWithin(SEAL_POLL_INTERVAL_NANOS);
            else scheduleRequest();
        }
    }

    private final class Attempt implements RequestPipeline.ResultHandler<WriteResult> {
        private final SlotRequests sender;
        private final long attemptOwner;

        Attempt(SlotRequests sender) {
            this.sender = sender;
            attemptOwner = sender.owner;
        }

        @Override
        public void onResult(WriteResult result) {
            if (!isCurrent()) return;
            if (result instanceof WriteResult.Acquired acquired) {
                cancel();
                context.metrics.increment(Counter.TAKEOVERS);
                onAcquired.accept(sender.location, acquired.lease());
            } else {
                sender.handleConflict(((WriteResult.Fenced) result).lease());
            }
        }

        @Override
        public void onOverdue() {
            if (isCurrent()) scheduleRequest();
        }

        private boolean isCurrent() {
            return sender.equals(requests) && attemptOwner == sender.owner;
        }
    }
}
