package io.fenceq.simulation.workload;

import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import io.fenceq.protocol.v1.CreateQueueRequest;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The queues of a run, and the tasks that its clients have invented. */
final class QueueSet {
    /** An operator deletes and re-creates this queue. */
    static final String TRANSIENT_QUEUE = "transient";

    private static final long LONG_LEASE_MILLIS = 3_600_000;

    final List<CreateQueueRequest> queues = new ArrayList<>();
    final List<EnqueueTaskRequest> tasks = new ArrayList<>();

    private final Scheduler scheduler;
    private final int shardCount;
    private final Profile profile;
    private final int orderingKeyCount;
    private final double delayRate;
    private final double nextStepRate;
    private final double fairnessKeyRate;
    private final List<Integer> priorities;
    private final List<Integer> leaseLimits;
    private final boolean areClocksAccurate;

    QueueSet(Scheduler scheduler, int shardCount, Profile profile, boolean areClocksAccurate) {
        this.areClocksAccurate = areClocksAccurate;
        this.scheduler = scheduler;
        this.shardCount = shardCount;
        this.profile = profile;
        orderingKeyCount = scheduler.drawElement(List.of(1, 2, 4, 16));
        delayRate = scheduler.drawElement(List.of(0.0, 0.05, 0.5));
        nextStepRate = scheduler.drawElement(List.of(0.0, 0.1, 0.5));
        priorities = scheduler.drawElement(List.of(List.of(0), List.of(0, 0, 1, 7, 100)));
        leaseLimits = scheduler.drawElement(List.of(List.of(0), List.of(0, 1, 2, 5)));
        fairnessKeyRate = scheduler.drawElement(List.of(0.0, 0.1, 0.9));
        for (int group = scheduler.getRandom().nextInt(3); group >= 0; group--) {
            int partitionCount = drawPartitionCount();
            for (int index = scheduler.getRandom().nextInt(2); index >= 0; index--) {
                queues.add(drawQueue("group" + group + ".queue" + index, "group" + group, partitionCount));
            }
        }
    }

    /** Each incarnation is in a group of its own or in that of a permanent queue. */
    CreateQueueRequest drawTransientQueue() {
        CreateQueueRequest other = scheduler.drawElement(queues);
        return scheduler.getRandom().nextBoolean()
                ? drawQueue(TRANSIENT_QUEUE, other.getOrderingGroup(), other.getPartitionCount())
                : drawQueue(TRANSIENT_QUEUE, TRANSIENT_QUEUE, drawPartitionCount());
    }

    private int drawPartitionCount() {
        return scheduler.getRandom().nextInt(1, Math.min(3, shardCount) + 1);
    }

    private CreateQueueRequest drawQueue(String name, String group, int partitionCount) {
        return CreateQueueRequest.newBuilder()
                .setQueue(name)
                .setOrderingGroup(group)
                .setPartitionCount(partitionCount)
                .setSettings(QueueSettings.newBuilder()
                        .setLeaseMillis(
                                profile == Profile.ALL_FAULTS
                                        ? scheduler.drawElement(List.of(100L, 400L, 2_000L))
                                        : LONG_LEASE_MILLIS)
                        .setMaxAttempts(scheduler.drawElement(List.of(0, 0, 1, 3)))
                        .setDeadLetter(scheduler.drawChance(0.3))
                        .setRetryInitialMillis(scheduler.drawElement(List.of(1L, 50L)))
                        .setRetryMaxMillis(500)
                        .setPriority(drawPriority())
                        .setMaxLeased(drawMaxLeased())
                        .setTaskKeyRetentionMillis(scheduler.drawElement(List.of(10_000L, 86_400_000L, -1L))))
                .build();
    }

    /** Returns a task with a new task key. */
    EnqueueTaskRequest drawTask(String queue) {
        return drawTask(queue, false);
    }

    EnqueueTaskRequest drawTask(String queue, boolean hasDeduplication) {
        String taskKey = "task" + tasks.size();
        EnqueueTaskRequest.Builder task = EnqueueTaskRequest.newBuilder()
                .setQueue(queue)
                .setTaskKey(taskKey)
                .setPayload(ByteString.copyFromUtf8(taskKey.repeat(scheduler.drawElement(List.of(0, 1, 1, 1, 20)))));
        if (scheduler.drawChance(0.8)) task.setOrderingKey(drawOrderingKey());
        if (scheduler.drawChance(fairnessKeyRate))
            task.setFairnessKey(
                    scheduler.drawChance(0.8)
                            ? "batch"
                            : "merchant" + scheduler.getRandom().nextInt(3));
        if (scheduler.drawChance(0.1)) task.putHeaders("origin", taskKey);
        if (scheduler.drawChance(delayRate)) {
            long delayMillis = scheduler.drawNanos(MILLI, SECOND) / MILLI;
            // An owner whose wall clock is a day behind would rightly delay the drain by a day.
            if (areClocksAccurate && scheduler.drawChance(0.5))
                task.setRunAt(scheduler.getWallClockMillis() + delayMillis);
            else task.setDelayMillis(delayMillis);
        }
        if (hasDeduplication) {
            task.getDeduplicationBuilder()
                    .setId("id" + scheduler.getRandom().nextInt(2))
                    .setWindowMillis(scheduler.drawElement(List.of(20L, 300L, 3_000L)));
        }
        tasks.add(task.build());
        return task.build();
    }

    /** Returns the queue of a next step, or null for a plain completion. Only the transient queue can be in another group. */
    @Nullable
    String drawNextQueue(String currentQueue) {
        if (!scheduler.drawChance(nextStepRate)) return null;
        if (profile == Profile.ALL_FAULTS && scheduler.drawChance(0.2)) return TRANSIENT_QUEUE;
        String groupPrefix = currentQueue.substring(0, currentQueue.indexOf('.') + 1);
        return scheduler.drawElement(queues.stream()
                .map(CreateQueueRequest::getQueue)
                .filter(name -> name.startsWith(groupPrefix))
                .toList());
    }

    /** Returns a task with a new task key, which is scheduled if the clocks are accurate. */
    EnqueueTaskRequest drawScheduledTask(String queue) {
        EnqueueTaskRequest task = drawTask(queue);
        if (!areClocksAccurate) return task;
        task = task.toBuilder()
                .clearDelayMillis()
                .clearRunAt()
                .clearUseSharedDelay()
                .setScheduleAt(drawScheduleAt())
                .build();
        tasks.set(tasks.size() - 1, task);
        return task;
    }

    /** The times are coarse, so that some are equal and some have passed. */
    long drawScheduleAt() {
        return (scheduler.getWallClockMillis() / 500 + scheduler.getRandom().nextInt(4)) * 500;
    }

    int drawMaxLeased() {
        return scheduler.drawElement(leaseLimits);
    }

    int drawPriority() {
        return scheduler.drawElement(priorities);
    }

    String drawSignalName() {
        return "signal" + scheduler.getRandom().nextInt(2);
    }

    String drawOrderingKey() {
        return "key" + scheduler.getRandom().nextInt(orderingKeyCount);
    }

    /** Returns a name or a prefix, or one of each. */
    List<String> drawSelectors() {
        CreateQueueRequest queue = scheduler.drawElement(queues);
        return scheduler.drawElement(List.of(
                List.of("*"),
                List.of(queue.getQueue()),
                List.of(queue.getOrderingGroup() + "*"),
                List.of(queue.getQueue(), scheduler.drawElement(queues).getOrderingGroup() + "*")));
    }
}
