package io.fenceq.cli.backup;

import io.fenceq.cli.node.PageServer;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Answers the scrapes of a {@link BackupFollower} or a {@link StandbyFollower}. */
record FollowerPages(Supplier<BackupFollower.Status> statusSupplier) implements PageServer.Pages {
    @Override
    public CompletableFuture<FullHttpResponse> renderPage(HttpRequest request, Executor executor) {
        boolean isScrape = new QueryStringDecoder(request.uri()).rawPath().equals("/metrics");
        return CompletableFuture.completedFuture(
                isScrape
                        ? PageServer.renderSnapshots(createSnapshots(statusSupplier.get()))
                        : PageServer.createText(HttpResponseStatus.NOT_FOUND, "this command serves /metrics"));
    }

    private static MetricSnapshots createSnapshots(BackupFollower.Status status) {
        return MetricSnapshots.of(
                createGauge(
                        "fenceq_backup_last_cut_timestamp_seconds",
                        "The time as of which the backup can be restored, or 0. Its age is the backup's lag.",
                        (double) status.lastCutMillis() / 1000),
                createGauge(
                        "fenceq_backup_last_gap_timestamp_seconds",
                        "When the backup last had to start again with a new base, or 0.",
                        (double) status.lastGapMillis() / 1000),
                createGauge(
                        "fenceq_backup_copying_base",
                        "1 while the rows of a base are being copied.",
                        status.isCopyingBase() ? 1 : 0));
    }

    private static GaugeSnapshot createGauge(String name, String help, double value) {
        return GaugeSnapshot.builder()
                .name(name)
                .help(help)
                .dataPoint(GaugeDataPointSnapshot.builder().value(value).build())
                .build();
    }
}
