package io.fenceq.cli.store;

import io.fenceq.cli.backup.DataLossWriter;
import io.fenceq.cli.connection.NodeTlsOptions;
import io.fenceq.store.raft.client.StoreAdmin;
import io.fenceq.store.raft.rpc.ClusterDescription;
import io.fenceq.store.raft.rpc.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "recover",
        description = "After a majority of the replicas have permanently lost their data, continue from what remains.")
final class StoreRecoverCommand implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final String CONSEQUENCES = """
            The remaining replica may lack any write that only the lost replicas had stored:
            - Confirmed tasks may be lost, and completed tasks may run again.
            - Epochs and attempt numbers jump ahead, so that no task ID, receipt or fencing token is used again.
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

    @Option(
            names = "--outdated-copies",
            description = "All replicas were rolled back by block-level snapshots, which the store cannot detect.")
    boolean hasOutdatedCopies;

    @Mixin
    NodeTlsOptions tls = new NodeTlsOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        StoreAdmin admin = tls.createStoreAdmin();

        ClusterDescription cluster = describeReplicaSet(admin);
        admin = admin.withExpectedNodes(cluster.replicas());
        boolean isRecoveryNeeded = hasOutdatedCopies;
        for (String address : addresses) {
            List<String> findings =
                    new ArrayList<>(admin.recoverMajority(address, /* isLossAccepted= */ false, TIMEOUT));
            if (admin.isRecoveryLocked(address, TIMEOUT)) findings.add("an earlier recovery is unfinished");
            findings.forEach(finding -> System.out.println(address + ": " + finding));
            isRecoveryNeeded |= !findings.isEmpty();
        }
        if (!isRecoveryNeeded) {
            // The command can be interrupted after its last step, and is then run again.
            if (hasLeaders(admin) && DataLossWriter.isMarkedAndUnused(cluster, tls.loadSecurity())) {
                System.out.println("The store has already recovered. Start the brokers.");
                return 0;
            }
            throw new IOException(
                    "no replica is waiting for this command. Either no majority is lost, or not every replica is running");
        }
        System.out.println(CONSEQUENCES);
        if (!isLossAccepted) throw new IOException("nothing was changed; add --accept-data-loss to recover");

        // Any replica can become the leader, so all of them refuse brokers before the first one resumes.
        for (String address : addresses) admin.setRecoveryLock(address, /* isLocked= */ true, TIMEOUT);
        for (String address : addresses) admin.recoverMajority(address, /* isLossAccepted= */ true, TIMEOUT);
        System.out.println("The replicas are recovering. If this command is interrupted, run it again.");
        DataLossWriter.markShards(cluster, tls.loadSecurity());
        for (String address : addresses) admin.setRecoveryLock(address, /* isLocked= */ false, TIMEOUT);
        System.out.println("The store has recovered. Start the brokers.");
        return 0;
    }

    private boolean hasLeaders(StoreAdmin admin) throws IOException, InterruptedException {
        return admin.getStatus(addresses.get(0), TIMEOUT).groups().stream()
                .allMatch(group -> group.leaderName() != null);
    }

    /** Fails unless the addresses belong to one replica set, and cover all of its replicas. */
    private ClusterDescription describeReplicaSet(StoreAdmin admin) throws IOException, InterruptedException {
        ClusterDescription cluster = admin.describeCluster(addresses.get(0), TIMEOUT);
        Set<String> missingNames = new TreeSet<>();
        Set<String> listedNames = new TreeSet<>();
        for (String address : addresses) {
            NodeStatus status = admin.getStatus(address, TIMEOUT);
            if (admin.describeCluster(address, TIMEOUT).layout().clusterId()
                    != cluster.layout().clusterId()) {
                throw new IOException(address + " and " + addresses.get(0)
                        + " are in different replica sets; recover one set at a time");
            }
            listedNames.add(status.nodeName());
            missingNames.addAll(status.replicaNames());
        }
        missingNames.removeAll(listedNames);
        if (!missingNames.isEmpty())
            throw new IOException("--address must list every replica, but lacks " + missingNames);
        return cluster;
    }
}
