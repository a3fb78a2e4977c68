package io.fenceq.cli.api;

import io.fenceq.cli.output.ExitStatus;
import io.fenceq.cli.output.Failures;
import io.fenceq.cli.output.TaskView;
import io.fenceq.cli.output.TerminalText;
import io.fenceq.protocol.v1.OrderingKeyMatch;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.SearchTasksRequest;
import io.fenceq.protocol.v1.SearchTasksResponse;
import java.io.PrintWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "search", description = "Find an ordering key or a task key in all queues, and show why it is stuck.")
public final class SearchCommand extends ApiCommand {
    private static final int MAX_DETAILED_KEYS = 3;

    @Parameters(paramLabel = "KEY", description = "A whole ordering key or task key.")
    String text = "";

    @Option(
            names = "--prefix",
            paramLabel = "PREFIX",
            description = "Search only the queues whose names start with it.")
    String prefix = "";

    @Option(
            names = "--queue",
            paramLabel = "QUEUE",
            description = "Search only this queue, as with a token that covers no prefix.")
    @Nullable
    String queue;

    @Override
    ExitStatus runCommand() {
        var search = SearchTasksRequest.newBuilder().setText(text).setPrefix(prefix);
        if (queue != null) search.setQueue(queue);
        SearchTasksResponse matches =
                sendRequest(Request.newBuilder().setSearchTasks(search)).getSearchTasks();
        printResult(matches, this::printMatches);
        if (matches.getTruncated()) printNote("There may be more matches; narrow the search with --prefix.");
        if (matches.getTasksCount() + matches.getOrderingKeysCount() > 0) return ExitStatus.SUCCESS;
        if (matches.getTruncated()) {
            printNote(Failures.ERROR_PREFIX + "the search timed out before it had read all queues");
            return ExitStatus.OUTCOME_UNKNOWN;
        }
        printNote("No task has the key " + text
                + ", and no ordering key of that name is paused or has an unfinished task or a history.");
        return ExitStatus.NOT_FOUND;
    }

    private void printMatches(PrintWriter output, SearchTasksResponse matches) {
        List<OrderingKeyMatch> keys = matches.getOrderingKeysList();
        for (OrderingKeyMatch match : keys) {
            output.println("Found in ordering group " + match.getOrderingGroup() + " (queue " + match.getQueue() + ")");
            if (match.hasScheduledTaskKey())
                output.println(TerminalText.escapeText(
                        "Its scheduled tasks in that queue include " + match.getScheduledTaskKey()));
            if (keys.size() > MAX_DETAILED_KEYS) continue;
            TaskView.printKey(
                    output,
                    match.getQueue(),
                    text,
                    KeyCommand.fetchKey(this, match.getQueue(), text, KeyCommand.DEFAULT_SUCCESSOR_LIMIT));
            output.println();
        }
        if (matches.getTasksCount() == 1) TaskView.printTask(output, matches.getTasks(0));
        else if (matches.getTasksCount() > 1) TaskView.printTasks(output, matches.getTasksList());
    }
}
