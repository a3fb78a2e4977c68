package io.fenceq.verification.load;

import java.net.http.HttpClient;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** The workers of a run through the SQS API: one thread each, spread evenly over the queues and the brokers. */
final class SqsConsumers implements Workers {
    private final RunContext context;
    private final List<SqsConsumer> consumers = new ArrayList<>();
    private final List<Thread> threads = new ArrayList<>();

    SqsConsumers(RunContext context, List<String> addresses) {
        this.context = context;
        int queueCount = context.workload().queues().count();
        int workerCount = context.workload().workers().count();
        for (int queueIndex = 0; queueIndex < queueCount; queueIndex++) {
            HttpClient client = SqsConnection.createHttpClient();
            for (int workerIndex = queueIndex; workerIndex < workerCount; workerIndex += queueCount) {
                var connection = new SqsConnection(context, client, addresses, consumers.size(), queueIndex);
                consumers.add(new SqsConsumer(context, connection, queueIndex, workerIndex));
            }
        }
    }

    @Override
    public void startWorkers() {
        consumers.forEach(
                consumer -> threads.add(SqsConnection.startLoop(context, "sqs-consumer", consumer::consumeBatch)));
    }

    /** A consumer has no state between batches, so a graceful restart changes nothing. */
    @Override
    public int replaceWorkers(double fraction, boolean isGraceful, RandomGenerator random) {
        List<SqsConsumer> crashed = consumers.stream()
                .filter(consumer -> !isGraceful && random.nextDouble() < fraction)
                .toList();
        crashed.forEach(SqsConsumer::requestCrash);
        return crashed.size();
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
    }
}
