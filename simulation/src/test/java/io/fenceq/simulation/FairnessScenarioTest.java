package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.fenceq.protocol.v1.EnqueueTaskRequest;
import io.fenceq.protocol.v1.EnqueueTasksRequest;
import io.fenceq.protocol.v1.LeasedTask;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.store.testing.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each letter is a task and its fairness key, and "-" is a task without one. Index pages have 2 rows. */
class FairnessScenarioTest {
    enum Event {
        NONE,
        TAKEOVER,
        EVICTION
    }

    private Scenario scenario = new Scenario(1);
    private int taskCount;

    @ParameterizedTest
    @EnumSource(Event.class)
    void servesFairnessKeysInTurn(Event event) {
        if (event == Event.EVICTION) scenario = Scenario.createBeyondPartitionLimit(1);
        scenario.cluster.getCheckers().startStarvationCheck();
        enqueueTasks("a".repeat(30));
        assertEquals("aaaaa", completeTasks(5));
        if (event == Event.TAKEOVER) scenario.crashOwner();
        if (event == Event.EVICTION) {
            // The next partition of a pool stays in memory until the pool has closed.
            scenario.scheduler.runFor(310 * SECOND);
            for (int index = 0; index < 10; index++) scenario.createQueueWithTasks("other" + index, 1);
            scenario.scheduler.runFor(SECOND);
        }
        enqueueTasks("aabbb--c");
        // A partition that is read again continues before its first round.
        assertEquals(event == Event.NONE ? "" : "a", completeTasks(event == Event.NONE ? 0 : 1));
        assertEquals("ab-cab-abaaa", completeTasks(12));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesFairnessKeysBesideEarlierBacklogWithoutKeys(boolean hasTakeover) {
        enqueueTasks("-".repeat(20) + "aaabb");
        if (hasTakeover) scenario.crashOwner();
        assertEquals(hasTakeover ? "-aba-ba---" : "a-ba-ba---", completeTasks(10));
        assertEquals("-".repeat(15), completeTasks(15));
    }

    @Test
    void keepsLaterTasksWithoutKeysBehindTheirBacklog() {
        enqueueTasks("-".repeat(10) + "aa--");
        assertEquals(
                List.of("-7", "-8", "-9", "-12", "-13"),
                scenario.drainTaskKeys().subList(9, 14));
    }

    @Test
    void servesTaskWithoutKeyBesideEarlierTasksThatBecomeReadyLater() {
        enqueueTaskWithoutKeyBehindDelayedBatch();
        assertEquals("aaa", completeTasks(3));
        scenario.scheduler.runFor(SECOND);
        assertTrue(completeTasks(2).contains("-"));
    }

    @Test
    void keepsTasksWithoutKeysInOrderWhileAScanLooksForTheFirst() {
        enqueueTaskWithoutKeyBehindDelayedBatch();
        enqueueTasks("-");

        List<String> taskKeys = scenario.drainTaskKeys();

        KnownIssue.expectFailure(
                "is overtaken",
                () -> assertTrue(
                        taskKeys.indexOf("-30") < taskKeys.indexOf("-31"), "the first is overtaken: " + taskKeys));
    }

    /** The enqueues of "a" wait apart from the others, and some atomic batches follow both kinds. */
    @Test
    void keepsEachOrderingKeyInOrderWhileEnqueuesBehindABacklogYield() {
        scenario = new Scenario(1, 1, 1, /* limitFactor= */ 0.1);
        enqueueTasks("aaaa");
        var random = new Random(1);
        ListMultimap<String, String> taskKeysByOrderingKey = ArrayListMultimap.create();
        for (int burstIndex = 0; burstIndex < 4; burstIndex++) {
            List<CompletableFuture<Response>> responses = new ArrayList<>();
            for (int index = 0; index < 150; index++) {
                Request.Builder batch = Request.newBuilder();
                for (int count = 1 + random.nextInt(2); count > 0; count--) {
                    String orderingKey = "payee" + random.nextInt(150);
                    String taskKey = "payout" + taskKeysByOrderingKey.size();
                    taskKeysByOrderingKey.put(orderingKey, taskKey);
                    batch.getEnqueueTasksBuilder()
                            .addTasks(Scenario.createEnqueue(orderingKey, taskKey)
                                    .getEnqueueTaskBuilder()
                                    .setFairnessKey(random.nextBoolean() ? "a" : taskKey));
                }
                linkOrderingKeys(batch.getEnqueueTasksBuilder());
                responses.add(scenario.getOwner().submitInOrder("client", batch.build()));
            }
            for (var response : responses)
                assertTrue(scenario.await(response).hasEnqueueTasks(), response.join()::toString);
        }

        taskKeysByOrderingKey.asMap().forEach((orderingKey, taskKeys) -> {
            List<Long> taskIds = taskKeys.stream()
                    .map(key -> scenario.getRecord(key).getTaskId())
                    .toList();
            assertEquals(taskIds.stream().sorted().toList(), taskIds, orderingKey);
        });
    }

    @Test
    void servesBatchWhileNewKeysArrive() {
        enqueueTasks("a".repeat(10) + "b");
        var keys = new StringBuilder();
        for (char key = 'c'; key <= 'l'; key++) {
            enqueueTasks(String.valueOf(key));
            keys.append(completeTasks(1));
        }
        assertEquals("abcadefagh", keys.toString());
    }

    @Test
    void ranksDelayedTasksWhenTheyBecomeReady() {
        for (int index = 0; index < 20; index++) {
            Request.Builder enqueue = createEnqueue("a");
            enqueue.getEnqueueTaskBuilder().setDelayMillis(10_000);
            assertTrue(scenario.call(scenario.getOwner(), enqueue).hasEnqueueTask());
        }
        enqueueTasks("b".repeat(30));
        assertEquals("b".repeat(25), completeTasks(25));
        scenario.scheduler.runFor(11 * SECOND);
        assertEquals("ababab", completeTasks(6));
    }

    @Test
    void keepsOrderOfOrderingKeyAcrossFairnessKeys() {
        enqueueTasks("aaaa");
        Request.Builder successor = createEnqueue("b");
        successor.getEnqueueTaskBuilder().setOrderingKey("a3");
        assertTrue(scenario.call(scenario.getOwner(), successor).hasEnqueueTask());
        assertEquals("aaaab", completeTasks(5));
    }

    private void enqueueTaskWithoutKeyBehindDelayedBatch() {
        for (int index = 0; index < 30; index++) {
            Request.Builder enqueue = createEnqueue("a");
            enqueue.getEnqueueTaskBuilder().setDelayMillis(10_000);
            scenario.callSuccessfully(enqueue);
        }
        enqueueTasks("-");
        scenario.scheduler.runFor(11 * SECOND);
    }

    private Request.Builder createEnqueue(String fairnessKey) {
        String taskKey = fairnessKey + taskCount++;
        Request.Builder enqueue = Scenario.createEnqueue(taskKey, taskKey);
        if (!fairnessKey.equals("-")) enqueue.getEnqueueTaskBuilder().setFairnessKey(fairnessKey);
        return enqueue;
    }

    /** Adds a duplicate of the first task under the last one's ordering key, so that both keys share a request to the owner. */
    private static void linkOrderingKeys(EnqueueTasksRequest.Builder batch) {
        if (batch.getTasksCount() == 1) return;
        EnqueueTaskRequest.Builder first = batch.getTasksBuilder(0);
        first.getDeduplicationBuilder().setId(first.getTaskKey()).setWindowMillis(60_000);
        batch.addTasks(first.clone()
                .setTaskKey(first.getTaskKey() + "-duplicate")
                .setOrderingKey(batch.getTasks(1).getOrderingKey()));
    }

    private void enqueueTasks(String fairnessKeys) {
        for (int index = 0; index < fairnessKeys.length(); index++) {
            Request.Builder enqueue = createEnqueue(fairnessKeys.substring(index, index + 1));
            assertTrue(scenario.call(scenario.getOwner(), enqueue).hasEnqueueTask());
        }
    }

    private String completeTasks(int count) {
        var keys = new StringBuilder();
        for (int index = 0; index < count; index++) {
            LeasedTask task = scenario.leaseTask();
            keys.append(task.getTaskKey().charAt(0));
            assertTrue(scenario.call(scenario.getOwner(), Scenario.createCompletion(task))
                    .hasCompleteTask());
        }
        return keys.toString();
    }
}
