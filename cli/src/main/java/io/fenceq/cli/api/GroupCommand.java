package io.fenceq.cli.api;

import io.fenceq.cli.output.ExitStatus;
import io.fenceq.cli.output.GroupView;
import io.fenceq.protocol.v1.Request;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "group",
        description = "Show or change an ordering group.",
        subcommands = {GroupCommand.ShowCommand.class, GroupCommand.UpdateCommand.class})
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
        @Override
        ExitStatus runCommand() {
            Request.Builder request = Request.newBuilder();
            request.getUpdateGroupBuilder().setGroup(name);
            return printResult(sendRequest(request).getUpdateGroup(), GroupView::printGroup);
        }
    }
}
