package io.fenceq.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import io.fenceq.cli.cluster.ClusterOptions;
import io.fenceq.cli.cluster.LocalCluster;
import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.client.ClientOptions;
import io.fenceq.client.FenceqClient;
import io.fenceq.client.TaskFailedException;
import io.fenceq.client.Worker;
import io.fenceq.client.WorkerOptions;
import io.fenceq.protocol.v1.CompleteTaskRequest;
import io.fenceq.protocol.v1.CreateQueueRequest;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.ExtendLeaseRequest;
import io.fenceq.protocol.v1.LeaseTasksRequest;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.ListTasksRequest;
import io.fenceq.protocol.v1.ListTasksResponse;
import io.fenceq.protocol.v1.Queue;
import io.fenceq.protocol.v1.QueueSettings;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskCounts;
import io.fenceq.protocol.v1.TaskState;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/**
 * Valid requests at the documented limits, all at once, against a broker and a store node that exit when they run out of
 * memory. Each load needs more than the broker's heap unless it is limited in bytes. The property fenceq.seed selects the
 * sizes and the order.
 */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
@ExtendWith(NodeClassArchive.class)
class ExtremeLimitsTest {
    private static final int BROKER_HEAP_MEBIBYTES = 192;
    private static final int STORE_HEAP_MEBIBYTES = 512;
    private static final int MAX_NAME_LENGTH = 255;
    private static final int MAX_KEY_LENGTH = 512;
    private static final int PARTITION_COUNT = 1_024;
    private static final int ATTEMPTS_PER_FULL_HISTORY = 8;
    private static final long LONG_LEASE_MILLIS = Duration.ofHours(1).toMillis();

    private interface IndexedAction {
        void run(int index) throws Exception;
    }

    private interface Load {
        void run() throws Exception;
    }

    private final Random random = new Random(Long.getLong("fenceq.seed", 1));
    private final int wideQueueCount = 8 + random.nextInt(4);
    private final int largeTaskCount = 200 + random.nextInt(40);
    private final int failingTaskCount = 1_000 + random.nextInt(200);
    private final int pollCount = 700 + random.nextInt(100);

    /** In JSON, each byte takes six. */
    private final ByteString largePayload = ByteString.copyFrom(new byte[(1 << 20) - random.nextInt(1_000)]);

    private final Map<String, String> labels = createEntries(128, 256);
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<String> receipts = Collections.synchronizedList(new ArrayList<>());
    private LocalCluster cluster;
    private FenceqClient client;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws Exception {
        cluster = LocalCluster.start(
                new ClusterOptions(directory, 1, 1, 0, 0, 1_000),
                node -> MemoryCapTest.limitHeap(
                        node,
                        node.role().equals(ClusterNode.BROKER_ROLE) ? BROKER_HEAP_MEBIBYTES : STORE_HEAP_MEBIBYTES));
        client = FenceqClient.connect(
                ClientOptions.of(cluster.getHttpAddresses()).withCallTimeout(Duration.ofMinutes(2)));
    }

    @AfterEach
    void stopCluster() {
        threads.shutdownNow();
        cluster.killAllNodes();
        cluster.close();
        // After a failure, this waits until the pending calls have timed out.
        new Thread(client::close).start();
    }

    @Test
    void servesAllExtremesBeforeAndAfterARestart() throws Exception {
        runLoads(
                this::createWideQueues, this::leaseLargeTasks, this::fillHistories, this::pollManyQueuesWithRequestIds);

        String broker = cluster.getBrokers().get(0).name();
        cluster.killNode(broker);
        cluster.restartNode(broker);

        runLoads(
                this::describeWideQueues,
                this::deadLetterLargeTasks,
                this::listFullHistories,
                this::pollLargeTasksOverHttp);
    }

    private void createWideQueues() throws Exception {
        runInParallel(
                wideQueueCount,
                wideQueueCount,
                index -> client.createQueue(CreateQueueRequest.newBuilder()
                        .setQueue(padName("wide-" + index))
                        .setOrderingGroup(padName("wide-" + index))
                        .setPartitionCount(PARTITION_COUNT)
                        .putAllLabels(labels)
                        .build()));
    }

    private void describeWideQueues() throws Exception {
        runInParallel(300, 300, index -> {
            Queue queue = client.getQueue(padName("wide-" + index % wideQueueCount));
            assertEquals(labels, queue.getLabelsMap());
            assertEquals(PARTITION_COUNT, queue.getPartitionsCount());
        });
    }

    private void leaseLargeTasks() throws Exception {
        createQueue("large", 256, QueueSettings.newBuilder().setMaxAttempts(1).setDeadLetter(true));
        enqueueLargeTasks("large", largeTaskCount);
        runInParallel(100, 100, index -> {
            while (receipts.size() < largeTaskCount) {
                var poll = LeaseTasksRequest.newBuilder()
                        .addQueues("large")
                        .setMaxTasks(10)
                        .setWaitMillis(200)
                        .setRequestId("poll-" + index + "-" + receipts.size());
                for (LeasedTask task : leaseTasks(poll)) receipts.add(task.getReceipt());
            }
        });
    }

    /** Claims every task with its payload, and then lets all leases expire together. */
    private void deadLetterLargeTasks() throws Exception {
        runInParallel(largeTaskCount, largeTaskCount, index -> {
            var claim = ExtendLeaseRequest.newBuilder()
                    .setReceipt(receipts.get(index))
                    .setReturnTask(true);
            assertEquals(
                    largePayload,
                    sendRequest(Request.newBuilder().setExtendLease(claim))
                            .getExtendLease()
                            .getTask()
                            .getPayload());
        });
        runInParallel(largeTaskCount, largeTaskCount, index -> {
            var extension = ExtendLeaseRequest.newBuilder()
                    .setReceipt(receipts.get(index))
                    .setAllowShortening(true)
                    .setLeaseMillis(2_000);
            sendRequest(Request.newBuilder().setExtendLease(extension));
        });
        waitForCounts("large", counts -> counts.getDeadLettered() == largeTaskCount);
    }

    private void pollLargeTasksOverHttp() throws Exception {
        int taskCount = BROKER_HEAP_MEBIBYTES / 4;
        createQueue("json", 1, QueueSettings.newBuilder());
        enqueueLargeTasks("json", taskCount);
        HttpClient httpClient =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        HttpRequest poll = HttpRequest.newBuilder(
                        URI.create("http://" + cluster.getHttpAddresses().get(0) + "/v1/leases"))
                .POST(HttpRequest.BodyPublishers.ofString(
                        "{\"queues\": [\"json\"], \"maxTasks\": 2, \"waitMillis\": 200}"))
                .build();
        runInParallel(taskCount / 2, taskCount / 2, index -> {
            while (client.getQueue("json").getCounts().getReady() > 0) {
                try {
                    assertEquals(
                            200,
                            httpClient
                                    .send(poll, HttpResponse.BodyHandlers.discarding())
                                    .statusCode());
                } catch (IOException e) {
                    // The broker closes the connections of slow readers while it has too much unread output.
                    checkNodesRun();
                }
            }
        });
        assertEquals(taskCount, client.getQueue("json").getCounts().getLeased());
    }

    private void fillHistories() throws Exception {
        createQueue("failing", 1, QueueSettings.newBuilder().setMaxAttempts(ATTEMPTS_PER_FULL_HISTORY));
        runInParallel(failingTaskCount, 32, index -> enqueueTask(createTask("failing", index)));
        String error = Character.toString(0x1F4B3).repeat(512);
        WorkerOptions options =
                WorkerOptions.getDefaults().withConcurrency(failingTaskCount).withWorkerId(padName("worker"));
        Worker worker = client.startAsyncWorker(List.of("failing"), options, task -> {
            throw TaskFailedException.retryAfter(error, Duration.ofMillis(1));
        });
        try {
            waitForCounts("failing", counts -> counts.getBlocked() == failingTaskCount);
        } finally {
            worker.abort();
        }
    }

    private void listFullHistories() throws Exception {
        runInParallel(12, 12, index -> {
            Set<Long> taskIds = new HashSet<>();
            var listing = ListTasksRequest.newBuilder()
                    .setQueue("failing")
                    .setState(TaskState.BLOCKED)
                    .setPageSize(1_000);
            do {
                ListTasksResponse page =
                        sendRequest(Request.newBuilder().setListTasks(listing)).getListTasks();
                page.getTasksList().forEach(task -> assertTrue(taskIds.add(task.getTaskId())));
                listing.setPageToken(page.getNextPageToken());
            } while (!listing.getPageToken().isEmpty());
            assertEquals(failingTaskCount, taskIds.size());
        });
    }

    private void pollManyQueuesWithRequestIds() throws Exception {
        List<String> queues = IntStream.range(0, 1_000)
                .mapToObj(index -> padName("named-" + index))
                .toList();
        runInParallel(queues.size(), 32, index -> createQueue(queues.get(index), 1, QueueSettings.newBuilder()));
        runInParallel(pollCount, 32, index -> enqueueTask(createTask(queues.get(index), index)));
        runInParallel(pollCount, 8, index -> {
            var poll = LeaseTasksRequest.newBuilder()
                    .addAllQueues(queues)
                    .setWaitMillis(60_000)
                    .setRequestId("poll-" + index);
            var completion = CompleteTaskRequest.newBuilder()
                    .setReceipt(leaseTasks(poll).get(0).getReceipt());
            sendRequest(Request.newBuilder().setCompleteTask(completion));
        });
    }

    private void createQueue(String queue, int partitionCount, QueueSettings.Builder settings) {
        client.createQueue(CreateQueueRequest.newBuilder()
                .setQueue(queue)
                .setOrderingGroup(queue)
                .setPartitionCount(partitionCount)
                .setSettings(settings.setLeaseMillis(LONG_LEASE_MILLIS))
                .build());
    }

    private void enqueueLargeTasks(String queue, int taskCount) throws Exception {
        Map<String, String> headers = createEntries(64, 1_024);
        runInParallel(
                taskCount,
                8,
                index -> enqueueTask(
                        createTask(queue, index).setPayload(largePayload).putAllHeaders(headers)));
    }

    private void enqueueTask(EnqueueTaskRequest.Builder task) throws Exception {
        sendRequest(Request.newBuilder().setEnqueueTask(task));
    }

    private List<LeasedTask> leaseTasks(LeaseTasksRequest.Builder poll) throws Exception {
        return sendRequest(Request.newBuilder().setLeaseTasks(poll))
                .getLeaseTasks()
                .getTasksList();
    }

    private Response sendRequest(Request.Builder request) throws Exception {
        return client.callAsync(request.build()).get();
    }

    private void waitForCounts(String queue, Predicate<TaskCounts> condition) throws InterruptedException {
        while (!condition.test(client.getQueue(queue).getCounts())) Thread.sleep(200);
    }

    private void runLoads(Load... loads) throws Exception {
        List<Load> shuffledLoads = new ArrayList<>(List.of(loads));
        Collections.shuffle(shuffledLoads, random);
        runInParallel(
                loads.length, loads.length, index -> shuffledLoads.get(index).run());
    }

    private void runInParallel(int actionCount, int threadCount, IndexedAction action) throws Exception {
        var nextIndex = new AtomicInteger();
        Callable<Boolean> loop = () -> {
            for (int index; (index = nextIndex.getAndIncrement()) < actionCount; ) action.run(index);
            return true;
        };
        var completions = new ExecutorCompletionService<Boolean>(threads);
        for (int index = 0; index < threadCount; index++) {
            var unused = completions.submit(loop);
        }
        for (int endedCount = 0; endedCount < threadCount; ) {
            Future<Boolean> ended = completions.poll(1, TimeUnit.SECONDS);
            checkNodesRun();
            if (ended != null && ended.get()) endedCount++;
        }
    }

    private void checkNodesRun() {
        for (ClusterNode node :
                List.of(cluster.getBrokers().get(0), cluster.getStores().get(0))) {
            assertTrue(cluster.isRunning(node.name()), () -> node.name() + " has exited; its log is " + node.logFile());
        }
    }

    private static EnqueueTaskRequest.Builder createTask(String queue, int index) {
        String key = Strings.padEnd(index + "-", MAX_KEY_LENGTH, 'k');
        return EnqueueTaskRequest.newBuilder()
                .setQueue(queue)
                .setTaskKey(key)
                .setOrderingKey(key)
                .setPayload(ByteString.EMPTY);
    }

    private static Map<String, String> createEntries(int entryCount, int entryBytes) {
        Map<String, String> entries = new HashMap<>();
        for (int index = 0; index < entryCount; index++) {
            String name = "entry-" + index;
            entries.put(name, "v".repeat(entryBytes - name.length()));
        }
        return entries;
    }

    private static String padName(String prefix) {
        return Strings.padEnd(prefix + "-", MAX_NAME_LENGTH, 'n');
    }
}
