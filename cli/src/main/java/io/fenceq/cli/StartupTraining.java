package io.fenceq.cli;

import io.fenceq.broker.Broker;
import io.fenceq.broker.BrokerConfig;
import io.fenceq.broker.BrokerSecurity;
import io.fenceq.client.FenceqClient;
import io.fenceq.client.TaskRequest;
import io.fenceq.client.WorkerOptions;
import io.fenceq.store.raft.StoreNode;
import io.fenceq.store.raft.StoreNodeOptions;
import io.fenceq.store.raft.client.RaftStoreClient;
import io.fenceq.store.raft.client.StoreAdmin;
import io.fenceq.transport.TransportSecurity;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Carries one task through a store node and a broker in this process. bin/fenceq saves the classes that this loads in a
 * class data sharing archive, which halves the start-up time of every node.
 */
final class StartupTraining {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final String NAME = "training";
    private static final long MEMORY_BUDGET_BYTES = 64 << 20;

    private StartupTraining() {}

    /** The one argument is a new directory for the store. */
    public static void main(String[] arguments) {
        try {
            carryTask(Path.of(arguments[0]));
        } catch (Exception e) {
            NodeRunner.haltProcess(e);
        }
        System.exit(0);
    }

    private static void carryTask(Path dataDirectory) throws Exception {
        FenceqCommand.createCommandLine().getUsageMessage();
        String storeAddress;
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            storeAddress = "127.0.0.1:" + socket.getLocalPort();
        }
        StoreNodeOptions storeOptions = StoreNodeOptions.of(dataDirectory, NAME, Map.of(NAME, storeAddress))
                .withShardCount(16)
                .withMemoryBudgetBytes(MEMORY_BUDGET_BYTES);
        BrokerConfig brokerConfig = new BrokerConfig(NAME, "127.0.0.1:0", "127.0.0.1:0", null, 1, MEMORY_BUDGET_BYTES);
        try (StoreNode unusedStore =
                StoreNode.start(storeOptions, TransportSecurity.PLAINTEXT, NodeRunner::haltProcess)) {
            new StoreAdmin(TransportSecurity.PLAINTEXT).initializeCluster(storeAddress, TIMEOUT);
            try (Broker broker = Broker.start(
                            brokerConfig,
                            BrokerSecurity.NONE,
                            eventLoop -> RaftStoreClient.connect(
                                    eventLoop, TransportSecurity.PLAINTEXT, List.of(storeAddress), NAME),
                            NodeRunner::haltProcess);
                    FenceqClient client = FenceqClient.connect(broker.getHttpAddress())) {
                client.createQueue(NAME, NAME);
                client.enqueueTask(NAME, TaskRequest.of(NAME, NAME).withOrderingKey(NAME));
                CompletableFuture<Boolean> handled = new CompletableFuture<>();
                try (var unusedWorker =
                        client.startWorker(NAME, WorkerOptions.getDefaults(), task -> handled.complete(true))) {
                    handled.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
                }
            }
        }
    }
}
