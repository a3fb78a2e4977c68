# A takeover loaded all combined rows at once

**Found by** an independent tester (a model).

**How it showed.** With three brokers of 256 MiB at 60% of their lease limit and two killed, the survivor ran out of heap at each start.

**Cause.** Each shard read its whole table of combined rows and converted it in one step, outside every budget, and all shards did so together.

**Fix.** A shard converts one page per commit, within a reservation of `OperationMemory`. See [bounded takeovers](../../bounded-takeovers.md).

**Cost.** A shard with combined rows takes one more read, and three round trips per page of 128 to 512 rows. One that has several pages and waiting tasks reads them twice.

**Test.** `CombinedTaskTest.splitsEachPageOfATakeoverBeforeItReadsTheNext`.
