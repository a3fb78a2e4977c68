package io.fenceq.store.raft.consensus;

import io.fenceq.store.raft.consensus.ConsensusProto.Position;
import io.fenceq.store.stream.StreamGapException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The committed entries of one replica's log, for readers outside the group. Every method is thread-safe. */
public interface CommittedLog {
    /**
     * The commands of consecutive entries, which end with {@code lastEntry}.
     *
     * @param hasMore whether further entries of the requested range are committed
     */
    record Page(List<ByteBuffer> commands, Position lastEntry, boolean hasMore) {}

    /** On the leader, returns an entry at or after every entry that it has begun to apply. */
    Position getCommittedEntry();

    /**
     * Reads entries through {@code maxIndex} on the leader, and waits for the disk. A page exceeds {@code maxBytes} only if it has one
     * entry.
     *
     * @throws StreamGapException if the log does not continue from {@code after}
     * @throws IOException if this replica cannot tell yet
     */
    Page readEntries(Position after, long maxIndex, int maxBytes) throws IOException;

    /** Keeps the entries from {@code index} on, within the limit for a replica that is down. */
    void holdEntries(long readerId, long index);

    /** Yields whether a continuous backup has such a hold. */
    CompletableFuture<Boolean> hasBackupHold();
}
