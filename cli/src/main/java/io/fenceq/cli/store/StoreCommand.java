package io.fenceq.cli.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import io.fenceq.broker.ReplayStart;
import io.fenceq.cli.node.NodeOptions;
import io.fenceq.cli.node.NodeSettings;
import io.fenceq.cli.node.PageServer;
import io.fenceq.store.raft.StoreNode;
import io.fenceq.store.raft.StoreNodeOptions;
import io.fenceq.store.raft.consensus.disk.Disk;
import io.fenceq.store.raft.rpc.ReplicaSet;
import io.fenceq.store.raft.state.StorageResources;
import io.fenceq.transport.Addresses;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Its options are checked in {@link #call}, because picocli would also require them of the subcommands. */
@Command(
        name = "store",
        description = "Run one store node in the foreground. SIGTERM stops it gracefully.",
        showDefaultValues = true,
        preprocessor = NodeSettings.class,
        sortOptions = false,
        subcommands = {
            StoreInitCommand.class,
            StoreReplicasCommand.class,
            StoreReplicaSetsCommand.class,
            StoreVerifyCommand.class,
            StoreRecoverCommand.class
        })
public final class StoreCommand implements Callable<Integer> {
    @Option(names = "--name", paramLabel = "NAME", description = "Required. This node's name in --nodes.")
    public @Nullable String name;

    @Option(names = "--data-dir", paramLabel = "DIR", description = "Required. Holds all of the node's state.")
    @Nullable
    Path dataDirectory;

    @Option(
            names = "--nodes",
            split = "\\s*,\\s*",
            splitSynopsisLabel = ",",
            paramLabel = "NAME=HOST:PORT",
            description =
                    "Required. This node and all others of a new replica set, or at least one of an existing set.")
    void setNodes(List<String> entries) {
        addressByNodeName = new LinkedHashMap<>();
        for (String entry : entries) {
            List<String> pair = Splitter.on('=').limit(2).splitToList(entry);
            if (pair.size() != 2 || addressByNodeName.put(pair.get(0), pair.get(1)) != null) {
                throw new NodeSettings.InvalidSettingException(
                        command, "--nodes must have one entry NAME=HOST:PORT for each name");
            }
        }
    }

    public @Nullable Map<String, String> addressByNodeName;

    @Spec
    @SuppressWarnings("NullAway.Init") // Picocli sets it.
    CommandSpec command;

    @Option(
            names = "--zone",
            paramLabel = "NAME",
            description = "This node's failure domain. No zone may hold a majority of a replica set.")
    @Nullable
    String zone;

    @Option(
            names = "--leader-zones",
            split = "\\s*,\\s*",
            splitSynopsisLabel = ",",
            paramLabel = "ZONE",
            showDefaultValue = Visibility.NEVER,
            description = "The zones that have the leaders and the shards while they can, in order of preference.")
    List<String> leaderZones = new ArrayList<>();

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "The address to listen on, if not this node's address in --nodes.")
    @Nullable
    String listenAddress;

    @Option(
            names = "--http-listen",
            paramLabel = "HOST:PORT",
            description = "The address for /healthz, /readyz and /metrics. Without it, the node has no HTTP port.")
    @Nullable
    String httpListenAddress;

    @Option(
            names = "--shards",
            paramLabel = "N",
            description = "The number of shards. The same on every node and at every start.")
    int shardCount = StoreNodeOptions.DEFAULT_SHARD_COUNT;

    @Option(
            names = "--groups",
            paramLabel = "N",
            description =
                    "The number of Raft groups, fixed at creation. 0 is the cluster's count, or one per host for a new cluster.")
    int groupCount = StoreNodeOptions.AUTOMATIC_GROUP_COUNT;

    @Option(
            names = "--replica-set",
            paramLabel = "INDEX/COUNT",
            description = "The part of the shards that --nodes hold. The same at every start.")
    String replicaSet = ReplicaSet.SINGLE.toString();

    @Option(names = "--memory-mib", paramLabel = "MIB", description = "The memory for caches and write buffers.")
    int memoryMebibytes = (int) (StorageResources.DEFAULT_MEMORY_BUDGET_BYTES >> 20);

    @Option(
            names = "--cache-mib",
            paramLabel = "MIB",
            description = "The memory for the cache and key filters; 0 is a third of --memory-mib.")
    int cacheMebibytes;

    @Option(
            names = "--disk-mib",
            paramLabel = "MIB",
            description = "The share of a shared disk for --data-dir. 0 is the whole disk.")
    int diskMebibytes;

    @Option(
            names = "--single-replica",
            description =
                    "This one-node store never gets other replicas, so a copy of --data-dir starts without `store recover`.")
    boolean isSingleReplica;

    @Mixin
    public NodeOptions node = new NodeOptions();

    public Disk logDisk = new Disk();

    @Override
    public Integer call() throws IOException, InterruptedException {
        StoreNodeOptions options = createNodeOptions();
        node.logging.configureLogging(options.nodeName());
        TransportSecurity security = node.loadSecurity(Stream.of(options.listenAddress(), httpListenAddress)
                .filter(Objects::nonNull)
                .toArray(String[]::new));
        NativeHeapTrimmer.startThread();
        return node.runner.runNode(onFatalError -> startNode(options, security, onFatalError));
    }

    private AutoCloseable startNode(
            StoreNodeOptions options, TransportSecurity security, Consumer<Throwable> onFatalError) throws IOException {
        StoreNode storeNode = StoreNode.start(options, security, onFatalError, logDisk);
        if (httpListenAddress == null) return storeNode;
        try {
            var httpServer =
                    new PageServer(httpListenAddress, security, new StorePages(storeNode::createReport, security));
            // The port closes first, so that a node that hands its groups over does not count as ready.
            return () -> {
                httpServer.close();
                storeNode.close();
            };
        } catch (IOException | RuntimeException e) {
            storeNode.close();
            throw e;
        }
    }

    private StoreNodeOptions createNodeOptions() {
        checkArgument(
                name != null && dataDirectory != null && addressByNodeName != null,
                "store requires --name, --data-dir and --nodes");
        StoreNodeOptions.Builder options = StoreNodeOptions.newBuilder(dataDirectory, name, addressByNodeName)
                .setZone(Strings.nullToEmpty(zone))
                .setLeaderZones(leaderZones)
                .setKeptWhenSlow(node.isKeptWhenSlow)
                .setSingleReplica(isSingleReplica)
                .setQueuePauser(ReplayStart::pauseQueues)
                .setOwnsHeap(true)
                .setShardCount(shardCount)
                .setGroupCount(groupCount)
                .setReplicaSet(ReplicaSet.parseText(replicaSet))
                .setMemoryBudgetBytes((long) memoryMebibytes << 20)
                .setCacheBytes((long) cacheMebibytes << 20)
                .setDiskQuotaBytes((long) diskMebibytes << 20)
                .setWriteTimeouts(node.timeouts.rate, node.timeouts.timeoutMillis);
        if (httpListenAddress != null) Addresses.parseAddress(httpListenAddress);
        if (listenAddress != null) options.setListenAddress(listenAddress);
        return options.build();
    }
}
