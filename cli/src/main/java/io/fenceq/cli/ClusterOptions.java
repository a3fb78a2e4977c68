package io.fenceq.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;

/**
 * The shape of a {@link LocalCluster}.
 *
 * @param basePort the first of {@link #getPortCount} consecutive ports; 0 selects a free range
 * @param storeTimeoutRate the fraction of write requests that the store answers with an unknown outcome
 */
public record ClusterOptions(
        Path dataDirectory,
        int brokerCount,
        int storeCount,
        int basePort,
        double storeTimeoutRate,
        long storeTimeoutMillis) {
    private static final int MAX_BROKER_COUNT = 1000;
    private static final int MAX_STORE_COUNT = 7;
    private static final int MAX_PORT = 65_535;

    public ClusterOptions {
        dataDirectory = dataDirectory.toAbsolutePath().normalize();
        checkRange("--brokers", brokerCount, 1, MAX_BROKER_COUNT);
        checkRange("--stores", storeCount, 1, MAX_STORE_COUNT);
        checkRange("--base-port", basePort, 0, MAX_PORT + 1 - getPortCount(brokerCount, storeCount));
        checkRange("--store-timeout-millis", storeTimeoutMillis, 1, Integer.MAX_VALUE);
        checkArgument(
                storeTimeoutRate >= 0 && storeTimeoutRate <= 1,
                "--store-timeout-rate must be 0 to 1 but is %s",
                storeTimeoutRate);
    }

    int getPortCount() {
        return getPortCount(brokerCount, storeCount);
    }

    private static int getPortCount(int brokerCount, int storeCount) {
        return 2 * brokerCount + storeCount;
    }

    private static void checkRange(String name, long value, long minimum, long maximum) {
        checkArgument(
                value >= minimum && value <= maximum, "%s must be %s to %s but is %s", name, minimum, maximum, value);
    }
}
