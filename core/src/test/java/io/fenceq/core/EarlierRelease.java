package io.fenceq.core;

import io.fenceq.core.format.RowKeys;
import io.fenceq.core.format.RowValues;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.proto.KeyRecord;
import io.fenceq.core.proto.QueueDescriptor;

/** Gives groups and pauses the form that they have in release 0.4.1, for {@link SingleBroker#convertSnapshot}. */
final class EarlierRelease {
    private EarlierRelease() {}

    /** Returns null if that release has no row with {@code key}. */
    static byte[] convertValue(byte[] key, byte[] value) {
        if (key[0] == RowKeys.PAUSED_KEY) return null;
        if (key[0] == RowKeys.KEY)
            return RowValues.parseValue(KeyRecord.parser(), value).toBuilder()
                    .clearPausedGroupId()
                    .build()
                    .toByteArray();
        if (key[0] == RowKeys.GROUP_NAME)
            return RowValues.parseValue(GroupRecord.parser(), value).toBuilder()
                    .clearHasFilteredKeys()
                    .build()
                    .toByteArray();
        if (key[0] != RowKeys.QUEUE_NAME
                && (key[0] != RowKeys.PARTITION || key[key.length - 1] != RowKeys.DESCRIPTOR_SUFFIX)) return value;
        var queue = RowValues.parseValue(QueueDescriptor.parser(), value).toBuilder();
        queue.getGroupBuilder().clearHasFilteredKeys();
        return queue.build().toByteArray();
    }
}
