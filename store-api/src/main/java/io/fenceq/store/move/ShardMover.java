package io.fenceq.store.move;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Seals;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.ShardMove;
import io.fenceq.store.SlotStore;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.stream.HandOver;
import io.fenceq.store.stream.LogPosition;
import io.fenceq.store.stream.ShardImporter;
import io.fenceq.store.stream.ShardStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;

/**
 * The steps of one shard's move. Any of them may be interrupted, repeated, or run by several processes at once: before the seal the
 * source serves, and after it the target is complete. See journal/shard-moves.md.
 *
 * @param randomIds yields owner IDs, which are above 1
 */
public record ShardMover(SlotStore store, ShardStream stream, LongSupplier randomIds) {
    /** Each failed attempt has stalled the shard. */
    private static final int MAX_FREEZE_COUNT = 5;

    /** Runs between the pages of a copy. It throws to stop the copy. */
    public interface PageListener {
        void onPageCopied() throws IOException, InterruptedException;
    }

    /**
     * Copies the shard, and returns once its source is sealed.
     *
     * @throws StreamGapException if the copy cannot continue, so that the move must be cancelled
     */
    public void moveShard(ShardMove move, PageListener listener) throws IOException, InterruptedException {
        if (isSealed(move)) return;
        ShardImporter importer = copyRows(move, listener);
        for (int freezeCount = 0; freezeCount < MAX_FREEZE_COUNT; freezeCount++) {
            while (importer.applyCommits()) listener.onPageCopied();
            if (trySeal(move, importer)) return;
        }
        throw new IOException("brokers took " + move.source() + " back " + MAX_FREEZE_COUNT
                + " times before it could be sealed; run the command nearer to the store");
    }

    /** Copies a source that no broker owns, because it is sealed or is itself a copy. Its lease must stay {@code lease}. */
    void copyUnownedShard(ShardMove move, LeaseRecord lease) throws IOException, InterruptedException {
        if (!copyRows(move, () -> {}).markComplete(lease))
            throw new IOException("another process has changed " + move.source());
        ShardImporter.releaseCommits(stream, move.source(), move.target().slot());
    }

    /** Drops the target, unless the source is sealed first. Returns whether it has dropped the target. */
    public boolean cancelMove(ShardMove move) throws IOException, InterruptedException {
        ShardLocation target = move.target();
        while (true) {
            LeaseRecord lease = store.readLease(target);
            if (isSealed(move)) return false;
            if (Seals.isDropped(lease)) return true;
            if (lease.epoch() > 0 && !ShardImporter.isImporting(lease)) {
                throw new IOException(lease.ownerName() + " has used " + target + ", but " + move.source()
                        + " has lost its seal; run `fenceq store recover`");
            }
            // A seal follows a freeze and then a commit of the target's owner. Here, both of those leases end.
            var acquisition = new WriteOperation.AcquireLease(
                    target.slot(), randomIds.getAsLong(), lease.epoch(), ShardImporter.OWNER_NAME, 0);
            if (!(store.writeOperation(target.group(), acquisition) instanceof WriteResult.Acquired acquired)) continue;
            LeaseRecord source = store.readLease(move.source());
            if (Seals.isFrozen(source)) source = freezeSource(move, source);
            if (target.equals(Seals.findTarget(source))) return false;
            store.writeOperation(
                    target.group(),
                    Seals.createDrop(target.slot(), acquired.lease().epoch()));
            ShardImporter.releaseCommits(stream, move.source(), target.slot());
        }
    }

    /** Requires that the layout names the targets. */
    public void dropSources(List<ShardMove> moves) throws IOException, InterruptedException {
        Map<ShardLocation, LeaseRecord> seals =
                store.readLeases(moves.stream().map(ShardMove::source).toList());
        for (ShardMove move : moves) {
            if (!move.target().equals(Seals.findTarget(Objects.requireNonNull(seals.get(move.source())))))
                throw new IOException(move.source() + " has lost its seal; run `fenceq store recover`");
            ShardImporter.releaseCommits(stream, move.source(), move.target().slot());
        }
        store.dropSlots(seals);
    }

    public boolean isSealed(ShardMove move) throws IOException, InterruptedException {
        return move.target().equals(Seals.findTarget(store.readLease(move.source())));
    }

    private ShardImporter copyRows(ShardMove move, PageListener listener) throws IOException, InterruptedException {
        ShardImporter importer = ShardImporter.open(
                stream,
                move.source(),
                new Target(store, move.target().group()),
                move.target().slot(),
                randomIds.getAsLong());
        do listener.onPageCopied();
        while (importer.copyRows());
        return importer;
    }

    private boolean trySeal(ShardMove move, ShardImporter importer) throws IOException, InterruptedException {
        LogPosition targetLog = stream.readEndPosition(move.target().group());
        LeaseRecord frozen = freezeSource(move, importer.getProgress().lease());
        if (!Seals.isSealed(frozen) && importer.markComplete(frozen)) {
            int slot = move.source().slot();
            Mutations handOver = HandOver.createRow(move.target().slot(), targetLog, importer.getTargetLease());
            store.write(
                    move.source().group(),
                    List.of(
                            new WriteOperation.Commit(
                                    slot, frozen.owner(), frozen.epoch(), frozen.lastSequence() + 1, 0, handOver),
                            Seals.createSeal(slot, frozen.epoch(), move.target())));
        }
        return isSealed(move);
    }

    /** Returns a new freeze of this process, or the seal. */
    private LeaseRecord freezeSource(ShardMove move, LeaseRecord knownLease) throws IOException, InterruptedException {
        LeaseRecord lease = knownLease;
        while (!Seals.isSealed(lease)) {
            WriteResult result = store.writeOperation(
                    move.source().group(),
                    Seals.createFreeze(move.source().slot(), randomIds.getAsLong(), lease.epoch()));
            if (result instanceof WriteResult.Acquired acquired) return acquired.lease();
            lease = ((WriteResult.Fenced) result).lease();
        }
        return lease;
    }

    private record Target(SlotStore store, int group) implements ShardImporter.Target {
        @Override
        public WriteResult write(WriteOperation operation) throws IOException, InterruptedException {
            return store.writeOperation(group, operation);
        }

        @Override
        public ReadResult read(ReadOperation operation) throws IOException, InterruptedException {
            return store.read(group, List.of(operation)).get(0);
        }
    }
}
