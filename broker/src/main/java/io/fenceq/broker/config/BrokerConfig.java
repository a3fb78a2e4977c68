package io.fenceq.broker.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.IntMath;
import com.google.common.primitives.Ints;
import io.fenceq.core.membership.BrokerLocation;
import io.fenceq.core.membership.OwnerThread;
import io.fenceq.transport.Addresses;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The identity, addresses and resources of one broker process.
 *
 * @param name unique in the cluster
 * @param listenAddress host:port for clients; port 0 selects a free port
 * @param peerListenAddress host:port for other brokers; port 0 selects a free port
 * @param advertisedHost the host under which others reach both ports; null for the hosts that the broker listens on
 * @param clientThreadCount the number of event loops for client connections
 * @param httpThreadCount the number of further event loops, which get connections only while many are HTTP/1
 * @param bufferBudgetBytes the limit on all incomplete input from clients, and separately on their unread output
 * @param batchInterval the time between iterations of a busy event loop. 5 ms halved the packets of 24 brokers, but it
 *     delays a task several times, so the default is zero. Set it when the network's packet rate is the limit. See journal/scale.md.
 * @param ownerThreadCount the number of threads that own shards
 * @param isKeptWhenSlow whether the broker does not compare itself with the others
 */
public record BrokerConfig(
        String name,
        String listenAddress,
        String peerListenAddress,
        @Nullable String advertisedHost,
        int clientThreadCount,
        int httpThreadCount,
        long bufferBudgetBytes,
        Duration batchInterval,
        BrokerLocation location,
        int ownerThreadCount,
        boolean isKeptWhenSlow) {
    private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9._:-]{1,255}");
    private static final Pattern WILDCARD_HOST_PATTERN = Pattern.compile("[0.:]+");
    private static final int MAX_CLIENT_THREAD_COUNT = 256;
    private static final int MAX_DEFAULT_THREAD_COUNT = 4;
    private static final Duration MAX_BATCH_INTERVAL = Duration.ofMillis(10);

    public BrokerConfig {
        checkArgument(
                NAME_PATTERN.matcher(name).matches(),
                "the broker name must be 1 to 255 characters of A-Z a-z 0-9 . _ - : but is \"%s\"",
                name);
        for (String address : new String[] {listenAddress, peerListenAddress}) {
            String host = Addresses.parseAddress(address).getHost();
            checkArgument(
                    advertisedHost != null
                            || !WILDCARD_HOST_PATTERN.matcher(host).matches(),
                    "listening on %s requires an advertised host",
                    address);
        }
        checkArgument(
                clientThreadCount >= 1 && clientThreadCount <= MAX_CLIENT_THREAD_COUNT,
                "the client thread count must be 1 to %s but is %s",
                MAX_CLIENT_THREAD_COUNT,
                clientThreadCount);
        checkArgument(
                httpThreadCount >= 0 && httpThreadCount <= MAX_CLIENT_THREAD_COUNT,
                "the HTTP thread count must be 0 to %s but is %s",
                MAX_CLIENT_THREAD_COUNT,
                httpThreadCount);
        checkArgument(
                ownerThreadCount >= 1 && ownerThreadCount <= OwnerThread.MAX_COUNT_PER_BROKER,
                "the owner thread count must be 1 to %s but is %s",
                OwnerThread.MAX_COUNT_PER_BROKER,
                ownerThreadCount);
        checkArgument(
                !batchInterval.isNegative() && batchInterval.compareTo(MAX_BATCH_INTERVAL) <= 0,
                "the batch interval must be 0 to %s ms but is %s ms",
                MAX_BATCH_INTERVAL.toMillis(),
                batchInterval.toMillis());
    }

    /** A broker with one owner thread, no HTTP thread, no batch interval and an unknown location. */
    public BrokerConfig(
            String name,
            String listenAddress,
            String peerListenAddress,
            @Nullable String advertisedHost,
            int clientThreadCount,
            long bufferBudgetBytes) {
        this(
                name,
                listenAddress,
                peerListenAddress,
                advertisedHost,
                clientThreadCount,
                0,
                bufferBudgetBytes,
                Duration.ZERO,
                BrokerLocation.UNKNOWN,
                1,
                /* isKeptWhenSlow= */ false);
    }

    /** The default threads are few, because each wake-up costs more CPU than the messages that it handles. */
    public static int computeClientThreadCount(int coreCount) {
        return Ints.constrainToRange(coreCount / OwnerThread.CORES_PER_THREAD, 1, MAX_DEFAULT_THREAD_COUNT);
    }

    /** A task over HTTP costs its gateway about three times as much as its owner. */
    public static int computeHttpThreadCount(int coreCount) {
        int clientThreadCount = computeClientThreadCount(coreCount);
        return Ints.constrainToRange(coreCount - clientThreadCount, 0, 2 * clientThreadCount);
    }

    /** A task costs its owner about twice as much as its gateway. */
    public static int computeOwnerThreadCount(int coreCount) {
        return Math.min(
                IntMath.divide(coreCount, OwnerThread.CORES_PER_THREAD, RoundingMode.UP), MAX_DEFAULT_THREAD_COUNT);
    }

    public static long getDefaultBufferBudgetBytes() {
        return Runtime.getRuntime().maxMemory() / 8;
    }
}
