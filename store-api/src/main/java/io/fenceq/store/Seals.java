package io.fenceq.store;

import org.jspecify.annotations.Nullable;

/**
 * The leases with which a shard leaves a slot. Each is an acquisition under a name that no broker can have. See journal/shard-moves.md.
 *
 * <ul>
 *   <li>A <i>freeze</i> is an ordinary lease, which brokers leave to its owner for a short time.
 *   <li>A <i>seal</i> names the shard's next location. The slot accepts no further commit or acquisition, and only commands read it.
 *       A seal without a target keeps rows that a recovery has found in none of the shard's later states.
 *   <li>A <i>drop</i> also expires all rows. It keeps the target of an earlier seal, and otherwise has none.
 * </ul>
 */
public final class Seals {
    /** No commit can have this shard time, at which even a row that never expires is absent. */
    static final long DROPPED_TIME_MILLIS = Mutations.NEVER_EXPIRES;

    static final String DROP_NAME = "(dropped)";
    private static final String FREEZE_NAME = "(freeze)";
    private static final String SEAL_NAME = "(moved)";
    private static final long OWNER = 1;

    /** In the field of the view version, which otherwise holds the target. No shard moves to slot 0. */
    private static final long NO_TARGET = 0;

    private Seals() {}

    /** {@code owner} is a new random ID. */
    public static WriteOperation createFreeze(int slot, long owner, long expectedEpoch) {
        return new WriteOperation.AcquireLease(slot, owner, expectedEpoch, FREEZE_NAME, 0);
    }

    public static WriteOperation createSeal(int slot, long expectedEpoch, ShardLocation target) {
        return new WriteOperation.AcquireLease(slot, OWNER, expectedEpoch, SEAL_NAME, target.encode());
    }

    public static WriteOperation createSealWithoutTarget(int slot, long expectedEpoch) {
        return new WriteOperation.AcquireLease(slot, OWNER, expectedEpoch, SEAL_NAME, NO_TARGET);
    }

    public static WriteOperation createDrop(int slot, long expectedEpoch) {
        return new WriteOperation.AcquireLease(slot, OWNER, expectedEpoch, DROP_NAME, NO_TARGET);
    }

    public static boolean isFrozen(LeaseRecord lease) {
        return lease.ownerName().equals(FREEZE_NAME);
    }

    /** Holds for a dropped slot too. */
    public static boolean isSealed(LeaseRecord lease) {
        return lease.owner() == OWNER && (lease.ownerName().equals(SEAL_NAME) || isDropped(lease));
    }

    public static boolean isDropped(LeaseRecord lease) {
        return lease.shardTimeMillis() == DROPPED_TIME_MILLIS;
    }

    /** Returns the location to which the shard has moved from the slot of {@code lease}, or null if it has not. */
    public static @Nullable ShardLocation findTarget(LeaseRecord lease) {
        return isSealed(lease) && lease.viewVersion() != NO_TARGET ? ShardLocation.decode(lease.viewVersion()) : null;
    }
}
