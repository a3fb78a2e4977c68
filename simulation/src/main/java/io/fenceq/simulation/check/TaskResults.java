package io.fenceq.simulation.check;

import static io.fenceq.simulation.check.Violation.checkInvariant;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.fenceq.core.common.Receipt;
import io.fenceq.protocol.v1.CompleteTaskRequest;
import io.fenceq.protocol.v1.GetTaskRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import io.fenceq.simulation.runtime.Scheduler;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A task's result is that of the completion of its last attempt, and a completion is confirmed only with its own result. A query
 * returns the committed result, and one that waits reports an unfinished task only if the wait has passed.
 */
final class TaskResults implements Invariant {
    private record Completion(
            int shard, long taskId, int attempt, @Nullable ByteString result) {}

    private static final Set<TaskState> FINISHED_STATES =
            EnumSet.of(TaskState.COMPLETED, TaskState.CANCELLED, TaskState.DEAD_LETTERED);

    private final CommittedState state;
    private final Scheduler scheduler;
    private final BooleanSupplier areClocksAccurate;
    private final Set<Completion> requestedCompletions = new HashSet<>();

    TaskResults(CommittedState state, Scheduler scheduler, BooleanSupplier areClocksAccurate) {
        this.state = state;
        this.scheduler = scheduler;
        this.areClocksAccurate = areClocksAccurate;
    }

    @Override
    public void checkCommit(AppliedCommit commit) {
        for (AppliedCommit.TaskChange change : commit.changes()) {
            checkInvariant(
                    change.hasEntered(TaskState.COMPLETED)
                            ? requestedCompletions.contains(getCompletion(change.task()))
                            : !change.after().hasResult(),
                    "%s has a result that no completion had",
                    change.task());
        }
    }

    @Override
    public Consumer<Response> observeRequest(Request request) {
        if (request.hasGetTask() && !request.getGetTask().hasContentDigest()) return observeQuery(request.getGetTask());
        CompleteTaskRequest report = request.getCompleteTask();
        if (!request.hasCompleteTask() || report.hasNextStep()) return ANY_RESPONSE;
        Receipt receipt = requireNonNull(Receipt.parse(report.getReceipt()));
        var completion = new Completion(
                receipt.shard(), receipt.taskId(), receipt.attempt(), report.hasResult() ? report.getResult() : null);
        requestedCompletions.add(completion);
        return response -> {
            if (response.hasProblem() || !report.hasResult()) return;
            CommittedTask task =
                    requireNonNull(state.shards.get(receipt.shard()).tasksById.get(receipt.taskId()));
            checkInvariant(completion.equals(getCompletion(task)), "%s was confirmed for %s", completion, task);
        };
    }

    private Consumer<Response> observeQuery(GetTaskRequest query) {
        long startNanos = scheduler.getTimeNanos();
        return response -> {
            if (response.hasProblem()) return;
            TaskStatus status = response.getGetTask();
            CommittedTask task =
                    requireNonNull(state.findTask(query.getTaskKey(), status.getPartition(), status.getTaskId()));
            boolean hasResult = status.getState() == TaskState.COMPLETED && task.record.hasResult();
            checkInvariant(
                    status.hasResult() == hasResult
                            && (!hasResult || status.getResult().equals(task.record.getResult())),
                    "%s has the status %s",
                    task,
                    status);
            long waitedMillis = (scheduler.getTimeNanos() - startNanos) / Scheduler.MILLI;
            checkInvariant(
                    FINISHED_STATES.contains(status.getState())
                            || waitedMillis >= query.getWaitMillis()
                            || !areClocksAccurate.getAsBoolean(),
                    "the wait of %s ms for %s ended after %s ms",
                    query.getWaitMillis(),
                    task,
                    waitedMillis);
        };
    }

    private static Completion getCompletion(CommittedTask task) {
        return new Completion(
                task.shard.id,
                task.record.getTaskId(),
                task.record.getAttempt(),
                task.record.hasResult() ? task.record.getResult() : null);
    }
}
