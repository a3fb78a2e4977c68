package io.fenceq.verification.load;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.errorprone.annotations.FormatMethod;
import io.fenceq.client.ClientOptions;
import io.fenceq.client.ClientResources;
import io.fenceq.client.ClientSecurity;
import io.fenceq.client.FenceqClient;
import io.fenceq.verification.history.HistoryChecker;
import io.fenceq.verification.report.Counter;
import io.fenceq.verification.report.RunResult;
import io.fenceq.verification.report.TimelineSecond;
import io.fenceq.verification.workload.ArrivalSchedule;
import io.fenceq.verification.workload.Workload;
import io.netty.util.HashedWheelTimer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of a workload against a cluster: set-up, open-loop load with a checked history, and a drain. */
@SuppressWarnings("FutureReturnValueIgnored") // Scheduled actions end with their executor.
public final class LoadRun implements AutoCloseable {
    /** Longer than any outage that a fault test causes, so that an enqueue fails only if the cluster is broken. */
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

    private static final Duration REACHABILITY_TIMEOUT = Duration.ofSeconds(15);
    private static final int MAX_FINISHED_TASK_CAPACITY = 1 << 22;
    private static final int MAX_ADMIN_CLIENTS = 8;
    private static final int MAX_DESCRIBED_BACKLOG = 10;
    private static final long START_DELAY_NANOS = 100_000_000;
    private static final long DRAIN_POLL_MILLIS = 50;
    private static final long SCRAPE_INTERVAL_SECONDS = 2;

    private final Workload workload;
    private final RunOptions options;
    private final RunStatistics statistics = new RunStatistics();
    private final HashedWheelTimer timer = new HashedWheelTimer(
            new ThreadFactoryBuilder()
                    .setNameFormat("load-timer")
                    .setDaemon(true)
                    .build(),
            1,
            MILLISECONDS,
            4096);
    private final ScheduledExecutorService monitor =
            Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                    .setNameFormat("load-monitor")
                    .setDaemon(true)
                    .build());
    private final List<TimelineSecond> timeline = new ArrayList<>();
    private final List<String> pendingEvents = new ArrayList<>();
    private final CpuMeter generatorCpu =
            CpuMeter.createForProcesses(List.of(ProcessHandle.current().pid()));
    private final CpuMeter serverCpu;
    private final CpuMeter steal = CpuMeter.createForSteal();
    private final HistoryChecker checker;
    private final ClientResources resources;

    /** An event loop with a producer beside its share of the workers would saturate before the others. */
    private final ClientResources producerResources;

    private final List<FenceqClient> clients;
    private final List<FenceqClient> directClients;
    private final BrokerMetrics brokerMetrics;
    private final QueueAdmin queues;
    private final FeedReaders feeds;
    private final @Nullable UnaryClients unaryClients;
    private final ProducerPool producers;
    private final Operator operator;
    private final Workers workers;
    private final @Nullable GroupSplitter splitter;
    private long measuredStartNanos;
    private long endNanos;
    private int activeFaultCount;
    private int printedViolationCount;

    private LoadRun(Workload workload, RunOptions options) {
        this.workload = workload;
        this.options = options;
        double taskCount = workload.ratePerSecond() * (workload.warmupSeconds() + workload.measuredSeconds() + 1);
        checker = new HistoryChecker(
                workload.queues().count(),
                workload.queues().partitionCount(),
                (int) Math.min(MAX_FINISHED_TASK_CAPACITY, 2 * taskCount + 1000),
                System::nanoTime,
                statistics);
        var context =
                new RunContext(workload, new TaskCodec(workload, options.generatorIndex()), checker, statistics, timer);
        int processorCount = Runtime.getRuntime().availableProcessors();
        resources =
                ClientResources.create(Math.max(1, Math.min(processorCount * 3 / 4, computeEventLoopDemand(workload))));
        producerResources = ClientResources.create(Math.min(processorCount, workload.producerCount() + 1));
        clients = connectClients(options.addresses());
        directClients = options.directAddresses().equals(options.addresses())
                ? clients
                : connectClients(options.directAddresses());
        serverCpu = CpuMeter.createForProcesses(options.serverPids());
        brokerMetrics = new BrokerMetrics(options.addresses(), options.security());
        queues = new QueueAdmin(context, clients.subList(0, Math.min(clients.size(), MAX_ADMIN_CLIENTS)), CALL_TIMEOUT);
        feeds = new FeedReaders(context, clients);
        unaryClients =
                workload.api() == Workload.Api.SDK ? null : new UnaryClients(workload.api(), options.addresses());
        producers = new ProducerPool(
                context,
                new ArrivalSchedule(workload, options.seed() + options.generatorIndex()),
                index -> createClientOptions(options.addresses(), index).withResources(producerResources),
                workload.usesSqs() ? new SqsProducers(context, options.addresses()) : null,
                unaryClients);
        operator = new Operator(context, clients.get(0));
        splitter = workload.queues().maxPartitionCount() == 0
                ? null
                : new GroupSplitter(context, clients.get(0), this::recordEvent);
        workers = workload.usesSqs()
                ? new SqsConsumers(context, options.addresses())
                : unaryClients != null
                        ? new UnaryWorkers(context, unaryClients)
                        : new WorkerPool(context, clients, directClients, operator);
    }

    /** Keeps each event loop mostly idle, because time spent in its queue counts as dispatch latency. */
    private static int computeEventLoopDemand(Workload workload) {
        int rate = (int) workload.ratePerSecond();
        return 1 + Math.max(rate / 6_000, rate / 15_000 + workload.workers().count() / 1000);
    }

    private List<FenceqClient> connectClients(List<String> addresses) {
        return IntStream.range(0, addresses.size())
                .mapToObj(index -> FenceqClient.connect(createClientOptions(addresses, index)))
                .toList();
    }

    private ClientOptions createClientOptions(List<String> addresses, int clientIndex) {
        int offset = options.generatorIndex() * workload.producerCount();
        return ClientOptions.of(addresses)
                .withPreferredAddress(addresses.get((offset + clientIndex) % addresses.size()))
                .withResources(resources)
                .withWorkersPerConnection(workload.workers().countPerConnection())
                .withSecurity(options.security())
                .withCallTimeout(CALL_TIMEOUT);
    }

    /** Creates the queues, connects the workers and starts the load. */
    public static LoadRun start(Workload workload, RunOptions options) throws IOException, InterruptedException {
        checkArgument(
                (!workload.usesSqs() && workload.api() == Workload.Api.SDK)
                        || options.security().equals(ClientSecurity.NONE),
                "a workload with usesSqs or an api other than sdk runs only without TLS and tokens");
        var run = new LoadRun(workload, options);
        try {
            run.prepareLoad();
            run.startLoad();
            return run;
        } catch (IOException | InterruptedException | RuntimeException e) {
            run.close();
            throw e;
        }
    }

    private void prepareLoad() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (!brokerMetrics.hasAnswered()) {
            if (System.nanoTime() - startNanos > REACHABILITY_TIMEOUT.toNanos()) {
                throw new IOException("no broker serves /metrics at " + String.join(",", options.addresses())
                        + "; if the cluster is secure, give its authority and a token that can read all queues");
            }
            brokerMetrics.startScrape();
            Thread.sleep(DRAIN_POLL_MILLIS);
        }
        queues.createQueues();
        printProgress("%,d queues created after %.1f s", workload.queues().count(), getSecondsSince(startNanos));
        feeds.startFeeds(CALL_TIMEOUT.multipliedBy(2));
        workers.startWorkers();
        printProgress("%,d workers connected after %.1f s", workload.workers().count(), getSecondsSince(startNanos));
        if (options.startEpochMillis() == 0) return;
        long waitMillis = options.startEpochMillis() - System.currentTimeMillis();
        if (waitMillis < 0) {
            throw new IOException("this generator was ready " + -waitMillis + " ms after its start time, and so would"
                    + " measure another interval than the other generators; set a later start time");
        }
        Thread.sleep(waitMillis);
    }

    private void startLoad() {
        long startNanos = System.nanoTime() + START_DELAY_NANOS;
        measuredStartNanos = startNanos + SECONDS.toNanos(workload.warmupSeconds());
        endNanos = measuredStartNanos + SECONDS.toNanos(workload.measuredSeconds());
        statistics.setMeasuredWindow(measuredStartNanos, endNanos);
        producers.startLoad(startNanos, endNanos);
        operator.startScenarios();
        if (splitter != null) splitter.scheduleSplits(monitor);

        long secondNanos = SECONDS.toNanos(1);
        for (CpuMeter meter : List.of(serverCpu, generatorCpu, steal)) {
            monitor.schedule(meter::markStart, measuredStartNanos - System.nanoTime(), NANOSECONDS);
            monitor.schedule(meter::markEnd, endNanos - System.nanoTime(), NANOSECONDS);
        }
        monitor.scheduleAtFixedRate(
                this::collectSecond, startNanos + secondNanos - System.nanoTime(), secondNanos, NANOSECONDS);
        monitor.scheduleWithFixedDelay(brokerMetrics::startScrape, 0, SCRAPE_INTERVAL_SECONDS, SECONDS);
        monitor.scheduleWithFixedDelay(
                () -> queues.startSample(producers.getRecentQueueIndex()),
                START_DELAY_NANOS,
                secondNanos / workload.watermarkSamplesPerSecond(),
                NANOSECONDS);
    }

    private synchronized void collectSecond() {
        int second = timeline.size() + 1;
        TimelineSecond values = statistics.collectSecond(second, activeFaultCount > 0, List.copyOf(pendingEvents));
        pendingEvents.clear();
        timeline.add(values);
        String phase = second <= workload.warmupSeconds()
                ? "warm-up"
                : second <= workload.warmupSeconds() + workload.measuredSeconds() ? "load" : "drain";
        printProgress(
                "%4d s %-7s  sent %,7d  completed %,7d  dispatch p50 %6.1f p99 %7.1f max %7.1f ms  violations %d",
                second,
                phase,
                values.sentCount(),
                values.completedCount(),
                values.dispatchP50Millis(),
                values.dispatchP99Millis(),
                values.dispatchMaxMillis(),
                checker.getViolations().getCount());
        // Printed now, because a generator that is killed writes no report.
        Throwable enqueueError = statistics.takeFirstEnqueueError();
        if (enqueueError != null) {
            printProgress(
                    "       - %,d enqueues have failed so far; this second's first error: %s",
                    statistics.getCount(Counter.FAILED_ENQUEUE), enqueueError);
        }
        List<String> descriptions = checker.getViolations().getDescriptions();
        for (; printedViolationCount < descriptions.size(); printedViolationCount++) {
            printProgress("       ! %s", descriptions.get(printedViolationCount));
        }
    }

    /** Adds {@code event}, such as an injected fault, to the timeline and the progress output. */
    public synchronized void recordEvent(String event) {
        pendingEvents.add(event);
        options.progress().accept("       * " + event);
    }

    /** The time until the matching {@link #recordFaultEnd} does not count toward a stall. Faults may overlap. */
    public synchronized void recordFaultStart() {
        activeFaultCount++;
    }

    public synchronized void recordFaultEnd() {
        activeFaultCount--;
    }

    /** Ends a random {@code fraction} of the workers, gracefully or as if they crashed, and starts new ones. */
    public void replaceWorkers(double fraction, boolean isGraceful, RandomGenerator random) {
        int count = workers.replaceWorkers(fraction, isGraceful, random);
        recordEvent(isGraceful ? "restart " + count + " workers gracefully" : "kill " + count + " workers");
    }

    /** Starts to split one ordering group, unless it has reached {@code queues.maxPartitionCount}, which must be set. */
    public void splitRandomGroup(RandomGenerator random) {
        requireNonNull(splitter).splitRandomGroup(random);
    }

    /** Returns the number of splits that the cluster has confirmed. */
    public int getSplitCount() {
        return splitter == null ? 0 : splitter.getSplitCount();
    }

    /** Returns the current value of a counter that is kept during the load. */
    public long getCount(Counter counter) {
        return switch (counter) {
            case STORE_TIMEOUT -> brokerMetrics.getIncrease(BrokerMetrics.STORE_TIMEOUTS);
            case UNCERTAIN_WRITE -> brokerMetrics.getIncrease(BrokerMetrics.UNCERTAIN_WRITES);
            case UNVERIFIED_HAND_OUT -> checker.getUnverifiedHandOutCount();
            default -> statistics.getCount(counter);
        };
    }

    /** Ends the load now, if that is earlier than the workload says. */
    public void stopLoad() {
        endNanos = Math.min(endNanos, System.nanoTime());
        statistics.setMeasuredWindow(measuredStartNanos, endNanos);
        producers.endLoadAt(endNanos);
    }

    /** Waits for the end of the load and for the queues to drain, and judges the history. */
    public RunResult finishRun() throws IOException, InterruptedException {
        producers.waitUntilSent();
        workers.stopUnreliableWorkers();
        long deadlineNanos = System.nanoTime() + SECONDS.toNanos(workload.drainTimeoutSeconds());
        operator.stopOperations();
        while (operator.countRunningOperations() > 0 && System.nanoTime() < deadlineNanos) {
            Thread.sleep(DRAIN_POLL_MILLIS);
        }
        while ((producers.hasPendingEnqueues() || checker.hasOpenTasks()) && System.nanoTime() < deadlineNanos) {
            Thread.sleep(DRAIN_POLL_MILLIS);
        }
        List<Integer> undrainedQueues = queues.findUndrainedQueues(producers.getUsedQueueIndexes());
        while (!undrainedQueues.isEmpty() && System.nanoTime() < deadlineNanos) {
            Thread.sleep(DRAIN_POLL_MILLIS);
            undrainedQueues = queues.findUndrainedQueues(undrainedQueues);
        }
        long backlogCount = checker.finishHistory();
        if (backlogCount == 0) feeds.finishFeeds(System.nanoTime() + SECONDS.toNanos(workload.drainTimeoutSeconds()));
        // The first call may return a scrape that began before the drain ended.
        brokerMetrics.startScrape().join();
        brokerMetrics.startScrape().join();
        monitor.shutdownNow();
        monitor.awaitTermination(1, SECONDS);
        collectSecond();

        Map<Counter, Long> counts = new EnumMap<>(Maps.toMap(List.of(Counter.values()), this::getCount));
        counts.put(Counter.BACKLOG, backlogCount);
        counts.put(Counter.MEASURED_STEAL_MILLIS, Math.round(1e3 * requireNonNullElse(steal.getSeconds(), 0.0)));
        counts.put(Counter.UNFINISHED_OPERATION, (long) operator.countRunningOperations());
        counts.put(Counter.UNDRAINED_QUEUE, (long) undrainedQueues.size());

        return new RunResult(
                workload,
                1,
                Math.max(0, endNanos - measuredStartNanos) / 1e9,
                counts,
                statistics.getHistograms(),
                checker.getViolations().getCountsByType(),
                checker.getViolations().getDescriptions(),
                checker.describeBacklog(MAX_DESCRIBED_BACKLOG),
                serverCpu.getSeconds(),
                generatorCpu.getSeconds(),
                null,
                List.copyOf(timeline));
    }

    @FormatMethod
    private void printProgress(String format, Object... arguments) {
        options.progress().accept(String.format(Locale.ROOT, format, arguments));
    }

    private static double getSecondsSince(long nanos) {
        return (System.nanoTime() - nanos) / 1e9;
    }

    @Override
    public void close() {
        monitor.shutdownNow();
        producers.close();
        workers.close();
        operator.close();
        feeds.close();
        Stream.concat(clients.stream(), directClients.stream()).distinct().forEach(FenceqClient::close);
        resources.close();
        producerResources.close();
        if (unaryClients != null) unaryClients.close();
        timer.stop();
    }
}
