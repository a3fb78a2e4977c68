package io.fenceq.store.testing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.fenceq.store.ArchivedKeys;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.StoreExporter;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** The contract of {@link StoreExporter}. It uses shards that {@link StoreConformanceSuite} leaves alone. */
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

    /** Commits to three shards in turn, so a consistent export has sequences that fall along the list, by at most 1 in all. */
    public void checkExportsOneInstant(Callable<StoreExporter> exporters) throws Exception {
        List<Integer> shards = List.of(SHARD - 3, SHARD - 2, SHARD - 1);
        for (int shard : shards) store.write(new WriteOperation.AcquireLease(shard, OWNER, 0, "owner", 1));
        var isStopped = new AtomicBoolean();
        var rounds = new Semaphore(0);
        var writer = new FutureTask<>(() -> {
            long count = 0;
            while (!isStopped.get()) {
                count++;
                for (int shard : shards) {
                    var commit =
                            new WriteOperation.Commit(shard, OWNER, 1, count, count, new Mutations.Builder().build());
                    assertEquals(new WriteResult.Committed(count), store.write(commit));
                }
                rounds.release();
            }
            return count;
        });
        new Thread(writer).start();
        try {
            for (int round = 0; round < 10; round++) {
                List<Long> sequences = new ArrayList<>();
                try (StoreExporter exporter = exporters.call()) {
                    for (int shard : shards) {
                        sequences.add(exporter.exportShard(shard, chunk -> {}).lastSequence());
                        rounds.drainPermits();
                        assertTrue(rounds.tryAcquire(2, 1, TimeUnit.MINUTES), "the commits have stopped");
                    }
                }
                assertTrue(
                        sequences.equals(sequences.stream()
                                        .sorted(Comparator.reverseOrder())
                                        .toList())
                                && sequences.get(0) - sequences.get(shards.size() - 1) <= 1,
                        "shards of different instants: " + sequences);
            }
        } finally {
            isStopped.set(true);
        }
        assertTrue(writer.get() > 0, "no commit ran beside the exports");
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
            // The contract of ArchivedKeys forbids the later delete of a row that has not expired.
            long lifetimeMillis = ArchivedKeys.isArchived(key[0]) ? 1 : 1000;
            long expiresAtMillis =
                    variant == 1 ? sequence : variant == 2 ? sequence + lifetimeMillis : Mutations.NEVER_EXPIRES;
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
