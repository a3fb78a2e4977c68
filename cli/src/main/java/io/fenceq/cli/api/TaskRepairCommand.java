package io.fenceq.cli.api;

import io.fenceq.cli.output.ExitStatus;
import io.fenceq.cli.output.Failures;
import io.fenceq.cli.output.TaskView;
import io.fenceq.client.FenceqException;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.RepairAction;
import io.fenceq.protocol.v1.RepairResult;
import io.fenceq.protocol.v1.RepairTaskRequest;
import io.fenceq.protocol.v1.RepairTasksRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Repairs one task, or every task of a queue that matches a filter. */
abstract class TaskRepairCommand extends QueueCommand.NamedQueueCommand {
    @Parameters(index = "1", arity = "0..1", paramLabel = "TASK_KEY", description = "One task. Omit it with --all.")
    @Nullable
    String taskKey;

    @Option(
            names = "--all",
            paramLabel = "STATE",
            converter = TaskCommand.ListedStates.class,
            completionCandidates = TaskCommand.ListedStates.class,
            description = "Select all tasks in this state: ${COMPLETION-CANDIDATES}.")
    @Nullable
    TaskState state;

    @Option(
            names = "--ordering-key",
            paramLabel = "KEY",
            description = TaskCommand.ORDERING_KEY_HELP + " With --all: only the tasks of this key.")
    @Nullable
    String orderingKey;

    @Option(
            names = "--error-contains",
            paramLabel = "TEXT",
            description = "With --all: only tasks whose last error contains it.")
    String errorText = "";

    @Option(
            names = "--request-id",
            paramLabel = "ID",
            description = "With --all: reuse the selection of the dry run or interrupted repair with this ID.")
    String requestId = "";

    @Mixin
    RepairOptions options = new RepairOptions();

    private long matchCount;
    private long refusalCount;
    private boolean hasUnknownOutcome;

    abstract RepairTaskRequest.Builder createRepair() throws IOException;

    @Override
    final ExitStatus runCommand() throws IOException {
        if (taskKey != null && state == null && errorText.isEmpty() && requestId.isEmpty()) {
            TaskStatus task;
            try {
                task = TaskCommand.fetchTask(this, queue, taskKey, orderingKey);
            } catch (FenceqException failure) {
                if (failure.getCode() != ErrorCode.PERMISSION_DENIED || options.isDryRun) throw failure;
                // A repair needs no read action, and the owner refuses a step that has continued.
                RepairTaskRequest.Builder repair =
                        createRepair().setQueue(queue).setTaskKey(taskKey);
                if (orderingKey != null) repair.setOrderingKey(orderingKey);
                return options.sendRepair(this, "task", repair);
            }
            String conflict = findConflict(task);
            if (conflict == null) return options.repairTask(this, task, createRepair());
            printNote(Failures.ERROR_PREFIX + "taskKey=" + taskKey + " " + conflict);
            return ExitStatus.CONFLICT;
        }
        if (taskKey != null || state == null) throw createUsageError("give either TASK_KEY, or --all and its filters");
        RepairTaskRequest.Builder repair = createRepair();
        if (repair.hasPayload()) throw createUsageError("a payload requires TASK_KEY");
        if (repair.getAllowLeased()) throw createUsageError("--allow-leased requires TASK_KEY");
        var selection = RepairTasksRequest.newBuilder()
                .setQueue(queue)
                .setAction(repair.getAction())
                .setSuccessors(repair.getSuccessors())
                .setReason(options.reason)
                .setState(state)
                .setErrorContains(errorText)
                .setRequestId(requestId.isEmpty() ? UUID.randomUUID().toString() : requestId)
                .setPageSize(ListingCommand.MAX_PAGE_SIZE);
        if (repair.hasScheduleAt()) selection.setScheduleAt(repair.getScheduleAt());
        if (orderingKey != null) selection.setOrderingKey(orderingKey);
        return options.isDryRun ? printSelection(selection.build()) : repairSelection(selection.build());
    }

    /** A look-up by the task key of any step returns the current one. Returns null if that is the step that the arguments name. */
    private @Nullable String findConflict(TaskStatus task) {
        if (!task.getQueue().equals(queue) || !task.getTaskKey().equals(taskKey))
            return "has continued as taskKey=" + task.getTaskKey() + " in queue=" + task.getQueue();
        // A finished task has no enqueuedAt and no ordering key.
        return orderingKey == null || !task.hasEnqueuedAt() || orderingKey.equals(task.getOrderingKey())
                ? null
                : "does not have orderingKey=" + orderingKey;
    }

    private ExitStatus printSelection(RepairTasksRequest selection) {
        visitPages(selection.toBuilder().setDryRun(true), results -> {
            List<TaskStatus> tasks = results.stream().map(RepairResult::getTask).toList();
            if (!tasks.isEmpty()) printResults(tasks, TaskView::printTasks);
        });
        printNote("Matching tasks: " + matchCount + ". Nothing was changed.");
        if (matchCount > 0) printNote("To repair no other task, add --request-id " + selection.getRequestId());
        return ExitStatus.SUCCESS;
    }

    private ExitStatus repairSelection(RepairTasksRequest selection) throws IOException {
        if (!options.confirmation.isGiven) {
            visitPages(selection.toBuilder().setDryRun(true), results -> {});
            if (matchCount == 0) {
                printNote("No task matches.");
                return ExitStatus.SUCCESS;
            }
            confirmAction(
                    options.confirmation,
                    "Apply " + specification.name() + " to every matching task of queue " + queue + " (now "
                            + matchCount + ")" + RepairOptions.describeConsequence(selection.getSuccessors()) + "?");
        }
        try {
            visitPages(selection.toBuilder(), this::printRepairs);
        } catch (FenceqException failure) {
            if (matchCount == refusalCount && !hasUnknownOutcome && !failure.isOutcomeUnknown()) throw failure;
            printNote(Failures.ERROR_PREFIX + "the repair was interrupted after at least " + (matchCount - refusalCount)
                    + " tasks: " + failure.getMessage());
            return reportUnknownOutcome(selection);
        }
        printNote("Repaired " + (matchCount - refusalCount) + " of " + matchCount + " matching tasks.");
        if (hasUnknownOutcome) return reportUnknownOutcome(selection);
        return refusalCount == 0 ? ExitStatus.SUCCESS : ExitStatus.CONFLICT;
    }

    private ExitStatus reportUnknownOutcome(RepairTasksRequest selection) {
        printNote("To repair the rest of this selection and no other task, repeat the command with --request-id "
                + selection.getRequestId());
        return ExitStatus.OUTCOME_UNKNOWN;
    }

    private void printRepairs(List<RepairResult> results) {
        List<RepairResult> refusals =
                results.stream().filter(RepairResult::hasProblem).toList();
        refusalCount += refusals.size();
        hasUnknownOutcome |=
                refusals.stream().anyMatch(result -> result.getProblem().getRetryable());
        if (isJson || !refusals.isEmpty())
            printResults(results, (output, ignored) -> TaskView.printRefusals(output, refusals));
    }

    private void visitPages(RepairTasksRequest.Builder request, Consumer<List<RepairResult>> visitor) {
        matchCount = 0;
        do {
            var page = sendRequest(Request.newBuilder().setRepairTasks(request)).getRepairTasks();
            matchCount += page.getResultsCount();
            visitor.accept(page.getResultsList());
            request.setPageToken(page.getNextPageToken());
        } while (!request.getPageToken().isEmpty());
    }

    @Command(
            name = "retry",
            description =
                    "Make blocked tasks, or tasks that await a retry, ready at their position. A payload replaces that of one blocked task.")
    static final class RetryCommand extends TaskRepairCommand {
        @Mixin
        PayloadOptions correction = new PayloadOptions();

        @Override
        RepairTaskRequest.Builder createRepair() throws IOException {
            var repair = RepairTaskRequest.newBuilder().setAction(RepairAction.RETRY);
            return correction.hasPayload() ? repair.setPayload(correction.readPayload(this)) : repair;
        }
    }

    @Command(name = "cancel", description = "Finish tasks without running them, or discard dead-lettered ones.")
    static final class CancelCommand extends TaskRepairCommand {
        @Mixin
        RepairOptions.Successors successors = new RepairOptions.Successors();

        @Option(
                names = "--allow-leased",
                description =
                        "Cancel a leased task, whose worker may still be running when the key's next task starts.")
        boolean allowsLeased;

        @Override
        RepairTaskRequest.Builder createRepair() {
            return RepairTaskRequest.newBuilder()
                    .setAction(RepairAction.CANCEL)
                    .setSuccessors(successors.getAction())
                    .setAllowLeased(allowsLeased);
        }
    }

    @Command(name = "reschedule", description = "Change when scheduled tasks join their ordering keys.")
    static final class RescheduleCommand extends TaskRepairCommand {
        @Option(
                names = "--schedule-at",
                required = true,
                paramLabel = "TIME",
                description = "Such as 2030-01-31T09:00:00Z.")
        Instant scheduleAt = Instant.EPOCH;

        @Override
        RepairTaskRequest.Builder createRepair() {
            return RepairTaskRequest.newBuilder()
                    .setAction(RepairAction.RESCHEDULE)
                    .setScheduleAt(scheduleAt.toEpochMilli());
        }
    }

    @Command(name = "run-now", description = "Append scheduled tasks to their ordering keys at once.")
    static final class RunNowCommand extends TaskRepairCommand {
        @Override
        RepairTaskRequest.Builder createRepair() {
            return RepairTaskRequest.newBuilder().setAction(RepairAction.RUN_NOW);
        }
    }

    @Command(name = "redrive", description = "Append dead-lettered tasks to their ordering keys again.")
    static final class RedriveCommand extends TaskRepairCommand {
        @Override
        RepairTaskRequest.Builder createRepair() {
            return RepairTaskRequest.newBuilder().setAction(RepairAction.REDRIVE);
        }
    }
}
