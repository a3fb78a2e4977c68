package io.fenceq.broker;

import com.linecorp.armeria.common.TlsKeyPair;
import com.linecorp.armeria.common.TlsProvider;
import io.fenceq.transport.NodeCredentials;
import io.fenceq.transport.TransportSecurity;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;

/** TLS on the port for clients, with the node's latest certificate. */
final class ClientTls implements TlsProvider {
    private final TransportSecurity security;
    private NodeCredentials credentials;
    private TlsKeyPair keyPair;

    ClientTls(TransportSecurity security) {
        this.security = security;
        credentials = security.getCredentials();
        keyPair = createKeyPair(credentials);
    }

    @Override
    public synchronized TlsKeyPair keyPair(String hostname) {
        NodeCredentials latest = security.getCredentials();
        if (!latest.equals(credentials)) {
            credentials = latest;
            keyPair = createKeyPair(latest);
        }
        return keyPair;
    }

    /** Armeria adds its HTTP handlers when the handshake completes, and passes them the input just after this runs. */
    static void installInterceptors(ChannelPipeline pipeline, BufferBudgets budgets) {
        pipeline.addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void userEventTriggered(ChannelHandlerContext context, Object event) {
                if (event instanceof SslHandshakeCompletionEvent completion && completion.isSuccess()) {
                    Http1Interceptor.insertAfterCodec(pipeline);
                    Http2Interceptor.install(pipeline, budgets);
                    pipeline.remove(this);
                }
                context.fireUserEventTriggered(event);
            }
        });
    }

    private static TlsKeyPair createKeyPair(NodeCredentials credentials) {
        return TlsKeyPair.of(credentials.getPrivateKey(), credentials.getCertificateChain());
    }
}
