# Run with: promtool test rules alerts.test.yml
# Each alert has a case in which it fires, and a similar one in which it does not.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'fenceq_ready{job="fenceq",instance="b1"}', values: 0+0x30}
    alert_rule_test:
      - eval_time: 30m
        alertname: FenceqBrokerDown
        exp_alerts:
          - exp_labels: {job: fenceq, instance: b1, severity: warning}
            exp_annotations:
              summary: "Broker b1 is down or cannot reach the store."
              runbook: docs/runbook.md#fenceqbrokerdown
  - interval: 1m
    input_series:
      - {series: 'fenceq_ready{job="fenceq",instance="b1"}', values: 1+0x28 0 0}
      - {series: 'up{job="fenceq",instance="b1"}', values: 1+0x30}
    alert_rule_test: [{eval_time: 30m, alertname: FenceqBrokerDown, exp_alerts: []}]

  - interval: 1m
    input_series:
      - {series: 'fenceq_ready{job="fenceq",instance="b1"}', values: 1+0x5 stale}
    alert_rule_test:
      - eval_time: 30m
        alertname: FenceqNoBrokerReady
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "No broker is ready."
              runbook: docs/runbook.md#fenceqnobrokerready
  - interval: 1m
    input_series:
      - {series: 'fenceq_ready{job="fenceq",instance="b1"}', values: 1+0x30}
      - {series: 'fenceq_ready{job="fenceq",instance="b2"}', values: 0+0x30}
    alert_rule_test: [{eval_time: 30m, alertname: FenceqNoBrokerReady, exp_alerts: []}]

  - interval: 1m
    input_series:
      - {series: 'fenceq_assigned_shards{job="fenceq",instance="b1"}', values: 341+0x30}
      - {series: 'fenceq_owned_shards{job="fenceq",instance="b1"}', values: 300+0x30}
    alert_rule_test:
      - eval_time: 30m
        alertname: FenceqShardsUnowned
        exp_alerts:
          - exp_labels: {job: fenceq, instance: b1, severity: critical}
            exp_annotations:
              summary: "Broker b1 cannot open some of its shards."
              runbook: docs/runbook.md#fenceqshardsunowned
  - interval: 1m
    input_series:
      - {series: 'fenceq_assigned_shards{job="fenceq",instance="b1"}', values: 341+0x30}
      - {series: 'fenceq_owned_shards{job="fenceq",instance="b1"}', values: 341+0x29 300}
    alert_rule_test: [{eval_time: 30m, alertname: FenceqShardsUnowned, exp_alerts: []}]

  - interval: 1m
    input_series:
      - {series: 'fenceq_queue_tasks{job="fenceq",instance="b1",queue="charges",state="blocked"}', values: 1+0x14 stale}
      - {series: 'fenceq_queue_tasks{job="fenceq",instance="b2",queue="charges",state="blocked"}', values: _x15 1+0x15}
    alert_rule_test:
      - eval_time: 30m
        alertname: FenceqTasksBlocked
        exp_alerts:
          - exp_labels: {job: fenceq, queue: charges, severity: critical}
            exp_annotations:
              summary: "Queue charges has blocked tasks, which stop their ordering keys."
              runbook: docs/runbook.md#fenceqtasksblocked
  - interval: 1m
    input_series:
      - {series: 'fenceq_queue_tasks{job="fenceq",instance="b1",queue="charges",state="ready"}', values: 9+0x30}
    alert_rule_test: [{eval_time: 30m, alertname: FenceqTasksBlocked, exp_alerts: []}]

  - interval: 1m
    input_series:
      - {series: 'fenceq_queue_tasks{job="fenceq",instance="b1",queue="emails",state="dead_lettered"}', values: 2+0x30}
    alert_rule_test:
      - eval_time: 30m
        alertname: FenceqTasksDeadLettered
        exp_alerts:
          - exp_labels: {job: fenceq, queue: emails, severity: warning}
            exp_annotations:
              summary: "Queue emails has dead-lettered tasks."
              runbook: docs/runbook.md#fenceqtasksdeadlettered
  - interval: 1m
    input_series:
      - {series: 'fenceq_queue_tasks{job="fenceq",instance="b1",queue="emails",state="dead_lettered"}', values: _x25 2+0x5}
    alert_rule_test: [{eval_time: 30m, alertname: FenceqTasksDeadLettered, exp_alerts: []}]

  - interval: 1m
    input_series:
      - {series: 'fenceq_queue_oldest_ready_task_age_seconds{job="fenceq",instance="b1",queue="charges"}', values: 0+60x30}
    alert_rule_test:
      - eval_time: 30m
        alertname: FenceqQueueNotDraining
        exp_alerts:
          - exp_labels: {job: fenceq, queue: charges, severity: critical}
            exp_annotations:
              summary: "A task of queue charges has been ready for more than 5 minutes."
              runbook: docs/runbook.md#fenceqqueuenotdraining
  - interval: 1m
    input_series:
      - {series: 'fenceq_queue_oldest_ready_task_age_seconds{job="fenceq",instance="b1",queue="charges"}', values: 290+0x30}
    alert_rule_test: [{eval_time: 30m, alertname: FenceqQueueNotDraining, exp_alerts: []}]

  - interval: 1m
    input_series:
      - {series: 'fenceq_queue_oldest_held_task_age_seconds{job="fenceq",instance="b1",queue="charges"}', values: 0+60x40}
    alert_rule_test:
      - {eval_time: 30m, alertname: FenceqTasksHeld, exp_alerts: []}
      - eval_time: 35m
        alertname: FenceqTasksHeld
        exp_alerts:
          - exp_labels: {job: fenceq, queue: charges, severity: warning}
            exp_annotations:
              summary: "A task of queue charges has waited behind a predecessor or for a resume for more than 30 minutes."
              runbook: docs/runbook.md#fenceqtasksheld

  - interval: 1m
    input_series:
      - {series: 'fenceq_enqueue_latency_seconds_bucket{job="fenceq",le="0.1"}', values: 0+90x30}
      - {series: 'fenceq_enqueue_latency_seconds_bucket{job="fenceq",le="0.25"}', values: 0+100x30}
      - {series: 'fenceq_enqueue_latency_seconds_bucket{job="fenceq",le="+Inf"}', values: 0+100x30}
    alert_rule_test:
      - eval_time: 30m
        alertname: FenceqEnqueueSlow
        exp_alerts:
          - exp_labels: {job: fenceq, severity: warning}
            exp_annotations:
              summary: "The 99th percentile of enqueue latency is above 100 ms."
              runbook: docs/runbook.md#fenceqenqueueslow
  - interval: 1m
    input_series:
      - {series: 'fenceq_enqueue_latency_seconds_bucket{job="fenceq",le="0.1"}', values: 0+995x30}
      - {series: 'fenceq_enqueue_latency_seconds_bucket{job="fenceq",le="0.25"}', values: 0+1000x30}
      - {series: 'fenceq_enqueue_latency_seconds_bucket{job="fenceq",le="+Inf"}', values: 0+1000x30}
    alert_rule_test: [{eval_time: 30m, alertname: FenceqEnqueueSlow, exp_alerts: []}]

  - interval: 1m
    input_series:
      - {series: 'fenceq_expired_leases_total{job="fenceq"}', values: 0+20x30}
      - {series: 'fenceq_leased_tasks_total{job="fenceq"}', values: 0+1000x30}
    alert_rule_test:
      - eval_time: 30m
        alertname: FenceqLeasesExpiring
        exp_alerts:
          - exp_labels: {job: fenceq, severity: warning}
            exp_annotations:
              summary: "More than 1% of the attempts end by the expiry of their lease."
              runbook: docs/runbook.md#fenceqleasesexpiring
  - interval: 1m
    input_series:
      - {series: 'fenceq_expired_leases_total{job="fenceq"}', values: 0+5x30}
      - {series: 'fenceq_leased_tasks_total{job="fenceq"}', values: 0+1000x30}
    alert_rule_test: [{eval_time: 30m, alertname: FenceqLeasesExpiring, exp_alerts: []}]

  - interval: 1m
    input_series:
      - {series: 'fenceq_overloaded_requests_total{job="fenceq"}', values: 0+10x30}
    alert_rule_test:
      - eval_time: 30m
        alertname: FenceqOverloaded
        exp_alerts:
          - exp_labels: {job: fenceq, severity: warning}
            exp_annotations:
              summary: "Brokers are refusing requests with OVERLOADED."
              runbook: docs/runbook.md#fenceqoverloaded
  - interval: 1m
    input_series:
      - {series: 'fenceq_overloaded_requests_total{job="fenceq"}', values: 0+0x27 500+0x2}
    alert_rule_test: [{eval_time: 30m, alertname: FenceqOverloaded, exp_alerts: []}]

  - interval: 1m
    input_series:
      - {series: 'fenceq_store_write_timeouts_total{job="fenceq"}', values: 0+100x30}
      - {series: 'fenceq_store_writes_total{job="fenceq"}', values: 0+1000x30}
    alert_rule_test:
      - eval_time: 30m
        alertname: FenceqStoreWritesTimingOut
        exp_alerts:
          - exp_labels: {job: fenceq, severity: warning}
            exp_annotations:
              summary: "More than 5% of the store's writes have an unknown outcome."
              runbook: docs/runbook.md#fenceqstorewritestimingout
  - interval: 1m
    input_series:
      - {series: 'fenceq_store_write_timeouts_total{job="fenceq"}', values: 0+5x30}
      - {series: 'fenceq_store_writes_total{job="fenceq"}', values: 0+1000x30}
    alert_rule_test: [{eval_time: 30m, alertname: FenceqStoreWritesTimingOut, exp_alerts: []}]

  - interval: 1m
    input_series:
      - {series: 'fenceq_fenced_commits_total{job="fenceq"}', values: 0+3x30}
    alert_rule_test:
      - eval_time: 30m
        alertname: FenceqOwnershipUnstable
        exp_alerts:
          - exp_labels: {job: fenceq, severity: warning}
            exp_annotations:
              summary: "Brokers keep taking shards from each other."
              runbook: docs/runbook.md#fenceqownershipunstable
  - interval: 1m
    input_series:
      - {series: 'fenceq_fenced_commits_total{job="fenceq"}', values: 0+0x20 50+50x9}
    alert_rule_test: [{eval_time: 30m, alertname: FenceqOwnershipUnstable, exp_alerts: []}]

  - interval: 1m
    input_series:
      - {series: 'fenceq_store_replica_up{job="fenceq",instance="b1",replica="s1:7500"}', values: 0+0x30}
    alert_rule_test:
      - eval_time: 30m
        alertname: FenceqStoreReplicaDown
        exp_alerts:
          - exp_labels: {job: fenceq, replica: "s1:7500", severity: critical}
            exp_annotations:
              summary: "No broker can use store replica s1:7500."
              runbook: docs/runbook.md#fenceqstorereplicadown
  - interval: 1m
    input_series:
      - {series: 'fenceq_store_replica_up{job="fenceq",instance="b1",replica="s1:7500"}', values: 0+0x30}
      - {series: 'fenceq_store_replica_up{job="fenceq",instance="b2",replica="s1:7500"}', values: 1+0x30}
    alert_rule_test: [{eval_time: 30m, alertname: FenceqStoreReplicaDown, exp_alerts: []}]

  - interval: 1m
    input_series:
      - {series: 'fenceq_store_replica_lag_entries{job="fenceq",replica="s1:7500"}', values: 0+1000x30}
    alert_rule_test:
      - eval_time: 30m
        alertname: FenceqStoreReplicaLagging
        exp_alerts:
          - exp_labels: {job: fenceq, replica: "s1:7500", severity: warning}
            exp_annotations:
              summary: "Store replica s1:7500 is more than 10,000 log entries behind."
              runbook: docs/runbook.md#fenceqstorereplicalagging
  - interval: 1m
    input_series:
      - {series: 'fenceq_store_replica_lag_entries{job="fenceq",replica="s1:7500"}', values: 50+0x30}
    alert_rule_test: [{eval_time: 30m, alertname: FenceqStoreReplicaLagging, exp_alerts: []}]

  - interval: 1m
    input_series:
      - {series: 'fenceq_slow_node{job="fenceq",instance="b1",role="store",name="m2",reason="slow_disk"}', values: 1+0x5 stale}
    alert_rule_test:
      - {eval_time: 1m, alertname: FenceqNodeSlow, exp_alerts: []}
      - eval_time: 5m
        alertname: FenceqNodeSlow
        exp_alerts:
          - exp_labels: {job: fenceq, role: store, name: m2, reason: slow_disk, severity: warning}
            exp_annotations:
              summary: "The store node m2 is slower than its peers: slow_disk."
              runbook: docs/runbook.md#fenceqnodeslow
      - {eval_time: 7m, alertname: FenceqNodeSlow, exp_alerts: []}

  - interval: 1m
    input_series:
      - {series: 'fenceq_store_disk_free_bytes{job="fenceq",replica="s1:7500"}', values: 15+0x30}
      - {series: 'fenceq_store_disk_size_bytes{job="fenceq",replica="s1:7500"}', values: 100+0x30}
    alert_rule_test:
      - eval_time: 30m
        alertname: FenceqStoreDiskLow
        exp_alerts:
          - exp_labels: {job: fenceq, replica: "s1:7500", severity: critical}
            exp_annotations:
              summary: "Less than 20% of the disk of store replica s1:7500 is free."
              runbook: docs/runbook.md#fenceqstoredisklow
  - interval: 1m
    input_series:
      - {series: 'fenceq_store_disk_free_bytes{job="fenceq",replica="s1:7500"}', values: 25+0x30}
      - {series: 'fenceq_store_disk_size_bytes{job="fenceq",replica="s1:7500"}', values: 100+0x30}
    alert_rule_test: [{eval_time: 30m, alertname: FenceqStoreDiskLow, exp_alerts: []}]

  - interval: 1m
    input_series:
      - {series: 'fenceq_certificate_expiry_timestamp_seconds{job="fenceq",instance="b1"}', values: 1000000+0x30}
    alert_rule_test:
      - eval_time: 30m
        alertname: FenceqCertificateExpiring
        exp_alerts:
          - exp_labels: {job: fenceq, instance: b1, severity: warning}
            exp_annotations:
              summary: "The certificate of node b1 expires within 14 days."
              runbook: docs/runbook.md#fenceqcertificateexpiring
  - interval: 1m
    input_series:
      - {series: 'fenceq_certificate_expiry_timestamp_seconds{job="fenceq",instance="b1"}', values: 2000000+0x30}
    alert_rule_test: [{eval_time: 30m, alertname: FenceqCertificateExpiring, exp_alerts: []}]

  - interval: 1m
    input_series:
      - {series: 'fenceq_credentials_reload_failing{job="fenceq",instance="b1",kind="tokens"}', values: 1+0x30}
    alert_rule_test:
      - eval_time: 30m
        alertname: FenceqCredentialsNotReloaded
        exp_alerts:
          - exp_labels: {job: fenceq, instance: b1, kind: tokens, severity: critical}
            exp_annotations:
              summary: "Node b1 cannot reload its tokens."
              runbook: docs/runbook.md#fenceqcredentialsnotreloaded
  - interval: 1m
    input_series:
      - {series: 'fenceq_credentials_reload_failing{job="fenceq",instance="b1",kind="tokens"}', values: 0+0x30}
    alert_rule_test: [{eval_time: 30m, alertname: FenceqCredentialsNotReloaded, exp_alerts: []}]

  - interval: 1m
    input_series:
      - {series: 'fenceq_queue_recent_task_failures{job="fenceq",instance="b1",queue="charges"}', values: 5+1x30}
    alert_rule_test:
      - eval_time: 30m
        alertname: FenceqTaskKeepsFailing
        exp_alerts:
          - exp_labels: {job: fenceq, queue: charges, severity: critical}
            exp_annotations:
              summary: "A task of queue charges keeps failing, and holds its ordering key."
              runbook: docs/runbook.md#fenceqtaskkeepsfailing
  - interval: 1m
    input_series:
      - {series: 'fenceq_queue_recent_task_failures{job="fenceq",instance="b1",queue="charges"}', values: 3+0x25 12+0x4}
    alert_rule_test: [{eval_time: 30m, alertname: FenceqTaskKeepsFailing, exp_alerts: []}]

  # No broker reports the queue at minute 20, between its owners. Its series end at minute 31.
  - interval: 1m
    input_series:
      - {series: 'fenceq_queue_tasks{job="fenceq",instance="b1",queue="charges",state="blocked"}', values: 1+0x19 stale}
      - {series: 'fenceq_queue_tasks{job="fenceq",instance="b2",queue="charges",state="blocked"}', values: _x21 1+0x9 stale}
      - {series: 'fenceq_queue_recent_task_failures{job="fenceq",instance="b1",queue="charges"}', values: 12+0x19 stale}
      - {series: 'fenceq_queue_recent_task_failures{job="fenceq",instance="b2",queue="charges"}', values: _x21 12+0x9 stale}
      - {series: 'fenceq_queue_tasks{job="fenceq",instance="b1",queue="charges",state="dead_lettered"}', values: 1+0x19 stale}
      - {series: 'fenceq_queue_tasks{job="fenceq",instance="b2",queue="charges",state="dead_lettered"}', values: _x21 1+0x9 stale}
      - {series: 'fenceq_queue_oldest_ready_task_age_seconds{job="fenceq",instance="b1",queue="charges"}', values: 600+0x19 stale}
      - {series: 'fenceq_queue_oldest_ready_task_age_seconds{job="fenceq",instance="b2",queue="charges"}', values: _x21 600+0x9 stale}
    alert_rule_test:
      - eval_time: 22m
        alertname: FenceqTasksBlocked
        exp_alerts:
          - exp_labels: {job: fenceq, queue: charges, severity: critical}
            exp_annotations:
              summary: "Queue charges has blocked tasks, which stop their ordering keys."
              runbook: docs/runbook.md#fenceqtasksblocked
      - {eval_time: 35m, alertname: FenceqTasksBlocked, exp_alerts: []}
      - eval_time: 22m
        alertname: FenceqTaskKeepsFailing
        exp_alerts:
          - exp_labels: {job: fenceq, queue: charges, severity: critical}
            exp_annotations:
              summary: "A task of queue charges keeps failing, and holds its ordering key."
              runbook: docs/runbook.md#fenceqtaskkeepsfailing
      - {eval_time: 35m, alertname: FenceqTaskKeepsFailing, exp_alerts: []}
      - eval_time: 22m
        alertname: FenceqTasksDeadLettered
        exp_alerts:
          - exp_labels: {job: fenceq, queue: charges, severity: warning}
            exp_annotations:
              summary: "Queue charges has dead-lettered tasks."
              runbook: docs/runbook.md#fenceqtasksdeadlettered
      - {eval_time: 35m, alertname: FenceqTasksDeadLettered, exp_alerts: []}
      - eval_time: 22m
        alertname: FenceqQueueNotDraining
        exp_alerts:
          - exp_labels: {job: fenceq, queue: charges, severity: critical}
            exp_annotations:
              summary: "A task of queue charges has been ready for more than 5 minutes."
              runbook: docs/runbook.md#fenceqqueuenotdraining
      - {eval_time: 35m, alertname: FenceqQueueNotDraining, exp_alerts: []}

  - interval: 15s
    input_series:
      - {series: 'fenceq_store_write_timeouts_total{job="fenceq"}', values: 0+0x20 3+3x20}
      - {series: 'fenceq_store_write_latency_seconds_count{job="fenceq"}', values: 100+0x41}
    alert_rule_test:
      - {eval_time: 5m, alertname: FenceqStoreUnavailable, exp_alerts: []}
      - eval_time: 8m
        alertname: FenceqStoreUnavailable
        exp_alerts:
          - exp_labels: {job: fenceq, severity: critical}
            exp_annotations:
              summary: "Every write or every read of the store is failing."
              runbook: docs/runbook.md#fenceqstoreunavailable
  - interval: 15s
    input_series:
      - {series: 'fenceq_store_write_timeouts_total{job="fenceq"}', values: 0+0x20 3+3x20}
      - {series: 'fenceq_store_write_latency_seconds_count{job="fenceq"}', values: 100+1x41}
    alert_rule_test: [{eval_time: 8m, alertname: FenceqStoreUnavailable, exp_alerts: []}]
  - interval: 15s
    input_series:
      - {series: 'fenceq_store_read_timeouts_total{job="fenceq"}', values: 0+0x20 3+3x20}
      - {series: 'fenceq_store_read_latency_seconds_count{job="fenceq"}', values: 100+0x41}
    alert_rule_test:
      - {eval_time: 5m, alertname: FenceqStoreUnavailable, exp_alerts: []}
      - eval_time: 8m
        alertname: FenceqStoreUnavailable
        exp_alerts:
          - exp_labels: {job: fenceq, severity: critical}
            exp_annotations:
              summary: "Every write or every read of the store is failing."
              runbook: docs/runbook.md#fenceqstoreunavailable
  - interval: 15s
    input_series:
      - {series: 'fenceq_store_read_timeouts_total{job="fenceq"}', values: 0+0x20 3+3x20}
      - {series: 'fenceq_store_read_latency_seconds_count{job="fenceq"}', values: 100+1x41}
    alert_rule_test: [{eval_time: 8m, alertname: FenceqStoreUnavailable, exp_alerts: []}]
  # No scrape of the follower has succeeded, as with a certificate that lacks its address.
  - interval: 15s
    input_series:
      - {series: 'up{job="fenceq-backup", instance="a"}', values: 0+0x20}
      - {series: 'up{job="database", instance="b"}', values: 0+0x20}
    alert_rule_test:
      - eval_time: 2m
        alertname: FenceqBackupLagging
        exp_alerts:
          - exp_labels: {job: fenceq-backup, severity: critical}
            exp_annotations:
              summary: "The continuous backup has no cut of the last minute."
              runbook: docs/runbook.md#fenceqbackuplagging
  # The follower stops after five minutes, without ever having had a gap.
  - interval: 15s
    input_series:
      - {series: 'fenceq_backup_last_cut_timestamp_seconds{job="backup"}', values: 0+15x20 stale}
      - {series: 'fenceq_backup_last_gap_timestamp_seconds{job="backup"}', values: 0+0x20 stale}
    alert_rule_test:
      - {eval_time: 5m, alertname: FenceqBackupLagging, exp_alerts: []}
      - {eval_time: 5m, alertname: FenceqBackupGap, exp_alerts: []}
      - eval_time: 30m
        alertname: FenceqBackupLagging
        exp_alerts:
          - exp_labels: {job: backup, severity: critical}
            exp_annotations:
              summary: "The continuous backup has no cut of the last minute."
              runbook: docs/runbook.md#fenceqbackuplagging
  - interval: 1m
    input_series:
      - {series: 'fenceq_backup_last_gap_timestamp_seconds{job="backup"}', values: 0 60+0x70}
    alert_rule_test:
      - eval_time: 2m
        alertname: FenceqBackupGap
        exp_alerts:
          - exp_labels: {job: backup, severity: warning}
            exp_annotations:
              summary: "The continuous backup has missed commits, and has started a new base."
              runbook: docs/runbook.md#fenceqbackupgap
      - {eval_time: 65m, alertname: FenceqBackupGap, exp_alerts: []}

  - interval: 1m
    input_series:
      - {series: 'fenceq_hot_partition_utilization{job="fenceq",instance="b1",group="payments",partition_count="2"}', values: 0.9+0x30}
    alert_rule_test:
      - eval_time: 30m
        alertname: FenceqGroupSaturated
        exp_alerts:
          - exp_labels: {job: fenceq, group: payments, partition_count: "2", severity: warning}
            exp_annotations:
              summary: "A partition of ordering group payments nearly fills a thread. Run: fenceq group update payments --partitions N, with a multiple of 2."
              runbook: docs/runbook.md#fenceqgroupsaturated
  - interval: 1m
    input_series:
      - {series: 'fenceq_hot_partition_utilization{job="fenceq",instance="b1",group="payments",partition_count="2"}', values: 0.6+0x30}
    alert_rule_test: [{eval_time: 30m, alertname: FenceqGroupSaturated, exp_alerts: []}]
