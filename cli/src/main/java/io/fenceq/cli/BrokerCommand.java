package io.fenceq.cli;

import io.fenceq.broker.Broker;
import io.fenceq.broker.BrokerConfig;
import io.fenceq.store.raft.client.RaftStoreClient;
import io.fenceq.transport.Addresses;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "broker",
        description = "Run one broker in the foreground. SIGTERM hands its shards over and stops it.",
        showDefaultValues = true,
        sortOptions = false)
final class BrokerCommand implements Callable<Integer> {
    @Option(names = "--name", required = true, paramLabel = "NAME", description = "Unique among the brokers.")
    String name = "";

    @Option(
            names = "--store",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The addresses of the store nodes.")
    List<String> storeAddresses = List.of();

    @Option(names = "--listen", paramLabel = "HOST:PORT", description = "The address for gRPC and HTTP clients.")
    String listenAddress = "127.0.0.1:7400";

    @Option(
            names = "--peer-listen",
            paramLabel = "HOST:PORT",
            description = "The address for other brokers. Port 0 selects a free port.")
    String peerListenAddress = "127.0.0.1:0";

    @Option(
            names = "--advertise-host",
            paramLabel = "HOST",
            description = "The host under which others reach this broker, if not the one that it listens on.")
    @Nullable
    String advertisedHost;

    @Option(names = "--client-threads", paramLabel = "N", description = "Threads for client connections.")
    int clientThreadCount = BrokerConfig.getDefaultClientThreadCount();

    @Mixin
    ListenPolicy listenPolicy = new ListenPolicy();

    @Mixin
    NodeRunner runner = new NodeRunner();

    @Override
    public Integer call() throws IOException, InterruptedException {
        storeAddresses.forEach(Addresses::parseAddress);
        BrokerConfig config = new BrokerConfig(
                name,
                listenAddress,
                peerListenAddress,
                advertisedHost,
                clientThreadCount,
                BrokerConfig.getDefaultBufferBudgetBytes());
        listenPolicy.checkUnprotectedAddress(listenAddress, "TLS and tokens");
        listenPolicy.checkUnprotectedAddress(peerListenAddress, "TLS");
        return runner.runNode(onFatalError -> Broker.start(
                config,
                eventLoop -> RaftStoreClient.connect(eventLoop, TransportSecurity.PLAINTEXT, storeAddresses, name),
                onFatalError));
    }
}
