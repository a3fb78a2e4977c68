package io.fenceq.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The positions of one ordering key, in all its groups, sorted by {@link TaskPosition#firstCallIndex}. */
final class KeyOrder {
    final String orderingKey;

    /**
     * The call behind which the next one may be pipelined. Invariant: unless it is null, it is the key's latest call, and all
     * positions are of one group and in flight.
     */
    @Nullable
    PendingEnqueue pipelineEnd;

    private @Nullable TaskPosition first;
    private @Nullable TaskPosition last;
    private int positionCount;

    /** Null until the key has a second call, which most never have. */
    private @Nullable Map<TaskIdentity, TaskPosition> positionsByTask;

    KeyOrder(String orderingKey) {
        this.orderingKey = orderingKey;
    }

    int countPositions() {
        return positionCount;
    }

    @Nullable
    TaskPosition getLast() {
        return last;
    }

    @Nullable
    TaskPosition findPosition(TaskIdentity identity) {
        if (first == null) return null;
        if (positionsByTask == null) {
            positionsByTask = new HashMap<>(4);
            positionsByTask.put(first.identity, first);
        }
        return positionsByTask.get(identity);
    }

    List<TaskPosition> listPositions() {
        List<TaskPosition> positions = new ArrayList<>(positionCount);
        for (TaskPosition position = first; position != null; position = position.next) positions.add(position);
        return positions;
    }

    void insertPosition(TaskPosition position) {
        TaskPosition previous = last;
        while (previous != null && previous.firstCallIndex > position.firstCallIndex) previous = previous.previous;
        TaskPosition next = previous == null ? first : previous.next;
        linkPositions(previous, position);
        linkPositions(position, next);
        positionCount++;
        if (positionsByTask != null) positionsByTask.put(position.identity, position);
    }

    void removePosition(TaskPosition position) {
        linkPositions(position.previous, position.next);
        position.previous = null;
        position.next = null;
        positionCount--;
        if (positionsByTask != null) positionsByTask.remove(position.identity);
    }

    private void linkPositions(@Nullable TaskPosition previous, @Nullable TaskPosition next) {
        if (previous == null) first = next;
        else previous.next = next;
        if (next == null) last = previous;
        else next.previous = previous;
    }
}
