package io.fenceq.store.testing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.store.Member;
import io.fenceq.store.Store;
import io.fenceq.store.memory.InMemoryCluster;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;

final class InMemoryClusterTest extends StoreConformanceSuite {
    private final InMemoryCluster cluster = new InMemoryCluster(MIN_SHARD_COUNT);
    private final ExecutorService storeThread = Executors.newSingleThreadExecutor();

    @Override
    protected Store connect() {
        return cluster.connect(storeThread);
    }

    @Override
    protected Executor getStoreThread() {
        return storeThread;
    }

    @Test
    void keepsMembersThroughPauseOfWholeProcess() throws InterruptedException {
        var pausedCluster = new InMemoryCluster(1);
        var first = new Member("first", 1, "127.0.0.1:1", "127.0.0.1:2", false);
        var second = new Member("second", 2, "127.0.0.1:3", "127.0.0.1:4", false);
        try (var firstStore = new BlockingStore(pausedCluster.connect(storeThread), storeThread);
                var secondStore = new BlockingStore(pausedCluster.connect(storeThread), storeThread)) {
            firstStore.sendHeartbeatsUntil(first, view -> true);
            Thread.sleep(2_000); // Exceeds the member timeout.
            assertEquals(
                    List.of(first, second),
                    secondStore.sendHeartbeatsUntil(second, view -> true).members());
        }
    }

    @AfterAll
    void stopStoreThread() {
        storeThread.shutdownNow();
    }
}
