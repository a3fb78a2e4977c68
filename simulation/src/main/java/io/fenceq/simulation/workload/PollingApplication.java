package io.fenceq.simulation.workload;

import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;

import com.google.protobuf.ByteString;
import io.fenceq.client.ClientAssembly;
import io.fenceq.client.producer.Producer;
import io.fenceq.protocol.v1.LeaseTasksRequest;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.simulation.cluster.SimulatedClient;
import io.fenceq.simulation.cluster.SimulatedCluster;
import io.fenceq.simulation.runtime.Node;
import io.fenceq.simulation.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Polls for tasks without the SDK's worker, and misuses its receipts: it reports late, twice, or never. */
final class PollingApplication {
    private final Scheduler scheduler;
    private final QueueSet queueSet;
    private final SimulatedClient client;
    private final Producer producer;
    private int pollCount;

    PollingApplication(SimulatedCluster cluster, QueueSet queueSet, String name) {
        this.scheduler = cluster.getScheduler();
        this.queueSet = queueSet;
        this.client = new SimulatedClient(cluster, name);
        this.producer = ClientAssembly.createProducer(client, cluster.createClientOptions());
    }

    Node getNode() {
        return client.getNode();
    }

    /** Sends one poll, and sometimes repeats its request ID. */
    void poll() {
        Request.Builder request = Request.newBuilder()
                .setLeaseTasks(LeaseTasksRequest.newBuilder()
                        .addAllQueues(queueSet.drawSelectors())
                        .setMaxTasks(scheduler.getRandom().nextInt(1, 5))
                        .setWaitMillis(scheduler.drawElement(List.of(0, 20, 1_000)))
                        .setWorkerId(getNode().getName())
                        .setRequestId(scheduler.drawChance(0.7) ? "poll" + pollCount++ : ""));
        Consumer<Response> onTasks = response ->
                response.getLeaseTasks().getTasksList().forEach(task -> useReceipt(task.getQueue(), task.getReceipt()));
        call(0, request, onTasks);
        if (scheduler.drawChance(0.3)) call(scheduler.drawNanos(MILLI / 10, SECOND), request, onTasks);
    }

    private void useReceipt(String queue, String receipt) {
        for (int count = scheduler.drawElement(List.of(0, 1, 1, 1, 2, 3)); count > 0; count--) {
            Request.Builder request = Request.newBuilder();
            switch (scheduler.getRandom().nextInt(6)) {
                case 0 ->
                    request.getExtendLeaseBuilder()
                            .setReceipt(receipt)
                            .setLeaseMillis(scheduler.drawElement(List.of(100, 1_000, 3_000)))
                            .setReturnTask(scheduler.getRandom().nextBoolean());
                case 1 -> request.getFailTaskBuilder().setReceipt(receipt).setError("polled");
                case 2 ->
                    request.getReleaseTaskBuilder()
                            .setReceipt(receipt)
                            .setDelayMillis(scheduler.getRandom().nextInt(50));
                default -> {
                    request.getCompleteTaskBuilder().setReceipt(receipt);
                    String nextQueue = queueSet.drawNextQueue(queue);
                    if (nextQueue != null) {
                        request.getCompleteTaskBuilder()
                                .getNextStepBuilder()
                                .setQueue(nextQueue)
                                .setPayload(ByteString.copyFromUtf8("after " + queue))
                                .putHeaders("origin", "poller")
                                .setDelayMillis(scheduler.getRandom().nextInt(50));
                    } else if (scheduler.drawChance(0.3)) {
                        request.getCompleteTaskBuilder().setResult(ByteString.copyFromUtf8("result " + count));
                    }
                }
            }
            call(scheduler.drawNanos(MILLI / 10, 5 * SECOND), request, response -> {
                if (response.hasExtendLease())
                    useReceipt(queue, response.getExtendLease().getReceipt());
            });
        }
    }

    private void call(long delayNanos, Request.Builder request, Consumer<Response> onSuccess) {
        var result = new CompletableFuture<Response>();
        client.awaitResult(result, (response, failure) -> {
            if (response != null) onSuccess.accept(response);
        });
        getNode().schedule(delayNanos, () -> producer.call(request.build(), result));
    }
}
