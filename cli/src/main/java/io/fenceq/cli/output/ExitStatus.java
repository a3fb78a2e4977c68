package io.fenceq.cli.output;

import io.fenceq.client.FenceqException;

/** The exit statuses of the commands that call the brokers. docs/commands.md lists them. */
public enum ExitStatus {
    SUCCESS(0),
    FAILURE(1),
    INVALID_ARGUMENT(2),
    NOT_FOUND(3),
    CONFLICT(4),
    ACCESS_DENIED(5),
    UNAVAILABLE(6),
    OUTCOME_UNKNOWN(7),
    DEGRADED(8);

    public final int code;

    ExitStatus(int code) {
        this.code = code;
    }

    public static ExitStatus findForFailure(FenceqException failure) {
        if (failure.isOutcomeUnknown()) return OUTCOME_UNKNOWN;
        return switch (failure.getCode()) {
            case INVALID_ARGUMENT, PAYLOAD_TOO_LARGE -> INVALID_ARGUMENT;
            case QUEUE_NOT_FOUND, GROUP_NOT_FOUND, TASK_NOT_FOUND, RATE_LIMIT_NOT_FOUND -> NOT_FOUND;
            case FEED_DISABLED,
                    CURSOR_EXPIRED,
                    HISTORY_CHANGED,
                    TASK_KEY_CONFLICT,
                    QUEUE_CONFLICT,
                    TASK_STATE_CONFLICT,
                    PREDECESSOR_MISSING,
                    RATE_LIMIT_IN_USE,
                    STALE_ATTEMPT,
                    STALE_EPOCH -> CONFLICT;
            case UNAUTHENTICATED, PERMISSION_DENIED -> ACCESS_DENIED;
            case OVERLOADED, UNAVAILABLE -> UNAVAILABLE;
            case OUTCOME_UNKNOWN -> OUTCOME_UNKNOWN;
            case ERROR_CODE_UNSPECIFIED, UNRECOGNIZED -> FAILURE;
        };
    }
}
