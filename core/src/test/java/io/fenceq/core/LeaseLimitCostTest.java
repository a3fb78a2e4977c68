package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.reflect.Reflection;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.ratelimit.PermitSource;
import io.fenceq.protocol.v1.ClientFrame;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.ServerFrame;
import io.fenceq.protocol.v1.Subscription;
import io.fenceq.store.ReadOperation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The memory and the requests that limits on leased tasks take. */
class LeaseLimitCostTest {
    private static final int QUEUE_COUNT = 40;

    @Test
    void firstUseOfSharedLimitsNeedsNoReportFromUnusedShards() {
        int shardCount = 256;
        var broker = new SingleBroker(SingleBroker.OPTIONS, 1, shardCount);
        PermitSource source = broker.getGateway().createPermitSource(Runnable::run);
        var requestCount = new AtomicInteger();
        broker.getCore()
                .getOwners()
                .get(0)
                .owner
                .setPermitSource(Reflection.newProxy(PermitSource.class, (proxy, method, arguments) -> {
                    requestCount.incrementAndGet();
                    return method.invoke(source, arguments);
                }));
        createQueues(broker, true);

        assertEquals(QUEUE_COUNT, leaseAllTasks(broker).size());

        assertTrue(requestCount.get() <= shardCount + 16 * QUEUE_COUNT, "requestCount=" + requestCount);
    }

    /** The brokers answer 1,000 requests for permits a second, so a permit would expire behind those of all other queues. */
    @Test
    void leasesFromThousandsOfLimitedQueuesThatGetTheirFirstWorkerAtOnce() {
        int queueCount = 6_000;
        var broker = new SingleBroker(BrokerOptions.getDefaults(), 1, /* shardCount= */ 16);
        PermitSource source = broker.getGateway().createPermitSource(Runnable::run);
        var pendingRequests = new ArrayDeque<Runnable>();
        broker.getCore()
                .getOwners()
                .get(0)
                .owner
                .setPermitSource(Reflection.newProxy(PermitSource.class, (proxy, method, arguments) -> {
                    if (!method.getName().equals("requestPermits")) return method.invoke(source, arguments);
                    pendingRequests.add(new FutureTask<>(() -> method.invoke(source, arguments)));
                    return null;
                }));
        for (int index = 0; index < queueCount; index++) {
            broker.call(
                    "create_queue {queue: 'queue-%d' ordering_group: 'group-%d' settings {max_leased: 5 lease_millis: 3600000}}"
                            .formatted(index, index));
            broker.enqueueTasks("queue-" + index, "account", "charge");
        }
        List<ServerFrame> frames = new ArrayList<>();
        var stream = broker.openStream(frames);
        stream.onFrame(ClientFrame.newBuilder()
                .setSubscription(Subscription.newBuilder().addQueues("queue-*").setSessionId(1))
                .setCredits(queueCount)
                .build());

        for (int millis = 0; millis < 3 * queueCount; millis++) {
            if (!pendingRequests.isEmpty()) pendingRequests.remove().run();
            stream.onFrame(ClientFrame.getDefaultInstance());
            broker.advanceMillis(1);
        }

        assertEquals(
                queueCount, frames.stream().mapToInt(ServerFrame::getTasksCount).sum());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void evictsPartitionsWithLeasesAndStillCountsThose(boolean isShared) {
        BrokerOptions defaults = BrokerOptions.getDefaults();
        var broker = new SingleBroker(defaults.scaleLimits(QUEUE_COUNT / 4.0 / defaults.getMaxPartitions()));
        createQueues(broker, isShared);
        List<LeasedTask> tasks = leaseAllTasks(broker);
        assertEquals(QUEUE_COUNT, tasks.size());
        broker.restart();
        broker.advanceMillis(10_000);

        broker.takeReads();
        for (int index = 0; index < QUEUE_COUNT; index++) broker.getTask("queue-" + index, "charge");
        long reloadCount = broker.takeReads().stream()
                .filter(read -> read instanceof ReadOperation.Get get
                        && get.keys().stream().anyMatch(key -> key[0] == RowKeys.PARTITION))
                .count();
        assertTrue(reloadCount >= QUEUE_COUNT / 2, "reloadCount=" + reloadCount);

        // Each new queue needs the permit of a lease in a partition that may be evicted.
        for (int index = 0; index < QUEUE_COUNT; index++) {
            if (isShared) {
                broker.call("set_rate_limit {rate_limit: 'bank-%d' max_leased: 1}".formatted(index));
                broker.createQueue("other-" + index, "rate_limit: 'bank-%d'".formatted(index));
            }
            broker.enqueueTasks((isShared ? "other-" : "queue-") + index, "other-" + index, "refund");
        }
        assertEquals(List.of(), leaseAllTasks(broker));
        for (LeasedTask task : tasks) {
            var extension = broker.call("extend_lease {receipt: '" + task.getReceipt() + "'}");
            broker.call("complete_task {receipt: '" + extension.getExtendLease().getReceipt() + "'}");
        }
        assertEquals(QUEUE_COUNT, leaseAllTasks(broker).size());
    }

    /** Each queue has one task, and a limit of one lease. */
    private static void createQueues(SingleBroker broker, boolean isShared) {
        for (int index = 0; index < QUEUE_COUNT; index++) {
            if (isShared) broker.call("set_rate_limit {rate_limit: 'bank-%d' max_leased: 1}".formatted(index));
            String settings = isShared ? "rate_limit: 'bank-%d'".formatted(index) : "max_leased: 1";
            broker.call("create_queue {queue: 'queue-%d' ordering_group: 'group-%d' settings {%s}}"
                    .formatted(index, index, settings));
            broker.enqueueTasks("queue-" + index, "account", "charge");
        }
    }

    private static List<LeasedTask> leaseAllTasks(SingleBroker broker) {
        List<LeasedTask> tasks = new ArrayList<>();
        String poll = "lease_tasks {queues: '*' max_tasks: 100 wait_millis: 5000 lease_millis: 3600000}";
        boolean hasMore = true;
        while (hasMore) hasMore = tasks.addAll(broker.call(poll).getLeaseTasks().getTasksList());
        return tasks;
    }
}
