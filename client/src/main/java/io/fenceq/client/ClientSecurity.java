package io.fenceq.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import io.fenceq.client.connection.ChannelSecurity;
import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How a client verifies brokers and identifies itself. Immutable; share one instance among clients. */
public final class ClientSecurity {
    /** No TLS and no token. */
    public static final ClientSecurity NONE = new ClientSecurity(null, null);

    private static final Logger logger = LoggerFactory.getLogger(ClientSecurity.class);
    private static final CharMatcher PADDING = CharMatcher.whitespace().or(CharMatcher.is('\uFEFF'));

    private record Tls(SslContext grpcContext, SSLContext httpContext) {}

    private final @Nullable Tls tls;
    private final @Nullable Supplier<String> tokenSupplier;

    private ClientSecurity(@Nullable Tls tls, @Nullable Supplier<String> tokenSupplier) {
        this.tls = tls;
        this.tokenSupplier = tokenSupplier;
    }

    /** Uses TLS, and trusts only the authorities in {@code authorityFile} (PEM). */
    public ClientSecurity withTls(Path authorityFile) throws IOException {
        String failure = authorityFile + " must hold certificates in PEM format";
        String text = new String(Files.readAllBytes(authorityFile), UTF_8).replace("\uFEFF", "");
        try (InputStream input = new ByteArrayInputStream(text.getBytes(UTF_8))) {
            KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
            authorities.load(null, null);
            for (Certificate authority : CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                authorities.setCertificateEntry("authority-" + authorities.size(), authority);
            }
            if (authorities.size() == 0) throw new IOException(failure);
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(authorities);
            SSLContext httpContext = SSLContext.getInstance("TLS");
            httpContext.init(null, trust.getTrustManagers(), null);
            SslContext grpcContext =
                    GrpcSslContexts.forClient().trustManager(trust).build();
            return new ClientSecurity(new Tls(grpcContext, httpContext), tokenSupplier);
        } catch (GeneralSecurityException e) {
            throw new IOException(failure, e);
        }
    }

    public ClientSecurity withToken(String token) {
        String checkedToken = checkToken(token, "token");
        return new ClientSecurity(tls, () -> checkedToken);
    }

    /** Reads the token from {@code file} now and before each connection, so that a rotation needs no restart. */
    public ClientSecurity withTokenFile(Path file) throws IOException {
        var latestToken = new AtomicReference<>(readToken(file));
        return new ClientSecurity(tls, () -> {
            try {
                latestToken.set(readToken(file));
            } catch (IOException | IllegalArgumentException e) {
                logger.warn("Using the previous token: {}", e.toString());
            }
            return String.valueOf(latestToken.get());
        });
    }

    /** Returns the URI of {@code path} in the HTTP API of the broker at {@code address} (host:port). */
    public URI createHttpUri(String address, String path) {
        return URI.create((tls == null ? "http://" : "https://") + address + path);
    }

    /** Returns the headers that authenticate a request to the HTTP API. */
    public Map<String, String> getHttpHeaders() {
        return tokenSupplier == null ? Map.of() : Map.of("authorization", "Bearer " + tokenSupplier.get());
    }

    /** Returns the context for requests to the HTTP API, or null without TLS. */
    public @Nullable SSLContext getHttpSslContext() {
        return tls == null ? null : tls.httpContext();
    }

    /** Returns whether whoever answers at an address would receive the token, without having proved its identity. */
    boolean exposesToken() {
        return tls == null && tokenSupplier != null;
    }

    ChannelSecurity toChannelSecurity() {
        return new ChannelSecurity(tls == null ? null : tls.grpcContext(), this::getHttpHeaders);
    }

    private static String readToken(Path file) throws IOException {
        return checkToken(new String(Files.readAllBytes(file), UTF_8), "the content of " + file);
    }

    private static String checkToken(String text, String description) {
        String token = PADDING.trimFrom(text);
        checkArgument(
                token.matches("[A-Z0-9]+\\.[!-~]+"),
                "%s must be one token of the form ID.SECRET, in UTF-8",
                description);
        return token;
    }
}
