package io.fenceq.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import io.fenceq.store.postgres.DatabaseUrl;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The shape of a {@link LocalCluster}.
 *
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
        @Nullable String databaseUrl) {
    private static final int MAX_BROKER_COUNT = 1000;
    private static final int MAX_STORE_COUNT = 7;
    private static final int MAX_PORT = 65_535;

    public ClusterOptions {
        dataDirectory = dataDirectory.toAbsolutePath().normalize();
        checkRange("--brokers", brokerCount, 1, MAX_BROKER_COUNT);
        if (databaseUrl == null) {
            checkRange("--stores", storeCount, 1, MAX_STORE_COUNT);
        } else {
            storeCount = 0;
            checkArgument(
                    !DatabaseUrl.parse(databaseUrl).hasPassword(),
                    "a password in --store would be written to cluster.json; put it in ~/.pgpass or in the file that PGPASSFILE names");
        }
        checkRange("--base-port", basePort, 0, MAX_PORT + 1 - getPortCount(brokerCount, storeCount));
        checkRange("--store-timeout-millis", storeTimeoutMillis, 1, Integer.MAX_VALUE);
        checkArgument(
                storeTimeoutRate >= 0 && storeTimeoutRate <= 1,
                "--store-timeout-rate must be 0 to 1 but is %s",
                storeTimeoutRate);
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
        return getPortCount(brokerCount, storeCount);
    }

    private static int getPortCount(int brokerCount, int storeCount) {
        return 2 * (brokerCount + storeCount);
    }

    private static void checkRange(String name, long value, long minimum, long maximum) {
        checkArgument(
                value >= minimum && value <= maximum, "%s must be %s to %s but is %s", name, minimum, maximum, value);
    }
}
