package io.fenceq.broker.monitoring;

import com.google.protobuf.Descriptors.FieldDescriptor;
import io.fenceq.broker.auth.TokenRegistry;
import io.fenceq.broker.config.BrokerSecurity;
import io.fenceq.broker.http.HttpResponses;
import io.fenceq.core.BrokerCore;
import io.fenceq.core.BrokerStatus;
import io.fenceq.core.membership.Placement;
import io.fenceq.core.metrics.CoreMetrics;
import io.fenceq.core.metrics.LatencyHistogram;
import io.fenceq.core.monitoring.HotPartition;
import io.fenceq.protocol.v1.Backlog;
import io.fenceq.protocol.v1.QueueBacklog;
import io.fenceq.protocol.v1.StoreReplica;
import io.fenceq.protocol.v1.StoreReplicaSet;
import io.fenceq.protocol.v1.TaskCounts;
import io.fenceq.store.Member;
import io.fenceq.transport.TransportSecurity;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.PrometheusNaming;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The Prometheus metrics of one scrape. The methods that add them only copy values and defer the rest to {@link
 * #renderResponse}, which runs off the core thread.
 */
final class MetricsPage {
    private final ArrayDeque<Runnable> deferredSteps = new ArrayDeque<>();
    private final MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
    private final Map<String, GaugeSnapshot.Builder> gaugesByName = new LinkedHashMap<>();

    /** {@code labels} alternates between names and values. */
    void addGauge(String name, String help, long value, String... labels) {
        addFractionalGauge(name, help, (double) value, labels);
    }

    /** Core thread only. */
    void addCoreMetrics(BrokerCore core) {
        BrokerStatus status = core.getStatus();
        addGauge(
                "fenceq_members",
                "Brokers in the membership view.",
                status.members().size());
        addGauge(
                "fenceq_assigned_shards", "Shards that placement assigns to this broker.", status.assignedShardCount());
        addGauge("fenceq_owned_shards", "Shards that this broker owns.", status.ownedShardCount());
        for (CoreMetrics.Counter counter : CoreMetrics.Counter.values())
            addCounter(counter, core.getMetrics().get(counter));
        for (CoreMetrics.Latency latency : CoreMetrics.Latency.values()) {
            LatencyHistogram histogram = core.getMetrics().getHistogram(latency);
            addHistogram(latency, histogram.getCounts(), histogram.getSumSeconds());
        }
        for (Member member : status.members()) {
            if (member.name().equals(status.name()))
                addSlowNode("broker", member.name(), Placement.getSlowReason(member));
        }
        HotPartition partition = core.findHotPartition().orElse(new HotPartition("", 0, 0));
        addFractionalGauge(
                "fenceq_hot_partition_utilization",
                "The estimated share of a core that the busiest partition takes at its owner. A partition can use one core at most.",
                partition.utilization(),
                "group",
                partition.group(),
                "partition_count",
                Integer.toString(partition.partitionCount()));
        core.getReplicas().forEach(this::addReplica);
        core.getReplicaSets().forEach(this::addReplicaSet);
    }

    void addSecurity(BrokerSecurity security) {
        TokenRegistry tokens = security.tokens();
        if (tokens != null) addReloadGauge("tokens", tokens.isReloadFailing());
        TransportSecurity transport = security.transport();
        if (!transport.usesTls()) return;
        addReloadGauge("certificates", transport.isReloadFailing());
        addGauge(
                "fenceq_certificate_expiry_timestamp_seconds",
                "The end of the validity of this broker's certificate.",
                transport.getCertificateExpirySeconds());
    }

    void addBacklog(Backlog backlog) {
        deferredSteps.add(() -> createBacklogGauges(backlog));
    }

    private void createBacklogGauges(Backlog backlog) {
        addGauge("fenceq_partitions", "Stored queue partitions that this broker owns.", backlog.getPartitionCount());
        addGauge(
                "fenceq_backlog_partial",
                "1 while the ages and the counts by queue lack partitions that are still being read.",
                backlog.getPartial() ? 1 : 0);
        addFractionalGauge(
                "fenceq_oldest_ready_task_age_seconds",
                "How long the next task to be handed out has been ready; the maximum over unpaused partitions.",
                (double) backlog.getOldestReadyMillis() / 1e3);
        addFractionalGauge(
                "fenceq_oldest_held_task_age_seconds",
                "How long the oldest task has waited behind a predecessor, in a paused ordering key or in a paused queue.",
                (double) backlog.getOldestHeldMillis() / 1e3);
        for (FieldDescriptor state : TaskCounts.getDescriptor().getFields()) {
            int number = state.getNumber();
            if (number == TaskCounts.COMPLETED_FIELD_NUMBER || number == TaskCounts.CANCELLED_FIELD_NUMBER) continue;
            addGauge(
                    "fenceq_tasks",
                    "Tasks in this broker's partitions. Each blocked task blocks its ordering key.",
                    (long) backlog.getCounts().getField(state),
                    "state",
                    state.getName());
            for (QueueBacklog queue : backlog.getTopQueuesList()) {
                long count = (long) queue.getCounts().getField(state);
                if (count == 0) continue;
                addGauge(
                        "fenceq_queue_tasks",
                        "Tasks of this broker's top queues.",
                        count,
                        "queue",
                        queue.getQueue(),
                        "state",
                        state.getName());
            }
        }
        for (QueueBacklog queue : backlog.getTopQueuesList()) {
            if (queue.getRecentFailureCount() > 0) {
                addGauge(
                        "fenceq_queue_recent_task_failures",
                        "The highest failure count among the tasks that failed in the last 5 minutes and were to be retried.",
                        queue.getRecentFailureCount(),
                        "queue",
                        queue.getQueue());
            }
            if (queue.getOldestHeldMillis() > 0) {
                addFractionalGauge(
                        "fenceq_queue_oldest_held_task_age_seconds",
                        "How long the oldest task has waited behind a predecessor or for a resume, in this broker's top queues.",
                        (double) queue.getOldestHeldMillis() / 1e3,
                        "queue",
                        queue.getQueue());
            }
            if (queue.getPaused() || queue.getOldestReadyMillis() == 0) continue;
            addFractionalGauge(
                    "fenceq_queue_oldest_ready_task_age_seconds",
                    "How long the next task to be handed out has been ready, in this broker's unpaused top queues.",
                    (double) queue.getOldestReadyMillis() / 1e3,
                    "queue",
                    queue.getQueue());
        }
    }

    FullHttpResponse renderResponse() {
        for (Runnable step; (step = deferredSteps.poll()) != null; ) step.run();
        gaugesByName.values().forEach(gauge -> snapshots.metricSnapshot(gauge.build()));
        PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try {
            writer.write(output, snapshots.build());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return HttpResponses.createResponse(HttpResponseStatus.OK, writer.getContentType(), output.toByteArray());
    }

    private void addReloadGauge(String kind, boolean isFailing) {
        addGauge(
                "fenceq_credentials_reload_failing",
                "1 if changed files cannot be loaded, so that the previous ones stay in use.",
                isFailing ? 1 : 0,
                "kind",
                kind);
    }

    private void addSlowNode(String role, String name, String reason) {
        addGauge(
                "fenceq_slow_node",
                "1 while this broker or a store replica is slower than its peers. Other replicas have no series.",
                reason.isEmpty() ? 0 : 1,
                "role",
                role,
                "name",
                name,
                "reason",
                reason);
    }

    private void addReplicaSet(StoreReplicaSet set) {
        String[] labels = {"replica_set", Integer.toString(set.getIndex())};
        addGauge("fenceq_replica_set_shards", "Shards that the replica set holds.", set.getShardCount(), labels);
        addGauge(
                "fenceq_replica_set_incoming_shards",
                "Shards that an unfinished change will still move into the replica set.",
                set.getIncomingShardCount(),
                labels);
    }

    private void addReplica(StoreReplica replica) {
        if (!replica.getSlowReason().isEmpty()) addSlowNode("store", replica.getName(), replica.getSlowReason());
        String[] labels = {"replica", replica.getAddress()};
        StoreReplica.Role role = replica.getRole();
        boolean isLeader = role == StoreReplica.Role.LEADER;
        addGauge(
                "fenceq_store_replica_up",
                "1 if this broker reaches the store replica and it is not recovering.",
                isLeader || role == StoreReplica.Role.FOLLOWER ? 1 : 0,
                labels);
        addGauge("fenceq_store_replica_leader", "1 if the store replica leads a group.", isLeader ? 1 : 0, labels);
        if (role == StoreReplica.Role.UNREACHABLE) return;
        addGauge(
                "fenceq_store_replica_lag_entries",
                "Log entries that the replica applied fewer than the most advanced one.",
                replica.getLagEntries(),
                labels);
        addGauge(
                "fenceq_store_replica_checkpoint_bytes",
                "Size of the state that the replica copies from another, or 0.",
                replica.getCheckpointBytes(),
                labels);
        addGauge(
                "fenceq_store_replica_copied_bytes",
                "The part of that state that the replica has.",
                replica.getCopiedBytes(),
                labels);
        addGauge(
                "fenceq_store_disk_free_bytes",
                "Usable space on the replica's disk.",
                replica.getDiskFreeBytes(),
                labels);
        addGauge("fenceq_store_disk_size_bytes", "Size of the replica's disk.", replica.getDiskTotalBytes(), labels);
    }

    private void addFractionalGauge(String name, String help, double value, String... labels) {
        deferredSteps.add(() -> gaugesByName
                .computeIfAbsent(
                        name, absentName -> GaugeSnapshot.builder().name(name).help(help))
                .dataPoint(GaugeDataPointSnapshot.builder()
                        .labels(Labels.of(labels))
                        .value(value)
                        .build()));
    }

    private void addCounter(CoreMetrics.Counter counter, long value) {
        deferredSteps.add(() -> snapshots.metricSnapshot(CounterSnapshot.builder()
                .name(PrometheusNaming.sanitizeMetricName(counter.getMetricName()))
                .help(counter.getHelp())
                .dataPoint(
                        CounterDataPointSnapshot.builder().value((double) value).build())
                .build()));
    }

    private void addHistogram(CoreMetrics.Latency latency, long[] counts, double sumSeconds) {
        deferredSteps.add(() -> snapshots.metricSnapshot(HistogramSnapshot.builder()
                .name(latency.getMetricName())
                .help(latency.getHelp())
                .dataPoint(HistogramDataPointSnapshot.builder()
                        .classicHistogramBuckets(
                                ClassicHistogramBuckets.of(LatencyHistogram.getBoundsSeconds(), counts))
                        .sum(sumSeconds)
                        .build())
                .build()));
    }
}
