package io.fenceq.broker;

import io.fenceq.broker.access.AccessControl;
import io.fenceq.broker.access.OriginPolicy;
import io.fenceq.broker.call.CallGate;
import io.fenceq.broker.call.GatewayAccess;
import io.fenceq.broker.connection.Http2Exchange;
import io.fenceq.broker.grpc.GrpcApi;
import io.fenceq.broker.grpc.GrpcResponses;
import io.fenceq.broker.grpc.StreamApi;
import io.fenceq.broker.http.ApiTarget;
import io.fenceq.broker.http.CallerClass;
import io.fenceq.broker.http.Exchange;
import io.fenceq.broker.http.HttpProblems;
import io.fenceq.broker.json.JsonApi;
import io.fenceq.broker.json.OpenApiDocument;
import io.fenceq.broker.monitoring.Dashboard;
import io.fenceq.broker.monitoring.Monitoring;
import io.fenceq.broker.sqs.SqsService;
import io.fenceq.protocol.v1.FenceqGrpc;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Checks each request's origin and token before its body is read, and passes it to the service of its path. */
final class ClientRoutes {
    private static final List<HttpMethod> PAGE_METHODS = List.of(HttpMethod.GET, HttpMethod.HEAD);
    private static final List<HttpMethod> CALL_METHODS = List.of(HttpMethod.POST);
    private static final String GRPC_PREFIX = "/" + FenceqGrpc.SERVICE_NAME + "/";

    private record Route(List<HttpMethod> methods, Consumer<Exchange> service) {}

    private static final Route DASHBOARD = new Route(PAGE_METHODS, Dashboard::serveFile);

    private final Map<String, Route> routesByPath = new HashMap<>();
    private final CallAudit callAudit;
    private final OriginPolicy originPolicy;
    private final AccessControl accessControl;
    private final CallGate callGate;
    private final JsonApi jsonApi;
    private final SqsService sqsService;

    ClientRoutes(
            OriginPolicy originPolicy,
            GatewayAccess gatewayAccess,
            Monitoring monitoring,
            StreamApi streamApi,
            CallAudit callAudit,
            Map<String, Consumer<Exchange>> metaServicesByPath) {
        this.originPolicy = originPolicy;
        this.callAudit = callAudit;
        accessControl = gatewayAccess.accessControl;
        callGate = gatewayAccess.callGate;
        jsonApi = new JsonApi(gatewayAccess, monitoring);
        sqsService = new SqsService(gatewayAccess);

        GrpcApi.createServices(gatewayAccess)
                .forEach((path, service) -> addCall(path, exchange -> {
                    callGate.admitCall(exchange);
                    service.accept(exchange);
                }));
        addCall(StreamApi.PATH, streamApi::serveStream);
        metaServicesByPath.forEach(this::addCall);

        routesByPath.put("/", DASHBOARD);
        addPage(OpenApiDocument.PATH, exchange -> OpenApiDocument.renderDocument());
        addPage("/healthz", exchange -> monitoring.renderLiveness());
        addPage("/readyz", exchange -> monitoring.renderReadiness(ApiTarget.parse(exchange.target)));
        addPage("/metrics", exchange -> {
            accessControl.checkClusterReader(exchange);
            return monitoring.renderMetrics();
        });
    }

    void serveExchange(Exchange exchange) {
        boolean isSqs = SqsService.acceptsRequest(exchange);
        Http2Exchange grpcExchange = GrpcResponses.findGrpcExchange(exchange);
        if (isSqs) exchange.setProblemSender(problem -> exchange.sendResponse(SqsService.renderProblem(problem)));
        else if (grpcExchange != null)
            exchange.setProblemSender(problem -> GrpcResponses.sendProblem(grpcExchange, problem));

        exchange.setOutcomeListener(outcome -> callAudit.recordOutcome(exchange, outcome));
        originPolicy.checkRequest(exchange);
        boolean isJson = exchange.path.startsWith(ApiTarget.PREFIX);
        if (isJson || exchange.path.startsWith(GRPC_PREFIX)) accessControl.getPrincipal(exchange);

        if (isJson || isSqs) callGate.admitCall(exchange);
        if (isJson) jsonApi.serveCall(exchange);
        else if (isSqs) serveSqsCall(exchange);
        else serveRoute(exchange);
    }

    private void serveSqsCall(Exchange exchange) {
        if (!accessControl.isEnabled()) accessControl.getPrincipal(exchange);
        sqsService.serveCall(exchange);
        // The service refuses a request at once unless it names a valid token.
        if (!exchange.isAnswered()) exchange.setCallerClass(CallerClass.UNVERIFIED);
    }

    private void serveRoute(Exchange exchange) {
        Route route = exchange.path.startsWith(Dashboard.ASSET_PREFIX) ? DASHBOARD : routesByPath.get(exchange.path);
        if (route != null && route.methods.contains(exchange.method)) route.service.accept(exchange);
        else
            exchange.sendResponse(HttpProblems.renderMissingRoute(exchange, route == null ? List.of() : route.methods));
    }

    private void addCall(String path, Consumer<Exchange> service) {
        routesByPath.put(path, new Route(CALL_METHODS, service));
    }

    private void addPage(String path, Function<Exchange, CompletableFuture<FullHttpResponse>> page) {
        routesByPath.put(
                path,
                new Route(
                        PAGE_METHODS,
                        exchange -> exchange.answerWhenComplete(page.apply(exchange), exchange::sendResponse)));
    }
}
