package io.fenceq.client;

import static com.google.common.base.Preconditions.checkState;

import io.fenceq.client.connection.EventLoopThread;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/** Turns asynchronous calls into blocking ones. */
final class BlockingCalls {
    private BlockingCalls() {}

    static void checkMayBlock() {
        checkState(
                !EventLoopThread.isCurrent(),
                "a blocking call on the client's event loop would deadlock; use the asynchronous form");
    }

    /** Starts {@code call} and waits for it. An interrupt ends the wait with an unknown outcome, and stays set. */
    static <T> T await(Supplier<CompletableFuture<T>> call) {
        checkMayBlock();
        try {
            return call.get().get();
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new FenceqException(
                    Problems.create(ErrorCode.OUTCOME_UNKNOWN, "the thread was interrupted; the call continues"));
        } catch (ExecutionException exception) {
            throw unwrapFailure(exception);
        }
    }

    static RuntimeException unwrapFailure(ExecutionException exception) {
        return exception.getCause() instanceof FenceqException failure
                ? failure.attachCallerStack()
                : new CompletionException(exception.getCause());
    }
}
