package io.fenceq.verification.load;

import io.fenceq.client.FenceqClient;
import io.fenceq.client.Task;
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

/** The SDK workers of a run, each with its own connection. */
final class WorkerPool implements AutoCloseable {
    private static final int MAX_CONNECTING_WORKERS = 250;
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(60);
    private static final CompletionStage<?> COMPLETED = CompletableFuture.completedFuture(null);

    private final RunContext context;
    private final Workload.Workers settings;
    private final List<FenceqClient> clients;
    private final List<Worker> workers = new ArrayList<>();
    private int startedWorkerCount;

    /** The workers are spread evenly over {@code clients}. */
    WorkerPool(RunContext context, List<FenceqClient> clients) {
        this.context = context;
        this.settings = context.workload().workers();
        this.clients = clients;
    }

    synchronized void startWorkers() throws IOException, InterruptedException {
        Futures.runAll(settings.count(), MAX_CONNECTING_WORKERS, CONNECT_TIMEOUT, "connect the workers", index -> {
            Worker worker = startWorker(index);
            workers.add(worker);
            return worker.whenConnected();
        });
    }

    private Worker startWorker(int index) {
        int workerIndex = startedWorkerCount++;
        WorkerOptions options = WorkerOptions.getDefaults()
                .withConcurrency(settings.slotCount())
                .withWorkerId("worker-" + workerIndex)
                .withListener(new WorkerRecorder(context, workerIndex));
        String prefix = context.codec().getPoolPrefix(index % settings.poolCount());
        FenceqClient client = clients.get(index / settings.poolCount() % clients.size());
        return client.startAsyncWorker(List.of(prefix + "*"), options, this::handleTask);
    }

    private CompletionStage<?> handleTask(Task task) {
        if (settings.handlerMeanMillis() == 0) {
            return COMPLETED;
        }
        double sigma = settings.handlerSigma();
        double factor = Math.exp(sigma * ThreadLocalRandom.current().nextGaussian() - sigma * sigma / 2);
        var result = new CompletableFuture<Boolean>();
        context.scheduleAction((long) (settings.handlerMeanMillis() * factor * 1e6), () -> result.complete(true));
        return result;
    }

    @Override
    public synchronized void close() {
        workers.forEach(Worker::abort);
    }
}
