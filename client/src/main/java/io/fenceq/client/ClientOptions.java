package io.fenceq.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.fenceq.client.connection.ConnectionSettings;
import io.fenceq.client.producer.ProducerSettings;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The settings of a {@link FenceqClient}. Immutable. */
public final class ClientOptions {
    /** A broker allows 1,000 calls per connection, and a worker can have several. */
    private static final int MAX_WORKERS_PER_CONNECTION = 100;

    private final List<String> addresses;
    private @Nullable String preferredAddress;
    private @Nullable ClientResources resources;
    private ClientSecurity security = ClientSecurity.NONE;
    private Duration callTimeout = Duration.ofSeconds(30);
    private int maxPendingCalls = 100_000;
    private long maxPendingBytes = 64L << 20;
    private boolean usesDirectRouting = true;
    private int workersPerConnection = 1;

    private ClientOptions(List<String> addresses) {
        this.addresses = addresses;
    }

    /** {@code addresses} are brokers as host:port. Any broker serves any call; the others are for failover. */
    public static ClientOptions of(List<String> addresses) {
        checkArgument(!addresses.isEmpty(), "addresses must not be empty");
        for (String address : addresses) {
            HostAndPort parsed = HostAndPort.fromString(address);
            checkArgument(
                    parsed.hasPort() && !parsed.getHost().isEmpty() && !address.contains("/"),
                    "address must have the form host:port: '%s'",
                    address);
        }
        return new ClientOptions(List.copyOf(addresses));
    }

    /** The client and its workers try this one of the addresses first, instead of a random one. */
    public ClientOptions withPreferredAddress(String preferredAddress) {
        checkArgument(
                addresses.contains(preferredAddress),
                "preferredAddress must be one of %s: '%s'",
                addresses,
                preferredAddress);
        return copyWith(copy -> copy.preferredAddress = preferredAddress);
    }

    /**
     * By default the client and its workers also connect to the owners of their queues, at the addresses that those
     * brokers advertise. With false, each keeps one connection, to one of the configured addresses.
     */
    public ClientOptions withDirectRouting(boolean usesDirectRouting) {
        return copyWith(copy -> copy.usesDirectRouting = usesDirectRouting);
    }

    /**
     * Lets this many consecutively started workers share an event loop and their connections, from 1 to 100. Default 1. With
     * thousands of workers, fewer connections shorten a failover.
     */
    public ClientOptions withWorkersPerConnection(int workerCount) {
        checkArgument(
                workerCount >= 1 && workerCount <= MAX_WORKERS_PER_CONNECTION,
                "workerCount must be 1 to %s: %s",
                MAX_WORKERS_PER_CONNECTION,
                workerCount);
        return copyWith(copy -> copy.workersPerConnection = workerCount);
    }

    /** Uses shared threads, which the caller closes after the client. By default a client has its own. */
    public ClientOptions withResources(ClientResources resources) {
        return copyWith(copy -> copy.resources = resources);
    }

    /** Sets TLS and the token. By default the client uses neither. */
    public ClientOptions withSecurity(ClientSecurity security) {
        return copyWith(copy -> copy.security = security);
    }

    /** Limits a call with all its retries. Default 30 s. */
    public ClientOptions withCallTimeout(Duration callTimeout) {
        Durations.checkRange("callTimeout", callTimeout, Duration.ofMillis(1), Durations.MAX_TIMEOUT);
        return copyWith(copy -> copy.callTimeout = callTimeout);
    }

    /** Limits the calls without a result; a further one fails with OVERLOADED. Default 100,000. */
    public ClientOptions withMaxPendingCalls(int maxPendingCalls) {
        checkArgument(maxPendingCalls > 0, "maxPendingCalls must be positive: %s", maxPendingCalls);
        return copyWith(copy -> copy.maxPendingCalls = maxPendingCalls);
    }

    /** Limits the size of the calls without a result; a further one fails with OVERLOADED. Default 64 MiB. */
    public ClientOptions withMaxPendingBytes(long maxPendingBytes) {
        checkArgument(maxPendingBytes > 0, "maxPendingBytes must be positive: %s", maxPendingBytes);
        return copyWith(copy -> copy.maxPendingBytes = maxPendingBytes);
    }

    ConnectionSettings toConnectionSettings() {
        return new ConnectionSettings(addresses, preferredAddress, usesDirectRouting, security.exposesToken());
    }

    ProducerSettings toProducerSettings() {
        return new ProducerSettings(toConnectionSettings(), callTimeout.toMillis(), maxPendingCalls, maxPendingBytes);
    }

    @Nullable
    ClientResources getResources() {
        return resources;
    }

    ClientSecurity getSecurity() {
        return security;
    }

    int getWorkersPerConnection() {
        return workersPerConnection;
    }

    private ClientOptions copyWith(Consumer<ClientOptions> change) {
        var copy = new ClientOptions(addresses);
        copy.preferredAddress = preferredAddress;
        copy.resources = resources;
        copy.security = security;
        copy.callTimeout = callTimeout;
        copy.maxPendingCalls = maxPendingCalls;
        copy.maxPendingBytes = maxPendingBytes;
        copy.usesDirectRouting = usesDirectRouting;
        copy.workersPerConnection = workersPerConnection;
        change.accept(copy);
        return copy;
    }
}
