package io.fenceq.verification.load;

import static io.fenceq.verification.history.ViolationType.DUPLICATED_TASK;

import com.google.protobuf.ByteString;
import io.fenceq.client.ClientOptions;
import io.fenceq.client.FenceqClient;
import io.fenceq.client.FenceqException;
import io.fenceq.client.OrderingKeySuspendedException;
import io.fenceq.client.TaskRequest;
import io.fenceq.protocol.v1.EnqueueTaskResponse;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.verification.history.TaskDescription;
import io.fenceq.verification.history.TaskHistory;
import io.fenceq.verification.report.Counter;
import io.fenceq.verification.workload.ArrivalSchedule;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Enqueues each task at its scheduled time, whatever the cluster's speed, and repeats some of them later. */
@SuppressWarnings("FutureReturnValueIgnored") // Each callback handles both outcomes.
final class ProducerPool implements AutoCloseable {
    private static final double MAX_RATE_PER_THREAD = 80_000;

    /** Above this rate a thread sends the arrivals of each sleep together. The delay counts as send lag and latency. */
    private static final double MAX_RATE_WITH_EXACT_SLEEPS = 50_000;

    private static final long BATCHING_SLEEP_NANOS = 200_000;

    private static final long MAX_REPEAT_DELAY_NANOS = 2_000_000_000L;
    private static final double CONFLICTING_REPEAT_FRACTION = 0.1;

    private final RunContext context;
    private final ArrivalSchedule schedule;
    private final List<FenceqClient> clients;

    /** Separate, so that a repeat neither delays nor suspends its key in the original's producer. */
    private final FenceqClient repeatClient;

    /** Sends the tasks instead of the clients, if the workload uses the SQS API. */
    private final @Nullable SqsProducers sqsProducers;

    /** Send the tasks instead of the clients. Empty unless the workload uses unary gRPC or HTTP. */
    private final List<UnaryProducer> unaryProducers;

    private final List<Thread> threads = new ArrayList<>();
    private final LongAdder startedRepeatCount = new LongAdder();
    private final LongAdder endedRepeatCount = new LongAdder();
    private final boolean[] isQueueUsed;
    private volatile long endNanos;

    /** The queue of a recent task. Racy by design: any value is a valid index. */
    private int recentQueueIndex;

    ProducerPool(
            RunContext context,
            ArrivalSchedule schedule,
            IntFunction<ClientOptions> optionsByClientIndex,
            @Nullable SqsProducers sqsProducers,
            @Nullable UnaryClients unaryClients) {
        this.sqsProducers = sqsProducers;
        this.context = context;
        this.schedule = schedule;
        int producerCount = context.workload().producerCount();
        clients = IntStream.range(0, producerCount)
                .mapToObj(index -> FenceqClient.connect(optionsByClientIndex.apply(index)))
                .toList();
        unaryProducers = unaryClients == null
                ? List.of()
                : IntStream.range(0, producerCount)
                        .mapToObj(index -> new UnaryProducer(context.codec(), unaryClients.createClient()))
                        .toList();
        repeatClient = FenceqClient.connect(optionsByClientIndex.apply(producerCount));
        isQueueUsed = new boolean[context.workload().queues().count()];
    }

    void startLoad(long startNanos, long scheduledEndNanos) {
        endNanos = scheduledEndNanos;
        int threadCount =
                Math.min(clients.size(), (int) (context.workload().ratePerSecond() / MAX_RATE_PER_THREAD) + 1);
        for (int index = 0; index < threadCount; index++) {
            int threadIndex = index;
            var thread = new Thread(() -> sendTasks(startNanos, threadIndex, threadCount), "load-pacer-" + index);
            thread.setDaemon(true);
            threads.add(thread);
            thread.start();
        }
    }

    /** Sends no task that is scheduled after {@code nanos}. */
    void endLoadAt(long nanos) {
        endNanos = nanos;
        threads.forEach(LockSupport::unpark);
    }

    void waitUntilSent() throws InterruptedException {
        for (Thread thread : threads) {
            thread.join();
        }
    }

    /** Valid after {@link #waitUntilSent}. */
    boolean hasPendingEnqueues() {
        RunStatistics statistics = context.statistics();
        long endedCount = statistics.getCount(Counter.ACKNOWLEDGED) + statistics.getCount(Counter.FAILED_ENQUEUE);
        return endedCount < statistics.getCount(Counter.SENT) || endedRepeatCount.sum() < startedRepeatCount.sum();
    }

    /** Valid after {@link #waitUntilSent}. */
    List<Integer> getUsedQueueIndexes() {
        return IntStream.range(0, isQueueUsed.length)
                .filter(index -> isQueueUsed[index])
                .boxed()
                .toList();
    }

    int getRecentQueueIndex() {
        return recentQueueIndex;
    }

    private void sendTasks(long startNanos, int threadIndex, int threadCount) {
        ArrivalSchedule.Cursor cursor = schedule.createCursor(startNanos);
        long minSleepNanos = context.workload().ratePerSecond() > MAX_RATE_WITH_EXACT_SLEEPS ? BATCHING_SLEEP_NANOS : 0;
        while (true) {
            int producerIndex = cursor.moveToNextArrival();
            if (producerIndex % threadCount != threadIndex && cursor.getScheduledNanos() < endNanos) {
                continue;
            }
            TaskDescription task = cursor.createTask();
            long nowNanos;
            while ((nowNanos = System.nanoTime()) < Math.min(task.scheduledNanos(), endNanos)) {
                LockSupport.parkNanos(Math.max(minSleepNanos, Math.min(task.scheduledNanos(), endNanos) - nowNanos));
            }
            if (task.scheduledNanos() >= endNanos) {
                return;
            }
            enqueueTask(producerIndex, task, nowNanos);
        }
    }

    private void enqueueTask(int producerIndex, TaskDescription task, long nowNanos) {
        if (!isQueueUsed[task.queueIndex()]) {
            isQueueUsed[task.queueIndex()] = true;
        }
        if (task.index() % 16 == 0) {
            recentQueueIndex = task.queueIndex();
        }
        context.statistics().recordSend(task, nowNanos);
        TaskHistory history = context.checker().recordEnqueueCalled(task);
        if (sqsProducers != null) {
            sqsProducers.addTask(producerIndex, history);
            return;
        }
        FenceqClient client = clients.get(producerIndex);
        TaskCodec codec = context.codec();
        CompletableFuture<EnqueueTaskResponse> result = unaryProducers.isEmpty()
                ? client.enqueueTaskAsync(codec.getQueueName(task.queueIndex()), codec.createRequest(task))
                : unaryProducers.get(producerIndex).enqueueTask(task);
        result.whenComplete((response, error) -> {
            if (error != null) {
                recordFailure(client, history, RunContext.unwrapError(error));
                return;
            }
            context.checker().recordEnqueueAccepted(history, nowNanos, response);
            double duplicateFraction = context.workload().duplicateFraction();
            if (duplicateFraction > 0 && ThreadLocalRandom.current().nextDouble() < duplicateFraction) {
                startedRepeatCount.increment();
                long delayNanos = ThreadLocalRandom.current().nextLong(MAX_REPEAT_DELAY_NANOS);
                context.scheduleAction(delayNanos, () -> repeatEnqueue(history));
            }
            context.statistics().recordAcknowledgment(task, System.nanoTime());
        });
    }

    private void recordFailure(FenceqClient client, TaskHistory history, Throwable error) {
        boolean isOutcomeUnknown = !(error instanceof FenceqException failure) || failure.isOutcomeUnknown();
        context.checker().recordEnqueueFailed(history, isOutcomeUnknown);
        if (!(error instanceof OrderingKeySuspendedException)) {
            context.checkRetryable(error, "an enqueue");
            resumeKey(client, history.getDescription());
        }
        context.statistics().recordEnqueueFailure(error);
    }

    private void resumeKey(FenceqClient client, TaskDescription task) {
        if (task.keyIndex() != TaskDescription.NO_KEY) {
            TaskCodec codec = context.codec();
            client.resumeOrderingKey(codec.getQueueName(task.queueIndex()), codec.getOrderingKey(task.keyIndex()));
        }
    }

    /** Enqueues an acknowledged task key again: unchanged, which must find the task, or with another payload. */
    private void repeatEnqueue(TaskHistory history) {
        TaskDescription task = history.getDescription();
        TaskCodec codec = context.codec();
        boolean isConflicting = ThreadLocalRandom.current().nextDouble() < CONFLICTING_REPEAT_FRACTION;
        TaskRequest request = isConflicting
                ? codec.createRequest(task, ByteString.copyFromUtf8("another payload"))
                : codec.createRequest(task);
        long calledNanos = System.nanoTime();
        repeatClient
                .enqueueTaskAsync(codec.getQueueName(task.queueIndex()), request)
                .whenComplete((response, error) -> {
                    if (error != null) {
                        checkRepeatFailure(task, isConflicting, RunContext.unwrapError(error));
                    } else if (isConflicting) {
                        context.checker()
                                .getViolations()
                                .addViolation(DUPLICATED_TASK, "another payload was accepted for its task key", task);
                    } else {
                        context.checker().recordEnqueueAccepted(history, calledNanos, response);
                        context.statistics().incrementCounter(Counter.CHECKED_DUPLICATE);
                    }
                    readStatus(history);
                });
    }

    private void readStatus(TaskHistory history) {
        long sentNanos = System.nanoTime();
        repeatClient
                .callAsync(context.codec()
                        .createStatusRequest(history.getDescription())
                        .build())
                .whenComplete((response, error) -> {
                    if (error != null) {
                        context.checkRetryable(error, "GetTask of an acknowledged task");
                    } else {
                        context.checker().getReads().recordTaskStatus(history, sentNanos, response.getGetTask());
                    }
                    endedRepeatCount.increment();
                });
    }

    private void checkRepeatFailure(TaskDescription task, boolean isConflicting, Throwable error) {
        if (error instanceof OrderingKeySuspendedException) {
            return;
        }
        if (isConflicting
                && error instanceof FenceqException failure
                && failure.getCode() == ErrorCode.TASK_KEY_CONFLICT) {
            context.statistics().incrementCounter(Counter.CHECKED_DUPLICATE);
        } else {
            context.checkRetryable(error, "a repeated enqueue");
        }
        resumeKey(repeatClient, task);
    }

    @Override
    public void close() {
        endLoadAt(Long.MIN_VALUE);
        clients.forEach(FenceqClient::close);
        repeatClient.close();
        unaryProducers.forEach(UnaryProducer::close);
        if (sqsProducers != null) {
            sqsProducers.close();
        }
    }
}
