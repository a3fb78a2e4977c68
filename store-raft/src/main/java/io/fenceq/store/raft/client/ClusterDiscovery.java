package io.fenceq.store.raft.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Throwables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.fenceq.store.ReplicaSetEntry;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.raft.rpc.ClusterDescription;
import io.fenceq.store.raft.rpc.Lists;
import io.fenceq.store.raft.rpc.Messages;
import io.fenceq.store.raft.rpc.NodeStatus;
import io.fenceq.transport.Addresses;
import io.fenceq.transport.Endpoint;
import io.fenceq.transport.HostResolver;
import io.fenceq.transport.TransportSecurity;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the replica sets at the seed addresses, and refuses addresses of different clusters. */
@SuppressWarnings("FutureReturnValueIgnored") // Each attempt handles its own failure.
record ClusterDiscovery(
        EventLoop eventLoop, TransportSecurity security, List<String> seedAddresses, String clientName) {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterDiscovery.class);

    /** The seed addresses do not form one store, so a retry cannot succeed. */
    static final class InvalidSeedsException extends IOException {
        private static final long serialVersionUID = 1;

        InvalidSeedsException(String message) {
            super(message);
        }
    }

    private record SeedResponse(
            String address,
            @Nullable ClusterDescription description,
            @Nullable Throwable failure) {}

    /** Repeats {@link #findLayout} until it succeeds, the seeds prove invalid, or the result is cancelled. */
    CompletableFuture<SeedLayout> waitForLayout() {
        var result = new CompletableFuture<SeedLayout>();
        eventLoop.execute(() -> runAttempt(result, /* previousFailure= */ ""));
        return result;
    }

    /**
     * Asks every seed once, and returns the latest layout that any of them knows. It waits for each seed's
     * response or timeout, because the fastest seed may be the one of another cluster.
     */
    CompletableFuture<SeedLayout> findLayout() {
        return askSeeds()
                .thenCompose(responses -> selectLayout(responses)
                        .exceptionallyCompose(
                                failure -> Throwables.getRootCause(failure) instanceof InvalidSeedsException refusal
                                        ? confirmRefusal(responses, refusal)
                                        : CompletableFuture.failedFuture(failure)));
    }

    private CompletableFuture<List<SeedResponse>> askSeeds() {
        List<CompletableFuture<SeedResponse>> responses =
                seedAddresses.stream().map(this::askSeed).toList();
        return CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new))
                .thenApply(unused ->
                        responses.stream().map(CompletableFuture::join).toList());
    }

    private CompletableFuture<SeedLayout> selectLayout(List<SeedResponse> responses) {
        return mergeResponses(responses)
                .thenCompose(found ->
                        requireMajorityOfSeeds(responses, found.layout()).thenApply(unused -> found));
    }

    /**
     * A restarted or emptied node reports no stored layout until it has applied its log. So {@code refusal} is final only if it repeats
     * after each such seed has caught up.
     */
    private CompletableFuture<SeedLayout> confirmRefusal(List<SeedResponse> responses, InvalidSeedsException refusal) {
        Set<String> laggingSeeds = new ConcurrentSkipListSet<>();
        return CompletableFuture.allOf(responses.stream()
                        .filter(response -> response.description() != null
                                && response.description().storedLayout().isEmpty())
                        .map(response -> hasAppliedLog(response.address()).thenAccept(hasApplied -> {
                            if (!hasApplied) laggingSeeds.add(response.address());
                        }))
                        .toArray(CompletableFuture<?>[]::new))
                .thenCompose(unused -> laggingSeeds.isEmpty()
                        ? askSeeds().thenCompose(this::selectLayout)
                        : CompletableFuture.failedFuture(new IOException(refusal.getMessage() + ", unless the nodes "
                                + laggingSeeds + " report another layout once they have caught up")));
    }

    private CompletableFuture<Boolean> hasAppliedLog(String address) {
        return AdminConnection.sendSingleRequest(
                        eventLoop,
                        security,
                        Endpoint.ofAnyNode(address),
                        clientName,
                        AdminConnection.Request.withoutBody(Messages.GET_STATUS, NodeStatus::decode))
                .thenApply(status -> status.groups().get(0))
                .thenApply(group -> group.isLeader() || group.catchUp().isCaughtUp())
                .exceptionally(failure -> false);
    }

    /**
     * Fails unless more than half of the seeds have answered, or are known to a node that has, under any host name.
     * Otherwise the answers may be
     * from a mistaken address, while the intended cluster is down.
     */
    private CompletableFuture<Void> requireMajorityOfSeeds(List<SeedResponse> responses, StoreLayout layout) {
        Set<String> unconfirmedSeeds = new ConcurrentSkipListSet<>(seedAddresses);
        int seedCount = unconfirmedSeeds.size();
        BooleanSupplier hasMajority = () -> 2 * unconfirmedSeeds.size() < seedCount;
        List<String> answeringSeeds = new ArrayList<>();
        Set<String> knownAddresses = ConcurrentHashMap.newKeySet();
        for (SeedResponse response : responses) {
            ClusterDescription description = response.description();
            if (description == null) continue;
            answeringSeeds.add(response.address());
            unconfirmedSeeds.remove(response.address());
            knownAddresses.addAll(description.replicaAddresses());
        }
        layout.sets().forEach(set -> set.nodes().forEach(node -> knownAddresses.add(node.address())));
        unconfirmedSeeds.removeAll(knownAddresses);
        if (hasMajority.getAsBoolean()) return CompletableFuture.completedFuture(null);
        return CompletableFuture.allOf(answeringSeeds.stream()
                        .map(address -> listKnownAddresses(address).thenAccept(knownAddresses::addAll))
                        .toArray(CompletableFuture<?>[]::new))
                .thenCompose(unused -> resolveAddresses(knownAddresses))
                .thenAcceptBoth(
                        resolveAddresses(unconfirmedSeeds),
                        (known, seeds) -> unconfirmedSeeds.removeIf(
                                seed -> known.containsKey(seed) || known.containsValue(seeds.get(seed))))
                .thenCompose(unused -> hasMajority.getAsBoolean()
                        ? CompletableFuture.completedFuture(null)
                        : CompletableFuture.failedFuture(new IOException("the store addresses " + unconfirmedSeeds
                                + " do not answer and are unknown to " + answeringSeeds
                                + ", which may belong to another cluster; start those nodes, or correct --store")));
    }

    private static CompletableFuture<Map<String, InetSocketAddress>> resolveAddresses(Set<String> addresses) {
        Map<String, CompletableFuture<InetSocketAddress>> lookups =
                Maps.toMap(addresses, address -> HostResolver.SYSTEM.resolveAddress(Addresses.parseAddress(address)));
        return CompletableFuture.allOf(lookups.values().toArray(CompletableFuture<?>[]::new))
                .thenApply(unused -> Maps.transformValues(lookups, CompletableFuture::join));
    }

    /** Yields no address after a failure. */
    private CompletableFuture<List<String>> listKnownAddresses(String address) {
        return AdminConnection.sendSingleRequest(
                        eventLoop,
                        security,
                        Endpoint.ofAnyNode(address),
                        clientName,
                        AdminConnection.Request.withoutBody(Messages.LIST_KNOWN_ADDRESSES, Lists::readStrings))
                .exceptionally(failure -> List.of());
    }

    private void runAttempt(CompletableFuture<SeedLayout> result, String previousFailure) {
        if (result.isDone()) return;
        findLayout().whenComplete((layout, failure) -> {
            Throwable cause = failure == null ? null : Throwables.getRootCause(failure);
            if (cause == null) {
                result.complete(layout);
            } else if (cause instanceof InvalidSeedsException) {
                result.completeExceptionally(cause);
            } else if (!result.isDone()) {
                String message = String.valueOf(cause.getMessage());
                if (!message.equals(previousFailure)) LOG.warn("Waiting for the store: {}", message);
                eventLoop.schedule(
                        () -> runAttempt(result, message), NodeConnection.RECONNECT_DELAY_MILLIS, MILLISECONDS);
            }
        });
    }

    private CompletableFuture<SeedResponse> askSeed(String address) {
        return AdminConnection.sendSingleRequest(
                        eventLoop,
                        security,
                        Endpoint.ofAnyNode(address),
                        clientName,
                        AdminConnection.Request.withoutBody(Messages.DESCRIBE_CLUSTER, ClusterDescription::decode))
                .handle((description, failure) -> new SeedResponse(address, description, failure));
    }

    private CompletableFuture<SeedLayout> mergeResponses(List<SeedResponse> responses) {
        return responses.stream()
                .map(SeedResponse::description)
                .filter(Objects::nonNull)
                .map(ClusterDescription::findStoredLayout)
                .filter(Objects::nonNull)
                .max(Comparator.comparingLong(StoreLayout::version))
                .map(layout -> addCurrentNodes(layout, responses))
                .orElseGet(() -> combineInitialSets(responses)
                        .thenApply(layout ->
                                new SeedLayout(layout, listSeedNodes(responses), /* usesStoredAddresses= */ false)));
    }

    private static SetMultimap<Long, ReplicaSetEntry.Node> listSeedNodes(List<SeedResponse> responses) {
        SetMultimap<Long, ReplicaSetEntry.Node> nodesBySetId = LinkedHashMultimap.create();
        for (SeedResponse response : responses) {
            ClusterDescription description = response.description();
            if (description != null) nodesBySetId.putAll(description.layout().clusterId(), description.listNodes());
        }
        return nodesBySetId;
    }

    /** A set's nodes may have been replaced since the layout was stored. A seed may also be of a set that has been removed. */
    private static CompletableFuture<SeedLayout> addCurrentNodes(StoreLayout stored, List<SeedResponse> responses) {
        for (SeedResponse response : responses) {
            ClusterDescription description = response.description();
            if (description == null || stored.findSetById(description.layout().clusterId()) != null) continue;
            StoreLayout copy = description.findStoredLayout();
            if (copy == null || copy.clusterId() != stored.clusterId()) {
                return CompletableFuture.failedFuture(
                        new InvalidSeedsException("the store nodes belong to different clusters: " + response.address()
                                + " is in no replica set of the store with clusterId " + stored.clusterId()));
            }
        }
        SetMultimap<Long, ReplicaSetEntry.Node> seedNodesBySetId = listSeedNodes(responses);
        boolean hasNewAddresses = stored.sets().stream()
                .anyMatch(set -> seedNodesBySetId.containsKey(set.id())
                        && Collections.disjoint(seedNodesBySetId.get(set.id()), set.nodes()));
        StoreLayout layout = stored;
        for (ReplicaSetEntry set : stored.sets()) {
            Set<ReplicaSetEntry.Node> nodes = new LinkedHashSet<>(hasNewAddresses ? List.of() : set.nodes());
            nodes.addAll(seedNodesBySetId.get(set.id()));
            // A retry can succeed, because the seeds of the set may still be starting.
            if (nodes.isEmpty()) return CompletableFuture.failedFuture(new IOException(describeNewAddresses(set)));
            layout = layout.withSet(set.withNodes(List.copyOf(nodes)));
        }
        return CompletableFuture.completedFuture(new SeedLayout(layout, seedNodesBySetId, !hasNewAddresses));
    }

    /** {@code unreachableSet} has no seed. */
    static String describeNewAddresses(ReplicaSetEntry unreachableSet) {
        return "the store nodes have new addresses, so those that they have stored for replica set "
                + unreachableSet.index() + " may belong to the original of a copy; give a running node of each set."
                + " `fenceq store replicas --add` with --other-sets stores the new addresses";
    }

    private static CompletableFuture<StoreLayout> combineInitialSets(List<SeedResponse> responses) {
        SortedMap<Integer, ClusterDescription> descriptionsBySetIndex = new TreeMap<>();
        Map<Integer, String> addressesBySetIndex = new TreeMap<>();
        Throwable failure = null;
        int setCount = 1;
        for (SeedResponse response : responses) {
            ClusterDescription description = response.description();
            if (description == null) {
                failure = response.failure();
                continue;
            }
            for (ClusterDescription other : descriptionsBySetIndex.values()) {
                String difference = findDifference(other, description);
                if (difference != null) {
                    return CompletableFuture.failedFuture(new InvalidSeedsException("the store nodes "
                            + addressesBySetIndex.get(other.replicaSet().index()) + " and " + response.address()
                            + " belong to different clusters: " + difference));
                }
            }
            descriptionsBySetIndex.merge(
                    description.replicaSet().index(), description, ClusterDiscovery::mergeReplicas);
            addressesBySetIndex.putIfAbsent(description.replicaSet().index(), response.address());
            setCount = description.replicaSet().count();
        }
        if (descriptionsBySetIndex.size() == setCount)
            return CompletableFuture.completedFuture(createInitialLayout(List.copyOf(descriptionsBySetIndex.values())));
        return CompletableFuture.failedFuture(
                failure != null
                        ? failure
                        : new InvalidSeedsException("the store addresses cover only the replica sets "
                                + descriptionsBySetIndex.keySet() + " of " + setCount));
    }

    /** {@code sets} is ordered by index. The ID of several sets is a hash of theirs. */
    private static StoreLayout createInitialLayout(List<ClusterDescription> sets) {
        StoreLayout first = sets.get(0).layout();
        Hasher hasher = Hashing.sha256().newHasher();
        sets.forEach(set -> hasher.putLong(set.layout().clusterId()));
        return new StoreLayout(
                sets.size() == 1 ? first.clusterId() : hasher.hash().asLong() >>> 1 | 1,
                first.groupCount(),
                sets.stream()
                        .map(set -> new ReplicaSetEntry(
                                set.replicaSet().index(), set.layout().clusterId(), set.listNodes(), false))
                        .toList(),
                IntStream.range(0, first.getShardCount())
                        .mapToObj(shard -> sets.get(0).replicaSet().getSetIndex(shard) * first.groupCount()
                                + first.getGroup(shard))
                        .toList());
    }

    /** A node that was removed, or that lags, reports outdated replicas. */
    private static ClusterDescription mergeReplicas(ClusterDescription first, ClusterDescription second) {
        List<Endpoint> replicas = Stream.concat(first.replicas().stream(), second.replicas().stream())
                .distinct()
                .toList();
        return new ClusterDescription(first.layout(), replicas, first.replicaSet(), first.storedLayout());
    }

    /** Returns null if both descriptions can be of one store. */
    private static @Nullable String findDifference(ClusterDescription first, ClusterDescription second) {
        if (!describeShape(first).equals(describeShape(second)))
            return "the first has " + describeShape(first) + ", and the second " + describeShape(second);
        long firstId = first.layout().clusterId();
        long secondId = second.layout().clusterId();
        return first.replicaSet().equals(second.replicaSet()) && firstId != secondId
                ? "the first has clusterId " + firstId + ", and the second " + secondId
                : null;
    }

    private static String describeShape(ClusterDescription description) {
        return description.layout().getShardCount() + " shards, "
                + description.layout().groupCount() + " groups and "
                + description.replicaSet().count() + " replica sets";
    }
}
