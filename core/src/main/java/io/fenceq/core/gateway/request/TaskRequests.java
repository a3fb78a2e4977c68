package io.fenceq.core.gateway.request;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.fenceq.core.common.Receipt;
import io.fenceq.core.common.StepKey;
import io.fenceq.core.gateway.directory.ChangeIds;
import io.fenceq.core.gateway.directory.QueueDirectory;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.QueueRoute;
import io.fenceq.core.gateway.routing.Router;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.core.proto.ShardResponse;
import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.TaskStates;
import io.fenceq.protocol.v1.EnqueueResult;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTasksRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.GetTaskRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.UpdateOrderingKeyRequest;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Routes the requests that concern one task or one ordering key, and splits batches into such requests. */
public final class TaskRequests {

    private final Router router;
    private final QueueDirectory directory;
    private final RequestValidator validator;

    public TaskRequests(Router router, QueueDirectory directory, RequestValidator validator) {
        this.router = router;
        this.directory = directory;
        this.validator = validator;
    }

    /** The owner knows the end of a wait only roughly, so the query is repeated if that owner ends it early. */
    public void getTask(Call call, Request request) {
        GetTaskRequest query = request.getGetTask();
        Call attempt = query.getWaitMillis() == 0
                ? call
                : call.createPart(response -> {
                    boolean isEarly = response.hasGetTask()
                            && !TaskStates.FINISHED.contains(
                                    response.getGetTask().getState())
                            && router.context.getNanos() < call.deadlineNanos - Call.TIMEOUT_NANOS;
                    if (isEarly && !call.isAnswered()) getTask(call, request);
                    else call.reply(response);
                });
        routeByKey(attempt, request, query.getQueue(), query.getOrderingKey(), query.getTaskKey());
    }

    /** Sends {@code request} to the partition of {@code orderingKey}, or of {@code taskKey} if the former is empty. */
    public void routeByKey(Call call, Request request, String queue, String orderingKey, String taskKey) {
        StepKey stepKey = StepKey.parse(queue, taskKey);
        if (stepKey == null) routeToRow(call, request, queue, orderingKey, taskKey, /* isEnqueuedTaskKey= */ false);
        else routeToStep(call, request, orderingKey, stepKey);
    }

    private void routeToRow(
            Call call, Request request, String queue, String orderingKey, String taskKey, boolean isEnqueuedTaskKey) {
        Runnable retry = () -> routeToRow(call, request, queue, orderingKey, taskKey, isEnqueuedTaskKey);
        directory.resolve(call, queue, request.getExpectedQueueId(), route -> {
            ShardRequest.Builder subrequest = createRowRequest(call, request, route, orderingKey, taskKey)
                    .setIsEnqueuedTaskKey(isEnqueuedTaskKey);
            if (route.countSplits() > 0
                    && !taskKey.isEmpty()
                    && !request.hasEnqueueTask()
                    && findNamedPartition(call, request) == null) {
                findTask(
                        call,
                        route,
                        route.listLineage(orderingKey.isEmpty() ? taskKey : orderingKey),
                        subrequest.build(),
                        /* conflict= */ null,
                        retry);
                return;
            }
            directory.callPartition(call, List.of(queue), subrequest, retry, response -> {
                long partition = Integer.toUnsignedLong(request.getGetTask().getPartition());
                if (partition < route.partitionCount()) call.reply(response.getResponse());
                else call.fail(ErrorCode.TASK_NOT_FOUND, "queue=" + queue + " has no partition=" + partition);
            });
        });
    }

    /**
     * A task stays in the partition that has created it, so the request goes to each of {@code lineage}, newest first, until one has it.
     * {@code conflict} is the answer of a later partition that has the task key with another content digest.
     */
    private void findTask(
            Call call,
            QueueRoute route,
            List<Integer> lineage,
            ShardRequest request,
            @Nullable Response conflict,
            Runnable retry) {
        List<Integer> ancestors = lineage.subList(0, lineage.size() - 1);
        Call part = call.createPart(response -> {
            ErrorCode code = response.getProblem().getCode();
            Response knownConflict = code == ErrorCode.TASK_KEY_CONFLICT ? response : conflict;
            if (code != ErrorCode.TASK_NOT_FOUND && code != ErrorCode.TASK_KEY_CONFLICT) call.reply(response);
            else if (ancestors.isEmpty()) call.reply(requireNonNullElse(knownConflict, response));
            else findTask(call, route, ancestors, request, knownConflict, retry);
        });
        part.isInDoubt = call.isInDoubt;
        directory.callPartition(
                part,
                List.of(route.name()),
                request.toBuilder().setShard(route.getShard(lineage.get(ancestors.size()))),
                () -> {
                    call.isInDoubt = part.isInDoubt;
                    retry.run();
                },
                response -> part.reply(response.getResponse()));
    }

    private static ShardRequest.Builder createRowRequest(
            Call call, Request request, QueueRoute route, String orderingKey, String taskKey) {
        return route.addQueueTo(ShardRequest.newBuilder())
                .setShard(selectShard(
                        route, findNamedPartition(call, request), orderingKey.isEmpty() ? taskKey : orderingKey))
                .addCallIds(call.id)
                .setRequest(request);
    }

    /** A partition that {@code route} lacks is sent to an owner too, which notices if the route is outdated. */
    private static int selectShard(QueueRoute route, @Nullable Integer partition, String key) {
        return partition == null
                ? route.getShard(key)
                : route.getShard(Integer.remainderUnsigned(partition, route.partitionCount()));
    }

    /** Returns the partition that a read names, or in which a repair by filter has found its task. Otherwise the keys decide. */
    private static @Nullable Integer findNamedPartition(Call call, Request request) {
        if (call.selection != null) return call.selection.getPartition();
        return request.getGetTask().hasPartition() ? request.getGetTask().getPartition() : null;
    }

    /** The row of a later step is that of its task's enqueue. Whether that task's queue exists is not the caller's to know. */
    private void routeToStep(Call call, Request request, String orderingKey, StepKey stepKey) {
        Runnable failNotFound = () -> call.fail(
                ErrorCode.TASK_NOT_FOUND,
                "taskKey=" + stepKey.format() + " with orderingKey=" + orderingKey + " is not in queue="
                        + stepKey.queue());
        Runnable routeToEnqueuedTask = () -> routeToRow(
                createLookUp(call, failNotFound),
                request,
                stepKey.queue(),
                orderingKey,
                stepKey.format(),
                /* isEnqueuedTaskKey= */ true);
        routeToRow(
                createLookUp(call, routeToEnqueuedTask),
                request,
                stepKey.originQueue(),
                orderingKey,
                stepKey.originTaskKey(),
                /* isEnqueuedTaskKey= */ false);
    }

    private static Call createLookUp(Call call, Runnable onNotFound) {
        return call.createPart(response -> {
            switch (response.getProblem().getCode()) {
                case QUEUE_NOT_FOUND, TASK_NOT_FOUND -> onNotFound.run();
                default -> call.reply(response);
            }
        });
    }

    public void updateOrderingKey(Call call, Request request) {
        UpdateOrderingKeyRequest update = request.getUpdateOrderingKey();
        directory.lookUpTarget(
                call,
                update.getQueue(),
                request,
                queue -> directory.callPartition(
                        call,
                        List.of(update.getQueue()),
                        directory
                                .toRoute(queue)
                                .addQueueTo(ChangeIds.createRequest(call, request))
                                .setShard(directory.toRoute(queue).getShard(update.getOrderingKey())),
                        () -> updateOrderingKey(call, request),
                        response -> call.reply(response.getResponse())));
    }

    public void routeByReceipt(Call call, Request request) {
        if (request.getCompleteTask().hasNextStep()) continueTask(call, request, false);
        else sendReceipt(call, request);
    }

    /** Sends an extension that is rejected if its lease has expired. */
    public void repeatLease(Call call, Request extension) {
        router.send(
                call,
                createReceiptRequest(call, extension).setRequiresCurrentLease(true),
                response -> call.reply(response.getResponse()));
    }

    private void sendReceipt(Call call, Request request) {
        router.send(call, createReceiptRequest(call, request), response -> call.reply(response.getResponse()));
    }

    private void continueTask(Call call, Request request, boolean isRouteFresh) {
        String queue = request.getCompleteTask().getNextStep().getQueue();
        Call resolution = call.createPart(failure -> {
            // Only the owner knows whether this repeats a step of a queue that has been deleted since.
            if (failure.getProblem().getCode() == ErrorCode.QUEUE_NOT_FOUND) sendReceipt(call, request);
            else call.reply(failure);
        });
        directory.resolve(
                resolution,
                queue,
                route -> directory.callPartition(
                        call,
                        List.of(queue),
                        route.addQueueTo(createReceiptRequest(call, request))
                                .setNextStepGroupId(isRouteFresh ? route.groupId() : 0),
                        () -> continueTask(call, request, true),
                        response -> call.reply(response.getResponse())));
    }

    private static ShardRequest.Builder createReceiptRequest(Call call, Request request) {
        int shard = requireNonNull(Receipt.parse(Receipt.getText(request))).shard();
        return ShardRequest.newBuilder().setShard(shard).addCallIds(call.id).setRequest(request);
    }

    /** Returns the subrequest of an {@link EncodedRequest} that has been sent. {@code route} is null for a completion. */
    public Router.Subrequest createSentSubrequest(
            Call call, Request request, @Nullable QueueRoute route, long requestId) {
        Consumer<ShardResponse> reply = response -> call.reply(response.getResponse());
        if (route == null) return router.createSubrequest(call, createReceiptRequest(call, request), requestId, reply);
        EnqueueTaskRequest task = request.getEnqueueTask();
        Runnable retry = () -> routeByKey(call, request, task.getQueue(), task.getOrderingKey(), task.getTaskKey());
        ShardRequest.Builder subrequest =
                createRowRequest(call, request, route, task.getOrderingKey(), task.getTaskKey());
        return router.createSubrequest(
                call,
                subrequest,
                requestId,
                directory.createPartitionHandler(call, List.of(task.getQueue()), subrequest, retry, reply));
    }

    public void enqueueTask(Call call, Request request) {
        EnqueueTaskRequest task = request.getEnqueueTask();
        if (!Enqueues.hasPredecessorInOtherQueue(task)) {
            routeByKey(call, request, task.getQueue(), task.getOrderingKey(), task.getTaskKey());
            return;
        }
        // A batch already resolves several queues, and verifies that they share a group.
        Call batchCall = call.createPart(response -> {
            EnqueueResult result = response.getEnqueueTasks().getResults(0);
            if (result.hasProblem()) call.fail(result.getProblem());
            else call.reply(Response.newBuilder().setEnqueueTask(result.getTask()));
        });
        enqueueTasks(
                batchCall,
                request.toBuilder()
                        .setEnqueueTasks(EnqueueTasksRequest.newBuilder().addTasks(task))
                        .build());
    }

    public void enqueueTasks(Call call, Request request) {
        new BatchEnqueue(directory, validator, call, request).start();
    }
}
