# A surviving broker ran out of heap

**Found by** a review (a model) of the manual. On real processes, the last of three brokers, with 128 MiB, died with `OutOfMemoryError` after it inherited 200,000 leases,
and again with 200,000 ready tasks in 2,000 queues of 64 partitions.

**Cause.** A takeover loaded every lease, and every partition with an unfinished task stayed in memory.

**Fix.** `LeaseScanner` visits the leases page by page, and leaves those that do not fit in the store. `PartitionBudget` evicts partitions whose rows are committed and that nothing uses.
They stay in the resident index, so the next owner finds them. The owner keeps three bits for each, from which selectors load those with ready tasks. In both cases the same broker now runs all 200,000 tasks.

Refusing new partitions at a limit was rejected: it does not bound a takeover, and a shard that waits for memory may wait forever.

With a limit of 0, the existing tests showed two further faults. A hand-out that restarts its lease needs the partition of the task's first queue, and now pins it.
And an owner retracted its answer to a poll's probe while the tasks were being read, so the poll returned nothing; that answer now stays.

**Cost.** No format or protocol change. Beyond the limits, dispatch needs more reads, and leases expire later. A queue with an evicted partition still takes about 600 bytes (calculated, with [its metrics](../monitoring/metrics-omit-evicted-partitions.md)), without a limit on their number.

Limiting those records was examined, but not implemented. An empty poll, a search, the authorization of key operations and the replay after a restore each need all of a shard's queues.
Without the records, each would scan the resident index, which is ordered by queue ID; avoiding that needs a stored index by name, and so a new row format.

**Test.** `OwnerMemoryScenarioTest`, with an expected failure for those queues. A third of the random simulations have limits of one partition and three leases.
