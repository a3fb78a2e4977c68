package io.fenceq.store.raft.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceq.store.Store;
import io.fenceq.store.raft.rpc.ClusterDescription;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.transport.TransportSecurity;
import io.netty.channel.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks every seed for the cluster's description, until one answers or the result is cancelled. */
@SuppressWarnings("FutureReturnValueIgnored") // Each attempt handles its own failure.
final class ClusterDiscovery {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterDiscovery.class);

    private final CompletableFuture<Store> result = new CompletableFuture<>();
    private final Set<String> seedsWithoutFailure;
    private final EventLoop eventLoop;
    private final TransportSecurity security;
    private final String clientName;
    private final Function<ClusterDescription, Store> storeFactory;

    private ClusterDiscovery(
            EventLoop eventLoop,
            TransportSecurity security,
            List<String> seedAddresses,
            String clientName,
            Function<ClusterDescription, Store> storeFactory) {
        this.seedsWithoutFailure = new HashSet<>(seedAddresses);
        this.eventLoop = eventLoop;
        this.security = security;
        this.clientName = clientName;
        this.storeFactory = storeFactory;
    }

    static CompletableFuture<Store> discoverStore(
            EventLoop eventLoop,
            TransportSecurity security,
            List<String> seedAddresses,
            String clientName,
            Function<ClusterDescription, Store> storeFactory) {
        ClusterDiscovery discovery = new ClusterDiscovery(eventLoop, security, seedAddresses, clientName, storeFactory);
        seedAddresses.forEach(address -> eventLoop.execute(() -> discovery.askSeed(address)));
        return discovery.result;
    }

    private void askSeed(String address) {
        if (result.isDone()) return;
        SingleCall.sendRequest(
                        eventLoop,
                        security,
                        address,
                        clientName,
                        SingleCall.Request.withoutBody(Messages.DESCRIBE_CLUSTER, ClusterDescription::decode))
                .whenComplete((description, failure) -> {
                    if (result.isDone()) return;
                    if (failure == null) {
                        Store store = storeFactory.apply(description);
                        if (!result.complete(store)) store.close();
                        return;
                    }
                    if (seedsWithoutFailure.remove(address) && seedsWithoutFailure.isEmpty()) {
                        LOG.warn("Waiting for the store: {}", failure.getMessage());
                    }
                    eventLoop.schedule(() -> askSeed(address), NodeConnection.RECONNECT_DELAY_MILLIS, MILLISECONDS);
                });
    }
}
