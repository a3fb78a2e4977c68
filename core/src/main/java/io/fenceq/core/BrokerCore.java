package io.fenceq.core;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.core.access.AuditListener;
import io.fenceq.core.common.Context;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.environment.Role;
import io.fenceq.core.environment.RoleExecutor;
import io.fenceq.core.gateway.Gateway;
import io.fenceq.core.gateway.routing.PeerConnector;
import io.fenceq.core.membership.BrokerLocation;
import io.fenceq.core.membership.ClusterSnapshot;
import io.fenceq.core.membership.KnownMembership;
import io.fenceq.core.membership.Membership;
import io.fenceq.core.metrics.CoreMetrics;
import io.fenceq.core.monitoring.ActivityHistory;
import io.fenceq.core.monitoring.BacklogSum;
import io.fenceq.core.monitoring.Departures;
import io.fenceq.core.monitoring.HotPartition;
import io.fenceq.core.monitoring.OwnerReporter;
import io.fenceq.core.monitoring.Replicas;
import io.fenceq.core.owner.OwnerHost;
import io.fenceq.core.owner.OwnerStatus;
import io.fenceq.core.proto.DescribeOwner;
import io.fenceq.core.proto.OwnerReport;
import io.fenceq.core.shard.partition.BrokerLeases;
import io.fenceq.protocol.v1.Backlog;
import io.fenceq.protocol.v1.StoreReplica;
import io.fenceq.protocol.v1.StoreReplicaSet;
import io.fenceq.store.Member;
import io.fenceq.store.Store;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.function.Consumer;

/**
 * The part of a broker that is a member of the cluster and owns shards. Clients reach it only through gateways: those
 * of other brokers, and its own, each of which can have a thread of its own. Its shards are divided among one or more
 * {@link OwnerRole}s. The first of them is part of this role, and each other has its own thread. See journal/gateway-threads.md.
 */
public final class BrokerCore implements Role {
    /** Below this, the busiest partition changes so often that its metric would create many series. */
    private static final double MIN_HOT_UTILIZATION = 0.2;

    private final Context context;

    private final Store store;

    private final Membership membership;
    private final List<OwnerRole> owners = new ArrayList<>();
    private final ActivityHistory activityHistory;
    private final Departures departures;

    /**
     * Creates a broker with one owner for each of {@code environments}. It joins the cluster at its first {@link #flush}.
     *
     * @param options the limits of each owner; the gateways share their sum
     */
    public BrokerCore(
            Member self, BrokerLocation location, BrokerOptions options, List<OwnerEnvironment> environments) {

        store = environments.get(0).store();
        var metrics = new CoreMetrics();

        List<Context> contexts = environments.stream()
                .map(environment -> new Context(
                        self.name(),
                        store.getLayout(),
                        options,
                        environment.clock(),
                        environment.random(),
                        metrics.createForThread()))
                .toList();
        context = contexts.get(0);
        membership = new Membership(context, store, self, location, new LocalOwners(environments.size()));
        activityHistory = new ActivityHistory(context);
        departures = new Departures(context);
        membership.addListener(previousView -> departures.recordViewChange(previousView, membership.getView()));
        var brokerLeases = new BrokerLeases(options.maxLeases() * environments.size());
        for (OwnerEnvironment environment : environments) {
            Context ownerContext = contexts.get(owners.size());
            var owner = new OwnerRole(
                    ownerContext,
                    environment,
                    owners.size(),
                    environments.size(),
                    new KnownMembership(ownerContext, self.incarnation(), membership.takeSnapshot()),
                    new Host(environment.executor()),
                    brokerLeases);
            if (!owners.isEmpty())
                membership.addSnapshotListener(snapshot -> owner.publishSnapshot(snapshot, context.getNanos()));
            owners.add(owner);
        }
        membership.addSnapshotListener(owners.get(0)::setSnapshot);
    }

    /**
     * Creates this broker's gateways, one for each of {@code threads}. Call it once. The last {@code httpThreadCount} are often
     * unused, so their shares of the limits are additional, and the others divide the whole limits.
     */
    public List<Gateway> createGateways(List<GatewayThread> threads, int httpThreadCount, AuditListener auditListener) {
        int clientThreadCount = threads.size() - httpThreadCount;
        long incarnation = membership.getIncarnation();
        List<Gateway> gateways = new ArrayList<>();
        for (GatewayThread thread : threads) {
            PeerConnector peers = (target, listener) -> {
                if (target.member().incarnation() != incarnation)
                    return thread.peers().connect(target, listener);
                OwnerRole owner = owners.get(target.index());
                return LocalLink.connect(thread.executor(), listener, owner.executor, owner::acceptGateway);
            };
            int shareCount = gateways.size() < clientThreadCount ? clientThreadCount : threads.size();
            var gateway = new Gateway(
                    new Context(
                            context.nodeName,
                            context.layout,
                            context.options.scaleLimits((double) owners.size() / shareCount),
                            thread.clock(),
                            thread.random(),
                            context.metrics.createForThread()),
                    new Gateway.Identity(incarnation, gateways.size(), gateways),
                    thread.executor(),
                    membership.takeSnapshot(),
                    peers,
                    auditListener,
                    thread.outputBudget());
            membership.addSnapshotListener(gateway::publishSnapshot);
            gateways.add(gateway);
        }
        for (OwnerRole role : owners) role.owner.setPermitSource(gateways.get(0).createPermitSource(role.executor));
        return List.copyOf(gateways);
    }

    /** Returns the owners by their index. {@link #flush} flushes only the first. */
    public List<OwnerRole> getOwners() {
        return List.copyOf(owners);
    }

    @Override
    public long flush() {
        return owners.get(0).flush();
    }

    @Override
    public void startDraining() {
        membership.startDraining();
    }

    @Override
    public long getRequestCount() {
        return owners.get(0).getRequestCount();
    }

    @Override
    public boolean isDrained() {
        return membership.isDrainingPublished() && owners.get(0).isDrained();
    }

    /** Gives up this broker's shards and streams for {@code reason}, or takes them back if it is empty. */
    public void reportSlowness(String reason) {
        membership.reportSlowness(reason);
    }

    /** See {@link Membership#addSnapshotListener}. */
    public void addSnapshotListener(Consumer<ClusterSnapshot> listener) {
        membership.addSnapshotListener(listener);
    }

    public boolean isReady() {
        return membership.isActive() && store.isWritable();
    }

    public BrokerStatus getStatus() {
        List<OwnerStatus> statuses = owners.stream().map(OwnerRole::getStatus).toList();
        return new BrokerStatus(
                context.nodeName,
                membership.getView().version(),
                membership.getView().members(),
                statuses.stream().mapToInt(OwnerStatus::assignedShardCount).sum(),
                statuses.stream().mapToInt(OwnerStatus::ownedShardCount).sum(),
                membership.isActive()
                        && statuses.stream()
                                .allMatch(status -> status.isSettled()
                                        && status.viewVersion()
                                                == membership.getView().version()));
    }

    /** Passes on the backlog of this broker's shards, possibly before returning. */
    public void surveyBacklog(Consumer<Backlog> callback) {
        describeShards(
                DescribeOwner.newBuilder().setBacklog(BacklogSum.TOP_QUEUES).build(),
                report -> callback.accept(
                        BacklogSum.sumBacklogs(report.getBacklogsList()).selectTopQueues(BacklogSum.TOP_QUEUES)));
    }

    private void describeShards(DescribeOwner query, Consumer<OwnerReport.Builder> callback) {
        OwnerReport.Builder sum = OwnerReport.newBuilder();
        Consumer<OwnerReport> onReport = report -> {
            OwnerReporter.addReport(sum, report);
            if (sum.getBacklogsCount() == owners.size()) callback.accept(sum);
        };
        owners.get(0).owner.describeShards(query, onReport);
        for (OwnerRole role : owners.subList(1, owners.size())) {
            role.executor.execute(
                    () -> role.owner.describeShards(query, report -> execute(() -> onReport.accept(report))));
        }
    }

    /** Returns the partition that takes the largest share of one of this broker's owner threads. */
    public Optional<HotPartition> findHotPartition() {
        return owners.stream()
                .map(role -> role.hotPartition)
                .filter(partition -> partition != null && partition.utilization() >= MIN_HOT_UTILIZATION)
                .max(Comparator.comparingDouble(HotPartition::utilization));
    }

    public List<StoreReplica> getReplicas() {
        return Replicas.describeReplicas(store.getReplicaStatuses());
    }

    public List<StoreReplicaSet> getReplicaSets() {
        return Replicas.describeSets(context.layout);
    }

    public CoreMetrics getMetrics() {
        return context.metrics;
    }

    private void execute(Runnable task) {
        owners.get(0).executor.execute(task);
    }

    private final class LocalOwners implements Membership.LocalOwners {
        private final int count;

        LocalOwners(int count) {
            this.count = count;
        }

        @Override
        public int getCount() {
            return count;
        }

        @Override
        public double getUtilization() {
            return owners.stream()
                    .mapToDouble(owner -> owner.utilizationMeter.getUtilization())
                    .max()
                    .orElse(0);
        }

        @Override
        public boolean hasLinkFrom(long incarnation) {
            // A broker's first gateway has its incarnation as ID, and the first owner runs on this thread.
            return owners.get(0).owner.isGatewayConnected(incarnation);
        }

        @Override
        public boolean isAnyLoading() {
            return owners.stream().anyMatch(owner -> !owner.getStatus().isSettled());
        }

        @Override
        public boolean isSaturated(int threadIndex) {
            return owners.get(threadIndex).getStatus().isSaturated();
        }

        @Override
        public boolean isAnyStalled() {
            return owners.stream().anyMatch(owner -> owner.isStalled(context.getNanos()));
        }
    }

    /** Takes the calls of one owner to this role's thread. */
    private final class Host implements OwnerHost {
        private final RoleExecutor ownerExecutor;

        Host(RoleExecutor ownerExecutor) {
            this.ownerExecutor = ownerExecutor;
        }

        @Override
        public void recordRequests(int shard, int requestCount) {
            membership.recordRequests(shard, requestCount);
        }

        @Override
        public void onGatewayConnected() {
            execute(membership::extendStandby);
        }

        @Override
        public void reportUnreachablePeers(SortedSet<Long> incarnations) {
            execute(() -> membership.reportUnreachablePeers(incarnations));
        }

        @Override
        public void reportUnreachableGroups(int threadIndex, List<Integer> groups) {
            execute(() -> membership.reportUnreachableGroups(threadIndex, groups));
        }

        @Override
        public void describeBroker(DescribeOwner query, Consumer<OwnerReport> callback) {
            execute(() -> describeShards(query, sum -> {
                OwnerReport report = sum.setName(context.nodeName)
                        .setUptimeMillis(context.getNanos() / MILLISECOND)
                        .addAllDepartures(departures.listDepartures())
                        .addAllActivity(activityHistory.listIntervals(query.getHistorySeconds()))
                        .build();
                ownerExecutor.execute(() -> callback.accept(report));
            }));
        }
    }
}
