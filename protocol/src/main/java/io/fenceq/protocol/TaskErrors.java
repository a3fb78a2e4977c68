package io.fenceq.protocol;

import io.fenceq.protocol.v1.TaskEvent;
import io.fenceq.protocol.v1.TaskStatus;

/** The last error of a task, which listings show and {@code errorContains} matches. */
public final class TaskErrors {
    private TaskErrors() {}

    /** Returns the error of the current step's latest failed or expired attempt, or the empty string. */
    public static String getLastError(TaskStatus task) {
        String error = "";
        for (TaskEvent event : task.getHistoryList()) {
            error = switch (event.getType()) {
                case FAILED -> event.getDetail();
                case EXPIRED -> "The lease expired.";
                case CONTINUED -> "";
                default -> error;
            };
        }
        return error;
    }
}
