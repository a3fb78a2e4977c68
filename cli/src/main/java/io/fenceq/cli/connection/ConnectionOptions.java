package io.fenceq.cli.connection;

import io.fenceq.cli.cluster.files.ClusterFile;
import io.fenceq.cli.cluster.files.ClusterNode;
import io.fenceq.cli.cluster.files.LocalSecurity;
import io.fenceq.client.ClientOptions;
import io.fenceq.client.ClientSecurity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a command reaches the brokers. A picocli mixin. A token is never an argument, which any user could read. */
public final class ConnectionOptions {
    private static final String DEFAULT_ADDRESS = "127.0.0.1:7400";

    @Option(
            names = "--address",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The brokers (default: $FENCEQ_ADDRESS, or " + DEFAULT_ADDRESS + ").")
    public @Nullable List<String> addresses;

    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            description = "The directory of a local cluster. Supplies its addresses, authority and token.")
    public @Nullable Path dataDirectory;

    @Option(
            names = "--tls-ca",
            paramLabel = "FILE",
            description = "Use TLS and trust these authorities (default: $FENCEQ_TLS_CA).")
    @Nullable
    Path authorityFile;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "Holds the token (default: $FENCEQ_TOKEN_FILE, or the token in $FENCEQ_TOKEN).")
    @Nullable
    Path tokenFile;

    public ClientOptions createClientOptions() throws IOException {
        return ClientOptions.of(getAddresses()).withSecurity(loadSecurity());
    }

    public List<String> getAddresses() throws IOException {
        if (addresses != null) return addresses;
        if (dataDirectory == null) {
            return List.of(Objects.requireNonNullElse(findVariable("FENCEQ_ADDRESS"), DEFAULT_ADDRESS)
                    .split("\\s*,\\s*"));
        }
        List<ClusterNode> nodes = readLocalNodes();
        ClusterFile.checkIsRunning(dataDirectory, nodes);
        return nodes.stream()
                .filter(node -> node.role().equals(ClusterNode.BROKER_ROLE))
                .map(broker -> Objects.requireNonNull(broker.httpAddress()))
                .toList();
    }

    /** Options override a local cluster's files. The environment applies only without --data-dir. */
    public ClientSecurity loadSecurity() throws IOException {
        ClientSecurity security = ClientSecurity.NONE;
        if (dataDirectory != null) {
            if (LocalSecurity.isSecure(readLocalNodes())) security = LocalSecurity.loadClientSecurity(dataDirectory);
        } else {
            String authorityPath = findVariable("FENCEQ_TLS_CA");
            String tokenPath = findVariable("FENCEQ_TOKEN_FILE");
            String token = findVariable("FENCEQ_TOKEN");
            if (authorityFile == null && authorityPath != null) security = security.withTls(Path.of(authorityPath));
            if (tokenFile == null && tokenPath != null) security = security.withTokenFile(Path.of(tokenPath));
            else if (tokenFile == null && token != null) security = security.withToken(token);
        }
        if (authorityFile != null) security = security.withTls(authorityFile);
        return tokenFile == null ? security : security.withTokenFile(tokenFile);
    }

    /** Returns no nodes without --data-dir. */
    public List<ClusterNode> readLocalNodes() throws IOException {
        if (dataDirectory == null) return List.of();
        Path path = ClusterFile.getPath(dataDirectory);
        return ClusterFile.readFrom(dataDirectory)
                .orElseThrow(() -> new IOException("no cluster: " + path + " is missing"))
                .nodes();
    }

    private static @Nullable String findVariable(String name) {
        String value = System.getenv(name);
        return value == null || value.isBlank() ? null : value;
    }
}
