package io.fenceq.core.shard.partition;

import io.fenceq.core.shard.storage.PagedIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The windows of one owner's ready indexes, which refer to them by slot. Most partitions have a ready task only for a moment. A
 * reference to it in each of them would make every young collection scan memory all over the old generation.
 */
final class ReadyWindows {
    static final int NO_SLOT = -1;

    private final List<@Nullable PagedIndex> windowsBySlot = new ArrayList<>();
    private final IntArrayList freeSlots = new IntArrayList();

    /** Returns the slot of {@code window}. */
    int addWindow(PagedIndex window) {
        if (freeSlots.isEmpty()) {
            windowsBySlot.add(window);
            return windowsBySlot.size() - 1;
        }
        int slot = freeSlots.popInt();
        windowsBySlot.set(slot, window);
        return slot;
    }

    @Nullable
    PagedIndex findWindow(int slot) {
        return slot == NO_SLOT ? null : windowsBySlot.get(slot);
    }

    void removeWindow(int slot) {
        windowsBySlot.set(slot, null);
        freeSlots.add(slot);
    }
}
