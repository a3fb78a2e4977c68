package io.fenceq.cli;

import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import picocli.CommandLine.Mixin;

/** The options that a broker and a store node share. A picocli mixin. */
final class NodeOptions {
    @Mixin
    NodeTlsOptions tls = new NodeTlsOptions();

    @Mixin
    ListenPolicy listenPolicy = new ListenPolicy();

    @Mixin
    StoreTimeoutOptions timeouts = new StoreTimeoutOptions();

    @Mixin
    NodeLogging logging = new NodeLogging();

    @Mixin
    NodeRunner runner = new NodeRunner();

    /** Loads the node's certificate. Without one, checks that {@code listenAddresses} may be unprotected. */
    TransportSecurity loadSecurity(String... listenAddresses) throws IOException {
        TransportSecurity security = tls.loadSecurity();
        if (!security.usesTls()) {
            for (String address : listenAddresses) {
                listenPolicy.checkUnprotectedAddress(address, NodeTlsOptions.OPTION_NAMES);
            }
        }
        return security;
    }
}
