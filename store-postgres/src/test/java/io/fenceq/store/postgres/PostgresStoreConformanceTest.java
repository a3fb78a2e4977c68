package io.fenceq.store.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.fenceq.store.Store;
import io.fenceq.store.WriteTimeouts;
import io.fenceq.store.testing.BlockingStore;
import io.fenceq.store.testing.ExporterConformance;
import io.fenceq.store.testing.RequiresPostgres;
import io.fenceq.store.testing.StoreConformanceSuite;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

@RequiresPostgres
class PostgresStoreConformanceTest extends StoreConformanceSuite {
    private final ScheduledExecutorService storeThread = Executors.newSingleThreadScheduledExecutor();
    private LocalPostgres server;

    @BeforeAll
    void startServer() throws Exception {
        server = new LocalPostgres();
        server.startAsPrimary();
    }

    @AfterAll
    void stopServer() {
        storeThread.shutdownNow();
        server.close();
    }

    @Test
    void exportsAllShardsAsOfOneInstant() throws Exception {
        try (var store = new BlockingStore(connect(), getStoreThread())) {
            new ExporterConformance(store)
                    .checkExportsOneInstant(() -> new PostgresExporter(DatabaseUrl.parse(server.getUrl("postgres"))));
        }
    }

    @Test
    void exportsOneStateOfShardWhileItChanges() throws Exception {
        try (var store = new BlockingStore(connect(), getStoreThread())) {
            new ExporterConformance(store)
                    .checkExportsOneState(() -> new PostgresExporter(DatabaseUrl.parse(server.getUrl("postgres"))));
        }
    }

    @Test
    void limitsTheExportsFetchSizeByTheShardsLargestValue() throws Exception {
        new BlockingStore(connect(), getStoreThread()).close();
        DatabaseUrl url = DatabaseUrl.parse(server.getUrl("postgres"));
        try (var connection = Session.openConfiguredConnection(url);
                var statement = connection.createStatement()) {
            statement.execute("""
                    CREATE TABLE public.samples AS SELECT shard, repeat('x', byte_count)::bytea AS value
                    FROM (VALUES (1, 10), (2, 10), (2, 1 << 20), (3, 9 << 20)) AS sizes (shard, byte_count)""");
        }
        try (var exporter = new PostgresExporter(url)) {
            int[] expectedRowCounts = {128, 128, 8, 1};
            for (int shard = 0; shard < expectedRowCounts.length; shard++)
                assertEquals(expectedRowCounts[shard], exporter.computeFetchRowCount("public.samples", "value", shard));
        }
    }

    @Test
    void reportsItsWallClock() {
        checkReportsWallClock();
    }

    @Override
    protected Store connect() throws Exception {
        DatabaseUrl url = DatabaseUrl.parse(server.getUrl("postgres"));
        return PostgresStore.connect(storeThread, url, MIN_SHARD_COUNT, WriteTimeouts.NONE)
                .get();
    }

    @Override
    protected Executor getStoreThread() {
        return storeThread;
    }
}
