# Eviction starved a queue with a rate limit

**Found by** an independent tester (a model). On an owner beyond its [limit on partitions](../overload/owner-memory-after-takeover.md), a backlogged queue got a fraction of its rate.

**Cause.** A partition that waited for a permit was evicted, and its `PermitPool` with it. Each reload asked under a new holder ID, and the bucket
reserved its tokens for the earlier IDs, which never returned. Under a shared limit, each reload also put the partition behind all others.
The test showed a third cause: a large backlog passed admission control again when its permit arrived, and a queue that needed no admission took that permit.

**Fix.** A lease is admitted only once. A pool stays while the bucket lists it as a waiter. A partition that has a subscriber and needs a permit stays in memory until it has one.
At most a quarter of the limit on partitions is used that way, and further queues wait in FIFO order. Reserving half of it for newly loaded partitions instead starved 3 of 12 queues.

**Cost.** Those partitions displace others, or exceed the limit by a quarter if all others are in use.

**Tests.** `RateLimitScenarioTest`: `usesTheWholeRateBeyondTheLimitOnPartitions` and `evictedQueuesGetTheirTurnsAtASharedLimit`.
