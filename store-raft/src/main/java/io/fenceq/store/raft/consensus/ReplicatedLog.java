package io.fenceq.store.raft.consensus;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One Raft group as seen from one replica. Every method is thread-safe and does not block.
 *
 * @param <R> the result of a command
 */
public interface ReplicatedLog<R> {
    int MAX_COMMAND_BYTES = 40 << 20;

    /**
     * Appends the remaining bytes of {@code command}, which must not change until {@code callback} is called. Commands
     * proposed by one thread are applied in that order, and commands proposed close together share one log entry.
     *
     * @throws IllegalArgumentException if {@code command} exceeds {@link #MAX_COMMAND_BYTES}
     */
    void proposeCommand(ByteBuffer command, ProposalCallback<R> callback);

    /** Returns whether this replica leads the group and has applied every entry of earlier terms. */
    boolean isLeader();

    /** Returns the node name of the last known leader, or null if there is none. */
    @Nullable
    String getLeaderName();

    /** Returns the term of the last known leader, or 0. */
    long getTerm();

    /** Returns false while this replica recovers from an empty or old disk. Its state can lag even when true. */
    boolean canServeReads();

    CatchUpStatus getCatchUpStatus();

    /** Returns nothing until the replica has started. */
    Optional<CommittedLog> findCommittedLog();

    /** Runs {@code listener}, on the group's event loop, after each change of {@link #isLeader} or {@link #getLeaderName}. */
    void addLeadershipListener(Runnable listener);

    /** Makes every replica compute its state checksum at one log index. Fails unless this replica is the leader. */
    CompletableFuture<ChecksumReport> compareChecksums();
}
