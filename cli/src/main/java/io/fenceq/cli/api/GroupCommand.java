package io.fenceq.cli.api;

import io.fenceq.cli.output.Durations;
import io.fenceq.cli.output.ExitStatus;
import io.fenceq.cli.output.GroupView;
import io.fenceq.protocol.Waits;
import io.fenceq.protocol.v1.ListEventsResponse;
import io.fenceq.protocol.v1.Request;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "group",
        description = "Show or change an ordering group, or read its change feed.",
        subcommands = {
            GroupCommand.ShowCommand.class,
            GroupCommand.UpdateCommand.class,
            GroupCommand.EventsCommand.class
        })
public final class GroupCommand {
    abstract static class NamedGroupCommand extends ApiCommand {
        @Parameters(index = "0", paramLabel = "GROUP", description = "The ordering group's name.")
        String name = "";
    }

    @Command(name = "show", description = "Show an ordering group's settings and the number of its queues.")
    static final class ShowCommand extends NamedGroupCommand {
        @Override
        ExitStatus runCommand() {
            Request.Builder request = Request.newBuilder();
            request.getGetGroupBuilder().setGroup(name);
            return printResult(sendRequest(request).getGetGroup(), GroupView::printGroup);
        }
    }

    @Command(name = "update", description = "Change the given settings of an ordering group.")
    static final class UpdateCommand extends NamedGroupCommand {
        @Option(
                names = "--event-retention",
                paramLabel = "DURATION",
                converter = Durations.class,
                description = "How long the change feed keeps events; 0s turns it off and discards them.")
        @Nullable
        Long eventRetentionMillis;

        @Option(
                names = "--partitions",
                paramLabel = "COUNT",
                description = "Splits the group. A multiple of its partition count; it cannot be lowered again.")
        @Nullable
        Integer partitionCount;

        @Option(
                names = "--narrow-deduplication",
                description =
                        "Splits the group although its deduplication IDs will then cover only one ordering key, not a whole queue.")
        boolean narrowsDeduplication;

        @Mixin
        Confirmation confirmation = new Confirmation();

        @Override
        ExitStatus runCommand() throws IOException {
            if (eventRetentionMillis != null && eventRetentionMillis == 0)
                confirmAction(
                        confirmation, "Turn off the change feed of group " + name + ", and discard all its events?");
            Request.Builder request = Request.newBuilder();
            if (eventRetentionMillis != null)
                request.getUpdateGroupBuilder().setEventRetentionMillis(eventRetentionMillis);
            request.getUpdateGroupBuilder().setGroup(name).setNarrowDeduplication(narrowsDeduplication);
            if (partitionCount != null) request.getUpdateGroupBuilder().setPartitionCount(partitionCount);
            return printResult(sendRequest(request).getUpdateGroup(), GroupView::printGroup);
        }
    }

    @Command(name = "events", description = "Print the change feed, and then the cursor from which to continue.")
    static final class EventsCommand extends NamedGroupCommand {
        private static final int PAGE_SIZE = 10_000;

        @Option(names = "--cursor", paramLabel = "CURSOR", description = "Default: the oldest retained event.")
        String cursor = "";

        @Option(
                names = "--follow",
                description = "Wait for further events until stopped, and print a cursor after each page.")
        boolean isFollowing;

        @Override
        ExitStatus runCommand() throws IOException {
            Request.Builder request = Request.newBuilder();
            var listing = request.getListEventsBuilder()
                    .setGroup(name)
                    .setCursor(cursor)
                    .setPageSize(PAGE_SIZE)
                    .setWaitMillis(isFollowing ? Waits.MAX_WAIT_MILLIS : 0);

            while (true) {
                ListEventsResponse page = sendRequest(request).getListEvents();
                if (page.getEventsCount() > 0) printResults(page.getEventsList(), GroupView::printEvents);
                if (getOutput().checkError()) throw new IOException("standard output could not be written");
                boolean isEnd = !isFollowing && !page.getHasMore();
                if (isEnd || (isFollowing && page.getEventsCount() > 0))
                    printNote("Continue with --cursor " + page.getCursor());
                if (isEnd) return ExitStatus.SUCCESS;

                listing.setCursor(page.getCursor());
            }
        }
    }
}
