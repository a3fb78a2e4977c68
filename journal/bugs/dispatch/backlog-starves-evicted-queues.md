# A backlog starved the evicted queues of its selector

**Found by** an independent tester (a model). With leases in more partitions than the [limit](../overload/owner-memory-after-takeover.md), a worker of `pay.*` ran only the backlog, and none of 20 small queues.

**Cause.** Only a selector's first ready partition was exempt from eviction. A reloaded one joined behind it, and was evicted before the next credit arrived.

**Fix.** The newest partitions, up to an eighth of the limit, are not evicted. That alone served 2 of 10 queues in the test:
a reloaded partition misses its first turn, because it must read an index page. So a selector also keeps one such partition until its next turn.

**Cost.** The limit is exceeded by that much while all other partitions are in use. That [did not suffice](evicted-queue-misses-turns.md) if the owner loaded more between two credits.

**Test.** `OwnerMemoryScenarioTest.servesEvictedQueuesBesideABacklog`.
