package io.fenceq.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.reflect.Reflection;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.environment.ManualClock;
import io.fenceq.core.membership.BrokerLocation;
import io.fenceq.store.Member;
import io.fenceq.store.Store;
import io.fenceq.store.memory.InMemoryCluster;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StalledOwnerTest {
    private static final long STEP_MILLIS = 100;

    private final InMemoryCluster cluster = new InMemoryCluster(8);
    private final ArrayDeque<Runnable> coreActions = new ArrayDeque<>();
    private final ManualClock clock = new ManualClock();
    private long nowMillis;
    private long lastHeartbeatMillis;

    /** The second owner never reaches the core's hand-offs, as if they waited behind requests. */
    @ParameterizedTest
    @CsvSource({"false, 0", "true, 10"})
    void withholdsHeartbeatsMuchLaterIfALateOwnerStillFlushes(boolean isFlushing, long expectedSeconds) {
        Store store = cluster.connect(coreActions::add);
        Store observedStore = Reflection.newProxy(Store.class, (proxy, method, arguments) -> {
            if (method.getName().equals("sendHeartbeat")) lastHeartbeatMillis = nowMillis;
            return method.invoke(store, arguments);
        });
        var core = new BrokerCore(
                new Member("self", 1, "", "", false),
                BrokerLocation.UNKNOWN,
                BrokerOptions.getDefaults(),
                List.of(
                        new OwnerEnvironment(coreActions::add, clock, new SplittableRandom(1), observedStore),
                        new OwnerEnvironment(
                                action -> {}, clock, new SplittableRandom(2), cluster.connect(action -> {}))));

        for (; nowMillis < 20_000; nowMillis += STEP_MILLIS) {
            while (!coreActions.isEmpty()) coreActions.remove().run();
            core.flush();
            if (isFlushing) core.getOwners().get(1).flush();
            clock.advanceNanos(STEP_MILLIS * 1_000_000);
        }

        assertEquals(expectedSeconds, lastHeartbeatMillis / 1_000, "lastHeartbeatMillis=" + lastHeartbeatMillis);
    }
}
