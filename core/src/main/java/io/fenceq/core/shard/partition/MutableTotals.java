package io.fenceq.core.shard.partition;

import io.fenceq.core.proto.PartitionTotals;

/** A {@link PartitionTotals} that changes in place, so that a long-lived partition refers to no young object. */
final class MutableTotals {
    long partitionCount;
    long completedCount;
    long cancelledCount;

    void setCounts(long newPartitionCount, long newCompletedCount, long newCancelledCount) {
        partitionCount = newPartitionCount;
        completedCount = newCompletedCount;
        cancelledCount = newCancelledCount;
    }

    void copyFrom(MutableTotals other) {
        setCounts(other.partitionCount, other.completedCount, other.cancelledCount);
    }

    void copyFrom(PartitionTotals other) {
        setCounts(other.getPartitionCount(), other.getCompletedCount(), other.getCancelledCount());
    }

    void addTotals(MutableTotals addend, int sign) {
        partitionCount += sign * addend.partitionCount;
        completedCount += sign * addend.completedCount;
        cancelledCount += sign * addend.cancelledCount;
    }

    PartitionTotals toMessage() {
        return PartitionTotals.newBuilder()
                .setPartitionCount(partitionCount)
                .setCompletedCount(completedCount)
                .setCancelledCount(cancelledCount)
                .build();
    }
}
