package io.fenceq.store;

/** The conditions of the lease protocol as pure functions. Every store evaluates them atomically with its write. */
public final class LeaseRules {
    private LeaseRules() {}

    /**
     * The effect of one write operation.
     *
     * @param lease the record to store; the same instance as before if nothing changes
     * @param appliesMutations whether the operation is a commit whose mutations the store must apply
     */
    public record Decision(WriteResult result, LeaseRecord lease, boolean appliesMutations) {}

    /** What a replica does with a read. */
    public enum ReadDecision {
        SERVE,
        FENCED,
        /** The replica has not applied {@code minSequence}. */
        NOT_APPLIED
    }

    public static Decision decideWrite(LeaseRecord lease, WriteOperation operation) {
        if (Seals.isSealed(lease) && !isDropOf(lease, operation))
            return new Decision(new WriteResult.Fenced(lease), lease, false);
        return operation instanceof WriteOperation.Commit commit
                ? decideCommit(lease, commit)
                : decideAcquire(lease, (WriteOperation.AcquireLease) operation);
    }

    public static ReadDecision decideRead(LeaseRecord lease, ReadOperation operation) {
        boolean isClosed = operation.tenureEpoch() == ReadOperation.INSPECTION_EPOCH
                ? Seals.isDropped(lease)
                : Seals.isSealed(lease);
        if (lease.tenureEpoch() > operation.tenureEpoch() || isClosed) return ReadDecision.FENCED;
        return lease.lastSequence() < operation.minSequence() ? ReadDecision.NOT_APPLIED : ReadDecision.SERVE;
    }

    /** Returns whether a row is absent in a shard whose committed time is {@code shardTimeMillis}. */
    public static boolean isExpired(long expiresAtMillis, long shardTimeMillis) {
        return expiresAtMillis <= shardTimeMillis;
    }

    private static Decision decideAcquire(LeaseRecord lease, WriteOperation.AcquireLease acquire) {
        long tenureEpoch = acquire.expectedEpoch() + 1;
        if (lease.epoch() == acquire.expectedEpoch()) {
            LeaseRecord acquired = new LeaseRecord(
                    tenureEpoch,
                    tenureEpoch,
                    acquire.owner(),
                    acquire.ownerName(),
                    Seals.isSealed(lease) ? lease.viewVersion() : acquire.viewVersion(),
                    lease.lastSequence(),
                    isDropOf(lease, acquire) ? Seals.DROPPED_TIME_MILLIS : lease.shardTimeMillis());
            return new Decision(new WriteResult.Acquired(acquired), acquired, false);
        }
        boolean isRepeat = isOwner(lease, acquire.owner()) && lease.tenureEpoch() == tenureEpoch;
        return new Decision(isRepeat ? new WriteResult.Acquired(lease) : new WriteResult.Fenced(lease), lease, false);
    }

    private static Decision decideCommit(LeaseRecord lease, WriteOperation.Commit commit) {
        if (!isOwner(lease, commit.owner()) || commit.epoch() < lease.epoch()) {
            return new Decision(new WriteResult.Fenced(lease), lease, false);
        }
        boolean isNext = commit.sequence() == lease.lastSequence() + 1;
        LeaseRecord updated = !isNext && commit.epoch() == lease.epoch()
                ? lease
                : new LeaseRecord(
                        commit.epoch(),
                        lease.tenureEpoch(),
                        lease.owner(),
                        lease.ownerName(),
                        lease.viewVersion(),
                        isNext ? commit.sequence() : lease.lastSequence(),
                        isNext ? Math.max(lease.shardTimeMillis(), commit.shardTimeMillis()) : lease.shardTimeMillis());
        WriteResult result = commit.sequence() > updated.lastSequence()
                ? new WriteResult.SequenceGap(updated.lastSequence())
                : new WriteResult.Committed(updated.lastSequence());
        return new Decision(result, updated, isNext);
    }

    private static boolean isDropOf(LeaseRecord lease, WriteOperation operation) {
        return operation instanceof WriteOperation.AcquireLease acquire
                && acquire.ownerName().equals(Seals.DROP_NAME)
                && acquire.expectedEpoch() == lease.epoch()
                && !Seals.isDropped(lease);
    }

    /** A shard that was never acquired has no owner, whatever ID the caller presents. */
    private static boolean isOwner(LeaseRecord lease, long owner) {
        return lease.tenureEpoch() > 0 && lease.owner() == owner;
    }
}
