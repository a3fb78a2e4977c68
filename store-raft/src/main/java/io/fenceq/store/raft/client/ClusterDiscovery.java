package io.fenceq.store.raft.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Throwables;
import io.fenceq.store.Store;
import io.fenceq.store.raft.rpc.ClusterDescription;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.transport.TransportSecurity;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks every seed for its description, until one of each replica set has answered or the result is cancelled. */
@SuppressWarnings("FutureReturnValueIgnored") // Each attempt handles its own failure.
final class ClusterDiscovery {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterDiscovery.class);

    private final CompletableFuture<Store> result = new CompletableFuture<>();
    private final Set<String> unansweredSeeds;
    private final SortedMap<Integer, ClusterDescription> descriptionsBySetIndex = new TreeMap<>();
    private final EventLoop eventLoop;
    private final TransportSecurity security;
    private final String clientName;
    private final Function<ClusterDescription, Store> storeFactory;
    private @Nullable String lastFailure;
    private boolean hasEverySet;

    private ClusterDiscovery(
            EventLoop eventLoop,
            TransportSecurity security,
            List<String> seedAddresses,
            String clientName,
            Function<ClusterDescription, Store> storeFactory) {
        this.unansweredSeeds = new HashSet<>(seedAddresses);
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
        if (isFinished()) return;
        AdminConnection.sendSingleRequest(
                        eventLoop,
                        security,
                        address,
                        clientName,
                        AdminConnection.Request.withoutBody(Messages.DESCRIBE_CLUSTER, ClusterDescription::decode))
                .whenComplete((description, failure) -> {
                    if (isFinished()) return;
                    if (failure == null) {
                        addDescription(address, description);
                    } else {
                        lastFailure =
                                String.valueOf(Throwables.getRootCause(failure).getMessage());
                        eventLoop.schedule(() -> askSeed(address), NodeConnection.RECONNECT_DELAY_MILLIS, MILLISECONDS);
                    }
                    if (!unansweredSeeds.remove(address) || !unansweredSeeds.isEmpty() || isFinished()) return;
                    if (lastFailure != null) LOG.warn("Waiting for the store: {}", lastFailure);
                    else
                        result.completeExceptionally(new IOException(
                                "the store addresses cover only the replica sets " + descriptionsBySetIndex.keySet()
                                        + " of " + description.replicaSet().count()));
                });
    }

    private boolean isFinished() {
        return hasEverySet || result.isDone();
    }

    private void addDescription(String address, ClusterDescription description) {
        for (ClusterDescription other : descriptionsBySetIndex.values()) {
            if (!describeShape(other).equals(describeShape(description))) {
                result.completeExceptionally(
                        new IOException("store node " + address + " has " + describeShape(description) + ", but "
                                + other.replicaAddresses() + " have " + describeShape(other)));
                return;
            }
        }
        descriptionsBySetIndex.putIfAbsent(description.replicaSet().index(), description);
        hasEverySet = descriptionsBySetIndex.size() == description.replicaSet().count();
        if (!hasEverySet) return;
        List<Store> sets =
                descriptionsBySetIndex.values().stream().map(storeFactory).toList();
        if (sets.size() == 1) {
            if (!result.complete(sets.get(0))) sets.get(0).close();
            return;
        }
        var store = new ShardedStore(sets);
        result.exceptionallyAsync(
                failure -> {
                    store.close();
                    return store;
                },
                eventLoop);
        store.verifyIdentity().whenComplete((verified, failure) -> {
            if (failure == null) result.complete(store);
            else result.completeExceptionally(failure);
        });
    }

    private static String describeShape(ClusterDescription description) {
        return description.layout().getShardCount() + " shards, "
                + description.layout().groupCount() + " groups and "
                + description.replicaSet().count() + " replica sets";
    }
}
