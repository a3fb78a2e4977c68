# Thousands of limited queues got no lease from their first worker

**Found by** a tester's script (a model's), with 60,000 queues that each had `maxLeased` and one task.

**How it showed.** On three saturated CPUs, almost nothing was leased for 15 to 20 s. Then one or two of the three worker streams stayed without tasks for good.

**Cause.** A partition that lacks a permit uses no credit, so one credit made all 20,000 partitions of an owner ask at once. Most answers took longer than a permit is valid, and the partitions asked again.
The idle streams had all their credits withheld. That fits a `go_away` from a gateway that this load had isolated, which the script's client ignores; the frame itself was not captured.

**Fix.** An owner has at most 256 requests for permits in flight, plus one per shard, so shards that do not answer stop no others. A permit's validity begins when its request is sent.

**Cost.** While 256 requests are unanswered, the limits of one shard share one request per round trip.

**Test.** `LeaseLimitCostTest.leasesFromThousandsOfLimitedQueuesThatGetTheirFirstWorkerAtOnce`. On real processes, the script then got all 60,000 tasks in 8.9 and 10.5 s, in two runs.
