package io.fenceq.transport;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class LoopbackPortsTest {
    @Test
    void reservedPortAcceptsAListenerButNoSecondReservation() throws IOException {
        int firstPort = LoopbackPorts.reservePorts(3);
        for (int index = 0; index < 3; index++) {
            int port = firstPort + index;
            assertThrows(BindException.class, () -> LoopbackPorts.reservePort(port));
            LoopbackPorts.checkPortIsFree(port);
        }
    }

    @Test
    void refusesThePortOfAListener() throws IOException {
        try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            assertThrows(BindException.class, () -> LoopbackPorts.reservePort(listener.getLocalPort()));
        }
    }
}
