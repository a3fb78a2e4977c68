package io.fenceq.simulation;

import static org.junit.jupiter.api.Assertions.assertFalse;

import io.fenceq.simulation.runtime.Network;
import io.fenceq.simulation.runtime.Node;
import io.fenceq.simulation.runtime.Scheduler;
import io.fenceq.simulation.runtime.SimulatedStore;
import io.fenceq.store.Store;
import io.fenceq.store.testing.StoreConformanceSuite;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;

/** Runs the conformance suite, which needs real threads, while one of them advances simulated time. */
class SimulatedStoreTest extends StoreConformanceSuite {
    private final Scheduler scheduler = new Scheduler(1, null);
    private final SimulatedStore store = new SimulatedStore(scheduler, new Network(scheduler), MIN_SHARD_COUNT, 2);
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    private final Future<?> clock =
            thread.scheduleWithFixedDelay(() -> scheduler.runFor(2 * Scheduler.MILLI), 0, 1, TimeUnit.MILLISECONDS);

    @Override
    protected Store connect() throws Exception {
        return thread.submit(() -> store.connect(new Node(scheduler, "broker"))).get();
    }

    @Override
    protected Executor getStoreThread() {
        return thread;
    }

    @AfterAll
    void stopThread() {
        assertFalse(clock.isDone(), "the simulated store threw an exception");
        thread.shutdownNow();
    }
}
