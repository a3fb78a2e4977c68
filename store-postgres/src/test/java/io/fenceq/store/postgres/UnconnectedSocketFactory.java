package io.fenceq.store.postgres;

import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;

/** The base of the factories for the driver's parameter socketFactory. */
abstract class UnconnectedSocketFactory extends SocketFactory {
    @Override
    public Socket createSocket(String host, int port) {
        throw new UnsupportedOperationException("the driver creates unconnected sockets");
    }

    @Override
    public Socket createSocket(InetAddress host, int port) {
        throw new UnsupportedOperationException("the driver creates unconnected sockets");
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
        throw new UnsupportedOperationException("the driver creates unconnected sockets");
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
        throw new UnsupportedOperationException("the driver creates unconnected sockets");
    }
}
