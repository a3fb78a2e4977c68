package io.fenceq.broker;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fenceq.core.common.Context;
import io.fenceq.core.format.RowKeys;
import io.fenceq.core.shard.takeover.RestoredRows;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.SlotStore;
import io.fenceq.store.StoreExporter;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Pauses the queues in the rows of a shard that no broker serves, which starts a replay. It can run again after an interruption. */
public final class ReplayStart {
    private static final int MAX_PAGE_ROWS = 1024;

    private ReplayStart() {}

    /** The caller holds {@code lease}, and has committed {@code lastSequence}. Returns the sequence of the last commit. */
    @CanIgnoreReturnValue
    public static long pauseQueues(SlotStore store, int shard, LeaseRecord lease, long lastSequence)
            throws IOException, InterruptedException {
        ShardLocation location = store.getLayout().getLocation(shard);
        long sequence = lastSequence;
        var rows = new Mutations.Builder();
        for (int table : RestoredRows.PAUSED_TABLES) {
            for (byte[] fromKey = RowKeys.forTable(table); fromKey != null; ) {
                ReadResult.Rows page = scanPage(store, shard, lease, sequence, table, fromKey);
                // A cluster that never had a queue lacks the row that starts the replay.
                if (shard == Context.CATALOG_SHARD
                        && table == RowKeys.CATALOG
                        && page.rows().isEmpty()) putPausedRow(rows, fromKey, new byte[0]);
                for (ReadResult.Row row : page.rows()) putPausedRow(rows, row.key(), row.value());
                if (rows.getByteCount() > 0) {
                    WriteResult result = store.writeOperation(
                            location.group(),
                            new WriteOperation.Commit(
                                    location.slot(), lease.owner(), lease.epoch(), ++sequence, 0, rows.build()));
                    if (!(result instanceof WriteResult.Committed))
                        throw new IOException("another process has written to shard " + shard + ": " + result);
                }
                fromKey = RowKeys.getNextPageKey(page);
            }
        }
        return sequence;
    }

    /** Returns whether {@link #pauseQueues} would leave the rows of {@code shard}, which has {@code lease}, unchanged. */
    public static boolean areQueuesPaused(SlotStore store, int shard, LeaseRecord lease)
            throws IOException, InterruptedException {
        for (int table : RestoredRows.PAUSED_TABLES) {
            for (byte[] fromKey = RowKeys.forTable(table); fromKey != null; ) {
                ReadResult.Rows page = scanPage(store, shard, lease, lease.lastSequence(), table, fromKey);
                for (ReadResult.Row row : page.rows()) {
                    if (!Arrays.equals(row.value(), RestoredRows.convertValueInPlace(row.key(), row.value())))
                        return false;
                }
                fromKey = RowKeys.getNextPageKey(page);
            }
        }
        return true;
    }

    private static ReadResult.Rows scanPage(
            SlotStore store, int shard, LeaseRecord lease, long sequence, int table, byte[] fromKey)
            throws IOException, InterruptedException {
        ShardLocation location = store.getLayout().getLocation(shard);
        var scan = new ReadOperation.Scan(
                location.slot(),
                lease.tenureEpoch(),
                sequence,
                fromKey,
                RowKeys.forTable(table + 1),
                MAX_PAGE_ROWS,
                StoreExporter.CHUNK_BYTES);
        if (!(store.read(location.group(), List.of(scan)).get(0) instanceof ReadResult.Rows page))
            throw new IOException("another process has acquired shard " + shard);
        return page;
    }

    private static void putPausedRow(Mutations.Builder rows, byte[] key, byte[] value) {
        rows.put(key, RestoredRows.convertValueInPlace(key, value), Mutations.NEVER_EXPIRES);
    }
}
