package io.fenceq.core.gateway.directory;

import io.fenceq.core.access.Permissions;
import io.fenceq.core.access.Principal;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.Labels;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.environment.RoleExecutor;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.QueueRoute;
import io.fenceq.core.gateway.routing.Router;
import io.fenceq.core.gateway.routing.Subrequests;
import io.fenceq.core.proto.FinishDeletion;
import io.fenceq.core.proto.LookUpQueue;
import io.fenceq.core.proto.PartitionStatus;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.proto.SyncPartition;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Partition;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.TaskCounts;
import io.fenceq.store.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Resolves queue names, and keeps partitions consistent with the catalog.
 *
 * <p>The catalog and a queue's partitions lie in different shards, so no commit changes both. A change commits in the
 * catalog first, and then {@link #synchronize} copies it. That is idempotent, and any gateway that meets an outdated
 * partition runs it, so a change that its own gateway left unfinished is finished by the next.
 */
public final class QueueDirectory {
    /** A queue, and the state of each of its partitions at that version or a later one. */
    public record QueueState(QueueDescriptor queue, List<PartitionStatus> partitions) {}

    /** Why partitions are synchronized. Only a repair stores all lazy partitions. */
    public enum SyncPurpose {
        /** Stores one partition in each store group, and then makes the others lazy. */
        LAZY_CREATION,
        /** Copies the catalog's descriptor and reads the counts. */
        COUNTS,
        /** Also advances the ack watermarks. */
        WATERMARKS,
        /** A partition has refused a request. */
        REPAIR
    }

    private record Waiter(Call call, Consumer<QueueRoute> onRoute) {}

    public final CatalogPrefetcher prefetcher;
    public final FanOutLimiter fanOutLimiter;

    private final Context context;
    private final Router router;
    private final RouteCache routes;
    private final PartitionRepairs repairs;

    private final Map<String, List<Waiter>> waitersByName = new HashMap<>();

    /** The catalog's answer to a look-up, while its waiters run. */
    private @Nullable QueueRoute arrivingRoute;

    /** Creates the directory of a broker's first gateway, which runs on {@code executor}. */
    public QueueDirectory(Router router, RoleExecutor executor) {
        this(router, new CatalogPrefetcher(router, executor));
    }

    /** Creates the directory of a further gateway, with the {@code prefetcher} of the first. */
    public QueueDirectory(Router router, CatalogPrefetcher prefetcher) {
        this.router = router;
        this.prefetcher = prefetcher;
        context = router.context;
        routes = prefetcher.cache;
        fanOutLimiter = new FanOutLimiter(context);
        repairs = new PartitionRepairs(context, this);
        router.histories.setNewIdListener(routes::clear);
    }

    /** Passes on the queue's route, which may be that of a deleted queue, or fails {@code call}. */
    public void resolve(Call call, String name, Consumer<QueueRoute> onRoute) {
        QueueRoute route = routes.findRoute(name);
        if (route != null) {
            onRoute.accept(route);
            return;
        }
        var waiter = new Waiter(call, onRoute);
        List<Waiter> laterWaiters = waitersByName.get(name);
        if (laterWaiters == null) lookUpRoute(name, List.of(waiter));
        else laterWaiters.add(waiter);
    }

    /** Also fails {@code call} if the queue has another ID than {@code expectedQueueId}, unless that is 0. */
    public void resolve(Call call, String name, long expectedQueueId, Consumer<QueueRoute> onRoute) {
        if (expectedQueueId == 0) {
            resolve(call, name, onRoute);
            return;
        }
        resolve(call, name, route -> {
            if (route.queueId() == expectedQueueId) {
                onRoute.accept(route);
                return;
            }
            lookUp(call, name, queue -> {
                if (queue.getQueueId() == expectedQueueId) onRoute.accept(toRoute(queue));
                else
                    call.fail(
                            ErrorCode.QUEUE_NOT_FOUND,
                            "queue=" + name + " with queueId=" + expectedQueueId + " does not exist");
            });
        });
    }

    public @Nullable QueueRoute findCachedRoute(String name) {
        return routes.findRoute(name);
    }

    /** Like {@link #resolve}, but asks the catalog even if the route is cached. */
    public void refreshRoute(Call call, String name, Consumer<QueueRoute> onRoute) {
        var request = ShardRequest.newBuilder()
                .setLookUpQueue(LookUpQueue.newBuilder().setName(name).setIsStaleAllowed(true));
        callCatalog(
                call,
                name,
                request,
                queue -> queue.map(this::toRoute).ifPresentOrElse(onRoute, () -> failNotFound(call, name)));
    }

    /** Like {@link #refreshRoute}, but a request that the catalog's answer for {@code name} has just resumed reuses that answer. */
    public void resolveRecentRoute(Call call, String name, Consumer<QueueRoute> onRoute) {
        if (arrivingRoute != null && arrivingRoute.name().equals(name)) onRoute.accept(arrivingRoute);
        else refreshRoute(call, name, onRoute);
    }

    /** Passes on the queue's current descriptor, or fails {@code call}. */
    public void lookUp(Call call, String name, Consumer<QueueDescriptor> onQueue) {
        var request = ShardRequest.newBuilder()
                .setLookUpQueue(LookUpQueue.newBuilder().setName(name));
        callCatalog(call, name, request, queue -> queue.ifPresentOrElse(onQueue, () -> failNotFound(call, name)));
    }

    /** Like {@link #lookUp}, but the descriptor has the latest split of its group. That costs the catalog a further row. */
    public void lookUpWithSplits(Call call, String name, Consumer<QueueDescriptor> onQueue) {
        adoptSplits(call, name, queue -> queue.ifPresentOrElse(onQueue, () -> failNotFound(call, name)));
    }

    private void adoptSplits(Call call, String name, Consumer<Optional<QueueDescriptor>> onQueue) {
        var lookUp = LookUpQueue.newBuilder().setName(name).setAdoptsSplits(true);
        callCatalog(call, name, ShardRequest.newBuilder().setLookUpQueue(lookUp), onQueue);
    }

    /** Like {@link #lookUp}, but every copy of {@code change} finds the same queue, even if its name has been reused. */
    public void lookUpTarget(Call call, String name, Request change, Consumer<QueueDescriptor> onQueue) {
        lookUpTarget(call, name, change, (queue, firstPartitionCount) -> onQueue.accept(queue));
    }

    /** Also passes on the partition count that the first copy has found, or 0 if a release before 0.5.0 ran that. */
    public void lookUpTarget(Call call, String name, Request change, ObjIntConsumer<QueueDescriptor> onQueue) {
        var request = ChangeIds.forLookUp(call, change)
                .setShard(Context.CATALOG_SHARD)
                .setLookUpQueue(LookUpQueue.newBuilder().setName(name));
        router.send(
                call,
                request,
                response -> updateRoute(name, response)
                        .ifPresentOrElse(
                                queue -> onQueue.accept(queue, response.getFirstPartitionCount()),
                                () -> failNotFound(call, name)));
    }

    /** Sends a request whose answer is the descriptor of queue {@code name}, if it exists. */
    public void callCatalog(
            Call call, String name, ShardRequest.Builder request, Consumer<Optional<QueueDescriptor>> onQueue) {
        router.send(
                call, request.setShard(Context.CATALOG_SHARD), response -> onQueue.accept(updateRoute(name, response)));
    }

    /** Returns the descriptor of queue {@code name} in a response of the catalog, and caches or forgets its route. */
    public Optional<QueueDescriptor> updateRoute(String name, ShardResponse response) {
        Optional<QueueDescriptor> queue = response.getQueuesList().stream().findFirst();
        if (queue.isPresent()) routes.putRoute(createRoute(queue.get(), response));
        else routes.removeRoute(name);
        return queue;
    }

    /**
     * Copies {@code queue} to its partitions, and finishes its deletion if one has begun. Passes on the resulting state,
     * which is empty if the queue has been deleted.
     */
    public void synchronize(
            Call call, QueueDescriptor queue, SyncPurpose purpose, Consumer<Optional<QueueState>> onState) {
        syncPartitions(call, queue, purpose, partitions -> {
            Consumer<Optional<QueueDescriptor>> onChange = next -> {
                if (next.isPresent() && next.get().getQueueId() == queue.getQueueId()) {
                    synchronize(call, next.get(), purpose, onState);
                } else {
                    var tombstone = queue.toBuilder()
                            .setStatus(QueueDescriptor.Status.DELETED)
                            .build();
                    syncPartitions(call, tombstone, SyncPurpose.REPAIR, ignored -> onState.accept(Optional.empty()));
                }
            };
            if (partitions.stream().anyMatch(partition -> partition.getVersion() == 0)) {
                onChange.accept(Optional.empty());
            } else if (purpose == SyncPurpose.LAZY_CREATION) {
                callCatalog(
                        call,
                        queue.getName(),
                        ShardRequest.newBuilder().setEnableLazyPartitions(queue),
                        current -> onState.accept(Optional.of(new QueueState(queue, partitions))));
            } else if (queue.getStatus() == QueueDescriptor.Status.ACTIVE
                    && partitions.stream().anyMatch(PartitionStatus::getLacksSplit)) {
                adoptSplits(call, queue.getName(), onChange);
            } else if (queue.getStatus() == QueueDescriptor.Status.ACTIVE) {
                onState.accept(Optional.of(new QueueState(queue, partitions)));
            } else {
                // If a partition has a higher version, so has the catalog, which then ignores this request.
                boolean isEmpty = partitions.stream().allMatch(partition -> isEmpty(partition.getCounts()));
                var deletion = FinishDeletion.newBuilder()
                        .setQueue(queue)
                        .setIsEmpty(isEmpty)
                        .setMaxTaskId(partitions.stream()
                                .mapToLong(partition -> getMaxTaskId(partition.getPartition()))
                                .max()
                                .orElseThrow());
                callCatalog(call, queue.getName(), ShardRequest.newBuilder().setFinishDeletion(deletion), onChange);
            }
        });
    }

    /** Sends a request to a partition of queues {@code names}. If it is outdated, repairs it and runs {@code retry}. */
    public void callPartition(
            Call call,
            List<String> names,
            ShardRequest.Builder request,
            Runnable retry,
            Consumer<ShardResponse> onResponse) {
        if (!Permissions.spansOrderingGroup(request.getRequest()) || call.principal.canReach(Principal.ALL_QUEUES)) {
            sendOrRepair(call, names, request, retry, onResponse);
            return;
        }
        var check = ShardRequest.newBuilder()
                .setShard(Context.CATALOG_SHARD)
                .setCheckGroupOfQueue(names.get(0))
                .addQueueIds(request.getQueueIds(0))
                .setCaller(Router.describeCaller(call.principal));
        sendOrRepair(call, names, check, retry, permission -> sendOrRepair(call, names, request, retry, onResponse));
    }

    private void sendOrRepair(
            Call call,
            List<String> names,
            ShardRequest.Builder request,
            Runnable retry,
            Consumer<ShardResponse> onResponse) {
        router.send(call, request, createPartitionHandler(call, names, request, retry, onResponse));
    }

    /** Returns the handler with which {@link #callPartition} sends its request. */
    public Consumer<ShardResponse> createPartitionHandler(
            Call call,
            List<String> names,
            ShardRequest.Builder request,
            Runnable retry,
            Consumer<ShardResponse> onResponse) {
        return response -> {
            switch (response.getRejection()) {
                case PARTITION_OUTDATED ->
                    Subrequests.<String, Boolean>runAll(
                            names.stream().distinct().toList(),
                            (name, onRepaired) -> repairs.repairQueue(call, name, () -> onRepaired.accept(true)),
                            ignored -> retry.run());
                case ANCESTORS_FIRST ->
                    new AncestorWalk(
                                    router,
                                    call,
                                    request.build(),
                                    response,
                                    createPartitionHandler(call, names, request, retry, onResponse))
                            .sendToNextShard(response.getPassage());
                default -> onResponse.accept(response);
            }
        };
    }

    public static void failNotFound(Call call, String name) {
        call.fail(ErrorCode.QUEUE_NOT_FOUND, "queue=" + name + " does not exist");
    }

    private void syncPartitions(
            Call call, QueueDescriptor queue, SyncPurpose purpose, Consumer<List<PartitionStatus>> onPartitions) {
        QueueRoute route = toRoute(queue);
        var sync = SyncPartition.newBuilder()
                .setQueue(Labels.createPartitionCopy(queue))
                .setAdvanceAckWatermark(purpose == SyncPurpose.WATERMARKS)
                .build();
        Map<Integer, StoreGroupSync> syncsByStoreGroup = new HashMap<>();
        fanOutLimiter.<PartitionStatus>runSubrequests(
                call,
                route.partitionCount(),
                (partition, onStatus) -> {
                    int shard = route.getShard(partition);
                    StoreGroupSync groupSync = syncsByStoreGroup.get(context.layout.getGroup(shard));
                    if (groupSync == null) {
                        groupSync = new StoreGroupSync(router, call, queue);
                        syncsByStoreGroup.put(context.layout.getGroup(shard), groupSync);
                        groupSync.syncFirstPartition(shard, sync.toBuilder(), onStatus);
                    } else if (purpose == SyncPurpose.LAZY_CREATION) {
                        onStatus.accept(describeEmptyPartition(queue, shard));
                    } else {
                        boolean mayStayAbsent = queue.getHasLazyPartitions() && purpose != SyncPurpose.REPAIR;
                        groupSync.syncLaterPartition(shard, sync.toBuilder().setMayStayAbsent(mayStayAbsent), onStatus);
                    }
                },
                onPartitions);
    }

    private PartitionStatus describeEmptyPartition(QueueDescriptor queue, int shard) {
        Member owner = router.membership.getOwner(shard);
        return PartitionStatus.newBuilder()
                .setVersion(queue.getVersion())
                .setPartition(Partition.newBuilder().setShard(shard).setOwner(owner == null ? "" : owner.name()))
                .build();
    }

    /** Only a look-up that began after a request arrived can tell that request that the queue does not exist. */
    private void lookUpRoute(String name, List<Waiter> waiters) {
        List<Waiter> laterWaiters = new ArrayList<>();
        waitersByName.put(name, laterWaiters);
        // The first call may wait for a result, but the others must end in the time of a call.
        Call lookUp = waiters.get(0).call.createPart(context.getNanos() + Call.TIMEOUT_NANOS, failure -> {
            waitersByName.remove(name);
            var problem = failure.getProblem();
            // A look-up changes nothing, so the requests that waited for it were not applied.
            ErrorCode code = problem.getCode() == ErrorCode.OUTCOME_UNKNOWN ? ErrorCode.UNAVAILABLE : problem.getCode();
            for (Waiter waiter : waiters) waiter.call.fail(code, problem.getDetail());
            for (Waiter waiter : laterWaiters) {
                if (problem.getRetryable()) waiter.call.fail(code, problem.getDetail());
            }
            if (!problem.getRetryable() && !laterWaiters.isEmpty()) lookUpRoute(name, laterWaiters);
        });
        var request = ShardRequest.newBuilder()
                .setLookUpQueue(LookUpQueue.newBuilder().setName(name).setIsStaleAllowed(true));
        callCatalog(lookUp, name, request, queue -> {
            if (queue.isEmpty()) {
                failNotFound(lookUp, name);
                return;
            }
            waitersByName.remove(name);
            QueueRoute route = toRoute(queue.get());
            arrivingRoute = route;
            for (Waiter waiter : waiters) waiter.onRoute.accept(route);
            for (Waiter waiter : laterWaiters) waiter.onRoute.accept(route);
            arrivingRoute = null;
            prefetcher.recordMiss(route);
        });
    }

    /** Only a route that was cached from the catalog's response can create partitions in a shard that has had a loss. */
    public QueueRoute toRoute(QueueDescriptor queue) {
        QueueRoute cached = routes.findRoute(queue.getName());

        return cached != null
                        && cached.queueId() == queue.getQueueId()
                        && cached.partitionCount() == queue.getGroup().getPartitionCount()
                ? cached
                : createRoute(queue, ShardResponse.getDefaultInstance());
    }

    private QueueRoute createRoute(QueueDescriptor queue, ShardResponse response) {
        return QueueRoute.of(queue, context.layout.getShardCount(), response);
    }

    /** Commits that the shard has lost may have used any task ID of an earlier epoch. */
    private static long getMaxTaskId(Partition partition) {
        return Math.max(partition.getReadWatermark(), partition.getEpoch() * BrokerOptions.MAX_ID_BLOCK_SIZE - 1);
    }

    private static boolean isEmpty(TaskCounts counts) {
        return counts.toBuilder().clearCompleted().clearCancelled().build().equals(TaskCounts.getDefaultInstance());
    }
}
