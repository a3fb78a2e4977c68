package io.fenceq.cli.store;

import static io.fenceq.cli.node.PageServer.createText;
import static io.fenceq.cli.node.PageServer.renderSnapshots;

import io.fenceq.cli.node.PageServer;
import io.fenceq.store.raft.NodeReport;
import io.fenceq.transport.TransportSecurity;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/** Answers a store node's probes and scrapes. Each answer needs a report, and so shows that every group's thread runs. */
record StorePages(Supplier<CompletableFuture<NodeReport>> reportSupplier, TransportSecurity security)
        implements PageServer.Pages {
    @Override
    public CompletableFuture<FullHttpResponse> renderPage(HttpRequest request, Executor executor) {
        if (request.decoderResult().isFailure())
            return CompletableFuture.completedFuture(createText(HttpResponseStatus.BAD_REQUEST, "malformed request"));
        Function<NodeReport, FullHttpResponse> renderer = switch (new QueryStringDecoder(request.uri()).rawPath()) {
            case "/healthz" -> report -> createText(HttpResponseStatus.OK, "ok");
            case "/readyz" -> StorePages::renderReadiness;
            case "/metrics" -> this::renderMetrics;
            default -> null;
        };
        if (renderer == null)
            return CompletableFuture.completedFuture(
                    createText(HttpResponseStatus.NOT_FOUND, "a store node serves /healthz, /readyz and /metrics"));
        if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
            FullHttpResponse response =
                    createText(HttpResponseStatus.METHOD_NOT_ALLOWED, "the method must be GET or HEAD");
            response.headers().set(HttpHeaderNames.ALLOW, "GET, HEAD");
            return CompletableFuture.completedFuture(response);
        }
        return reportSupplier
                .get()
                .handleAsync(
                        (report, failure) -> failure == null
                                ? renderer.apply(report)
                                : createText(
                                        HttpResponseStatus.SERVICE_UNAVAILABLE,
                                        "the node is stopping, or one of its threads is stalled"),
                        executor);
    }

    private static FullHttpResponse renderReadiness(NodeReport report) {
        return report.isReady()
                ? createText(HttpResponseStatus.OK, "ready")
                : createText(HttpResponseStatus.SERVICE_UNAVAILABLE, String.join("\n", report.unmetConditions()));
    }

    private FullHttpResponse renderMetrics(NodeReport report) {
        return renderSnapshots(StoreMetrics.createSnapshots(report, security));
    }
}
