package io.fenceq.store.testing;

import java.io.IOException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Blocking code on its own thread, which runs only while its creator waits in {@link #runSteps}, so a seed determines the interleaving. */
final class InterleavedCommand {
    interface Body {
        void run(InterleavedCommand command) throws IOException, InterruptedException;
    }

    private final Semaphore resumption = new Semaphore(0);
    private final Semaphore suspension = new Semaphore(0);
    private int remainingStepCount;
    private boolean isKilled;
    private boolean hasEnded;
    private @Nullable Throwable failure;

    InterleavedCommand(Body body) {
        var thread = new Thread(() -> {
            resumption.acquireUninterruptibly();
            try {
                body.run(this);
            } catch (IOException | InterruptedException | RuntimeException | Error e) {
                failure = e;
            }
            hasEnded = true;
            suspension.release();
        });
        thread.setDaemon(true);
        thread.start();
    }

    /** The body calls this before each request. */
    void beginStep() throws InterruptedException {
        if (!isKilled && remainingStepCount-- == 0) {
            suspension.release();
            resumption.acquireUninterruptibly();
        }
        if (isKilled) throw new InterruptedException();
    }

    /** Returns whether the command has ended. A failure other than an {@link IOException} or a kill is a defect. */
    boolean runSteps(int stepCount) {
        if (hasEnded) return true;
        remainingStepCount = stepCount;
        resumption.release();
        suspension.acquireUninterruptibly();
        if (!isKilled && (failure instanceof RuntimeException || failure instanceof Error))
            throw new AssertionError(failure);
        return hasEnded;
    }

    void killCommand() {
        isKilled = true;
        var unused = runSteps(0);
    }

    @Nullable
    Throwable getFailure() {
        return failure;
    }
}
