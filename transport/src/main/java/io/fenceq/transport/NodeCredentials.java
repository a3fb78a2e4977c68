package io.fenceq.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.bouncycastle.asn1.x509.GeneralName;

/** One version of a node's certificate, key and trusted authorities. */
public final class NodeCredentials {
    /**
     * The subject alternative name that marks a node's certificate. An authority may also issue certificates to
     * applications and people, and those must not open the ports between nodes.
     */
    public static final String NODE_URI = "urn:fenceq:node";

    final SslContext serverContext;
    final SslContext clientContext;
    private final SslContext httpsContext;
    private final List<X509Certificate> certificateChain;
    private final PrivateKey privateKey;

    NodeCredentials(Path authorityFile, Path certificateFile, Path keyFile) throws IOException {
        List<X509Certificate> authorities = PemFiles.readCertificates(authorityFile);
        certificateChain = PemFiles.readCertificates(certificateFile);
        X509Certificate certificate = certificateChain.get(0);
        privateKey = PemFiles.readPrivateKey(keyFile, certificate);
        try {
            certificate.checkValidity();
            if (!isNodeCertificate(certificate)) {
                throw new IOException(certificateFile + " lacks the subject alternative name URI:" + NODE_URI);
            }
        } catch (CertificateException e) {
            throw new IOException(certificateFile + " is not valid now: " + e.getMessage(), e);
        }
        try {
            verifyChain(certificateChain, authorities);
        } catch (GeneralSecurityException e) {
            throw new IOException(certificateFile + " is not trusted by " + authorityFile + ": " + e.getMessage(), e);
        }
        serverContext = buildContext(
                SslContextBuilder.forServer(privateKey, certificateChain).clientAuth(ClientAuth.REQUIRE), authorities);
        clientContext = buildContext(
                SslContextBuilder.forClient()
                        .keyManager(privateKey, certificateChain)
                        .endpointIdentificationAlgorithm("HTTPS"),
                authorities);
        httpsContext = buildContext(SslContextBuilder.forServer(privateKey, certificateChain), authorities);
    }

    /** Returns TLS for an accepted connection whose client needs no certificate. */
    public SslHandler createHttpsHandler(ByteBufAllocator allocator) {
        return httpsContext.newHandler(allocator);
    }

    /** Returns the node's certificate, followed by any intermediate ones. */
    public List<X509Certificate> getCertificateChain() {
        return certificateChain;
    }

    public PrivateKey getPrivateKey() {
        return privateKey;
    }

    static boolean isNodeCertificate(X509Certificate certificate) throws CertificateParsingException {
        Collection<List<?>> names = certificate.getSubjectAlternativeNames();
        return names != null && names.contains(List.of(GeneralName.uniformResourceIdentifier, NODE_URI));
    }

    /** Checks {@code chain} as a peer with the same {@code authorities} will. */
    private static void verifyChain(List<X509Certificate> chain, List<X509Certificate> authorities)
            throws GeneralSecurityException, IOException {
        KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
        trustStore.load(null, null);
        for (int i = 0; i < authorities.size(); i++)
            trustStore.setCertificateEntry("authority-" + i, authorities.get(i));
        TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
        factory.init(trustStore);
        ((X509TrustManager) factory.getTrustManagers()[0])
                .checkClientTrusted(
                        chain.toArray(X509Certificate[]::new),
                        chain.get(0).getPublicKey().getAlgorithm());
    }

    private static SslContext buildContext(SslContextBuilder builder, List<X509Certificate> authorities)
            throws SSLException {
        return builder.sslProvider(SslProvider.OPENSSL)
                .protocols("TLSv1.3")
                .trustManager(authorities)
                .build();
    }
}
