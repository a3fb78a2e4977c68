package io.fenceq.core;

import static io.fenceq.core.common.Context.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.fenceq.core.common.Context;
import io.fenceq.core.environment.Role;
import io.fenceq.core.environment.RoleExecutor;
import io.fenceq.core.lease.StorePipelines;
import io.fenceq.core.membership.ClusterSnapshot;
import io.fenceq.core.membership.KnownMembership;
import io.fenceq.core.monitoring.HotPartition;
import io.fenceq.core.owner.Owner;
import io.fenceq.core.owner.OwnerHost;
import io.fenceq.core.owner.OwnerStatus;
import io.fenceq.core.proto.GatewayFrame;
import io.fenceq.core.proto.OwnerFrame;
import io.fenceq.core.shard.partition.BrokerLeases;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** One owner, with its store pipelines and its copy of the membership view. */
public final class OwnerRole implements Role {
    /** A thread that neither takes a pending snapshot nor flushes for this long has stalled. */
    private static final long STALL_TIMEOUT_NANOS = 500 * MILLISECOND;

    /** The snapshot of a saturated thread can wait behind seconds of requests. Beyond this, that thread counts as stalled too. */
    private static final long MAX_SNAPSHOT_DELAY_NANOS = 10_000 * MILLISECOND;

    final Context context;
    final RoleExecutor executor;
    final Owner owner;
    final UtilizationMeter utilizationMeter;

    private final StorePipelines pipelines;
    private final KnownMembership membership;
    private final AtomicReference<@Nullable ClusterSnapshot> pendingSnapshot = new AtomicReference<>();
    private volatile OwnerStatus status;
    volatile @Nullable HotPartition hotPartition;

    /** Set by each flush, and cleared by the thread of the {@link BrokerCore}. */
    private volatile boolean hasFlushed;

    // Confined to the thread of the BrokerCore.
    private long pendingSinceNanos;
    private long progressNanos;

    OwnerRole(
            Context context,
            OwnerEnvironment environment,
            int threadIndex,
            int threadCount,
            KnownMembership membership,
            OwnerHost host,
            BrokerLeases brokerLeases) {
        this.context = context;
        this.membership = membership;
        executor = environment.executor();
        utilizationMeter = new UtilizationMeter(environment.clock());
        pipelines = new StorePipelines(context, environment.store(), threadCount);
        owner = new Owner(context, pipelines, membership, threadIndex, host, brokerLeases);
        status = owner.getStatus();
    }

    public LinkListener<GatewayFrame> acceptGateway(Link<OwnerFrame> link) {
        return owner.acceptGateway(link);
    }

    @Override
    public long flush() {
        context.timers.runDueTimers();
        owner.flush();
        pipelines.flush();
        hasFlushed = true;
        status = owner.getStatus();
        return context.toClockNanos(context.timers.getNextDeadlineNanos());
    }

    /** Does nothing, because the {@link BrokerCore} publishes the stop, and placement then moves the shards. */
    @Override
    public void startDraining() {}

    @Override
    public long getRequestCount() {
        return owner.getCallCount();
    }

    @Override
    public boolean isDrained() {
        return owner.getStatus().isSettled()
                && membership.getView().members().stream()
                        .anyMatch(member -> member.incarnation() == membership.getIncarnation() && member.isDraining());
    }

    /** Returns the status at the last flush. May be called on any thread. */
    OwnerStatus getStatus() {
        return status;
    }

    void setSnapshot(ClusterSnapshot snapshot) {
        if (utilizationMeter.takeSample()) hotPartition = owner.takeHotPartition(utilizationMeter.getUtilization());
        membership.setSnapshot(snapshot);
    }

    /** Called on the thread of the {@link BrokerCore}. An owner that is behind skips to the latest snapshot. */
    void publishSnapshot(ClusterSnapshot snapshot, long nowNanos) {
        if (pendingSnapshot.getAndSet(snapshot) != null) return;
        pendingSinceNanos = nowNanos;
        progressNanos = nowNanos;
        hasFlushed = false;
        executor.execute(() -> setSnapshot(requireNonNull(pendingSnapshot.getAndSet(null))));
    }

    /** Called on the thread of the {@link BrokerCore}. */
    boolean isStalled(long nowNanos) {
        if (hasFlushed) progressNanos = nowNanos;
        hasFlushed = false;
        return pendingSnapshot.get() != null
                && (nowNanos - progressNanos > STALL_TIMEOUT_NANOS
                        || nowNanos - pendingSinceNanos > MAX_SNAPSHOT_DELAY_NANOS);
    }
}
