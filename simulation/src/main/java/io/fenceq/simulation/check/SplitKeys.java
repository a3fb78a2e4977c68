package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;

import com.google.protobuf.ByteString;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.protocol.Partitioning;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.UpdateGroupRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Across splits, an ordering key has a row or live tasks in one partition at a time. It moves only to later partitions of its own, and
 * its task IDs rise. A description of a queue has each split that was confirmed before.
 */
final class SplitKeys implements Invariant {
    private record LatestTask(CommittedTask task, long taskId) {}

    private final CommittedState state;
    private final Map<CommittedTask.KeyId, LatestTask> latestTasksByKey = new HashMap<>();
    private final Map<Long, Integer> confirmedCountsByGroupId = new HashMap<>();

    SplitKeys(CommittedState state) {
        this.state = state;
    }

    @Override
    public void checkCommit(AppliedCommit commit) {
        checkKeyRows(commit.shard());
        for (AppliedCommit.TaskChange change : commit.changes()) {
            if (change.isNew()) checkPartition(change.task());
            if (change.task().key != null && (change.isNew() || change.hasNewId()))
                checkMove(change.task(), change.task().key);
        }
    }

    private void checkKeyRows(CommittedShard shard) {
        Map<ByteString, Long> reservationCountsByRow = shard.liveTasks.stream()
                .filter(task -> task.record.getHasKeyReservation())
                .collect(Collectors.groupingBy(task -> task.record.getKeyRow(), Collectors.counting()));
        checkInvariant(
                shard.keysByRow.keySet().containsAll(reservationCountsByRow.keySet()),
                "a reserved key has no row in shard=%s",
                shard.id);
        shard.keysByRow.forEach((row, key) -> {
            checkInvariant(
                    key.getReservationCount() == reservationCountsByRow.getOrDefault(row, 0L),
                    "shard=%s has a wrong reservationCount in %s",
                    shard.id,
                    key);
            for (CommittedShard other : state.shards)
                checkInvariant(
                        other.equals(shard) || !other.keysByRow.containsKey(row),
                        "shards %s and %s have a row of the same ordering key",
                        shard.id,
                        other.id);
        });
    }

    private void checkPartition(CommittedTask task) {
        GroupRecord group = state.getGroup(task.queue);
        String key = task.key == null ? task.taskKey : task.key.orderingKey();
        checkInvariant(
                Stream.concat(group.getEarlierPartitionCountsList().stream(), Stream.of(group.getPartitionCount()))
                        .anyMatch(count -> Partitioning.getPartition(key, count) == state.getPartitionIndex(task)),
                "%s is in no partition of its key",
                task);
    }

    private void checkMove(CommittedTask task, CommittedTask.KeyId key) {
        LatestTask latest = latestTasksByKey.getOrDefault(key, new LatestTask(task, 0));
        latestTasksByKey.put(key, new LatestTask(task, Math.max(latest.taskId(), task.record.getTaskId())));
        CommittedTask previous = latest.task();
        if (!previous.shard.equals(task.shard)) {
            checkInvariant(
                    state.getPartitionIndex(previous) < state.getPartitionIndex(task),
                    "%s has returned from the partition of %s",
                    task,
                    previous);
            for (CommittedTask other : previous.shard.liveTasks)
                checkInvariant(!key.equals(other.key), "%s has left %s behind", task, other);
        }
        // The tasks of one commit are in no order, and NoSkippedTask checks the IDs within a shard.
        long taskId = task.record.getTaskId();
        checkInvariant(
                taskId == 0 || taskId > latest.taskId() || task.shard.tasksById.containsKey(latest.taskId()),
                "%s follows taskId=%s of its key",
                task,
                latest.taskId());
    }

    @Override
    public Consumer<Response> observeRequest(Request request) {
        if (request.hasUpdateGroup()) return observeSplit(request.getUpdateGroup());
        QueueDescriptor queue = state.queuesByName.get(request.getGetQueue().getQueue());
        if (queue == null || queue.getStatus() != QueueDescriptor.Status.ACTIVE) return ANY_RESPONSE;
        int confirmedCount =
                confirmedCountsByGroupId.getOrDefault(queue.getGroup().getGroupId(), 1);
        return response -> checkInvariant(
                response.getGetQueue().getQueueId() != queue.getQueueId()
                        || response.getGetQueue().getPartitionCount() >= confirmedCount,
                "queue=%s has partitionCount=%s after a split to %s",
                queue.getName(),
                response.getGetQueue().getPartitionCount(),
                confirmedCount);
    }

    private Consumer<Response> observeSplit(UpdateGroupRequest update) {
        QueueDescriptor queue = state.getQueues().stream()
                .filter(member -> member.getGroup().getName().equals(update.getGroup()))
                .findFirst()
                .orElse(null);
        return response -> {
            if (queue == null || response.hasProblem() || !state.hasQueue(queue)) return;
            int count = response.getUpdateGroup().getPartitionCount();
            checkInvariant(
                    count >= update.getPartitionCount()
                            && count <= state.getGroup(queue).getPartitionCount(),
                    "%s was answered with partitionCount=%s",
                    update,
                    count);
            confirmedCountsByGroupId.merge(queue.getGroup().getGroupId(), count, Math::max);
        };
    }
}
