package io.fenceq.simulation.cluster;

import static io.fenceq.simulation.check.Violation.checkInvariant;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.fenceq.core.BrokerCore;
import io.fenceq.core.GatewayThread;
import io.fenceq.core.OwnerEnvironment;
import io.fenceq.core.access.Principal;
import io.fenceq.core.common.MemoryBudget;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.environment.Clock;
import io.fenceq.core.environment.Role;
import io.fenceq.core.gateway.Gateway;
import io.fenceq.core.gateway.routing.PeerConnector;
import io.fenceq.core.membership.BrokerLocation;
import io.fenceq.core.proto.GatewayFrame;
import io.fenceq.core.proto.OwnerFrame;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.simulation.check.Checkers;
import io.fenceq.simulation.runtime.Network;
import io.fenceq.simulation.runtime.Node;
import io.fenceq.simulation.runtime.Scheduler;
import io.fenceq.store.Member;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One run of one broker process: the production core and gateways, flushed as their event loops would. */
public final class SimulatedBroker {
    /** The share of events after which more input arrives before the flush, as in a busy event loop. */
    private static final double DEFERRED_FLUSH_RATE = 0.3;

    private static final long MAX_FLUSH_DELAY_NANOS = 300_000;

    private static final long OUTPUT_BUDGET_BYTES = 32 << 20;

    private final Scheduler scheduler;
    private final Checkers checkers;
    private final Node node;
    private final BrokerCore core;
    private final List<Gateway> gateways;
    private final List<Role> roles;
    private long wakeUpNanos = Long.MAX_VALUE;
    private boolean isFlushDeferred;
    private boolean isDraining;

    SimulatedBroker(SimulatedCluster cluster, String name, BrokerLocation location, BrokerOptions options) {
        this.scheduler = cluster.getScheduler();
        this.checkers = cluster.getCheckers();
        Node brokerNode = new Node(scheduler, name);
        this.node = brokerNode;
        var clock = new Clock() {
            @Override
            public long getNanos() {
                return brokerNode.getMonotonicNanos();
            }

            @Override
            public long getWallMillis() {
                return brokerNode.getWallClockMillis();
            }
        };
        this.core = new BrokerCore(
                new Member(name, scheduler.getRandom().nextLong(), name, name + ":1", false),
                location,
                options,
                Stream.generate(() -> new OwnerEnvironment(
                                new ThreadHandOff(scheduler, brokerNode),
                                clock,
                                scheduler.getRandom().split(),
                                cluster.getStore().connect(brokerNode)))
                        .limit(scheduler.getRandom().nextInt(1, cluster.maxThreadCount + 1))
                        .toList());
        PeerConnector peers = (owner, listener) -> cluster.getNetwork()
                .connect(
                        brokerNode,
                        owner.member().name(),
                        () -> cluster.getBroker(owner.member().name()).getPeerServer(owner.index()),
                        listener);
        var outputBudget = new MemoryBudget(OUTPUT_BUDGET_BYTES);
        List<GatewayThread> threads = Stream.generate(() -> new GatewayThread(
                        new ThreadHandOff(scheduler, brokerNode),
                        clock,
                        peers,
                        scheduler.getRandom().split(),
                        outputBudget))
                .limit(scheduler.getRandom().nextInt(1, cluster.maxThreadCount + 1))
                .toList();
        gateways = core.createGateways(threads, 0, (principal, request, response) -> {});
        roles = ImmutableList.<Role>builder()
                .addAll(gateways)
                .add(core)
                .addAll(Iterables.skip(core.getOwners(), 1))
                .build();
        node.setAfterEvent(this::finishEvent);
        node.schedule(0, () -> {});
    }

    public Node getNode() {
        return node;
    }

    public BrokerCore getCore() {
        return core;
    }

    /** Drains the broker, which exits when it has drained. */
    public void stopGracefully() {
        node.run(() -> {
            if (!isDraining) roles.forEach(Role::startDraining);
            isDraining = true;
        });
    }

    /** Stands in for the process's health monitor; {@code reason} is empty after a recovery. */
    public void reportSlowness(String reason) {
        node.run(() -> core.reportSlowness(reason));
    }

    public boolean isSettled() {
        return node.isRunning() && !isDraining && core.getStatus().isSettled();
    }

    /** Sends one try of {@code request}, like a unary call that has no network delay. */
    public CompletableFuture<Response> submit(String clientName, Request request) {
        return submit(clientName, request, this::drawGateway);
    }

    /** Such requests all use one gateway, and so reach an owner in order. */
    public CompletableFuture<Response> submitInOrder(String clientName, Request request) {
        return submit(clientName, request, () -> gateways.get(0));
    }

    private CompletableFuture<Response> submit(String clientName, Request request, Supplier<Gateway> gateway) {
        var result = new CompletableFuture<Response>();
        node.run(() -> {
            scheduler.trace(() -> node.getName() + " <- " + clientName + " " + Network.formatMessage(request));
            Consumer<Response> check = checkers.observeRequest(clientName, request);
            gateway.get().submit(Principal.ANONYMOUS, request, response -> {
                scheduler.trace(() -> node.getName() + " -> " + clientName + " " + Network.formatMessage(response));
                check.accept(response);
                checkInvariant(result.complete(response), "%s was answered twice", request);
            });
        });
        return result;
    }

    Network.Server<ClientFrame, ServerFrame> getClientServer() {
        return new Network.Server<>(
                node,
                (clientName, link) -> checkers.observeStream(
                        clientName, link, clientLink -> drawGateway().acceptClient(Principal.ANONYMOUS, clientLink)));
    }

    private Network.Server<GatewayFrame, OwnerFrame> getPeerServer(int ownerIndex) {
        return new Network.Server<>(node, (clientName, link) -> {
            if (ownerIndex < core.getOwners().size())
                return core.getOwners().get(ownerIndex).acceptGateway(link);
            // The gateway's view has an earlier run of this broker. A real broker refuses the handshake.
            link.close();
            return new LinkListener<>() {
                @Override
                public void onFrame(GatewayFrame frame) {}

                @Override
                public void onClosed() {}
            };
        });
    }

    public Gateway drawGateway() {
        return gateways.get(scheduler.getRandom().nextInt(gateways.size()));
    }

    private long flushRoles() {
        long deadlineNanos = Long.MAX_VALUE;
        for (Role role : roles) deadlineNanos = Math.min(deadlineNanos, role.flush());
        return deadlineNanos;
    }

    private void finishEvent() {
        if (isFlushDeferred) return;
        if (scheduler.drawChance(DEFERRED_FLUSH_RATE)) {
            isFlushDeferred = true;
            node.schedule(scheduler.getRandom().nextLong(MAX_FLUSH_DELAY_NANOS), () -> isFlushDeferred = false);
            return;
        }
        long deadlineNanos = flushRoles();
        if (isDraining && roles.stream().allMatch(Role::isDrained)) {
            scheduler.trace(() -> node.getName() + " has drained");
            node.kill();
        } else if (deadlineNanos < wakeUpNanos) {
            wakeUpNanos = deadlineNanos;
            node.schedule(Math.max(1, deadlineNanos - node.getMonotonicNanos()), () -> {
                if (wakeUpNanos == deadlineNanos) wakeUpNanos = Long.MAX_VALUE;
            });
        }
    }
}
