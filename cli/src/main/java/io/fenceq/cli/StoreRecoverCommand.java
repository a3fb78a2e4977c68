package io.fenceq.cli;

import io.fenceq.store.raft.client.StoreAdmin;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "recover",
        description = "After a majority of the replicas have lost their data for good, continue from what remains.")
final class StoreRecoverCommand implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final String CONSEQUENCES = """
            The remaining replica may lack any write that only the lost replicas had stored:
            - Confirmed tasks may be lost, and completed tasks may run again.
            - Task IDs and fencing tokens of the lost writes may be used again. To rule that out, back the recovered
              store up and restore it into a new store, before any broker starts.
            If a lost disk can still be brought back, start its node with it instead; then nothing is lost.
            Stop all brokers first.""";

    @Option(
            names = "--address",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "All replicas. They must be running, the lost ones with empty directories.")
    List<String> addresses = List.of();

    @Option(names = "--accept-data-loss", description = "Recover. Without it, only show what may be lost.")
    boolean isLossAccepted;

    @Mixin
    NodeTlsOptions tls = new NodeTlsOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        StoreAdmin admin = tls.createStoreAdmin();
        int waitingCount = 0;
        for (String address : addresses) {
            List<String> findings = admin.recoverMajority(address, /* isLossAccepted= */ false, TIMEOUT);
            findings.forEach(finding -> System.out.println(address + ": " + finding));
            waitingCount += findings.size();
        }
        if (waitingCount == 0) {
            throw new IOException(
                    "no replica is waiting for this command. Either no majority is lost, or not every replica is running");
        }
        System.out.println(CONSEQUENCES);
        if (!isLossAccepted) throw new IOException("nothing was changed; add --accept-data-loss to recover");
        for (String address : addresses) admin.recoverMajority(address, /* isLossAccepted= */ true, TIMEOUT);
        System.out.println(
                "The replicas are recovering. Each logs \"caught up with the other replicas\" when it is done.");
        return 0;
    }
}
