package io.fenceq.store.raft.consensus;

import io.fenceq.store.raft.consensus.ConsensusProto.Position;

/**
 * Binds a state to the log that produced it.
 *
 * @param lastEntry a committed entry at or after each one that has changed the state; its term is 0 if a release up to
 *     0.4.0 wrote the state
 * @param storedIndex the log of the replica that applied {@code lastEntry} had then been fsynced through this index. An
 *     entry can be applied before that replica has stored it.
 */
public record StatePosition(Position lastEntry, long storedIndex) {
    public static final StatePosition ZERO = new StatePosition(Position.getDefaultInstance(), 0);
}
