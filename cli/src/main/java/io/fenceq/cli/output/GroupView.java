package io.fenceq.cli.output;

import io.fenceq.protocol.v1.Group;
import io.fenceq.protocol.v1.GroupEvent;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;

/** Prints ordering groups for people. */
public final class GroupView {
    private GroupView() {}

    public static void printGroup(PrintWriter output, Group group) {
        new Table()
                .addRow("Ordering group", group.getGroup())
                .addRow("Partitions", group.getPartitionCount())
                .addRow("Queues", group.getQueueCount())
                .addRow(
                        "Event retention",
                        group.getEventRetentionMillis() == 0
                                ? "no feed"
                                : Durations.formatExact(group.getEventRetentionMillis()))
                .printTo(output);
    }

    public static void printEvents(PrintWriter output, List<GroupEvent> events) {
        Table table = new Table("TIME", "EVENT", "QUEUE", "TASK KEY", "ORDERING KEY", "ATTEMPT", "BY", "DETAIL");
        for (GroupEvent event : events) {
            table.addRow(
                    Instant.ofEpochMilli(event.getTime()),
                    TaskView.formatConstant(event.getType()),
                    event.getQueue(),
                    event.getTaskKey(),
                    event.getOrderingKey(),
                    event.getAttempt(),
                    event.getActor(),
                    event.getDetail());
        }
        table.printTo(output);
    }
}
