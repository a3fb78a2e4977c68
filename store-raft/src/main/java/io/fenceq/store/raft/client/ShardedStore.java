package io.fenceq.store.raft.client;

import io.fenceq.store.LayoutCodec;
import io.fenceq.store.LayoutRow;
import io.fenceq.store.Member;
import io.fenceq.store.MembershipView;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.ReplicaSetEntry;
import io.fenceq.store.ReplicaStatus;
import io.fenceq.store.Store;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.raft.rpc.GroupLeader;
import io.fenceq.transport.Endpoint;
import io.fenceq.transport.TransportSecurity;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Presents the groups of the replica sets of a layout as one store, numbered set by set. See journal/scale.md. */
@SuppressWarnings("FutureReturnValueIgnored") // The clean-up cannot fail.
final class ShardedStore implements Store {
    private static final Logger LOG = LoggerFactory.getLogger(ShardedStore.class);

    private final EventLoop eventLoop;
    private final TransportSecurity security;
    private final List<String> seedAddresses;
    private final String clientName;
    private final SeedLayout found;
    private final int groupsPerSet;
    private final @Nullable RaftStoreClient[] clientsBySetIndex = new RaftStoreClient[ReplicaSetEntry.MAX_COUNT];
    private volatile StoreLayout layout;
    private volatile boolean usesStoredAddresses;
    private boolean isClosed;

    ShardedStore(
            EventLoop eventLoop,
            TransportSecurity security,
            List<String> seedAddresses,
            String clientName,
            SeedLayout found) {
        this.eventLoop = eventLoop;
        this.security = security;
        this.seedAddresses = seedAddresses;
        this.clientName = clientName;
        layout = found.layout();
        this.found = found;
        usesStoredAddresses = found.usesStoredAddresses();
        groupsPerSet = layout.groupsPerSet();
        adoptLayout(layout);
    }

    static List<Endpoint> listEndpoints(ReplicaSetEntry set) {
        return set.nodes().stream()
                .map(node -> new Endpoint(node.name(), node.address()))
                .toList();
    }

    static IOException createBindingError(StoreLayout layout, int setIndex) {
        return new IOException("replica set " + setIndex + "/" + layout.sets().size()
                + " has been used with other replica sets than those at the given store addresses");
    }

    /**
     * Records in each set of an initial layout that it belongs to this combination of sets, and completes {@code result}. That fails if
     * one belongs to another. Otherwise two brokers with different addresses could both own a shard, each in its own copy. A stored
     * layout names its sets by their IDs. This store closes if {@code result} fails or is cancelled.
     */
    void bindSets(CompletableFuture<Store> result) {
        result.whenCompleteAsync(
                (store, failure) -> {
                    if (failure != null) close();
                },
                eventLoop);
        if (layout.version() > 0) {
            readCurrentLayout(result);
            return;
        }
        if (layout.sets().size() == 1) {
            result.complete(this);
            return;
        }
        var probe = List.of(WriteOperation.createLeaseProbe(LayoutRow.SLOT));
        var claim = List.of(LayoutRow.createBinding(layout.clusterId()), LayoutRow.createInitialCopy(layout));
        // A claim is permanent, so a combination that is refused must not claim its unbound sets.
        writeIdentity(0, probe, result, () -> writeIdentity(0, claim, result, () -> result.complete(this)));
    }

    /** The seeds may have known only a copy, or set 0 may have been recovered without the other sets. */
    private void readCurrentLayout(CompletableFuture<Store> result) {
        write(0, List.of(WriteOperation.createLeaseProbe(LayoutRow.SLOT)), probes -> {
            if (!(probes.get(0) instanceof WriteResult.Fenced probe)) {
                readCurrentLayout(result);
                return;
            }
            var get = new ReadOperation.Get(
                    LayoutRow.SLOT, Long.MAX_VALUE, probe.lease().lastSequence(), List.of(LayoutRow.createKey()));
            read(0, List.of(get), rows -> {
                if (rows.get(0) instanceof ReadResult.Values row)
                    adoptStoredLayout(row.values().get(0), result);
                else readCurrentLayout(result);
            });
        });
    }

    private void adoptStoredLayout(byte @Nullable [] encoded, CompletableFuture<Store> result) {
        try {
            StoreLayout stored = encoded == null ? null : LayoutCodec.decode(encoded);
            LayoutRow.checkNoLoss(stored, layout);
            adoptLayout(Objects.requireNonNull(stored));
            result.complete(this);
        } catch (IOException | IllegalArgumentException e) {
            result.completeExceptionally(e);
        }
    }

    /** Sends {@code operations} to each set from {@code index} on, and fails {@code result} at one of another combination. */
    private void writeIdentity(
            int index, List<WriteOperation> operations, CompletableFuture<Store> result, Runnable onSuccess) {
        if (index == layout.sets().size()) {
            onSuccess.run();
            return;
        }
        write(index * groupsPerSet, operations, results -> {
            if (results.get(0) instanceof WriteResult.Fenced fenced
                    && LayoutRow.isBoundToOtherStore(fenced.lease(), layout.clusterId())) {
                result.completeExceptionally(createBindingError(layout, index));
            } else {
                writeIdentity(results.contains(WriteResult.UNKNOWN) ? index : index + 1, operations, result, onSuccess);
            }
        });
    }

    @Override
    public StoreLayout getLayout() {
        return layout;
    }

    @Override
    public void adoptLayout(StoreLayout newLayout) {
        if (isClosed) return;
        for (int index = 0; index < clientsBySetIndex.length; index++) {
            RaftStoreClient client = clientsBySetIndex[index];
            ReplicaSetEntry set = client == null ? null : newLayout.findSet(index);
            if (client == null || (set != null && set.id() == client.getLayout().clusterId())) continue;
            clientsBySetIndex[index] = null;
            eventLoop.execute(() -> {
                if (!isClosed) client.timeOutRequests();
                client.close();
            });
        }
        boolean hadStoredAddresses = usesStoredAddresses;
        usesStoredAddresses = hadStoredAddresses
                || (!newLayout.equals(found.layout())
                        && newLayout.sets().stream().noneMatch(this::hasNewAddresses));
        for (ReplicaSetEntry set : newLayout.sets()) {
            RaftStoreClient client = clientsBySetIndex[set.index()];
            ReplicaSetEntry usableSet = usesStoredAddresses
                    ? set
                    : set.withNodes(List.copyOf(found.seedNodesBySetId().get(set.id())));
            if (client != null) {
                if (usesStoredAddresses && !(hadStoredAddresses && set.equals(layout.findSet(set.index()))))
                    client.addReplicas(listEndpoints(set));
                continue;
            }
            if (usableSet.nodes().isEmpty())
                LOG.warn("Waiting for the store: {}", ClusterDiscovery.describeNewAddresses(set));
            var shape = new StoreLayout(set.id(), groupsPerSet, List.of());
            clientsBySetIndex[set.index()] = new RaftStoreClient(
                    eventLoop, security, shape, listEndpoints(usableSet), seedAddresses, clientName);
        }
        layout = newLayout;
    }

    /** See {@link SeedLayout}. Once a stored layout has had a current address of each seed's set, the result stays true. */
    boolean usesStoredAddresses() {
        return usesStoredAddresses;
    }

    private boolean hasNewAddresses(ReplicaSetEntry set) {
        Set<ReplicaSetEntry.Node> seedNodes = found.seedNodesBySetId().get(set.id());
        RaftStoreClient client = clientsBySetIndex[set.index()];
        return !seedNodes.isEmpty()
                && Collections.disjoint(seedNodes, set.nodes())
                // The replicas may all have been replaced since this client's start.
                && (client == null
                        || client.listReplicas().stream()
                                .map(GroupLeader::endpoint)
                                .noneMatch(listEndpoints(set)::contains));
    }

    /** Returns null if the layout has no set with {@code id}. */
    @Nullable
    RaftStoreClient findClientById(long id) {
        ReplicaSetEntry set = layout.findSetById(id);
        return set == null ? null : clientsBySetIndex[set.index()];
    }

    @Override
    public void write(int group, List<WriteOperation> operations, Consumer<List<WriteResult>> callback) {
        RaftStoreClient client = clientsBySetIndex[group / groupsPerSet];
        if (client != null) client.write(group % groupsPerSet, operations, callback);
        else failLater(callback, Collections.nCopies(operations.size(), WriteResult.UNKNOWN));
    }

    @Override
    public void read(int group, List<ReadOperation> operations, Consumer<List<ReadResult>> callback) {
        RaftStoreClient client = clientsBySetIndex[group / groupsPerSet];
        if (client != null) client.read(group % groupsPerSet, operations, callback);
        else failLater(callback, Collections.nCopies(operations.size(), ReadResult.UNAVAILABLE));
    }

    @Override
    public boolean isSpaceLow(int group) {
        RaftStoreClient client = clientsBySetIndex[group / groupsPerSet];
        return client != null && client.isSpaceLow(group % groupsPerSet);
    }

    @Override
    public boolean isWriterBehind(int group) {
        RaftStoreClient client = clientsBySetIndex[group / groupsPerSet];
        return client != null && client.isWriterBehind(group % groupsPerSet);
    }

    @Override
    public boolean isSpaceCritical(int group) {
        RaftStoreClient client = clientsBySetIndex[group / groupsPerSet];
        return client != null && client.isSpaceCritical(group % groupsPerSet);
    }

    /** One set's recovery must not take the brokers out of service for the shards of the others. */
    @Override
    public boolean isWritable() {
        return streamClients().anyMatch(Store::isWritable);
    }

    @Override
    public boolean hasReachedAllGroups() {
        return streamClients().allMatch(Store::hasReachedAllGroups);
    }

    @Override
    public long getWallMillis(int group) {
        RaftStoreClient client = clientsBySetIndex[group / groupsPerSet];
        return client == null ? 0 : client.getWallMillis(group % groupsPerSet);
    }

    @Override
    public List<Integer> listNearGroups(String zone) {
        return layout.sets().stream()
                .flatMap(set -> getClient(set.index()).listNearGroups(zone).stream()
                        .map(group -> set.index() * groupsPerSet + group))
                .toList();
    }

    @Override
    public OptionalInt findZonePriority(String zone) {
        return getClient(0).findZonePriority(zone);
    }

    @Override
    public String getLocalSlowReason() {
        return streamClients()
                .map(Store::getLocalSlowReason)
                .filter(reason -> !reason.isEmpty())
                .findFirst()
                .orElse("");
    }

    @Override
    public List<ReplicaStatus> getReplicaStatuses() {
        return streamClients().flatMap(set -> set.getReplicaStatuses().stream()).toList();
    }

    @Override
    public void sendHeartbeat(Member member, Consumer<MembershipView> callback) {
        getClient(0).sendHeartbeat(member, callback);
    }

    @Override
    public void setViewListener(Consumer<MembershipView> listener) {
        getClient(0).setViewListener(listener);
    }

    @Override
    public void close() {
        isClosed = true;
        streamClients().forEach(Store::close);
    }

    private RaftStoreClient getClient(int setIndex) {
        return Objects.requireNonNull(clientsBySetIndex[setIndex]);
    }

    private Stream<RaftStoreClient> streamClients() {
        return layout.sets().stream().map(set -> getClient(set.index()));
    }

    private <R> void failLater(Consumer<List<R>> callback, List<R> results) {
        eventLoop.execute(() -> {
            if (!isClosed) callback.accept(results);
        });
    }
}
