package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.format.RowKeys;
import io.fenceq.core.proto.PartitionRecord;
import io.fenceq.store.WriteOperation;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A broker stops instead of committing a partition whose watermarks or counts are inconsistent. */
class PartitionInvariantTest {
    @Test
    void stopsIfReadWatermarkExceedsAllocatedIds() {
        assertStops("is not below taskIdLimit", record -> record.setReadWatermark(Long.MAX_VALUE));
    }

    @Test
    void stopsIfAckWatermarkPassesUnfinishedTask() {
        assertStops("unacknowledgedCount=1", record -> record.setAckWatermark(record.getReadWatermark()));
    }

    @Test
    void stopsIfUnfinishedTaskIsNotCounted() {
        assertStops("unacknowledgedCount=0", record -> record.setUnfinishedCountOffset(-1));
    }

    @Test
    void stopsIfCountExceedsUnfinishedTasks() {
        assertStops("unacknowledgedCount=2", record -> record.setUnfinishedCountOffset(1));
    }

    private static void assertStops(String expectedText, Consumer<PartitionRecord.Builder> corruption) {
        var broker = new SingleBroker();
        broker.createQueue("charges", "");
        broker.enqueueTasks("charges", "account-7", "charge-81");
        List<WriteOperation> writes = broker.convertSnapshot(
                (key, value) -> key[0] == RowKeys.PARTITION && key[key.length - 1] == RowKeys.RECORD_SUFFIX
                        ? corruptRecord(value, corruption)
                        : value);

        var failure = assertThrows(IllegalStateException.class, () -> {
            broker.restoreShards(writes, shard -> true);
            broker.call("lease_tasks {queues: 'charges' max_tasks: 1 wait_millis: 1000}");
        });
        assertTrue(failure.getMessage().contains(expectedText), failure.getMessage());
    }

    private static byte[] corruptRecord(byte[] value, Consumer<PartitionRecord.Builder> corruption) {
        var record = assertDoesNotThrow(() -> PartitionRecord.parseFrom(value)).toBuilder();
        if (record.getReadWatermark() > 0) corruption.accept(record);
        return record.build().toByteArray();
    }
}
