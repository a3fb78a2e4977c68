package io.fenceq.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HostResolverTest {
    private final Map<String, String> ipByHost = new ConcurrentHashMap<>();
    private final CompletableFuture<Void> testEnded = new CompletableFuture<>();
    private final HostResolver resolver = new HostResolver(host -> {
        if (host.startsWith("hanging")) testEnded.join();
        if (!ipByHost.containsKey(host)) throw new UnknownHostException(host);
        return InetAddresses.forString(ipByHost.get(host));
    });

    @AfterEach
    void releaseLookups() {
        testEnded.complete(null);
    }

    @Test
    void resolvesAHostAgainForEachRequest() throws Exception {
        assertTrue(resolveHost("node").get().isUnresolved());
        for (String ip : new String[] {"127.0.0.2", "127.0.0.3"}) {
            ipByHost.put("node", ip);
            assertEquals(new InetSocketAddress(ip, 1), resolveHost("node").get());
        }
    }

    @Test
    void retriesOfAHangingLookupDelayNoOtherHost() throws Exception {
        for (int index = 0; index < 2 * HostResolver.THREAD_COUNT; index++)
            assertFalse(resolveHost("hanging").isDone());
        ipByHost.put("node", "127.0.0.2");

        assertFalse(resolveHost("node").get().isUnresolved());
    }

    @Test
    void resolvesAnIpAddressWhileEveryThreadHangs() {
        for (int index = 0; index < HostResolver.THREAD_COUNT; index++)
            assertFalse(resolveHost("hanging" + index).isDone());

        assertTrue(resolveHost("127.0.0.2").isDone());
    }

    private CompletableFuture<InetSocketAddress> resolveHost(String host) {
        return resolver.resolveAddress(HostAndPort.fromParts(host, 1));
    }
}
