package io.fenceq.broker.grpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fenceq.broker.http.Exchange;
import io.fenceq.protocol.v1.FenceqGrpc;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.inprocess.AnonymousInProcessSocketAddress;
import io.grpc.inprocess.InProcessChannelBuilder;
import io.grpc.inprocess.InProcessServerBuilder;
import io.grpc.protobuf.services.HealthStatusManager;
import io.grpc.protobuf.services.ProtoReflectionService;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * gRPC's standard health and reflection services. Like /readyz and /openapi.json, they need no token. They run in an
 * in-process gRPC server, because reflection describes the server that it runs in.
 */
public final class GrpcMetaServices implements AutoCloseable {
    private static final long POLL_INTERVAL_MILLIS = 250;

    /** A broker whose core thread does not answer within this time is not serving. */
    private static final long POLL_TIMEOUT_MILLIS = 2_000;

    private final HealthStatusManager health = new HealthStatusManager();

    @SuppressWarnings("deprecation") // Many tools know only the v1alpha version of reflection.
    private final List<ServerServiceDefinition> definitions = List.of(
            health.getHealthService().bindService(),
            ProtoReflectionServiceV1.newInstance().bindService(),
            ProtoReflectionService.newInstance().bindService());

    private final Supplier<CompletableFuture<Boolean>> readiness;
    private final ScheduledExecutorService executor;
    private final Server server;
    private final ManagedChannel channel;

    /** Polls {@code readiness} until {@code executor} is shut down. */
    public GrpcMetaServices(Supplier<CompletableFuture<Boolean>> readiness, ScheduledExecutorService executor)
            throws IOException {
        this.readiness = readiness;
        this.executor = executor;
        var address = new AnonymousInProcessSocketAddress();
        server = InProcessServerBuilder.forAddress(address)
                .directExecutor()
                .scheduledExecutorService(executor)
                .addServices(definitions)
                .addService(new FenceqGrpc.FenceqImplBase() {}) // Reflection lists it; no call is forwarded to it.
                .build()
                .start();
        channel = InProcessChannelBuilder.forAddress(address)
                .directExecutor()
                .scheduledExecutorService(executor)
                .build();
        setStatus(false);
        pollReadiness();
    }

    /** Returns the service of each method, by its path. */
    public Map<String, Consumer<Exchange>> createServices() {
        Map<String, Consumer<Exchange>> servicesByPath = new HashMap<>();
        for (ServerServiceDefinition definition : definitions) {
            for (MethodDescriptor<?, ?> method :
                    definition.getServiceDescriptor().getMethods()) {
                servicesByPath.put(
                        "/" + method.getFullMethodName(),
                        exchange -> new ForwardedCall(GrpcResponses.requireGrpcExchange(exchange), channel, method)
                                .start());
            }
        }
        return servicesByPath;
    }

    /** Reports NOT_SERVING from now on. */
    public void stopServing() {
        health.enterTerminalState();
    }

    @Override
    public void close() {
        channel.shutdownNow();
        server.shutdownNow();
    }

    private void pollReadiness() {
        var unused = readiness
                .get()
                .completeOnTimeout(false, POLL_TIMEOUT_MILLIS, MILLISECONDS)
                // On an event loop, a watcher could be evicted while the health service iterates over them.
                .thenAcceptAsync(isReady -> {
                    setStatus(isReady);
                    var unusedPoll = executor.schedule(this::pollReadiness, POLL_INTERVAL_MILLIS, MILLISECONDS);
                });
    }

    private void setStatus(boolean isReady) {
        ServingStatus status = isReady ? ServingStatus.SERVING : ServingStatus.NOT_SERVING;
        health.setStatus(HealthStatusManager.SERVICE_NAME_ALL_SERVICES, status);
        health.setStatus(FenceqGrpc.SERVICE_NAME, status);
    }
}
