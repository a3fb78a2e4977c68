package io.fenceq.core.admission;

import static io.fenceq.core.common.Context.MILLISECOND;

import io.fenceq.protocol.Enqueues;
import io.fenceq.protocol.v1.CallOrder;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The waiting enqueues of queues with refusals that state their age, as those of the SDKs do. While these queues are catching up,
 * most of their turns go to the oldest call. With equal shares, the busiest queue would wait until all others had caught up.
 */
final class OldestEnqueues {
    /** The cost that starts by age, per cost that these queues start in fair order. */
    private static final int AGE_SHARE_FACTOR = 3;

    /** Keeps an absurd age from overflowing. */
    private static final long MAX_AGE_MILLIS = 3_600_000;

    private record Entry(long firstCallNanos, long sequence, EnqueueFlow flow) {}

    private final NavigableSet<Entry> entries =
            new TreeSet<>(Comparator.comparingLong(Entry::firstCallNanos).thenComparingLong(Entry::sequence));
    private final IdentityHashMap<Enqueue, Entry> entriesByEnqueue = new IdentityHashMap<>();
    private long nextSequence;
    private long availableCost;

    void addEnqueue(EnqueueFlow flow, Enqueue enqueue) {
        CallOrder order = enqueue.call.callOrder;
        long ageMillis = order == null ? 0 : Math.min(MAX_AGE_MILLIS, Enqueues.getOldestAgeMillis(order));
        if (ageMillis <= 0) return;
        var entry = new Entry(enqueue.arrivalNanos - ageMillis * MILLISECOND, nextSequence++, flow);
        entries.add(entry);
        entriesByEnqueue.put(enqueue, entry);
    }

    void removeEnqueue(Enqueue enqueue) {
        Entry entry = entries.isEmpty() ? null : entriesByEnqueue.remove(enqueue);
        if (entry != null) entries.remove(entry);
        if (entries.isEmpty()) availableCost = 0;
    }

    /** A queue that is catching up has started {@code cost} in fair order. */
    void recordFairTurn(long cost) {
        if (!entries.isEmpty()) availableCost += AGE_SHARE_FACTOR * cost;
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    boolean hasTurn() {
        return availableCost > 0;
    }

    /** Returns the flow of the oldest call, whose first enqueue has the turn. */
    EnqueueFlow takeTurn() {
        EnqueueFlow flow = entries.first().flow;
        availableCost -= flow.getFirst().cost;
        return flow;
    }
}
