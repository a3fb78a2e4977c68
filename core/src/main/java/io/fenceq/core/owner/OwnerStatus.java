package io.fenceq.core.owner;

/**
 * The shards of one owner.
 *
 * @param isSettled whether every assigned shard is open, and every other one is handed over
 * @param isSaturated whether enqueues wait long for their admission, or are refused
 */
public record OwnerStatus(
        long viewVersion, int assignedShardCount, int ownedShardCount, boolean isSettled, boolean isSaturated) {}
