package io.fenceq.verification.load;

import io.fenceq.client.FenceqClient;
import io.fenceq.protocol.v1.CreateQueueRequest;
import io.fenceq.protocol.v1.GetQueueRequest;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.Request;
import io.fenceq.verification.history.ReadChecker;
import io.fenceq.verification.report.Counter;
import io.fenceq.verification.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** Creates the queues of a run and samples their watermarks. */
final class QueueAdmin {
    private static final int MAX_CONCURRENT_REQUESTS = 1000;
    private static final int MAX_PENDING_BACKGROUND_SAMPLES = 1000;

    private final RunContext context;
    private final List<FenceqClient> clients;
    private final Duration progressTimeout;
    private final AtomicInteger pendingBackgroundSampleCount = new AtomicInteger();
    private final AtomicInteger sampleCount = new AtomicInteger();

    QueueAdmin(RunContext context, List<FenceqClient> clients, Duration callTimeout) {
        this.context = context;
        this.clients = clients;
        this.progressTimeout = callTimeout.multipliedBy(2);
    }

    void createQueues() throws IOException, InterruptedException {
        Workload.Queues queues = context.workload().queues();
        Workload.Scheduling scheduling = context.workload().scheduling();
        Futures.runAll(queues.count(), MAX_CONCURRENT_REQUESTS, progressTimeout, "create the queues", index -> {
            var request = CreateQueueRequest.newBuilder()
                    .setQueue(context.codec().getQueueName(index))
                    .setOrderingGroup(context.codec().getGroupName(index))
                    .setPartitionCount(queues.partitionCount())
                    .setSettings(QueueSettings.newBuilder()
                            .setLeaseMillis(queues.leaseMillis())
                            .setDeadLetter(context.workload().hasOperator() && Operator.isDeadLettering(index)));
            request.getSettingsBuilder().setPriority(index % scheduling.priorityCount());
            if (index < scheduling.limitedQueueCount())
                request.getSettingsBuilder().setMaxLeased(scheduling.maxLeased());
            if (queues.taskKeyRetentionMillis() > 0) {
                request.getSettingsBuilder().setTaskKeyRetentionMillis(queues.taskKeyRetentionMillis());
            }
            return clients.get(index % clients.size())
                    .callAsync(Request.newBuilder().setCreateQueue(request).build());
        });
    }

    /** Samples a queue without waiting, unless too many samples are pending. */
    @SuppressWarnings("FutureReturnValueIgnored") // sampleWatermarks handles failures.
    void startSample(int queueIndex) {
        if (pendingBackgroundSampleCount.get() < MAX_PENDING_BACKGROUND_SAMPLES) {
            pendingBackgroundSampleCount.incrementAndGet();
            sampleWatermarks(queueIndex).thenRun(pendingBackgroundSampleCount::decrementAndGet);
        }
    }

    /** Samples the given queues, and returns those that were not seen with equal watermarks in all partitions. */
    List<Integer> findUndrainedQueues(List<Integer> queueIndexes) throws IOException, InterruptedException {
        var undrainedIndexes = new ConcurrentLinkedQueue<Integer>();
        Futures.runAll(queueIndexes.size(), MAX_CONCURRENT_REQUESTS, progressTimeout, "read watermarks", position -> {
            int queueIndex = queueIndexes.get(position);
            return sampleWatermarks(queueIndex).thenAccept(isDrained -> {
                if (!isDrained) {
                    undrainedIndexes.add(queueIndex);
                }
            });
        });
        return List.copyOf(undrainedIndexes);
    }

    private CompletableFuture<Boolean> sampleWatermarks(int queueIndex) {
        Request request = Request.newBuilder()
                .setGetQueue(
                        GetQueueRequest.newBuilder().setQueue(context.codec().getQueueName(queueIndex)))
                .build();
        ReadChecker.WatermarkRequest pending = context.checker().getReads().recordWatermarksRequested(queueIndex);
        FenceqClient client = clients.get(Math.floorMod(sampleCount.getAndIncrement(), clients.size()));
        return client.callAsync(request).handle((response, error) -> {
            if (error != null) {
                context.checkRetryable(error, "GetQueue");
                return false;
            }
            context.checker().getReads().recordWatermarks(pending, response.getGetQueue());
            context.statistics().incrementCounter(Counter.WATERMARK_SAMPLE);
            return ReadChecker.isDrained(response.getGetQueue());
        });
    }
}
