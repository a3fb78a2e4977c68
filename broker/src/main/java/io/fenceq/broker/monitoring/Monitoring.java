package io.fenceq.broker.monitoring;

import io.fenceq.broker.call.BufferBudgets;
import io.fenceq.broker.call.GatewayAccess;
import io.fenceq.broker.codec.JsonWriter;
import io.fenceq.broker.config.BrokerSecurity;
import io.fenceq.broker.config.ClientLimits;
import io.fenceq.broker.http.ApiTarget;
import io.fenceq.broker.http.ConnectionBudget;
import io.fenceq.broker.http.HttpProblems;
import io.fenceq.broker.http.HttpResponses;
import io.fenceq.broker.runtime.RoleLoop;
import io.fenceq.core.BrokerCore;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Serves health, status and metrics. Each answer passes through the core thread, and so shows that it is running. */
public final class Monitoring {
    private static final Problem NOT_READY = Problems.create(
            ErrorCode.UNAVAILABLE,
            "the broker is not ready: it is starting, stopping, or unable to write to the store");
    private static final Problem SLOW =
            Problems.create(ErrorCode.UNAVAILABLE, "the broker is slow, and other brokers have taken its shards");

    private final RoleLoop<BrokerCore> coreLoop;
    private final BooleanSupplier isDrainedAsSlow;
    private final IntSupplier streamCount;
    private final BufferBudgets budgets;
    private final BrokerSecurity security;
    private @Nullable CompletableFuture<FullHttpResponse> latestMetrics;

    public Monitoring(
            RoleLoop<BrokerCore> coreLoop,
            BooleanSupplier isDrainedAsSlow,
            IntSupplier streamCount,
            BufferBudgets budgets,
            BrokerSecurity security) {
        this.security = security;
        this.budgets = budgets;
        this.coreLoop = coreLoop;
        this.isDrainedAsSlow = isDrainedAsSlow;
        this.streamCount = streamCount;
    }

    public CompletableFuture<FullHttpResponse> renderLiveness() {
        return coreLoop.supplyAsync(() -> HttpResponses.createTextResponse("ok\n"));
    }

    /** A slow broker fails only a check that asks for it, because a rolling restart would wait for it forever. */
    public CompletableFuture<FullHttpResponse> renderReadiness(ApiTarget target) {
        boolean excludesSlow = target.queryParameters().stream()
                .anyMatch(entry -> entry.getKey().equals("excludeSlow"));
        if (excludesSlow && isDrainedAsSlow.getAsBoolean())
            return CompletableFuture.completedFuture(HttpProblems.renderProblem(SLOW));
        return coreLoop.supplyAsync(
                () -> isReady() ? HttpResponses.createTextResponse("ready\n") : HttpProblems.renderProblem(NOT_READY));
    }

    public CompletableFuture<FullHttpResponse> renderStatus() {
        return coreLoop.supplyAsync(() -> {
            BrokerCore core = coreLoop.getRole();
            return core == null
                    ? HttpProblems.renderProblem(GatewayAccess.STORE_NOT_REACHED)
                    : HttpResponses.createJsonResponse(JsonWriter.writeRecord(core.getStatus()));
        });
    }

    /** Concurrent requests share one page, because no budget counts a page while it is collected. */
    public synchronized CompletableFuture<FullHttpResponse> renderMetrics() {
        if (latestMetrics == null || latestMetrics.isDone()) {
            CompletableFuture<MetricsPage> page = new CompletableFuture<>();
            coreLoop.execute(() -> collectMetrics(page::complete));
            latestMetrics = page.orTimeout(ClientLimits.CALL_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                    .thenApplyAsync(MetricsPage::renderResponse);
        }
        return latestMetrics.thenApply(FullHttpResponse::retainedDuplicate);
    }

    public CompletableFuture<Boolean> queryReadiness() {
        return coreLoop.supplyAsync(this::isReady);
    }

    private boolean isReady() {
        BrokerCore core = coreLoop.getRole();
        return core != null && core.isReady();
    }

    /** Copies the values on the core thread; another thread formats them. */
    private void collectMetrics(Consumer<MetricsPage> onPage) {
        MetricsPage page = new MetricsPage();
        page.addGauge("fenceq_ready", "1 if the broker is ready to serve requests.", isReady() ? 1 : 0);
        page.addGauge("fenceq_client_streams", "Open client streams.", streamCount.getAsInt());
        page.addGauge(
                "fenceq_client_input_bytes",
                "Bytes held for clients' requests.",
                budgets.input().getUsedBytes());
        page.addGauge(
                "fenceq_client_output_bytes",
                "Bytes that client streams have not read.",
                budgets.output().getUsedBytes());
        page.addGauge(
                "fenceq_client_held_bytes",
                "Estimated bytes that client connections and their calls hold in all.",
                budgets.connections().values().stream()
                        .mapToLong(ConnectionBudget::getUsedBytes)
                        .sum());
        page.addSecurity(security);
        BrokerCore core = coreLoop.getRole();
        if (core == null) {
            onPage.accept(page);
            return;
        }
        page.addCoreMetrics(core);
        core.surveyBacklog(backlog -> {
            page.addBacklog(backlog);
            onPage.accept(page);
        });
    }
}
