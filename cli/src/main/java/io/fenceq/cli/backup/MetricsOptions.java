package io.fenceq.cli.backup;

import io.fenceq.cli.connection.NodeTlsOptions;
import io.fenceq.cli.node.ListenPolicy;
import io.fenceq.cli.node.PageServer;
import io.fenceq.transport.TransportSecurity;
import java.io.IOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The port of a command that follows a store or a directory. A picocli mixin. */
final class MetricsOptions {
    @Option(
            names = "--http-listen",
            paramLabel = "HOST:PORT",
            description = "The address for the /metrics of a command that follows.")
    @Nullable
    String httpListenAddress;

    @Mixin
    ListenPolicy listenPolicy = new ListenPolicy();

    void checkAddress(TransportSecurity security) throws IOException {
        if (httpListenAddress != null && !security.usesTls())
            listenPolicy.checkUnprotectedAddress(httpListenAddress, NodeTlsOptions.OPTION_NAMES);
    }

    /** Returns null without an address. */
    @Nullable
    PageServer startServer(TransportSecurity security, Supplier<BackupFollower.Status> status) throws IOException {
        return httpListenAddress == null
                ? null
                : new PageServer(httpListenAddress, security, new FollowerPages(status));
    }
}
