package io.fenceq.verification.history;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished tasks by their index. Indexes are consecutive and most tasks finish soon, so a ring holds nearly all, without
 * the entry and the boxed key that would each cost three threads a cache miss. Thread-safe.
 */
final class UnfinishedTasks {
    private static final int MAX_RING_LENGTH = 1 << 18;

    private final AtomicReferenceArray<@Nullable TaskHistory> ring;

    /** The tasks whose slot was in use. */
    private final Map<Long, TaskHistory> overflowByIndex = new ConcurrentHashMap<>();

    UnfinishedTasks(int expectedTaskCount) {
        ring = new AtomicReferenceArray<>(Math.min(expectedTaskCount, MAX_RING_LENGTH));
    }

    /** A redriven task takes the slot of its earlier history. */
    void addTask(TaskHistory task) {
        long index = task.description.index();
        TaskHistory previous = ring.get(getSlot(index));
        boolean isFree = previous == null || previous.description.index() == index;
        if (!isFree || !ring.compareAndSet(getSlot(index), previous, task)) overflowByIndex.put(index, task);
    }

    @Nullable
    TaskHistory findTask(long index) {
        TaskHistory task = ring.get(getSlot(index));
        return task != null && task.description.index() == index ? task : overflowByIndex.get(index);
    }

    void removeTask(TaskHistory task) {
        long index = task.description.index();
        if (!ring.compareAndSet(getSlot(index), task, null)) overflowByIndex.remove(index, task);
    }

    List<TaskHistory> listTasks() {
        Stream<TaskHistory> ringTasks =
                IntStream.range(0, ring.length()).mapToObj(ring::get).filter(Objects::nonNull);
        return Stream.concat(ringTasks, overflowByIndex.values().stream()).toList();
    }

    private int getSlot(long index) {
        return Math.floorMod(index, ring.length());
    }
}
