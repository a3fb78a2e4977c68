package io.fenceq.core.shard.deadline;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.format.RowDigest;
import io.fenceq.core.shard.row.TaskRow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaseIndexTest {
    /** The index grows and empties repeatedly, so buckets are narrowed, compacted and removed. */
    @ParameterizedTest
    @ValueSource(ints = {1, 300, 100_000})
    @SuppressWarnings("NullAway") // The index does not use a row's storage.
    void returnsTheOldestTaskOfTheEarliestDeadline(int deadlineRangeMillis) {
        var random = new Random(deadlineRangeMillis);
        var index = new LeaseIndex();
        List<TaskRow> tasks = new ArrayList<>();
        for (int step = 0; step < 40_000; step++) {
            boolean isGrowing = step % 4_000 < 1_500;
            if (tasks.isEmpty() || random.nextInt(4) < (isGrowing ? 3 : 1)) {
                var task = new TaskRow(null, new RowDigest(0, step));
                task.record.deadlineMillis = step / 10L + random.nextInt(deadlineRangeMillis);
                assertTrue(index.add(task));
                tasks.add(task);
            } else {
                assertTrue(index.remove(tasks.remove(random.nextInt(tasks.size()))));
            }
            assertEquals(tasks.isEmpty(), index.isEmpty());
            if (tasks.isEmpty() || random.nextInt(50) > 0) continue;
            assertSame(
                    Collections.min(tasks, Comparator.comparingLong(task -> task.record.deadlineMillis)),
                    index.getFirst());
            Set<TaskRow> visitedTasks = new HashSet<>();
            index.forEach(task -> assertTrue(visitedTasks.add(task)));
            assertEquals(Set.copyOf(tasks), visitedTasks);
        }
    }
}
