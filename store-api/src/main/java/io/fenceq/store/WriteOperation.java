package io.fenceq.store;

/** A conditional write to one shard, which it names by the slot of its {@link ShardLocation}. After a {@link Seals seal}, it is fenced. */
public sealed interface WriteOperation {
    int shard();

    default WriteOperation withSlot(int slot) {
        if (this instanceof Commit commit)
            return new Commit(
                    slot, commit.owner, commit.epoch, commit.sequence, commit.shardTimeMillis, commit.mutations);
        var acquire = (AcquireLease) this;
        return new AcquireLease(slot, acquire.owner, acquire.expectedEpoch, acquire.ownerName, acquire.viewVersion);
    }

    /** Returns an acquisition with an impossible epoch, which changes nothing. Its result is Fenced, with the lease. */
    static WriteOperation createLeaseProbe(int shard) {
        return new AcquireLease(shard, 1, Long.MAX_VALUE - 1, "", 0);
    }

    /**
     * If the stored epoch equals {@code expectedEpoch}, sets epoch and tenureEpoch to {@code expectedEpoch + 1} and
     * records the owner. A repeat of the call that set the current lease succeeds again. Otherwise {@link
     * WriteResult.Fenced}.
     */
    record AcquireLease(int shard, long owner, long expectedEpoch, String ownerName, long viewVersion)
            implements WriteOperation {}

    /**
     * {@link WriteResult.Fenced} unless {@code owner} is current and {@code epoch} is not below the stored epoch. A
     * higher epoch renews the lease, whatever the sequence. If {@code sequence == lastSequence + 1}, applies {@code
     * mutations} and raises the shard time. A lower sequence is an idempotent success, and a higher one is {@link
     * WriteResult.SequenceGap}.
     */
    record Commit(int shard, long owner, long epoch, long sequence, long shardTimeMillis, Mutations mutations)
            implements WriteOperation {}
}
