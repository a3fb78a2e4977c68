# Alert rules for a cluster whose brokers are scraped as job "fenceq". docs/runbook.md has an entry for each.
# A queue's series is absent between the scrapes of its old and new owner, which keep_firing_for covers.
groups:
  - name: fenceq
    rules:
      - alert: FenceqBrokerDown
        expr: up{job="fenceq"} == 0 or fenceq_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Broker {{ $labels.instance }} is down or cannot reach the store."
          runbook: docs/runbook.md#fenceqbrokerdown
      - alert: FenceqNoBrokerReady
        expr: absent(fenceq_ready{job="fenceq"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No broker is ready."
          runbook: docs/runbook.md#fenceqnobrokerready
      - alert: FenceqStoreUnavailable
        expr: >-
          (sum by (job) (rate(fenceq_store_write_timeouts_total[1m])) > 0
            unless sum by (job) (rate(fenceq_store_write_latency_seconds_count[1m])) > 0)
          or (sum by (job) (rate(fenceq_store_read_timeouts_total[1m])) > 0
            unless sum by (job) (rate(fenceq_store_read_latency_seconds_count[1m])) > 0)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Every write or every read of the store is failing."
          runbook: docs/runbook.md#fenceqstoreunavailable
      - alert: FenceqShardsUnowned
        expr: fenceq_assigned_shards - fenceq_owned_shards > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Broker {{ $labels.instance }} cannot open some of its shards."
          runbook: docs/runbook.md#fenceqshardsunowned
      - alert: FenceqTasksBlocked
        expr: sum by (job, queue) (fenceq_queue_tasks{state="blocked"}) > 0
        for: 5m
        keep_firing_for: 3m
        labels: {severity: critical}
        annotations:
          summary: "Queue {{ $labels.queue }} has blocked tasks, which stop their ordering keys."
          runbook: docs/runbook.md#fenceqtasksblocked
      - alert: FenceqTaskKeepsFailing
        expr: max by (job, queue) (fenceq_queue_recent_task_failures) >= 10
        for: 10m
        keep_firing_for: 3m
        labels: {severity: critical}
        annotations:
          summary: "A task of queue {{ $labels.queue }} keeps failing, and holds its ordering key."
          runbook: docs/runbook.md#fenceqtaskkeepsfailing
      - alert: FenceqTasksDeadLettered
        expr: sum by (job, queue) (fenceq_queue_tasks{state="dead_lettered"}) > 0
        for: 15m
        keep_firing_for: 3m
        labels: {severity: warning}
        annotations:
          summary: "Queue {{ $labels.queue }} has dead-lettered tasks."
          runbook: docs/runbook.md#fenceqtasksdeadlettered
      - alert: FenceqQueueNotDraining
        expr: max by (job, queue) (fenceq_queue_oldest_ready_task_age_seconds) > 300
        for: 2m
        keep_firing_for: 3m
        labels: {severity: critical}
        annotations:
          summary: "A task of queue {{ $labels.queue }} has been ready for more than 5 minutes."
          runbook: docs/runbook.md#fenceqqueuenotdraining
      - alert: FenceqTasksHeld
        expr: max by (job, queue) (fenceq_queue_oldest_held_task_age_seconds) > 1800
        for: 2m
        keep_firing_for: 3m
        labels: {severity: warning}
        annotations:
          summary: "A task of queue {{ $labels.queue }} has waited behind a predecessor or for a resume for more than 30 minutes."
          runbook: docs/runbook.md#fenceqtasksheld
      - alert: FenceqEnqueueSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(fenceq_enqueue_latency_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of enqueue latency is above 100 ms."
          runbook: docs/runbook.md#fenceqenqueueslow
      - alert: FenceqLeasesExpiring
        expr: sum by (job) (rate(fenceq_expired_leases_total[5m])) / sum by (job) (rate(fenceq_leased_tasks_total[5m])) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "More than 1% of the attempts end by the expiry of their lease."
          runbook: docs/runbook.md#fenceqleasesexpiring
      - alert: FenceqOverloaded
        expr: sum by (job) (rate(fenceq_overloaded_requests_total[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Brokers are refusing requests with OVERLOADED."
          runbook: docs/runbook.md#fenceqoverloaded
      - alert: FenceqGroupSaturated
        expr: max by (job, group, partition_count) (avg_over_time(fenceq_hot_partition_utilization[2m]) > 0.7 and fenceq_hot_partition_utilization)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A partition of ordering group {{ $labels.group }} nearly fills a thread. Run: fenceq group update {{ $labels.group }} --partitions N, with a multiple of {{ $labels.partition_count }}."
          runbook: docs/runbook.md#fenceqgroupsaturated
      - alert: FenceqStoreWritesTimingOut
        expr: sum by (job) (rate(fenceq_store_write_timeouts_total[5m])) / sum by (job) (rate(fenceq_store_writes_total[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "More than 5% of the store's writes have an unknown outcome."
          runbook: docs/runbook.md#fenceqstorewritestimingout
      - alert: FenceqOwnershipUnstable
        expr: sum by (job) (rate(fenceq_fenced_commits_total[3m])) > 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "Brokers keep taking shards from each other."
          runbook: docs/runbook.md#fenceqownershipunstable
      - alert: FenceqStoreReplicaDown
        expr: max by (job, replica) (fenceq_store_replica_up) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "No broker can use store replica {{ $labels.replica }}."
          runbook: docs/runbook.md#fenceqstorereplicadown
      - alert: FenceqStoreReplicaLagging
        expr: min by (job, replica) (fenceq_store_replica_lag_entries) > 10000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Store replica {{ $labels.replica }} is more than 10,000 log entries behind."
          runbook: docs/runbook.md#fenceqstorereplicalagging
      - alert: FenceqNodeSlow
        expr: max by (job, role, name, reason) (fenceq_slow_node) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.role }} node {{ $labels.name }} is slower than its peers: {{ $labels.reason }}."
          runbook: docs/runbook.md#fenceqnodeslow
      - alert: FenceqStoreDiskLow
        expr: min by (job, replica) (fenceq_store_disk_free_bytes / fenceq_store_disk_size_bytes) < 0.2
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Less than 20% of the disk of store replica {{ $labels.replica }} is free."
          runbook: docs/runbook.md#fenceqstoredisklow
      # The range keeps the last value of a follower that no longer answers. A follower that has not been scraped for a day,
      # or ever, has only the series `up`, which the name of its job must identify.
      - alert: FenceqBackupLagging
        expr: >-
          time() - max by (job) (max_over_time(fenceq_backup_last_cut_timestamp_seconds[1d])) > 60
          or (max by (job) (up{job=~"(fenceq[-_].*)?(backup|follower|standby)([-_].*)?"}) == 0
            unless max by (job) (max_over_time(fenceq_backup_last_cut_timestamp_seconds[1d])))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The continuous backup has no cut of the last minute."
          runbook: docs/runbook.md#fenceqbackuplagging
      - alert: FenceqBackupGap
        expr: fenceq_backup_last_gap_timestamp_seconds > 0 and time() - fenceq_backup_last_gap_timestamp_seconds < 3600
        labels: {severity: warning}
        annotations:
          summary: "The continuous backup has missed commits, and has started a new base."
          runbook: docs/runbook.md#fenceqbackupgap
      - alert: FenceqCertificateExpiring
        expr: fenceq_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of node {{ $labels.instance }} expires within 14 days."
          runbook: docs/runbook.md#fenceqcertificateexpiring
      - alert: FenceqCredentialsNotReloaded
        expr: fenceq_credentials_reload_failing == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Node {{ $labels.instance }} cannot reload its {{ $labels.kind }}."
          runbook: docs/runbook.md#fenceqcredentialsnotreloaded
