# Bug notes: overload and memory

Admission control, throttling and the limits on heap and disk. The [journal](../../README.md) lists the design decisions and the other subsystems.

- [A dispatch rate limit slowed enqueues](rate-limit-paces-enqueues.md)
- [A saturated broker kept its shards beside idle peers](saturated-broker-keeps-shards.md)
- [Every shard waited for the whole takeover](takeover-opens-all-shards-last.md)
- [A burst of unread streams exhausted a broker's heap](unread-stream-flood.md)
- [A burst of waiting tasks hung a broker in full collections](waiting-tasks-pin-partitions.md)
- [A fill that outpaced the disk stopped every queue (partly open)](write-stall-during-fill.md)
- [A backlog's fill delayed live queues](fill-delays-live-queues.md)
- [A replay of known task keys was throttled like retries](replay-throttled-as-retries.md)
- [A stream that had once retried could never replay at full speed](replay-throttled-after-old-retries.md)
- [A surviving broker ran out of heap](owner-memory-after-takeover.md)
- [A takeover copied every leased payload before it served](takeover-copies-leased-payloads.md)
- [An overload halved the throughput](overload-halves-throughput.md)
- [A takeover loaded all combined rows at once](takeover-loads-all-combined-rows.md)
- [A throughput collapse that remains](open-throughput-collapses.md)
- [Admission control missed its limits on some seeds](admission-control-seeds.md)
- [Reading the payloads of leased tasks exhausted the heap](payload-reads-exhaust-heap.md)
- [Waiting feed readers excluded a large one for good](waiting-feed-readers-exclude-others.md)
- [Admission control refused a load that fitted, after a store outage](refusals-outlast-store-outage.md)
- [After an outage the oldest enqueues timed out while newer ones passed](old-enqueues-starved.md)
- [Callers without a token exhausted a broker's heap](client-port-memory.md)
- [Each read of an ordering key visited all combined tasks of its shard](scans-visit-all-combined-tasks.md)
- [Listing one leased task rewrote all leases of its queue](listing-splits-all-combined-rows.md)
- [Listings of a failed replica set stopped the timers of healthy shards](operation-memory-per-group.md)
- [One stalled shard got other shards' completions refused](stalled-shard-fills-receipt-limit.md)
- [Opening streams in bulk delayed other calls](stream-flood-delays-calls.md)
- [Partitions with leases under a limit were never evicted](limited-leases-never-evicted.md)
- [Producers that retried without a budget kept brokers overloaded](unlimited-retries.md)
- [Refused batches were not delayed](refused-batches-not-delayed.md)
- [A retry storm on many streams outlasted its cause](retry-storm-on-many-streams.md)
- [Retries in a group with a feed used up the disk reserve](feed-uses-up-disk-reserve.md)
- [Splits beside a backlog exhausted the heap](splits-copy-shard-filters.md)
- [Starved CPUs: a drained leader, low throughput, and no progress](starved-cpus.md)
- [The first use of 1,000 shared limits stopped the cluster](shared-limits-count-every-shard.md)
- [Rare polls got no task under a new shared limit](rare-polls-of-shared-limit.md)
- [The successors of leased ordering keys exhausted the heap](successors-of-leased-keys-exhaust-heap.md)
- [Timed-out requests filled the heap during a store outage](store-outage-heap.md)
- [Waiting feed readers exhausted the heap](feed-readers-exhaust-heap.md)
- [Abandoned waits got other callers refused](abandoned-waits.md)
- [Waiting polls could get completions refused](polls-refuse-completions.md)
- [A machine's return delayed tasks for longer than its failure](return-worse-than-failure.md)
- [A local broker stayed at a tenth of its capacity after an overload](young-generation-shrinks.md)
- [Under overload, the SDKs sent each enqueue just before its deadline](enqueues-sent-too-late.md)
- [Concurrent queries hung a broker in full collections](queries-without-memory-budget.md)
- [The feed records of wide groups prevented a takeover](feed-records-prevent-takeover.md)
- [Queues with unfinished tasks had no limit (partly open)](evicted-queues-without-limit.md)
