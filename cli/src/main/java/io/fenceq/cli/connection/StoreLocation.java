package io.fenceq.cli.connection;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import io.fenceq.store.Store;
import io.fenceq.store.StoreExporter;
import io.fenceq.store.WriteTimeouts;
import io.fenceq.store.postgres.DatabaseUrl;
import io.fenceq.store.postgres.PostgresExporter;
import io.fenceq.store.postgres.PostgresStore;
import io.fenceq.store.raft.StoreNodeOptions;
import io.fenceq.store.raft.client.RaftStoreClient;
import io.fenceq.store.raft.client.RaftStoreExporter;
import io.fenceq.transport.Addresses;
import io.fenceq.transport.TransportSecurity;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The value of --store: either the addresses of store nodes or a database. */
public record StoreLocation(
        List<String> nodeAddresses, @Nullable DatabaseUrl database, WriteTimeouts timeouts) {
    public static final String PARAMETER_LABEL = "NODES|URL";
    public static final String DESCRIPTION = "The store nodes, as HOST:PORT,..., or a PostgreSQL database, as"
            + " jdbc:postgresql://HOST/DATABASE?user=USER&sslmode=verify-full.";
    private static final Pattern ADDRESS_PATTERN = Pattern.compile("([\\w.-]+|\\[[\\w.:%-]+]):\\d{1,5}");

    /** This is not a picocli converter, whose error would quote a URL with its password. */
    public static StoreLocation parse(String value, WriteTimeouts timeouts) {
        if (DatabaseUrl.isUrl(value)) return new StoreLocation(List.of(), DatabaseUrl.parse(value), timeouts);
        checkArgument(timeouts.rate() == 0, "give --store-timeout-rate to the store nodes, not to the broker");
        List<String> addresses = Splitter.on(',').trimResults().splitToList(value);
        checkArgument(
                addresses.stream().allMatch(ADDRESS_PATTERN.asMatchPredicate()),
                "--store must have the form HOST:PORT,... or jdbc:postgresql://HOST/DATABASE");
        addresses.forEach(Addresses::parseAddress);
        return new StoreLocation(addresses, null, timeouts);
    }

    /** Only a database's client uses {@code stateDirectory}. */
    public CompletableFuture<Store> connect(
            EventLoop eventLoop, TransportSecurity security, String clientName, @Nullable Path stateDirectory) {
        return database != null
                ? PostgresStore.connect(
                        eventLoop, database, StoreNodeOptions.DEFAULT_SHARD_COUNT, timeouts, stateDirectory)
                : RaftStoreClient.connect(eventLoop, security, nodeAddresses, clientName);
    }

    /** Changes no existing cluster. {@code shardCount} applies only to a database that holds no cluster yet. */
    public CompletableFuture<Store> connectForRestore(EventLoop eventLoop, TransportSecurity security, int shardCount) {
        return database != null
                ? PostgresStore.connectForRestore(eventLoop, database, shardCount)
                : RaftStoreClient.connect(eventLoop, security, nodeAddresses, "restore");
    }

    /** Creates and migrates nothing. */
    public CompletableFuture<Store> connectToExistingCluster(EventLoop eventLoop, TransportSecurity security) {
        return database != null
                ? PostgresStore.connectToExistingCluster(eventLoop, database)
                : RaftStoreClient.connect(eventLoop, security, nodeAddresses, "restore");
    }

    public StoreExporter openExporter(TransportSecurity security) throws IOException, InterruptedException {
        return database != null ? new PostgresExporter(database) : new RaftStoreExporter(security, nodeAddresses);
    }
}
