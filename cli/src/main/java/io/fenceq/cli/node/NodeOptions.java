package io.fenceq.cli.node;

import io.fenceq.cli.connection.NodeTlsOptions;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that a broker and a store node share. A picocli mixin. */
public final class NodeOptions {
    @Option(
            names = "--keep-when-slow",
            description = "Never count this node as slow, for example because its disk is slower on purpose.")
    public boolean isKeptWhenSlow;

    @Mixin
    NodeTlsOptions tls = new NodeTlsOptions();

    @Mixin
    public ListenPolicy listenPolicy = new ListenPolicy();

    @Mixin
    public StoreTimeoutOptions timeouts = new StoreTimeoutOptions();

    @Mixin
    public NodeLogging logging = new NodeLogging();

    @Mixin
    public NodeRunner runner = new NodeRunner();

    /** Loads the node's certificate. Without one, checks that {@code listenAddresses} may be unprotected. */
    public TransportSecurity loadSecurity(String... listenAddresses) throws IOException {
        TransportSecurity security = tls.loadSecurity();
        if (!security.usesTls()) {
            for (String address : listenAddresses) {
                listenPolicy.checkUnprotectedAddress(address, NodeTlsOptions.OPTION_NAMES);
            }
        }
        return security;
    }
}
