package io.fenceq.simulation.workload;

import static io.fenceq.simulation.check.Violation.checkInvariant;
import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;

import io.fenceq.client.ClientAssembly;
import io.fenceq.client.StepRequest;
import io.fenceq.client.Task;
import io.fenceq.client.TaskFailedException;
import io.fenceq.client.WorkerOptions;
import io.fenceq.client.worker.WorkerSession;
import io.fenceq.simulation.check.Violation;
import io.fenceq.simulation.cluster.SimulatedClient;
import io.fenceq.simulation.cluster.SimulatedCluster;
import io.fenceq.simulation.runtime.Node;
import io.fenceq.simulation.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** An SDK worker whose handler takes a random time, and sometimes fails, stalls or ignores its cancellation. */
final class WorkerApplication {
    final int slotCount;
    final List<String> selectors;

    private final Scheduler scheduler;
    private final QueueSet queueSet;
    private final HandlerMonitor monitor;
    private final SimulatedClient client;
    private final WorkerSession session;
    private final boolean mayStall;
    private final List<Runnable> heldHandlers = new ArrayList<>();
    private double failureRate;
    private int runningCount;
    private boolean isHoldingTasks;

    WorkerApplication(
            SimulatedCluster cluster,
            QueueSet queueSet,
            HandlerMonitor monitor,
            String name,
            List<String> selectors,
            Profile profile) {
        this.scheduler = cluster.getScheduler();
        this.queueSet = queueSet;
        this.monitor = monitor;
        this.selectors = selectors;
        this.client = new SimulatedClient(cluster, name);
        this.slotCount = scheduler.drawElement(List.of(1, 1, 2, 6, 20));
        this.mayStall = profile == Profile.ALL_FAULTS;
        this.failureRate = scheduler.drawElement(List.of(0.0, 0.05, 0.3));
        WorkerOptions options = WorkerOptions.getDefaults().withWorkerId(name).withConcurrency(slotCount);
        if (mayStall) options = options.withAttemptTimeout(Duration.ofSeconds(2));
        this.session = ClientAssembly.createWorkerSession(
                client, cluster.createClientOptions(), selectors, options, this::handleTask);
        client.awaitResult(session.whenTerminated(), (result, failure) -> {
            checkInvariant(failure == null, "%s was refused: %s", name, failure);
            client.getNode().kill();
        });
        client.execute(session::start);
    }

    Node getNode() {
        return client.getNode();
    }

    void shutdown() {
        client.execute(session::shutdown);
    }

    void stopFaults() {
        failureRate = 0;
    }

    /** While tasks are held, handlers do not end. */
    void setHoldingTasks(boolean isHoldingTasks) {
        this.isHoldingTasks = isHoldingTasks;
        if (isHoldingTasks) return;
        heldHandlers.forEach(client::execute);
        heldHandlers.clear();
    }

    boolean isFull() {
        return runningCount == slotCount;
    }

    private CompletionStage<?> handleTask(Task task) {
        scheduler.trace(() -> getNode().getName() + " starts " + task);
        try {
            checkInvariant(
                    ++runningCount <= slotCount,
                    "%s runs more handlers than its %s slots",
                    getNode().getName(),
                    slotCount);
            monitor.recordStart(getNode(), task);
        } catch (Violation violation) {
            // The SDK would take it for the handler's failure.
            scheduler.schedule(0, () -> {
                throw violation;
            });
        }
        var result = new CompletableFuture<@Nullable Void>();
        boolean isStalling = mayStall && scheduler.drawChance(failureRate / 2);
        getNode().schedule(scheduler.drawNanos(10_000, isStalling ? 4 * SECOND : 30 * MILLI), () -> {
            Runnable end = () -> endHandler(task, result, drawFailure());
            if (isHoldingTasks) {
                heldHandlers.add(end);
            } else {
                end.run();
            }
        });
        if (scheduler.getRandom().nextBoolean()) {
            task.addCancellationListener(() -> endHandler(task, result, new CancellationException()));
        }
        return result;
    }

    private @Nullable Exception drawFailure() {
        if (!scheduler.drawChance(failureRate)) return null;
        return switch (scheduler.getRandom().nextInt(6)) {
            case 0 -> TaskFailedException.permanent("permanent");
            case 1, 2 ->
                TaskFailedException.retryAfter(
                        "delayed", Duration.ofMillis(scheduler.getRandom().nextInt(200)));
            default -> new IllegalStateException("transient");
        };
    }

    private void endHandler(Task task, CompletableFuture<@Nullable Void> result, @Nullable Exception failure) {
        if (result.isDone()) return;
        runningCount--;
        monitor.recordEnd(getNode(), task);
        if (failure == null) {
            String nextQueue = queueSet.drawNextQueue(task.queue());
            if (nextQueue != null) task.continueWith(nextQueue, drawStep(task));
            else if (scheduler.drawChance(0.3)) task.setResult(scheduler.drawElement(List.of("", "result of " + task)));
            result.complete(null);
        } else {
            result.completeExceptionally(failure);
        }
    }

    private StepRequest drawStep(Task task) {
        StepRequest step = StepRequest.of("after " + task);
        return scheduler.drawChance(0.7)
                ? step
                : step.withAwaitedSignal(
                        queueSet.drawSignalName(), Duration.ofMillis(scheduler.drawElement(List.of(1, 50, 500))));
    }
}
