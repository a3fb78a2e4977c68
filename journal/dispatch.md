# Dispatch

## Problem

Ready tasks are at their owners, and free slots at the workers' gateways. With 400 brokers and 6,000 workers, neither a connection
per worker and broker (2.4 million) nor an announcement per task to every gateway (12 million messages/s) is possible. Yet no task
may wait while a subscribed worker is free, and a hand-out lost in a crash must not hold its key for a whole lease.

## Options

These were compared by counting messages and failure cases. Only the chosen ones were built.

**Who holds a credit.** Anonymous credits per gateway would let the gateway pick the worker late. But after a gateway crash nobody
knows which worker got an attempt, so it cannot be sent again. A pull therefore names its session, and the lease stores it.

**Announce, then pull, for every task** needs three commits per task and a broker round trip before the lease. Standing credits
let the enqueue and the lease share a commit. Each hand-out earns its owner two standing credits, up to as many as the gateway keeps
in reserve, so credits follow the load without configuration, and an idle cluster holds none. Announcements went to three gateways,
then to four times as many every 2 ms; [scale.md](scale.md) tells why that changed.

**Recovering a lost hand-out.** Pushing the same attempt again forces the SDK to remember finished attempts until no stream can
still deliver them, and needs a credit and a deadline for a push that no pull asked for. Instead the owner sends a *notice*, and a
worker that does not hold the attempt claims it with `ExtendLease`. That is an ordinary fenced request, so an outdated notice is
harmless, and the claim's send time gives the deadline. One race remains: the original hand-out arrives after the claim. Within
one tenure both come over one ordered link. Across tenures the gateway drops a hand-out once it has heard from a later tenure of
that shard.

**Expiry of pulls.** A timer per pull would return credits during a store outage, the gateway would pull again, and the owner
would decide more and more leases for the same slots. Pulls end with their link instead, and a link ends when its peer leaves the
view or is silent for 2 s.

## Many distinct subscriptions

A thousand workers that each subscribed to `tenant.*` and to a prefix of their own stopped all enqueues on 40,000 queues. An owner listed every subscription at every
partition that it selected, and announced each task to all of them.

| Option | Why, or why not |
|---|---|
| One pool per selector at the gateway | The owner becomes simple, but a worker that names many queues has its few credits prefetched for the wrong ones, and a poll needs a probe per name. Not built. |
| Merge subscriptions that select the same partitions at this owner | No help once each worker's own queue exists. Not built. |
| **Index ready partitions per selector; a selector activates subscriptions one by one** | Chosen. The messages did not change. |

With 2,000 such workers, a cluster then handled 20,000 of 20,000 tasks, while other queues had a p99 of 17 ms (shared machine). A worker's slots are now shared among its
selectors first, and among their partitions second.

The first version served a throttled backlog before the subscriptions that new tasks had just activated. That refused 166 enqueues of other queues in a test of admission control, so selectors are updated first.

### Work per iteration

| Work | Was | Now |
|---|---|---|
| A new subscription | All partitions that it selects | The ready partitions of selectors that are new to the owner |
| Lease notice | All subscribers, per lease | Gateways cached per selector |
| Search for the leases of interrupted sessions | All leases, every 10 ms while workers come and go | Still one pass, followed by a pause of 1 µs per lease |
| Expiry of prefetched pulls, and of requests that wait for reads | All of them | Only those that are due |
| Survey, search | A whole shard | 250 partitions; one page |
| Pool maintenance; a new view at a gateway | All pools | Only idle pools; 1,000 partitions |

Opening and closing a shard still visit all its resident partitions and cached rows at once, and a new link subscribes all its pools at once.

## Owners request credits

Gateways decided where credits waited. In a large cluster a gateway has one or two workers of a pool, which is fewer credits than owners, so it left none, and most tasks needed an
announcement and a second commit. Yet the pool as a whole had enough: about 1,000 free slots for 400 owners, most of which need one. Only the owner knows its total, so it now requests it.
Asking local gateways first needs no second mechanism, and the owner still serves its pulls in turn.

All figures are per task, counted by `LocalityProbe` on the virtual clock with one seed. This change alone, with 1,000 tasks/s on 400 queues, 240 workers of 4 slots in 4 pools, 20 ms per hop, and
clients that did not yet route to owners:

| Brokers | Median hops, before and after | Commits | Frames between brokers | Hand-outs to another broker | Second commits after |
|---|---|---|---|---|---|
| 3 | 5.7, 5.0 | 1.69, 1.69 | 3.48, 1.31 | 0.64, 0.008 | 0.000 |
| 24 | 7.8, 5.2 | 2.13, 1.72 | 6.87, 4.22 | 0.95, 0.47 | 0.004 |
| 100 | 8.0, 6.0 | 2.44, 1.84 | 7.68, 7.99 | 0.99, 0.76 | 0.020 |

| Variant | Result |
|---|---|
| A gateway keeps its last credit for announcements | Second commits at 100 brokers rose from 0.043 to 0.108, and frames from 8.1 to 9.8. Rejected. |
| Ask the gateway of the last hand-out even if it had reported no spare credit, because the request shares that frame | Frames fell from 8.05 to 7.79. Kept. |
| Size the prefetch for a local answer even while local workers run short | With one partition that needed two thirds of all slots, 0.158 of the tasks needed a second commit. Sizing it for a remote answer for a second after each shortage gave 0.002. |

### By cluster size

30,000 tasks/s on 4,000 queues in 20 pools, handlers of 150 ms, 2 ms per hop, 8 producers, and clients that route to owners. The fifth second was counted, with the invariant checkers off.

| Brokers | Workers and slots | Commits | Second commits | Bytes of mutations | Frames between brokers | Hand-outs to another broker | Median hops |
|---|---|---|---|---|---|---|---|
| 3 | 6,000 of 4 | 1.50 | 0.000 | 524 | 0.09 | 0.03 | 4.8 |
| 24 | 6,000 of 4 | 1.57 | 0.003 | 527 | 0.94 | 0.22 | 4.8 |
| 100 | 6,000 of 4 | 1.63 | 0.002 | 529 | 2.94 | 0.43 | 5.4 |
| 400 | 6,000 of 4 | 1.66 | 0.005 | 530 | 4.98 | 0.71 | 5.7 |
| 24 | 40 of 600 | 1.55 | 0.002 | 527 | 0.98 | 0.23 | 4.8 |
| 100 | 40 of 600 | 1.63 | 0.007 | 532 | 4.65 | 0.98 | 6.0 |

The store's cost hardly depends on the number of brokers, and small workers cost no more between brokers than large ones. **Frames still grow.** At a fixed total rate, fewer messages share a
frame and fewer tasks find a local worker. A task whose producer and worker are both elsewhere needs about six: the enqueue and its result, the hand-out with the next request, the
pull, and the completion and its result. Idle links add a ping every 10 s, which these runs were too short to include.

## A shortage that spread

On 24 machines, `scale` had two stable states. At 115,000 tasks/s the brokers exchanged 0.15 frames per task. At 162,000 they exchanged 4.5, every machine's network was saturated, and a ping took 23 ms
instead of 4. The model above had missed it, because its slots were mostly free.

An owner whose local gateways ran out sized its prefetch for a remote answer, and for all its tasks. That took the free credits of other gateways, whose owners then did the same. Each hand-out
allowed three requests, and most were declined. The longer round trip raised every owner's demand again.

Frames between brokers per task, by `LocalityProbe` with 12 brokers, 96 workers of 4 slots, 20 ms per hop and handlers of 20 ms; one seed each. Each row adds to the one before.

| Change | Half of the slots busy | Three quarters busy |
|---|---|---|
| None | 3.38 | The probe did not finish in time |
| Gateways prefer their own owners' announcements; a pull takes up to four tasks at once | 3.29 | Not run |
| Owners use local credits first, and request remote ones for twice their recent use of them | 0.42 | 3.37 |
| Tasks that local workers take within a round trip are not announced elsewhere | 0.32 | 1.13 |

**Wrong guess:** that the backlog of a cold start caused it, which the second row addresses. That row is kept for backlogs, and its gain there was not isolated. Requesting once instead of twice the
recent use raised the second commits of a model of `reference` across zones from 0.5 to 1.7%, which would show in its p99. `--batch-millis 4` raised the completions of the saturated cluster only from 155,000
to 170,000 tasks/s, because a link carried less than one frame per interval. With all changes they were 269,000.

## Longer turns per worker gained nothing

Most hand-outs of `peak` leave in a packet of their own, so a pull was given up to 8 consecutive tasks, and at most half of a worker's slots. One broker on a virtual clock, with 3,330 workers in 20 pools and 16,667 tasks/s, gave:

| Batches of | Frames per task, before and after | Busy slots of a task's worker |
|---|---|---|
| 1 ms | 0.69, 0.73 | 2.3, 3.8 |
| 4 ms | 0.45, 0.43 | 2.5, 3.7 |

Tasks that are ready together already share a pull, so the floor is one frame per pool and batch. The smaller pulls also doubled their number. The change was dropped.

In a sixth of `peak` on 6 cores of a busy host, a task cost 0.07 to 0.12 pulls and under 0.006 credit requests, offers and announcements each. About 1% of the tasks or fewer missed their prefetched credit,
but up to 32% while the host stalled. None of these counts was worth a change of the protocol.
