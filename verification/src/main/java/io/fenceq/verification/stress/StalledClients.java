package io.fenceq.verification.stress;

import io.fenceq.client.Worker;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.FenceqGrpc;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.protocol.v1.Subscription;
import io.fenceq.verification.load.Futures;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** At each broker, a worker whose handlers never return and a worker that never reads, on a queue of large tasks. */
final class StalledClients implements AutoCloseable {
    private static final int SLOT_COUNT = 4_096;
    private static final int PAYLOAD_BYTES = 256 << 10;
    private static final int MAX_PENDING_ENQUEUES = 16;

    private final List<Worker> slowWorkers;
    private final List<ManagedChannel> channels = new ArrayList<>();

    StalledClients(StressClients clients, List<String> addresses, int taskCount)
            throws IOException, InterruptedException {
        List<String> queues = clients.createQueues("stalled", 1, QueueSettings.getDefaultInstance());
        var tasks = new NumberedTasks(queues, taskCount, taskCount, PAYLOAD_BYTES);
        Futures.runAll(
                taskCount,
                MAX_PENDING_ENQUEUES,
                Duration.ofMinutes(1),
                "enqueue the large tasks",
                index -> tasks.enqueueTask(clients, index));
        for (String address : addresses) subscribeWithoutReading(address, queues.get(0));
        slowWorkers = clients.startWorkers(queues, addresses.size() * 2, task -> new CompletableFuture<>());
    }

    @Override
    public String toString() {
        return slowWorkers.size() + " workers that never finish and " + channels.size() + " that never read";
    }

    @Override
    public void close() {
        slowWorkers.forEach(Worker::abort);
        channels.forEach(ManagedChannel::shutdownNow);
    }

    private void subscribeWithoutReading(String address, String queue) {
        ManagedChannel channel = Grpc.newChannelBuilder(address, InsecureChannelCredentials.create())
                .build();
        channels.add(channel);
        ClientCall<ClientFrame, ServerFrame> call =
                channel.newCall(FenceqGrpc.getOpenStreamMethod(), CallOptions.DEFAULT);
        call.start(new ClientCall.Listener<>() {}, new Metadata());
        call.sendMessage(ClientFrame.newBuilder()
                .setSubscription(Subscription.newBuilder()
                        .addQueues(queue)
                        .setSessionId(ThreadLocalRandom.current().nextLong() | 1))
                .setCredits(SLOT_COUNT)
                .build());
    }
}
