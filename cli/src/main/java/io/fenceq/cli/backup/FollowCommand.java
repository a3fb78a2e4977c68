package io.fenceq.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.fenceq.cli.connection.StoreLocation;
import io.fenceq.cli.output.Durations;
import io.fenceq.cli.output.Failures;
import io.fenceq.store.raft.client.RaftShardStream;
import io.fenceq.store.stream.ShardStream;
import io.fenceq.transport.DurableFiles;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "follow",
        description = "Keep a continuous backup of store nodes in a directory, until the command is stopped.")
final class FollowCommand implements Callable<Integer> {
    private static final long CUT_INTERVAL_NANOS = MILLISECONDS.toNanos(2_000);
    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
    private static final long WARNING_INTERVAL_NANOS = MILLISECONDS.toNanos(30_000);

    @Parameters(paramLabel = "DIRECTORY", description = "A new directory, or one with a backup of this store.")
    Path directory = Path.of("");

    @Mixin
    BackupCommand.StoreOptions store = new BackupCommand.StoreOptions();

    @Option(
            names = "--retention",
            paramLabel = "DURATION",
            converter = Durations.class,
            description = "How far back a restore must remain possible, such as 12h or 7d. The default is 1d.")
    long retentionMillis = Duration.ofDays(1).toMillis();

    @Mixin
    MetricsOptions metrics = new MetricsOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        StoreLocation location = store.parseLocation();
        checkArgument(
                location.database() == null,
                "`backup follow` needs store nodes; on PostgreSQL, use the database's continuous archiving");
        checkArgument(retentionMillis > 0, "--retention must be above 0");
        TransportSecurity security = store.tls.loadSecurity();
        metrics.checkAddress(security);
        DurableFiles.createDirectories(directory);
        try (FileChannel lock = new SegmentDirectory(directory).openLockFile()) {
            if (lock.tryLock() == null) throw new IOException("another `backup follow` is writing to " + directory);
            return runUntilStopped(() -> followStore(location, security));
        } catch (UncheckedIOException e) {
            throw new IOException(e.getMessage() + ": " + Failures.describeFailure(requireNonNull(e.getCause())), e);
        }
    }

    interface EndlessLoop {
        int runLoop() throws IOException, InterruptedException;
    }

    /** {@code loop} must tolerate a crash at any time. A signal ends the process with status 0, and not with the signal's. */
    static int runUntilStopped(EndlessLoop loop) throws IOException, InterruptedException {
        Thread stopHook = new Thread(() -> Runtime.getRuntime().halt(0), "fenceq-shutdown");
        Runtime.getRuntime().addShutdownHook(stopHook);
        try {
            return loop.runLoop();
        } finally {
            Runtime.getRuntime().removeShutdownHook(stopHook);
        }
    }

    private int followStore(StoreLocation location, TransportSecurity security)
            throws IOException, InterruptedException {
        try (ShardStream stream = RaftShardStream.connect(security, location.nodeAddresses(), "backup")) {
            var follower = new BackupFollower(
                    stream,
                    new SegmentDirectory(directory),
                    BackupFollower.Limits.createDefaults(Duration.ofMillis(retentionMillis)),
                    InstantSource.system(),
                    FollowCommand::printEvent);
            try (var unusedServer = metrics.startServer(security, follower::getStatus)) {
                return runSteps(follower);
            }
        }
    }

    /** Returns only by throwing. */
    private static int runSteps(BackupFollower follower) throws InterruptedException {
        long nextCutNanos = System.nanoTime();
        long nextSaveNanos = nextCutNanos + CUT_INTERVAL_NANOS;
        long nextPollNanos = nextCutNanos;
        long nextWarningNanos = nextCutNanos + WARNING_INTERVAL_NANOS;
        while (true) {
            try {
                // This comes first, so that the holds of the other groups are renewed while one group does not answer.
                if (isDue(nextSaveNanos)) {
                    follower.saveProgress();
                    nextSaveNanos = System.nanoTime() + CUT_INTERVAL_NANOS;
                }
                if (isDue(nextPollNanos)) {
                    boolean hasMore = follower.readCommits();
                    nextPollNanos = System.nanoTime() + (hasMore ? 0 : POLL_INTERVAL_NANOS);
                }
                if (isDue(nextCutNanos)) {
                    boolean hasCut = follower.writeCut();
                    nextCutNanos = System.nanoTime() + (hasCut ? CUT_INTERVAL_NANOS : POLL_INTERVAL_NANOS);
                    if (hasCut) nextSaveNanos = nextCutNanos + CUT_INTERVAL_NANOS;
                    if (hasCut || !follower.isReadyForCut()) nextWarningNanos = nextCutNanos + WARNING_INTERVAL_NANOS;
                }
                if (isDue(nextWarningNanos)) {
                    printEvent("No cut has succeeded for 30 s. A cut needs a punctual answer of every leader.");
                    nextWarningNanos = System.nanoTime() + WARNING_INTERVAL_NANOS;
                }
                // Rows wait while commits are behind, because the store keeps those only for a while.
                if (!isDue(nextPollNanos) && !follower.verifyNextFile() && !follower.copyRows())
                    NANOSECONDS.sleep(nextPollNanos - System.nanoTime());
            } catch (IOException e) {
                printEvent("Waiting for the store: " + e.getMessage());
            }
        }
    }

    private static boolean isDue(long deadlineNanos) {
        return System.nanoTime() - deadlineNanos >= 0;
    }

    static void printEvent(String message) {
        System.out.println(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + message);
    }
}
