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
| **Up to the last dot, with a share of the shards that equals the share of the partitions, at least 16** | Chosen. One namespace, or up to 1,024 partitions in all, are placed exactly as before. A prefix above several namespaces gets their union. |

The price is a dependence on the order of creation: a namespace that is complete before the second one begins has all shards.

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
