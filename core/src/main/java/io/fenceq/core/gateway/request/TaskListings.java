package io.fenceq.core.gateway.request;

import io.fenceq.core.common.Paging;
import io.fenceq.core.gateway.directory.ChangeIds;
import io.fenceq.core.gateway.directory.QueueDirectory;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.QueueRoute;
import io.fenceq.core.gateway.routing.Router;
import io.fenceq.core.proto.ScanTasks;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.core.proto.TaskPageToken;
import io.fenceq.protocol.v1.ListTasksRequest;
import io.fenceq.protocol.v1.ListTasksResponse;
import io.fenceq.protocol.v1.RepairAction;
import io.fenceq.protocol.v1.RepairTasksRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskState;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Lists a queue's tasks over its partitions, and selects the tasks of a repair by filter. */
public final class TaskListings {
    private final Router router;
    private final QueueDirectory directory;
    private final TaskRequests taskRequests;

    public TaskListings(Router router, QueueDirectory directory, TaskRequests taskRequests) {
        this.router = router;
        this.directory = directory;
        this.taskRequests = taskRequests;
    }

    public void listTasks(Call call, ListTasksRequest listing) {
        ScanTasks query = ScanTasks.newBuilder()
                .setState(listing.getState())
                .setPageSize(Paging.getPageSize(listing.getPageSize()))
                .build();
        Consumer<TaskPageScan.Page> onPage = page -> {
            var result = ListTasksResponse.newBuilder().setNextPageToken(page.nextPageToken());
            page.tasks().forEach(task -> result.addTasks(task.status()));
            call.reply(Response.newBuilder().setListTasks(result));
        };
        BiConsumer<QueueRoute, TaskPageToken> scanPage = (route, position) -> new TaskPageScan(
                        directory, call, route, query, () -> listTasks(call, listing), onPage)
                .scanFrom(position);
        if (listing.getPageToken().isEmpty()) {
            directory.resolve(
                    call,
                    listing.getQueue(),
                    route -> scanPage.accept(
                            route,
                            TaskPageToken.newBuilder()
                                    .setQueueId(route.queueId())
                                    .build()));
        } else {
            TaskPageTokens.resolveToken(directory, call, listing.getQueue(), listing.getPageToken(), scanPage);
        }
    }

    public void repairTasks(Call call, Request request) {
        RepairTasksRequest repair = request.getRepairTasks();
        ScanTasks query = createQuery(repair);
        BiConsumer<QueueRoute, TaskPageToken> repairPage = (route, position) -> {
            var pageRepair = new TaskPageRepair(router.context, taskRequests, call, repair, position);
            new TaskPageScan(directory, call, route, query, () -> repairTasks(call, request), pageRepair::repairTasks)
                    .scanFrom(position);
        };
        if (repair.getPageToken().isEmpty()) fixSelection(call, request, query, repairPage);
        else TaskPageTokens.resolveToken(directory, call, repair.getQueue(), repair.getPageToken(), repairPage);
    }

    private static ScanTasks createQuery(RepairTasksRequest repair) {
        TaskState state = repair.getAllStates() ? TaskPageScan.PURGED_STATES.get(0) : repair.getState();
        var query = ScanTasks.newBuilder()
                .setState(state)
                .setPageSize(Paging.getPageSize(repair.getPageSize()))
                .setSnapshotId(0);
        if (repair.getAllStates()) query.setMoveId(0);
        if (repair.getAction() == RepairAction.RUN_NOW && state == TaskState.SCHEDULED) query.setAfterDueMillis(0);
        // Dead-lettered and scheduled tasks have no position in their ordering key.
        if (repair.hasOrderingKey() && state != TaskState.DEAD_LETTERED && state != TaskState.SCHEDULED)
            query.setOrderingKey(repair.getOrderingKey());
        return query.build();
    }

    /**
     * Stores the queue's ID in the catalog and a snapshot ID in each partition, unless an earlier request with the same
     * request ID has. Passes on the position of the first page.
     */
    private void fixSelection(
            Call call, Request request, ScanTasks query, BiConsumer<QueueRoute, TaskPageToken> onPosition) {
        String name = request.getRepairTasks().getQueue();
        Request identity = createIdentity(call, request.getRepairTasks());
        directory.lookUpTarget(call, name, identity, (queue, partitionCount) -> {
            if (!QueueRequests.checkQueueId(call, request, queue)) return;
            QueueRoute route = directory.toRoute(queue);
            var position = TaskPageToken.newBuilder()
                    .setQueueId(route.queueId())
                    .setSelectionId(ChangeIds.createRequest(call, identity).getChangeId())
                    .setPartitionCount(partitionCount);
            List<Integer> partitions = TaskPageScan.listPartitions(route, query, position.build());
            position.setPartition(partitions.get(0));
            var snapshot = route.addQueueTo(ShardRequest.newBuilder())
                    .setChangeId(position.getSelectionId())
                    .setScanTasks(query.toBuilder().setPageSize(1).setIsSnapshotOnly(true))
                    .build();
            directory.fanOutLimiter.<ShardResponse>runSubrequests(
                    call,
                    partitions.size(),
                    (index, onResponse) -> router.send(
                            call, snapshot.toBuilder().setShard(route.getShard(partitions.get(index))), onResponse),
                    responses -> onPosition.accept(route, position.build()));
        });
    }

    /** Returns what all requests with one selection have in common. */
    private Request createIdentity(Call call, RepairTasksRequest repair) {
        String requestId = repair.getRequestId().isEmpty()
                ? new UUID(router.context.random.nextLong(), router.context.random.nextLong()).toString()
                : repair.getRequestId();
        return Request.newBuilder()
                .setRepairTasks(RepairTasksRequest.newBuilder()
                        .setQueue(repair.getQueue())
                        .setRequestId(call.principal.name() + "\n" + requestId))
                .build();
    }
}
