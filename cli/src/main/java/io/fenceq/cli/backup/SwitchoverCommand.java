package io.fenceq.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;

import io.fenceq.cli.connection.StoreLocation;
import io.fenceq.store.raft.client.RaftShardStream;
import io.fenceq.store.raft.rpc.OperatorAction;
import io.fenceq.store.stream.ShardStream;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "switchover",
        description = "End a cluster permanently, and give its continuous backup a final cut that loses nothing.")
final class SwitchoverCommand implements Callable<Integer> {
    private static final Duration CUT_TIMEOUT = Duration.ofSeconds(60);
    private static final long POLL_INTERVAL_MILLIS = 100;

    /** This command deletes no file. */
    private static final Duration RETENTION = Duration.ofDays(36_500);

    @Parameters(paramLabel = "DIRECTORY", description = "The directory that `backup follow` writes, and not a copy.")
    Path path = Path.of("");

    @Mixin
    BackupCommand.StoreOptions store = new BackupCommand.StoreOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        StoreLocation location = store.parseLocation();
        checkArgument(location.database() == null, "`backup switchover` needs store nodes");
        TransportSecurity security = store.tls.loadSecurity();
        Segment first = selectLastCut().readSegment();
        try (RaftShardStream stream = RaftShardStream.connect(security, location.nodeAddresses(), "backup");
                var writer = new BlockingWriter(eventLoop -> location.connectToExistingCluster(eventLoop, security))) {
            if (first.state().clusterId != stream.getLayout().clusterId())
                throw new IOException(path + " has the backup of another store; nothing was changed");
            if (!writer.getLayout().moves().isEmpty())
                throw new IOException("shards are moving; finish `store replica-sets` first; nothing was changed");
            Segment current = waitForCut(
                            stream,
                            cut -> cut.header().number() > first.header().number(),
                            "nothing was changed")
                    .readSegment();
            if (current.state().lastGapMillis != first.state().lastGapMillis)
                throw new IOException("the backup has a new gap, which no standby can pass; nothing was changed");
            stream.recordAction(OperatorAction.SWITCHOVER, "directory=" + path.toAbsolutePath());
            var seal = new SourceSeal(writer);
            seal.sealShards();
            System.out.println("The store is sealed, and its brokers stop.");
            ContinuousBackup.Selection last =
                    waitForCut(stream, cut -> seal.isIncludedIn(cut.collectLeases()), "repeat this command");
            System.out.println("The final cut is as of "
                    + last.getCut().start() + ". Once the standby's directory has "
                    + last.chain().getFile(last.header().number()).getFileName()
                    + ", run `fenceq backup promote` there.");
        }
        return 0;
    }

    /** Writes the cuts itself while no {@code backup follow} is running. */
    private ContinuousBackup.Selection waitForCut(ShardStream stream, Predicate<Segment> isExpected, String advice)
            throws IOException, InterruptedException {
        var directory = new SegmentDirectory(path);
        Instant deadline = Instant.now().plus(CUT_TIMEOUT);
        try (FileChannel lockFile = directory.openLockFile()) {
            BackupFollower follower = null;
            while (Instant.now().isBefore(deadline)) {
                if (follower == null && lockFile.tryLock() != null) {
                    follower = new BackupFollower(
                            stream,
                            directory,
                            BackupFollower.Limits.createDefaults(RETENTION),
                            InstantSource.system(),
                            System.out::println);
                }
                if (follower != null && (follower.readCommits() || (!follower.writeCut() && follower.copyRows())))
                    continue;
                ContinuousBackup.Selection cut = selectLastCut();
                if (isExpected.test(cut.readSegment())) return cut;
                Thread.sleep(POLL_INTERVAL_MILLIS);
            }
        }
        throw new IOException(path + " has got no current cut within " + CUT_TIMEOUT.toSeconds() + " s; " + advice);
    }

    private ContinuousBackup.Selection selectLastCut() throws IOException {
        return new ContinuousBackup(path, null).getSelection();
    }
}
