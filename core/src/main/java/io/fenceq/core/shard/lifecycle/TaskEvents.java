package io.fenceq.core.shard.lifecycle;

import io.fenceq.core.common.Context;
import io.fenceq.core.shard.row.TaskRow;
import io.fenceq.protocol.v1.TaskEvent;

/** Appends to the bounded list of events in a task's record. */
final class TaskEvents {

    private static final int MAX_DETAIL_CODE_POINTS = 512;

    private final Context context;

    TaskEvents(Context context) {
        this.context = context;
    }

    void addEvent(TaskRow task, TaskEvent.Type type, String detail) {
        addEvent(task, createEvent(type, detail));
    }

    void addEvent(TaskRow task, TaskEvent.Builder event) {
        task.record.history.addEvent(event.setTime(context.getWallMillis())
                .setAttempt(task.record.attempt)
                .build());
    }

    static TaskEvent.Builder createEvent(TaskEvent.Type type, String detail) {
        int codePointCount = Math.min(detail.codePointCount(0, detail.length()), MAX_DETAIL_CODE_POINTS);
        String boundedDetail = detail.substring(0, detail.offsetByCodePoints(0, codePointCount));
        return TaskEvent.newBuilder().setType(type).setDetail(boundedDetail);
    }
}
