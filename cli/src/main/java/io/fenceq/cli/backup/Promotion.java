package io.fenceq.cli.backup;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.fenceq.core.proto.FormatRecord;
import io.fenceq.core.proto.StandbyCut;
import io.fenceq.core.proto.StandbyRecord;
import io.fenceq.core.shard.takeover.RestoredRows;
import io.fenceq.store.DataLossMarker;
import io.fenceq.store.Mutations;
import io.fenceq.store.WriteOperation;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns a {@link Standby} into a store for brokers. After an interruption, a repeat continues with the same cut. */
final class Promotion {
    /** @param isLossless whether the history continues */
    record Result(Instant cutTime, boolean isLossless) {}

    private final ShardTenures tenures;
    private final Consumer<String> reporter;
    private final Standby standby;

    Promotion(BlockingWriter writer, SegmentDirectory directory, Consumer<String> reporter)
            throws IOException, InterruptedException {
        this.reporter = reporter;
        tenures = new ShardTenures(writer);
        standby = new Standby(tenures, directory);
    }

    /** {@code until} is as for a restore. Without {@code isSourceStopped}, the cut must be final, and the history continues. With it, a new history
     * begins even at a final cut, because another standby may have been promoted at that cut and have served. */
    Result promoteStandby(@Nullable Instant until, boolean isSourceStopped) throws IOException, InterruptedException {
        if (!standby.exists())
            throw new IOException(
                    "the store is not a standby: `backup restore --follow` has not begun there, or it has been promoted");
        // A refusal leaves the process that follows the backup running. That process may move on until it is fenced.
        if (!hasBegun()) selectCut(until, isSourceStopped);
        standby.acquireShards();
        if (!hasBegun()) {
            PromotedCut selected = selectCut(until, isSourceStopped);
            if (selected.obstacle() != null)
                reporter.accept("No later cut can be applied, because " + selected.obstacle() + ".");
            standby.getProgress()
                    .setPromotedCutNumber(selected.cut().getSegmentNumber())
                    .setIsPromotionLossless(!isSourceStopped);
            standby.saveProgress();
        } else if (isSourceStopped && standby.getProgress().getIsPromotionLossless()) {
            standby.getProgress().setIsPromotionLossless(false);
            standby.saveProgress();
        }
        StandbyRecord.Builder progress = standby.getProgress();
        List<SegmentChain> chains = standby.getDirectory().requireChains();
        SegmentChain chain = standby.findChain(chains);
        if (chain != null) standby.applySegments(chain, progress.getPromotedCutNumber());
        StandbyCut cut = standby.findCurrentCut(chain);
        if (cut == null || cut.getSegmentNumber() != progress.getPromotedCutNumber())
            throw standby.createOtherChainError(chains.get(0));
        if (progress.getIsPromotionLossless()) continueHistory(cut);
        else startHistory(cut);
        return new Result(Instant.ofEpochMilli(cut.getStartMillis()), progress.getIsPromotionLossless());
    }

    private boolean hasBegun() {
        return standby.getProgress().getPromotedCutNumber() > 0;
    }

    @CanIgnoreReturnValue
    private PromotedCut selectCut(@Nullable Instant until, boolean isSourceStopped)
            throws IOException, InterruptedException {
        PromotedCut selected = PromotedCut.selectCut(standby, until);
        if (selected.isFinal() && !isSourceStopped) return selected;
        if (!isSourceStopped) {
            throw new IOException(
                    "the cut as of " + Instant.ofEpochMilli(selected.cut().getStartMillis())
                            + " is not the final cut of a switchover, so a promotion would lose"
                            + " what followed it; nothing was changed. "
                            + (selected.obstacle() == null
                                    ? ""
                                    : "No later cut can be applied, because " + selected.obstacle() + ". ")
                            + "Stop the old cluster permanently, and add --source-stopped");
        }
        deriveEpoch(selected.cut());
        return selected;
    }

    /** To the brokers, this is a change of each shard's owner. */
    private void continueHistory(StandbyCut cut) throws IOException, InterruptedException {
        List<WriteOperation> commits = new ArrayList<>();
        for (int shard = 0; shard < tenures.getShardCount(); shard++) {
            long epoch = Math.max(cut.getEpochs(shard), tenures.getLease(shard).epoch());
            commits.add(createFinalCommit(shard, epoch, cut, new Mutations.Builder()));
        }
        tenures.finishShards(commits);
    }

    private void startHistory(StandbyCut cut) throws IOException, InterruptedException {
        for (int shard = 0; shard < tenures.getShardCount(); shard++) tenures.pauseQueues(shard);
        long epoch = deriveEpoch(cut);
        byte[] marker = new DataLossMarker(epoch, DataLossWriter.createRandomId()).encode();
        List<WriteOperation> commits = new ArrayList<>();
        for (int shard = 0; shard < tenures.getShardCount(); shard++) {
            var rows = new Mutations.Builder();
            rows.put(DataLossMarker.createKey(), marker, Mutations.NEVER_EXPIRES);
            commits.add(createFinalCommit(shard, epoch, cut, rows));
        }
        tenures.finishShards(commits);
    }

    /** An interrupted promotion can have left an epoch that the clock has not passed yet. */
    private long deriveEpoch(StandbyCut cut) throws IOException {
        long maxSourceEpoch = Collections.max(cut.getEpochsList());
        return IntStream.range(0, tenures.getShardCount())
                .mapToLong(shard -> tenures.getLease(shard).epoch())
                .reduce(DataLossWriter.deriveEpochAbove(maxSourceEpoch), Math::max);
    }

    private WriteOperation createFinalCommit(int shard, long epoch, StandbyCut cut, Mutations.Builder rows) {
        FormatRecord format = standby.getSourceFormat(shard);
        StandbyRecord.Builder progress = standby.getProgress();
        // To an SDK, another cluster ID means that tasks are lost.
        long originalClusterId = progress.getIsPromotionLossless()
                ? RestoredRows.getOriginalClusterId(format, progress.getSourceClusterId())
                : 0;
        RestoredRows.putFormat(
                rows,
                format.toBuilder()
                        .clearIsSealed()
                        .clearSealedAtMillis()
                        .setOriginalClusterId(originalClusterId)
                        .build());
        return tenures.createCommit(shard, epoch, cut.getShardTimesMillis(shard), rows.build());
    }
}
