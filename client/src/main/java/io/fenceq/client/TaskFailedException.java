package io.fenceq.client;

import io.fenceq.protocol.v1.FailTaskRequest;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Thrown by a handler to choose how its task is retried. Any other exception uses the queue's backoff. */
public final class TaskFailedException extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final Duration MAX_RETRY_DELAY = Duration.ofDays(365);

    private final @Nullable Duration retryDelay;

    private TaskFailedException(String message, @Nullable Duration retryDelay) {
        super(message);
        this.retryDelay = retryDelay;
    }

    /** The task is not retried, and blocks its ordering key until an operator acts. */
    public static TaskFailedException permanent(String message) {
        return new TaskFailedException(message, null);
    }

    /** The task is retried after {@code retryDelay}, and holds its ordering key meanwhile. */
    public static TaskFailedException retryAfter(String message, Duration retryDelay) {
        Durations.checkRange("retryDelay", retryDelay, Duration.ZERO, MAX_RETRY_DELAY);
        return new TaskFailedException(message, retryDelay);
    }

    void applyTo(FailTaskRequest.Builder request) {
        if (retryDelay == null) {
            request.setPermanent(true);
        } else {
            request.setRetryDelayMillis(retryDelay.toMillis());
        }
    }
}
