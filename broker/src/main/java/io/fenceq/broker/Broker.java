package io.fenceq.broker;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Streams;
import com.google.common.net.HostAndPort;
import io.fenceq.broker.auth.AuditLog;
import io.fenceq.broker.call.GatewayAccess;
import io.fenceq.broker.config.BrokerConfig;
import io.fenceq.broker.config.BrokerSecurity;
import io.fenceq.broker.runtime.BufferedSecureRandom;
import io.fenceq.broker.runtime.OwnerLoop;
import io.fenceq.broker.runtime.PeerLink;
import io.fenceq.broker.runtime.RoleLoop;
import io.fenceq.broker.runtime.StoreQueueingMeter;
import io.fenceq.core.BrokerCore;
import io.fenceq.core.GatewayThread;
import io.fenceq.core.OwnerRole;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.gateway.Gateway;
import io.fenceq.core.membership.BrokerLocation;
import io.fenceq.core.proto.FormatRecord;
import io.fenceq.core.shard.takeover.RestoredRows;
import io.fenceq.store.Member;
import io.fenceq.store.Store;
import io.fenceq.store.StoreLayout;
import io.fenceq.transport.Addresses;
import io.fenceq.transport.Handshake;
import io.fenceq.transport.HandshakeException;
import io.fenceq.transport.Purpose;
import io.fenceq.transport.TransportSecurity;
import io.fenceq.transport.TransportServer;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running broker: the core and each further owner on a thread, a gateway on each thread of the port for clients, a port for other brokers, and a store client. */
public final class Broker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Broker.class);

    /** A broker that has not handed its shards over by then stops anyway, and others take them over. */
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(10);

    private final List<OwnerLoop<?>> ownerLoops;
    private final List<OwnerLoop<OwnerRole>> furtherOwnerLoops;
    private final RoleLoop<BrokerCore> coreLoop;
    private final List<RoleLoop<Gateway>> gatewayLoops;
    private final TransportSecurity transportSecurity;
    private final TransportServer peerServer;
    private final BrokerHealth health;
    private final ClientServer clientServer;
    private final Member self;
    private final BrokerLocation location;
    private final int httpThreadCount;
    private final CompletableFuture<FormatRecord> storeFormat = new CompletableFuture<>();

    // Core thread only.
    private long clusterId = Handshake.UNKNOWN_CLUSTER_ID;
    private boolean isClosing;

    /**
     * Returns once both ports are open. The broker answers UNAVAILABLE until the store is reached.
     *
     * @param storeConnector starts a store client that runs on the given event loop; cancelling the future stops it
     * @param onFatalError receives an exception from the core, which has then stopped, or from {@code storeConnector}; it should end the process
     * @throws IOException with a one-line message if a port cannot be opened
     */
    public static Broker start(
            BrokerConfig config,
            BrokerSecurity security,
            Function<EventLoop, CompletableFuture<Store>> storeConnector,
            Consumer<Throwable> onFatalError)
            throws IOException {
        var queueingMeter = new StoreQueueingMeter();
        var first = new OwnerLoop<BrokerCore>("fenceq-core", config.batchInterval(), queueingMeter, onFatalError);
        List<OwnerLoop<OwnerRole>> further = IntStream.range(1, config.ownerThreadCount())
                .mapToObj(index ->
                        new OwnerLoop<OwnerRole>("fenceq-owner", config.batchInterval(), queueingMeter, onFatalError))
                .toList();
        try {
            return new Broker(config, security, first, further, storeConnector, onFatalError);
        } catch (IOException | RuntimeException e) {
            first.stopThread();
            further.forEach(OwnerLoop::stopThread);
            throw e;
        }
    }

    private Broker(
            BrokerConfig config,
            BrokerSecurity security,
            OwnerLoop<BrokerCore> firstOwnerLoop,
            List<OwnerLoop<OwnerRole>> furtherOwnerLoops,
            Function<EventLoop, CompletableFuture<Store>> storeConnector,
            Consumer<Throwable> onFatalError)
            throws IOException {
        this.furtherOwnerLoops = furtherOwnerLoops;
        ownerLoops = ImmutableList.<OwnerLoop<?>>builder()
                .add(firstOwnerLoop)
                .addAll(furtherOwnerLoops)
                .build();
        coreLoop = firstOwnerLoop.roleLoop;
        transportSecurity = security.transport();
        health = new BrokerHealth(config, transportSecurity, coreLoop);
        peerServer = TransportServer.bind(
                coreLoop.getEventLoop(),
                transportSecurity,
                config.peerListenAddress(),
                this::getClusterId,
                config.name(),
                this::acceptPeer);
        clientServer = new ClientServer(
                config,
                security,
                coreLoop,
                health::isDrainedAsSlow,
                eventLoop -> new RoleLoop<>(eventLoop, firstOwnerLoop.queueingMeter, onFatalError));
        gatewayLoops = clientServer.getGatewayLoops();
        self = new Member(
                config.name(),
                new SecureRandom().nextLong(),
                getAdvertisedAddress(config, config.peerListenAddress(), peerServer.getPort()),
                getAdvertisedAddress(config, config.listenAddress(), clientServer.getPort()),
                /* isDraining= */ false);
        location = config.location();
        httpThreadCount = config.httpThreadCount();
        LOG.info(
                "Broker {} serves clients on {} and brokers on {}",
                self.name(),
                self.httpAddress(),
                self.peerAddress());
        var unconnectedCount = new AtomicInteger(ownerLoops.size());
        for (OwnerLoop<?> loop : ownerLoops) {
            CompletableFuture<Store> connection = loop.connectToStore(
                    eventLoop -> new RestoreCheck(eventLoop, storeFormat).checkStore(storeConnector.apply(eventLoop)));
            var unused = connection.whenComplete((store, failure) -> {
                if (failure == null && unconnectedCount.decrementAndGet() == 0)
                    coreLoop.execute(() -> startCore(store.getLayout()));
                if (failure != null && !(failure instanceof CancellationException)) onFatalError.accept(failure);
            });
        }
    }

    /** Returns host:port for gRPC and HTTP clients. */
    public String getHttpAddress() {
        return self.httpAddress();
    }

    /** Hands the shards over, finishes the calls in progress and stops, each within a timeout. */
    @Override
    public void close() {
        LOG.info("Broker {} is stopping", self.name());
        ownerLoops.forEach(OwnerLoop::cancelConnecting);
        storeFormat.cancel(false);
        // After this task, every gateway's start is queued or will never be.
        coreLoop.getEventLoop().submit(() -> isClosing = true).awaitUninterruptibly();
        boolean isDrained = Stream.concat(
                        gatewayLoops.stream(), furtherOwnerLoops.stream().map(loop -> loop.roleLoop))
                .map(RoleLoop::drainRole)
                .reduce(coreLoop.drainRole(), (first, second) -> first.thenCombine(second, Boolean::logicalAnd))
                .completeOnTimeout(false, DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        if (!isDrained) LOG.warn("The hand-over did not finish within {} s", DRAIN_TIMEOUT.toSeconds());

        clientServer.stopServing();
        gatewayLoops.forEach(RoleLoop::stopRole);
        ownerLoops.forEach(OwnerLoop::closeStore);
        peerServer.close();
        health.close();
        ownerLoops.forEach(OwnerLoop::stopThread);
        clientServer.stopEventLoops();
        LOG.info("Broker {} has stopped", self.name());
    }

    private void startCore(StoreLayout layout) {
        clusterId = layout.clusterId();
        if (isClosing) return;

        var core = new BrokerCore(
                self,
                location,
                BrokerOptions.getDefaults().scaleLimits(1.0 / ownerLoops.size()),
                ownerLoops.stream().map(OwnerLoop::createEnvironment).toList());
        coreLoop.setRole(core);
        List<EventLoop> requestLoops = Stream.<RoleLoop<?>>concat(
                        ownerLoops.stream().map(loop -> loop.roleLoop), gatewayLoops.stream())
                .map(RoleLoop::getEventLoop)
                .toList();
        health.startMonitoring(core, self, clusterId, requestLoops);
        Streams.forEachPair(
                furtherOwnerLoops.stream(),
                core.getOwners().stream().skip(1),
                (loop, owner) -> loop.roleLoop.execute(() -> loop.roleLoop.setRole(owner)));
        List<GatewayThread> threads = gatewayLoops.stream()
                .map(loop -> new GatewayThread(
                        loop,
                        loop.getClock(),
                        (owner, listener) -> PeerLink.connectToOwner(
                                loop,
                                transportSecurity,
                                new Handshake(Purpose.BROKER_PEER, owner.index(), layout.clusterId(), self.name()),
                                owner.member(),
                                listener),
                        new BufferedSecureRandom(),
                        clientServer.getOutputBudget()))
                .toList();
        List<Gateway> gateways = core.createGateways(threads, httpThreadCount, new AuditLog());
        var unused = storeFormat.thenAccept(format -> {
            long announcedId = RestoredRows.getOriginalClusterId(format, layout.clusterId());
            gateways.forEach(gateway -> gateway.setAnnouncedClusterId(announcedId));
        });
        var pendingCount = new AtomicInteger(gateways.size());
        Streams.forEachPair(
                gatewayLoops.stream(),
                gateways.stream(),
                (loop, gateway) -> loop.execute(() -> {
                    loop.setRole(gateway);
                    if (pendingCount.decrementAndGet() == 0) clientServer.startServing();
                }));
        LOG.info("Reached the store, which has {} shards", layout.getShardCount());
    }

    private long getClusterId() {
        return clusterId;
    }

    private TransportServer.Assignment acceptPeer(Handshake peer) throws HandshakeException {
        if (peer.purpose() == Purpose.HEALTH_PROBE) return health.acceptConnection();
        if (peer.purpose() != Purpose.BROKER_PEER) {
            throw new HandshakeException("this address is a broker's, not a store node's");
        }
        BrokerCore core = coreLoop.getRole();
        if (core == null) throw new HandshakeException(GatewayAccess.STORE_NOT_REACHED.getDetail());
        int index = peer.channelIndex();
        if (index < 0 || index >= ownerLoops.size())
            throw new HandshakeException("no owner thread " + index + " with ownerThreadCount=" + ownerLoops.size());
        RoleLoop<?> loop = ownerLoops.get(index).roleLoop;
        return new TransportServer.Assignment(
                loop.getEventLoop(),
                PeerLink.acceptGateway(loop, core.getOwners().get(index)));
    }

    private static String getAdvertisedAddress(BrokerConfig config, String listenAddress, int port) {
        String host = config.advertisedHost() != null
                ? config.advertisedHost()
                : Addresses.parseAddress(listenAddress).getHost();
        return HostAndPort.fromParts(host, port).toString();
    }
}
