package io.fenceq.cli.backup;

import io.fenceq.cli.output.Failures;
import java.io.IOException;
import java.time.Instant;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies each new cut of a directory to a {@link Standby}. It waits for a file that is missing or damaged, as during its transfer. */
final class StandbyFollower {
    private final Standby standby;
    private final Consumer<String> reporter;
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
        SegmentHeader cut = findVerifiedCut();
        if (cut == null) return false;
        standby.applySegments(cut);
        long cutMillis = standby.getProgress().getCutMillis();
        if (lastCutMillis == 0 || !lastProblem.isEmpty())
            reporter.accept("The standby has the cut as of " + Instant.ofEpochMilli(cutMillis) + ".");
        lastCutMillis = cutMillis;
        lastProblem = "";
        return true;
    }

    private @Nullable SegmentHeader findVerifiedCut() throws InterruptedException {
        try {
            SegmentHeader cut = standby.findNextCut();
            if (cut != null) standby.verifySegments(cut);
            return cut;
        } catch (IOException e) {
            String problem = Failures.describeFailure(e);
            if (!problem.equals(lastProblem)) reporter.accept("Waiting: " + problem);
            lastProblem = problem;
            return null;
        }
    }
}
