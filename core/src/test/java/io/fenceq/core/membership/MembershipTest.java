package io.fenceq.core.membership;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.core.common.Context;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.environment.ManualClock;
import io.fenceq.core.metrics.CoreMetrics;
import io.fenceq.core.proto.PlacementState;
import io.fenceq.store.Member;
import io.fenceq.store.Store;
import io.fenceq.store.memory.InMemoryCluster;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MembershipTest {
    private final InMemoryCluster cluster = new InMemoryCluster(8);
    private final ArrayDeque<Runnable> storeCallbacks = new ArrayDeque<>();
    private final ManualClock clock = new ManualClock();
    private final Store store = cluster.connect(storeCallbacks::add);
    private final Context context = new Context(
            "self", store.getLayout(), BrokerOptions.getDefaults(), clock, new SplittableRandom(1), new CoreMetrics());
    private boolean isLoading;

    @Test
    void adoptsOnlyTheLastOfTheViewsThatArriveBeforeAFlush() {
        Membership membership = createMembership();
        // The broker registers, and then ends its standby.
        for (int count = 0; count < 5; count++) runIteration();
        List<Integer> adoptedMemberCounts = new ArrayList<>();
        membership.addListener(previousView ->
                adoptedMemberCounts.add(membership.getView().members().size()));

        for (int index = 0; index < 5; index++) {
            cluster.connect(storeCallbacks::add)
                    .sendHeartbeat(new Member("broker-" + index, index, "", "", false), view -> {});
        }
        runIteration();

        assertEquals(List.of(6), adoptedMemberCounts);
    }

    @Test
    void takesItsNextShardsOnceThePreviousOnesAreOpenOrAfterATimeout() {
        PlacementState busyState = PlacementState.newBuilder()
                .setOwnerThreadCount(1)
                .addThreadLoads(10_000)
                .build();
        cluster.connect(storeCallbacks::add)
                .sendHeartbeat(Peer.encode(new Member("busy", 1, "", "", false), false, busyState), view -> {});
        Membership membership = createMembership();
        isLoading = true;

        runMillis(2_000);
        assertEquals(Placement.STEP_COUNT - 1, membership.getState().getWithheldStepCount());
        runMillis(500);
        assertEquals(Placement.STEP_COUNT - 2, membership.getState().getWithheldStepCount());
        isLoading = false;
        runMillis(14 * 300);
        assertTrue(membership.isActive());
    }

    private Membership createMembership() {
        return new Membership(
                context,
                store,
                new Member("self", 100, "", "", false),
                BrokerLocation.UNKNOWN,
                new Membership.LocalOwners() {
                    @Override
                    public boolean hasLinkFrom(long incarnation) {
                        return true;
                    }

                    @Override
                    public double getUtilization() {
                        return 0;
                    }

                    @Override
                    public int getCount() {
                        return 1;
                    }

                    @Override
                    public boolean isAnyLoading() {
                        return isLoading;
                    }

                    @Override
                    public boolean isSaturated(int threadIndex) {
                        return false;
                    }

                    @Override
                    public boolean isAnyStalled() {
                        return false;
                    }
                });
    }

    private void runMillis(int durationMillis) {
        for (int count = 0; count < durationMillis; count++) {
            clock.advanceNanos(1_000_000);
            runIteration();
        }
    }

    private void runIteration() {
        while (!storeCallbacks.isEmpty()) storeCallbacks.remove().run();
        clock.advanceNanos(1);
        context.timers.runDueTimers();
    }
}
