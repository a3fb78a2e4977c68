package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.CatalogRecord;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.store.testing.KnownIssue;
import org.junit.jupiter.api.Test;

class RecreatedGroupTest {
    private final SingleBroker broker = new SingleBroker();

    @Test
    void taskIdsOfAKeyIncreaseAcrossRecreationsOfItsGroup() {
        long previousTaskId = 0;
        for (int creation = 0; creation < 3; creation++) {
            broker.createQueue("payouts", "");
            for (int index = 0; index < 20; index++) {
                broker.enqueueTasks("payouts", "account-7", "payout-" + index);
                LeasedTask task = broker.leaseTask("payout-" + index);
                assertTrue(task.getTaskId() > previousTaskId, task.getTaskId() + " follows " + previousTaskId);
                previousTaskId = task.getTaskId();
                broker.completeTask(task);
            }
            broker.call("delete_queue {queue: 'payouts'}");
            broker.restart();
        }
    }

    @Test
    void taskIdsExceedThoseOfAGroupThatWasDeletedBeforeRelease041() {
        broker.createQueue("payouts", "");
        for (int index = 0; index <= 10; index++) broker.enqueueTasks("payouts", "account-7", "payout-" + index);
        long deletedTaskId = broker.getTask("payouts", "payout-10").getTaskId();
        broker.drainTasks();
        broker.call("delete_queue {queue: 'payouts'}");
        broker.restartWithWrites(broker.convertSnapshot((key, value) -> key[0] == RowKeys.CATALOG && key.length == 1
                ? RowValues.parseValue(CatalogRecord.parser(), value).toBuilder()
                        .clearMaxDeletedTaskId()
                        .build()
                        .toByteArray()
                : value));
        broker.createQueue("payouts", "");
        broker.enqueueTasks("payouts", "account-7", "new");

        long newTaskId = broker.leaseTask("new").getTaskId();

        KnownIssue.expectFailure(
                " follows ", () -> assertTrue(newTaskId > deletedTaskId, newTaskId + " follows " + deletedTaskId));
    }

    @Test
    void taskIdsExceedThoseThatThePartitionLostBeforeItsDeletion() {
        broker.call("create_queue {queue: 'in-catalog-shard' ordering_group: 'other'}");
        broker.createQueue("payouts", "");
        var snapshot = broker.takeSnapshot();
        for (int index = 0; index <= 30; index++) broker.enqueueTasks("payouts", "account-7", "lost-" + index);
        long lostTaskId = broker.getTask("payouts", "lost-30").getTaskId();

        broker.restoreShards(snapshot, shard -> shard == 1);
        broker.call("delete_queue {queue: 'payouts'}");
        broker.createQueue("payouts", "");
        broker.enqueueTasks("payouts", "account-7", "new");

        long newTaskId = broker.leaseTask("new").getTaskId();
        assertTrue(newTaskId > lostTaskId, newTaskId + " follows " + lostTaskId);
    }
}
