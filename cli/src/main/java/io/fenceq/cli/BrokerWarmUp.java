package io.fenceq.cli;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import io.fenceq.broker.Broker;
import io.fenceq.broker.BrokerConfig;
import io.fenceq.broker.BrokerSecurity;
import io.fenceq.client.ClientOptions;
import io.fenceq.client.ClientResources;
import io.fenceq.client.FenceqClient;
import io.fenceq.client.TaskRequest;
import io.fenceq.client.Worker;
import io.fenceq.client.WorkerOptions;
import io.fenceq.store.testing.InMemoryCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/**
 * Runs tasks through a private cluster in this process, so that a broker's code is loaded and compiled before the broker
 * joins. That cluster listens on loopback and stores in memory. See journal/warm-up.md.
 */
final class BrokerWarmUp {
    private static final int SHARD_COUNT = 16;
    private static final int QUEUE_COUNT = 32;
    private static final int HOT_KEY_COUNT = 100;
    private static final int WORKER_COUNT = 8;
    private static final int WORKER_SLOT_COUNT = 8;
    private static final int MAX_UNFINISHED_TASKS = 64;
    private static final long POLL_MILLIS = 100;
    private static final byte[] PAYLOAD = new byte[256];

    /** The store retains each task key, so the heap limits the number of tasks. */
    private static final long HEAP_BYTES_PER_TASK = 8192;

    /** Workers are replaced this many times, which runs the code for new streams and for lease notices. */
    private static final int ROUND_COUNT = 8;

    private final InMemoryCluster store = new InMemoryCluster(SHARD_COUNT);
    private final Semaphore taskPermits = new Semaphore(MAX_UNFINISHED_TASKS);
    private final AtomicInteger handledCount = new AtomicInteger();
    private final long maxTaskCount = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_TASK;
    private int taskCount;

    private BrokerWarmUp() {}

    /** Returns the number of tasks that workers received. */
    static int runTasks(Duration duration) throws IOException, InterruptedException {
        // The private cluster's log events, above all its audit records, would pass for this broker's.
        TurboFilter filter = new TurboFilter() {
            @Override
            public FilterReply decide(
                    Marker marker, Logger logger, Level level, String format, Object[] arguments, Throwable cause) {
                return Level.ERROR.equals(level) ? FilterReply.NEUTRAL : FilterReply.DENY;
            }
        };
        var logging = (LoggerContext) LoggerFactory.getILoggerFactory();
        logging.addTurboFilter(filter);
        try {
            var warmUp = new BrokerWarmUp();
            warmUp.runCluster(duration);
            return warmUp.handledCount.get();
        } finally {
            logging.getTurboFilterList().remove(filter);
        }
    }

    private void runCluster(Duration duration) throws IOException, InterruptedException {
        try (ClientResources resources = ClientResources.create(1);
                Broker first = startBroker("warm-up-0");
                FenceqClient producer = connect(first, resources)) {
            for (int index = 0; index < QUEUE_COUNT; index++) {
                producer.createQueue(getQueueName(index), getQueueName(index));
            }
            // The second broker takes over shards that have tasks.
            while (taskPermits.tryAcquire()) enqueueTask(producer).join();
            try (Broker second = startBroker("warm-up-1");
                    FenceqClient consumer = connect(second, resources)) {
                for (int round = 0; round < ROUND_COUNT; round++) {
                    runRound(List.of(producer, consumer), duration.dividedBy(ROUND_COUNT));
                }
            }
        }
    }

    private void runRound(List<FenceqClient> clients, Duration duration) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + duration.toNanos();
        ArrayDeque<Worker> workers = new ArrayDeque<>();
        for (int index = 0; index < WORKER_COUNT; index++) {
            var options = WorkerOptions.getDefaults().withConcurrency(WORKER_SLOT_COUNT);
            workers.add(clients.get(index % 2).startAsyncWorker(List.of("q*"), options, task -> {
                handledCount.incrementAndGet();
                taskPermits.release();
                return CompletableFuture.completedFuture(null);
            }));
        }
        while (System.nanoTime() - deadlineNanos < 0 && taskCount < maxTaskCount) {
            if (taskPermits.tryAcquire(POLL_MILLIS, MILLISECONDS)) {
                var unused = enqueueTask(clients.get(taskCount % 2));
            }
        }
        CompletableFuture.allOf(workers.stream().map(Worker::shutdown).toArray(CompletableFuture[]::new))
                .join();
    }

    private CompletableFuture<?> enqueueTask(FenceqClient client) {
        int index = taskCount++;
        int key = index % 3 == 0 ? index % HOT_KEY_COUNT : index;
        return client.enqueueTaskAsync(
                getQueueName(key % QUEUE_COUNT),
                TaskRequest.of("task-" + index, PAYLOAD).withOrderingKey("key-" + key));
    }

    private Broker startBroker(String name) throws IOException {
        var config = new BrokerConfig(
                name, "127.0.0.1:0", "127.0.0.1:0", null, 1, BrokerConfig.getDefaultBufferBudgetBytes());
        return Broker.start(
                config,
                BrokerSecurity.NONE,
                eventLoop -> CompletableFuture.completedFuture(store.connect(eventLoop)),
                NodeRunner::haltProcess);
    }

    private static FenceqClient connect(Broker broker, ClientResources resources) {
        return FenceqClient.connect(
                ClientOptions.of(List.of(broker.getHttpAddress())).withResources(resources));
    }

    private static String getQueueName(int index) {
        return "q" + index;
    }
}
