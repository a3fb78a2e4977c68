# Metrics omitted evicted partitions

**Found by** an independent tester (a model), by reading. On a real broker with 24,000 partitions and a limit of 8,000, a queue with 400 ready tasks had no gauge and no age,
and was missing from the rankings of the dashboard and the command line. Only those were marked `partial`. `GET /v1/queues` was exact.

**Cause.** The survey visited only partitions in memory. An eviction also discarded the recent failure count.

**Fix.** `EvictedQueue` keeps the sum of its partitions' counts, their oldest ready time and the failure count. A sum cannot lose a shard's part, nor a maximum its holder.
So after a hand-over, or a reload of the oldest partition, the next survey reads the others' records and first ready rows, without loading them. It waits 0.5 s for that.
An unfinished result is `partial`, which the metrics now show too. A record per partition was rejected: with 40,000 queues of 400 partitions it would undo the limit on memory.

**Cost.** About 200 more bytes per evicted queue, and 200 during a survey (calculated). A survey causes up to two reads per evicted partition, 64 at a time. Nothing changes below the limit.

**Test.** `EvictedBacklogScenarioTest`.
