package io.fenceq.core.shard;

import java.util.Iterator;
import java.util.function.BiConsumer;

/** Runs an asynchronous step for each item, a bounded number at a time. It stops when its shard closes. */
public final class ReconciliationSteps<T> {
    private static final int MAX_RUNNING_STEPS = 32;

    private final Shard shard;
    private final Iterator<T> items;
    private final BiConsumer<T, Runnable> step;
    private final Runnable onEnd;
    private int runningStepCount;

    private ReconciliationSteps(Shard shard, Iterator<T> items, BiConsumer<T, Runnable> step, Runnable onEnd) {
        this.shard = shard;
        this.items = items;
        this.step = step;
        this.onEnd = onEnd;
    }

    /** {@code step} calls its second argument once. {@code onEnd} runs when the changes of all steps are committed. */
    public static <T> void runAll(Shard shard, Iterable<T> items, BiConsumer<T, Runnable> step, Runnable onEnd) {
        new ReconciliationSteps<>(shard, items.iterator(), step, onEnd).startRound();
    }

    private void startRound() {
        if (shard.isClosed()) return;
        if (!items.hasNext()) {
            onEnd.run();
            return;
        }
        // The loop counts as a step, because a step can end before the next one starts.
        runningStepCount = 1;
        for (int i = 0; i < MAX_RUNNING_STEPS && items.hasNext(); i++) {
            runningStepCount++;
            step.accept(items.next(), this::endStep);
        }
        endStep();
    }

    private void endStep() {
        if (--runningStepCount == 0 && !shard.isClosed()) shard.tenure.afterCommit(this::startRound);
    }
}
