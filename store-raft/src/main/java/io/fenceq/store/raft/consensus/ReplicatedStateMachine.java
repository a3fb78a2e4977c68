package io.fenceq.store.raft.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/**
 * The deterministic state of one Raft group on one replica. It keeps its own durable copy, which may lag behind the log.
 *
 * <p>One thread at a time, called the apply thread, calls every method except the inherited ones. For small entries on a
 * leader it is the event loop. An exception or a failed future stops the replica.
 *
 * @param <R> the result of a command
 */
public interface ReplicatedStateMachine<R> extends CheckpointSource {
    /**
     * Returns the index of the last entry that the state reflects, or 0. After a restart this is the durable index, and
     * the log continues with the next entry.
     */
    long getAppliedIndex();

    /**
     * Returns the index up to which the log must be applied before the state is complete. After a restart or a restore
     * it can exceed the applied index, because the durable copy may omit what later committed entries replace.
     */
    default long getConsistentIndex() {
        return getAppliedIndex();
    }

    StatePosition getPosition();

    /** Precedes the commands of the position's entry. The value becomes durable no later than any of their effects. */
    void setPosition(StatePosition position);

    /** Replaces the whole state with an empty one, atomically and durably. */
    void discardState() throws IOException;

    /** Returns whether a small entry would be applied without waiting for the disk. Any thread may call it between entries. */
    default boolean canApplyWithoutWaiting() {
        return true;
    }

    /** Passes the records of a proposed {@code command}, in ascending order and without overlaps. Any thread may call it. */
    default void findRecords(ByteBuffer command, RecordVisitor visitor) {}

    /** Applies one command of the current entry. The bytes of {@code command} are on the heap, and valid only during this call. */
    R applyCommand(ByteBuffer command);

    /**
     * Ends the entry at {@code index}, which held zero or more commands. Indexes increase but can have gaps. The state
     * may become durable only at such a boundary, atomically with its index. Results are released after this call.
     */
    void finishEntry(long index);

    /** Starts to make every finished entry durable. The log is truncated only after the returned future completes. */
    CompletableFuture<Void> flushState();

    /** Like {@link #flushState}, but may take some seconds longer in order to write less. */
    default CompletableFuture<Void> flushStateLazily() {
        return flushState();
    }

    /**
     * Replaces the whole state, its applied index included, with a checkpoint whose files are verified and fsynced. It
     * may move or rename {@code directory}. The replacement is durable on return, and a crash leaves either the old state
     * or the new one.
     */
    void restoreCheckpoint(Path directory) throws IOException;

    /**
     * Starts to compute a checksum of the state as of the last finished entry, without blocking later entries. Replicas
     * with the same applied index must return the same value.
     */
    CompletableFuture<Long> computeChecksum();
}
