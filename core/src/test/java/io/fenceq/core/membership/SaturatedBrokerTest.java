package io.fenceq.core.membership;

import static io.fenceq.core.common.Context.MILLISECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.common.Context;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.environment.ManualClock;
import io.fenceq.core.metrics.CoreMetrics;
import io.fenceq.core.proto.PlacementState;
import io.fenceq.core.proto.ShardTransfer;
import io.fenceq.store.Member;
import io.fenceq.store.Store;
import io.fenceq.store.memory.InMemoryCluster;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Real placement around brokers that serve a fixed number of requests per second, and queue the rest. */
class SaturatedBrokerTest {
    private static final int REQUESTS_PER_SECOND = 150_000;
    private static final int STEP_MILLIS = 50;
    private static final int STEPS_PER_SECOND = 1_000 / STEP_MILLIS;

    private final ArrayDeque<Runnable> storeCallbacks = new ArrayDeque<>();
    private final ManualClock clock = new ManualClock();
    private final List<Broker> brokers = new ArrayList<>();
    private int shardCount = 128;
    /** Only the first thread of a broker is ever saturated. */
    private int threadCount = 1;

    private InMemoryCluster cluster;
    private double[] demandsByShard;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void joinsOnlyAsFastAsItKeepsUp(int seed) {
        startCluster(seed, 90_000, 90_000);
        Broker joining = addBroker(seed, 90_000 / 5);
        runSeconds(20);
        assertFalse(joining.membership.isActive());
        assertTrue(joining.maxWaitSeconds < 1, "maxWaitSeconds=" + joining.maxWaitSeconds);

        joining.capacity = 90_000;
        runSeconds(6);
        assertTrue(joining.membership.isActive());
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "1, true", "2, true"})
    void returnsItsShardsAndTakesNoneWhileItsThreadLags(int seed, boolean isLoading) {
        startCluster(seed, 90_000, 90_000);
        Broker joining = addBroker(seed, 90_000);
        runSeconds(1);
        int shardCount = joining.listShards().size();
        assertTrue(shardCount > 0);

        joining.stepsPerIteration = 8;
        joining.isLoading = isLoading;
        runSeconds(1);
        if (isLoading) assertTrue(joining.listShards().size() < shardCount);
        runSeconds(14);
        assertEquals(List.of(), joining.listShards());

        joining.stepsPerIteration = 1;
        joining.isLoading = false;
        runSeconds(8);
        assertTrue(joining.membership.isActive());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void finishesItsJoinInALastingOverload(int seed) {
        startCluster(seed, 30_000, 30_000);
        Broker joining = addBroker(seed, 1_000);
        runSeconds((int) (Participation.MAX_JOIN_DELAY_NANOS / MILLISECOND / 1_000) + 7);
        assertTrue(joining.membership.isActive());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void givesShardsAwayUntilItKeepsUpAndGetsNone(int seed) {
        startCluster(seed, 90_000, 90_000, 90_000);
        Broker slow = brokers.get(0);
        slow.capacity = 0.75 * slow.getDemand();
        runSeconds(3);
        for (int second = 0; second < 55; second++) {
            List<Integer> shards = slow.listShards();
            runSeconds(1);
            assertTrue(shards.containsAll(slow.listShards()), "a shard arrived in second " + second);
        }
        for (Broker broker : brokers) assertEquals(0, broker.backlog);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void keepsItsShardsWhileAllAreSaturated(int seed) {
        startCluster(seed, 90_000, 90_000, 90_000);
        List<List<Integer>> shards = brokers.stream().map(Broker::listShards).toList();
        for (Broker broker : brokers) broker.capacity = 15_000 + 10_000 * brokers.indexOf(broker);
        runSeconds(20);
        assertEquals(shards, brokers.stream().map(Broker::listShards).toList());
    }

    /** With equally loaded shards, that takes far more transfers than balancing ever needs. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void givesHalfOfItsLoadAway(int seed) {
        shardCount = 1_024;
        startCluster(seed, 90_000, 90_000, 90_000);
        Broker slow = brokers.get(0);
        slow.capacity = 0.5 * slow.getDemand();
        runSeconds(50);
        for (Broker broker : brokers) assertEquals(0, broker.backlog);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void givesShardsAwayAlthoughSomeSamplesShowNoSaturation(int seed) {
        startCluster(seed, 90_000, 90_000, 90_000);
        Broker slow = brokers.get(0);
        slow.capacity = 0.75 * slow.getDemand();
        slow.isSaturationHiddenEveryThirdSecond = true;
        runSeconds(40);
        for (Broker broker : brokers) assertEquals(0, broker.backlog);
    }

    /** The peers have each been slow for a moment, and have then given shards away. */
    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "1, 2", "2, 2"})
    void givesShardsAwayAfterItsPeersHaveRecovered(int seed, int recoveredCount) {
        startCluster(seed, 120_000, 120_000, 120_000);
        for (Broker peer : brokers.subList(1, 1 + recoveredCount)) {
            int ownedCount = peer.listShards().size();
            peer.capacity = 0.95 * peer.getDemand();
            for (int second = 0; second < 10 && peer.listShards().size() >= ownedCount; second++) runSeconds(1);
            peer.capacity = 120_000;
            runSeconds(3);
        }
        Broker slow = brokers.get(0);
        slow.capacity = 0.75 * slow.getDemand();
        runSeconds(30);
        for (Broker broker : brokers) assertEquals(0, broker.backlog);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void finishesItsJoinWithoutTheShardsThatItCannotServe(int seed) {
        startCluster(seed, 90_000, 90_000);
        Broker joining = addBroker(seed, 90_000 / 5);
        runSeconds(70);
        assertTrue(joining.membership.isActive());
        assertTrue(joining.maxWaitSeconds < 2, "maxWaitSeconds=" + joining.maxWaitSeconds);

        joining.capacity = 90_000;
        runSeconds(90);
        assertTrue(joining.getDemand() > 0.28 * REQUESTS_PER_SECOND, "demand=" + joining.getDemand());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void givesAwayOnlyShardsOfItsSaturatedThread(int seed) {
        threadCount = 2;
        startCluster(seed, 90_000, 90_000, 90_000);
        Broker slow = brokers.get(0);
        List<Integer> shards = new ArrayList<>(slow.listShards());
        slow.capacity = 0.75 * slow.getDemand();
        runSeconds(12);

        shards.removeAll(slow.listShards());
        assertFalse(shards.isEmpty());
        for (int shard : shards) assertEquals(0, Placement.getThreadIndex(shard, slow.context.layout, threadCount));
    }

    /** The store rejects the heartbeats of a broker whose state is longer. The other fields need less than 2,048 characters. */
    @Test
    void fitsTheMostTransfersIntoAHeartbeat() {
        ShardTransfer transfer = ShardTransfer.newBuilder()
                .setShard(65_535)
                .setTargetNameHash(-1)
                .setViewVersion(Long.MAX_VALUE)
                .build();
        PlacementState state = PlacementState.newBuilder()
                .addAllTransfers(Collections.nCopies(LoadBalancer.MAX_RELIEF_TRANSFERS, transfer))
                .build();

        int charCount = Peer.encode(new Member("broker", 1, "", "", false), false, state)
                .placementState()
                .length();

        assertTrue(charCount + 2_048 <= Member.MAX_PLACEMENT_STATE_CHARS, "charCount=" + charCount);
    }

    private void startCluster(int seed, double... capacities) {
        cluster = new InMemoryCluster(shardCount);
        demandsByShard = new double[shardCount];
        var random = new SplittableRandom(seed);
        for (int shard = 1; shard < shardCount; shard++)
            demandsByShard[shard] = random.nextDouble(0.2, 1.8) * REQUESTS_PER_SECOND / shardCount;
        for (double capacity : capacities) addBroker(seed, capacity);
        runSeconds(30);
    }

    private Broker addBroker(int seed, double capacity) {
        var broker = new Broker("broker-" + seed + "-" + brokers.size(), brokers.size() + 1, capacity);
        brokers.add(broker);
        return broker;
    }

    private void runSeconds(int seconds) {
        for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
            clock.advanceNanos(STEP_MILLIS * MILLISECOND);
            for (Broker broker : brokers) {
                while (!storeCallbacks.isEmpty()) storeCallbacks.remove().run();
                if (step % broker.stepsPerIteration == 0) broker.context.timers.runDueTimers();
                broker.serveRequests();
            }
        }
    }

    private final class Broker implements Membership.LocalOwners {
        final Context context;
        final Membership membership;
        /** In requests per second. */
        double capacity;

        /** Above 1, the broker's thread lacks CPU time. */
        int stepsPerIteration = 1;

        boolean isLoading;
        boolean isSaturationHiddenEveryThirdSecond;
        double backlog;
        double maxWaitSeconds;

        Broker(String name, long incarnation, double capacity) {
            this.capacity = capacity;
            Store store = cluster.connect(storeCallbacks::add);
            context = new Context(
                    name,
                    store.getLayout(),
                    BrokerOptions.getDefaults(),
                    clock,
                    new SplittableRandom(incarnation),
                    new CoreMetrics());
            membership = new Membership(
                    context, store, new Member(name, incarnation, "", "", false), BrokerLocation.UNKNOWN, this);
        }

        List<Integer> listShards() {
            return IntStream.range(0, shardCount)
                    .filter(membership::isAssignedHere)
                    .boxed()
                    .toList();
        }

        double getDemand() {
            return listShards().stream()
                    .mapToDouble(shard -> demandsByShard[shard])
                    .sum();
        }

        /** Throttled clients send no more than is served, so the recorded load hides the demand. */
        void serveRequests() {
            double demand = getDemand();
            backlog = Math.max(0, backlog + (demand - capacity) / STEPS_PER_SECOND);
            maxWaitSeconds = Math.max(maxWaitSeconds, backlog / capacity);
            double servedShare = backlog > 0 ? capacity / demand : 1;
            for (int shard : listShards())
                membership.recordRequests(shard, (int) (servedShare * demandsByShard[shard] / STEPS_PER_SECOND));
        }

        @Override
        public boolean isSaturated(int threadIndex) {
            if (threadIndex > 0) return false;
            if (isSaturationHiddenEveryThirdSecond && clock.getNanos() / Context.SECOND % 3 == 0) return false;
            return backlog > capacity / STEPS_PER_SECOND;
        }

        @Override
        public double getUtilization() {
            return 0.5;
        }

        @Override
        public int getCount() {
            return threadCount;
        }

        @Override
        public boolean isAnyStalled() {
            return false;
        }

        @Override
        public boolean isAnyLoading() {
            return isLoading;
        }

        @Override
        public boolean hasLinkFrom(long incarnation) {
            return true;
        }
    }
}
