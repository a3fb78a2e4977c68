package io.fenceq.verification.chaos;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.fenceq.verification.chaos.FaultyNetwork.Greeting;
import io.fenceq.verification.chaos.FaultyNetwork.Route;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FaultyNetworkTest {
    @Test
    void holdsOneDirectionUntilEveryCutIsHealed() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (var network = new FaultyNetwork();
                var server = new ServerSocket(0, 1, loopback)) {
            int proxyPort = network.startProxy(
                    "b",
                    new InetSocketAddress(loopback, 0),
                    new InetSocketAddress(loopback, server.getLocalPort()),
                    input -> new Greeting("a", input.readNBytes(1)));
            try (var client = new Socket(loopback, proxyPort)) {
                client.getOutputStream().write(1);
                try (Socket accepted = server.accept()) {
                    assertEquals(1, accepted.getInputStream().read());
                    List<Route> routes = List.of(new Route("a", "b"));
                    network.cutRoutes(routes);
                    network.cutRoutes(routes);
                    client.getOutputStream().write(2);
                    client.shutdownOutput();
                    accepted.getOutputStream().write(3);
                    assertEquals(3, client.getInputStream().read());

                    network.healRoutes(routes);
                    accepted.setSoTimeout(200);
                    assertThrows(
                            SocketTimeoutException.class,
                            () -> accepted.getInputStream().read());

                    network.healRoutes(routes);
                    accepted.setSoTimeout(0);
                    assertEquals(2, accepted.getInputStream().read());
                    assertEquals(-1, accepted.getInputStream().read());
                }
            }
        }
    }
}
