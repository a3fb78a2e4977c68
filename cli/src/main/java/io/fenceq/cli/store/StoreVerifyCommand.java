package io.fenceq.cli.store;

import io.fenceq.cli.connection.NodeTlsOptions;
import io.fenceq.store.raft.client.StoreAdmin;
import io.fenceq.store.raft.consensus.ChecksumReport;
import io.fenceq.store.raft.rpc.ClusterDescription;
import io.fenceq.store.raft.rpc.NodeStatus;
import io.fenceq.transport.Handshake;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "verify",
        description = "Compare checksums of the replicas' whole state at one log index, while the store serves.",
        showDefaultValues = true)
final class StoreVerifyCommand implements Callable<Integer> {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(10);

    @Option(
            names = "--address",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "One or more replicas.")
    List<String> addresses = List.of();

    @Option(names = "--timeout-seconds", paramLabel = "N", description = "How long to wait for each group.")
    int timeoutSeconds = 600;

    @Mixin
    NodeTlsOptions tls = new NodeTlsOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        StoreAdmin admin = tls.createStoreAdmin();
        NodeStatus status = admin.getStatus(addresses.get(0), STATUS_TIMEOUT);
        for (String address : addresses.subList(1, addresses.size())) {
            long clusterId = admin.getStatus(address, STATUS_TIMEOUT).clusterId();
            if (clusterId != status.clusterId() && clusterId != Handshake.UNKNOWN_CLUSTER_ID) {
                throw new IOException(addresses.get(0) + " and " + address
                        + " are in different replica sets; verify one set at a time");
            }
        }
        // Only a leader compares checksums, and it need not be among the given addresses.
        ClusterDescription cluster = admin.describeCluster(addresses.get(0), STATUS_TIMEOUT);
        admin = admin.withExpectedNodes(cluster.replicas());
        List<String> allAddresses = Stream.concat(addresses.stream(), cluster.replicaAddresses().stream())
                .distinct()
                .toList();
        for (int group = 0; group < status.groups().size(); group++) {
            ChecksumReport report =
                    admin.compareChecksums(allAddresses, status.clusterId(), group, Duration.ofSeconds(timeoutSeconds));
            System.out.println(checkReport(status, group, report));
        }
        return 0;
    }

    /** Returns the line for a group whose members agree. Groups have different members after a partly applied change. */
    static String checkReport(NodeStatus status, int group, ChecksumReport report) throws IOException {
        if (report.hasMismatch()) {
            throw new IOException("the replicas of group " + group + " differ at index " + report.index() + ": "
                    + new TreeMap<>(report.checksumByNode()));
        }
        List<String> replicaNames = status.groups().get(group).replicaNames();
        if (!report.checksumByNode().keySet().containsAll(replicaNames)) {
            throw new IOException("only " + report.checksumByNode().keySet() + " of " + replicaNames
                    + " returned a checksum for group " + group);
        }
        return "Group " + group + ": " + new TreeSet<>(report.checksumByNode().keySet()) + " agree at index "
                + report.index();
    }
}
