package io.fenceq.simulation.workload;

import static io.fenceq.simulation.check.Violation.checkInvariant;
import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.fenceq.core.proto.QueueDescriptor;
import io.fenceq.protocol.v1.CreateQueueRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.simulation.cluster.SimulatedCluster;
import io.fenceq.simulation.runtime.Node;
import io.fenceq.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The clients of a run. Their number, rates and behavior follow from the seed. */
public final class Workload {
    private static final long SETUP_TIMEOUT_NANOS = 10 * SECOND;
    private static final long SATURATION_TIMEOUT_NANOS = 2 * SECOND;
    private static final long REPAIR_INTERVAL_NANOS = 200 * MILLI;
    private static final String SHARED_LIMIT = "provider";

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final Profile profile;
    private final QueueSet queueSet;
    private final HandlerMonitor monitor;
    private final Operator operator;
    private final List<ProducerApplication> producers = new ArrayList<>();
    private final List<WorkerApplication> workers = new ArrayList<>();
    private final List<PollingApplication> pollers = new ArrayList<>();
    private final List<FeedApplication> feedReaders = new ArrayList<>();
    private int clientCount;
    private boolean isStopped;
    private boolean keepsLimits;

    public Workload(SimulatedCluster cluster, Profile profile, boolean areClocksAccurate) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.profile = profile;
        this.queueSet = new QueueSet(scheduler, cluster.getTopology().shardCount(), profile, areClocksAccurate);
        this.monitor = new HandlerMonitor(cluster.getState(), areClocksAccurate);
        this.operator = new Operator(cluster, queueSet);
    }

    /** Creates the queues, and starts clients that enqueue about {@code taskCount} tasks in {@code durationNanos}. */
    public void start(int taskCount, long durationNanos) {
        for (CreateQueueRequest queue : queueSet.queues)
            callUntilSuccess(Request.newBuilder().setCreateQueue(queue));
        startFeeds();
        workers.add(createWorker(List.of("*")));
        for (int count = scheduler.getRandom().nextInt(4); count > 0; count--)
            workers.add(createWorker(queueSet.drawSelectors()));
        for (int count = scheduler.getRandom().nextInt(3); count >= 0; count--) {
            producers.add(new ProducerApplication(cluster, queueSet, "producer-" + clientCount++));
        }
        int maxBurst = scheduler.drawElement(List.of(1, 5, 25));
        repeatUntilStopped(
                durationNanos * (maxBurst + 1) / 2 / taskCount,
                () -> scheduler
                        .drawElement(producers)
                        .enqueueBurst(scheduler.getRandom().nextInt(maxBurst) + 1));
        if (profile == Profile.ROLLING_RESTART) return;
        repeatUntilStopped(durationNanos / scheduler.drawElement(List.of(5, 50, 150)), operator::runOperation);
        if (profile == Profile.ALL_FAULTS && scheduler.getRandom().nextBoolean()) {
            pollers.add(new PollingApplication(cluster, queueSet, "poller-" + clientCount++));
            repeatUntilStopped(durationNanos / 40, pollers.get(0)::poll);
        }
    }

    /** Splits groups several times in {@code durationNanos}. */
    public void startSplits(long durationNanos) {
        repeatUntilStopped(durationNanos / scheduler.drawElement(List.of(3, 10)), operator::splitGroup);
        if (profile != Profile.ROLLING_RESTART) repeatUntilStopped(durationNanos / 60, operator::visitEarlierTask);
    }

    /** Ends the load and the handlers' faults, and starts to repair what operators and failures have stopped. */
    public void stop() {
        isStopped = true;
        workers.forEach(WorkerApplication::stopFaults);
        feedReaders.forEach(FeedApplication::stop);
        repairPeriodically();
    }

    public boolean isDrained() {
        return cluster.getState().isDrained()
                && feedReaders.stream().allMatch(FeedApplication::isFinished)
                && producers.stream().allMatch(ProducerApplication::isFinished);
    }

    public List<Node> getClientNodes() {
        return Stream.of(
                        producers.stream().map(ProducerApplication::getNode),
                        workers.stream().map(WorkerApplication::getNode),
                        feedReaders.stream().map(FeedApplication::getNode),
                        pollers.stream().map(PollingApplication::getNode))
                .flatMap(nodes -> nodes)
                .toList();
    }

    /** Replaces a random worker with a new one for the same queues. Returns the old one's node, which still runs. */
    public Node replaceWorker(boolean isShutDown) {
        int index = scheduler.getRandom().nextInt(workers.size());
        WorkerApplication previous = workers.set(index, createWorker(workers.get(index).selectors));
        if (isShutDown) previous.shutdown();
        return previous.getNode();
    }

    /** Checks that no credit was lost and no task waits beside a free slot: enough tasks must fill every slot at once. */
    public void checkSaturation() {
        int slotCount = workers.stream().mapToInt(worker -> worker.slotCount).sum();
        if (slotCount >= cluster.getTopology().options().maxLeases()) return;
        workers.forEach(worker -> worker.setHoldingTasks(true));
        for (CreateQueueRequest queue : queueSet.queues) {
            for (int count = 0; count < slotCount; count++) enqueueReadyTask(queue.getQueue());
        }
        checkInvariant(
                scheduler.runUntil(
                        () -> workers.stream().allMatch(WorkerApplication::isFull), SATURATION_TIMEOUT_NANOS),
                "tasks are ready, but %s have free slots",
                workers.stream()
                        .filter(worker -> !worker.isFull())
                        .map(worker -> worker.getNode().getName())
                        .toList());
        workers.forEach(worker -> worker.setHoldingTasks(false));
    }

    /** Gives each queue a backlog, a priority and limits, which stay in force while one worker or all of them drain it. */
    public void startLimitedBacklogs() {
        keepsLimits = true;
        if (scheduler.drawChance(0.5)) workers.subList(1, workers.size()).forEach(WorkerApplication::shutdown);
        Request.Builder limit = Request.newBuilder();
        limit.getSetRateLimitBuilder()
                .setRateLimit(SHARED_LIMIT)
                .setMaxDispatchPerSecond(scheduler.drawElement(List.of(0, 200)))
                .setMaxLeased(scheduler.drawElement(List.of(1, 3))
                        * queueSet.queues.stream()
                                .mapToInt(this::countPartitions)
                                .sum());
        callUntilSuccess(limit);
        for (CreateQueueRequest queue : queueSet.queues) {
            Request.Builder update = Request.newBuilder();
            update.getUpdateQueueBuilder()
                    .setQueue(queue.getQueue())
                    .getSettingsBuilder()
                    .setPaused(true)
                    .setPriority(queueSet.drawPriority())
                    .setMaxLeased(scheduler.drawElement(List.of(0, 0, 1, 2, 10))
                            * scheduler.drawElement(List.of(1, countPartitions(queue))))
                    .setMaxDispatchPerSecond(scheduler.drawElement(List.of(0, 0, 0, 50, 500)))
                    .setRateLimit(scheduler.drawChance(0.3) ? SHARED_LIMIT : "");
            callUntilSuccess(update);
        }
        for (CreateQueueRequest queue : queueSet.queues) {
            for (int count = scheduler.drawElement(List.of(5, 20, 20, 100)); count > 0; count--)
                enqueueReadyTask(queue.getQueue());
        }
        for (CreateQueueRequest queue : queueSet.queues) {
            Request.Builder resume = Request.newBuilder();
            resume.getUpdateQueueBuilder()
                    .setQueue(queue.getQueue())
                    .getSettingsBuilder()
                    .setPaused(false);
            callUntilSuccess(resume);
        }
    }

    private int countPartitions(CreateQueueRequest queue) {
        QueueDescriptor descriptor = requireNonNull(Iterables.find(
                cluster.getState().getQueues(), other -> other.getName().equals(queue.getQueue())));
        return cluster.getState().getGroup(descriptor).getPartitionCount();
    }

    private void enqueueReadyTask(String queue) {
        callUntilSuccess(Request.newBuilder()
                .setEnqueueTask(queueSet.drawTask(queue).toBuilder()
                        .clearOrderingKey()
                        .clearDelayMillis()
                        .clearRunAt()));
    }

    private void startFeeds() {
        for (String group : queueSet.queues.stream()
                .map(CreateQueueRequest::getOrderingGroup)
                .distinct()
                .toList()) {
            if (scheduler.getRandom().nextBoolean()) continue;
            callUntilSuccess(FeedApplication.createUpdate(
                    group, scheduler.drawElement(List.of(1_000L, 3_600_000L, 3_600_000L))));
            feedReaders.add(new FeedApplication(cluster, "reader-" + clientCount++, group));
        }
    }

    private WorkerApplication createWorker(List<String> selectors) {
        return new WorkerApplication(cluster, queueSet, monitor, "worker-" + clientCount++, selectors, profile);
    }

    private void callUntilSuccess(Request.Builder request) {
        long deadlineNanos = scheduler.getTimeNanos() + SETUP_TIMEOUT_NANOS;
        while (true) {
            CompletableFuture<Response> result =
                    scheduler.drawElement(cluster.getBrokers()).submit("operator", request.build());
            checkInvariant(
                    scheduler.runUntil(result::isDone, deadlineNanos - scheduler.getTimeNanos()),
                    "%s had no success without faults",
                    request);
            if (!result.join().hasProblem()) return;
            scheduler.runFor(10 * MILLI);
        }
    }

    private void repeatUntilStopped(long meanIntervalNanos, Runnable action) {
        scheduler.schedule(
                (long) (-meanIntervalNanos
                        * StrictMath.log(1 - scheduler.getRandom().nextDouble())),
                () -> {
                    if (isStopped) return;
                    action.run();
                    repeatUntilStopped(meanIntervalNanos, action);
                });
    }

    private void repairPeriodically() {
        operator.repairAll(keepsLimits);
        scheduler.schedule(REPAIR_INTERVAL_NANOS, this::repairPeriodically);
    }
}
