package io.fenceq.cli.api;

import com.google.common.collect.ImmutableMap;
import io.fenceq.cli.output.ClusterView;
import io.fenceq.cli.output.Durations;
import io.fenceq.cli.output.ExitStatus;
import io.fenceq.cli.output.QueueView;
import io.fenceq.core.common.QueueDefaults;
import io.fenceq.protocol.v1.BacklogOrder;
import io.fenceq.protocol.v1.CreateQueueRequest;
import io.fenceq.protocol.v1.DeleteQueueRequest;
import io.fenceq.protocol.v1.GetQueueRequest;
import io.fenceq.protocol.v1.ListQueuesRequest;
import io.fenceq.protocol.v1.Queue;
import io.fenceq.protocol.v1.QueueBacklog;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.UpdateQueueRequest;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(
        name = "queue",
        description = "List, create, change, pause or delete queues.",
        subcommands = {
            QueueCommand.ListCommand.class,
            QueueCommand.TopCommand.class,
            QueueCommand.ShowCommand.class,
            QueueCommand.CreateCommand.class,
            QueueCommand.UpdateCommand.class,
            QueueCommand.PauseCommand.class,
            QueueCommand.ResumeCommand.class,
            QueueCommand.DeleteCommand.class
        })
public final class QueueCommand {
    abstract static class NamedQueueCommand extends ApiCommand {
        @Parameters(index = "0", paramLabel = "QUEUE", description = "The queue's name.")
        String queue = "";

        final Queue updateQueue(UpdateQueueRequest.Builder update) {
            return sendRequest(Request.newBuilder().setUpdateQueue(update.setQueue(queue)))
                    .getUpdateQueue();
        }

        final Queue setPaused(boolean isPaused) {
            return updateQueue(UpdateQueueRequest.newBuilder()
                    .setSettings(QueueSettings.newBuilder().setPaused(isPaused)));
        }
    }

    static final class SettingOptions {
        @Option(
                names = "--lease",
                paramLabel = "DURATION",
                converter = Durations.class,
                description = "The time after which an unfinished attempt is handed out again.")
        @Nullable
        Long leaseMillis;

        @Option(
                names = "--max-attempts",
                paramLabel = "N",
                description = "The number of failures that blocks a task; 0 is no limit.")
        @Nullable
        Integer maxAttempts;

        @Option(
                names = "--retry-initial",
                paramLabel = "DURATION",
                converter = Durations.class,
                description = "The backoff after the first failure, which doubles each time.")
        @Nullable
        Long retryInitialMillis;

        @Option(
                names = "--retry-max",
                paramLabel = "DURATION",
                converter = Durations.class,
                description = "The longest backoff.")
        @Nullable
        Long retryMaxMillis;

        @Option(
                names = "--key-retention",
                paramLabel = "DURATION",
                converter = RetentionConverter.class,
                description = "How long a finished task's key is remembered, or 'forever'.")
        @Nullable
        Long retentionMillis;

        @Option(
                names = "--dead-letter",
                negatable = true,
                description = "Dead-letter a task instead of blocking its key, which lets its successors overtake it.")
        @Nullable
        Boolean isDeadLettering;

        @Option(
                names = "--max-dispatch-per-second",
                paramLabel = "RATE",
                description = "Limits the hand-outs of the whole queue; 0 is no limit.")
        @Nullable
        Double maxDispatchPerSecond;

        @Option(
                names = "--max-leased",
                paramLabel = "N",
                description = "Limits the leased tasks of the whole queue; 0 is no limit.")
        @Nullable
        Integer maxLeased;

        @Option(
                names = "--priority",
                paramLabel = "N",
                description = "0 to 100; a worker of several queues serves the higher one first.")
        @Nullable
        Integer priority;

        @Option(
                names = "--rate-limit",
                paramLabel = "NAME",
                description = "A limit to share with other queues, from 'rate-limit set'; '' is none.")
        @Nullable
        String rateLimit;

        @Option(names = "--label", paramLabel = "NAME=VALUE", description = "Text to store with the queue. Repeatable.")
        Map<String, String> labels = new HashMap<>();

        QueueSettings createSettings() {
            QueueSettings.Builder settings = QueueSettings.newBuilder();
            if (leaseMillis != null) settings.setLeaseMillis(leaseMillis);
            if (maxAttempts != null) settings.setMaxAttempts(maxAttempts);
            if (retryInitialMillis != null) settings.setRetryInitialMillis(retryInitialMillis);
            if (retryMaxMillis != null) settings.setRetryMaxMillis(retryMaxMillis);
            if (retentionMillis != null) settings.setTaskKeyRetentionMillis(retentionMillis);
            if (isDeadLettering != null) settings.setDeadLetter(isDeadLettering);
            if (maxDispatchPerSecond != null) settings.setMaxDispatchPerSecond(maxDispatchPerSecond);
            if (priority != null) settings.setPriority(priority);
            if (maxLeased != null) settings.setMaxLeased(maxLeased);
            if (rateLimit != null) settings.setRateLimit(rateLimit);
            return settings.build();
        }
    }

    static final class RetentionConverter implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return text.equals("forever") ? Long.valueOf(QueueDefaults.RETAIN_FOREVER) : new Durations().convert(text);
        }
    }

    @Command(name = "list", description = "List queues and their task counts, in name order.")
    static final class ListCommand extends ListingCommand<Queue> {
        @Parameters(arity = "0..1", paramLabel = "PREFIX", description = "Lists only the names that start with it.")
        String prefix = "";

        @Override
        Page<Queue> fetchPage(int pageSize, String pageToken) {
            var listing = ListQueuesRequest.newBuilder()
                    .setPrefix(prefix)
                    .setPageSize(pageSize)
                    .setPageToken(pageToken);
            var page = sendRequest(Request.newBuilder().setListQueues(listing)).getListQueues();
            return new Page<>(page.getQueuesList(), page.getNextPageToken());
        }

        @Override
        void printTable(PrintWriter output, List<Queue> queues) {
            QueueView.printQueues(output, queues);
        }
    }

    @Command(name = "top", description = "List the queues with the largest backlog, or another figure; at most 1,000.")
    static final class TopCommand extends ListingCommand<QueueBacklog> {
        @Parameters(arity = "0..1", paramLabel = "PREFIX", description = "Lists only the names that start with it.")
        String prefix = "";

        @Option(
                names = "--by",
                paramLabel = "FIGURE",
                converter = BacklogOrders.class,
                completionCandidates = BacklogOrders.class,
                description = "One of ${COMPLETION-CANDIDATES} (default: backlog).")
        BacklogOrder order = BacklogOrder.UNFINISHED_TASKS;

        @Override
        Page<QueueBacklog> fetchPage(int pageSize, String pageToken) {
            Request.Builder request = Request.newBuilder();
            request.getListBacklogsBuilder()
                    .setSortBy(order)
                    .setPrefix(prefix)
                    .setPageSize(pageSize)
                    .setPageToken(pageToken);
            var page = sendRequest(request).getListBacklogs();
            if (page.getPartial()) printNote("Some shards were not counted, so the figures are incomplete.");
            if (page.getTruncated()) printNote("The ranking ends after 1,000 queues; give a prefix to see others.");
            return new Page<>(page.getQueuesList(), page.getNextPageToken());
        }

        @Override
        void printTable(PrintWriter output, List<QueueBacklog> queues) {
            ClusterView.printBacklogs(output, queues);
        }
    }

    static final class BacklogOrders implements ITypeConverter<BacklogOrder>, Iterable<String> {
        private static final ImmutableMap<String, BacklogOrder> ORDERS_BY_NAME = ImmutableMap.of(
                "backlog", BacklogOrder.UNFINISHED_TASKS,
                "age", BacklogOrder.OLDEST_READY,
                "held", BacklogOrder.OLDEST_HELD,
                "blocked", BacklogOrder.BLOCKED_TASKS,
                "dead-lettered", BacklogOrder.DEAD_LETTERED_TASKS,
                "failures", BacklogOrder.RECENT_FAILURES);

        @Override
        public BacklogOrder convert(String text) {
            BacklogOrder order = ORDERS_BY_NAME.get(text);
            if (order == null)
                throw new TypeConversionException("'" + text + "' is not one of " + String.join(", ", this));
            return order;
        }

        @Override
        public Iterator<String> iterator() {
            return ORDERS_BY_NAME.keySet().iterator();
        }
    }

    @Command(name = "show", description = "Show a queue's settings, task counts and partitions.")
    static final class ShowCommand extends NamedQueueCommand {
        @Override
        ExitStatus runCommand() {
            var request = Request.newBuilder()
                    .setGetQueue(GetQueueRequest.newBuilder().setQueue(queue));
            return printResult(sendRequest(request).getGetQueue(), QueueView::printQueue);
        }
    }

    @Command(name = "create", description = "Create a queue, or confirm that an identical one exists.")
    static final class CreateCommand extends NamedQueueCommand {
        @Option(
                names = "--group",
                required = true,
                paramLabel = "NAME",
                description =
                        "The ordering group: its queues share the order of each key. An independent queue names itself.")
        String orderingGroup = "";

        @Option(
                names = "--partitions",
                paramLabel = "N",
                description = "Fixed for the group (default: the group's, or 1).")
        @Nullable
        Integer partitionCount;

        @Mixin
        SettingOptions settings = new SettingOptions();

        @Override
        ExitStatus runCommand() {
            var creation = CreateQueueRequest.newBuilder()
                    .setQueue(queue)
                    .setOrderingGroup(orderingGroup)
                    .setSettings(settings.createSettings())
                    .putAllLabels(settings.labels);
            if (partitionCount != null) creation.setPartitionCount(partitionCount);
            return printResult(
                    sendRequest(Request.newBuilder().setCreateQueue(creation)).getCreateQueue(), QueueView::printQueue);
        }
    }

    @Command(name = "update", description = "Change the given settings of a queue.")
    static final class UpdateCommand extends NamedQueueCommand {
        @Mixin
        SettingOptions settings = new SettingOptions();

        @Option(names = "--remove-label", paramLabel = "NAME", description = "Repeatable.")
        List<String> removedLabels = new ArrayList<>();

        @Override
        ExitStatus runCommand() {
            QueueSettings changes = settings.createSettings();
            if (changes.equals(QueueSettings.getDefaultInstance())
                    && settings.labels.isEmpty()
                    && removedLabels.isEmpty()) {
                throw createUsageError("no setting to change was given");
            }
            var update = UpdateQueueRequest.newBuilder()
                    .setSettings(changes)
                    .putAllLabels(settings.labels)
                    .addAllRemovedLabels(removedLabels);
            return printResult(updateQueue(update), QueueView::printQueue);
        }
    }

    @Command(name = "pause", description = "Stop hand-outs. Enqueues and running attempts continue.")
    static final class PauseCommand extends NamedQueueCommand {
        @Override
        ExitStatus runCommand() {
            return printResult(setPaused(true), "Paused queue " + queue + ".");
        }
    }

    @Command(name = "resume", description = "Resume hand-outs.")
    static final class ResumeCommand extends NamedQueueCommand {
        @Override
        ExitStatus runCommand() {
            return printResult(setPaused(false), "Resumed queue " + queue + ".");
        }
    }

    @Command(name = "delete", description = "Delete a queue that has no unfinished or dead-lettered task.")
    static final class DeleteCommand extends NamedQueueCommand {
        @Mixin
        Confirmation confirmation = new Confirmation();

        @Override
        ExitStatus runCommand() throws IOException {
            confirmAction(
                    confirmation, "Delete queue " + queue + ", and forget the task keys that detect its duplicates?");
            var request = Request.newBuilder()
                    .setDeleteQueue(DeleteQueueRequest.newBuilder().setQueue(queue));
            return printResult(sendRequest(request).getDeleteQueue(), "Deleted queue " + queue + ".");
        }
    }
}
