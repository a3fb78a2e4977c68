package io.fenceq.cli.node;

import io.fenceq.cli.cluster.files.PidFile;
import io.fenceq.cli.output.Failures;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** Runs a broker or store node in the foreground until SIGTERM or SIGINT. A picocli mixin. */
public final class NodeRunner {
    public interface NodeStarter {
        AutoCloseable startNode(Consumer<Throwable> onFatalError) throws IOException, InterruptedException;
    }

    /** Read by {@link NodeSettings}, before the arguments are parsed. */
    @Option(
            names = NodeSettings.CONFIG_OPTION,
            paramLabel = "FILE",
            description =
                    "YAML, with these options as keys. Variables such as FENCEQ_BROKER_NAME and FENCEQ_STORE_DATA_DIR"
                            + " override it, and options override both.")
    @Nullable
    Path configFile;

    @Option(names = "--pid-file", paramLabel = "FILE", description = "Hold the process ID in FILE while running.")
    @Nullable
    Path pidFile;

    /** Returns only by throwing. The process exits with status 0 after a graceful stop. */
    public int runNode(NodeStarter starter) throws IOException, InterruptedException {
        FileChannel claim = pidFile == null ? null : PidFile.claimFile(pidFile);
        CompletableFuture<AutoCloseable> node = new CompletableFuture<>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(node), "fenceq-shutdown"));
        try {
            node.complete(starter.startNode(NodeRunner::haltProcess));
            new CountDownLatch(1).await();
            throw new AssertionError("nothing counts the latch down");
        } finally {
            node.cancel(false);
            Reference.reachabilityFence(claim); // A collected channel would release its lock.
        }
    }

    /** Halts, because the JVM would otherwise exit with the status of the signal. */
    private static void stopNode(CompletableFuture<AutoCloseable> pendingNode) {
        AutoCloseable node = pendingNode.exceptionally(startFailure -> null).join();
        if (node == null) return;
        try {
            node.close();
        } catch (Exception e) {
            haltProcess(e);
        }
        Runtime.getRuntime().halt(0);
    }

    public static void haltProcess(Throwable cause) {
        try {
            Logger log = LoggerFactory.getLogger(NodeRunner.class);
            log.error("The node stops after a fatal error", cause);
            System.err.println(Failures.ERROR_PREFIX + (cause instanceof IOException ? cause.getMessage() : cause));
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }
}
