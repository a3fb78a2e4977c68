# Partitions with leases under a limit were never evicted

**Found by** an independent tester (a model).

**How it showed.** A survivor with 256 MiB kept 60,000 partitions with `maxLeased`, nearly three times its limit, and did not serve.

**Cause.** A shard counted its leases under each limit from the partitions in memory, so those had to stay.

**Fix.** The shard keeps one number per limit for its evicted partitions, and adds it to each report. A limit's pools are removed once they are idle.

**Not explained.** In two of the reproduction's runs on three CPUs, one of three workers got no task for 60 s, before any broker was killed.

**Cost.** Each reload of such a partition sends a report, which is one commit of the ledger.

**Test.** `LeaseLimitCostTest.evictsPartitionsWithLeasesAndStillCountsThose`.
