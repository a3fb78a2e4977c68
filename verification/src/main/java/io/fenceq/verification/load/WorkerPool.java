package io.fenceq.verification.load;

import io.fenceq.client.FenceqClient;
import io.fenceq.client.Task;
import io.fenceq.client.TaskFailedException;
import io.fenceq.client.Worker;
import io.fenceq.client.WorkerOptions;
import io.fenceq.verification.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/** The SDK workers of a run. */
final class WorkerPool implements Workers {
    private static final int MAX_CONNECTING_WORKERS = 250;
    /** A fault proxy takes two threads per connection, so further workers connect directly. */
    private static final int MAX_PROXIED_WORKERS = 300;

    private static final Duration POOL_STOP_INTERVAL = Duration.ofSeconds(4);
    private static final Duration POOL_STOP_DURATION = Duration.ofMillis(300);

    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(60);
    private static final long MAX_RETRY_DELAY_MILLIS = 300;
    private static final CompletionStage<?> COMPLETED = CompletableFuture.completedFuture(null);

    private final RunContext context;
    private final Workload.Workers settings;
    private final List<FenceqClient> clients;
    private final List<FenceqClient> directClients;
    private final Operator operator;
    private final List<Worker> workers = new ArrayList<>();
    private final List<Worker> stoppingWorkers = new ArrayList<>();
    private final List<UnreliableWorker> unreliableWorkers = new ArrayList<>();
    private boolean isPollingStopped;
    private boolean isClosed;
    private int startedWorkerCount;

    /** The workers are spread evenly over {@code clients}. */
    WorkerPool(RunContext context, List<FenceqClient> clients, List<FenceqClient> directClients, Operator operator) {
        this.operator = operator;
        this.context = context;
        this.settings = context.workload().workers();
        this.clients = clients;
        this.directClients = directClients;
    }

    @Override
    public synchronized void startWorkers() throws IOException, InterruptedException {
        Futures.runAll(settings.count(), MAX_CONNECTING_WORKERS, CONNECT_TIMEOUT, "connect the workers", index -> {
            Worker worker = startWorker(index);
            workers.add(worker);
            return worker.whenConnected();
        });
        for (int index = 0; index < settings.unreliableCount(); index++) {
            var worker = new UnreliableWorker(
                    context,
                    clients.get(index % clients.size()),
                    operator,
                    context.codec().getSubscription(index),
                    startedWorkerCount++);
            unreliableWorkers.add(worker);
            worker.pollTasks();
        }
        if (!unreliableWorkers.isEmpty()) {
            context.scheduleAction(POOL_STOP_INTERVAL.toNanos(), () -> stopPoolBriefly(0));
        }
    }

    /** The unreliable workers poll, and a poll gets almost no tasks while streaming workers have free slots. */
    private synchronized void stopPoolBriefly(int poolIndex) {
        if (isPollingStopped || isClosed) {
            return;
        }
        stoppingWorkers.removeIf(worker -> worker.shutdown().isDone());
        for (int index = poolIndex; index < workers.size(); index += settings.poolCount()) {
            Worker worker = workers.get(index);
            stoppingWorkers.add(worker);
            var unused = worker.shutdown();
            context.scheduleAction(POOL_STOP_DURATION.toNanos(), () -> restartWorker(worker));
        }
        context.scheduleAction(
                POOL_STOP_INTERVAL.toNanos(), () -> stopPoolBriefly((poolIndex + 1) % settings.poolCount()));
    }

    private synchronized void restartWorker(Worker stoppedWorker) {
        int index = workers.indexOf(stoppedWorker);
        if (index >= 0 && !isClosed) {
            workers.set(index, startWorker(index));
        }
    }

    @Override
    public synchronized int replaceWorkers(double fraction, boolean isGraceful, RandomGenerator random) {
        int replacedCount = 0;
        for (int index = 0; index < workers.size(); index++) {
            if (random.nextDouble() >= fraction) {
                continue;
            }
            Worker worker = workers.set(index, startWorker(index));
            if (isGraceful) {
                stoppingWorkers.add(worker);
                var unused = worker.shutdown();
            } else {
                worker.abort();
            }
            replacedCount++;
        }
        return replacedCount;
    }

    @Override
    public synchronized void stopUnreliableWorkers() {
        isPollingStopped = true;
        unreliableWorkers.forEach(UnreliableWorker::stopPolling);
    }

    private Worker startWorker(int index) {
        int workerIndex = startedWorkerCount++;
        WorkerOptions options = WorkerOptions.getDefaults()
                .withConcurrency(settings.slotCount())
                .withWorkerId("worker-" + workerIndex)
                .withListener(new WorkerRecorder(context, workerIndex));

        // The workers of a pool take consecutive brokers, and the next pool continues after them.
        int poolSize = (settings.count() + settings.poolCount() - 1) / settings.poolCount();
        int position = index % settings.poolCount() * poolSize + index / settings.poolCount();
        FenceqClient client = (index < MAX_PROXIED_WORKERS ? clients : directClients).get(position % clients.size());
        return client.startAsyncWorker(List.of(context.codec().getSubscription(index)), options, this::handleTask);
    }

    private CompletionStage<?> handleTask(Task task) {
        if (settings.failureFraction() > 0 && ThreadLocalRandom.current().nextDouble() < settings.failureFraction()) {
            Duration retryDelay = Duration.ofMillis(ThreadLocalRandom.current().nextLong(MAX_RETRY_DELAY_MILLIS));
            throw TaskFailedException.retryAfter("an injected failure", retryDelay);
        }
        long handlerNanos = context.drawHandlerNanos();
        if (handlerNanos == 0) {
            return COMPLETED;
        }
        var result = new CompletableFuture<Boolean>();
        context.scheduleAction(handlerNanos, () -> result.complete(true));
        return result;
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        unreliableWorkers.forEach(UnreliableWorker::close);
        workers.forEach(Worker::abort);
        stoppingWorkers.forEach(Worker::abort);
    }
}
