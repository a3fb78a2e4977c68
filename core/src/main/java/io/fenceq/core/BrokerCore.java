package io.fenceq.core;

import io.fenceq.core.access.AuditListener;
import io.fenceq.core.access.Principal;
import io.fenceq.core.common.Context;
import io.fenceq.core.gateway.Gateway;
import io.fenceq.core.lease.StorePipelines;
import io.fenceq.core.membership.Membership;
import io.fenceq.core.monitoring.Replicas;
import io.fenceq.core.owner.Owner;
import io.fenceq.core.proto.GatewayFrame;
import io.fenceq.core.proto.OwnerFrame;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.v1.Backlog;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.protocol.v1.StoreReplica;
import io.fenceq.store.Member;
import io.fenceq.store.Store;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A broker as a deterministic state machine: the gateway for its clients, and the owner of its shards.
 *
 * <p>One thread makes every call, those of listeners and store callbacks included. Inputs only change state; {@link
 * #flush} sends what they produced, in batches. An exception from any call is a violated invariant, after which the
 * instance must not be used.
 */
public final class BrokerCore {
    private final Context context;
    private final Store store;
    private final StorePipelines pipelines;
    private final Membership membership;
    private final Owner owner;
    private final Gateway gateway;
    private final LoopbackLinks loopback = new LoopbackLinks();

    /** Creates a broker that joins the cluster at its first {@link #flush}. Receipts take secrets from {@code random}. */
    public BrokerCore(
            Member self, BrokerOptions options, Clock clock, RandomGenerator random, Store store, PeerConnector peers) {
        context = new Context(self.name(), store.getLayout(), options, clock, random);
        this.store = store;
        pipelines = new StorePipelines(context, store);
        membership = new Membership(context, store, self);
        owner = new Owner(context, pipelines, membership);
        gateway = new Gateway(
                context,
                membership,
                this::getReplicas,
                (member, listener) -> member.incarnation() == self.incarnation()
                        ? loopback.connect(listener, link -> owner.acceptGateway(link, sessionId -> {}))
                        : peers.connect(member, listener));
    }

    /**
     * Calls {@code callback} once with the response, possibly before returning.
     *
     * @return the action to run if the caller disconnects
     */
    public Runnable submit(Principal principal, Request request, Consumer<Response> callback) {
        return gateway.submit(principal, request, callback);
    }

    public LinkListener<ClientFrame> acceptClient(Principal principal, Link<ServerFrame> link) {
        return gateway.acceptClient(principal, link);
    }

    public void setAuditListener(AuditListener listener) {
        gateway.setAuditListener(listener);
    }

    public LinkListener<GatewayFrame> acceptPeer(Link<OwnerFrame> link) {
        return owner.acceptGateway(link, gateway::closeSession);
    }

    /** Runs due timers and sends all pending output. Returns the {@link Clock#getNanos} by which to call it again. */
    public long flush() {
        context.timers.runDueTimers();
        boolean hasDelivered;
        do {
            gateway.flush();
            hasDelivered = loopback.deliverFrames();
            owner.flush();
            hasDelivered |= loopback.deliverFrames();
        } while (hasDelivered);
        pipelines.flush();
        return context.toClockNanos(context.timers.getNextDeadlineNanos());
    }

    /** Hands this broker's shards to the other brokers and asks its streams to move. It still serves requests. */
    public void startDraining() {
        membership.startDraining();
        gateway.startDraining();
    }

    /** Returns whether a draining broker has handed over its shards and streams. Calls may be in progress. */
    public boolean isDrained() {
        return membership.isDrainingPublished() && owner.isSettled() && !gateway.hasStreams();
    }

    public boolean isReady() {
        return membership.isActive();
    }

    public BrokerStatus getStatus() {
        return new BrokerStatus(
                context.nodeName,
                membership.getView().version(),
                membership.getView().members(),
                owner.getAssignedShardCount(),
                owner.getOwnedShardCount(),
                membership.isActive() && owner.isSettled());
    }

    /** Passes on the backlog of this broker's shards, possibly before returning. */
    public void surveyBacklog(Consumer<Backlog> callback) {
        owner.surveyBacklog(callback);
    }

    public List<StoreReplica> getReplicas() {
        return Replicas.describeReplicas(store.getReplicaStatuses());
    }

    public CoreMetrics getMetrics() {
        return context.metrics;
    }
}
