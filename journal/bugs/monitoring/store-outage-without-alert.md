# No critical alert fired while every enqueue failed

Found by an independent tester (a model).

**How it showed.** PostgreSQL's only synchronous standby stopped, or `VACUUM FULL fenceq.rows` waited for a long reader. Every enqueue failed, but the brokers stayed ready.

**Cause.** The critical alert relied on readiness, which needs only heartbeats. Those wait for no standby and read no row table.

**Fix.** `FenceqStoreUnavailable` fires if writes or reads time out and none of that kind is answered. Stopping the heartbeats was rejected, because every shard would move at each such stall.
A broker is also not ready while `pg_stat_replication` shows fewer synchronous standbys than its commits need (`DataLossDetectorTest.isNotWritableWithoutSynchronousStandby`).

The cluster's health also tests a read (`MonitoringTest.isUnavailableWhileTheStoreCommitsButAnswersNoRead`).

**Cost.** None.

**Test.** `monitoring/alerts.test.yml`.
