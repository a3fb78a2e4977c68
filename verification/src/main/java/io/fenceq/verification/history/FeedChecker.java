package io.fenceq.verification.history;

import com.google.protobuf.TextFormat;
import io.fenceq.protocol.v1.GroupEvent;
import io.fenceq.protocol.v1.TaskEvent;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Checks the events that one reader of a change feed receives. It keeps only unfinished tasks. Not thread-safe. */
public final class FeedChecker {
    private final ViolationLog violations;
    private final Map<Integer, Long> nextOffsetsByPartition = new HashMap<>();
    private final Map<String, Integer> attemptsByTaskKey = new HashMap<>();

    /** The IDs of each ordering key's unfinished tasks, in their order. */
    private final Map<String, ArrayDeque<Long>> taskIdsByOrderingKey = new HashMap<>();

    private long enqueuedCount;

    public FeedChecker(ViolationLog violations) {
        this.violations = violations;
    }

    public long getEnqueuedCount() {
        return enqueuedCount;
    }

    public void checkOffset(GroupEvent event) {
        Long expectedOffset = nextOffsetsByPartition.put(event.getPartition(), event.getOffset() + 1);
        checkEvent(expectedOffset == null || expectedOffset == event.getOffset(), "the offset is not the next", event);
    }

    /** {@code event} is of a task without steps that was enqueued after the feed began. */
    public void checkTaskEvent(GroupEvent event) {
        Integer attempt = attemptsByTaskKey.put(event.getTaskKey(), event.getAttempt());
        TaskEvent.Type type = event.getType();
        checkEvent(
                type == TaskEvent.Type.ENQUEUED
                        ? attempt == null
                        : attempt != null && event.getAttempt() == attempt + (type == TaskEvent.Type.LEASED ? 1 : 0),
                "the event does not follow the task's previous one",
                event);
        if (type == TaskEvent.Type.ENQUEUED) enqueuedCount++;
        if (type == TaskEvent.Type.COMPLETED || type == TaskEvent.Type.CANCELLED)
            attemptsByTaskKey.remove(event.getTaskKey());
        if (event.hasOrderingKey()) checkKeyOrder(event);
    }

    private void checkKeyOrder(GroupEvent event) {
        ArrayDeque<Long> taskIds =
                taskIdsByOrderingKey.computeIfAbsent(event.getOrderingKey(), key -> new ArrayDeque<>(2));
        switch (event.getType()) {
            case ENQUEUED, APPENDED -> taskIds.add(event.getTaskId());
            case LEASED ->
                checkEvent(
                        Objects.equals(taskIds.peek(), event.getTaskId()),
                        "the key has an earlier unfinished task",
                        event);
            case COMPLETED, CANCELLED, DEAD_LETTERED -> taskIds.remove(event.getTaskId());
            default -> {}
        }
        if (taskIds.isEmpty()) taskIdsByOrderingKey.remove(event.getOrderingKey());
    }

    /** Call once all tasks are finished, and the reader has reached the end of the feed. */
    public void checkEnd() {
        for (String taskKey : attemptsByTaskKey.keySet())
            violations.addViolation(ViolationType.WRONG_FEED, "the feed lacks the end of a task", taskKey);
    }

    private void checkEvent(boolean condition, String detail, GroupEvent event) {
        if (!condition)
            violations.addViolation(
                    ViolationType.WRONG_FEED, detail, TextFormat.printer().shortDebugString(event));
    }
}
