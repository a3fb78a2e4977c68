package io.fenceq.core.admission;

import com.google.common.collect.Iterables;
import io.fenceq.core.call.NewTask;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The waiting enqueues of one queue, in arrival order. From the first one with a fairness key until none waits, they take turns
 * by that key instead, so that a batch does not delay the enqueues of other keys. See journal/fairness-keys.md.
 *
 * <p>Invariant: the enqueues of one fairness key, and those of one ordering key, keep their order.
 */
final class WaitingEnqueues implements Iterable<Enqueue> {
    private record Turn(long round, long sequence, Enqueue enqueue) {}

    /** Keys with equal hashes count as one, which only keeps more enqueues in order. */
    private static final class FairOrder {
        final PriorityQueue<Turn> turns =
                new PriorityQueue<>(Comparator.comparingLong(Turn::round).thenComparingLong(Turn::sequence));
        final Int2LongOpenHashMap lastRoundsByKeyHash = new Int2LongOpenHashMap();
        long currentRound;
        long nextSequence;

        void add(Enqueue enqueue) {
            long round = currentRound;
            for (NewTask task : enqueue.call.tasks) {
                round = Math.max(round, lastRoundsByKeyHash.get(hashFairnessKey(task)));
                if (task.orderingKey.length > 0)
                    round = Math.max(round, lastRoundsByKeyHash.get(hashOrderingKey(task)));
            }
            round += enqueue.call.tasks.size();
            for (NewTask task : enqueue.call.tasks) {
                lastRoundsByKeyHash.put(hashFairnessKey(task), round);
                if (task.orderingKey.length > 0) lastRoundsByKeyHash.put(hashOrderingKey(task), round);
            }
            turns.add(new Turn(round, nextSequence++, enqueue));
        }

        Enqueue removeFirst() {
            Turn turn = turns.remove();
            currentRound = turn.round;
            for (NewTask task : turn.enqueue.call.tasks) {
                lastRoundsByKeyHash.remove(hashFairnessKey(task), turn.round);
                lastRoundsByKeyHash.remove(hashOrderingKey(task), turn.round);
            }
            return turn.enqueue;
        }

        private static int hashFairnessKey(NewTask task) {
            return task.options.getFairnessKey().hashCode();
        }

        private static int hashOrderingKey(NewTask task) {
            return Arrays.hashCode(task.orderingKey);
        }
    }

    private final ArrayDeque<Enqueue> arrivalOrder = new ArrayDeque<>(2);
    private @Nullable FairOrder fairOrder;

    boolean isEmpty() {
        return fairOrder == null && arrivalOrder.isEmpty();
    }

    void add(Enqueue enqueue) {
        if (fairOrder == null && !enqueue.call.tasks.get(0).options.hasFairnessKey()) {
            arrivalOrder.add(enqueue);
            return;
        }
        if (fairOrder == null) fairOrder = new FairOrder();
        while (!arrivalOrder.isEmpty()) fairOrder.add(arrivalOrder.remove());
        fairOrder.add(enqueue);
    }

    /** Returns false only if no waiting enqueue has an ordering key of {@code enqueue}. */
    boolean mayPrecede(Enqueue enqueue) {
        if (fairOrder == null) return !arrivalOrder.isEmpty();
        for (NewTask task : enqueue.call.tasks) {
            if (task.orderingKey.length > 0
                    && fairOrder.lastRoundsByKeyHash.containsKey(FairOrder.hashOrderingKey(task))) return true;
        }
        return false;
    }

    Enqueue getFirst() {
        return fairOrder == null ? arrivalOrder.element() : fairOrder.turns.element().enqueue;
    }

    Enqueue removeFirst() {
        if (fairOrder == null) return arrivalOrder.remove();
        Enqueue first = fairOrder.removeFirst();
        if (fairOrder.turns.isEmpty()) fairOrder = null;
        return first;
    }

    /** The order is unspecified while the enqueues take turns. */
    @Override
    public Iterator<Enqueue> iterator() {
        return (fairOrder == null ? arrivalOrder : Iterables.transform(fairOrder.turns, Turn::enqueue)).iterator();
    }
}
