# Rankings omitted the counts of idle partitions

**Found by** a review of the journal (by a model).

**How it showed.** In a group of 1,500 queues, `ListBacklogs` and `GetCluster` gave a queue 0 completed tasks, and `GetQueue` 1.

**Cause.** Owners survey only the partitions that are in memory. Idle ones enter the totals, but not their queue's counts.

**Fix.** Owners report how many of a queue's partitions they counted. For a ranked queue that lacks some, the gateway reads the completed and cancelled counts of all, with one request per shard. A `GetQueue` per queue would cost one request per partition: 4,800 instead of 48 for an overview of 100 queues in a group of 48 partitions. If a shard does not answer, or is known not to serve, the response is `partial` and the queue keeps its `coverage`.

**Cost.** One more round trip for such rankings, and additive fields. Owners of 0.4.0 report no coverage and no counts, so rankings can be partial during a rolling upgrade.

**Test.** `SharedGroupTest.ranksAQueueWithTheCountsOfItsIdlePartitions`.
