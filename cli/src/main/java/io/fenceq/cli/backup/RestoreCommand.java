package io.fenceq.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import io.fenceq.cli.connection.StoreLocation;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.nio.file.Files;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restore",
        description =
                "Write a backup into a new store, before any broker has connected to it. Every queue starts paused.")
final class RestoreCommand implements Callable<Integer> {
    private static final long POLL_INTERVAL_MILLIS = 200;
    private static final long MAX_POLL_INTERVAL_MILLIS = 2_000;

    @Mixin
    BackupCommand.BackupParameters parameters = new BackupCommand.BackupParameters();

    @Mixin
    BackupCommand.StoreOptions store = new BackupCommand.StoreOptions();

    @Option(
            names = "--follow",
            description = "Keep the store current as a standby of a continuous backup, until `backup promote`.")
    boolean isFollowing;

    @Mixin
    MetricsOptions metrics = new MetricsOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkArgument(isFollowing || metrics.httpListenAddress == null, "--http-listen needs --follow");
        StoreLocation location = store.parseLocation();
        TransportSecurity security = store.tls.loadSecurity();
        metrics.checkAddress(security);
        if (isFollowing) return FollowCommand.runUntilStopped(() -> followBackup(location, security));
        BackupCommand.restoreBackup(parameters.locateBackup(), location, security);
        return 0;
    }

    /** Returns only by throwing. */
    private int followBackup(StoreLocation location, TransportSecurity security)
            throws IOException, InterruptedException {
        checkArgument(parameters.until.time == null, "--follow excludes --until");
        checkArgument(
                Files.isDirectory(parameters.path),
                "--follow needs the directory of a continuous backup, but %s is none",
                parameters.path);
        ContinuousBackup backup = waitForCut();
        int shardCount = backup.readShardCount();
        try (var writer =
                new BlockingWriter(eventLoop -> location.connectForRestore(eventLoop, security, shardCount))) {
            var follower = new StandbyFollower(
                    Standby.startFollowing(new ShardTenures(writer), backup), FollowCommand::printEvent);
            FollowCommand.printEvent("The store is a standby of " + parameters.path + ".");
            try (var unusedServer = metrics.startServer(security, follower::getStatus)) {
                while (true) {
                    var poll = Stopwatch.createStarted();
                    // Listing a week of files takes longer than the interval, and should not occupy a core.
                    if (!follower.applyNextCut())
                        Thread.sleep(Math.max(
                                POLL_INTERVAL_MILLIS,
                                Math.min(
                                        MAX_POLL_INTERVAL_MILLIS,
                                        4 * poll.elapsed().toMillis())));
                }
            }
        }
    }

    private ContinuousBackup waitForCut() throws InterruptedException {
        var backup = new ContinuousBackup(parameters.path, null);
        for (boolean isFirstTry = true; ; isFirstTry = false) {
            try {
                backup.getSelectedCut();
                return backup;
            } catch (IOException e) {
                if (isFirstTry) FollowCommand.printEvent("Waiting: " + e.getMessage());
                Thread.sleep(POLL_INTERVAL_MILLIS);
            }
        }
    }
}
