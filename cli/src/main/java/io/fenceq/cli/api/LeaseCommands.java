package io.fenceq.cli.api;

import com.google.protobuf.ByteString;
import io.fenceq.cli.output.Durations;
import io.fenceq.cli.output.ExitStatus;
import io.fenceq.cli.output.TaskView;
import io.fenceq.protocol.v1.CompleteTaskRequest;
import io.fenceq.protocol.v1.ExtendLeaseRequest;
import io.fenceq.protocol.v1.FailTaskRequest;
import io.fenceq.protocol.v1.LeaseTasksRequest;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.ReleaseTaskRequest;
import io.fenceq.protocol.v1.Request;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands with which a person or a script acts as a worker. */
final class LeaseCommands {
    private LeaseCommands() {}

    abstract static class ReceiptCommand extends ApiCommand {
        @Parameters(paramLabel = "RECEIPT", description = "From task lease or task extend.")
        String receipt = "";
    }

    @Command(
            name = "lease",
            description = "Start attempts of ready tasks, and print them. Exits with 3 if there is none.")
    static final class LeaseCommand extends ApiCommand {
        @Parameters(arity = "1..*", paramLabel = "QUEUE", description = "Names, or prefixes ending in *.")
        List<String> queues = List.of();

        @Option(names = "--max-tasks", paramLabel = "N", description = "Default: 1.")
        int maxTaskCount = 1;

        @Option(
                names = "--wait",
                paramLabel = "DURATION",
                converter = Durations.class,
                description = "How long to wait for a task; less than --timeout.")
        long waitMillis;

        @Option(
                names = "--lease",
                paramLabel = "DURATION",
                converter = Durations.class,
                description = "Default: the queue's.")
        @Nullable
        Long leaseMillis;

        @Option(names = "--worker-id", paramLabel = "NAME", description = "Shown in the task's history (default: cli).")
        String workerId = "cli";

        @Override
        ExitStatus runCommand() {
            if (waitMillis >= timeoutMillis)
                throw createUsageError(
                        "--wait must be less than --timeout, which is " + Durations.formatExact(timeoutMillis));
            var poll = LeaseTasksRequest.newBuilder()
                    .addAllQueues(queues)
                    .setMaxTasks(maxTaskCount)
                    .setWaitMillis(waitMillis)
                    .setWorkerId(workerId)
                    .setRequestId(UUID.randomUUID().toString());
            if (leaseMillis != null) poll.setLeaseMillis(leaseMillis);
            List<LeasedTask> tasks = sendRequest(Request.newBuilder().setLeaseTasks(poll))
                    .getLeaseTasks()
                    .getTasksList();
            if (!tasks.isEmpty()) return printResults(tasks, TaskView::printLeases);
            printNote("No task is ready.");
            return ExitStatus.NOT_FOUND;
        }
    }

    @Command(name = "complete", description = "Complete a leased task, or continue it with a next step.")
    static final class CompleteCommand extends ReceiptCommand {
        @Option(
                names = "--next-queue",
                paramLabel = "QUEUE",
                description =
                        "Continue the task in this queue, with the payload, headers and delay of the other options.")
        @Nullable
        String nextQueue;

        @Option(
                names = "--await-signal",
                paramLabel = "NAME",
                description = "The next step waits for this signal, for at most --signal-timeout.")
        @Nullable
        String signalName;

        @Option(
                names = "--signal-timeout",
                paramLabel = "DURATION",
                converter = Durations.class,
                description = "Required with --await-signal.")
        long signalTimeoutMillis;

        @Option(names = "--result", paramLabel = "TEXT", description = "At most 4 KiB, which 'task show' returns.")
        @Nullable
        String result;

        @Mixin
        ContentOptions content = new ContentOptions();

        @Override
        ExitStatus runCommand() throws IOException {
            var completion = CompleteTaskRequest.newBuilder().setReceipt(receipt);
            if ((signalName == null) != (signalTimeoutMillis == 0))
                throw createUsageError("--await-signal and --signal-timeout require each other");
            if (result != null) completion.setResult(ByteString.copyFromUtf8(result));
            if (nextQueue != null) {
                completion
                        .getNextStepBuilder()
                        .setQueue(nextQueue)
                        .setPayload(content.readPayload(this))
                        .putAllHeaders(content.headers)
                        .setDelayMillis(content.delayMillis);
                if (signalName != null)
                    completion
                            .getNextStepBuilder()
                            .getAwaitSignalBuilder()
                            .setName(signalName)
                            .setTimeoutMillis(signalTimeoutMillis);
            } else if (content.isGiven() || signalName != null) {
                throw createUsageError("a payload, header, delay or signal requires --next-queue");
            }
            return printResult(
                    sendRequest(Request.newBuilder().setCompleteTask(completion))
                            .getCompleteTask(),
                    nextQueue == null ? "Completed." : "Continued in queue " + nextQueue + ".");
        }
    }

    @Command(name = "fail", description = "Report that an attempt failed.")
    static final class FailCommand extends ReceiptCommand {
        @Option(names = "--error", paramLabel = "TEXT", description = "Recorded in the task's history.")
        String error = "";

        @Option(
                names = "--retry-delay",
                paramLabel = "DURATION",
                converter = Durations.class,
                description = "Default: the queue's backoff.")
        @Nullable
        Long retryDelayMillis;

        @Option(names = "--permanent", description = "Block or dead-letter the task instead of retrying it.")
        boolean isPermanent;

        @Override
        ExitStatus runCommand() {
            var failure = FailTaskRequest.newBuilder()
                    .setReceipt(receipt)
                    .setError(error)
                    .setPermanent(isPermanent);
            if (retryDelayMillis != null) failure.setRetryDelayMillis(retryDelayMillis);
            return printResult(
                    sendRequest(Request.newBuilder().setFailTask(failure)).getFailTask(), "Recorded the failure.");
        }
    }

    @Command(name = "release", description = "End an attempt without counting a failure.")
    static final class ReleaseCommand extends ReceiptCommand {
        @Option(
                names = "--delay",
                paramLabel = "DURATION",
                converter = Durations.class,
                description = "The time before the next hand-out.")
        long delayMillis;

        @Override
        ExitStatus runCommand() {
            var release = ReleaseTaskRequest.newBuilder().setReceipt(receipt).setDelayMillis(delayMillis);
            return printResult(
                    sendRequest(Request.newBuilder().setReleaseTask(release)).getReleaseTask(), "Released.");
        }
    }

    @Command(name = "extend", description = "Extend a lease, and print the receipt to use from now on.")
    static final class ExtendCommand extends ReceiptCommand {
        @Option(
                names = "--lease",
                paramLabel = "DURATION",
                converter = Durations.class,
                description = "Counted from now (default: as first leased).")
        @Nullable
        Long leaseMillis;

        @Override
        ExitStatus runCommand() {
            var extension = ExtendLeaseRequest.newBuilder().setReceipt(receipt);
            if (leaseMillis != null) extension.setLeaseMillis(leaseMillis);
            var result =
                    sendRequest(Request.newBuilder().setExtendLease(extension)).getExtendLease();
            return printResult(result, result.getReceipt());
        }
    }
}
