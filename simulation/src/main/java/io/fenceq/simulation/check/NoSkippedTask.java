package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;

import io.fenceq.core.proto.PartitionRecord;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.protocol.v1.Partition;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** G3: IDs increase in commit order, and no watermark passes an ID that is unfinished or becomes visible later. */
final class NoSkippedTask implements Invariant {
    private static final int ID_OFFSET_BITS = 20;

    private final CommittedState state;

    NoSkippedTask(CommittedState state) {
        this.state = state;
    }

    @Override
    public void checkCommit(AppliedCommit commit) {
        CommittedShard shard = commit.shard();
        for (AppliedCommit.TaskChange change : commit.changes()) {
            if (!change.hasNewId()) continue;
            long taskId = change.after().getTaskId();
            checkInvariant(
                    taskId > commit.previousMaxTaskId(),
                    "%s was committed after taskId=%s",
                    change.task(),
                    commit.previousMaxTaskId());
            checkInvariant(
                    taskId >> ID_OFFSET_BITS <= commit.lease().epoch(),
                    "%s is from a later epoch than its commit",
                    change.task());
        }
        shard.partitionsByQueueId.forEach((queueId, partition) -> {
            PartitionRecord record = partition.record();
            CommittedShard.QueuePartition previous = commit.previousPartitions().get(queueId);
            checkInvariant(
                    previous == null
                            || (previous.record().getReadWatermark() <= record.getReadWatermark()
                                    && previous.record().getAckWatermark() <= record.getAckWatermark()),
                    "a watermark of queueId=%s in shard=%s moved backwards",
                    queueId,
                    shard.id);
            checkWatermarks(shard, queueId, record.getReadWatermark(), record.getAckWatermark());
            boolean hasUnfinishedTask = false;
            for (CommittedTask task : shard.liveTasks) {
                if (task.queue.getQueueId() != queueId) continue;
                hasUnfinishedTask |= task.isUnfinished();
                checkInvariant(task.record.getTaskId() <= record.getReadWatermark(), "%s is above readWatermark", task);
            }
            checkInvariant(
                    hasUnfinishedTask || record.getAckWatermark() == record.getReadWatermark(),
                    "the watermarks of drained queueId=%s in shard=%s differ",
                    queueId,
                    shard.id);
        });
    }

    /** Reported watermarks are committed ones, and at least those committed when the request arrived. */
    @Override
    public Consumer<Response> observeRequest(Request request) {
        QueueDescriptor queue = state.queuesByName.get(request.getGetQueue().getQueue());
        if (queue == null) return ANY_RESPONSE;
        if (request.getGetQueue().getOmitPartitions()) {
            return response -> checkInvariant(
                    response.getGetQueue().getPartitionsCount() == 0,
                    "queue=%s reported watermarks despite omitPartitions",
                    queue.getName());
        }
        List<PartitionRecord> before = IntStream.range(0, queue.getGroup().getPartitionCount())
                .mapToObj(index -> getPartition(queue, index))
                .toList();
        return response -> {
            if (response.hasProblem() || !state.hasQueue(queue)) return;
            for (int index = 0; index < before.size(); index++) {
                Partition reported = response.getGetQueue().getPartitions(index);
                checkWatermarks(
                        state.getShard(queue, index),
                        queue.getQueueId(),
                        reported.getReadWatermark(),
                        reported.getAckWatermark());
                checkInvariant(
                        reported.getReadWatermark() >= before.get(index).getReadWatermark()
                                && reported.getAckWatermark()
                                        >= before.get(index).getAckWatermark(),
                        "queue=%s reported outdated watermarks: %s",
                        queue.getName(),
                        reported);
            }
        };
    }

    private PartitionRecord getPartition(QueueDescriptor queue, int index) {
        CommittedShard.QueuePartition partition =
                state.getShard(queue, index).partitionsByQueueId.get(queue.getQueueId());
        return partition == null ? PartitionRecord.getDefaultInstance() : partition.record();
    }

    private static void checkWatermarks(CommittedShard shard, long queueId, long readWatermark, long ackWatermark) {
        checkInvariant(
                ackWatermark <= readWatermark && (readWatermark == 0 || shard.tasksById.containsKey(readWatermark)),
                "queueId=%s in shard=%s has ackWatermark=%s and readWatermark=%s, which must be a committed ID",
                queueId,
                shard.id,
                ackWatermark,
                readWatermark);
        for (CommittedTask task : shard.liveTasks) {
            checkInvariant(
                    task.queue.getQueueId() != queueId
                            || !task.isUnfinished()
                            || task.record.getTaskId() > ackWatermark,
                    "ackWatermark=%s passed %s",
                    ackWatermark,
                    task);
        }
    }
}
