package io.fenceq.cli.store;

import static com.google.common.base.Preconditions.checkArgument;

import io.fenceq.cli.connection.NodeTlsOptions;
import io.fenceq.store.ReplicaSetEntry;
import io.fenceq.store.StoreLayout;
import io.fenceq.store.raft.client.ReplicaSetAdmin;
import io.fenceq.transport.Addresses;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "replica-sets",
        description = "List, add or remove the store's replica sets, and move the shards. A repeat continues a change.",
        sortOptions = false)
final class StoreReplicaSetsCommand implements Callable<Integer> {
    private static final int MAX_PARALLEL_MOVE_COUNT = 64;

    @Option(
            names = "--address",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "A node of the store. Before the first change of its sets, a node of each set.")
    List<String> addresses = List.of();

    @Option(
            names = "--add",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "A node of each set to add. The set must be initialized and unused.")
    List<String> addedAddresses = List.of();

    @Option(names = "--remove", split = ",", paramLabel = "INDEX", description = "The sets to empty and remove.")
    Set<Integer> removedIndexes = new HashSet<>();

    @Option(
            names = "--parallel-moves",
            paramLabel = "N",
            description = "How many shards are copied at once. The default is ${DEFAULT-VALUE}.")
    int parallelMoveCount = MoveDisplay.DEFAULT_PARALLEL_MOVE_COUNT;

    @Mixin
    NodeTlsOptions tls = new NodeTlsOptions();

    @Spec
    CommandSpec specification = CommandSpec.create();

    @Override
    public Integer call() throws IOException, InterruptedException {
        try {
            checkOptions();
        } catch (IllegalArgumentException e) {
            throw new ParameterException(specification.commandLine(), e.getMessage(), e);
        }
        try (var admin = new ReplicaSetAdmin(tls.loadSecurity(), addresses);
                var display = new MoveDisplay(parallelMoveCount)) {
            StoreLayout previous = admin.readLayout();
            for (int index : removedIndexes) {
                if (previous.findSet(index) == null) System.out.println("The store has no replica set " + index + ".");
            }
            removedIndexes.removeIf(index -> previous.findSet(index) == null);
            if (addedAddresses.isEmpty() && removedIndexes.isEmpty()) {
                MoveDisplay.printSets(previous);
                return 0;
            }
            StoreLayout layout = admin.changeSets(addedAddresses, removedIndexes, display);
            MoveDisplay.printSets(layout);
            for (ReplicaSetEntry set : previous.sets()) {
                if (layout.findSetById(set.id()) == null)
                    System.out.println("Replica set " + set.index() + " has been removed. Its nodes may be stopped.");
            }
        }
        return 0;
    }

    private void checkOptions() {
        checkArgument(
                parallelMoveCount >= 1 && parallelMoveCount <= MAX_PARALLEL_MOVE_COUNT,
                "--parallel-moves must be 1 to %s but is %s",
                MAX_PARALLEL_MOVE_COUNT,
                parallelMoveCount);
        for (int index : removedIndexes) checkArgument(index >= 0, "--remove must not be negative but is %s", index);
        addedAddresses.forEach(Addresses::parseAddress);
    }
}
