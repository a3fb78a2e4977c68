package io.fenceq.transport;

import com.google.common.net.HostAndPort;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;

/** Node addresses, written {@code host:port} or {@code [IPv6]:port}. */
public final class Addresses {
    private Addresses() {}

    /** Parses {@code address} without a name lookup. Throws {@link IllegalArgumentException} if it is malformed. */
    public static HostAndPort parseAddress(String address) {
        HostAndPort parsed = HostAndPort.fromString(address);
        if (!parsed.hasPort() || parsed.getHost().isEmpty()) {
            throw new IllegalArgumentException("address must have the form host:port: " + address);
        }
        return parsed;
    }

    /** Blocks for the name lookup. */
    public static boolean isLoopback(String listenAddress) throws UnknownHostException {
        InetSocketAddress resolved = resolveAddress(parseAddress(listenAddress));
        if (resolved.isUnresolved()) {
            throw new UnknownHostException("cannot listen on " + listenAddress + ": unknown host");
        }
        return resolved.getAddress().isLoopbackAddress();
    }

    /** Blocks for the name lookup. The result is unresolved if the host is unknown. */
    static InetSocketAddress resolveAddress(HostAndPort address) {
        return new InetSocketAddress(address.getHost(), address.getPort());
    }
}
