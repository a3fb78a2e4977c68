package io.fenceq.core.gateway.request;

import com.google.protobuf.Descriptors.FieldDescriptor;
import io.fenceq.core.common.Context;
import io.fenceq.core.common.HeapSizes;
import io.fenceq.core.common.QueueDefaults;
import io.fenceq.core.format.ReplayRecords;
import io.fenceq.core.gateway.directory.ChangeIds;
import io.fenceq.core.gateway.directory.QueueDirectory;
import io.fenceq.core.gateway.directory.QueueDirectory.QueueState;
import io.fenceq.core.gateway.directory.QueueDirectory.SyncPurpose;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.CallLimiter;
import io.fenceq.core.gateway.routing.Router;
import io.fenceq.core.gateway.routing.Subrequests;
import io.fenceq.core.proto.LookUpQueue;
import io.fenceq.core.proto.PartitionStatus;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.protocol.Changes;
import io.fenceq.protocol.v1.DeleteQueueResponse;
import io.fenceq.protocol.v1.EndReplayResponse;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.GetQueueRequest;
import io.fenceq.protocol.v1.ListQueuesResponse;
import io.fenceq.protocol.v1.Queue;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskCounts;
import io.fenceq.store.StoreLayout;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** Creates, describes, updates, deletes and lists queues. */
public final class QueueRequests {
    /** The partitions that one page of queues may visit. The page ends with the queue that reaches this number. */
    private static final int MAX_LISTED_PARTITIONS = 1_000;

    /** A query whose labels take no more heap than this is limited only by the number of requests. */
    private static final int SMALL_LABEL_BYTES = 1 << 10;

    private final Router router;
    private final QueueDirectory directory;

    /** Counts the heap size of the labels that queries hold while they visit partitions. */
    private final CallLimiter labelLimiter;

    public QueueRequests(Router router, QueueDirectory directory) {
        this.router = router;
        this.directory = directory;
        labelLimiter = new CallLimiter(
                router.context, router.context.options.maxPendingBytes(), "requests for queues with labels");
    }

    public void createQueue(Call call, Request request) {
        changeQueue(
                call,
                request.getCreateQueue().getQueue(),
                request,
                state -> call.reply(Response.newBuilder().setCreateQueue(describeQueue(state))),
                () -> createQueue(call, request));
    }

    public void updateQueue(Call call, Request request) {
        String name = request.getUpdateQueue().getQueue();
        changeQueue(
                call,
                name,
                request,
                state -> call.reply(Response.newBuilder().setUpdateQueue(describeQueue(state))),
                () -> QueueDirectory.failNotFound(call, name));
    }

    public void endReplay(Call call, Request request) {
        if (!request.getEndReplay().hasQueue()) {
            router.send(call, createCatalogRequest(call, request), response -> copyReplayEnd(call, response));
            return;
        }
        String name = request.getEndReplay().getQueue();
        changeQueue(
                call,
                name,
                request,
                state -> {
                    QueueDescriptor queue = state.queue();
                    var response = EndReplayResponse.newBuilder()
                            .setPaused(queue.getSettings().getPaused());
                    if (ReplayRecords.isSkippedAsUndecided(queue, request.getEndReplay())) response.setUndecided(true);
                    call.reply(Response.newBuilder().setEndReplay(response));
                },
                () -> QueueDirectory.failNotFound(call, name));
    }

    /** The shards of a store group lose commits together, so one shard of each group gets a copy. */
    private void copyReplayEnd(Call call, ShardResponse ending) {
        StoreLayout layout = router.context.layout;
        Map<Integer, Integer> shardsByStoreGroup = new TreeMap<>();
        for (int shard = 0; shard < layout.getShardCount(); shard++) {
            if (shard != Context.CATALOG_SHARD) shardsByStoreGroup.putIfAbsent(layout.getGroup(shard), shard);
        }
        Subrequests.<Integer, ShardResponse>runAll(
                ending.getEndedReplayId() == 0 ? List.of() : List.copyOf(shardsByStoreGroup.values()),
                (shard, onResponse) -> router.send(
                        call,
                        ShardRequest.newBuilder().setShard(shard).setEndedReplayId(ending.getEndedReplayId()),
                        onResponse),
                responses -> call.reply(ending.getResponse()));
    }

    public void getQueue(Call call, GetQueueRequest request) {
        if (request.getOmitPartitions()) getQueueWithoutPartitions(call, request.getQueue());
        else getQueueWithPartitions(call, request.getQueue());
    }

    /** Reports only settings that are in effect, so the first read after a change copies it to the partitions. */
    private void getQueueWithoutPartitions(Call call, String name) {
        Consumer<QueueDescriptor> reply = queue -> call.reply(Response.newBuilder()
                .setGetQueue(describeQueue(new QueueState(queue, List.of())).clearCounts()));
        readWithinLimit(
                call, onQueue -> directory.lookUpWithSplits(call, name, onQueue), HeapSizes::estimateLabels, queue -> {
                    if (queue.getVersion() == 1 || queue.getVersion() == queue.getSynchronizedVersion()) {
                        reply.accept(queue);
                        return;
                    }
                    directory.synchronize(call, queue, SyncPurpose.COUNTS, state -> {
                        if (state.isEmpty()) {
                            getQueueWithoutPartitions(call, name);
                            return;
                        }
                        QueueDescriptor copied = state.get().queue();
                        var lookUp = LookUpQueue.newBuilder().setName(name).setSynchronizedVersion(copied.getVersion());
                        directory.callCatalog(
                                call,
                                name,
                                ShardRequest.newBuilder()
                                        .addQueueIds(copied.getQueueId())
                                        .setLookUpQueue(lookUp),
                                current -> reply.accept(copied));
                    });
                });
    }

    private void getQueueWithPartitions(Call call, String name) {
        readWithinLimit(
                call,
                onQueue -> directory.lookUp(call, name, onQueue),
                HeapSizes::estimateLabels,
                queue -> directory.synchronize(call, queue, SyncPurpose.WATERMARKS, state -> {
                    if (state.isPresent()) call.reply(Response.newBuilder().setGetQueue(describeQueue(state.get())));
                    else getQueueWithPartitions(call, name);
                }));
    }

    /** Only the catalog knows the size of the labels. If they do not fit, they are dropped, and read again at the call's turn. */
    private <R> void readWithinLimit(
            Call call, Consumer<Consumer<R>> read, ToLongFunction<R> estimateLabels, Consumer<R> onResult) {
        read.accept(result -> {
            long labelBytes = estimateLabels.applyAsLong(result);
            if (labelBytes <= SMALL_LABEL_BYTES) onResult.accept(result);
            else if (labelLimiter.hasCapacity())
                labelLimiter.runCall(call, labelBytes, reservation -> onResult.accept(result));
            else labelLimiter.runCall(call, labelBytes, reservation -> read.accept(onResult));
        });
    }

    public void deleteQueue(Call call, Request request) {
        String name = request.getDeleteQueue().getQueue();
        Call lookUp = call.createPart(failure -> {
            // The catalog knows whether an earlier copy of this request has deleted the queue.
            if (failure.getProblem().getCode() == ErrorCode.QUEUE_NOT_FOUND) deleteTarget(call, request, 0, false);
            else call.reply(failure);
        });
        directory.lookUpTarget(lookUp, name, request, queue -> {
            if (checkQueueId(call, request, queue)) deleteTarget(call, request, queue.getQueueId(), false);
        });
    }

    /** {@code queueId} is 0 if the queue is gone. With {@code isRefused}, the catalog records that the queue was not empty. */
    private void deleteTarget(Call call, Request request, long queueId, boolean isRefused) {
        Runnable confirm =
                () -> call.reply(Response.newBuilder().setDeleteQueue(DeleteQueueResponse.getDefaultInstance()));
        var deletion =
                ChangeIds.createRequest(call, request).addQueueIds(queueId).setIsDeletionRefused(isRefused);
        directory.callCatalog(call, request.getDeleteQueue().getQueue(), deletion, current -> {
            call.isInDoubt = true;
            if (current.isEmpty() || current.get().getQueueId() != queueId) {
                confirm.run();
                return;
            }
            directory.synchronize(call, current.get(), SyncPurpose.COUNTS, state -> {
                if (state.isEmpty()) confirm.run();
                else deleteTarget(call, request, queueId, true);
            });
        });
    }

    /** Fails {@code call}, and returns false, if {@code request} expects another ID than that of {@code queue}. */
    static boolean checkQueueId(Call call, Request request, QueueDescriptor queue) {
        if (request.getExpectedQueueId() == 0 || request.getExpectedQueueId() == queue.getQueueId()) return true;
        QueueDirectory.failNotFound(call, queue.getName());
        return false;
    }

    public void listQueues(Call call, Request request) {
        this.<ShardResponse>readWithinLimit(
                call,
                onResponse -> router.send(call, createCatalogRequest(call, request), onResponse),
                response -> response.getQueuesList().stream()
                        .mapToLong(HeapSizes::estimateLabels)
                        .sum(),
                response -> {
                    int queueCount = 0;
                    for (int visited = 0;
                            queueCount < response.getQueuesCount() && visited < MAX_LISTED_PARTITIONS;
                            queueCount++) {
                        visited += response.getQueues(queueCount).getGroup().getPartitionCount();
                    }
                    List<QueueDescriptor> queues = response.getQueuesList().subList(0, queueCount);
                    var result = ListQueuesResponse.newBuilder();
                    if (response.getHasMore() || queueCount < response.getQueuesCount()) {
                        result.setNextPageToken(queues.get(queueCount - 1).getName());
                    }
                    Subrequests.<QueueDescriptor, Optional<QueueState>>runAll(
                            queues.stream()
                                    .filter(queue -> queue.getName()
                                            .startsWith(request.getListQueues().getPrefix()))
                                    .toList(),
                            (queue, onState) -> directory.synchronize(call, queue, SyncPurpose.COUNTS, onState),
                            states -> {
                                states.stream()
                                        .flatMap(Optional::stream)
                                        .forEach(state -> result.addQueues(
                                                describeQueue(state).clearPartitions()));
                                call.reply(Response.newBuilder().setListQueues(result));
                            });
                });
    }

    /** For the requests that the catalog answers alone. */
    public void routeToCatalog(Call call, Request request) {
        router.send(call, createCatalogRequest(call, request), response -> call.reply(response.getResponse()));
    }

    static ShardRequest.Builder createCatalogRequest(Call call, Request request) {
        ShardRequest.Builder subrequest = Changes.isChange(request)
                ? ChangeIds.createRequest(call, request)
                : ShardRequest.newBuilder().setRequest(request);
        return subrequest.setShard(Context.CATALOG_SHARD);
    }

    private void changeQueue(Call call, String name, Request request, Consumer<QueueState> onQueue, Runnable onAbsent) {
        router.send(call, createCatalogRequest(call, request), response -> {
            Optional<QueueDescriptor> queue = directory.updateRoute(name, response);
            if (queue.isEmpty()) {
                onAbsent.run();
                return;
            }
            call.isInDoubt = true;
            // The catalog records no outcome of a creation that meets a deletion, so it is repeated even if the queue
            // stays.
            boolean isDecided = !request.hasCreateQueue() || queue.get().getStatus() != QueueDescriptor.Status.DELETING;
            directory.synchronize(
                    call,
                    queue.get(),
                    response.getIsLazyCreation() ? SyncPurpose.LAZY_CREATION : SyncPurpose.COUNTS,
                    state -> state.filter(unused -> isDecided).ifPresentOrElse(onQueue, onAbsent));
        });
    }

    private static Queue.Builder describeQueue(QueueState state) {
        QueueDescriptor queue = state.queue();
        TaskCounts.Builder counts = TaskCounts.newBuilder();
        Queue.Builder result = Queue.newBuilder()
                .setQueue(queue.getName())
                .setQueueId(queue.getQueueId())
                .setOrderingGroup(queue.getGroup().getName())
                .setPartitionCount(queue.getGroup().getPartitionCount())
                // A queue of an earlier release lacks the newer settings.
                .setSettings(QueueDefaults.SETTINGS.toBuilder().mergeFrom(queue.getSettings()))
                .putAllLabels(queue.getLabelsMap());
        for (PartitionStatus partition : state.partitions()) {
            result.addPartitions(partition.getPartition());
            if (partition.getDelayedWaitingCount() > 0)
                result.setDelayedWaitingCount(result.getDelayedWaitingCount() + partition.getDelayedWaitingCount());
            for (FieldDescriptor field : TaskCounts.getDescriptor().getFields()) {
                counts.setField(
                        field,
                        (long) counts.getField(field)
                                + (long) partition.getCounts().getField(field));
            }
        }
        return result.setCounts(counts);
    }
}
