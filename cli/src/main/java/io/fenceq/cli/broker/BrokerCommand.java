package io.fenceq.cli.broker;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import io.fenceq.broker.Broker;
import io.fenceq.broker.auth.TokenRegistry;
import io.fenceq.broker.config.BrokerConfig;
import io.fenceq.broker.config.BrokerSecurity;
import io.fenceq.cli.connection.StoreLocation;
import io.fenceq.cli.node.NodeOptions;
import io.fenceq.cli.node.NodeSettings;
import io.fenceq.core.membership.BrokerLocation;
import io.fenceq.store.WriteTimeouts;
import io.fenceq.store.raft.consensus.NodeNames;
import io.fenceq.store.raft.rpc.ReplicaSet;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "broker",
        description = "Run one broker in the foreground. SIGTERM hands its shards over and stops it.",
        showDefaultValues = true,
        preprocessor = NodeSettings.class,
        sortOptions = false)
public final class BrokerCommand implements Callable<Integer> {
    private static final int MAX_WARM_UP_SECONDS = 60;

    @Option(names = "--name", required = true, paramLabel = "NAME", description = "Unique among the brokers.")
    String name = "";

    @Option(
            names = "--store",
            required = true,
            paramLabel = StoreLocation.PARAMETER_LABEL,
            description = StoreLocation.DESCRIPTION,
            showDefaultValue = Visibility.NEVER)
    String store = "";

    @Option(
            names = "--state-dir",
            paramLabel = "DIR",
            defaultValue = "${env:STATE_DIRECTORY:-${sys:user.home}/.local/state/fenceq}",
            description =
                    "With PostgreSQL, records this broker's last commit, so that it detects a loss after its own restart too.")
    @Nullable
    Path stateDirectory;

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

    @Option(
            names = "--client-threads",
            paramLabel = "N",
            description = "Threads for client connections. The default depends on the cores.")
    @Nullable
    Integer clientThreadCount;

    @Option(
            names = "--http-threads",
            paramLabel = "N",
            description =
                    "Further client threads, which get connections only while many are HTTP/1. The default depends on the cores. With --client-threads it is 0.")
    @Nullable
    Integer httpThreadCount;

    @Option(
            names = "--owner-threads",
            paramLabel = "N",
            description =
                    "Threads that own shards. The default depends on the cores. With PostgreSQL it is 1, because each thread has its own connections.")
    @Nullable
    Integer ownerThreadCount;

    @Option(
            names = "--batch-millis",
            paramLabel = "N",
            description = "Under load, send once in N ms, at most 10. For large clusters that the packet rate limits.")
    int batchMillis;

    @Option(
            names = "--zone",
            paramLabel = "NAME",
            description =
                    "This broker's zone or region. It owns the shards that store nodes with this --zone, or on its host, lead.")
    @Nullable
    String zone;

    @Option(
            names = "--preferred-replica-set",
            paramLabel = "INDEX/COUNT",
            description = "Own mostly the shards of this replica set.")
    @Nullable
    String preferredReplicaSet;

    @Option(
            names = "--warm-up-seconds",
            paramLabel = "N",
            description = "Run tasks in this process for N seconds before joining, so that the JVM compiles the code."
                    + " The default is 0 with fewer than 4 cores.")
    int warmUpSeconds = Runtime.getRuntime().availableProcessors() < 4 ? 0 : 10;

    @Option(names = "--tokens", paramLabel = "FILE", description = "Require clients to present one of these tokens.")
    @Nullable
    Path tokensFile;

    @Option(
            names = "--allowed-host",
            split = "\\s*,\\s*",
            splitSynopsisLabel = ",",
            paramLabel = "HOST",
            description = "Further DNS names under which clients reach this broker, such as a load balancer's.")
    List<String> allowedHosts = new ArrayList<>();

    @Mixin
    NodeOptions node = new NodeOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkArgument(
                warmUpSeconds >= 0 && warmUpSeconds <= MAX_WARM_UP_SECONDS,
                "--warm-up-seconds must be 0 to %s but is %s",
                MAX_WARM_UP_SECONDS,
                warmUpSeconds);
        StoreLocation location =
                StoreLocation.parse(store, new WriteTimeouts(node.timeouts.rate, node.timeouts.timeoutMillis));
        int coreCount = Runtime.getRuntime().availableProcessors();
        BrokerConfig config = new BrokerConfig(
                name,
                listenAddress,
                peerListenAddress,
                advertisedHost,
                requireNonNullElse(clientThreadCount, BrokerConfig.computeClientThreadCount(coreCount)),
                requireNonNullElse(
                        httpThreadCount,
                        clientThreadCount == null ? BrokerConfig.computeHttpThreadCount(coreCount) : 0),
                BrokerConfig.getDefaultBufferBudgetBytes(),
                Duration.ofMillis(batchMillis),
                parseLocation(coreCount),
                requireNonNullElse(
                        ownerThreadCount,
                        location.database() == null ? BrokerConfig.computeOwnerThreadCount(coreCount) : 1),
                node.isKeptWhenSlow);
        node.logging.configureLogging(name);
        BrokerSecurity security = loadSecurity();
        return node.runner.runNode(onFatalError -> {
            if (warmUpSeconds > 0) runWarmUp();
            return Broker.start(
                    config,
                    security,
                    eventLoop -> location.connect(eventLoop, security.transport(), name, stateDirectory),
                    onFatalError);
        });
    }

    private BrokerLocation parseLocation(int coreCount) {
        if (!Strings.isNullOrEmpty(zone)) NodeNames.checkName("zone", zone);
        ReplicaSet set = preferredReplicaSet == null ? ReplicaSet.SINGLE : ReplicaSet.parseText(preferredReplicaSet);
        return new BrokerLocation(Strings.nullToEmpty(zone), set.index(), set.count(), coreCount);
    }

    private void runWarmUp() throws IOException, InterruptedException {
        var logger = LoggerFactory.getLogger(BrokerCommand.class);
        try {
            logger.debug("The warm-up ran {} tasks", BrokerWarmUp.runTasks(Duration.ofSeconds(warmUpSeconds)));
        } catch (CompletionException e) {
            logger.warn("A request of the warm-up failed, so this broker starts cold: {}", e.getMessage());
        }
        // Promoted garbage of the warm-up would keep its young objects alive in the first collections under load.
        System.gc();
    }

    private BrokerSecurity loadSecurity() throws IOException {
        TransportSecurity transport = node.loadSecurity(listenAddress, peerListenAddress);
        if (tokensFile == null) node.listenPolicy.checkUnprotectedAddress(listenAddress, "--tokens");
        return new BrokerSecurity(transport, tokensFile == null ? null : new TokenRegistry(tokensFile), allowedHosts);
    }
}
