# Queues with unfinished tasks had no limit (partly open)

**Found by** the developers, who had listed it as a known issue.

**Cause.** An owner keeps an `EvictedQueue` of about 600 bytes for each queue whose partitions it has evicted, because selectors and rankings need its name and backlog. Nothing bounded their number.

**Fix.** At one per 1,536 bytes of heap, a task that would start a further backlog gets `OVERLOADED`. Queues that have a backlog still accept tasks, and workers still drain them.

**Cost.** At the limit, an owner also refuses queues that are empty only because their workers keep up. The limit is therefore nearly three times the number for which the manual sizes a heap.

**Open.** A takeover cannot refuse what it inherits, and a next step is not refused because its task would run again. A limit per shard that lets one broker hold all shards would refuse most of what a large cluster
can serve. A full fix needs an index of the waiting queues in the store.

**Test.** `EvictedQueueLimitTest`
