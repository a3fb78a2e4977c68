package io.fenceq.core.shard.storage;

import com.google.protobuf.ByteString;
import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.lease.ShardReader;
import io.fenceq.store.Mutations;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A store row in memory, present or absent, with every decided change applied.
 *
 * <p>Invariant: a row is pinned while it is being read, and from a change until that change's commit is released. So
 * the store is current for every row that is not in memory, and no read can be overtaken by a write to its row.
 */
public abstract class Row implements ShardReader.ValueCallback {
    protected final ShardStorage storage;
    private final ByteString key;

    private boolean isLoaded;
    // Nearly every read has one waiter. Invariant: the list is null or empty if firstWaiter is null.
    private @Nullable ReadWaiter firstWaiter;
    private @Nullable List<ReadWaiter> furtherWaiters;

    /** Cancels the reads that load this row. Null unless they are pending. */
    public @Nullable Runnable cancelLoad;

    // Maintained by RowCache and CacheBudget.
    int pinCount;
    public long writeSequence;

    @Nullable
    Row older;

    @Nullable
    Row newer;

    int cachedBytes;
    boolean isUncounted;

    /** The part of {@link #countVariableBytes} that the open batch has counted. */
    int countedBytes;

    public Row(ShardStorage storage, ByteString key) {
        this.storage = storage;
        this.key = key;
    }

    public ByteString getKey() {
        return key;
    }

    protected byte[] encodeKey() {
        return key.toByteArray();
    }

    /** Sets the state from the stored value. A new row is absent. */
    public abstract void decode(byte[] value);

    /** Writes the changes since the last call. */
    public abstract void encodeChanges(Mutations.Builder mutations);

    public abstract int estimateBytes();

    /** Returns the encoded size of the row's texts and lists, or an upper bound. Task bodies are counted separately. */
    public int countVariableBytes() {
        return 0;
    }

    /** Returns whether the row is likely to be used again soon. Other rows leave memory as soon as they are unpinned. */
    protected boolean isCacheable() {
        return true;
    }

    protected void onEvicted() {}

    /** The read of this row has found none. */
    protected void onAbsent() {}

    /** Returns whether this is a task without index rows. If so, it calls {@link PagedIndex#recordStoredEntry} when it gets them. */
    protected boolean deferIndexRow(PagedIndex index, IndexEntry entry) {
        return false;
    }

    /** Call with every change. */
    public void markChanged() {
        storage.rows.markChanged(this);
    }

    public final int getPinCount() {
        return pinCount;
    }

    public final boolean isLoaded() {
        return isLoaded;
    }

    /** Ends the read that {@link RowCache} has started. */
    @Override
    public final void onValue(byte @Nullable [] value) {
        if (value != null) decode(value);
        else onAbsent();
        storage.rows.finishLoad(this);
    }

    @Override
    public int preloadMemory() {
        return pinCount + (firstWaiter == null ? 0 : firstWaiter.preloadMemory());
    }

    /** Makes {@code waiter} wait until the row is loaded. */
    public final void awaitLoad(ReadWaiter waiter) {
        if (isLoaded) return;
        if (firstWaiter == null) {
            firstWaiter = waiter;
        } else {
            if (furtherWaiters == null) furtherWaiters = new ArrayList<>(1);
            furtherWaiters.add(waiter);
        }
        waiter.beginWait();
    }

    /** Undoes {@link #awaitLoad}, and any other wait for a part of this row, without resuming {@code waiter}. */
    public void removeWaiter(ReadWaiter waiter) {
        if (waiter.equals(firstWaiter))
            firstWaiter = furtherWaiters == null || furtherWaiters.isEmpty() ? null : furtherWaiters.remove(0);
        else if (furtherWaiters != null) furtherWaiters.remove(waiter);
    }

    /** Declares that the row has its stored state, and resumes its waiters. */
    public final void markLoaded() {
        isLoaded = true;
        cancelLoad = null;
        ReadWaiter first = firstWaiter;
        List<ReadWaiter> further = furtherWaiters;
        firstWaiter = null;
        furtherWaiters = null;
        if (first != null) first.endWait();
        if (further != null) further.forEach(ReadWaiter::endWait);
    }
}
