package io.fenceq.core.gateway.routing;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A link's unanswered requests by their ID. IDs rise and responses arrive nearly in order, so the low bits of an ID are its
 * slot, and consecutive accesses share cache lines. A request whose slot is needed by a later one moves to a hash map.
 */
final class SentRequests<R> {
    private static final int MIN_CAPACITY = 8;
    private static final int SLOTS_PER_DISPLACED_REQUEST = 8;

    private long[] ids = new long[MIN_CAPACITY];
    private @Nullable Object[] slots = new Object[MIN_CAPACITY];
    private Long2ObjectMap<R> displacedRequests = new Long2ObjectOpenHashMap<>(0);
    private int usedSlotCount;

    boolean isEmpty() {
        return usedSlotCount == 0 && displacedRequests.isEmpty();
    }

    /** {@code id} has no request. */
    void add(long id, R request) {
        putInSlot(id, request);
        if (displacedRequests.size() * SLOTS_PER_DISPLACED_REQUEST > slots.length) grow();
    }

    /** Returns null if {@code id} has no request. */
    @Nullable
    R remove(long id) {
        int slot = (int) id & (slots.length - 1);
        R request = getRequest(slots, slot);
        if (request == null || ids[slot] != id) return displacedRequests.remove(id);
        slots[slot] = null;
        usedSlotCount--;
        return request;
    }

    /** Returns the IDs of the matching requests, in ascending order. */
    LongList findIds(Predicate<R> condition) {
        var foundIds = new LongArrayList();
        for (int slot = 0, remainingCount = usedSlotCount; remainingCount > 0; slot++) {
            R request = getRequest(slots, slot);
            if (request == null) continue;
            remainingCount--;
            if (condition.test(request)) foundIds.add(ids[slot]);
        }
        for (Long2ObjectMap.Entry<R> entry : displacedRequests.long2ObjectEntrySet()) {
            if (condition.test(entry.getValue())) foundIds.add(entry.getLongKey());
        }
        foundIds.sort(null);
        return foundIds;
    }

    private void putInSlot(long id, R request) {
        int slot = (int) id & (slots.length - 1);
        R previous = getRequest(slots, slot);
        if (previous == null) usedSlotCount++;
        else displacedRequests.put(ids[slot], previous);
        ids[slot] = id;
        slots[slot] = request;
    }

    private void grow() {
        long[] oldIds = ids;
        @Nullable Object[] oldSlots = slots;
        Long2ObjectMap<R> oldDisplacedRequests = displacedRequests;
        ids = new long[2 * oldIds.length];
        slots = new Object[ids.length];
        displacedRequests = new Long2ObjectOpenHashMap<>(0);
        usedSlotCount = 0;
        for (Long2ObjectMap.Entry<R> entry : oldDisplacedRequests.long2ObjectEntrySet())
            putInSlot(entry.getLongKey(), entry.getValue());
        for (int slot = 0; slot < oldSlots.length; slot++) {
            R request = getRequest(oldSlots, slot);
            if (request != null) putInSlot(oldIds[slot], request);
        }
    }

    @SuppressWarnings("unchecked") // Only requests are stored.
    private @Nullable R getRequest(@Nullable Object[] array, int slot) {
        return (R) array[slot];
    }
}
