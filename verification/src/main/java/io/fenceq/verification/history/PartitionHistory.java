package io.fenceq.verification.history;

import static io.fenceq.verification.history.ViolationType.REGRESSED_WATERMARK;

import io.fenceq.protocol.v1.Partition;
import java.util.concurrent.atomic.AtomicLong;

/** The sampled watermarks and owners of one queue partition. Thread-safe. */
final class PartitionHistory {
    /** The highest watermarks so far, with the owner and times of the latest sample. */
    record Sample(long readWatermark, long ackWatermark, String owner, long sentNanos, long receivedNanos) {}

    /** Every tenure that began before {@code afterNanos} had ended by {@code knownNanos}. */
    private record OwnerChange(long afterNanos, long knownNanos) {}

    /** What a sample must at least show, given what was known when its request was sent. */
    record Floor(long readWatermark, long ackWatermark) {}

    private static final Sample NO_SAMPLE = new Sample(0, 0, "", Long.MIN_VALUE, Long.MIN_VALUE);
    private static final OwnerChange NO_OWNER_CHANGE = new OwnerChange(Long.MIN_VALUE, Long.MIN_VALUE);

    private final AtomicLong highestCommittedTaskId = new AtomicLong();
    private volatile Sample sample = NO_SAMPLE;
    private volatile OwnerChange ownerChange = NO_OWNER_CHANGE;

    Sample getSample() {
        return sample;
    }

    void recordCommittedTaskId(long taskId) {
        if (taskId > highestCommittedTaskId.get()) {
            highestCommittedTaskId.accumulateAndGet(taskId, Math::max);
        }
    }

    Floor getFloor() {
        return new Floor(highestCommittedTaskId.get(), sample.ackWatermark());
    }

    /** True if a receipt from {@code receiptNanos} was known to be from an ended tenure at {@code sentNanos}. */
    boolean isEpochStale(long receiptNanos, long sentNanos) {
        OwnerChange change = ownerChange;
        return receiptNanos < change.afterNanos() && change.knownNanos() < sentNanos;
    }

    synchronized void recordSample(
            Partition partition, Floor floor, long sentNanos, long nowNanos, String name, ViolationLog violations) {
        long readWatermark = partition.getReadWatermark();
        long ackWatermark = partition.getAckWatermark();
        if (readWatermark < floor.readWatermark() || ackWatermark < floor.ackWatermark()) {
            violations.addViolation(
                    REGRESSED_WATERMARK,
                    "readWatermark=" + readWatermark + ", ackWatermark=" + ackWatermark + " after " + floor,
                    name + ", owner " + partition.getOwner());
        }
        if (ackWatermark > readWatermark) {
            violations.addViolation(
                    REGRESSED_WATERMARK,
                    "ackWatermark=" + ackWatermark + " exceeds readWatermark=" + readWatermark,
                    name);
        }
        Sample previous = sample;
        if (previous.receivedNanos() < sentNanos && !previous.owner().equals(partition.getOwner())) {
            ownerChange = new OwnerChange(previous.sentNanos(), nowNanos);
        }
        recordCommittedTaskId(readWatermark);
        sample = new Sample(
                Math.max(readWatermark, previous.readWatermark()),
                Math.max(ackWatermark, previous.ackWatermark()),
                partition.getOwner(),
                sentNanos,
                nowNanos);
    }
}
