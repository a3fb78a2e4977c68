package io.fenceq.simulation.check;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.protobuf.ByteString;
import io.fenceq.core.proto.PartitionRecord;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.TaskRecord;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.simulation.runtime.Scheduler;
import io.fenceq.store.LeaseRecord;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A partition's first commit has two simultaneous leases, and a limit of one per second. */
class RateLimitsTest {
    private static final LeaseRecord LEASE = LeaseRecord.INITIAL;

    private final CommittedState state = new CommittedState(shardId -> LEASE, 1);
    private final CommittedShard shard = new CommittedShard(0);
    private final RateLimits checker = new RateLimits(state, new Scheduler(1, null), () -> true);

    @Test
    void allowsLeasesThatMayPrecedeTheLimit() {
        commitRate(1, 0);
        assertDoesNotThrow(this::commitLeases);
    }

    @Test
    void detectsLeasesOfAQueueThatAlwaysHadTheLimit() {
        commitRate(1, 1);
        assertThrows(Violation.class, this::commitLeases);
    }

    private void commitRate(long version, double rate) {
        var queue = QueueDescriptor.newBuilder().setQueueId(1).setVersion(version);
        queue.getSettingsBuilder().setMaxDispatchPerSecond(rate);
        state.queuesByName.put("payouts", queue.build());
        checkCommit(List.of());
    }

    private void commitLeases() {
        commitRate(2, 1);
        QueueDescriptor queue = state.queuesByName.values().iterator().next();
        shard.partitionsByQueueId.put(
                1L, new CommittedShard.QueuePartition(queue, PartitionRecord.getDefaultInstance()));
        var task = new CommittedTask(shard, ByteString.EMPTY, queue, EnqueueTaskRequest.getDefaultInstance());
        task.record = TaskRecord.newBuilder()
                .setQueueId(1)
                .setAttempt(1)
                .addHistory(
                        TaskEvent.newBuilder().setType(TaskEvent.Type.LEASED).setAttempt(1))
                .build();
        checkCommit(Collections.nCopies(2, new AppliedCommit.TaskChange(task, TaskRecord.getDefaultInstance(), null)));
    }

    private void checkCommit(List<AppliedCommit.TaskChange> changes) {
        checker.checkCommit(new AppliedCommit(shard, LEASE, changes, List.of(), 0, Map.of()));
    }
}
