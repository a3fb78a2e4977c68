package io.fenceq.store.raft.consensus.log;

import com.alipay.sofa.jraft.entity.LogEntry;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last entries of the log. The Raft library drops an entry from memory once it is applied, but reads it again for
 * its term on the next append, and to send it to the slower follower.
 */
final class RecentEntries {
    private static final int MAX_ENTRY_COUNT = 256;

    private final long maxBytes;
    private final @Nullable LogEntry[] entries = new LogEntry[MAX_ENTRY_COUNT];
    // Holds the entries with firstIndex <= index < endIndex.
    private long firstIndex;
    private long endIndex;
    private long byteCount;

    RecentEntries(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Adds entries that follow the last one added since {@link #clear}. */
    synchronized void addEntries(List<LogEntry> newEntries) {
        for (LogEntry entry : newEntries) {
            if (firstIndex == endIndex) {
                firstIndex = endIndex = entry.getId().getIndex();
            }
            byteCount += entry.estimatedSize();
            while (endIndex - firstIndex == MAX_ENTRY_COUNT || (byteCount > maxBytes && firstIndex < endIndex)) {
                LogEntry oldestEntry = findEntry(firstIndex);
                byteCount -= oldestEntry == null ? 0 : oldestEntry.estimatedSize();
                entries[getSlot(firstIndex++)] = null;
            }
            entries[getSlot(endIndex++)] = entry;
        }
    }

    synchronized @Nullable LogEntry findEntry(long index) {
        return index >= firstIndex && index < endIndex ? entries[getSlot(index)] : null;
    }

    synchronized void clear() {
        Arrays.fill(entries, null);
        firstIndex = endIndex;
        byteCount = 0;
    }

    private static int getSlot(long index) {
        return (int) (index % MAX_ENTRY_COUNT);
    }
}
