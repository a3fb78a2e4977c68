package io.fenceq.store.testing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.StoreExporter;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;

/** The contract of {@link StoreExporter}. It uses a shard that {@link StoreConformanceSuite} leaves alone. */
public final class ExporterConformance {
    private static final int SHARD = StoreConformanceSuite.MIN_SHARD_COUNT - 1;
    private static final long OWNER = 5;
    private static final int ROW_COUNT = 30;
    private static final int VALUE_BYTES = StoreExporter.CHUNK_BYTES / 10;

    private final BlockingStore store;
    private final Map<String, String> expectedRows = new TreeMap<>();
    private long sequence;

    public ExporterConformance(BlockingStore store) {
        this.store = store;
    }

    /** Commits between the chunks of each export, which must not show it. */
    public void checkExportsOneState(Callable<StoreExporter> exporters) throws Exception {
        store.write(new WriteOperation.AcquireLease(SHARD, OWNER, 0, "owner", 1));
        commitRows(0);
        for (int round = 0; round < 3; round++) {
            commitRows(round + 1);
            Map<String, String> expected = Map.copyOf(expectedRows);
            long expectedSequence = sequence;
            Map<String, String> actual = new TreeMap<>();
            try (StoreExporter exporter = exporters.call()) {
                LeaseRecord lease = exporter.exportShard(SHARD, chunk -> {
                    chunk.forEach(new Mutations.Visitor() {
                        @Override
                        public void put(byte[] key, byte[] value, long expiresAtMillis) {
                            assertNull(actual.put(HexFormat.of().formatHex(key), formatRow(value, expiresAtMillis)));
                        }

                        @Override
                        public void delete(byte[] key) {
                            throw new AssertionError("an export has only puts");
                        }
                    });
                    commitRows(0);
                });
                assertEquals(new LeaseRecord(1, 1, OWNER, "owner", 1, expectedSequence, expectedSequence), lease);
            }
            assertEquals(expected, actual);
            assertTrue(sequence > expectedSequence + 1, "expected several chunks");
        }
    }

    /** Rewrites the rows from {@code firstIndex}, in all three key ranges. Some are deleted, and some have expired. */
    private void commitRows(int firstIndex) {
        sequence++;
        Mutations.Builder mutations = new Mutations.Builder();
        for (int i = firstIndex; i < ROW_COUNT; i++) {
            byte[] key = {(byte) (i * 0xff / (ROW_COUNT - 1)), (byte) i};
            byte[] value = new byte[VALUE_BYTES];
            Arrays.fill(value, (byte) sequence);
            long variant = (i + sequence) % 7;
            long expiresAtMillis = variant == 1 ? sequence : variant == 2 ? sequence + 1000 : Mutations.NEVER_EXPIRES;
            if (variant == 0) mutations.delete(key);
            else mutations.put(key, value, expiresAtMillis);
            if (variant <= 1) expectedRows.remove(HexFormat.of().formatHex(key));
            else expectedRows.put(HexFormat.of().formatHex(key), formatRow(value, expiresAtMillis));
        }
        assertEquals(
                new WriteResult.Committed(sequence),
                store.write(new WriteOperation.Commit(SHARD, OWNER, 1, sequence, sequence, mutations.build())));
    }

    private static String formatRow(byte[] value, long expiresAtMillis) {
        return Arrays.hashCode(value) + " until " + expiresAtMillis;
    }
}
