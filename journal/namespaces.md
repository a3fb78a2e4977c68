# Namespaces and links on demand

## Problem

961 brokers of 0.4.0 collapsed. Groups took the shards round-robin, so every prefix was at every owner, and a gateway with any worker had a link to every owner.
`simulate cost` showed the result for `reference` on 400 brokers: 159,198 links and 4.5 frames between brokers per task, and 14.7 with 88% of the slots busy. Under one worker
per pool and owner leaves nothing to hand out locally, and most requests for a credit or a pull go to a gateway without one.

## Placement

| Option | Why, or why not |
|---|---|
| A namespace is the name up to its first dot | The prototype. `bench` names its queues `WORKLOAD.g0.p3.17`, so all its pools would have been one namespace. |
| One shard per 40 queues, at least 8 | The prototype. A deployment with one namespace of 300 busy queues would have used 8 brokers of any number. |
| Up to the last dot, with a share of the shards that equals the share of the partitions, at least 16 | A prefix above several namespaces gets their union. But a namespace that was complete before the second one began had all shards, the second had half of them, and so on. |
| **The same, and groups of one partition fill blocks of 61 shards** | Chosen. The order of creation matters little. Partitioned groups, and a namespace of 35,000 queues, still reach all shards. |

The price is that a sole namespace of 2,000 unpartitioned queues has at most 61 owners. At 22,000 tasks/s per owner thread, that is still far above any measured store.

## How a pool learns its shards

| Option | Why, or why not |
|---|---|
| A stored bitmap per namespace, which gateways look up | Correctness would depend on a derived row, which needs a migration for existing queues and a repair after a loss. It also fits only prefixes that end at a namespace. |
| A long poll for the catalog's version | An open request is pinged twice a second, so 1,000 gateways would send 4,000 frames/s to one owner. |
| **The catalog's owner scans the prefix once per tenure, and pushes changes to its subscribers** | Chosen. It stores nothing, and serves any prefix and any earlier placement. The push and the answer to a poll's probe share one link, whose order makes an empty poll true. |

**Wrong guess:** that the mechanism could apply at every size. On 3 brokers it moved all workers of a one-queue pool to one broker, and a takeover of the catalog would scan up to 65,536 rows per
pool for no gain. Up to 16 brokers therefore keep the full mesh. Half of the simulation's seeds run with that limit at 0.

## What relied on the full mesh

| Use | Now |
|---|---|
| A joining broker waited for a link from every broker | It waits for 8 to 16 witnesses. A broken link that no witness has is found when it is needed. |
| A resumed session closed its old stream at any broker | Only at linked brokers. Elsewhere, the old stream loses its credits 1.5 s after its heartbeat is due. |
| A gateway was isolated if the links to all owners had failed | If all links that it has have failed. |
| The catalog's pages were spaced by 10 ms times the number of brokers | The catalog gives out turns 10 ms apart, so few readers read fast. A gateway reads ahead only for enqueues that it forwards. |

**A failure on the way.** With namespaces, the busy case still cost 5.3 frames per task and had 120,768 links. Workers begin at any broker and then follow a hint, and each left a pool behind that
lingered for 10 s without credits. Closing a pool with its last stream, and a link 1 s after its last subscription, gave 2.6 frames and 27,371 links.

## Pools that are thin at every owner

Queues that 0.4.1 placed cannot move. A smaller model of that case has 100 brokers and 75 workers per pool, at 7,500 tasks/s. It gave these frames per task and p99 in ms:

| Change | 87% of the slots busy | 19% |
|---|---|---|
| None | 20.0; 60 | 2.4; 11 |
| One credit request per used credit, instead of three | 14.0; 65 | |
| No request to other brokers for a used credit | 11.7; 39 | |
| Few requests once half are declined | 11.6; 35 | 2.4; 12 |
| **Few requests once four fifths are declined** | **11.3; 37** | |
| Hints put a pool's workers on 1, 2 or 8 brokers | 9.8; 36, 14.4; 31 and 12.3; 22 | |
| On 4, 8 or 16 brokers, with few requests once half are declined | 16.5; 19, and 8.0; 43 | 3.9; 11 with 16 |

The threshold of half also acted on busy namespaces, and raised their p99 on 400 brokers from 11 to 17 ms. Concentrating the workers makes every hand-out remote, costs more at a normal load, and needs
the pool's total size, so it was not kept. What remains is the search for a free slot by announcements. Steering workers by demand, and fewer links for `*`, were not built.

## Changes of membership

Placement scored every broker for every shard, and decoded every member. It now scores a group's claimants first, and keeps what it derived from unchanged members, with equal results. In a loop on a busy machine,
a departure among 100, 400 and 1,000 brokers went from 0.38, 1.34 and 3.24 ms to 0.12, 0.30 and 0.48 ms. It is still linear in the brokers and shards.

## Results

[The manual](../docs/scaling.md#simulated-frames-between-brokers) has the table. Before these changes, `reference` cost 2.7 and 4.5 frames per task on 100 and 400 brokers, and 14.7 on 400 busy ones.
The gains of the namespaces, of direct routing to over 32 owners and of the faster read-ahead were not isolated from each other. The random shards in the table have the last two, and the fewer credit requests, without the first.

| Row | Options of `simulate cost --workload workloads/reference.json` |
|---|---|
| Busy | `--set queues.zipfExponent=0 --set queues.count=8000 --set workers.handlerMeanMillis=700 --set keys.hotFraction=0 --warmup-seconds 6 --seconds 2` |
| One after another; `*`; one namespace; random shards | `--names sequential`, `wildcard`, `single` or `flat`, with `--warmup-seconds 6 --seconds 1`; a warm-up of 4 s if busy |
| Shared group | `--workload workloads/shared-group.json --seconds 1`. Most of its frames are first enqueues to a queue, because all 40,000 are equally busy. |
| Lists | `--names lists --set workers.poolCount=200 --set queues.zipfExponent=0 --warmup-seconds 6 --seconds 1` |

One namespace for all pools costs as much as random shards, and does not level off either. Its run on 1,000 brokers did not end within 15 minutes.
