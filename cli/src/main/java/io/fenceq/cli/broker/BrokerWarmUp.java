package io.fenceq.cli.broker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import io.fenceq.broker.Broker;
import io.fenceq.broker.config.BrokerConfig;
import io.fenceq.broker.config.BrokerSecurity;
import io.fenceq.cli.node.NodeRunner;
import io.fenceq.client.ClientOptions;
import io.fenceq.client.ClientResources;
import io.fenceq.client.FenceqClient;
import io.fenceq.client.Worker;
import io.fenceq.core.membership.BrokerLocation;
import io.fenceq.store.WriteTimeouts;
import io.fenceq.store.raft.client.RaftStoreClient;
import io.fenceq.store.raft.server.InMemoryStoreServer;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/**
 * Runs tasks through a private cluster in this process, so that a broker's code is loaded and compiled before the broker
 * joins. That cluster listens on loopback and stores in memory. See journal/warm-up.md.
 *
 * <p>Its broker is replaced again and again under load. The compiler omits branches that have never run, and the first
 * real hand-over would otherwise send the hottest methods back to the interpreter. See journal/failover.md.
 */
final class BrokerWarmUp {
    private static final int SHARD_COUNT = 64;
    private static final int GROUP_COUNT = 2;
    private static final WriteTimeouts WRITE_TIMEOUTS = new WriteTimeouts(0.005, 100);

    /** Of gateways, and of owners. Further threads run no other code. */
    private static final int THREAD_COUNT = 2;

    /** How long two brokers share the load. It exceeds the standby time of a new broker. */
    private static final Duration OVERLAP = Duration.ofMillis(600);

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

    /** For the queues and the first task, which load most classes. On a busy machine that exceeds CALL_TIMEOUT. */
    private static final Duration SETUP_TIMEOUT = Duration.ofMinutes(1);

    private final InMemoryStoreServer store;
    private final ClientResources resources;
    private final long deadlineNanos;
    private final WarmUpLoad load = new WarmUpLoad();
    private final List<Worker> workers = new ArrayList<>();
    private final List<FenceqClient> clients = new ArrayList<>();
    private int brokerCount;

    private BrokerWarmUp(InMemoryStoreServer store, ClientResources resources, Duration duration) {
        this.store = store;
        this.resources = resources;
        deadlineNanos = System.nanoTime() + duration.toNanos();
    }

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
        try (var store = new InMemoryStoreServer(SHARD_COUNT, GROUP_COUNT, WRITE_TIMEOUTS);
                ClientResources resources = ClientResources.create(2)) {
            var warmUp = new BrokerWarmUp(store, resources, duration);
            warmUp.runCluster();
            return warmUp.load.getHandledCount();
        } finally {
            logging.getTurboFilterList().remove(filter);
        }
    }

    private void runCluster() throws IOException, InterruptedException {
        Broker broker = startBroker();
        try {
            load.createQueues(connect(SETUP_TIMEOUT, broker));
            do {
                Broker previous = broker;
                broker = startBroker();
                replaceBroker(previous, connect(CALL_TIMEOUT, previous, broker));
            } while (!isFinished());
        } finally {
            workers.forEach(Worker::abort);
            clients.forEach(FenceqClient::close);
            broker.close();
        }
    }

    private boolean isFinished() {
        return load.firstHandOut.isDone() && (load.isExhausted() || System.nanoTime() - deadlineNanos >= 0);
    }

    /** Runs tasks while another broker takes its share of the shards, and while {@code broker} stops. */
    private void replaceBroker(Broker broker, FenceqClient client) throws InterruptedException {
        List<Worker> newWorkers = load.startWorkers(client);
        workers.addAll(newWorkers);
        Executor stopExecutor = CompletableFuture.delayedExecutor(
                OVERLAP.toMillis(), MILLISECONDS, action -> new Thread(action, "fenceq-warm-up").start());
        CompletableFuture<Void> stopped = load.firstHandOut
                .completeOnTimeout(null, SETUP_TIMEOUT.toMillis(), MILLISECONDS)
                .thenRunAsync(broker::close, stopExecutor);
        while (!stopped.isDone() && !isFinished()) load.enqueueTasks(client);
        for (Worker worker : newWorkers) {
            var unused = worker.shutdown();
        }
        stopped.join();
    }

    private Broker startBroker() throws IOException {
        String name = "warm-up-" + brokerCount++;
        var config = new BrokerConfig(
                name,
                "127.0.0.1:0",
                "127.0.0.1:0",
                null,
                THREAD_COUNT,
                0,
                BrokerConfig.getDefaultBufferBudgetBytes(),
                Duration.ZERO,
                BrokerLocation.UNKNOWN,
                THREAD_COUNT,
                /* isKeptWhenSlow= */ false);
        return Broker.start(
                config,
                BrokerSecurity.NONE,
                eventLoop -> RaftStoreClient.connect(
                        eventLoop, TransportSecurity.PLAINTEXT, List.of(store.getAddress()), name),
                NodeRunner::haltProcess);
    }

    /** Returns a client that starts at the first of {@code brokers}. */
    private FenceqClient connect(Duration callTimeout, Broker... brokers) {
        List<String> addresses = Stream.of(brokers).map(Broker::getHttpAddress).toList();
        FenceqClient client = FenceqClient.connect(ClientOptions.of(addresses)
                .withPreferredAddress(addresses.get(0))
                .withCallTimeout(callTimeout)
                .withResources(resources));
        clients.add(client);
        return client;
    }
}
