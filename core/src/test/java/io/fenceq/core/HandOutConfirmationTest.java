package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.protocol.v1.LeasedTask;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HandOutConfirmationTest {
    private final SingleBroker broker = new SingleBroker();
    private LeasedTask task;

    @BeforeEach
    void leaseTask() {
        broker.createQueue("q", "");
        broker.enqueueTasks("q", "a", "charge");
        task = broker.call("lease_tasks {queues: 'q' requires_confirmation: true}")
                .getLeaseTasks()
                .getTasks(0);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
        extend_lease, return_task: true,     1
        release_task, undelivered: true,     1
        extend_lease, confirm_only: true,    0
        extend_lease, lease_millis: 100,     0
        release_task, keep_receipt: true,    0
        fail_task,    retry_delay_millis: 0, 0
        """)
    void countsAnAttemptAsUnconfirmedUntilAWorkerUsesItsReceipt(String operation, String fields, int expectedCount) {
        broker.advanceMillis(31_000);
        useReceipt(operation, fields);
        broker.restart();
        broker.advanceMillis(31_000);
        assertEquals(expectedCount, broker.leaseTask("charge").getUnconfirmedAttemptCount());
    }

    @ParameterizedTest
    @CsvSource({"sqs:attribute:RedrivePolicy, 2", "team, 0"})
    void countsLostNativeHandOutAsUnconfirmedUnderRedrivePolicy(String label, int expectedCount) {
        broker.call("update_queue {queue: 'q' labels {key: '" + label + "' value: '{}'}}");
        broker.enqueueTasks("q", "b", "payout");
        broker.leaseTask("payout");
        useReceipt("complete_task", "");
        broker.restart();
        broker.advanceMillis(31_000);
        assertEquals(expectedCount, broker.leaseTask("payout").getUnconfirmedAttemptCount());
    }

    @Test
    void recordsRedrivePolicyOfEarlierReleaseWhenQueueIsRead() {
        broker.call("update_queue {queue: 'q' labels {key: 'sqs:attribute:RedrivePolicy' value: '{}'}}");
        restartWithDescriptorOfEarlierRelease();

        broker.call("get_queue {queue: 'q'}");
        broker.restart();

        broker.enqueueTasks("q", "b", "payout");
        assertTrue(broker.leaseTask("payout").getUnconfirmed());
    }

    @Test
    void countsLostNativeHandOutAsUnconfirmedInAnUnreadQueueOfEarlierRelease() {
        broker.call("update_queue {queue: 'q' labels {key: 'sqs:attribute:RedrivePolicy' value: '{}'}}");
        broker.enqueueTasks("q", "b", "payout");
        restartWithDescriptorOfEarlierRelease();

        assertTrue(broker.leaseTask("payout").getUnconfirmed());
    }

    @ParameterizedTest
    @CsvSource({"true, ''", "false, requires_confirmation: false"})
    void requiresNoConfirmationIfAQueueOfEarlierReleaseIsKnownToLackAPolicy(boolean isQueueRead, String fields) {
        broker.enqueueTasks("q", "b", "payout");
        restartWithDescriptorOfEarlierRelease();
        if (isQueueRead) broker.call("get_queue {queue: 'q'}");

        assertFalse(broker.call("lease_tasks {queues: 'q' " + fields + "}")
                .getLeaseTasks()
                .getTasks(0)
                .getUnconfirmed());
    }

    private void restartWithDescriptorOfEarlierRelease() {
        byte[] descriptorKey = RowKeys.forPartition(task.getQueueId(), RowKeys.DESCRIPTOR_SUFFIX);
        broker.restartWithWrites(broker.convertSnapshot((key, value) -> Arrays.equals(key, descriptorKey)
                ? RowValues.parseValue(QueueDescriptor.parser(), value).toBuilder()
                        .clearHasRedrivePolicy()
                        .build()
                        .toByteArray()
                : value));
    }

    @Test
    void beginsTheNextStepWithoutUnconfirmedAttempts() {
        useReceipt("complete_task", "next_step {queue: 'q' payload: ''}");
        assertEquals(0, broker.leaseTasks().get(0).getUnconfirmedAttemptCount());
    }

    @Test
    void doesNotRestoreAReleasedLeaseByALateConfirmation() {
        useReceipt("release_task", "keep_receipt: true");
        useReceipt("extend_lease", "confirm_only: true");
        assertEquals(2, broker.leaseTask("charge").getAttempt());
    }

    @Test
    void doesNotEndARestoredLeaseByACopyOfARelease() {
        useReceipt("release_task", "keep_receipt: true request_id: 'r'");
        useReceipt("extend_lease", "lease_millis: 600000");
        useReceipt("release_task", "keep_receipt: true request_id: 'r'");
        assertEquals(List.of(), broker.leaseTasks());
    }

    private void useReceipt(String operation, String fields) {
        broker.call(operation + " {receipt: '" + task.getReceipt() + "' " + fields + "}");
    }
}
