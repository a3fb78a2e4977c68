package io.fenceq.core.owner;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Elements that take turns, each with a priority. A {@link Choice} selects the one that has waited longest for a turn, or the
 * one with the oldest tasks. Only {@link #recordTurn} moves an element back, so one that misses its turn loses no position.
 */
final class TurnOrder<T> implements Iterable<T> {
    /** The ready time of an element that gets no turns by age. */
    static final long NO_AGE = Long.MAX_VALUE;

    /** Selects among the priorities from {@code minPriority} to {@code maxPriority}, as if they were equal. */
    record Choice(int minPriority, int maxPriority, boolean isByAge) {
        static final Choice ANY = new Choice(0, Integer.MAX_VALUE, false);

        static Choice ofPriority(int priority) {
            return new Choice(priority, priority, false);
        }

        static Choice ofPrioritiesBelow(int priority) {
            return new Choice(0, priority - 1, false);
        }

        Choice withAge(boolean newIsByAge) {
            return new Choice(minPriority, maxPriority, newIsByAge);
        }
    }

    private static final class Position<T> {
        final T element;
        int priority;
        long waitStartNanos;
        long readyNanos = NO_AGE;
        boolean isSuspended = true;

        Position(T element, int priority, long waitStartNanos) {
            this.element = element;
            this.priority = priority;
            this.waitStartNanos = waitStartNanos;
        }
    }

    private static final Comparator<Position<?>> WAIT_ORDER = (first, second) -> first.priority == second.priority
            ? Long.compare(first.waitStartNanos, second.waitStartNanos)
            : Integer.compare(second.priority, first.priority);

    private static final Comparator<Position<?>> AGE_ORDER =
            (first, second) -> first.priority == second.priority && first.readyNanos != second.readyNanos
                    ? Long.compare(first.readyNanos, second.readyNanos)
                    : WAIT_ORDER.compare(first, second);

    private final LongSupplier clock;
    private final Map<T, Position<T>> positionsByElement = new Object2ObjectOpenHashMap<>(2);
    // Neither set has a suspended position, and the second one has only those with an age.
    private final NavigableSet<Position<T>> positionsByWait = new TreeSet<>(WAIT_ORDER);
    private final NavigableSet<Position<T>> positionsByAge = new TreeSet<>(AGE_ORDER);
    private long lastWaitStartNanos = Long.MIN_VALUE;

    /** The first of {@link #positionsByWait}, which most calls need alone. */
    private @Nullable Position<T> firstPosition;

    TurnOrder(LongSupplier clock) {
        this.clock = clock;
    }

    /** Adds {@code element} behind the others, or resumes it at its position. Returns whether no element had {@code priority} before. */
    @CanIgnoreReturnValue
    boolean add(T element, int priority) {
        Position<T> position = positionsByElement.get(element);
        if (position == null) {
            position = new Position<>(element, priority, createWaitStart());
            positionsByElement.put(element, position);
        } else if (!position.isSuspended && position.priority == priority) {
            return false;
        }
        unlink(position);
        boolean isNewPriority = findNext(Choice.ofPriority(priority)) == null;
        position.priority = priority;
        link(position);
        return isNewPriority;
    }

    /** Keeps the position of {@code element} for the next {@link #add}. Until then, no other method sees it. */
    void suspend(T element) {
        Position<T> position = isEmpty() ? null : positionsByElement.get(element);
        if (position != null) unlink(position);
    }

    void remove(T element) {
        Position<T> position = positionsByElement.isEmpty() ? null : positionsByElement.remove(element);
        if (position != null) unlink(position);
    }

    void clear() {
        positionsByElement.clear();
        positionsByWait.clear();
        positionsByAge.clear();
        firstPosition = null;
    }

    boolean contains(T element) {
        Position<T> position = positionsByElement.get(element);
        return position != null && !position.isSuspended;
    }

    boolean isEmpty() {
        return firstPosition == null;
    }

    int size() {
        return isEmpty() ? 0 : positionsByWait.size();
    }

    /** Returns 0 if there is no element. */
    int getMaxPriority() {
        return firstPosition == null ? 0 : firstPosition.priority;
    }

    /** Passes each distinct priority to {@code action}. */
    void forEachPriority(IntConsumer action) {
        for (Position<T> head = firstPosition; head != null; head = findLowerHead(positionsByWait, head))
            action.accept(head.priority);
    }

    /** Returns the priority with which {@code element} was added last. */
    int getPriority(T element) {
        return requireNonNull(positionsByElement.get(element)).priority;
    }

    /** A choice by age falls back on the longest wait if no element has an age. */
    @Nullable
    T findNext(Choice choice) {
        Position<T> next = choice.isByAge ? findOldest(choice) : null;
        if (next == null) next = findLongestWaiting(choice);
        return next == null ? null : next.element;
    }

    /** Returns the longest wait for a turn among the priorities of {@code choice}, or 0. */
    long findMaxWaitNanos(Choice choice) {
        Position<T> next = findLongestWaiting(choice);
        return next == null ? 0 : getWaitNanos(next);
    }

    /** Returns the earliest ready time among the priorities of {@code choice}, or {@link #NO_AGE}. */
    long findMinReadyNanos(Choice choice) {
        Position<T> oldest = findOldest(choice);
        return oldest == null ? NO_AGE : oldest.readyNanos;
    }

    /**
     * Moves {@code element} behind the others, and returns how long it has waited for this turn. {@code readyNanos} is when
     * its next tasks became ready, or {@link #NO_AGE}.
     */
    @CanIgnoreReturnValue
    long recordTurn(T element, long readyNanos) {
        Position<T> position = positionsByElement.get(element);
        if (position == null) return 0;
        long waitNanos = getWaitNanos(position);
        // Most elements are alone, and without an age. Their keys can change in place.
        boolean needsSorting =
                !position.isSuspended && (size() > 1 || readyNanos != NO_AGE || position.readyNanos != NO_AGE);
        if (needsSorting) unlink(position);
        position.waitStartNanos = createWaitStart();
        position.readyNanos = readyNanos;
        if (needsSorting) link(position);
        return waitNanos;
    }

    /** The highest priority comes first. */
    @Override
    public Iterator<T> iterator() {
        return Iterators.transform(positionsByWait.iterator(), position -> position.element);
    }

    /** The result is unique, so no two positions are equal in either order. */
    private long createWaitStart() {
        lastWaitStartNanos = Math.max(clock.getAsLong(), lastWaitStartNanos + 1);
        return lastWaitStartNanos;
    }

    private void link(Position<T> position) {
        position.isSuspended = false;
        checkState(positionsByWait.add(position), "waitStartNanos=%s is not unique", position.waitStartNanos);
        if (position.readyNanos != NO_AGE) positionsByAge.add(position);
        if (firstPosition == null || WAIT_ORDER.compare(position, firstPosition) < 0) firstPosition = position;
    }

    private void unlink(Position<T> position) {
        if (position.isSuspended) return;
        position.isSuspended = true;
        if (position.readyNanos != NO_AGE) positionsByAge.remove(position);
        if (position.equals(firstPosition)) {
            // The usual case, which needs no comparisons.
            positionsByWait.pollFirst();
            firstPosition = positionsByWait.isEmpty() ? null : positionsByWait.first();
        } else {
            positionsByWait.remove(position);
        }
    }

    private long getWaitNanos(Position<T> position) {
        return Math.max(0, clock.getAsLong() - position.waitStartNanos);
    }

    private @Nullable Position<T> findLongestWaiting(Choice choice) {
        return findFirst(positionsByWait, firstPosition, choice, position -> position.waitStartNanos);
    }

    private @Nullable Position<T> findOldest(Choice choice) {
        return positionsByAge.isEmpty()
                ? null
                : findFirst(positionsByAge, positionsByAge.first(), choice, position -> position.readyNanos);
    }

    /** Compares the first position of each priority. */
    private @Nullable Position<T> findFirst(
            NavigableSet<Position<T>> positions,
            @Nullable Position<T> firstHead,
            Choice choice,
            ToLongFunction<Position<T>> toKey) {
        Position<T> first = null;
        for (Position<T> head = firstHead;
                head != null && head.priority >= choice.minPriority;
                head = findLowerHead(positions, head)) {
            if (head.priority <= choice.maxPriority
                    && (first == null || toKey.applyAsLong(head) < toKey.applyAsLong(first))) first = head;
        }
        return first;
    }

    /** Returns the first position of the next priority below that of {@code head}. */
    private @Nullable Position<T> findLowerHead(NavigableSet<Position<T>> positions, Position<T> head) {
        return head.priority == 0
                ? null
                : positions.higher(new Position<>(head.element, head.priority, Long.MAX_VALUE));
    }
}
