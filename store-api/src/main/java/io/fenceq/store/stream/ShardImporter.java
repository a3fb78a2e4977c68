package io.fenceq.store.stream;

import io.fenceq.store.LeaseRecord;
import io.fenceq.store.LeaseRules;
import io.fenceq.store.Mutations;
import io.fenceq.store.ReadOperation;
import io.fenceq.store.ReadResult;
import io.fenceq.store.Seals;
import io.fenceq.store.ShardLocation;
import io.fenceq.store.Store;
import io.fenceq.store.WriteOperation;
import io.fenceq.store.WriteResult;
import io.fenceq.store.stream.ImportProgress.Phase;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Copies a shard from a {@link ShardStream} into an unused shard of any store, and keeps the copy current. It owns the target's
 * lease and commits its {@link ImportProgress} with the data, so another importer can take over at any time.
 *
 * <p>After an exception, open a new importer. After a {@link StreamGapException}, the copy must start again in another target.
 */
public final class ShardImporter {
    public static final String OWNER_NAME = "(import)";

    /** A store whose calls block, and repeat an operation until its result is definite. */
    public interface Target {
        WriteResult write(WriteOperation operation) throws IOException, InterruptedException;

        ReadResult read(ReadOperation operation) throws IOException, InterruptedException;
    }

    private final ShardStream source;
    private final ShardLocation location;
    private final int shard;
    private final Target target;
    private final int targetShard;
    private final long owner;
    private final StreamThrottle throttle = new StreamThrottle();
    private LeaseRecord targetLease = LeaseRecord.INITIAL;
    private long epoch;

    /** What the target has durably; null before its first commit. */
    private @Nullable ImportProgress progress;

    private ShardImporter(ShardStream source, ShardLocation location, Target target, int targetShard, long owner) {
        this.source = source;
        this.location = location;
        shard = location.slot();
        this.target = target;
        this.targetShard = targetShard;
        this.owner = owner;
    }

    /**
     * Acquires {@code targetShard}, which fences any earlier importer, and continues that one's copy.
     *
     * @param owner a new random ID, not 0
     * @throws IOException without changing the target, if anything but an importer has acquired it
     */
    public static ShardImporter open(
            ShardStream source, ShardLocation location, Target target, int targetShard, long owner)
            throws IOException, InterruptedException {
        var importer = new ShardImporter(source, location, target, targetShard, owner);
        importer.acquireTarget();
        return importer;
    }

    public static boolean isImporting(LeaseRecord lease) {
        return lease.ownerName().equals(OWNER_NAME);
    }

    /** Copies one page of rows, and the commits before it. Returns whether rows remain. */
    public boolean copyRows() throws IOException, InterruptedException {
        ImportProgress start = progress;
        if (start != null && start.phase() != Phase.COPYING) return false;
        RowPage page = start == null
                ? source.readRows(location, new byte[0], 0)
                : source.readRows(location, start.cursor(), start.log().index());
        // The position is durable before any row is, so the target has no row whose later commits could be skipped.
        if (start == null) {
            start = new ImportProgress(Phase.COPYING, shard, page.log(), page.lease(), new byte[0]);
            commitMutations(List.of(), start);
        }
        StreamPosition position = source.readCommitsThrough(start.getPosition(), page.log(), this::commitPage);
        LeaseRecord lease = position.addShard(shard, page).getLease(shard);
        long startNanos = System.nanoTime();
        Phase phase = page.isLast() ? Phase.FOLLOWING : Phase.COPYING;
        commitMutations(List.of(page.rows()), new ImportProgress(phase, shard, page.log(), lease, page.nextCursor()));
        if (!page.isLast()) throttleRows(System.nanoTime() - startNanos);
        return !page.isLast();
    }

    /** Applies one page of commits, and returns whether the source has more. It requires a call of {@link #copyRows}. */
    public boolean applyCommits() throws IOException, InterruptedException {
        CommitPage page = source.readCommits(getProgress().getPosition(), ShardStream.END_OF_LOG);
        commitPage(page);
        return page.hasMore();
    }

    /**
     * Applies the remaining commits. If the source's lease is then {@code frozenLease}, commits the phase {@link Phase#COMPLETE} with a
     * higher epoch, and returns true. That phase ends if a later call finds that the source's lease has changed.
     */
    public boolean markComplete(LeaseRecord frozenLease) throws IOException, InterruptedException {
        if (getProgress().phase() == Phase.COPYING)
            throw new IllegalStateException("rows of shard " + shard + " remain to be copied");
        boolean hasMore = true;
        while (hasMore) hasMore = applyCommits();
        ImportProgress current = getProgress();
        if (!current.lease().equals(frozenLease)) return false;
        epoch = Math.max(epoch, frozenLease.epoch() + 1);
        commitMutations(
                List.of(), new ImportProgress(Phase.COMPLETE, shard, current.log(), frozenLease, current.cursor()));
        return true;
    }

    /** Requires that this or an earlier importer has called {@link #copyRows}. */
    public ImportProgress getProgress() {
        return Objects.requireNonNull(progress, "no page of rows has been copied");
    }

    /** Returns the target's lease after this importer's last write. */
    public LeaseRecord getTargetLease() {
        return targetLease;
    }

    /** Lets the source delete the commits that it has kept for the importers of {@code targetShard}. */
    public static void releaseCommits(ShardStream source, ShardLocation location, int targetShard) {
        retainCommits(source, location, targetShard, ShardStream.END_OF_LOG);
    }

    private void acquireTarget() throws IOException, InterruptedException {
        LeaseRecord previous =
                ((WriteResult.Fenced) target.write(WriteOperation.createLeaseProbe(targetShard))).lease();
        if (previous.tenureEpoch() > 0 && !isImporting(previous))
            throw new IOException("target shard " + targetShard + " has been used by " + previous.ownerName());
        WriteResult result =
                target.write(new WriteOperation.AcquireLease(targetShard, owner, previous.epoch(), OWNER_NAME, 0));
        if (!(result instanceof WriteResult.Acquired acquired)) throw createFencedError(result);
        epoch = acquired.lease().epoch();
        targetLease = acquired.lease();
        ReadResult row = target.read(new ReadOperation.Get(
                targetShard, epoch, targetLease.lastSequence(), List.of(ImportProgress.createKey())));
        if (!(row instanceof ReadResult.Values values)) throw createFencedError(row);
        byte[] value = values.values().get(0);
        progress = value == null ? null : ImportProgress.decode(value);
        if (progress != null && progress.shard() != shard) {
            throw new IOException(
                    "target shard " + targetShard + " is a copy of shard " + progress.shard() + ", not of " + shard);
        }
    }

    private void commitPage(CommitPage page) throws IOException, InterruptedException {
        ImportProgress start = getProgress();
        if (page.end().log().equals(start.log())) {
            retainCommits();
            return;
        }
        LeaseRecord lease = page.end().getLease(shard);
        Phase phase = start.phase() == Phase.COMPLETE && !lease.equals(start.lease()) ? Phase.FOLLOWING : start.phase();
        commitMutations(
                page.commits().stream().map(WriteOperation.Commit::mutations).toList(),
                new ImportProgress(phase, shard, page.end().log(), lease, start.cursor()));
    }

    /** The progress row comes last, so it also replaces one that the source has from an import of its own. */
    private void commitMutations(List<Mutations> parts, ImportProgress next) throws IOException, InterruptedException {
        Mutations progressRow = encodeRow(next);
        Mutations data = concatenateMutations(parts);
        if (data.getByteCount() + progressRow.getByteCount() <= Store.MAX_REQUEST_BYTES) {
            commit(concatenateMutations(List.of(data, progressRow)), next.lease());
        } else {
            // After a crash between these commits, the next importer repeats the mutations, with the same result.
            commit(data, next.lease());
            commit(progressRow, next.lease());
        }
        progress = next;
        retainCommits();
    }

    private void commit(Mutations mutations, LeaseRecord sourceLease) throws IOException, InterruptedException {
        // The time of a dropped slot would expire every row of the target, and the target of a seal is finished.
        ShardLocation sealTarget = Seals.findTarget(sourceLease);
        if (Seals.isDropped(sourceLease) || (sealTarget != null && sealTarget.slot() == targetShard))
            throw new IOException("another process has sealed " + location);
        long sequence = targetLease.lastSequence() + 1;
        var commit = new WriteOperation.Commit(
                targetShard, owner, epoch, sequence, sourceLease.shardTimeMillis(), mutations);
        WriteResult result = target.write(commit);
        if (!result.equals(new WriteResult.Committed(sequence))) throw createFencedError(result);
        targetLease = LeaseRules.decideWrite(targetLease, commit).lease();
    }

    private void retainCommits() {
        retainCommits(source, location, targetShard, getProgress().log().index());
    }

    /** The importers of one target have the same reader ID, so that each replaces its predecessor's request. */
    private static void retainCommits(ShardStream source, ShardLocation location, int targetShard, long logIndex) {
        source.retainCommits((long) location.slot() << Integer.SIZE | targetShard, location.group(), logIndex);
    }

    private void throttleRows(long pageNanos) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        target.write(WriteOperation.createLeaseProbe(targetShard));
        throttle.recordCommit(System.nanoTime() - startNanos);
        TimeUnit.NANOSECONDS.sleep(throttle.computePauseNanos(pageNanos));
    }

    private IOException createFencedError(Object result) {
        return new IOException("another process has acquired target shard " + targetShard + ": " + result);
    }

    private static Mutations encodeRow(ImportProgress progress) throws IOException {
        var row = new Mutations.Builder();
        row.put(ImportProgress.createKey(), progress.encode(), Mutations.NEVER_EXPIRES);
        if (Seals.isSealed(progress.lease())) HandOver.deleteRow(row);
        return row.build();
    }

    private static Mutations concatenateMutations(List<Mutations> parts) {
        byte[] encoded =
                new byte[parts.stream().mapToInt(Mutations::getByteCount).sum()];
        int offset = 0;
        for (Mutations part : parts) {
            part.copyTo(encoded, offset);
            offset += part.getByteCount();
        }
        return new Mutations(encoded);
    }
}
