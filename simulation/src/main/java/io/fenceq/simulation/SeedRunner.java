package io.fenceq.simulation;

import static io.fenceq.simulation.check.Violation.checkInvariant;

import java.io.PrintStream;
import java.util.Collections;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

/** Runs a range of seeds on several threads. */
public final class SeedRunner {
    private static final int MAX_REPORTED_FAILURES = 20;
    private static final int PROGRESS_INTERVAL_SEEDS = 10_000;

    /** Every seed that is a multiple of this runs twice, and must give the same result. */
    private static final int REPLAY_INTERVAL_SEEDS = 100;

    private final long firstSeed;
    private final int seedCount;
    private final PrintStream output;
    private final AtomicLong nextIndex = new AtomicLong();
    private int passedCount;
    private int failedCount;
    private long eventCount;
    private long simulatedMillis;
    private long taskCount;
    private long faultCount;
    private long uncertainWriteCount;

    public SeedRunner(long firstSeed, int seedCount, PrintStream output) {
        this.firstSeed = firstSeed;
        this.seedCount = seedCount;
        this.output = output;
    }

    /** Prints each failure and a summary, and returns whether every seed passed. */
    public boolean run(int threadCount, boolean isTracing) throws InterruptedException, ExecutionException {
        ExecutorService executor = Executors.newFixedThreadPool(threadCount);
        try {
            for (Future<Object> thread :
                    executor.invokeAll(Collections.nCopies(threadCount, Executors.callable(() -> runSeeds(isTracing)))))
                thread.get();
        } finally {
            executor.shutdown();
        }
        printSummary();
        return failedCount == 0;
    }

    private void runSeeds(boolean isTracing) {
        for (long index = nextIndex.getAndIncrement(); index < seedCount; index = nextIndex.getAndIncrement()) {
            long seed = firstSeed + index;
            try {
                Simulation.Result result = Simulation.runSeed(seed, isTracing ? output : null);
                checkInvariant(
                        seed % REPLAY_INTERVAL_SEEDS != 0 || result.equals(Simulation.runSeed(seed, null)),
                        "seed %s does not replay identically",
                        seed);
                recordResult(result);
            } catch (AssertionError failure) {
                recordFailure(failure);
            }
        }
    }

    private synchronized void recordResult(Simulation.Result result) {
        eventCount += result.eventCount();
        simulatedMillis += result.simulatedMillis();
        taskCount += result.taskCount();
        faultCount += result.faultCount();
        uncertainWriteCount += result.uncertainWriteCount();
        if (++passedCount % PROGRESS_INTERVAL_SEEDS == 0 && passedCount + failedCount < seedCount) printSummary();
    }

    private synchronized void recordFailure(AssertionError failure) {
        if (seedCount == 1) {
            failure.printStackTrace(output);
        } else {
            output.println(failure.getMessage());
        }
        if (++failedCount == MAX_REPORTED_FAILURES) nextIndex.set(seedCount);
    }

    private synchronized void printSummary() {
        output.printf(
                Locale.ROOT,
                "%,d seeds passed, %,d failed: %,d events, %,d simulated seconds, %,d tasks, %,d faults, %,d uncertain writes%n",
                passedCount,
                failedCount,
                eventCount,
                simulatedMillis / 1_000,
                taskCount,
                faultCount,
                uncertainWriteCount);
    }
}
