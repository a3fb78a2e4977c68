# Pacing enqueues by leases

[The manual](../docs/admission-control.md#completions-go-first) describes the result.

## Problem

With a few dozen worker slots or busy ordering keys, an overload completed a third of the capacity or less. Its backlog got ordinary rows, and did not drain afterwards.
The lower target for [late leases](late-leases.md) did not suffice. A trace showed three reasons:

- The smallest window, 32 to 256 in the model, was larger than the number of slots.
- Even at that target, 20 keys completed only 55% of what they can.
- The base latency followed the queueing, from 4 to 23 ms, because late leases of ready tasks count only by half.

The window must therefore follow the leases. But that must not happen if the workers are simply slow, and once it has happened, the owner no longer looks saturated.

## Design

**The decision** is made only without pacing, from a period of at least 100 ms. The store must have a standing queue, enqueues must outrun the leases, and most leases must come from a backlog.
The leases are then scaled from the period's lowest latency to the base latency, less the handlers' own time. That is what the workers could lease without queueing, and it does not fall when they collapse.
Pacing begins if it is at least 40% of the enqueues. One busy key among 4,000 enqueues a second is far below that.

**The size** allows 0.8 enqueues per lease from a backlog, and grows by a quarter for the other leases. So it settles where the backlog is a few tasks.

**The end** comes after 4 s, or once hardly any lease has a backlog. If the cause remains, the next period decides again, which costs about 100 ms of queueing.

## Results

`LoadModel` with 10,000 rows/s and every mutation charged, on one seed. A task that waits writes three rows, so at most about 3,500 of those complete per second. Each overload lasts 12 s, and the figures are of its last 8 s.

| Workers | Offered | Completed before | After | Healthy again at 2,500 tasks/s, before; after |
|---|---|---|---|---|
| 32 slots | 15,000 | 1,840 | 3,340 | Not within 8 s; within 2 s |
| 32 slots | 4,500 | 560 | 2,790 | Not within 8 s; within 4 s |
| 20 keys | 15,000 | 1,120 | 3,400 | Not within 8 s; within 2 s |
| 20 keys | 6,000 | 1,070 | 2,830 | Not within 8 s; within 4 s |

These cases have not been run on real processes.

## What failed

| Option | Result |
|---|---|
| Decide from averages over 50 ms | The best throughput, but after a stall of 500 ms it refused 12,000 to 26,000 enqueues of queues with 1 to 40 keys. For a moment, the latency is that of the stall while hardly any enqueue starts. |
| Confirm that over 8 samples | No such refusals, but too late: a probe had raised the base meanwhile, and one case stayed at 1,500 tasks/s. With 1 to 3 samples, the refusals remained. |
| Take the latency from Little's law instead | The same refusals |
| Always pace for 4 s | On real processes, the size fell to 4 after the backlog had gone, and held back the bursts of an SDK's window. |

## Not solved

- 32 slots complete 4,400 tasks/s if no task waits. An overload keeps a short backlog, and so gets three quarters of that.
- Below the store's capacity for enqueues alone, the latency rises slowly, so pacing begins late. The backlog then has ordinary rows, and takes several seconds to drain. With 10 keys it had not drained after 8 s.
