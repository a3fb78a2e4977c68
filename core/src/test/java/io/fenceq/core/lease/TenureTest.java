package io.fenceq.core.lease;

import static io.fenceq.core.common.Context.MILLISECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.reflect.Reflection;
import io.fenceq.core.common.Context;
import io.fenceq.core.environment.BrokerOptions;
import io.fenceq.core.environment.ManualClock;
import io.fenceq.core.metrics.CoreMetrics;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.Store;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.memory.InMemoryCluster;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TenureTest implements Tenure.Listener {
    private static final long STORE_LATENCY_NANOS = 50_000;

    private final ArrayDeque<Runnable> storeCallbacks = new ArrayDeque<>();
    private final Store store = new InMemoryCluster(1).connect(storeCallbacks::add);
    private final ManualClock clock = new ManualClock();
    private final Context context = new Context(
            "broker",
            store.getLayout(),
            BrokerOptions.getDefaults(),
            clock,
            new SplittableRandom(1),
            new CoreMetrics());
    private int writeCount;
    private int committedCount;
    private Tenure tenure;

    /** A restore's epoch counts milliseconds, and must be above every epoch that was used before it. */
    @Test
    void usesUnderOneEpochPerMillisecondIfAFastStoreLosesRequests() {
        Store lossyStore = Reflection.newProxy(
                Store.class,
                (proxy, method, arguments) -> method.getName().equals("write") && ++writeCount % 8 == 0
                        ? null
                        : method.invoke(store, arguments));
        var pipelines = new StorePipelines(context, lossyStore, 1);
        store.write(
                0,
                List.of(new WriteOperation.AcquireLease(0, 1, 0, "broker", 0)),
                results -> tenure = new Tenure(
                        context,
                        pipelines,
                        context.layout.getLocation(0),
                        ((WriteResult.Acquired) results.get(0)).lease(),
                        this));
        storeCallbacks.remove().run();

        int requestedCount = 0;
        for (; clock.getNanos() < 1_000 * MILLISECOND; requestedCount++) {
            tenure.afterCommit(() -> committedCount++);
            runIteration(pipelines);
        }
        long epoch = tenure.getEpoch();
        while (clock.getNanos() < 2_000 * MILLISECOND) runIteration(pipelines);

        assertTrue(epoch > 100 && epoch < 1_000, "epoch=" + epoch + " after 1,000 ms");
        assertEquals(requestedCount, committedCount);
    }

    /** Referrals between split groups pass each shard's limit to the other, without end. */
    @Test
    void usesNoEpochForShardsThatSkipEachOthersTaskIds() {
        var pipelines = new StorePipelines(context, store, 1);
        List<Tenure> tenures = Stream.of(5L, 900L)
                .map(epoch -> new Tenure(
                        context,
                        pipelines,
                        context.layout.getLocation(0),
                        new LeaseRecord(epoch, epoch, 1, "broker", 0, 0, 0),
                        this))
                .toList();

        for (int hop = 1; hop <= 1_000; hop++) {
            long floor = tenures.get(hop % 2).getTaskIdLimit();
            Tenure next = tenures.get((hop + 1) % 2);
            next.skipTaskIds(floor);
            assertTrue(next.allocateTaskId() > floor);
        }

        assertEquals(List.of(900L, 900L), tenures.stream().map(Tenure::getEpoch).toList());
    }

    private void runIteration(StorePipelines pipelines) {
        context.timers.runDueTimers();
        pipelines.flush();
        clock.advanceNanos(STORE_LATENCY_NANOS);
        while (!storeCallbacks.isEmpty()) storeCallbacks.remove().run();
    }

    @Override
    public void encodeChanges(Mutations.Builder mutations) {}

    @Override
    public int countAddedBytes() {
        return 0;
    }

    @Override
    public void onFenced() {
        throw new AssertionError("the only tenure was fenced");
    }
}
