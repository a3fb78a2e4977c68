package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.core.proto.TaskBody;
import io.fenceq.protocol.v1.EnqueueResult;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.store.ArchivedKeys;
import io.fenceq.store.Mutations;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * G1: an enqueue succeeds only after its commit, the task stays until it is finished, and its task key yields no second
 * task within the retention. An enqueue that was refused as not applied never appears.
 */
final class DurableEnqueue implements Invariant {
    private record Content(String taskKey, TaskBody body) {}

    private final CommittedState state;

    /** The tries that brokers have received and not refused as not applied. */
    private final Map<Content, Integer> tryCounts = new HashMap<>();

    private final Set<CommittedTask> tasksReportedAsNew = new HashSet<>();

    DurableEnqueue(CommittedState state) {
        this.state = state;
    }

    @Override
    public void checkCommit(AppliedCommit commit) {
        for (AppliedCommit.TaskChange change : commit.changes()) {
            CommittedTask task = change.task();
            checkInvariant(
                    CommittedTask.isRetired(task.record) || task.expiresAtMillis == Mutations.NEVER_EXPIRES,
                    "%s expires",
                    task);
            checkInvariant(!CommittedTask.isRetired(change.before()), "%s changed after it had ended", task);
            if (CommittedTask.isRetired(task.record)) {
                checkInvariant(
                        task.expiresAtMillis >= ArchivedKeys.toFinalExpiry(getRetentionEndMillis(task)),
                        "the task key of %s expires early",
                        task);
                checkInvariant(
                        task.record.getExtraGraceMinutes() == computeExtraGraceMinutes(task),
                        "%s has extraGraceMinutes=%s",
                        task,
                        task.record.getExtraGraceMinutes());
            }
            if (change.isNew()) checkNewTask(task, change.replaced());
        }
        for (CommittedShard shard : state.shards) {
            for (CommittedTask task : shard.liveTasks) {
                for (QueueDescriptor queue : List.of(task.queue, task.getCurrentQueue())) {
                    checkInvariant(
                            state.hasQueue(queue) && shard.partitionsByQueueId.containsKey(queue.getQueueId()),
                            "queue=%s of %s was deleted",
                            queue.getName(),
                            task);
                }
            }
        }
    }

    private void checkNewTask(CommittedTask task, @Nullable CommittedTask replaced) {
        checkInvariant(
                task.body == null || tryCounts.getOrDefault(new Content(task.taskKey, task.body), 0) > 0,
                "%s appeared although every enqueue of its content was refused as not applied",
                task);
        checkInvariant(
                replaced == null
                        || (CommittedTask.isRetired(replaced.record)
                                && getRetentionEndMillis(replaced) <= task.shard.timeMillis),
                "%s duplicates %s",
                task,
                replaced);
        for (CommittedTask other : state.getTasks(task.taskKey)) {
            checkInvariant(
                    other.queue.getQueueId() != task.queue.getQueueId()
                            || other.shard.id == task.shard.id
                            || (state.isSplit(task.queue)
                                    && CommittedTask.isRetired(other.record)
                                    && getRetentionEndMillis(other) <= other.shard.timeMillis),
                    "%s duplicates %s in another partition",
                    task,
                    other);
        }
    }

    /** The grace period is a 24th of the retention, and at least 5 minutes. No simulated client changes a queue's retention. */
    private static long computeExtraGraceMinutes(CommittedTask task) {
        return Math.max(0, task.queue.getSettings().getTaskKeyRetentionMillis() / 24 / 60_000 - 5);
    }

    private static long getRetentionEndMillis(CommittedTask task) {
        long retentionMillis = task.queue.getSettings().getTaskKeyRetentionMillis();
        return retentionMillis < 0 ? Long.MAX_VALUE : task.retiredAfterMillis + retentionMillis;
    }

    @Override
    public Consumer<Response> observeRequest(Request request) {
        List<EnqueueTaskRequest> enqueues = CommittedState.getEnqueues(request);
        if (enqueues.isEmpty()) return ANY_RESPONSE;
        for (EnqueueTaskRequest enqueue : enqueues) tryCounts.merge(getContent(enqueue), 1, Integer::sum);
        return response -> {
            for (int index = 0; index < enqueues.size(); index++) {
                EnqueueResult result = getResult(response, index);
                if (result.getTask().hasOriginal()) continue; // DeduplicationWindows checks it.
                if (result.hasTask()) {
                    checkSuccess(enqueues.get(index), result.getTask());
                } else {
                    checkRefusal(enqueues.get(index), result.getProblem(), enqueues);
                }
            }
        };
    }

    static EnqueueResult getResult(Response response, int index) {
        if (response.hasProblem())
            return EnqueueResult.newBuilder().setProblem(response.getProblem()).build();
        if (response.hasEnqueueTask())
            return EnqueueResult.newBuilder().setTask(response.getEnqueueTask()).build();
        return response.getEnqueueTasks().getResults(index);
    }

    private void checkSuccess(EnqueueTaskRequest enqueue, EnqueueTaskResponse response) {
        CommittedTask task = state.findTask(enqueue.getTaskKey(), response.getPartition(), response.getTaskId());
        checkInvariant(
                task != null,
                "taskKey=%s was confirmed with taskId=%s before its commit",
                enqueue.getTaskKey(),
                response.getTaskId());
        checkInvariant(
                !hasOtherPayload(requireNonNull(task), enqueue),
                "an enqueue with another payload was confirmed as %s",
                task);
        checkInvariant(
                response.getTaskId() <= task.getFirstTaskId() || response.getTaskId() == 0,
                "%s was confirmed with taskId=%s, which is not its first",
                task,
                response.getTaskId());
        checkInvariant(response.getDuplicate() || tasksReportedAsNew.add(task), "%s was reported as new twice", task);
        task.isConfirmed = true;
    }

    private void checkRefusal(EnqueueTaskRequest enqueue, Problem problem, List<EnqueueTaskRequest> batch) {
        if (problem.getCode() == ErrorCode.OUTCOME_UNKNOWN) return;
        Content content = getContent(enqueue);
        int remainingTryCount = tryCounts.merge(content, -1, Integer::sum);
        for (CommittedTask task : state.getTasks(enqueue.getTaskKey())) {
            checkInvariant(
                    remainingTryCount > 0 || !Objects.equals(content.body(), task.body),
                    "%s was refused with %s",
                    task,
                    problem.getCode());
        }
        if (problem.getCode() != ErrorCode.TASK_KEY_CONFLICT) return;
        checkInvariant(
                batch.stream()
                        .anyMatch(other -> state.getTasks(other.getTaskKey()).stream()
                                .anyMatch(task -> task.body == null || hasOtherPayload(task, other))),
                "taskKey=%s was refused for a conflict that is not committed",
                enqueue.getTaskKey());
    }

    @Override
    public void checkHandOut(String clientName, LeasedTask handOut, boolean isPush) {
        CommittedTask task = state.getHandedOutTask(handOut);
        TaskBody body = TaskBody.newBuilder()
                .setPayload(handOut.getPayload())
                .putAllHeaders(handOut.getHeadersMap())
                .build();
        CommittedTask.Step step = task.findStep(handOut.getAttempt());
        QueueDescriptor queue = step == null ? task.queue : step.queue();
        checkInvariant(
                (task.body == null || body.equals(task.getBody(handOut.getAttempt())))
                        && handOut.getTaskKey().equals(step == null ? task.taskKey : step.taskKey())
                        && state.getShard(task.queue, handOut.getPartition()).id == task.shard.id
                        && handOut.getQueue().equals(queue.getName())
                        && handOut.getQueueId() == queue.getQueueId()
                        && handOut.getOrderingKey().equals(task.key == null ? "" : task.key.orderingKey()),
                "%s was handed out with other content",
                task);
    }

    private static boolean hasOtherPayload(CommittedTask task, EnqueueTaskRequest enqueue) {
        return task.body != null && !task.body.getPayload().equals(enqueue.getPayload());
    }

    private static Content getContent(EnqueueTaskRequest enqueue) {
        return new Content(
                enqueue.getTaskKey(),
                TaskBody.newBuilder()
                        .setPayload(enqueue.getPayload())
                        .putAllHeaders(enqueue.getHeadersMap())
                        .build());
    }
}
