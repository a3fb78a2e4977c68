package io.fenceq.cli.api;

import io.fenceq.cli.output.ExitStatus;
import io.fenceq.cli.output.Failures;
import io.fenceq.cli.output.TaskView;
import io.fenceq.protocol.v1.GetOrderingKeyRequest;
import io.fenceq.protocol.v1.OrderingKey;
import io.fenceq.protocol.v1.RepairAction;
import io.fenceq.protocol.v1.RepairTaskRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.TaskStatus;
import io.fenceq.protocol.v1.UpdateOrderingKeyRequest;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "key",
        description = "Inspect, repair or pause an ordering key.",
        subcommands = {
            KeyCommand.ShowCommand.class,
            KeyHistoryCommand.class,
            KeyCommand.RetryCommand.class,
            KeyCommand.CancelCommand.class,
            KeyCommand.PauseCommand.class,
            KeyCommand.ResumeCommand.class
        })
public final class KeyCommand {
    static final int DEFAULT_SUCCESSOR_LIMIT = 10;

    static OrderingKey fetchKey(ApiCommand command, String queue, String orderingKey, int successorLimit) {
        var query = GetOrderingKeyRequest.newBuilder()
                .setQueue(queue)
                .setOrderingKey(orderingKey)
                .setPageSize(successorLimit);
        return command.sendRequest(Request.newBuilder().setGetOrderingKey(query))
                .getGetOrderingKey();
    }

    abstract static class NamedKeyCommand extends ApiCommand {
        @Parameters(index = "0", paramLabel = "QUEUE", description = "Any queue of the key's ordering group.")
        String queue = "";

        @Parameters(index = "1", paramLabel = "ORDERING_KEY", description = "Such as an account's ID.")
        String orderingKey = "";

        final ExitStatus setPaused(boolean isPaused) {
            var update = UpdateOrderingKeyRequest.newBuilder()
                    .setQueue(queue)
                    .setOrderingKey(orderingKey)
                    .setPaused(isPaused);
            return printResult(
                    sendRequest(Request.newBuilder().setUpdateOrderingKey(update))
                            .getUpdateOrderingKey(),
                    (isPaused ? "Paused" : "Resumed") + " ordering key " + orderingKey + ".");
        }
    }

    abstract static class KeyRepairCommand extends NamedKeyCommand {
        @Mixin
        RepairOptions options = new RepairOptions();

        /** Returns false, after printing why, if the current task of {@code key} must not be repaired. */
        boolean checkSelection(OrderingKey key) {
            return true;
        }

        final ExitStatus repairFirstTask(RepairTaskRequest.Builder repair) throws IOException {
            OrderingKey key = fetchKey(this, queue, orderingKey, 1);
            if (key.hasCurrentTask()) {
                return checkSelection(key)
                        ? options.repairTask(this, key.getCurrentTask(), repair)
                        : ExitStatus.CONFLICT;
            }
            printNote(Failures.ERROR_PREFIX + "orderingKey=" + orderingKey + " has no unfinished task");
            return ExitStatus.NOT_FOUND;
        }
    }

    @Command(name = "show", description = "Show a key's unfinished tasks in order, and why the first has not finished.")
    static final class ShowCommand extends NamedKeyCommand {
        @Option(
                names = "--limit",
                paramLabel = "N",
                description = "The waiting tasks to print, 1 to 1000 (default: ${DEFAULT-VALUE}).")
        int successorLimit = DEFAULT_SUCCESSOR_LIMIT;

        @Override
        ExitStatus runCommand() {
            return printResult(
                    fetchKey(this, queue, orderingKey, successorLimit),
                    (output, key) -> TaskView.printKey(output, queue, orderingKey, key));
        }
    }

    @Command(name = "retry", description = "Make the key's first task ready, if it is blocked or awaits a retry.")
    static final class RetryCommand extends KeyRepairCommand {
        @Override
        ExitStatus runCommand() throws IOException {
            return repairFirstTask(RepairTaskRequest.newBuilder().setAction(RepairAction.RETRY));
        }
    }

    @Command(name = "cancel", description = "Finish the key's first task without running it.")
    static final class CancelCommand extends KeyRepairCommand {
        @Mixin
        RepairOptions.Successors successors = new RepairOptions.Successors();

        /** Without a question that names the task, a repeat of the command would cancel a successor that it has released. */
        @Override
        boolean checkSelection(OrderingKey key) {
            if (!options.confirmation.isGiven || options.isDryRun || !key.getRecentlyCancelled()) return true;
            TaskStatus task = key.getCurrentTask();
            printNote(Failures.ERROR_PREFIX + "a task of orderingKey=" + orderingKey
                    + " has already been cancelled. To cancel taskKey=" + task.getTaskKey() + " of queue="
                    + task.getQueue() + ", use `task cancel`.");
            return false;
        }

        @Override
        ExitStatus runCommand() throws IOException {
            return repairFirstTask(RepairTaskRequest.newBuilder()
                    .setAction(RepairAction.CANCEL)
                    .setSuccessors(successors.getAction()));
        }
    }

    @Command(
            name = "pause",
            description = "Stop the key's hand-outs in all queues of its group. A running attempt continues.")
    static final class PauseCommand extends NamedKeyCommand {
        @Override
        ExitStatus runCommand() {
            return setPaused(true);
        }
    }

    @Command(name = "resume", description = "Resume the key's hand-outs.")
    static final class ResumeCommand extends NamedKeyCommand {
        @Override
        ExitStatus runCommand() {
            return setPaused(false);
        }
    }
}
