package io.fenceq.broker.sqs;

import com.google.common.base.Ascii;
import io.fenceq.protocol.v1.Problem;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** The failure of an action, or of one entry of a batch. */
final class SqsException extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final int MAX_QUOTED_CHARS = 200;

    final SqsError error;

    SqsException(SqsError error, String message) {
        super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
        this.error = error;
    }

    static SqsException convertProblem(Problem problem) {
        SqsError error = switch (problem.getCode()) {
            case QUEUE_NOT_FOUND -> SqsError.QUEUE_DOES_NOT_EXIST;
            case QUEUE_CONFLICT -> SqsError.QUEUE_NAME_EXISTS;
            case UNAUTHENTICATED, PERMISSION_DENIED -> SqsError.ACCESS_DENIED;
            case OVERLOADED -> SqsError.REQUEST_THROTTLED;
            default -> problem.getRetryable() ? SqsError.SERVICE_UNAVAILABLE : SqsError.INVALID_PARAMETER_VALUE;
        };
        return new SqsException(error, problem.getDetail());
    }

    static SqsException createInvalidParameter(String message) {
        return new SqsException(SqsError.INVALID_PARAMETER_VALUE, message);
    }

    /** Returns the SqsException with which a future failed, and rethrows any other cause. */
    static SqsException unwrapFailure(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (cause instanceof SqsException exception) return exception;
        throw new CompletionException(cause);
    }

    static <T> T requireParameter(String name, @Nullable T value) {
        if (value == null) {
            throw new SqsException(SqsError.MISSING_PARAMETER, "The request must contain the parameter " + name + ".");
        }
        return value;
    }

    static int checkRange(String name, int value, int min, int max) {
        if (value < min || value > max) {
            throw createInvalidParameter(name + "=" + value + " must be " + min + " to " + max);
        }
        return value;
    }

    /** Returns a client's {@code text} in quotes, shortened for use in a message. */
    static String quoteText(String text) {
        return '"' + Ascii.truncate(text, MAX_QUOTED_CHARS, "...") + '"';
    }
}
