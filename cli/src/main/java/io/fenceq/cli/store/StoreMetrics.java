package io.fenceq.cli.store;

import io.fenceq.store.raft.NodeReport;
import io.fenceq.store.raft.rpc.NodeStatus;
import io.fenceq.store.raft.rpc.NodeStatus.GroupStatus;
import io.fenceq.transport.TransportSecurity;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.SummarySnapshot;
import io.prometheus.metrics.model.snapshots.SummarySnapshot.SummaryDataPointSnapshot;
import java.util.List;
import java.util.function.ToLongFunction;

/** The Prometheus metrics of a store node. They name no queue and no task, so they are served without a token. */
final class StoreMetrics {
    private final MetricSnapshots.Builder snapshots = MetricSnapshots.builder();

    private StoreMetrics() {}

    static MetricSnapshots createSnapshots(NodeReport report, TransportSecurity security) {
        var metrics = new StoreMetrics();
        metrics.addNodeMetrics(report);
        metrics.addGroupMetrics(report.status().groups());
        if (security.usesTls()) metrics.addCertificateMetrics(security);
        return metrics.snapshots.build();
    }

    private void addNodeMetrics(NodeReport report) {
        NodeStatus status = report.status();
        addGauge(
                "fenceq_store_node_ready",
                "1 if the node serves, and any one node of its replica set may restart.",
                report.isReady() ? 1 : 0);
        addGauge(
                "fenceq_store_node_disk_free_bytes",
                "Usable space on the node's disk.",
                status.diskSpace().freeBytes());
        addGauge(
                "fenceq_store_node_disk_size_bytes",
                "Size of the node's disk.",
                status.diskSpace().totalBytes());
        snapshots.metricSnapshot(SummarySnapshot.builder()
                .name("fenceq_store_node_fsync_seconds")
                .help("The duration of the fsyncs of the Raft logs.")
                .dataPoint(SummaryDataPointSnapshot.builder()
                        .count(report.syncCount())
                        .sum((double) report.syncNanos() / 1e9)
                        .build())
                .build());
    }

    private void addGroupMetrics(List<GroupStatus> groups) {
        addGroupGauge(
                "fenceq_store_group_leader",
                "1 if the node leads the group.",
                groups,
                group -> group.isLeader() ? 1 : 0);
        addGroupGauge(
                "fenceq_store_group_caught_up",
                "1 if the node has caught up with the group's leader.",
                groups,
                group -> group.catchUp().isCaughtUp() ? 1 : 0);
        addGroupGauge(
                "fenceq_store_group_term", "The Raft term, which rises with each election.", groups, GroupStatus::term);
        addGroupGauge(
                "fenceq_store_group_applied_index",
                "The last log entry that the node has applied.",
                groups,
                GroupStatus::appliedIndex);
    }

    /** These have the names of a broker's metrics, so that one alert covers all nodes. */
    private void addCertificateMetrics(TransportSecurity security) {
        addGauge(
                "fenceq_certificate_expiry_timestamp_seconds",
                "The end of the validity of this node's certificate.",
                security.getCertificateExpirySeconds());
        addGauge(
                "fenceq_credentials_reload_failing",
                "1 if changed files cannot be loaded, so that the previous ones stay in use.",
                security.isReloadFailing() ? 1 : 0,
                "kind",
                "certificates");
    }

    /** {@code labels} alternates between names and values. */
    private void addGauge(String name, String help, long value, String... labels) {
        snapshots.metricSnapshot(GaugeSnapshot.builder()
                .name(name)
                .help(help)
                .dataPoint(createDataPoint(value, labels))
                .build());
    }

    private void addGroupGauge(
            String name, String help, List<GroupStatus> groups, ToLongFunction<GroupStatus> valueGetter) {
        GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(help);
        for (int group = 0; group < groups.size(); group++)
            gauge.dataPoint(
                    createDataPoint(valueGetter.applyAsLong(groups.get(group)), "group", Integer.toString(group)));
        snapshots.metricSnapshot(gauge.build());
    }

    private static GaugeDataPointSnapshot createDataPoint(long value, String... labels) {
        return GaugeDataPointSnapshot.builder()
                .labels(Labels.of(labels))
                .value((double) value)
                .build();
    }
}
