package io.fenceq.broker;

import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import io.fenceq.broker.access.AccessControl;
import io.fenceq.broker.access.OriginPolicy;
import io.fenceq.broker.call.BufferBudgets;
import io.fenceq.broker.call.CallGate;
import io.fenceq.broker.call.GatewayAccess;
import io.fenceq.broker.config.BrokerConfig;
import io.fenceq.broker.config.BrokerSecurity;
import io.fenceq.broker.connection.ClientPort;
import io.fenceq.broker.connection.ClientThreadSelector;
import io.fenceq.broker.grpc.GrpcMetaServices;
import io.fenceq.broker.grpc.StreamApi;
import io.fenceq.broker.monitoring.Monitoring;
import io.fenceq.broker.runtime.RoleLoop;
import io.fenceq.core.BrokerCore;
import io.fenceq.core.common.MemoryBudget;
import io.fenceq.core.gateway.Gateway;
import io.fenceq.transport.Addresses;
import io.fenceq.transport.EventLoops;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** The port for clients: gRPC, HTTP/JSON and monitoring. */
final class ClientServer {
    /** The time that calls in progress get to finish when the broker stops. */
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration STOP_POLL_INTERVAL = Duration.ofMillis(5);
    private static final long AUDIT_SUMMARY_INTERVAL_SECONDS = 1;

    private final EventLoopGroup eventLoops;
    private final List<RoleLoop<Gateway>> gatewayLoops;
    private final GatewayAccess gatewayAccess;
    private final BufferBudgets budgets;
    private final StreamApi streamApi;
    private final GrpcMetaServices metaServices;
    private final CallGate callGate;
    private final CallAudit callAudit = new CallAudit();
    private final ClientPort port;

    /** Starts listening, or throws with a one-line message. */
    ClientServer(
            BrokerConfig config,
            BrokerSecurity security,
            RoleLoop<BrokerCore> coreLoop,
            BooleanSupplier isDrainedAsSlow,
            Function<EventLoop, RoleLoop<Gateway>> gatewayLoopFactory)
            throws IOException {
        callGate = new CallGate(isDrainedAsSlow);
        int threadCount = config.clientThreadCount() + config.httpThreadCount();
        budgets = BufferBudgets.create(config.bufferBudgetBytes(), threadCount);
        eventLoops = EventLoops.createEventLoopGroup(
                "fenceq-client",
                threadCount,
                config.batchInterval().toNanos(),
                new ClientThreadSelector(config.clientThreadCount(), config.httpThreadCount())::selectThread);
        gatewayLoops = Streams.stream(eventLoops)
                .map(eventLoop -> gatewayLoopFactory.apply((EventLoop) eventLoop))
                .toList();
        gatewayAccess = new GatewayAccess(
                gatewayLoops, new AccessControl(security.tokens()), callGate, config.batchInterval(), budgets.output());
        streamApi = new StreamApi(gatewayAccess, budgets.output());
        var monitoring = new Monitoring(coreLoop, isDrainedAsSlow, streamApi::getStreamCount, budgets, security);
        metaServices = new GrpcMetaServices(monitoring::queryReadiness, eventLoops.next());
        var routes = new ClientRoutes(
                new OriginPolicy(config, security),
                gatewayAccess,
                monitoring,
                streamApi,
                callAudit,
                metaServices.createServices());
        try {
            port = new ClientPort(
                    Addresses.parseAddress(config.listenAddress()),
                    eventLoops,
                    security.transport(),
                    budgets.input(),
                    budgets.connections(),
                    routes::serveExchange);
        } catch (IOException e) {
            stopEventLoops();
            throw e;
        }
        callGate.startTimeout();
        var unused = eventLoops.scheduleWithFixedDelay(
                callAudit::writeSummaries,
                AUDIT_SUMMARY_INTERVAL_SECONDS,
                AUDIT_SUMMARY_INTERVAL_SECONDS,
                TimeUnit.SECONDS);
    }

    List<RoleLoop<Gateway>> getGatewayLoops() {
        return gatewayLoops;
    }

    MemoryBudget getOutputBudget() {
        return budgets.output();
    }

    int getPort() {
        return port.getPort();
    }

    /** Call it once the gateways run. */
    void startServing() {
        callGate.open();
    }

    /** Closes the port, serves the open connections until they are idle, and closes them. */
    void stopServing() {
        metaServices.stopServing();
        port.stopListening();
        callGate.startStopping();
        gatewayAccess.refuseNewStreams();
        streamApi.endStreams();
        waitUntil(() -> callGate.isIdle(port.getConnectionCount()) && streamApi.getStreamCount() == 0);
        port.close(STOP_TIMEOUT);
    }

    private static void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
        while (!condition.getAsBoolean() && System.nanoTime() - deadlineNanos < 0) {
            Uninterruptibles.sleepUninterruptibly(STOP_POLL_INTERVAL);
        }
    }

    /** Call it after the core has stopped, because the core passes tasks to these event loops. */
    void stopEventLoops() {
        metaServices.close();
        eventLoops
                .shutdownGracefully(0, STOP_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .awaitUninterruptibly();
        callAudit.writeSummaries();
    }
}
