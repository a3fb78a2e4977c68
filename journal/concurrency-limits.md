# Concurrency limits

## Problem

A provider allows 50 calls in flight. A rate limit of 400/s gave 51 at 100 ms per call, and 415 once the provider took 1 s. The limit must hold over all partitions, brokers and takeovers, and any one partition must be able to use all of it.

## Options

Only the last was built.

| Option | Decision |
|---|---|
| Divide the limit among the partitions | Rejected: 256 partitions cannot share 50. |
| Permits that expire, as those of a rate limit do | Rejected: a lease outlives its owner, so a permit that expires with its holder can be granted twice. |
| Owners as holders | Rejected: when one fails, its leases belong to many new owners. |
| A shard keeps its permits and reuses them | Rejected: it saves two commits per lease, but needs a second protocol to take permits away from a busy shard. |
| Shards as holders, which report their count of leases with each request for permits | Chosen. The store has the truth in each shard's counts, so a new owner's first report replaces all that the ledger knew of that shard. |

## Design

- The pools, the turns of waiters and the handling of skipped partitions are those of the [rate limits](rate-limits.md). Only the ledger and the report are new.
- A report includes a lease from its decision until its end is committed. A new owner could otherwise find a lease that the ledger has given away.
- A bucket knows when its next token is due, and a ledger does not. So it sends a notice to the next waiter. The same notice asks a silent holder for a report, which recovers the permits of a failed owner.
- A new ledger asks every shard before it grants anything, because a limit can be set while tasks run. That also rebuilds it after a restore, or after its row has expired.
- An extension can restore an expired lease, so it needs a permit too.
- A partition knows only the name of its shared limit. It learns of `maxLeased` from the bucket's answer, so a limit with only a rate sends no reports.

## Result

100 polling workers with 200 ms handlers and `maxLeased` 50, for 8 to 12 s each, on 3 brokers and 3 replicas of a busy shared machine. The counts are the workers' own.

| Limit | Most calls in flight | Mean |
|---|---|---|
| One queue with 1, 16 or 256 partitions | 50 | 47.4, 43.8, 43.0 |
| Shared by two queues with 16 partitions each; a broker killed | 50 | 43.2 |

## Workers that are rarely free

A reservation lasts at most 30 s, so a queue whose owner got a credit less often lost every permit to other queues. Longer reservations would stop a small limit for that long whenever a worker leaves.
Now a waiter keeps its position for an hour, and after two intervals of 20 s or more, its credit waits for the permit, for up to a quarter of the interval.

The same test with polls still starved, and did so without any limit. A pool closed 10 s after its last poll, and each new one began its turns with the first queue by name.
A pool whose last poll returned tasks now stays for 5 minutes.
