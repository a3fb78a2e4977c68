package io.fenceq.core.shard.storage;

import static io.fenceq.core.common.Context.SECOND;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.fenceq.core.environment.Preloadable;
import io.fenceq.core.format.IndexEntry;
import io.fenceq.core.format.RowKeys;
import io.fenceq.store.ReadResult;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The front of an index of any size, in memory. The index rows themselves are written by {@code TaskRow}.
 *
 * <p>Invariant: {@code window} holds every entry below {@code cursor}, except those that a caller has taken. An entry
 * that is added below the cursor joins the window, and a window that grows too large lowers the cursor. Each entry from the
 * cursor on either has an index row, or is in {@code unstoredEntries}.
 */
public final class PagedIndex implements Preloadable {
    private static final int MIN_PAGE_ROWS = 4;
    public static final IndexEntry END = IndexEntry.createPosition(Long.MAX_VALUE, Long.MAX_VALUE);

    /**
     * The number of entries that a set of indexes may hold, beyond a minimal page each. Backlogs without workers never
     * release theirs, so indexes that are being consumed may overdraw it by as much again. Minimal pages can overdraw
     * it further, and from twice its size on they keep no record copies, which are most of an entry's memory.
     */
    public static final class Budget {
        private final long maxEntries;
        private long remainingEntries;

        Budget(long maxEntries) {
            this.maxEntries = maxEntries;
            remainingEntries = maxEntries;
        }
    }

    /** A page read, and the changes at or above the cursor that its result may or may not include. */
    private static final class PageLoad {
        final TreeMap<IndexEntry, Boolean> isPresentByEntry = new TreeMap<>(IndexEntry::comparePositions);
        final List<Runnable> callbacks = new ArrayList<>();
        // Changes from here on were not recorded, so the page is valid only below it.
        IndexEntry limit = END;
        boolean isVoid;
    }

    private final ShardStorage storage;
    private final Budget budget;
    private final Function<IndexEntry, byte[]> toRowKey;
    private final SortedEntries window = new SortedEntries();
    private IndexEntry cursor;
    // Those of combined tasks, which account for their memory. Most indexes never have one.
    private @Nullable SortedEntries unstoredEntries;
    // Whether the store may have an index row at or above the cursor. If not, the window is empty only if it is
    // complete.
    private boolean hasUnpagedRows;
    // The last commit that changes the index at or above the cursor. A page read must include it.
    private long unpagedWriteSequence;
    private int pageRows;
    // The entries that left the window, with the budget exhausted, in lastRemovalSecond and in the second before.
    private long lastRemovalSecond;
    private int removalCount;
    private int previousRemovalCount;
    private @Nullable PageLoad load;

    /** Creates the index of entries whose task IDs are all above {@code afterTaskId}. */
    public PagedIndex(
            ShardStorage storage,
            Budget budget,
            Function<IndexEntry, byte[]> toRowKey,
            long afterTaskId,
            boolean isEmpty) {
        this(storage, budget, toRowKey, isEmpty ? END : IndexEntry.createPosition(0, afterTaskId));
    }

    /** Creates an index that has no entry before {@code minPosition}, and none at all if that is {@link #END}. */
    public PagedIndex(
            ShardStorage storage, Budget budget, Function<IndexEntry, byte[]> toRowKey, IndexEntry minPosition) {
        this.storage = storage;
        this.budget = budget;
        this.toRowKey = toRowKey;
        cursor = minPosition;
        hasUnpagedRows = !isComplete();
        pageRows = getMinPageRows();
    }

    @Override
    public int preloadMemory() {
        return window.preloadMemory() + pageRows;
    }

    /** Declares that a new index has no entries, which saves its first scan. */
    public void markEmpty() {
        cursor = END;
        hasUnpagedRows = false;
    }

    /** Starts an empty window with the first entries of the index, in order. */
    public void restoreFirstEntries(List<IndexEntry> entries) {
        if (entries.isEmpty()) return;
        if (load != null) load.isVoid = true;
        entries.forEach(this::addToWindow);
        if (!isComplete()) cursor = getPositionAfter(window.getLast());
    }

    /** Returns up to {@code maxCount} first entries, from the window only. */
    public List<IndexEntry> peekFirst(int maxCount) {
        List<IndexEntry> entries = new ArrayList<>(Math.min(maxCount, window.size()));
        while (entries.size() < Math.min(maxCount, window.size())) entries.add(window.get(entries.size()));
        return entries;
    }

    /** Returns whether the window holds all entries. */
    public boolean isComplete() {
        return cursor.taskId() == END.taskId();
    }

    public boolean isEmpty() {
        return window.isEmpty() && isComplete();
    }

    /** Returns whether the window's array is larger than that of a new index. */
    public boolean hasGrown() {
        return window.hasGrown();
    }

    /** Returns the first entry, or null if the index is empty or needs {@link #loadPage}. */
    public @Nullable IndexEntry peekFirst() {
        return window.isEmpty() ? null : window.get(0);
    }

    /** Returns a lower bound on the entries that are not taken. */
    public IndexEntry getMinPosition() {
        return window.isEmpty() ? cursor : window.get(0);
    }

    /** Takes the first entry out of the window. The caller adds it again unless its task leaves the index. */
    public @Nullable IndexEntry takeFirst() {
        if (window.isEmpty()) return null;
        recordRemoval();
        IndexEntry first = window.removeFirst();
        refillWindow();
        return first;
    }

    /** Returns whether the window is running low and the next page has not been requested. */
    public boolean needsPage() {
        return load == null && hasUnpagedRows && window.size() <= pageRows / 2;
    }

    /** Returns whether the entry is in the window. */
    public boolean add(IndexEntry entry) {
        if (IndexEntry.comparePositions(entry, cursor) >= 0) {
            if (!tryAddUnstoredEntry(entry)) recordUnpagedChange(entry, true);
            return false;
        }
        addToWindow(entry);
        if (window.size() > 2 * getMaxPageRows()) {
            cursor = window.removeLast();
            if (!tryAddUnstoredEntry(cursor)) hasUnpagedRows = true;
            budget.remainingEntries++;
            unpagedWriteSequence = storage.tenure.getOpenSequence();
            if (load != null) load.isVoid = true;
        }
        return IndexEntry.comparePositions(entry, cursor) < 0;
    }

    public void remove(IndexEntry entry) {
        if (IndexEntry.comparePositions(entry, cursor) >= 0) {
            if (removeUnstoredEntry(entry) == null) recordUnpagedChange(entry, false);
        } else if (window.remove(entry) != null) {
            recordRemoval();
            refillWindow();
        }
    }

    /** Reads the page at the cursor, then calls {@code callback}. The window can still be empty by then. */
    public void loadPage(Runnable callback) {
        if (load == null) {
            var newLoad = new PageLoad();
            load = newLoad;
            if (unpagedWriteSequence <= storage.tenure.getConfirmedSequence()) readPage(newLoad);
            else storage.tenure.afterCommit(() -> readPage(newLoad));
        }
        load.callbacks.add(callback);
    }

    /** Releases the window. The index is not used afterwards. */
    public void discard() {
        budget.remainingEntries += window.size();
        window.clear();
        unstoredEntries = null;
        if (load != null) load.isVoid = true;
    }

    /** Returns false if a page read will find {@code entry}. */
    private boolean tryAddUnstoredEntry(IndexEntry entry) {
        Row task = storage.rows.findRow(RowKeys.TASK, entry.taskRow());
        if (task == null || !task.deferIndexRow(this, entry)) return false;
        if (unstoredEntries == null) unstoredEntries = new SortedEntries();
        unstoredEntries.add(entry);
        return true;
    }

    /** The open commit writes the index row at {@code position}, unless its task has left the index. */
    public void recordStoredEntry(IndexEntry position) {
        IndexEntry entry = removeUnstoredEntry(position);
        if (entry != null) recordUnpagedChange(entry, true);
    }

    private @Nullable IndexEntry removeUnstoredEntry(IndexEntry position) {
        return unstoredEntries == null ? null : unstoredEntries.remove(position);
    }

    private IndexEntry peekUnstoredEntry() {
        return unstoredEntries == null || unstoredEntries.isEmpty() ? END : unstoredEntries.get(0);
    }

    private void moveUnstoredEntry() {
        addToWindow(requireNonNull(unstoredEntries).removeFirst());
    }

    private void addToWindow(IndexEntry entry) {
        boolean keepsCopy = budget.remainingEntries > -2 * budget.maxEntries;
        if (window.add(keepsCopy ? entry : entry.withoutRecordCopy())) budget.remainingEntries--;
    }

    /** Advances the cursor without a read, if no index row follows it. */
    private void refillWindow() {
        if (hasUnpagedRows || isComplete()) return;
        // A pending read began at the old cursor.
        if (load != null) load.isVoid = true;
        for (cursor = peekUnstoredEntry();
                !isComplete() && window.size() < getMaxPageRows();
                cursor = peekUnstoredEntry()) moveUnstoredEntry();
    }

    private void recordRemoval() {
        if (++budget.remainingEntries > 1) return;
        advanceRemovalCounts();
        removalCount++;
    }

    private void advanceRemovalCounts() {
        long second = storage.context.getNanos() / SECOND;
        if (second == lastRemovalSecond) return;
        previousRemovalCount = second == lastRemovalSecond + 1 ? removalCount : 0;
        removalCount = 0;
        lastRemovalSecond = second;
    }

    private void recordUnpagedChange(IndexEntry entry, boolean isPresent) {
        unpagedWriteSequence = storage.tenure.getOpenSequence();
        hasUnpagedRows |= isPresent;
        if (load == null || IndexEntry.comparePositions(entry, load.limit) >= 0) return;
        // put alone would keep the key of an earlier removal, which has only the fields that order the index.
        load.isPresentByEntry.remove(entry);
        load.isPresentByEntry.put(entry, isPresent);
        if (load.isPresentByEntry.size() > getMaxPageRows()) {
            load.limit = load.isPresentByEntry.lastKey();
            load.isPresentByEntry.remove(load.limit);
        }
    }

    private void readPage(PageLoad pageLoad) {
        pageRows = Math.min(2 * pageRows, getMaxPageRows());
        storage.reader.scanRows(toRowKey.apply(cursor), toRowKey.apply(END), pageRows, page -> {
            load = null;
            if (!pageLoad.isVoid) mergePage(pageLoad, page);
            refillWindow();
            pageLoad.callbacks.forEach(Runnable::run);
        });
    }

    private void mergePage(PageLoad pageLoad, ReadResult.Rows page) {
        TreeMap<IndexEntry, Boolean> isPresentByEntry = pageLoad.isPresentByEntry;
        IndexEntry last = cursor;
        for (ReadResult.Row row : page.rows()) {
            last = IndexEntry.parseEntry(row.value());
            isPresentByEntry.putIfAbsent(last, true);
        }
        IndexEntry pageEnd = page.hasMore() ? getPositionAfter(last) : END;
        cursor = IndexEntry.comparePositions(pageEnd, pageLoad.limit) < 0 ? pageEnd : pageLoad.limit;
        hasUnpagedRows = !isComplete();
        IndexEntry unstored =
                unstoredEntries != null && unstoredEntries.size() > pageRows ? unstoredEntries.get(pageRows) : END;
        if (IndexEntry.comparePositions(unstored, cursor) < 0) {
            cursor = unstored;
            hasUnpagedRows |= isPresentByEntry.tailMap(cursor).containsValue(true);
        }
        isPresentByEntry.headMap(cursor).forEach((entry, isPresent) -> {
            if (isPresent) addToWindow(entry);
        });
        while (IndexEntry.comparePositions(peekUnstoredEntry(), cursor) < 0) moveUnstoredEntry();
    }

    private static IndexEntry getPositionAfter(IndexEntry entry) {
        return IndexEntry.createPosition(entry.dueMillis(), entry.taskId() + 1);
    }

    private int getMinPageRows() {
        return Math.min(MIN_PAGE_ROWS, storage.context.options.maxPageRows());
    }

    private int getMaxPageRows() {
        int maxPageRows = storage.context.options.maxPageRows();
        if (budget.remainingEntries > 0) return maxPageRows;
        if (budget.remainingEntries <= -budget.maxEntries) return getMinPageRows();
        advanceRemovalCounts();
        return Ints.constrainToRange(Math.max(removalCount, previousRemovalCount), getMinPageRows(), maxPageRows);
    }
}
