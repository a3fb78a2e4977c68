package io.fenceq.simulation.runtime;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the blocking code of one {@link Node} deterministically. Either the scheduler's thread runs, or exactly one of these threads,
 * until it waits for an event.
 */
public final class BlockingThreads {
    private final Node node;
    private final Semaphore schedulerPermit = new Semaphore(0);
    private final Set<Semaphore> waitingPermits = new LinkedHashSet<>();
    private @Nullable Throwable failure;

    public BlockingThreads(Node node) {
        this.node = node;
        node.addExitListener(() -> List.copyOf(waitingPermits).forEach(this::resumeThread));
    }

    /** Starts {@code task} in an event of its own. An exception that it throws fails the simulation. */
    public void startThread(Runnable task) {
        node.schedule(0, () -> {
            var thread = new Thread(
                    () -> {
                        try {
                            task.run();
                        } catch (RuntimeException | AssertionError e) {
                            failure = e;
                        } finally {
                            schedulerPermit.release();
                        }
                    },
                    "simulated-" + node.getName());
            thread.setDaemon(true);
            thread.start();
            waitForThread();
        });
    }

    /**
     * Returns the value that an event of the node passes to the callback of {@code startCall}.
     *
     * @throws InterruptedException once the node has been killed
     */
    public <T> T awaitCallback(Consumer<Consumer<T>> startCall) throws InterruptedException {
        if (!node.isAlive()) throw new InterruptedException();
        var permit = new Semaphore(0);
        List<T> results = new ArrayList<>();
        waitingPermits.add(permit);
        startCall.accept(result -> {
            results.add(result);
            resumeThread(permit);
        });
        schedulerPermit.release();
        permit.acquireUninterruptibly();
        if (results.isEmpty()) throw new InterruptedException();
        return results.get(0);
    }

    public void sleep(long nanos) throws InterruptedException {
        var unused = this.<Boolean>awaitCallback(callback -> node.schedule(nanos, () -> callback.accept(true)));
    }

    private void resumeThread(Semaphore permit) {
        waitingPermits.remove(permit);
        permit.release();
        waitForThread();
    }

    private void waitForThread() {
        schedulerPermit.acquireUninterruptibly();
        if (failure != null) throw new AssertionError("a thread of " + node.getName() + " failed: " + failure, failure);
    }
}
