# Partitions with leases under a limit were never evicted

**Found by** an independent tester (a model).

**How it showed.** A survivor with 256 MiB kept 60,000 partitions with `maxLeased`, nearly three times its limit, and did not serve.

**Cause.** A shard counted its leases under each limit from the partitions in memory, so those had to stay.

**Fix.** The shard keeps one number per limit for its evicted partitions, and adds it to each report. A limit's pools are removed once they are idle.

**Open.** In three of five runs on three CPUs, hand-outs stopped before any broker was killed, with a third or more of the tasks left. Beside two busy loops, 0.5.0 handed out none in 55 s,
and the fixed build without `maxLeased` all in 6 s. The cause is not traced, and no test shows it yet.

**Cost.** Each reload of such a partition sends a report, which is one commit of the ledger.

**Test.** `LeaseLimitCostTest.evictsPartitionsWithLeasesAndStillCountsThose`.
