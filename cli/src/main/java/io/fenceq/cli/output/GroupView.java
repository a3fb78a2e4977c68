package io.fenceq.cli.output;

import io.fenceq.protocol.v1.Group;
import java.io.PrintWriter;

/** Prints ordering groups for people. */
public final class GroupView {
    private GroupView() {}

    public static void printGroup(PrintWriter output, Group group) {
        new Table()
                .addRow("Ordering group", group.getGroup())
                .addRow("Partitions", group.getPartitionCount())
                .addRow("Queues", group.getQueueCount())
                .printTo(output);
    }
}
