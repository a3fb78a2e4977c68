package io.fenceq.core.common;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A set of the elements whose priority is above 0, highest first. Those of one priority take turns. */
public final class PriorityLevels<T> {
    private final Map<T, Integer> prioritiesByElement = new HashMap<>();
    private final NavigableMap<Integer, Set<T>> elementsByPriority = new TreeMap<>();

    public int getMaxPriority() {
        return elementsByPriority.isEmpty() ? 0 : elementsByPriority.lastKey();
    }

    /** Returns how many elements have {@code priority}, which is above 0. */
    public int countElements(int priority) {
        return elementsByPriority.getOrDefault(priority, Set.of()).size();
    }

    public @Nullable T getFirst() {
        return elementsByPriority.isEmpty()
                ? null
                : elementsByPriority.lastEntry().getValue().iterator().next();
    }

    /** An element keeps its position if its priority is unchanged. The priority 0 removes it. */
    public void setPriority(T element, int priority) {
        if (priority == 0 && prioritiesByElement.isEmpty()) return;
        Integer previous =
                priority == 0 ? prioritiesByElement.remove(element) : prioritiesByElement.put(element, priority);
        if (previous != null && previous != priority) {
            Set<T> level = requireNonNull(elementsByPriority.get(previous));
            level.remove(element);
            if (level.isEmpty()) elementsByPriority.remove(previous);
        }
        if (priority > 0)
            elementsByPriority
                    .computeIfAbsent(priority, key -> new LinkedHashSet<>())
                    .add(element);
    }

    public void remove(T element) {
        setPriority(element, 0);
    }

    /** Returns the first element, which must exist, and moves it behind the others of its priority. */
    public T rotateFirst() {
        T first = requireNonNull(getFirst());
        Set<T> level = elementsByPriority.lastEntry().getValue();
        level.remove(first);
        level.add(first);
        return first;
    }
}
