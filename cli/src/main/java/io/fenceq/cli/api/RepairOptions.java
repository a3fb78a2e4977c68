package io.fenceq.cli.api;

import io.fenceq.cli.output.ExitStatus;
import io.fenceq.cli.output.TaskView;
import io.fenceq.client.FenceqException;
import io.fenceq.protocol.v1.RepairAction;
import io.fenceq.protocol.v1.RepairTaskRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.SuccessorAction;
import io.fenceq.protocol.v1.TaskStatus;
import java.io.IOException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that the repairs of tasks and of ordering keys share, and the repair of one task. A picocli mixin. */
final class RepairOptions {
    /** The option that a cancellation requires. */
    static final class Successors {
        @SuppressWarnings("IdentifierName") // The constants are the option's values.
        enum Choice {
            release,
            cancel
        }

        @Option(
                names = "--successors",
                required = true,
                paramLabel = "release|cancel",
                description = "Whether the later tasks of the ordering key run without the task, or are cancelled too.")
        Choice choice = Choice.release;

        SuccessorAction getAction() {
            return choice == Choice.release ? SuccessorAction.RELEASE_SUCCESSORS : SuccessorAction.CANCEL_SUCCESSORS;
        }
    }

    @Option(names = "--reason", paramLabel = "TEXT", description = "Recorded in the task's history.")
    String reason = "";

    @Option(names = "--dry-run", description = "Print the selected tasks and change nothing.")
    boolean isDryRun;

    @Mixin
    ApiCommand.Confirmation confirmation = new ApiCommand.Confirmation();

    static String describeConsequence(SuccessorAction successors) {
        return switch (successors) {
            case RELEASE_SUCCESSORS -> ", and let the later tasks of the same ordering key run";
            case CANCEL_SUCCESSORS -> ", and ALL later tasks of the same ordering key";
            default -> "";
        };
    }

    /** Applies {@code repair}, which has the action, unless the task has changed since its status was read. */
    ExitStatus repairTask(ApiCommand command, TaskStatus task, RepairTaskRequest.Builder repair) throws IOException {
        if (isDryRun) return command.printResult(task, TaskView::printTask);
        repair.setQueue(task.getQueue())
                .setTaskKey(task.getTaskKey())
                .setExpectedTaskId(task.getTaskId())
                .setExpectedState(task.getState())
                .setExpectedAttempt(task.getAttempt());
        if (task.hasScheduleAt()) repair.setExpectedScheduleAt(task.getScheduleAt());
        if (task.hasOrderingKey()) repair.setOrderingKey(task.getOrderingKey());
        return sendRepair(command, TaskView.formatConstant(task.getState()) + " task", repair);
    }

    /** {@code repair} names its task, and {@code description} is a noun for that task in the question. */
    ExitStatus sendRepair(ApiCommand command, String description, RepairTaskRequest.Builder repair) throws IOException {
        if (repair.getAction() == RepairAction.CANCEL) {
            command.confirmAction(
                    confirmation,
                    "Cancel the " + description + " " + repair.getTaskKey() + " of queue " + repair.getQueue()
                            + describeConsequence(repair.getSuccessors()) + "?");
        }
        if (repair.hasPayload()) {
            command.confirmAction(
                    confirmation,
                    "Task " + repair.getTaskKey() + " of queue " + repair.getQueue()
                            + " will run with another payload and a new idempotency key. Have you confirmed that no earlier attempt took effect?");
        }
        repair.setReason(reason);
        TaskStatus result;
        try {
            result = command.sendRequest(Request.newBuilder().setRepairTask(repair))
                    .getRepairTask();
        } catch (FenceqException failure) {
            if (failure.isOutcomeUnknown()) {
                command.printNote(
                        "The repair may have changed taskKey=" + repair.getTaskKey() + " of queue=" + repair.getQueue()
                                + ". Check it with `task show`, and repeat the repair only with a `task` command: a `key` command would select the next task.");
            }
            throw failure;
        }
        return command.printResult(
                result, "Task " + repair.getTaskKey() + " is " + TaskView.formatConstant(result.getState()) + ".");
    }
}
