package io.fenceq.cli.store;

import com.google.common.collect.Sets;
import io.fenceq.cli.connection.NodeTlsOptions;
import io.fenceq.store.raft.client.ReplicaSetAdmin;
import io.fenceq.store.raft.client.StoreAdmin;
import io.fenceq.store.raft.rpc.NodeStatus;
import io.fenceq.transport.Addresses;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "replicas", description = "List, add or remove the store's replicas.", showDefaultValues = true)
final class StoreReplicasCommand implements Callable<Integer> {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(10);

    @Option(names = "--address", required = true, paramLabel = "HOST:PORT", description = "A replica that stays.")
    String address = "";

    @Option(
            names = "--add",
            split = ",",
            paramLabel = "NAME",
            description = "Running nodes with a current replica in their --nodes.")
    Set<String> addedNames = new HashSet<>();

    @Option(names = "--remove", split = ",", paramLabel = "NAME", description = "Current replicas.")
    Set<String> removedNames = new HashSet<>();

    @Option(
            names = "--other-sets",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "A node of each other replica set, if all nodes of any set have new addresses.")
    List<String> otherAddresses = List.of();

    @Option(names = "--timeout-seconds", paramLabel = "N", description = "How long to wait for the change.")
    int timeoutSeconds = 600;

    @Spec
    @SuppressWarnings("NullAway.Init") // picocli sets it.
    CommandSpec spec;

    @Mixin
    NodeTlsOptions tls = new NodeTlsOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Set<String> conflictingNames = Sets.intersection(addedNames, removedNames);
        if (!conflictingNames.isEmpty()) {
            throw new IOException("--add and --remove both name " + conflictingNames + "; nothing was changed");
        }
        otherAddresses.forEach(Addresses::parseAddress);
        StoreAdmin admin = tls.createStoreAdmin();
        String nodeName = admin.getStatus(address, STATUS_TIMEOUT).nodeName();
        if (removedNames.contains(nodeName)) {
            // A removed replica knows no leader, so it could not repeat or finish the change.
            throw new IOException("--address must be a replica that stays, but " + address + " is " + nodeName
                    + "; nothing was changed");
        }
        if (!addedNames.isEmpty() || !removedNames.isEmpty()) {
            admin.changeReplicas(address, addedNames, removedNames, Duration.ofSeconds(timeoutSeconds));
            if (admin.describeCluster(address, STATUS_TIMEOUT).findStoredLayout() != null) updateLayout();
        }
        NodeStatus status = admin.getStatus(address, STATUS_TIMEOUT);
        for (String name : status.getReplicaNames()) spec.commandLine().getOut().println(describeReplica(status, name));
        return 0;
    }

    private void updateLayout() throws IOException, InterruptedException {
        List<String> seedAddresses =
                Stream.concat(Stream.of(address), otherAddresses.stream()).toList();
        try (var sets = new ReplicaSetAdmin(tls.loadSecurity(), seedAddresses)) {
            sets.updateAddresses();
        } catch (IOException e) {
            throw new IOException(
                    "the replicas have changed, but the store's layout still has the old ones: " + e.getMessage()
                            + "; run this command again once all replica sets answer. If a set has new addresses,"
                            + " give a node of each other set as --other-sets",
                    e);
        }
    }

    /** Adds the replica's groups to its name if a partly applied change has left it in only some. */
    private static String describeReplica(NodeStatus status, String name) {
        List<Integer> groups = IntStream.range(0, status.groups().size())
                .filter(group -> status.groups().get(group).replicaNames().contains(name))
                .boxed()
                .toList();
        return groups.size() == status.groups().size() ? name : name + " (only in the groups " + groups + ")";
    }
}
