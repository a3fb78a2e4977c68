package io.fenceq.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import io.fenceq.store.postgres.DatabaseUrl;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The shape of a {@link LocalCluster}.
 *
 * @param storeCount the store nodes of each replica set
 * @param basePort the first of {@link #getPortCount} consecutive ports; 0 selects a free range
 * @param storeTimeoutRate the fraction of write requests that the store answers with an unknown outcome
 * @param databaseUrl the JDBC URL of a database that replaces the store nodes, or null
 */
public record ClusterOptions(
        Path dataDirectory,
        int brokerCount,
        int storeCount,
        int basePort,
        double storeTimeoutRate,
        long storeTimeoutMillis,
        @Nullable String databaseUrl,
        int replicaSetCount) {
    private static final int MAX_BROKER_COUNT = 1000;
    private static final int MAX_STORE_COUNT = 7;
    private static final int MAX_REPLICA_SET_COUNT = 32;
    private static final int MAX_PORT = 65_535;

    public ClusterOptions {
        dataDirectory = dataDirectory.toAbsolutePath().normalize();
        checkCounts(brokerCount, replicaSetCount);
        if (databaseUrl == null) {
            checkRange("--stores", storeCount, 1, MAX_STORE_COUNT);
        } else {
            checkArgument(
                    replicaSetCount == 1, "a database has no replica sets, but --replica-sets is %s", replicaSetCount);
            storeCount = 0;
            checkArgument(
                    !DatabaseUrl.parse(databaseUrl).hasPassword(),
                    "a password in --store would be written to cluster.json; put it in ~/.pgpass or in the file that PGPASSFILE names");
        }
        checkRange("--base-port", basePort, 0, MAX_PORT + 1 - getPortCount(brokerCount, storeCount * replicaSetCount));
        checkRange("--store-timeout-millis", storeTimeoutMillis, 1, Integer.MAX_VALUE);
        checkArgument(
                storeTimeoutRate >= 0 && storeTimeoutRate <= 1,
                "--store-timeout-rate must be 0 to 1 but is %s",
                storeTimeoutRate);
    }

    /** A cluster with a database or one replica set. */
    public ClusterOptions(
            Path dataDirectory,
            int brokerCount,
            int storeCount,
            int basePort,
            double storeTimeoutRate,
            long storeTimeoutMillis,
            @Nullable String databaseUrl) {
        this(dataDirectory, brokerCount, storeCount, basePort, storeTimeoutRate, storeTimeoutMillis, databaseUrl, 1);
    }

    /** A cluster with store nodes. */
    public ClusterOptions(
            Path dataDirectory,
            int brokerCount,
            int storeCount,
            int basePort,
            double storeTimeoutRate,
            long storeTimeoutMillis) {
        this(dataDirectory, brokerCount, storeCount, basePort, storeTimeoutRate, storeTimeoutMillis, null);
    }

    int getPortCount() {
        return getPortCount(brokerCount, storeCount * replicaSetCount);
    }

    static void checkCounts(int brokerCount, int replicaSetCount) {
        checkRange("--brokers", brokerCount, 1, MAX_BROKER_COUNT);
        checkRange("--replica-sets", replicaSetCount, 1, MAX_REPLICA_SET_COUNT);
    }

    private static int getPortCount(int brokerCount, int storeCount) {
        return 2 * (brokerCount + storeCount);
    }

    private static void checkRange(String name, long value, long minimum, long maximum) {
        checkArgument(
                value >= minimum && value <= maximum, "%s must be %s to %s but is %s", name, minimum, maximum, value);
    }
}
