package io.fenceq.cli.backup;

import static java.util.Objects.requireNonNull;

import io.fenceq.core.proto.FormatRecord;
import io.fenceq.core.proto.StandbyRecord;
import io.fenceq.core.shard.takeover.RestoredRows;
import io.fenceq.store.DataLossMarker;
import io.fenceq.store.LeaseRecord;
import io.fenceq.store.Mutations;
import io.fenceq.store.WriteOperation;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Turns a {@link Standby} into a store for brokers. After an interruption, a repeat continues with the same cut. */
final class Promotion {
    /** @param isLossless whether the source was sealed at the cut, so that the history continues */
    record Result(Instant cutTime, boolean isLossless) {}

    private final ShardTenures tenures;
    private final SegmentDirectory directory;
    private final Standby standby;

    Promotion(BlockingWriter writer, SegmentDirectory directory) throws IOException, InterruptedException {
        this.directory = directory;
        tenures = new ShardTenures(writer);
        standby = new Standby(tenures, directory);
    }

    /** {@code until} is as for a restore. Unless the cut is final, {@code isSourceStopped} must confirm that the old cluster has ended. */
    Result promoteStandby(@Nullable Instant until, boolean isSourceStopped) throws IOException, InterruptedException {
        if (!standby.exists())
            throw new IOException(
                    "the store is not a standby: `backup restore --follow` has not begun there, or it has been promoted");
        // A refusal leaves the process that follows the backup running. That process may move on until it is fenced.
        if (!hasBegun()) selectCut(until, isSourceStopped);
        standby.acquireShards();
        if (!hasBegun()) {
            selectCut(until, isSourceStopped);
            standby.saveProgress();
        }
        StandbyRecord.Builder progress = standby.getProgress();
        Segment last = Segment.readFile(directory.getFile(progress.getPromotedCutNumber()));
        standby.checkSource(last.header());
        standby.applySegments(last.header());
        Map<Integer, LeaseRecord> sourceLeases = last.collectLeases();
        if (progress.getIsPromotionLossless()) continueHistory(sourceLeases);
        else startHistory(sourceLeases);
        return new Result(requireNonNull(last.header().cut()).start(), progress.getIsPromotionLossless());
    }

    private boolean hasBegun() {
        return standby.getProgress().getPromotedCutNumber() > 0;
    }

    private void selectCut(@Nullable Instant until, boolean isSourceStopped) throws IOException, InterruptedException {
        SegmentHeader cut = new ContinuousBackup(directory.path(), until).getSelectedCut();
        Instant time = requireNonNull(cut.cut()).start();
        standby.checkSource(cut);
        if (cut.number() < standby.getMinCutNumber()) {
            throw new IOException("the standby is beyond the cut as of " + time + ", and needs the files through "
                    + directory.getFile(standby.getMinCutNumber()) + "; for an earlier time, restore into a new store");
        }
        boolean isLossless = standby.verifySegments(cut);
        if (!isLossless && !isSourceStopped) {
            throw new IOException(
                    "the cut as of " + time + " is not the final cut of a switchover, so a promotion would lose"
                            + " what followed it; nothing was changed. Stop the old cluster permanently, and add --source-stopped");
        }
        if (!isLossless)
            deriveEpoch(Segment.readFile(directory.getFile(cut.number())).collectLeases());
        standby.getProgress().setPromotedCutNumber(cut.number()).setIsPromotionLossless(isLossless);
    }

    /** To the brokers, this is a change of each shard's owner. */
    private void continueHistory(Map<Integer, LeaseRecord> sourceLeases) throws IOException, InterruptedException {
        List<WriteOperation> commits = new ArrayList<>();
        for (int shard = 0; shard < tenures.getShardCount(); shard++) {
            LeaseRecord source = requireNonNull(sourceLeases.get(shard));
            long epoch = Math.max(source.epoch(), tenures.getLease(shard).epoch());
            commits.add(createFinalCommit(shard, epoch, source, new Mutations.Builder()));
        }
        tenures.finishShards(commits);
    }

    private void startHistory(Map<Integer, LeaseRecord> sourceLeases) throws IOException, InterruptedException {
        for (int shard = 0; shard < tenures.getShardCount(); shard++) tenures.pauseQueues(shard);
        long epoch = deriveEpoch(sourceLeases);
        byte[] marker = new DataLossMarker(epoch, DataLossWriter.createRandomId()).encode();
        List<WriteOperation> commits = new ArrayList<>();
        for (int shard = 0; shard < tenures.getShardCount(); shard++) {
            var rows = new Mutations.Builder();
            rows.put(DataLossMarker.createKey(), marker, Mutations.NEVER_EXPIRES);
            commits.add(createFinalCommit(shard, epoch, requireNonNull(sourceLeases.get(shard)), rows));
        }
        tenures.finishShards(commits);
    }

    /** An interrupted promotion can have left an epoch that the clock has not passed yet. */
    private long deriveEpoch(Map<Integer, LeaseRecord> sourceLeases) throws IOException {
        long maxSourceEpoch = sourceLeases.values().stream()
                .mapToLong(LeaseRecord::epoch)
                .max()
                .orElseThrow();
        return sourceLeases.keySet().stream()
                .mapToLong(shard -> tenures.getLease(shard).epoch())
                .reduce(DataLossWriter.deriveEpochAbove(maxSourceEpoch), Math::max);
    }

    private WriteOperation createFinalCommit(int shard, long epoch, LeaseRecord source, Mutations.Builder rows) {
        FormatRecord format = standby.findSourceFormat(shard).orElse(RestoredRows.NEW_FORMAT);
        StandbyRecord.Builder progress = standby.getProgress();
        // To an SDK, another cluster ID means that tasks are lost.
        long originalClusterId = progress.getIsPromotionLossless()
                ? RestoredRows.getOriginalClusterId(format, progress.getSourceClusterId())
                : 0;
        RestoredRows.putFormat(
                rows,
                format.toBuilder()
                        .clearIsSealed()
                        .setOriginalClusterId(originalClusterId)
                        .build());
        return tenures.createCommit(shard, epoch, source.shardTimeMillis(), rows.build());
    }
}
