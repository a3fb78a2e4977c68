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
import io.fenceq.store.Seals;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.Store;
import io.fenceq.store.StoreExporter;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.move.ShardHistory;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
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

    /** Gives a store the state of a restore from its own rows. */
    public static void restoreInPlace(Function<EventLoop, CompletableFuture<Store>> connector)
            throws IOException, InterruptedException {
        try (var writer = new BlockingWriter(connector)) {
            restoreInPlace(writer, shard -> true, shard -> true, createRandomId());
        }
    }

    /**
     * Marks the affected shards, and pauses the queues in all reachable ones, which starts a replay. A shard that has just been marked
     * with {@code historyId} keeps that marker.
     */
    public static void restoreInPlace(
            BlockingWriter writer, IntPredicate isShardAffected, IntPredicate isShardReachable, long historyId)
            throws IOException, InterruptedException {
        int[] shards = listShards(writer, isShardReachable);
        // A wrong clock must fail before the first change.
        for (LeaseRecord lease : readLeases(writer, isShardAffected).values()) {
            if (lease.owner() != historyId) deriveEpochAbove(lease.epoch() + 1);
        }
        for (int shard : shards) {
            LeaseRecord lease = writer.readLease(shard);
            if (lease.owner() != historyId && isShardAffected.test(shard)) {
                lease = markShard(writer, shard, lease, historyId);
            } else if (lease.owner() != historyId) {
                if (lease.lastSequence() == 0) continue;
                // A broker that still runs leaves a frozen shard to this process.
                lease = writer.writeOperation(
                                Seals.createFreeze(shard, createRandomId(), lease.epoch()), WriteResult.Acquired.class)
                        .lease();
            }
            pauseQueues(writer, shard, lease, lease.lastSequence());
        }
    }

    /** Returns the history of each selected shard, by its number. */
    public static SortedMap<Integer, ShardHistory> readHistories(BlockingWriter writer, IntPredicate isShardSelected)
            throws IOException, InterruptedException {
        SortedMap<Integer, ShardHistory> historiesByShard = new TreeMap<>();
        for (var slot : readLeases(writer, isShardSelected).entrySet()) {
            int shard = writer.getLayout().getShardOfSlot(slot.getKey().slot());
            historiesByShard.put(shard, readHistory(writer, shard, slot.getValue()));
        }
        return historiesByShard;
    }

    /** Returns whether each affected shard has the marker of a recovery and only paused queues, and no broker has served it since. */
    public static boolean isMarkedAndUnused(BlockingWriter writer, IntPredicate isShardAffected)
            throws IOException, InterruptedException {
        for (var entry : readHistories(writer, isShardAffected).entrySet()) {
            ShardHistory history = entry.getValue();
            // A node with --single-replica marks its shards, but pauses no queue.
            if (!history.isMarked() || history.hasUnknownOrigin() || !areQueuesPaused(writer, entry.getKey()))
                return false;
        }
        return true;
    }

    private static boolean areQueuesPaused(BlockingWriter writer, int shard) throws IOException, InterruptedException {
        LeaseRecord lease = writer.readLease(shard);
        for (int table : RestoredRows.PAUSED_TABLES) {
            for (byte[] fromKey = RowKeys.forTable(table); fromKey != null; ) {
                ReadResult.Rows page = scanPage(writer, shard, lease, lease.lastSequence(), table, fromKey);
                for (ReadResult.Row row : page.rows()) {
                    if (!Arrays.equals(row.value(), RestoredRows.convertValueInPlace(row.key(), row.value())))
                        return false;
                }
                fromKey = RowKeys.getNextPageKey(page);
            }
        }
        return true;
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

    private static Map<ShardLocation, LeaseRecord> readLeases(BlockingWriter writer, IntPredicate isShardSelected)
            throws IOException, InterruptedException {
        return writer.getSlotStore()
                .readLeases(Arrays.stream(listShards(writer, isShardSelected))
                        .mapToObj(writer.getLayout()::getLocation)
                        .toList());
    }

    private static ShardHistory readHistory(BlockingWriter writer, int shard, LeaseRecord lease)
            throws IOException, InterruptedException {
        ShardHistory history = ShardHistory.readHistory(
                writer.getSlotStore(), writer.getLayout().getLocation(shard), lease);
        if (history == null) throw new IOException("shard " + shard + " is not at its location in the layout");
        return history;
    }

    /** Returns the lease after the marker. */
    private static LeaseRecord markShard(BlockingWriter writer, int shard, LeaseRecord lease, long historyId)
            throws IOException, InterruptedException {
        ShardLocation location = writer.getLayout().getLocation(shard);
        return readHistory(writer, shard, lease)
                .writeMarker(writer.getSlotStore(), location, lease, historyId, deriveEpochAbove(lease.epoch() + 1));
    }

    /** The caller holds {@code lease}, and has committed {@code lastSequence}. Returns the sequence of the last commit. */
    @CanIgnoreReturnValue
    static long pauseQueues(BlockingWriter writer, int shard, LeaseRecord lease, long lastSequence)
            throws IOException, InterruptedException {
        long sequence = lastSequence;
        var rows = new Mutations.Builder();
        for (int table : RestoredRows.PAUSED_TABLES) {
            for (byte[] fromKey = RowKeys.forTable(table); fromKey != null; ) {
                ReadResult.Rows page = scanPage(writer, shard, lease, sequence, table, fromKey);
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

    private static ReadResult.Rows scanPage(
            BlockingWriter writer, int shard, LeaseRecord lease, long sequence, int table, byte[] fromKey)
            throws IOException, InterruptedException {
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
        return page;
    }

    private static void putPausedRow(Mutations.Builder rows, byte[] key, byte[] value) {
        rows.put(key, RestoredRows.convertValueInPlace(key, value), Mutations.NEVER_EXPIRES);
    }
}
