package io.fenceq.verification.load;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** The workers of a run through unary gRPC or HTTP. */
final class UnaryWorkers implements Workers {
    private final RunContext context;
    private final UnaryClients clients;
    private final List<UnaryWorker> workers = new ArrayList<>();
    private int startedWorkerCount;

    UnaryWorkers(RunContext context, UnaryClients clients) {
        this.context = context;
        this.clients = clients;
    }

    @Override
    public synchronized void startWorkers() {
        for (int index = 0; index < context.workload().workers().count(); index++) workers.add(startWorker(index));
    }

    private UnaryWorker startWorker(int index) {
        var worker = new UnaryWorker(
                context, clients.createClient(), context.codec().getSubscription(index), startedWorkerCount++);
        worker.start();
        return worker;
    }

    /** A worker has no session that a graceful restart would end, so only crashes have an effect. */
    @Override
    public synchronized int replaceWorkers(double fraction, boolean isGraceful, RandomGenerator random) {
        int replacedCount = 0;
        for (int index = 0; index < workers.size(); index++) {
            if (isGraceful || random.nextDouble() >= fraction) continue;
            workers.set(index, startWorker(index)).close();
            replacedCount++;
        }
        return replacedCount;
    }

    @Override
    public synchronized void close() {
        workers.forEach(UnaryWorker::close);
    }
}
