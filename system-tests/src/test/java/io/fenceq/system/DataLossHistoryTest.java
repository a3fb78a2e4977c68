package io.fenceq.system;

import static io.fenceq.system.CommandOutcome.runCommand;
import static io.fenceq.system.ReplicaSetCluster.joinAddresses;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.fenceq.client.FenceqClient;
import io.fenceq.client.FenceqException;
import io.fenceq.client.TaskRequest;
import io.fenceq.protocol.v1.CreateQueueRequest;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.GetQueueRequest;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Problem;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.protocol.v1.TaskState;
import io.fenceq.protocol.v1.UpdateGroupRequest;
import io.fenceq.system.ReplicaSetCluster.Replica;
import io.fenceq.verification.dataloss.DataLoss;
import io.fenceq.verification.dataloss.DataLossRun;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The history of one client across recoveries and a restore of a store with two replica sets. */
@Timeout(600)
@ExtendWith(NodeClassArchive.class)
class DataLossHistoryTest {
    private static final long SEED = Long.getLong("seed", 1);
    private static final int STEP_COUNT = 100;

    @TempDir
    Path directory;

    private final DataLossRun run = new DataLossRun(this::sendRequest, System::nanoTime, new SplittableRandom(SEED));
    private ReplicaSetCluster cluster;
    private FenceqClient client;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = new ReplicaSetCluster(directory);
        cluster.startNewStore();
        cluster.startBroker();
        client = FenceqClient.connect(cluster.brokerAddress);
    }

    @AfterEach
    void stopCluster() throws Exception {
        if (client != null) client.close();
        cluster.close();
    }

    @Test
    void losesOnlyWhatEachLossIsAllowedToLose() throws Exception {
        for (int setIndex = 0; setIndex < ReplicaSetCluster.SET_COUNT; setIndex++) {
            run.runSteps(STEP_COUNT);
            run.continueAfterLoss(loseMajority(setIndex, () -> run.runSteps(STEP_COUNT)));
            run.runSteps(STEP_COUNT);
            run.continueAfterLoss(returnToOutdatedCopies(setIndex));
        }
        run.continueAfterLoss(restoreBackup());
        run.runSteps(STEP_COUNT);
        run.finishRun();
        assertTrue(run.countUndoneRequests() > 0);
    }

    /** The follower and the store's leaders stop at random, and the restore leaves out what followed its time. */
    @Test
    void restoresContinuousBackupToItsLastCutBeforeATime() throws Exception {
        var random = new SplittableRandom(SEED);
        String storeOption = "--store=" + joinAddresses(cluster.replicas);
        String backup = directory.resolve("backup").toString();
        run.runSteps(STEP_COUNT);
        Instant until;
        try (var follower = new FollowerProcess(directory, storeOption, backup)) {
            for (int fault = 0; fault < 4; fault++) {
                follower.startProcess();
                follower.waitForCutAfter(Instant.now());
                cluster.waitUntilCaughtUp();
                // Each node leads one group.
                cluster.stopNodes(List.of(cluster.replicas.get(random.nextInt(cluster.replicas.size()))));
                run.runSteps(random.nextInt(STEP_COUNT));
                if (random.nextBoolean()) follower.waitForCutAfter(Instant.now());
                follower.killProcess();
                cluster.startStoppedNodes();
                run.runSteps(random.nextInt(STEP_COUNT / 2));
            }
            follower.startProcess();
            follower.waitForCutAfter(Instant.now());
            runCommand("backup", "follow", storeOption, backup).assertFailure("another `backup follow`");
            run.runSteps(STEP_COUNT);
            until = Instant.now();
            client.createQueue(CreateQueueRequest.newBuilder()
                    .setQueue("too-late")
                    .setOrderingGroup("too-late")
                    .build());
            run.runSteps(STEP_COUNT);
            follower.waitForCutAfter(Instant.now());
            assertEquals(0, follower.readGauge("fenceq_backup_last_gap_timestamp_seconds"));
            assertEquals(0, follower.stopProcess());
        }
        runCommand("backup", "verify", backup).assertSuccess("is intact");

        cluster.killBroker();
        cluster.stopNodes(cluster.replicas);
        for (Replica replica : cluster.replicas) replica.deleteData();
        cluster.startNewStore();
        runCommand("backup", "follow", storeOption, backup).assertFailure("the backup of another store");
        runCommand("backup", "restore", storeOption, backup, "--until=" + Instant.now())
                .assertFailure("is beyond the backup");
        long cutNanos = runCommand("backup", "restore", storeOption, backup, "--until=" + until)
                .parseCutNanos();
        cluster.startBroker();
        runCommand("backup", "resume", "--address=" + cluster.brokerAddress, backup)
                .assertSuccess("The replay has ended");
        Request query = Request.newBuilder()
                .setGetQueue(GetQueueRequest.newBuilder().setQueue("too-late"))
                .build();
        assertEquals(ErrorCode.QUEUE_NOT_FOUND, sendRequest(query).getProblem().getCode());
        run.continueAfterLoss(new DataLoss(cutNanos, shard -> true));
        run.runSteps(STEP_COUNT);
        run.finishRun();
        assertTrue(run.countUndoneRequests() > 0);
    }

    /** A recovery keeps the cluster ID, so the client cannot tell the replay of "charge" from a new task. */
    @Test
    void commitsNoFailedEnqueueAheadOfReplayAfterRecovery() throws Exception {
        client.createQueue(CreateQueueRequest.newBuilder()
                .setQueue("q")
                .setOrderingGroup("q")
                .setPartitionCount(7)
                .build());
        List<String> orderingKeys =
                IntStream.range(0, 32).mapToObj(Integer::toString).toList();
        var unused = loseMajority(0, () -> {
            for (String key : orderingKeys) {
                assertTrue(tryEnqueue("charge", key, ""));
                assertFalse(tryEnqueue("refund", key, "x".repeat(2 << 20)));
            }
        });

        for (String key : orderingKeys) {
            boolean isChargeConfirmed = tryEnqueue("charge", key, "");
            if (tryEnqueue("refund", key, "") && !isChargeConfirmed)
                assertDoesNotThrow(
                        () -> client.getTask("q", "charge" + key, key), "refund was committed without charge");
        }
        client.resumeAllOrderingKeys();
        for (String key : orderingKeys) {
            assertTrue(tryEnqueue("charge", key, "") && tryEnqueue("refund", key, ""));
            assertTrue(client.getTask("q", "charge" + key, key).getTaskId()
                    < client.getTask("q", "refund" + key, key).getTaskId());
        }
    }

    /** Set 0 has the catalog and the ancestor. Set 1 keeps the tasks of the keys that have moved to its shards. */
    @Test
    void runsNoRevivedTaskAfterASuccessorInALaterPartition() throws Exception {
        client.createQueue(CreateQueueRequest.newBuilder()
                .setQueue("q")
                .setOrderingGroup("q")
                .build());
        List<String> orderingKeys =
                IntStream.range(0, 32).mapToObj(Integer::toString).toList();
        for (String key : orderingKeys) assertTrue(tryEnqueue("charge", key, ""));
        var unused = loseMajority(0, () -> {
            assertEquals(orderingKeys.size(), drainTasks().size());
            client.getAdmin()
                    .updateGroup(UpdateGroupRequest.newBuilder()
                            .setGroup("q")
                            .setPartitionCount(7)
                            .build());
            for (String key : orderingKeys) assertTrue(tryEnqueue("refund", key, ""));
        });

        // The replay may start only once all shards serve again.
        assertEquals(7, client.getQueue("q").getPartitionsCount());
        client.resumeAllOrderingKeys();
        for (String key : orderingKeys) assertTrue(tryEnqueue("refund", key, "") && tryEnqueue("fee", key, ""));
        ListMultimap<String, String> taskKeysByKey = drainTasks();
        Set<TaskState> chargeStates = new HashSet<>();
        for (String key : orderingKeys) {
            boolean hasMoved = client.getTask("q", "refund" + key, key).getPartition() % 2 == 1;
            List<String> expected = List.of("charge" + key, "refund" + key, "fee" + key);
            assertEquals(expected.subList(hasMoved ? 1 : 0, 3), taskKeysByKey.get(key));
            chargeStates.add(client.getTask("q", "charge" + key, key).getState());
        }
        assertEquals(Set.of(TaskState.COMPLETED, TaskState.CANCELLED), chargeStates);
    }

    /** Completes all tasks, and returns their task keys by ordering key. */
    private ListMultimap<String, String> drainTasks() {
        ListMultimap<String, String> taskKeysByKey = ArrayListMultimap.create();
        Request.Builder poll = Request.newBuilder();
        poll.getLeaseTasksBuilder().addQueues("q").setMaxTasks(100).setWaitMillis(1_000);
        while (client.getQueue("q").getPartitionsList().stream()
                .anyMatch(partition -> partition.getAckWatermark() < partition.getReadWatermark())) {
            for (LeasedTask task :
                    client.callAsync(poll.build()).join().getLeaseTasks().getTasksList()) {
                taskKeysByKey.put(task.getOrderingKey(), task.getTaskKey());
                Request.Builder completion = Request.newBuilder();
                completion.getCompleteTaskBuilder().setReceipt(task.getReceipt());
                client.callAsync(completion.build()).join();
            }
        }
        return taskKeysByKey;
    }

    private boolean tryEnqueue(String taskKeyPrefix, String orderingKey, String payload) {
        return client.enqueueTaskAsync(
                        "q",
                        TaskRequest.of(taskKeyPrefix + orderingKey, payload).withOrderingKey(orderingKey))
                .handle((response, failure) -> failure == null)
                .join();
    }

    private DataLoss loseMajority(int setIndex, Runnable lostRequests) throws Exception {
        List<Replica> set = cluster.getSet(setIndex);
        String addressOption = "--address=" + joinAddresses(set);
        cluster.waitUntilCaughtUp();
        DataLoss loss = beginLoss(setIndex);
        // Every replica answers this only after it has applied all confirmed writes.
        runCommand("store", "verify", addressOption).assertSuccess("agree");
        cluster.stopNodes(set.subList(0, 1));
        lostRequests.run();

        cluster.killBroker();
        cluster.stopNodes(set);
        for (Replica replica : set.subList(1, set.size())) replica.deleteData();
        cluster.startStoppedNodes();
        runCommand("store", "recover", addressOption, "--accept-data-loss").assertSuccess("has recovered");
        startBrokerAndEndReplay();
        return loss;
    }

    private DataLoss returnToOutdatedCopies(int setIndex) throws Exception {
        List<Replica> set = cluster.getSet(setIndex);
        cluster.waitUntilCaughtUp();
        DataLoss loss = beginLoss(setIndex);
        cluster.stopNodes(set);
        for (Replica replica : set) replica.saveCopy();
        // The copies miss several elections, and so several terms of membership views.
        for (int restartCount = 0; restartCount < 3; restartCount++) {
            cluster.startStoppedNodes();
            cluster.waitUntilCaughtUp();
            cluster.stopNodes(set);
        }
        cluster.killBroker();
        cluster.startStoppedNodes();
        cluster.startBroker();
        run.runSteps(STEP_COUNT);

        cluster.killBroker();
        cluster.stopNodes(set);
        for (Replica replica : set) replica.returnToCopy();
        cluster.startStoppedNodes();
        CommandOutcome refusal =
                runCommand("store", "recover", "--address=" + joinAddresses(set.subList(0, 2)), "--accept-data-loss");
        assertTrue(refusal.output().contains("must list every replica"), refusal.output());
        runCommand("store", "recover", "--address=" + joinAddresses(set), "--accept-data-loss")
                .assertSuccess("has recovered");
        startBrokerAndEndReplay();
        return loss;
    }

    /** No shard of any set hands out a task before that. */
    private void startBrokerAndEndReplay() throws Exception {
        cluster.startBroker();
        Request.Builder poll = Request.newBuilder();
        poll.getLeaseTasksBuilder().addQueues("q*").setMaxTasks(1).setWaitMillis(200);
        Response response = sendRequest(poll.build());
        assertTrue(response.hasLeaseTasks() && response.getLeaseTasks().getTasksCount() == 0, response::toString);
        assertTrue(client.getAdmin()
                .listQueues("")
                .allMatch(queue -> queue.getSettings().getPaused()));
        runCommand("backup", "resume", "--address=" + cluster.brokerAddress).assertSuccess("The replay has ended");
    }

    private DataLoss restoreBackup() throws Exception {
        String storeOption = "--store=" + joinAddresses(cluster.replicas);
        String file = directory.resolve("backup").toString();
        var loss = new DataLoss(System.nanoTime(), shard -> true);
        var backup = new FutureTask<>(() -> runCommand("backup", "create", storeOption, file));
        new Thread(backup).start();
        while (!backup.isDone()) run.runSteps(1);
        backup.get().assertSuccess("Wrote");
        run.runSteps(STEP_COUNT);

        cluster.killBroker();
        cluster.stopNodes(cluster.replicas);
        for (Replica replica : cluster.replicas) replica.deleteData();
        cluster.startNewStore();
        runCommand("backup", "restore", storeOption, file).assertSuccess("Restored");
        cluster.startBroker();
        runCommand("backup", "resume", "--address=" + cluster.brokerAddress, file)
                .assertSuccess("Resumed");
        return loss;
    }

    private static DataLoss beginLoss(int setIndex) {
        return new DataLoss(System.nanoTime(), shard -> shard % ReplicaSetCluster.SET_COUNT == setIndex);
    }

    private Response sendRequest(Request request) {
        return sendRequest(client, request);
    }

    static Response sendRequest(FenceqClient client, Request request) {
        try {
            return client.callAsync(request).join();
        } catch (CompletionException e) {
            var failure = (FenceqException) e.getCause();
            return Response.newBuilder()
                    .setProblem(Problem.newBuilder()
                            .setCode(failure.getCode())
                            .setRetryable(failure.isRetryable())
                            .setDetail(failure.getMessage()))
                    .build();
        }
    }
}
