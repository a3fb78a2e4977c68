package io.fenceq.simulation;

import static io.fenceq.simulation.runtime.Scheduler.MILLI;
import static io.fenceq.simulation.runtime.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.protocol.v1.Request;
import io.fenceq.protocol.v1.Response;
import io.fenceq.simulation.cluster.SimulatedBroker;
import io.fenceq.simulation.cluster.SimulatedCluster;
import io.fenceq.simulation.runtime.Scheduler;
import io.fenceq.simulation.workload.Profile;
import io.fenceq.store.DataLossMarker;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.memory.InMemoryState;
import io.fenceq.verification.dataloss.DataLoss;
import io.fenceq.verification.dataloss.DataLossRun;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Rolls random sets of shards back, each to an instant of its own, as restores and recoveries of replica sets do. */
class DataLossSimulationTest {
    private static final long FIRST_SEED = Long.getLong("firstSeed", 1);
    private static final int SEED_COUNT = Integer.getInteger("seedCount", 20);
    private static final int LOSS_COUNT = 4;

    @Test
    void losesOnlyWhatTheLostCommitsHeld() {
        int undoneRequestCount = 0;
        int historyChangeCount = 0;
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
            try {
                var run = new SeededRun(seed);
                undoneRequestCount += run.runLosses();
                historyChangeCount += run.feeds.stream()
                        .mapToInt(FeedLossClient::getHistoryChangeCount)
                        .sum();
            } catch (RuntimeException | AssertionError failure) {
                throw new AssertionError("replay with -DfirstSeed=" + seed + " -DseedCount=1: " + failure, failure);
            }
        }
        assertTrue(undoneRequestCount >= SEED_COUNT, "the losses undid " + undoneRequestCount + " requests");
        assertTrue(historyChangeCount >= SEED_COUNT / 4, "the losses ended " + historyChangeCount + " cursors");
    }

    private static final class SeededRun {
        private final Scheduler scheduler;
        private final int shardCount;
        private final double storeFaultRate;
        private SimulatedCluster cluster;
        private final List<FeedLossClient> feeds = List.of(
                new FeedLossClient(this::sendRequest, "group-0"), new FeedLossClient(this::sendRequest, "group-1"));

        SeededRun(long seed) {
            scheduler = new Scheduler(seed, null);
            shardCount = scheduler.drawElement(List.of(2, 3, 7));
            storeFaultRate = scheduler.drawElement(List.of(0.0, 0.005, 0.05));
            SimulatedCluster.Topology drawn = Simulation.drawTopology(scheduler, Profile.ALL_FAULTS);
            cluster = new SimulatedCluster(
                    scheduler, new SimulatedCluster.Topology(drawn.brokerCount(), shardCount, 2, drawn.options()));
        }

        int runLosses() {
            var run = new DataLossRun(
                    this::sendRequest,
                    scheduler::getTimeNanos,
                    scheduler.getRandom().split());
            for (int lossIndex = 0; lossIndex < LOSS_COUNT; lossIndex++) {
                run.runSteps(scheduler.getRandom().nextInt(60));
                readFeeds();
                long safeNanos = scheduler.getTimeNanos();
                int safeWriteCount = cluster.getStore().getAppliedWrites().size();
                run.runSteps(scheduler.getRandom().nextInt(100));
                readFeeds();
                var affectedShards = new BitSet();
                // A further loss or a crash can interrupt the reconciliation.
                do {
                    affectedShards.or(rollBackShards(safeWriteCount));
                    while (scheduler.drawChance(0.5)) restartBroker();
                } while (scheduler.drawChance(0.3));
                assertTrue(scheduler.runUntil(cluster::isSettled, 120 * SECOND), "the reconciliation does not end");
                feeds.forEach(feed -> feed.recordLoss(affectedShards));
                run.continueAfterLoss(new DataLoss(safeNanos, affectedShards::get));
            }
            run.runSteps(50);
            run.finishRun();
            readFeeds();
            assertTrue(
                    cluster.getState().isDrained(),
                    () -> "tasks remain: " + cluster.getState().getLiveTasks());
            return run.countUndoneRequests();
        }

        private void readFeeds() {
            feeds.forEach(feed -> feed.readEvents(cluster.getState(), shardCount));
        }

        private BitSet rollBackShards(int safeWriteCount) {
            for (SimulatedBroker broker : cluster.getBrokers()) broker.getNode().kill();
            scheduler.runFor(SECOND);
            List<WriteOperation> writes = cluster.getStore().getAppliedWrites();
            long allShards = (1L << shardCount) - 1;
            BitSet shards = BitSet.valueOf(new long[] {
                scheduler.drawChance(0.3) ? allShards : scheduler.getRandom().nextLong(1, allShards)
            });
            int[] endIndexes = scheduler
                    .getRandom()
                    .ints(shardCount, safeWriteCount, writes.size() + 1)
                    .toArray();
            List<WriteOperation> keptWrites = new ArrayList<>();
            for (int index = 0; index < writes.size(); index++) {
                int shard = writes.get(index).shard();
                if (!shards.get(shard) || index < endIndexes[shard]) keptWrites.add(writes.get(index));
            }
            var state = new InMemoryState();
            keptWrites.forEach(state::write);
            long epoch = LeaseRecord.deriveEpochFromClock(scheduler.getWallClockMillis());
            long owner = scheduler.getRandom().nextLong(1, Long.MAX_VALUE);
            for (int shard : shards.stream().toArray())
                keptWrites.addAll(DataLossMarker.createOperations(shard, state.getLease(shard), owner, epoch));
            cluster = new SimulatedCluster(cluster, keptWrites);
            cluster.getStore().setFaultRate(storeFaultRate);
            return shards;
        }

        private void restartBroker() {
            scheduler.runFor(scheduler.drawNanos(MILLI, SECOND));
            SimulatedBroker broker = scheduler.drawElement(cluster.getBrokers());
            if (scheduler.drawChance(0.5)) broker.stopGracefully();
            else broker.getNode().kill();
            assertTrue(scheduler.runUntil(() -> !broker.getNode().isAlive(), 120 * SECOND), "a broker does not stop");
            cluster.startBroker(broker.getNode().getName());
        }

        private Response sendRequest(Request request) {
            scheduler.runFor(MILLI);
            CompletableFuture<Response> response =
                    scheduler.drawElement(cluster.getBrokers()).submit("client", request);
            assertTrue(scheduler.runUntil(response::isDone, 120 * SECOND), () -> "no response to " + request);
            return response.join();
        }
    }
}
