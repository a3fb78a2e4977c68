package io.fenceq.core;

import static io.fenceq.core.common.Context.MILLISECOND;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.access.Principal;
import io.fenceq.protocol.Link;
import io.fenceq.protocol.LinkListener;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.protocol.v1.Subscription;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Counts the packets of a gateway that iterates every 2 ms, for workers that share connections. */
class SharedConnectionTest {
    private static final long ITERATION_NANOS = 2 * MILLISECOND;

    private record Packet(long connectionId, long iteration) {}

    private final LoadModel model = new LoadModel(1_000_000, /* seed= */ 1);
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Worker> workers = new ArrayList<>();
    private final Set<Packet> handOutPackets = new HashSet<>();
    private final Set<Packet> completionReads = new HashSet<>();

    @Test
    void sendsSimultaneousTasksOfDifferentPoolsOnFewConnectionsAndUsesAllWorkers() {
        int poolCount = 20;
        List<LoadModel.Load> loads = new ArrayList<>();
        for (int pool = 0; pool < poolCount; pool++) loads.add(model.addLoad(getPrefix(pool), 1));
        for (int index = 0; index < 3_320; index++) workers.add(new Worker(index % poolCount, 1 + index / 10));
        for (int pool = 0; pool < poolCount; pool++) loads.get(pool).tasksPerSecond = pool == 0 ? 1_700 : 790;

        // Twice the rotation of a pool takes 6.7 s, and an owner holds credits for up to 1 s.
        model.runSeconds(10);

        double taskCount = workers.stream().mapToInt(worker -> worker.taskCount).sum();
        assertTrue(
                handOutPackets.size() < 0.3 * taskCount, handOutPackets.size() + " packets, " + taskCount + " tasks");
        assertTrue(
                completionReads.size() < 0.75 * taskCount, completionReads.size() + " reads, " + taskCount + " tasks");
        for (int pool = 0; pool < poolCount; pool++) assertEvenUse(pool);
    }

    @Test
    void usesWorkersThatShareNoConnectionWithABusyPool() {
        LoadModel.Load busyLoad = model.addLoad(getPrefix(0), 1);
        LoadModel.Load otherLoad = model.addLoad(getPrefix(1), 1);
        for (int connection = 1; connection <= 40; connection++) {
            workers.add(new Worker(connection <= 20 ? 0 : 2, connection));
            workers.add(new Worker(1, connection));
        }
        busyLoad.tasksPerSecond = 1_000;
        otherLoad.tasksPerSecond = 300;

        model.runSeconds(20);

        assertEvenUse(1);
    }

    private void assertEvenUse(int pool) {
        IntSummaryStatistics taskCounts = summarizeTaskCounts(pool);
        assertTrue(
                taskCounts.getMin() >= taskCounts.getAverage() / 4
                        && taskCounts.getMax() <= 2.5 * taskCounts.getAverage(),
                "pool=" + pool + ": " + taskCounts);
    }

    private IntSummaryStatistics summarizeTaskCounts(int pool) {
        return workers.stream()
                .filter(worker -> worker.pool == pool)
                .mapToInt(worker -> worker.taskCount)
                .summaryStatistics();
    }

    private static String getPrefix(int pool) {
        return "pool" + pool + ".";
    }

    private final class Worker implements Link<ServerFrame> {
        final int pool;
        int taskCount;
        private final long connectionId;
        private final LinkListener<ClientFrame> stream;

        Worker(int pool, long connectionId) {
            this.pool = pool;
            this.connectionId = connectionId;
            stream = model.getGateway().acceptClient(Principal.ANONYMOUS, this);
            stream.onFrame(ClientFrame.newBuilder()
                    .setSubscription(Subscription.newBuilder()
                            .addQueues(getPrefix(pool) + "*")
                            .setSessionId(1L + workers.size())
                            .setOmitIdempotencyKey(true)
                            .setDefersCompletionResponses(true))
                    .setCredits(16)
                    .build());
        }

        @Override
        public long getConnectionId() {
            return connectionId;
        }

        @Override
        public void send(ServerFrame frame) {
            for (LeasedTask task : frame.getTasksList()) {
                taskCount++;
                handOutPackets.add(getCurrentPacket());
                model.schedule(random.nextLong(50, 250) * MILLISECOND, () -> completeTask(task));
            }
        }

        @Override
        public void close() {
            throw new AssertionError("the broker closed the worker's stream");
        }

        private void completeTask(LeasedTask task) {
            completionReads.add(getCurrentPacket());
            var frame = ClientFrame.newBuilder().setCredits(1);
            frame.addRequestsBuilder()
                    .setId(task.getTaskId())
                    .getCompleteTaskBuilder()
                    .setReceipt(task.getReceipt());
            stream.onFrame(frame.build());
        }

        private Packet getCurrentPacket() {
            return new Packet(connectionId, model.getNanos() / ITERATION_NANOS);
        }
    }
}
