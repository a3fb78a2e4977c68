package io.fenceq.core.shard.storage;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.format.IndexEntry;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A sorted set of index entries in one array. Nearly all join at the end and leave at the front, which moves none of the
 * others. Any other change moves the entries on its shorter side.
 */
final class SortedEntries implements Preloadable {
    private static final IndexEntry[] NO_ENTRIES = new IndexEntry[0];
    private static final int MIN_CAPACITY = 4;
    /** An array up to this capacity is kept when it becomes sparse, because a busy index fills it again at once. */
    private static final int MAX_SPARSE_CAPACITY = 256;

    // Invariant: the elements from startIndex to endIndex ascend strictly, and all others are null.
    private @Nullable IndexEntry[] entries = NO_ENTRIES;
    private int startIndex;
    private int endIndex;

    @Override
    public int preloadMemory() {
        return entries.length;
    }

    int size() {
        return endIndex - startIndex;
    }

    boolean isEmpty() {
        return startIndex == endIndex;
    }

    boolean hasGrown() {
        return entries.length > MIN_CAPACITY;
    }

    IndexEntry get(int index) {
        return requireNonNull(entries[startIndex + index]);
    }

    IndexEntry getLast() {
        return get(size() - 1);
    }

    /** Returns false, and changes nothing, if the set has the position of {@code entry}. */
    @CanIgnoreReturnValue
    boolean add(IndexEntry entry) {
        if (endIndex == entries.length) resize();
        int index = findIndex(entry);
        if (index >= 0) return false;
        index = ~index;
        if (startIndex > 0 && index - startIndex < endIndex - index) {
            System.arraycopy(entries, startIndex, entries, startIndex - 1, index - startIndex);
            entries[index - 1] = entry;
            startIndex--;
        } else {
            if (index < endIndex) System.arraycopy(entries, index, entries, index + 1, endIndex - index);
            entries[index] = entry;
            endIndex++;
        }
        return true;
    }

    /** Returns the removed entry, or null if there is none at {@code position}. */
    @CanIgnoreReturnValue
    @Nullable
    IndexEntry remove(IndexEntry position) {
        int index = findIndex(position);
        if (index < 0) return null;
        IndexEntry entry = entries[index];
        if (index - startIndex > endIndex - index) {
            System.arraycopy(entries, index + 1, entries, index, endIndex - index - 1);
            entries[--endIndex] = null;
        } else {
            if (index > startIndex) System.arraycopy(entries, startIndex, entries, startIndex + 1, index - startIndex);
            removeFirst();
        }
        return entry;
    }

    @CanIgnoreReturnValue
    IndexEntry removeFirst() {
        IndexEntry first = get(0);
        entries[startIndex++] = null;
        if (entries.length > MAX_SPARSE_CAPACITY && size() < entries.length / 8) resize();
        else if (isEmpty()) startIndex = endIndex = 0;
        return first;
    }

    IndexEntry removeLast() {
        IndexEntry last = getLast();
        entries[--endIndex] = null;
        return last;
    }

    void clear() {
        entries = NO_ENTRIES;
        startIndex = endIndex = 0;
    }

    /** Returns the array index of {@code position}, or the complement of the index at which it would be inserted. */
    private int findIndex(IndexEntry position) {
        if (isEmpty() || IndexEntry.comparePositions(position, getLast()) > 0) return ~endIndex;
        if (IndexEntry.comparePositions(position, get(0)) < 0) return ~startIndex;
        return Arrays.binarySearch(entries, startIndex, endIndex, position, IndexEntry::comparePositions);
    }

    private void resize() {
        int size = size();
        entries = Arrays.copyOfRange(entries, startIndex, startIndex + Math.max(MIN_CAPACITY, 2 * size));
        startIndex = 0;
        endIndex = size;
    }
}
