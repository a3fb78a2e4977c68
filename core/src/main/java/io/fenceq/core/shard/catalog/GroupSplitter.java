package io.fenceq.core.shard.catalog;

import io.fenceq.core.format.RowKeys;
import io.fenceq.core.lease.ForeignShardReader;
import io.fenceq.core.proto.GroupRecord;
import io.fenceq.core.shard.RequestOperation;
import io.fenceq.protocol.SqsQueues;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.UpdateGroupRequest;
import io.fenceq.store.LeaseRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of one {@link GroupOperation} that raises a partition count. */
final class GroupSplitter {
    private final RequestOperation operation;
    private final UpdateGroupRequest update;
    /** The group whose row of {@link RowKeys#GROUP_DEDUPLICATION} has been read, or 0. */
    private long checkedGroupId;

    private boolean hasDeduplication;

    GroupSplitter(RequestOperation operation) {
        this.operation = operation;
        update = operation.request.getRequest().getUpdateGroup();
    }

    /** Returns {@code group} with the requested partition count, or null if the operation waits or has been refused. */
    @Nullable
    GroupRecord splitGroup(GroupRecord group) {
        int count = group.getPartitionCount();
        if (!update.hasPartitionCount() || update.getPartitionCount() == count) return group;
        if (update.getPartitionCount() % count != 0) {
            operation.failAfterCommit(
                    ErrorCode.QUEUE_CONFLICT,
                    "partitionCount=" + update.getPartitionCount() + " must be a multiple of " + count
                            + ", the partition count of group=" + group.getName());
            return null;
        }
        if (count == 1 && !update.getNarrowDeduplication() && !checkDeduplication(group)) return null;
        return group.toBuilder()
                .addEarlierPartitionCounts(count)
                .setPartitionCount(update.getPartitionCount())
                .setSplitEpoch(LeaseRecord.deriveEpochFromClock(operation.shard.context.getWallMillis()))
                .build();
    }

    private boolean checkDeduplication(GroupRecord group) {
        if (checkedGroupId != group.getGroupId()) {
            readDeduplication(group);
            return false;
        }
        // A release before 0.5.0, whose groups lack filtered keys, did not record its windows.
        if (!hasDeduplication && group.getHasFilteredKeys() && !SqsQueues.mayDeduplicateMessages(group.getName()))
            return true;
        operation.failAfterCommit(
                ErrorCode.QUEUE_CONFLICT,
                "any deduplication IDs of group=" + group.getName()
                        + " cover whole queues, and after a split they would be certain to cover only one ordering key; if that suffices, set narrowDeduplication");
        return false;
    }

    private void readDeduplication(GroupRecord group) {
        operation.beginWait();
        new ForeignShardReader(operation.shard.resources.pipelines, operation::isEnded)
                .readRows(
                        group.getFirstShard(),
                        List.of(RowKeys.forGroup(RowKeys.GROUP_DEDUPLICATION, group.getGroupId())),
                        result -> {
                            checkedGroupId = group.getGroupId();
                            hasDeduplication = result.values().get(0) != null;
                            operation.endWait();
                        });
    }
}
