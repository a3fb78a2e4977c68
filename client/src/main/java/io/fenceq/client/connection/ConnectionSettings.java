package io.fenceq.client.connection;

import io.fenceq.protocol.v1.BrokerIdentity;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which brokers a client connects to.
 *
 * @param exposesToken whether whoever answers at an address would receive the token, without having proved its identity
 */
public record ConnectionSettings(
        List<String> addresses, @Nullable String preferredAddress, boolean usesDirectRouting, boolean exposesToken) {
    public boolean allowsHint(BrokerIdentity broker) {
        return !exposesToken || addresses.contains(broker.getAddress());
    }
}
