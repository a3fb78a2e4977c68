package io.fenceq.cli.store;

import com.google.common.collect.Sets;
import io.fenceq.cli.connection.NodeTlsOptions;
import io.fenceq.store.raft.client.StoreAdmin;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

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

    @Option(names = "--timeout-seconds", paramLabel = "N", description = "How long to wait for the change.")
    int timeoutSeconds = 600;

    @Mixin
    NodeTlsOptions tls = new NodeTlsOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Set<String> conflictingNames = Sets.intersection(addedNames, removedNames);
        if (!conflictingNames.isEmpty()) {
            throw new IOException("--add and --remove both name " + conflictingNames + "; nothing was changed");
        }
        StoreAdmin admin = tls.createStoreAdmin();
        String nodeName = admin.getStatus(address, STATUS_TIMEOUT).nodeName();
        if (removedNames.contains(nodeName)) {
            // A removed replica knows no leader, so it could not repeat or finish the change.
            throw new IOException("--address must be a replica that stays, but " + address + " is " + nodeName
                    + "; nothing was changed");
        }
        if (!addedNames.isEmpty() || !removedNames.isEmpty()) {
            admin.changeReplicas(address, addedNames, removedNames, Duration.ofSeconds(timeoutSeconds));
        }
        admin.getStatus(address, STATUS_TIMEOUT).getReplicaNames().forEach(System.out::println);
        return 0;
    }
}
