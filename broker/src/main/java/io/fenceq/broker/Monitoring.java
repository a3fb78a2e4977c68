package io.fenceq.broker;

import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import io.fenceq.core.BrokerCore;
import io.fenceq.core.BrokerStatus;
import io.fenceq.core.CoreMetrics;
import io.fenceq.protocol.Problems;
import io.fenceq.protocol.v1.ErrorCode;
import io.fenceq.protocol.v1.Problem;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.PrometheusNaming;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.IntSupplier;

/** Serves health, status and metrics. Each answer passes through the core thread, and so shows that it is running. */
final class Monitoring {
    private static final Problem NOT_READY = Problems.create(
            ErrorCode.UNAVAILABLE, "the broker is not ready: it is starting, stopping or cut off from the store");

    private final CoreLoop coreLoop;
    private final IntSupplier streamCount;
    private final BufferBudgets budgets;

    Monitoring(CoreLoop coreLoop, IntSupplier streamCount, BufferBudgets budgets) {
        this.budgets = budgets;
        this.coreLoop = coreLoop;
        this.streamCount = streamCount;
    }

    HttpResponse serveLiveness() {
        return HttpResponse.of(coreLoop.supplyAsync(() -> HttpResponse.of("ok\n")));
    }

    HttpResponse serveReadiness() {
        return HttpResponse.of(coreLoop.supplyAsync(() -> isReady()
                ? HttpResponse.of("ready\n")
                : HttpProblems.renderProblem(NOT_READY).toHttpResponse()));
    }

    HttpResponse serveStatus() {
        return HttpResponse.of(coreLoop.supplyAsync(() -> {
            BrokerCore core = coreLoop.getCore();
            return core == null
                    ? HttpProblems.renderProblem(CoreAccess.STORE_NOT_REACHED).toHttpResponse()
                    : HttpResponse.ofJson(core.getStatus());
        }));
    }

    HttpResponse serveMetrics() {
        return HttpResponse.of(coreLoop.supplyAsync(this::collectMetrics).thenApplyAsync(Monitoring::renderMetrics));
    }

    private boolean isReady() {
        BrokerCore core = coreLoop.getCore();
        return core != null && core.isReady();
    }

    private MetricSnapshots collectMetrics() {
        MetricSnapshots.Builder metrics = MetricSnapshots.builder();
        addGauge(metrics, "fenceq_ready", "1 if the broker is ready to serve requests.", isReady() ? 1 : 0);
        addGauge(metrics, "fenceq_client_streams", "Open client streams.", streamCount.getAsInt());
        addGauge(
                metrics,
                "fenceq_client_input_bytes",
                "Bytes held for clients' requests.",
                budgets.input().getUsedBytes());
        addGauge(
                metrics,
                "fenceq_client_output_bytes",
                "Bytes that client streams have not read.",
                budgets.output().getUsedBytes());
        BrokerCore core = coreLoop.getCore();
        if (core == null) return metrics.build();

        BrokerStatus status = core.getStatus();
        addGauge(
                metrics,
                "fenceq_members",
                "Brokers in the membership view.",
                status.members().size());
        addGauge(
                metrics,
                "fenceq_assigned_shards",
                "Shards that placement assigns to this broker.",
                status.assignedShardCount());
        addGauge(metrics, "fenceq_owned_shards", "Shards that this broker owns.", status.ownedShardCount());
        for (CoreMetrics.Counter counter : CoreMetrics.Counter.values()) {
            metrics.metricSnapshot(CounterSnapshot.builder()
                    .name(PrometheusNaming.sanitizeMetricName(counter.getMetricName()))
                    .help(counter.getHelp())
                    .dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                            .value((double) core.getMetrics().get(counter))
                            .build())
                    .build());
        }
        return metrics.build();
    }

    private static void addGauge(MetricSnapshots.Builder metrics, String name, String help, long value) {
        metrics.metricSnapshot(GaugeSnapshot.builder()
                .name(name)
                .help(help)
                .dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                        .value((double) value)
                        .build())
                .build());
    }

    private static HttpResponse renderMetrics(MetricSnapshots metrics) {
        PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try {
            writer.write(output, metrics);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return HttpResponse.of(HttpStatus.OK, MediaType.parse(writer.getContentType()), output.toByteArray());
    }
}
