package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.protocol.v1.BacklogOrder;
import io.fenceq.protocol.v1.Cluster;
import io.fenceq.protocol.v1.Cluster.Health;
import io.fenceq.protocol.v1.LostBroker;
import io.fenceq.protocol.v1.QueueBacklog;
import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.simulation.runtime.Node;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.WriteOperation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What the dashboard and "cluster status" are told. */
class ClusterStatusScenarioTest {
    private static final int SHARD_COUNT = 12;

    private Scenario scenario = new Scenario(4, SHARD_COUNT);

    @Test
    void namesKilledAndFrozenBrokersUntilTheyReturn() {
        assertEquals(Health.HEALTHY, getSettledCluster().getHealth());
        getNode("broker-2").kill();
        getNode("broker-3").pause();
        assertEquals(Health.DEGRADED, getSettledCluster().getHealth());
        assertEquals(
                List.of("broker broker-2 is lost", "broker broker-3 is lost"),
                getSettledCluster().getFaultsList());
        getNode("broker-0").kill();
        scenario.cluster.startBroker("broker-0");
        assertEquals(
                List.of("broker-2", "broker-3"),
                getSettledCluster().getLostBrokersList().stream()
                        .map(LostBroker::getName)
                        .toList());

        scenario.cluster.startBroker("broker-2");
        getNode("broker-3").resume();
        assertEquals(List.of(), getSettledCluster().getFaultsList());
    }

    @Test
    void eachBrokerWithANewNameReplacesOneLostBroker() {
        assertEquals(Health.HEALTHY, getSettledCluster().getHealth());
        getNode("broker-2").kill();
        assertEquals(1, getSettledCluster().getLostBrokersCount());
        getNode("broker-3").kill();
        scenario.cluster.startBroker("replacement-0");
        assertEquals(1, getSettledCluster().getLostBrokersCount());

        scenario.cluster.getBroker("broker-1").stopGracefully();
        assertEquals(1, getSettledCluster().getLostBrokersCount());
        scenario.cluster.startBroker("broker-1");
        assertEquals(1, getSettledCluster().getLostBrokersCount());

        scenario.cluster.startBroker("replacement-1");
        assertEquals(List.of(), getSettledCluster().getFaultsList());
        getNode("replacement-0").kill();
        assertEquals(
                List.of("broker replacement-0 is lost"), getSettledCluster().getFaultsList());
    }

    @Test
    void gracefulStopIsNoFault() {
        scenario.cluster.getBroker("broker-3").stopGracefully();
        Cluster cluster = getSettledCluster();
        assertEquals(3, cluster.getBrokersCount());
        assertEquals(List.of(), cluster.getFaultsList());
    }

    @Test
    void reportsNoAgeOfAQueueWhileAnOwnerDoesNotAnswer() {
        assertTrue(readQueueWithAge().getGetQueue().hasOldestReadyMillis());

        // No broker acquires the paused one's shards.
        scenario.store.setWriteInterceptor((nodeName, operations, delivery) ->
                operations.stream().anyMatch(WriteOperation.AcquireLease.class::isInstance));
        scenario.getOtherBroker().getNode().pause();

        var problem = readQueueWithAge().getProblem();
        assertTrue(problem.getRetryable() && problem.getDetail().contains("the age of queue="), problem.toString());
    }

    @Test
    void reportsNoAgeOfAQueueUntilItsNewOwnerHasReadTheIndex() {
        createBacklogAtNewOwner();
        List<Runnable> scanResults = scenario.holdReadResults(ReadOperation.Scan.class, Integer.MAX_VALUE);
        Response response = readQueueWithAge();
        assertTrue(response.getProblem().getDetail().contains("the age of queue="), response::toString);

        var unused = scenario.holdReadResults(ReadOperation.Scan.class, 0);
        scanResults.forEach(Runnable::run);
        scenario.scheduler.runFor(2 * SECOND);
        assertTrue(readQueueWithAge().getGetQueue().getOldestReadyMillis() >= 60_000);
    }

    @Test
    void reportsTheAgeOfAQueueWhoseWorkersWaitForAnIndexPage() {
        createBacklogAtNewOwner();
        var unusedAge = readQueueWithAge();
        scenario.scheduler.runFor(2 * SECOND);
        List<Runnable> scanResults = scenario.holdReadResults(ReadOperation.Scan.class, Integer.MAX_VALUE);
        Request.Builder poll = Request.newBuilder();
        poll.getLeaseTasksBuilder().addQueues(Scenario.QUEUE).setMaxTasks(10);
        var unusedLeases = scenario.submit(scenario.getOwner(), poll);
        scenario.scheduler.runFor(SECOND / 10);
        assertFalse(scanResults.isEmpty());

        Response response = readQueueWithAge();
        assertTrue(response.getGetQueue().getOldestReadyMillis() >= 60_000, response::toString);
    }

    private void createBacklogAtNewOwner() {
        scenario = new Scenario(/* shardCount= */ 1);
        scenario.enqueueToQueue(Scenario.QUEUE, 10);
        // A takeover can lose 10 s of shard time.
        scenario.scheduler.runFor(80 * SECOND);
        scenario.crashOwner();
        scenario.scheduler.runFor(20 * SECOND);
    }

    private Response readQueueWithAge() {
        Request.Builder lookup = Request.newBuilder();
        lookup.getGetQueueBuilder()
                .setQueue(Scenario.QUEUE)
                .setOmitPartitions(true)
                .setIncludeAge(true);
        return scenario.call(scenario.getOwner(), lookup);
    }

    @Test
    void isUnavailableWhileTheStoreDoesNotCommit() {
        scenario.store.setGroupAvailable(0, false);
        Cluster cluster = getSettledCluster();
        assertEquals(Health.UNAVAILABLE, cluster.getHealth());
        assertEquals(0, cluster.getServingShardCount());
        assertFalse(cluster.getBacklog().getPartial());

        getNode("broker-3").pause();
        assertTrue(getSettledCluster().getBacklog().getPartial());
        getNode("broker-3").resume();
        scenario.store.setGroupAvailable(0, true);
        assertEquals(Health.HEALTHY, getSettledCluster().getHealth());
    }

    @Test
    void countsEveryPartitionOfRankedQueues() {
        for (int taskCount = 1; taskCount <= 40; taskCount++) createBacklog(taskCount);
        List<QueueBacklog> topQueues = getSettledCluster().getBacklog().getTopQueuesList();
        assertTrue(topQueues.size() >= 20);
        for (QueueBacklog queue : topQueues)
            assertEquals(queue.getQueue(), "queue-" + queue.getCounts().getReady());

        Request.Builder request = Request.newBuilder();
        var listing = request.getListBacklogsBuilder()
                .setSortBy(BacklogOrder.UNFINISHED_TASKS)
                .setPageSize(25);
        List<Long> readyCounts = new ArrayList<>();
        do {
            var page = call(request).getListBacklogs();
            page.getQueuesList()
                    .forEach(queue -> readyCounts.add(queue.getCounts().getReady()));
            listing.setPageToken(page.getNextPageToken());
        } while (!listing.getPageToken().isEmpty());
        assertEquals(
                LongStream.iterate(40, count -> count - 1).limit(40).boxed().toList(), readyCounts);
    }

    private void createBacklog(int taskCount) {
        String queue = "queue-" + taskCount;
        Request.Builder request = Request.newBuilder();
        request.getCreateQueueBuilder().setQueue(queue).setOrderingGroup(queue).setPartitionCount(SHARD_COUNT);
        assertTrue(call(request).hasCreateQueue());
        for (int index = 0; index < taskCount; index++) {
            String key = queue + "-" + index;
            request.getEnqueueTasksBuilder()
                    .addTasks(Scenario.createEnqueue(key, key)
                            .getEnqueueTaskBuilder()
                            .setQueue(queue));
        }
        assertTrue(call(request).hasEnqueueTasks());
    }

    private Node getNode(String name) {
        return scenario.cluster.getBroker(name).getNode();
    }

    private Cluster getSettledCluster() {
        scenario.scheduler.runFor(20 * SECOND);
        Request.Builder request = Request.newBuilder();
        request.getGetClusterBuilder().setHistorySeconds(0);
        return call(request).getGetCluster();
    }

    private Response call(Request.Builder request) {
        return scenario.call(scenario.cluster.getBroker("broker-0"), request);
    }
}
