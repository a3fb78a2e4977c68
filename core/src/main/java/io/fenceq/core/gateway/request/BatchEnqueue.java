package io.fenceq.core.gateway.request;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.fenceq.core.gateway.directory.QueueDirectory;
import io.fenceq.core.gateway.routing.Call;
import io.fenceq.core.gateway.routing.QueueRoute;
import io.fenceq.core.gateway.routing.Subrequests;
import io.fenceq.core.proto.ShardRequest;
import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.EnqueueResult;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTasksRequest;
import io.fenceq.protocol.v1.EnqueueTasksResponse;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One batch of enqueues. The tasks of one ordering key and group form one atomic request to their owner. Keys that share a
 * deduplication ID also share a request, so that the owner decides their tasks in list order.
 */
final class BatchEnqueue {
    private static final class Task {
        final int index;
        final EnqueueTaskRequest request;
        long expectedQueueId;

        @Nullable
        QueueRoute route;

        /** Null unless the task has a predecessor in another queue. */
        @Nullable
        QueueRoute predecessorRoute;

        /** Why the task is invalid. */
        @Nullable
        Problem problem;

        Task(int index, EnqueueTaskRequest request, long expectedQueueId) {
            this.index = index;
            this.request = request;
            this.expectedQueueId = expectedQueueId;
        }

        QueueRoute getRoute() {
            return requireNonNull(route);
        }

        boolean hasPredecessorInOtherGroup() {
            return predecessorRoute != null
                    && predecessorRoute.groupId() != getRoute().groupId();
        }

        /** Returns the text of the ordering key, or a value that no other task has. */
        Object getKey() {
            return request.hasOrderingKey() ? request.getOrderingKey() : index;
        }

        int getShard(QueueRoute groupRoute) {
            return groupRoute.getShard(request.hasOrderingKey() ? request.getOrderingKey() : request.getTaskKey());
        }
    }

    private final QueueDirectory directory;
    private final RequestValidator validator;
    private final Call batchCall;
    private final int timeoutMillis;
    private final List<Task> batchTasks;
    private final EnqueueResult[] results;
    /** The callbacks that await each look-up in the catalog, with the calls that its failure fails. */
    private final Map<String, List<Waiter>> waitersByQueue = new HashMap<>();

    private int resultCount;

    private record Waiter(Call call, Consumer<QueueRoute> onRoute) {}

    BatchEnqueue(QueueDirectory directory, RequestValidator validator, Call batchCall, Request request) {
        this.directory = directory;
        this.validator = validator;
        this.batchCall = batchCall;
        timeoutMillis = request.getTimeoutMillis();
        EnqueueTasksRequest batch = request.getEnqueueTasks();
        results = new EnqueueResult[batch.getTasksCount()];
        batchTasks = new ArrayList<>(results.length);
        for (int index = 0; index < results.length; index++)
            batchTasks.add(new Task(index, batch.getTasks(index), request.getExpectedQueueId()));
    }

    void start() {
        replyIfComplete();
        Set<Object> linkedKeys = findKeysWithSharedDeduplicationId();
        for (List<Task> tasks :
                groupTasks(batchTasks, task -> linkedKeys.contains(task.getKey()) ? this : task.getKey())) {
            enqueueTasks(tasks, false);
        }
    }

    private Set<Object> findKeysWithSharedDeduplicationId() {
        Map<String, Object> firstKeysById = new HashMap<>();
        Set<Object> keys = new HashSet<>();
        for (Task task : batchTasks) {
            if (!task.request.hasDeduplication()) continue;
            Object firstKey =
                    firstKeysById.putIfAbsent(task.request.getDeduplication().getId(), task.getKey());
            if (firstKey != null && !firstKey.equals(task.getKey())) Collections.addAll(keys, firstKey, task.getKey());
        }
        return keys;
    }

    /** Enqueues {@code tasks} in one request per ordering group and shard. */
    private void enqueueTasks(List<Task> tasks, boolean isInDoubt) {
        Subrequests.<List<Task>, Boolean>runAll(
                groupTasks(tasks, Task::getKey),
                (keyTasks, onEnded) -> resolveKeyTasks(keyTasks, isInDoubt, () -> onEnded.accept(true)),
                ignored -> {
                    List<Task> validTasks = new ArrayList<>(tasks);
                    validTasks.removeIf(task -> results[task.index] != null);
                    for (List<Task> group :
                            groupTasks(validTasks, task -> task.getRoute().groupId()))
                        distributeGroupTasks(group, isInDoubt);
                });
    }

    /**
     * The queues of a group can have routes from before and after a split, so the latest places all tasks. The keys of a split
     * group have requests of their own, because each can still be in another ancestor.
     */
    private void distributeGroupTasks(List<Task> tasks, boolean isInDoubt) {
        QueueRoute latest = tasks.get(0).getRoute();
        for (Task task : tasks) {
            if (task.getRoute().countSplits() > latest.countSplits()) latest = task.getRoute();
        }
        QueueRoute route = latest;
        for (List<Task> part :
                groupTasks(tasks, task -> route.countSplits() > 0 ? task.getKey() : task.getShard(route)))
            sendGroupTasks(part, route, isInDoubt);
    }

    /**
     * Gives each task of one ordering key text a route or a result. An invalid task fails the tasks of its group. If its
     * queue does not exist, its group is unknown, so it fails all.
     */
    private void resolveKeyTasks(List<Task> tasks, boolean isInDoubt, Runnable onEnded) {
        Call resolution = createPart(tasks, isInDoubt);
        resolution.addAnswerListener(onEnded);
        boolean hasOneQueue = groupTasks(tasks, task -> task.request.getQueue()).size() == 1;
        for (Task task : tasks) {
            task.problem = validator.findProblem(task.request);
            if (task.problem != null && (hasOneQueue || !RequestValidator.isQueueName(task.request.getQueue()))) {
                resolution.fail(task.problem);
                return;
            }
        }
        Runnable onResolved = () -> {
            for (List<Task> group : groupTasks(tasks, task -> task.getRoute().groupId())) {
                Problem problem = findProblem(group);
                if (problem != null) createPart(group, isInDoubt).fail(problem);
            }
            onEnded.run();
        };
        setRoutes(
                tasks,
                (task, onRoute) ->
                        directory.resolve(resolution, task.request.getQueue(), task.expectedQueueId, onRoute),
                (name, onRoute) -> directory.resolve(resolution, name, onRoute),
                () -> {
                    // An owner verifies the routes of one request together. Nothing would verify a decision to separate
                    // tasks.
                    if (findProblem(tasks) == null
                            && groupTasks(tasks, task -> task.getRoute().groupId())
                                            .size()
                                    == 1) onResolved.run();
                    else
                        setRoutes(
                                tasks,
                                (task, onRoute) -> pinCurrentQueue(resolution, task, onRoute),
                                (name, onRoute) -> lookUpQueue(resolution, name, onRoute),
                                onResolved);
                });
    }

    private static void setRoutes(
            List<Task> tasks,
            BiConsumer<Task, Consumer<QueueRoute>> resolver,
            BiConsumer<String, Consumer<QueueRoute>> predecessorResolver,
            Runnable onRoutes) {
        Subrequests.runAll(tasks, resolver, routes -> {
            for (int i = 0; i < tasks.size(); i++) tasks.get(i).route = routes.get(i);
            setPredecessorRoutes(tasks, predecessorResolver, onRoutes);
        });
    }

    private static void setPredecessorRoutes(
            List<Task> tasks, BiConsumer<String, Consumer<QueueRoute>> resolver, Runnable onRoutes) {
        List<Task> successors = new ArrayList<>(0);
        for (Task task : tasks) {
            if (task.problem == null && Enqueues.hasPredecessorInOtherQueue(task.request)) successors.add(task);
        }
        Subrequests.runAll(
                Lists.transform(successors, task -> task.request.getAfter().getQueue()), resolver, routes -> {
                    for (int i = 0; i < successors.size(); i++) successors.get(i).predecessorRoute = routes.get(i);
                    onRoutes.run();
                });
    }

    /** Asks the catalog. A retry must find the same queue, because a later one may be in the group of another request. */
    private void pinCurrentQueue(Call call, Task task, Consumer<QueueRoute> onRoute) {
        String name = task.request.getQueue();
        lookUpQueue(call, name, route -> {
            if (task.expectedQueueId == 0) task.expectedQueueId = route.queueId();
            if (task.expectedQueueId == route.queueId()) onRoute.accept(route);
            else QueueDirectory.failNotFound(call, name);
        });
    }

    private void lookUpQueue(Call call, String name, Consumer<QueueRoute> onRoute) {
        List<Waiter> waiters = waitersByQueue.computeIfAbsent(name, key -> new ArrayList<>());
        waiters.add(new Waiter(call, onRoute));
        if (waiters.size() > 1) return;
        Call lookUp = batchCall.createPart(failure -> {
            waitersByQueue.remove(name);
            for (Waiter waiter : waiters) waiter.call.reply(failure);
        });
        directory.lookUp(lookUp, name, queue -> {
            waitersByQueue.remove(name);
            QueueRoute route = directory.toRoute(queue);
            for (Waiter waiter : waiters) waiter.onRoute.accept(route);
        });
    }

    private static @Nullable Problem findProblem(List<Task> tasks) {
        for (Task task : tasks) {
            if (task.problem != null) return task.problem;
            if (task.hasPredecessorInOtherGroup()) {
                return Problems.create(
                        ErrorCode.INVALID_ARGUMENT,
                        "after.queue=" + task.request.getAfter().getQueue() + " is not in the ordering group of queue="
                                + task.request.getQueue());
            }
        }
        return null;
    }

    private void sendGroupTasks(List<Task> tasks, QueueRoute groupRoute, boolean isInDoubt) {
        var request = ShardRequest.newBuilder().setShard(tasks.get(0).getShard(groupRoute));
        var batch = EnqueueTasksRequest.newBuilder();
        for (Task task : tasks) {
            task.getRoute().addQueueTo(request).addCallIds(batchCall.id + task.index);
            batch.addTasks(addAgeIfAlone(task.request));
        }
        List<String> queues = new ArrayList<>(Lists.transform(tasks, task -> task.request.getQueue()));
        if (Iterables.any(tasks, task -> task.predecessorRoute != null)) {
            for (Task task : tasks) {
                QueueRoute route = requireNonNullElse(task.predecessorRoute, task.getRoute());
                route.addPredecessorQueueTo(request);
                queues.add(route.name());
            }
        }
        Request.Builder enqueue = Request.newBuilder().setEnqueueTasks(batch);
        if (timeoutMillis != 0) enqueue.setTimeoutMillis(timeoutMillis);
        Call part = createPart(tasks, isInDoubt);
        directory.callPartition(
                part,
                queues,
                request.setSplitCount(groupRoute.countSplits()).setRequest(enqueue),
                () -> enqueueTasks(tasks, part.isInDoubt),
                response -> part.reply(response.getResponse()));
    }

    /** An owner gets only a part of a batch, so it cannot tell whether the request's age is that of the task. */
    private EnqueueTaskRequest addAgeIfAlone(EnqueueTaskRequest task) {
        if (batchTasks.size() > 1 || batchCall.callOrder == null || task.hasAgeMillis()) return task;
        return task.toBuilder()
                .setAgeMillis(Enqueues.getOldestAgeMillis(batchCall.callOrder))
                .build();
    }

    /** Returns a call whose answer becomes the results of {@code tasks}. */
    private Call createPart(List<Task> tasks, boolean isInDoubt) {
        Call part = batchCall.createPart(response -> {
            for (int i = 0; i < tasks.size(); i++) {
                results[tasks.get(i).index] = response.hasProblem()
                        ? EnqueueResult.newBuilder()
                                .setProblem(response.getProblem())
                                .build()
                        : response.getEnqueueTasks().getResults(i);
            }
            resultCount += tasks.size();
            replyIfComplete();
        });
        part.isInDoubt = isInDoubt;
        return part;
    }

    private void replyIfComplete() {
        if (resultCount < results.length) return;
        batchCall.reply(Response.newBuilder()
                .setEnqueueTasks(EnqueueTasksResponse.newBuilder().addAllResults(Arrays.asList(results))));
    }

    /** Returns the groups in the order of their first tasks. */
    private static List<List<Task>> groupTasks(List<Task> tasks, Function<Task, Object> toGroup) {
        if (tasks.size() == 1) return List.of(tasks);
        Map<Object, List<Task>> groups = Maps.newLinkedHashMapWithExpectedSize(tasks.size());
        for (Task task : tasks)
            groups.computeIfAbsent(toGroup.apply(task), key -> new ArrayList<>(1))
                    .add(task);
        return List.copyOf(groups.values());
    }
}
