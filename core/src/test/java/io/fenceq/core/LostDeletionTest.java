package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.common.Context;
import io.fenceq.protocol.v1.LeasedTask;
import org.junit.jupiter.api.Test;

class LostDeletionTest {
    @Test
    void keepsTaskIdsIncreasingIfTheCatalogLosesTheDeletionOfAGroup() {
        var broker = new SingleBroker();
        broker.call("create_queue {queue: 'in-catalog-shard' ordering_group: 'other'}");
        broker.createQueue("q", "");
        var snapshot = broker.takeSnapshot();
        for (int index = 0; index < 30; index++) broker.enqueueTasks("q", "a", "task-" + index);
        broker.drainTasks();
        broker.enqueueTasks("q", "a", "old");
        LeasedTask oldTask = broker.leaseTask("old");
        broker.completeTask(oldTask);
        broker.call("delete_queue {queue: 'q'}");

        broker.restoreShards(snapshot, shard -> shard == Context.CATALOG_SHARD);
        broker.createQueue("q", "");
        broker.enqueueTasks("q", "a", "new");

        assertTrue(broker.leaseTask("new").getTaskId() > oldTask.getTaskId());
    }
}
