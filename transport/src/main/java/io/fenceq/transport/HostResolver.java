package io.fenceq.transport;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.security.Security;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Resolves host names off the event loops. Concurrent requests for one host share a lookup, so a name whose lookups hang
 * occupies one thread, however often its connections are retried. Thread safe.
 */
public final class HostResolver {
    public static final HostResolver SYSTEM = new HostResolver(InetAddress::getByName);

    /** Bounds the rate of lookups for a node that is down, which every group and thread retries several times a second. */
    private static final int CACHE_SECONDS = 1;

    /** A broker that joins connects to every owner at once, which must not start a thread for each. */
    static final int THREAD_COUNT = 8;

    interface BlockingLookup {
        InetAddress resolveHost(String host) throws UnknownHostException;
    }

    private final Executor executor =
            Executors.newFixedThreadPool(THREAD_COUNT, new DefaultThreadFactory("fenceq-resolver", true));
    private final Map<String, CompletableFuture<Optional<InetAddress>>> pendingLookupsByHost =
            new ConcurrentHashMap<>();
    private final BlockingLookup lookup;

    HostResolver(BlockingLookup lookup) {
        this.lookup = lookup;
    }

    /**
     * Limits the JVM's cache of addresses (30 s by default) and of unknown hosts (10 s), which would hide a node that has
     * restarted at a new address. It applies to the whole process, and only if it precedes the first lookup.
     */
    public static void limitJvmCache() {
        Security.setProperty("networkaddress.cache.ttl", Integer.toString(CACHE_SECONDS));
        Security.setProperty("networkaddress.cache.negative.ttl", Integer.toString(CACHE_SECONDS));
    }

    /** Does not block. The result is unresolved if the host is unknown. */
    public CompletableFuture<InetSocketAddress> resolveAddress(HostAndPort address) {
        String host = address.getHost();
        if (InetAddresses.isInetAddress(host))
            return CompletableFuture.completedFuture(new InetSocketAddress(host, address.getPort()));
        var result = new CompletableFuture<Optional<InetAddress>>();
        var pendingResult = pendingLookupsByHost.putIfAbsent(host, result);
        return (pendingResult != null ? pendingResult : result.completeAsync(() -> runLookup(host), executor))
                .thenApply(found -> found.map(ip -> new InetSocketAddress(ip, address.getPort()))
                        .orElseGet(() -> InetSocketAddress.createUnresolved(host, address.getPort())));
    }

    private Optional<InetAddress> runLookup(String host) {
        try {
            return Optional.of(lookup.resolveHost(host));
        } catch (UnknownHostException e) {
            return Optional.empty();
        } finally {
            pendingLookupsByHost.remove(host);
        }
    }
}
