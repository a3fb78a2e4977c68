package io.fenceq.cli.backup;

import io.fenceq.core.proto.StandbyCut;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last cut that a {@link Standby} can reach with the intact files of its directory.
 *
 * @param isFinal whether the source was sealed at the cut, and no file shows that it has served again
 * @param obstacle why the standby cannot apply the directory's further files, or null
 */
record PromotedCut(
        StandbyCut cut, boolean isFinal, @Nullable String obstacle) {
    /** Changes nothing. {@code until} is as for a restore. Throws if a restore into a new store could reach a later cut. */
    static PromotedCut selectCut(Standby standby, @Nullable Instant until) throws IOException, InterruptedException {
        List<SegmentChain> chains = standby.getDirectory().requireChains();
        SegmentChain chain = standby.findChain(chains);
        if (chain == null)
            standby.checkSource(chains.get(0).readSegment(chains.get(0).getFirstNumber()));
        PromotedCut selected = findReachableCut(standby, chain, chains, until);
        Instant start = Instant.ofEpochMilli(selected.cut.getStartMillis());
        Instant end = Instant.ofEpochMilli(selected.cut.getEndMillis());
        if (until != null && until.isBefore(end)) {
            throw new IOException("the standby is beyond --until " + until + ": it has the cut as of " + start
                    + ", which needs --until " + end + " or later; for an earlier time, restore into a new store");
        }
        if (selected.isFinal) return selected;
        String advice = "; nothing was changed. To promote the standby's cut as of " + start + ", use --until " + end;
        // The path may be mistyped, and the right directory may have later cuts.
        if (chain == null && until == null) throw new IOException(selected.obstacle + advice);
        ContinuousBackup.Selection last = ContinuousBackup.findLastCut(chains, until);
        if (last != null
                && last.getCut().end().isAfter(end)
                && (!last.chain().equals(chain) || last.header().baseNumber() > selected.cut.getSegmentNumber())) {
            throw new IOException(selected.obstacle + ". Only a restore into a new store can reach the cut as of "
                    + last.getCut().start() + advice);
        }
        if (selected.obstacle == null
                && until != null
                && until.isAfter(end)
                && !ContinuousBackup.isBeforeLastCut(chains, until))
            throw ContinuousBackup.createBeyondBackupError(until, end);
        return selected;
    }

    /** {@code chain} is that of the standby, or null if the directory lacks it. */
    private static PromotedCut findReachableCut(
            Standby standby, @Nullable SegmentChain chain, List<SegmentChain> chains, @Nullable Instant until)
            throws IOException, InterruptedException {
        SegmentChain newestChain = chains.get(0);
        var scan = new StandbyScan(standby, chain == null ? newestChain : chain);
        long sealMillis = scan.getLastSealMillis();
        IOException obstacle = newestChain.equals(chain) ? null : standby.createOtherChainError(newestChain);
        SegmentHeader last = null;
        try {
            for (SegmentHeader next; chain != null && (next = scan.verifyNextCut(until)) != null; ) {
                last = next;
                sealMillis = scan.getLastSealMillis();
            }
        } catch (IOException e) {
            obstacle = e;
        }
        StandbyCut cut = chain == null || last == null
                ? standby.findCurrentCut(chain)
                : Standby.describeCut(chain.readSegment(last.number()));
        if (cut != null) {
            boolean isFinal = sealMillis < Long.MAX_VALUE && !hasLaterHistory(chains, cut, sealMillis);
            return new PromotedCut(cut, isFinal, obstacle == null ? null : obstacle.getMessage());
        }
        throw obstacle != null
                ? obstacle
                : new IOException("the standby is beyond the selected cut, and needs the files through segment "
                        + standby.getMinCutNumber() + "; for an earlier time, restore into a new store");
    }

    /**
     * A source loses its seal only by a return to older data, after which a follower begins a base. Returns whether a base after
     * {@code cut} lacks the seal of {@code sealMillis}, even if that base has no cut yet.
     */
    private static boolean hasLaterHistory(List<SegmentChain> chains, StandbyCut cut, long sealMillis) {
        for (SegmentChain chain : chains) {
            FollowerState state = chain.findLastState();
            if (state != null && state.baseStartMillis >= cut.getEndMillis() && state.endOfHistoryMillis > sealMillis)
                return true;
        }
        return false;
    }
}
