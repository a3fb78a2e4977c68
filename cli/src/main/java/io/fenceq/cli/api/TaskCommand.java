package io.fenceq.cli.api;

import io.fenceq.cli.output.Durations;
import io.fenceq.cli.output.ExitStatus;
import io.fenceq.cli.output.TaskView;
import io.fenceq.protocol.TaskStates;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.GetTaskRequest;
import io.fenceq.protocol.v1.ListTasksRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.SendSignalRequest;
import io.fenceq.protocol.v1.SendSignalResponse;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.TaskStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(
        name = "task",
        description = "List, inspect, enqueue, repair or work on tasks.",
        subcommands = {
            TaskCommand.ListCommand.class,
            TaskCommand.ShowCommand.class,
            TaskCommand.PayloadCommand.class,
            TaskCommand.EnqueueCommand.class,
            TaskCommand.SignalCommand.class,
            TaskRepairCommand.RetryCommand.class,
            TaskRepairCommand.CancelCommand.class,
            TaskRepairCommand.RedriveCommand.class,
            TaskRepairCommand.RescheduleCommand.class,
            TaskRepairCommand.RunNowCommand.class,
            LeaseCommands.LeaseCommand.class,
            LeaseCommands.CompleteCommand.class,
            LeaseCommands.FailCommand.class,
            LeaseCommands.ReleaseCommand.class,
            LeaseCommands.ExtendCommand.class
        })
public final class TaskCommand {
    static final String ORDERING_KEY_HELP = "Needed to find a keyed task in a queue with several partitions.";

    static TaskStatus fetchTask(ApiCommand command, String queue, String taskKey, @Nullable String orderingKey) {
        return fetchTask(
                command,
                GetTaskRequest.newBuilder().setQueue(queue).setTaskKey(taskKey).setOmitResult(true),
                orderingKey);
    }

    private static TaskStatus fetchTask(
            ApiCommand command, GetTaskRequest.Builder query, @Nullable String orderingKey) {
        if (orderingKey != null) query.setOrderingKey(orderingKey);
        return command.sendRequest(Request.newBuilder().setGetTask(query)).getGetTask();
    }

    /** Parses, and lists for completion, the states that a listing accepts. */
    static final class ListedStates implements ITypeConverter<TaskState>, Iterable<String> {
        @Override
        public TaskState convert(String text) {
            return TaskStates.LISTABLE.stream()
                    .filter(state -> TaskView.formatConstant(state).equals(text))
                    .findFirst()
                    .orElseThrow(() ->
                            new TypeConversionException("'" + text + "' is not one of " + String.join(", ", this)));
        }

        @Override
        public Iterator<String> iterator() {
            return TaskStates.LISTABLE.stream().map(TaskView::formatConstant).iterator();
        }
    }

    @Command(name = "list", description = "List a queue's tasks in one state, by partition and then in commit order.")
    static final class ListCommand extends ListingCommand<TaskStatus> {
        @Parameters(paramLabel = "QUEUE", description = "The queue's name.")
        String queue = "";

        @Option(
                names = "--state",
                required = true,
                paramLabel = "STATE",
                converter = ListedStates.class,
                completionCandidates = ListedStates.class,
                description = "One of ${COMPLETION-CANDIDATES}.")
        TaskState state = TaskState.TASK_STATE_UNSPECIFIED;

        @Override
        Page<TaskStatus> fetchPage(int pageSize, String pageToken) {
            var listing = ListTasksRequest.newBuilder()
                    .setQueue(queue)
                    .setState(state)
                    .setPageSize(pageSize)
                    .setPageToken(pageToken);
            var page = sendRequest(Request.newBuilder().setListTasks(listing)).getListTasks();
            return new Page<>(page.getTasksList(), page.getNextPageToken());
        }

        @Override
        void printTable(PrintWriter output, List<TaskStatus> tasks) {
            TaskView.printTasks(output, tasks);
        }
    }

    abstract static class NamedTaskCommand extends QueueCommand.NamedQueueCommand {
        @Parameters(index = "1", paramLabel = "TASK_KEY", description = "The task's key.")
        String taskKey = "";

        @Option(names = "--ordering-key", paramLabel = "KEY", description = ORDERING_KEY_HELP)
        @Nullable
        String orderingKey;
    }

    @Command(
            name = "payload",
            description = "Show the payload and headers of an unfinished or dead-lettered task. Audited.")
    static final class PayloadCommand extends NamedTaskCommand {
        @Option(names = "--reason", paramLabel = "TEXT", description = "For the audit record.")
        String reason = "";

        @Override
        ExitStatus runCommand() {
            Request.Builder request = Request.newBuilder();
            var query = request.getGetTaskPayloadBuilder()
                    .setQueue(queue)
                    .setTaskKey(taskKey)
                    .setReason(reason);
            if (orderingKey != null) query.setOrderingKey(orderingKey);
            return printResult(sendRequest(request).getGetTaskPayload(), TaskView::printPayload);
        }
    }

    @Command(name = "show", description = "Show a task's state, result and history of attempts.")
    static final class ShowCommand extends NamedTaskCommand {
        @Option(
                names = "--wait",
                paramLabel = "DURATION",
                converter = Durations.class,
                description = "First wait up to 60s until the task is completed, cancelled or dead-lettered.")
        long waitMillis;

        @Override
        ExitStatus runCommand() {
            var query = GetTaskRequest.newBuilder()
                    .setQueue(queue)
                    .setTaskKey(taskKey)
                    .setWaitMillis(waitMillis);
            return printResult(fetchTask(this, query, orderingKey), TaskView::printTask);
        }
    }

    @Command(name = "enqueue", description = "Enqueue a task. Repeating the command creates no second task.")
    static final class EnqueueCommand extends QueueCommand.NamedQueueCommand {
        @Parameters(
                index = "1",
                paramLabel = "TASK_KEY",
                description = "Identifies the task within its queue and ordering key.")
        String taskKey = "";

        @Option(
                names = "--ordering-key",
                paramLabel = "KEY",
                description = "The tasks of one key run one at a time, in order.")
        @Nullable
        String orderingKey;

        @Option(
                names = "--run-at",
                paramLabel = "TIME",
                description = "The earliest hand-out, such as 2030-01-31T09:00:00Z.")
        Instant runAt = Instant.EPOCH;

        @Option(
                names = "--schedule-at",
                paramLabel = "TIME",
                description = "Like --run-at, but the task does not hold its ordering key until then.")
        @Nullable
        Instant scheduleAt;

        @Option(
                names = "--after",
                paramLabel = "TASK_KEY",
                description = "Enqueue only once this task of the same ordering key is committed.")
        @Nullable
        String predecessorTaskKey;

        @Option(names = "--after-queue", paramLabel = "QUEUE", description = "The queue of --after, if it is another.")
        @Nullable
        String predecessorQueue;

        @Option(names = "--fairness-key", paramLabel = "KEY", description = "Ready tasks take turns by this key.")
        @Nullable
        String fairnessKey;

        @Mixin
        ContentOptions content = new ContentOptions();

        @Override
        ExitStatus runCommand() throws IOException {
            var task = EnqueueTaskRequest.newBuilder()
                    .setQueue(queue)
                    .setTaskKey(taskKey)
                    .setPayload(content.readPayload(this))
                    .putAllHeaders(content.headers)
                    .setDelayMillis(content.delayMillis)
                    .setRunAt(runAt.toEpochMilli());
            if (orderingKey != null) task.setOrderingKey(orderingKey);
            if (fairnessKey != null) task.setFairnessKey(fairnessKey);
            if (scheduleAt != null) task.setScheduleAt(scheduleAt.toEpochMilli());
            if (predecessorTaskKey != null) task.getAfterBuilder().setTaskKey(predecessorTaskKey);
            if (predecessorQueue != null) task.getAfterBuilder().setQueue(predecessorQueue);
            EnqueueTaskResponse result =
                    sendRequest(Request.newBuilder().setEnqueueTask(task)).getEnqueueTask();
            return printResult(
                    result,
                    (result.getDuplicate() ? "Already enqueued: " : "Enqueued ") + taskKey
                            + (result.getTaskId() == 0 ? "" : " as task " + result.getTaskId()) + ", which is "
                            + TaskView.formatConstant(result.getState()) + ".");
        }
    }

    @Command(
            name = "signal",
            description = "Send a task a signal, which a step awaits now or later. A repeat changes nothing.")
    static final class SignalCommand extends NamedTaskCommand {
        @Parameters(index = "2", paramLabel = "NAME", description = "The signal's name.")
        String name = "";

        @Mixin
        PayloadOptions content = new PayloadOptions();

        @Override
        ExitStatus runCommand() throws IOException {
            var signal = SendSignalRequest.newBuilder()
                    .setQueue(queue)
                    .setTaskKey(taskKey)
                    .setName(name)
                    .setPayload(content.readPayload(this));
            if (orderingKey != null) signal.setOrderingKey(orderingKey);
            SendSignalResponse result =
                    sendRequest(Request.newBuilder().setSendSignal(signal)).getSendSignal();
            return printResult(
                    result,
                    (result.getDuplicate() ? "Already sent: signal " : "Sent signal ")
                            + name
                            + (result.getLate() ? ", after its step had timed out." : "."));
        }
    }
}
