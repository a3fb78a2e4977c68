package io.fenceq.cli.backup;

import static java.util.Objects.requireNonNull;

import io.fenceq.broker.ReplayStart;
import io.fenceq.store.DataLossMarker;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Seals;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.Store;
import io.fenceq.store.WriteResult;
import io.fenceq.store.move.ShardHistory;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Arrays;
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
    /** Keeps a stalled command from continuing after another has finished the recovery, when brokers may serve again. */
    public interface LockCheck {
        /** Throws unless the store still refuses brokers. */
        void checkLocked() throws IOException, InterruptedException;
    }

    private DataLossWriter() {}

    /** Gives a store the state of a restore from its own rows. */
    public static void restoreInPlace(Function<EventLoop, CompletableFuture<Store>> connector, LockCheck lock)
            throws IOException, InterruptedException {
        try (var writer = new BlockingWriter(connector)) {
            restoreInPlace(writer, shard -> true, shard -> true, createRandomId(), lock);
        }
    }

    /**
     * Marks the affected shards, and pauses the queues in all reachable ones, which starts a replay. A shard that has just been marked
     * with {@code historyId} keeps that marker.
     */
    public static void restoreInPlace(
            BlockingWriter writer,
            IntPredicate isShardAffected,
            IntPredicate isShardReachable,
            long historyId,
            LockCheck lock)
            throws IOException, InterruptedException {
        int[] shards = listShards(writer, isShardReachable);
        // A wrong clock must fail before the first change.
        for (LeaseRecord lease : readLeases(writer, isShardAffected).values()) {
            if (lease.owner() != historyId) deriveEpochAbove(lease.epoch() + 1);
        }
        // Each write is conditional on an epoch that was read before a check of the lock.
        Map<ShardLocation, LeaseRecord> checkedLeases = readLeases(writer, isShardReachable);
        lock.checkLocked();
        for (int shard : shards) {
            LeaseRecord lease = writer.readLease(shard);
            if (lease.epoch()
                    != requireNonNull(checkedLeases.get(writer.getLayout().getLocation(shard)))
                            .epoch()) lock.checkLocked();
            if (lease.owner() != historyId && isShardAffected.test(shard)) {
                lease = markShard(writer, shard, lease, historyId);
            } else if (lease.owner() != historyId) {
                if (lease.lastSequence() == 0) continue;
                // A broker that still runs leaves a frozen shard to this process.
                lease = writer.writeOperation(
                                Seals.createFreeze(shard, createRandomId(), lease.epoch()), WriteResult.Acquired.class)
                        .lease();
            }
            ReplayStart.pauseQueues(writer.getSlotStore(), shard, lease, lease.lastSequence());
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
            int shard = entry.getKey();
            if (!history.isMarked()
                    || history.hasUnknownOrigin()
                    || !ReplayStart.areQueuesPaused(writer.getSlotStore(), shard, writer.readLease(shard)))
                return false;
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
}
