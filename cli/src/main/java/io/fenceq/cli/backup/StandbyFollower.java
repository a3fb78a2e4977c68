package io.fenceq.cli.backup;

import io.fenceq.cli.output.Failures;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies each new cut of a directory to a {@link Standby}. It waits for a file that is missing or damaged, as during its transfer. */
final class StandbyFollower {
    private final Standby standby;
    private final Consumer<String> reporter;
    /** The chain of the last applied cut. A directory can have a week of files, so it is not listed for each cut. */
    private @Nullable SegmentChain listedChain;

    private String lastProblem = "";
    private volatile long lastCutMillis;

    StandbyFollower(Standby standby, Consumer<String> reporter) {
        this.standby = standby;
        this.reporter = reporter;
        lastCutMillis = standby.getProgress().getCutMillis();
    }

    /** Any thread may call it. */
    BackupFollower.Status getStatus() {
        return new BackupFollower.Status(lastCutMillis, 0, lastCutMillis == 0);
    }

    /** Returns false if the directory has no further cut. Throws if the store fails, after which only a new follower can continue. */
    boolean applyNextCut() throws IOException, InterruptedException {
        ContinuousBackup.Selection cut = findVerifiedCut();
        if (cut == null) return false;
        standby.applySegments(cut.chain(), cut.header().number());
        listedChain = cut.chain();
        long cutMillis = standby.getProgress().getCutMillis();
        if (lastCutMillis == 0 || !lastProblem.isEmpty())
            reporter.accept("The standby has the cut as of " + Instant.ofEpochMilli(cutMillis) + ".");
        lastCutMillis = cutMillis;
        lastProblem = "";
        return true;
    }

    private ContinuousBackup.@Nullable Selection findVerifiedCut() throws InterruptedException {
        try {
            SegmentChain previousChain = listedChain;
            listedChain = null;
            ContinuousBackup.Selection cut = previousChain == null ? null : verifyNextCut(previousChain);
            if (cut != null) return cut;
            List<SegmentChain> chains = standby.getDirectory().requireChains();
            SegmentChain chain = standby.findChain(chains);
            cut = chain == null ? null : verifyNextCut(chain);
            if (cut == null && !chains.get(0).equals(chain)) throw standby.createOtherChainError(chains.get(0));
            return cut;
        } catch (IOException e) {
            String problem = Failures.describeFailure(e);
            if (!problem.equals(lastProblem)) reporter.accept("Waiting: " + problem);
            lastProblem = problem;
            return null;
        }
    }

    private ContinuousBackup.@Nullable Selection verifyNextCut(SegmentChain chain)
            throws IOException, InterruptedException {
        SegmentHeader header = new StandbyScan(standby, chain).verifyNextCut(null);
        return header == null ? null : new ContinuousBackup.Selection(chain, header);
    }
}
