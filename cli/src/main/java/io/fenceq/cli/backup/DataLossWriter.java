package io.fenceq.cli.backup;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fenceq.core.common.Context;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.shard.takeover.RestoredRows;
import io.fenceq.store.DataLossMarker;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Store;
import io.fenceq.store.StoreExporter;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Starts a new history in a store that may have lost writes. It gives each affected shard a {@link DataLossMarker} with one new
 * history ID, and an epoch above those of the lost writes. The store must refuse brokers until a method has returned. After an
 * interruption, each can run again.
 */
public final class DataLossWriter {
    private static final int MAX_PAGE_ROWS = 1024;

    private DataLossWriter() {}

    public static void markShards(Function<EventLoop, CompletableFuture<Store>> connector, IntPredicate isShardAffected)
            throws IOException, InterruptedException {
        try (var writer = new BlockingWriter(connector)) {
            markShards(writer, listShards(writer, isShardAffected));
        }
    }

    /** Gives a store the state of a restore from its own rows: it also pauses every queue, and starts a replay. */
    public static void restoreInPlace(Function<EventLoop, CompletableFuture<Store>> connector)
            throws IOException, InterruptedException {
        try (var writer = new BlockingWriter(connector)) {
            int[] shards = listShards(writer, shard -> true);
            // A wrong clock must fail before the first change.
            for (int shard : shards) deriveEpochAbove(writer.readLease(shard).epoch() + 2);
            for (int shard : shards) pauseQueues(writer, shard);
            markShards(writer, shards);
        }
    }

    /** Returns whether the last write of each affected shard is a marker. */
    public static boolean isMarkedAndUnused(
            Function<EventLoop, CompletableFuture<Store>> connector, IntPredicate isShardAffected)
            throws IOException, InterruptedException {
        try (var writer = new BlockingWriter(connector)) {
            for (int shard : listShards(writer, isShardAffected)) {
                if (!DataLossMarker.isLastWrite(writer.readLease(shard))) return false;
            }
            return true;
        }
    }

    /** Returns the epoch of the current time. Throws unless that is above {@code storedEpoch}. */
    public static long deriveEpochAbove(long storedEpoch) throws IOException {
        long epoch = LeaseRecord.deriveEpochFromClock(System.currentTimeMillis());
        if (epoch <= storedEpoch) {
            throw new IOException("the clock gives epoch=" + epoch + ", which is not above the stored " + storedEpoch
                    + "; correct this machine's clock");
        }
        return epoch;
    }

    /** Returns an ID for a history or an owner. */
    public static long createRandomId() {
        return new SecureRandom().nextLong(1, Long.MAX_VALUE);
    }

    private static int[] listShards(BlockingWriter writer, IntPredicate isShardAffected) {
        return IntStream.range(0, writer.getLayout().getShardCount())
                .filter(isShardAffected)
                .toArray();
    }

    private static void markShards(BlockingWriter writer, int[] shards) throws IOException, InterruptedException {
        long historyId = createRandomId();
        for (int shard : shards) {
            LeaseRecord lease = writer.readLease(shard);
            long epoch = deriveEpochAbove(lease.epoch() + 1);
            for (WriteResult result :
                    writer.writeOperations(DataLossMarker.createOperations(shard, lease, historyId, epoch))) {
                if (result instanceof WriteResult.Fenced)
                    throw new IOException("another process has written to shard " + shard + ": " + result);
            }
        }
    }

    private static void pauseQueues(BlockingWriter writer, int shard) throws IOException, InterruptedException {
        var acquisition = new WriteOperation.AcquireLease(
                shard, createRandomId(), writer.readLease(shard).epoch(), DataLossMarker.OWNER_NAME, 0);
        LeaseRecord lease =
                writer.writeOperation(acquisition, WriteResult.Acquired.class).lease();
        pauseQueues(writer, shard, lease, lease.lastSequence());
    }

    /** The caller holds {@code lease}, and has committed {@code lastSequence}. Returns the sequence of the last commit. */
    @CanIgnoreReturnValue
    static long pauseQueues(BlockingWriter writer, int shard, LeaseRecord lease, long lastSequence)
            throws IOException, InterruptedException {
        long sequence = lastSequence;
        var rows = new Mutations.Builder();
        for (int table : RestoredRows.PAUSED_TABLES) {
            for (byte[] fromKey = RowKeys.forTable(table); fromKey != null; ) {
                var scan = new ReadOperation.Scan(
                        shard,
                        lease.tenureEpoch(),
                        sequence,
                        fromKey,
                        RowKeys.forTable(table + 1),
                        MAX_PAGE_ROWS,
                        StoreExporter.CHUNK_BYTES);
                if (!(writer.readOperations(List.of(scan)).get(0) instanceof ReadResult.Rows page))
                    throw new IOException("another process has acquired shard " + shard);
                // A cluster that never had a queue lacks the row that starts the replay.
                if (shard == Context.CATALOG_SHARD
                        && table == RowKeys.CATALOG
                        && page.rows().isEmpty()) putPausedRow(rows, fromKey, new byte[0]);
                for (ReadResult.Row row : page.rows()) putPausedRow(rows, row.key(), row.value());
                if (rows.getByteCount() > 0) {
                    writer.writeOperation(
                            new WriteOperation.Commit(shard, lease.owner(), lease.epoch(), ++sequence, 0, rows.build()),
                            WriteResult.Committed.class);
                }
                fromKey = RowKeys.getNextPageKey(page);
            }
        }
        return sequence;
    }

    private static void putPausedRow(Mutations.Builder rows, byte[] key, byte[] value) {
        rows.put(key, RestoredRows.convertValueInPlace(key, value), Mutations.NEVER_EXPIRES);
    }
}
