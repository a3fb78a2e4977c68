package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.fenceq.core.common.GroupSplits;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.simulation.runtime.Scheduler;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A deduplication ID yields one task per window and partition, and discards no task after the window. In a split group, it
 * covers exactly one ordering key. A purge ends the window of a task that it has selected, once that task is cancelled or its key has expired.
 */
final class DeduplicationWindows implements Invariant {
    /** Covers the rounding of two clocks to milliseconds. */
    private static final long TOLERANCE_MILLIS = 2;

    /** {@code location} is a shard, the tasks without an ordering key in a shard, or an ordering key, which a split moves to another shard. */
    private record Scope(Object location, long queueId, String id) {}

    private record Partition(int shard, long queueId) {}

    /** The times at which a window has certainly ended. */
    private record WindowEnd(long shardTimeMillis, long timeMillis) {}

    private final CommittedState state;
    private final Scheduler scheduler;
    private final BooleanSupplier areClocksAccurate;
    private final Map<String, Long> firstRequestMillisByTaskKey = new HashMap<>();
    private final PurgeSelections purgeSelections = new PurgeSelections();
    private final Map<Scope, CommittedTask> latestTasksByScope = new HashMap<>();
    private final Map<Partition, Long> splitMillisByPartition = new HashMap<>();
    private final Map<CommittedTask, Long> purgeMillisByTask = new HashMap<>();
    private final Map<CommittedTask, WindowEnd> windowEndsByTask = new HashMap<>();

    DeduplicationWindows(CommittedState state, Scheduler scheduler, BooleanSupplier areClocksAccurate) {
        this.state = state;
        this.scheduler = scheduler;
        this.areClocksAccurate = areClocksAccurate;
    }

    @Override
    public void checkCommit(AppliedCommit commit) {
        purgeSelections.observeCommit(commit);
        for (long queueId : commit.shard().partitionsByQueueId.keySet()) {
            if (isSplit(commit.shard(), queueId))
                splitMillisByPartition.putIfAbsent(new Partition(commit.shard().id, queueId), getTimeMillis());
        }
        for (AppliedCommit.TaskChange change : commit.changes()) {
            if (change.after().getIsPurged()) purgeMillisByTask.putIfAbsent(change.task(), getTimeMillis());
        }
        commit.changes().stream()
                .filter(change -> change.isNew() && change.task().request.hasDeduplication())
                .map(AppliedCommit.TaskChange::task)
                .sorted(Comparator.comparingLong(CommittedTask::getFirstTaskId))
                .forEach(this::checkNewTask);
    }

    private void checkNewTask(CommittedTask task) {
        long windowMillis = task.request.getDeduplication().getWindowMillis();
        windowEndsByTask.put(task, new WindowEnd(task.shard.timeMillis + windowMillis, getTimeMillis() + windowMillis));
        if (!isSplit(task.shard, task.queue.getQueueId())) checkScope(task, task.shard.id);
        checkScope(task, task.key == null ? List.of(task.shard.id) : task.key);
    }

    private static boolean isSplit(CommittedShard shard, long queueId) {
        CommittedShard.QueuePartition partition = shard.partitionsByQueueId.get(queueId);
        return partition != null && GroupSplits.countSplits(partition.queue().getGroup()) > 0;
    }

    private void checkScope(CommittedTask task, Object location) {
        CommittedTask previous = latestTasksByScope.put(
                new Scope(
                        location,
                        task.queue.getQueueId(),
                        task.request.getDeduplication().getId()),
                task);
        if (previous == null || !areClocksAccurate.getAsBoolean()) return;
        if (purgeSelections.includesTask(previous)
                && (previous.record.getState() == TaskState.CANCELLED || previous.isExpired())) return;
        long earliestEndMillis = requireNonNull(firstRequestMillisByTaskKey.get(previous.taskKey))
                + previous.request.getDeduplication().getWindowMillis();
        checkInvariant(
                getTimeMillis() + TOLERANCE_MILLIS >= earliestEndMillis,
                "%s was created within the deduplication window of %s",
                task,
                previous);
    }

    @Override
    public Consumer<Response> observeRequest(Request request) {
        if (request.getRepairTasks().getAllStates()) return purgeSelections.observePurge(request.getRepairTasks());
        List<EnqueueTaskRequest> enqueues = CommittedState.getEnqueues(request);
        if (enqueues.isEmpty()) return ANY_RESPONSE;
        long requestMillis = getTimeMillis();
        long[] shardTimesMillis =
                state.shards.stream().mapToLong(shard -> shard.timeMillis).toArray();
        for (EnqueueTaskRequest enqueue : enqueues)
            firstRequestMillisByTaskKey.putIfAbsent(enqueue.getTaskKey(), requestMillis);
        return response -> {
            for (int index = 0; index < enqueues.size(); index++) {
                EnqueueTaskResponse result =
                        DurableEnqueue.getResult(response, index).getTask();
                if (!result.hasOriginal()) continue;
                checkDuplicate(enqueues.get(index), result, requestMillis, shardTimesMillis);
                for (CommittedTask own : state.getTasks(enqueues.get(index).getTaskKey())) {
                    checkInvariant(
                            own.isExpired() || !state.hasQueue(own.queue),
                            "a repeat of %s got taskId=%s",
                            own,
                            result.getTaskId());
                }
            }
        };
    }

    private void checkDuplicate(
            EnqueueTaskRequest enqueue, EnqueueTaskResponse result, long requestMillis, long[] shardTimesMillis) {
        CommittedTask original =
                state.findTask(result.getOriginal().getTaskKey(), result.getPartition(), result.getTaskId());
        checkInvariant(
                original != null
                        && enqueue.hasDeduplication()
                        && original.request.getQueue().equals(enqueue.getQueue())
                        && original.request
                                .getDeduplication()
                                .getId()
                                .equals(enqueue.getDeduplication().getId()),
                "taskKey=%s was discarded for %s, which is not a committed task with its deduplication ID",
                enqueue.getTaskKey(),
                original);
        long firstRequestMillis = requireNonNull(firstRequestMillisByTaskKey.get(enqueue.getTaskKey()));
        checkInvariant(
                firstRequestMillis
                                <= splitMillisByPartition.getOrDefault(
                                        new Partition(requireNonNull(original).shard.id, original.queue.getQueueId()),
                                        Long.MAX_VALUE)
                        || original.request.getOrderingKey().equals(enqueue.getOrderingKey()),
                "taskKey=%s was discarded for %s, which has another ordering key in a split group",
                enqueue.getTaskKey(),
                original);
        checkInvariant(
                firstRequestMillis <= purgeMillisByTask.getOrDefault(original, Long.MAX_VALUE),
                "taskKey=%s was discarded for %s, which a purge had cancelled",
                enqueue.getTaskKey(),
                original);
        WindowEnd end = requireNonNull(windowEndsByTask.get(original));
        checkInvariant(
                shardTimesMillis[original.shard.id] <= end.shardTimeMillis()
                        && (!areClocksAccurate.getAsBoolean() || requestMillis <= end.timeMillis() + TOLERANCE_MILLIS),
                "taskKey=%s was discarded after the deduplication window of %s",
                enqueue.getTaskKey(),
                original);
    }

    private long getTimeMillis() {
        return scheduler.getTimeNanos() / Scheduler.MILLI;
    }
}
