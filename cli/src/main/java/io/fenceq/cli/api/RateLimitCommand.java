package io.fenceq.cli.api;

import io.fenceq.cli.output.ExitStatus;
import io.fenceq.cli.output.QueueView;
import io.fenceq.protocol.v1.RateLimit;
import io.fenceq.protocol.v1.Request;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "rate-limit",
        description = "List, set or delete the rate limits that queues share.",
        subcommands = {
            RateLimitCommand.ListCommand.class,
            RateLimitCommand.ShowCommand.class,
            RateLimitCommand.SetCommand.class,
            RateLimitCommand.DeleteCommand.class
        })
public final class RateLimitCommand {
    abstract static class NamedLimitCommand extends ApiCommand {
        @Parameters(index = "0", paramLabel = "NAME", description = "The rate limit's name.")
        String name = "";

        final ExitStatus printRateLimit(RateLimit limit) {
            return printResults(List.of(limit), QueueView::printRateLimits);
        }
    }

    @Command(name = "list", description = "List the rate limits, in name order.")
    static final class ListCommand extends ListingCommand<RateLimit> {
        @Parameters(arity = "0..1", paramLabel = "PREFIX", description = "Lists only the names that start with it.")
        String prefix = "";

        @Override
        Page<RateLimit> fetchPage(int pageSize, String pageToken) {
            Request.Builder request = Request.newBuilder();
            request.getListRateLimitsBuilder()
                    .setPrefix(prefix)
                    .setPageSize(pageSize)
                    .setPageToken(pageToken);
            var page = sendRequest(request).getListRateLimits();
            return new Page<>(page.getRateLimitsList(), page.getNextPageToken());
        }

        @Override
        void printTable(PrintWriter output, List<RateLimit> limits) {
            QueueView.printRateLimits(output, limits);
        }
    }

    @Command(name = "show", description = "Show a rate limit and the number of its queues.")
    static final class ShowCommand extends NamedLimitCommand {
        @Override
        ExitStatus runCommand() {
            Request.Builder request = Request.newBuilder();
            request.getGetRateLimitBuilder().setRateLimit(name);
            return printRateLimit(sendRequest(request).getGetRateLimit());
        }
    }

    @Command(name = "set", description = "Create or change a shared limit. 'queue update --rate-limit' adds queues.")
    static final class SetCommand extends NamedLimitCommand {
        @Option(
                names = "--max-dispatch-per-second",
                paramLabel = "RATE",
                description =
                        "Limits the hand-outs of all its queues together; 0 is no limit. Required without --max-leased.")
        @Nullable
        Double maxDispatchPerSecond;

        @Option(
                names = "--max-leased",
                paramLabel = "N",
                description = "Limits the leased tasks of all its queues together; 0 is no limit.")
        @Nullable
        Integer maxLeased;

        @Override
        ExitStatus runCommand() {
            Request.Builder request = Request.newBuilder();
            var update = request.getSetRateLimitBuilder().setRateLimit(name);
            if (maxDispatchPerSecond != null) update.setMaxDispatchPerSecond(maxDispatchPerSecond);
            if (maxLeased != null) update.setMaxLeased(maxLeased);
            return printRateLimit(sendRequest(request).getSetRateLimit());
        }
    }

    @Command(name = "delete", description = "Delete a rate limit that no queue uses.")
    static final class DeleteCommand extends NamedLimitCommand {
        @Mixin
        Confirmation confirmation = new Confirmation();

        @Override
        ExitStatus runCommand() throws IOException {
            confirmAction(confirmation, "Delete rate limit " + name + "?");
            Request.Builder request = Request.newBuilder();
            request.getDeleteRateLimitBuilder().setRateLimit(name);
            return printResult(sendRequest(request).getDeleteRateLimit(), "Deleted rate limit " + name + ".");
        }
    }
}
