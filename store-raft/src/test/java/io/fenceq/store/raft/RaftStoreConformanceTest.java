package io.fenceq.store.raft;

import io.fenceq.store.Store;
import io.fenceq.store.raft.client.RaftStoreExporter;
import io.fenceq.store.testing.BlockingStore;
import io.fenceq.store.testing.ExporterConformance;
import io.fenceq.store.testing.StoreConformanceSuite;
import io.fenceq.transport.TransportSecurity;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftStoreConformanceTest extends StoreConformanceSuite {
    private StoreCluster cluster;

    @BeforeAll
    void startCluster(@TempDir Path directory) throws Exception {
        cluster = new StoreCluster(directory, options -> options);
        cluster.startAndInitialize();
    }

    @AfterAll
    void stopCluster() {
        cluster.close();
    }

    @Test
    void exportsAllShardsAsOfOneInstant() throws Exception {
        try (var store = new BlockingStore(connect(), getStoreThread())) {
            new ExporterConformance(store)
                    .checkExportsOneInstant(
                            () -> new RaftStoreExporter(TransportSecurity.PLAINTEXT, cluster.getAddresses()));
        }
    }

    @Test
    void exportsOneStateOfShardWhileItChanges() throws Exception {
        try (var store = new BlockingStore(connect(), getStoreThread())) {
            new ExporterConformance(store)
                    .checkExportsOneState(
                            () -> new RaftStoreExporter(TransportSecurity.PLAINTEXT, cluster.getAddresses()));
        }
    }

    @Test
    void reportsItsWallClock() {
        checkReportsWallClock();
    }

    @Override
    protected Store connect() throws Exception {
        return cluster.connect();
    }

    @Override
    protected Executor getStoreThread() {
        return cluster.clientLoop;
    }
}
