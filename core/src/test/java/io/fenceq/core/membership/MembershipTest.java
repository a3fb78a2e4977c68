package io.fenceq.core.membership;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.core.common.Context;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.environment.ManualClock;
import io.fenceq.core.metrics.CoreMetrics;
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

    @Test
    void adoptsOnlyTheLastOfTheViewsThatArriveBeforeAFlush() {
        Store store = cluster.connect(storeCallbacks::add);
        var context = new Context(
                "self",
                store.getLayout(),
                BrokerOptions.getDefaults(),
                clock,
                new SplittableRandom(1),
                new CoreMetrics());
        var membership = new Membership(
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
                    public boolean isAnyStalled() {
                        return false;
                    }
                });
        // The broker registers, and then ends its standby.
        for (int count = 0; count < 5; count++) runIteration(context);
        List<Integer> adoptedMemberCounts = new ArrayList<>();
        membership.addListener(previousView ->
                adoptedMemberCounts.add(membership.getView().members().size()));

        for (int index = 0; index < 5; index++) {
            cluster.connect(storeCallbacks::add)
                    .sendHeartbeat(new Member("broker-" + index, index, "", "", false), view -> {});
        }
        runIteration(context);

        assertEquals(List.of(6), adoptedMemberCounts);
    }

    private void runIteration(Context context) {
        while (!storeCallbacks.isEmpty()) storeCallbacks.remove().run();
        clock.advanceNanos(1);
        context.timers.runDueTimers();
    }
}
