package io.fenceq.verification.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class UnfinishedTasksTest {
    @Test
    void behavesLikeAMapWithMoreTasksThanSlots() {
        var random = new Random(1);
        var tasks = new UnfinishedTasks(8);
        Map<Long, TaskHistory> expectedByIndex = new HashMap<>();
        for (int step = 0; step < 5_000; step++) {
            long index = random.nextInt(40);
            TaskHistory task = expectedByIndex.remove(index);
            assertSame(task, tasks.findTask(index));
            if (task == null) {
                task = new TaskHistory(new TaskDescription(index, 0, 0, 0, 0), new Object(), new KeyHistory(), 0);
                expectedByIndex.put(index, task);
                tasks.addTask(task);
            } else {
                tasks.removeTask(task);
            }
            assertEquals(Set.copyOf(expectedByIndex.values()), Set.copyOf(tasks.listTasks()));
        }
    }
}
