# Far beyond the limit on partitions, queues missed their turns

**Found by** the developer (a model) of [the previous fix](backlog-starves-evicted-queues.md). In the simulation, a backlog got all 54 hand-outs of its selector and eight other queues none,
while the owner loaded 30 partitions between two credits and kept 25.

**Cause.** A reloaded partition was protected by its age, not by its purpose. It joined behind the backlog and was evicted again before its turn.

**Fix.** A selector retains the partitions that it loads until they have handed out a task. While it has other tasks, it loads only as many as it may retain, or replaces drained ones.
It also keeps one partition that a request has reloaded, because a queue with frequent enqueues would otherwise return to the end of the evicted ones each time.

**Cost.** Retained partitions can exceed the limit by an eighth, and by one per selector.

**Test.** `OwnerMemoryScenarioTest.servesEveryQueueFarBeyondTheLimitOnPartitions`.
