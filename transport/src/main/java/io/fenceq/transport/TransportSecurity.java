package io.fenceq.transport;

import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** How connections between nodes are protected: by mutual TLS, or not at all. Thread safe. */
public final class TransportSecurity implements AutoCloseable {
    public static final TransportSecurity PLAINTEXT = new TransportSecurity(null);

    private final @Nullable WatchedFiles<NodeCredentials> files;

    private TransportSecurity(@Nullable WatchedFiles<NodeCredentials> files) {
        this.files = files;
    }

    /** Loads PEM files. Until {@link #close}, new connections use their latest valid content. */
    public static TransportSecurity loadMutualTls(Path authorityFile, Path certificateFile, Path keyFile)
            throws IOException {
        return new TransportSecurity(new WatchedFiles<>(
                List.of(authorityFile, certificateFile, keyFile),
                () -> new NodeCredentials(authorityFile, certificateFile, keyFile)));
    }

    public boolean usesTls() {
        return files != null;
    }

    /** Requires {@link #usesTls}. */
    public NodeCredentials getCredentials() {
        return requireNonNull(files).getValue();
    }

    /** Returns the end of the validity of this node's certificate, as a Unix time. Requires TLS. */
    public long getCertificateExpirySeconds() {
        return getCredentials()
                .getCertificateChain()
                .get(0)
                .getNotAfter()
                .toInstant()
                .getEpochSecond();
    }

    public boolean isReloadFailing() {
        return files != null && files.isReloadFailing();
    }

    @Override
    public void close() {
        if (files != null) files.close();
    }

    /** Adds TLS to a channel that connects to {@code serverAddress}, or that was accepted if that is null. */
    void protectChannel(Channel channel, @Nullable HostAndPort serverAddress) {
        if (!usesTls()) return;
        NodeCredentials credentials = getCredentials();
        channel.pipeline()
                .addFirst(
                        serverAddress == null
                                ? credentials.serverContext.newHandler(channel.alloc())
                                : credentials.clientContext.newHandler(
                                        channel.alloc(), serverAddress.getHost(), serverAddress.getPort()));
    }

    /** Returns the subject of the peer's certificate, or "anonymous" without TLS. Refuses a peer that is no node. */
    static String identifyPeer(Channel channel) throws HandshakeException {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        if (tls == null) return "anonymous";
        try {
            var certificate = (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
            String subject = certificate.getSubjectX500Principal().getName();
            if (NodeCredentials.isNodeCertificate(certificate)) return subject;
            throw new HandshakeException("the certificate " + subject + " lacks the subject alternative name URI:"
                    + NodeCredentials.NODE_URI);
        } catch (SSLPeerUnverifiedException | CertificateParsingException e) {
            throw new HandshakeException("the peer has no valid certificate: " + e.getMessage());
        }
    }
}
