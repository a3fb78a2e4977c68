# Budgets for takeovers, limits and the disk reserve

Several structures of 0.5.0 grew outside every budget. The rejected options below were compared by reading, and were not built.

## Combined rows

A new owner now [adopts](waiting-tasks.md) these rows, and converts only those that exceed its budgets.

| Option | Verdict |
|---|---|
| Serve first, and convert in the background | Rejected. The rows are keyed by task ID, so no enqueue can rule out a duplicate or a busy ordering key before all of them are read. |
| Read them, and keep them combined in the new owner | Rejected. It saves the writes, but rows beyond the lease budget and waiting tasks still need the conversion, so takeovers would have two paths. |
| Split every lease after a second | Rejected. With 500,000 leases at 150,000 tasks/s, nearly every task would write both forms. |
| **Store large bodies apart, split old leases beyond one page per shard, and convert page by page** | Chosen. The work before a shard serves is bounded, and includes no large payload. |

An ordering key without a row is derived from all its tasks, which can lie in different pages. A shard with waiting tasks and several pages therefore first collects 200 bytes per task.

| 6,000 leases of 2,500 bytes, 25 Mbit/s | Longest gap between enqueues | To the store | From it |
|---|---|---|---|
| 0.5.0, as the tester measured | 12 s | 17 MB | 20 MB |
| With the three changes, which were not measured separately | 0.3 s | 0.5 MB | 1.3 MB |

The simulation's payloads stay below 512 bytes. 400 seeds also passed with a fifth of them enlarged to 600 bytes or more.

## Shared limits

| Option | Verdict |
|---|---|
| Record each limit's shards in the catalog | Rejected. Splits, restores and the rows of 0.5.0 would all have to maintain that set. |
| Only pace the notices | Not enough: 1,000 limits would still take a million commits. |
| **Ask each shard once which limits it uses** | Chosen. A round covers each limit whose version precedes it, and needs no stored state. |

A shard can hold permits of a rate from before the limit had `maxLeased`. So for 5 s after it has answered, it reports its leases under every shared limit.

## The disk reserve

| Option | Verdict |
|---|---|
| Drop events | Rejected: a feed is complete. |
| Stop feeds' groups as soon as new tasks are refused | Rejected: they could not drain an ordinary backlog. |
| Refuse results | Rejected: the task would run again, and repeat its side effect. |
| Give each shard an allowance | Rejected: a takeover would renew it, and only the store knows the free space. |
| **A second level, at which attempts that add data do not start** | Chosen. Draining that frees space never stops. |

## What has no budget yet

| Structure | Size |
|---|---|
| A queue with an evicted partition | About 600 bytes, and a count per limit |
| A shard's splits and feeds | One record per group |
| The result of a round of `SharedLimitSurvey` | One bit set per limit in use, for 5 s |
