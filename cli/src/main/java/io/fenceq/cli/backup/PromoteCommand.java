package io.fenceq.cli.backup;

import io.fenceq.cli.connection.StoreLocation;
import io.fenceq.store.raft.client.RaftShardStream;
import io.fenceq.store.raft.rpc.OperatorAction;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "promote",
        description = "Bring a standby to the last intact cut of its directory, and open it to brokers.")
final class PromoteCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIRECTORY", description = "The directory that the standby follows.")
    Path path = Path.of("");

    @Mixin
    BackupCommand.StoreOptions store = new BackupCommand.StoreOptions();

    @Mixin
    UntilOption until = new UntilOption();

    @Option(
            names = "--source-stopped",
            description =
                    "Confirm that the old cluster is stopped permanently. The queues start paused, for a replay. Omit it in a planned switchover.")
    boolean isSourceStopped;

    @Override
    public Integer call() throws IOException, InterruptedException {
        StoreLocation location = store.parseLocation();
        TransportSecurity security = store.tls.loadSecurity();
        Promotion.Result result;
        try (var writer = new BlockingWriter(eventLoop -> location.connectToExistingCluster(eventLoop, security))) {
            if (location.database() == null) {
                try (var stream = RaftShardStream.connect(security, location.nodeAddresses(), "backup")) {
                    stream.recordAction(
                            OperatorAction.PROMOTE_STANDBY,
                            "directory=" + path.toAbsolutePath() + " sourceStopped=" + isSourceStopped);
                }
            }
            result = new Promotion(writer, new SegmentDirectory(path), System.out::println)
                    .promoteStandby(until.time, isSourceStopped);
        }
        if (result.isLossless()) {
            System.out.println(
                    "Promoted the standby at the final cut of its source. Nothing is lost, and no replay is needed. Start the brokers.");
        } else {
            BackupCommand.printRestoreAdvice("Promoted the standby, whose last cut is as of " + result.cutTime(), path);
        }
        return 0;
    }
}
