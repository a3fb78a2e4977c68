package io.fenceq.core.common;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * The client connections that were last chosen for tasks. Further tasks prefer them, so that they share packets. An entry
 * expires a fixed time after it was added, however often it is chosen. See journal/shared-packets.md.
 */
public final class RecentConnections {
    private final long[] ids;
    private final long[] expiryNanos;
    private final LongSet idSet = new LongOpenHashSet();
    private final long lifetimeNanos;
    private int oldestIndex;

    public RecentConnections(int capacity, long lifetimeNanos) {
        ids = new long[capacity];
        expiryNanos = new long[capacity];
        this.lifetimeNanos = lifetimeNanos;
    }

    /** Does nothing if {@code connectionId} is present, and otherwise may remove the oldest entry. */
    public void addConnection(long connectionId, long nowNanos) {
        if (idSet.contains(connectionId)) return;
        if (idSet.size() == ids.length) removeOldest();
        int index = (oldestIndex + idSet.size()) % ids.length;
        ids[index] = connectionId;
        expiryNanos[index] = nowNanos + lifetimeNanos;
        idSet.add(connectionId);
    }

    /** Removes the expired entries, and returns the number of the others. */
    public int countConnections(long nowNanos) {
        while (!idSet.isEmpty() && expiryNanos[oldestIndex] <= nowNanos) removeOldest();
        return idSet.size();
    }

    /** The {@code index} of the oldest entry is 0. */
    public long getConnectionId(int index) {
        return ids[(oldestIndex + index) % ids.length];
    }

    private void removeOldest() {
        idSet.remove(ids[oldestIndex]);
        oldestIndex = (oldestIndex + 1) % ids.length;
    }
}
