package io.fenceq.cli.output;

import static io.fenceq.cli.output.TerminalText.escapeText;
import static io.fenceq.cli.output.TerminalText.quoteShellWord;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import io.fenceq.protocol.TaskErrors;
import io.fenceq.protocol.v1.KeyHistoryEntry;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.OrderingKey;
import io.fenceq.protocol.v1.RepairResult;
import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.protocol.v1.TaskPayload;
import io.fenceq.protocol.v1.TaskStatus;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Prints tasks and ordering keys for people. */
public final class TaskView {
    private static final int MAX_LISTED_ERROR_LENGTH = 80;

    private TaskView() {}

    /** Returns the name of a protocol constant as the command line writes it, such as dead-lettered. */
    public static String formatConstant(Enum<?> constant) {
        return Ascii.toLowerCase(constant.name()).replace('_', '-');
    }

    public static void printTasks(PrintWriter output, List<TaskStatus> tasks) {
        Table table = new Table("QUEUE", "TASK KEY", "ORDERING KEY", "STATE", "ATTEMPTS", "AGE", "LAST ERROR");
        for (TaskStatus task : tasks) {
            table.addRow(
                    task.getQueue(),
                    task.getTaskKey(),
                    task.getOrderingKey(),
                    formatConstant(task.getState()),
                    task.getAttempt(),
                    task.hasEnqueuedAt()
                            ? Durations.formatElapsed(System.currentTimeMillis() - task.getEnqueuedAt())
                            : "",
                    Ascii.truncate(TaskErrors.getLastError(task), MAX_LISTED_ERROR_LENGTH, "..."));
        }
        table.printTo(output);
    }

    public static void printTask(PrintWriter output, TaskStatus task) {
        String remaining =
                task.hasRemainingMillis() ? ", " + Durations.formatElapsed(task.getRemainingMillis()) + " left" : "";
        Table table = new Table()
                .addRow("Queue", task.getQueue())
                .addRow("Task key", task.getTaskKey())
                .addRow(
                        "Ordering key",
                        task.hasEnqueuedAt() || task.hasOrderingKey()
                                ? task.getOrderingKey()
                                : "(not kept for a finished task)")
                .addRow(
                        "State",
                        formatConstant(task.getState())
                                + (task.hasStep() ? " at step " + task.getStep() : "")
                                + (task.hasScheduleAt() ? " for " + Instant.ofEpochMilli(task.getScheduleAt()) : "")
                                + remaining)
                .addRow(
                        "Task ID",
                        (task.getTaskId() == 0 ? "none," : task.getTaskId()) + " in partition " + task.getPartition())
                .addRow("Enqueued", task.hasEnqueuedAt() ? Instant.ofEpochMilli(task.getEnqueuedAt()) : "")
                .addRow("Attempts", task.getAttempt() + ", of which " + task.getFailureCount() + " count as failures");
        if (task.hasInheritedPriority()) table.addRow("Inherited priority", task.getInheritedPriority());
        if (task.hasAwaitedSignal()) table.addRow("Awaited signal", task.getAwaitedSignal());
        for (String name : task.getSignalsList()) table.addRow("Received signal", name);
        if (task.hasCorrectionCount()) table.addRow("Corrections", task.getCorrectionCount());
        if (task.hasResultSize())
            table.addRow(
                    "Result",
                    task.hasResult()
                            ? formatBytes(task.getResult())
                            : task.getResultSize() + " bytes (needs read-payload on the queue of the last step)");
        if (task.hasFairnessKey()) table.addRow("Fairness key", task.getFairnessKey());
        table.printTo(output);
        printHistory(output, task);
    }

    public static void printKeyHistory(PrintWriter output, List<KeyHistoryEntry> entries) {
        Table table = new Table("TIME", "OUTCOME", "QUEUE", "TASK KEY", "ATTEMPTS", "AFTER");
        for (KeyHistoryEntry entry : entries) {
            table.addRow(
                    Instant.ofEpochMilli(entry.getTime()),
                    formatConstant(entry.getState()),
                    entry.getQueue(),
                    entry.getTaskKey(),
                    entry.getAttempt(),
                    Durations.formatElapsed(entry.getTime() - entry.getEnqueuedAt()));
        }
        table.printTo(output);
    }

    public static void printLeases(PrintWriter output, List<LeasedTask> tasks) {
        for (LeasedTask task : tasks) {
            Table table = new Table()
                    .addRow("Queue", task.getQueue())
                    .addRow("Task key", task.getTaskKey())
                    .addRow("Ordering key", task.getOrderingKey())
                    .addRow("Attempt", task.getAttempt());
            addBody(table, task.getPayload(), task.getHeadersMap());
            if (task.hasSignal())
                table.addRow(
                        "Signal " + task.getSignal().getName(),
                        task.getSignal().getTimedOut()
                                ? "(timed out)"
                                : formatBytes(task.getSignal().getPayload()));
            table.addRow("Idempotency key", task.getIdempotencyKey())
                    .addRow("Receipt", task.getReceipt())
                    .printTo(output);
            output.println();
        }
    }

    public static void printPayload(PrintWriter output, TaskPayload task) {
        Table table = new Table().addRow("Task ID", task.getTaskId());
        addBody(table, task.getPayload(), task.getHeadersMap());
        table.printTo(output);
    }

    private static void addBody(Table table, ByteString payload, Map<String, String> headers) {
        table.addRow("Payload", formatBytes(payload));
        headers.forEach((name, value) -> table.addRow("Header", name + "=" + value));
    }

    private static String formatBytes(ByteString bytes) {
        return bytes.isValidUtf8() ? bytes.toStringUtf8() : "(binary; use --json)";
    }

    public static void printRefusals(PrintWriter output, List<RepairResult> results) {
        Table table = new Table("TASK KEY", "PROBLEM", "DETAIL");
        for (RepairResult result : results) {
            table.addRow(
                    result.getTask().getTaskKey(),
                    result.getProblem().getCode(),
                    result.getProblem().getDetail());
        }
        table.printTo(output);
    }

    /** Prints the key's chain of tasks, the history of the first, and the commands that would let the key continue. */
    public static void printKey(PrintWriter output, String queue, String orderingKey, OrderingKey key) {
        output.println(escapeText("Ordering key " + orderingKey + " " + describeStatus(key) + "."));
        if (key.hasCurrentTask()) {
            output.println("Tasks waiting behind the first: " + key.getSuccessorCount() + "\n");
            List<TaskStatus> chain = new ArrayList<>(List.of(key.getCurrentTask()));
            chain.addAll(key.getSuccessorsList());
            printTasks(output, chain);
            long hiddenCount = key.getSuccessorCount() - key.getSuccessorsCount();
            if (hiddenCount > 0) output.println("... and " + hiddenCount + " more");
            printHistory(output, key.getCurrentTask());
        } else {
            output.println(
                    "That excludes scheduled tasks, which join the key when they are due; `fenceq search` finds them.");
        }
        String arguments = formatArguments(queue, orderingKey);
        output.println("\nFinished tasks:  fenceq key history " + arguments);
        if (key.getPaused()) output.println("\nResume the key:  fenceq key resume " + arguments);
        if (key.getStatus() == OrderingKey.Status.QUEUE_PAUSED) {
            output.println("\nResume the queue:  fenceq queue resume "
                    + formatArguments(key.getCurrentTask().getQueue()));
        }
        if (key.getStatus() == OrderingKey.Status.BLOCKED
                || key.getCurrentTask().getAwaitsRetry()) {
            output.println("\nRetry the first task now:  fenceq key retry " + arguments);
            output.println("Cancel it, run the rest:   fenceq key cancel --successors release " + arguments);
        }
    }

    private static String describeStatus(OrderingKey key) {
        String status = switch (key.getStatus()) {
            case IDLE -> "has no unfinished task";
            case AWAITING_WORKER ->
                "waits for a worker of queue " + key.getCurrentTask().getQueue() + ", or for a limit of that queue";
            case RUNNING -> "is running";
            case DELAYED ->
                "waits " + Durations.formatElapsed(key.getCurrentTask().getRemainingMillis())
                        + describeDelay(key.getCurrentTask());
            case BLOCKED -> "is BLOCKED until its first task is retried or cancelled";
            case KEY_PAUSED -> "is paused";
            case QUEUE_PAUSED ->
                "waits for the paused queue " + key.getCurrentTask().getQueue();
            case STATUS_UNSPECIFIED, UNRECOGNIZED -> "has an unknown status";
        };
        return key.getPaused() && key.getStatus() != OrderingKey.Status.KEY_PAUSED
                ? status + ", and is paused"
                : status;
    }

    private static String describeDelay(TaskStatus task) {
        if (task.hasAwaitedSignal()) return " for the signal " + task.getAwaitedSignal();
        return task.getAwaitsRetry() ? " for a retry" : " for the end of a delay";
    }

    private static String formatArguments(String... values) {
        List<String> words = new ArrayList<>();
        for (String value : values) {
            if (value.startsWith("-") && !words.contains("--")) words.add("--");
            words.add(quoteShellWord(value));
        }
        return String.join(" ", words);
    }

    private static void printHistory(PrintWriter output, TaskStatus task) {
        if (task.getHistoryCount() == 0) return;
        Table table = new Table("TIME", "ATTEMPT", "EVENT", "BY", "DETAIL");
        for (TaskEvent event : task.getHistoryList()) {
            table.addRow(
                    Instant.ofEpochMilli(event.getTime()),
                    event.getAttempt(),
                    formatConstant(event.getType()),
                    event.getActor(),
                    event.getDetail());
        }
        output.println("\nHistory of " + escapeText(task.getTaskKey()) + ":");
        table.printTo(output);
    }
}
