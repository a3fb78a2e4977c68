# One history ID

## Problem

Release 0.4.1 compared wall clocks to tell what preceded a restore or recovery. A review (by a model) suspected three faults, and a unit test reproduced each.

| Test | Result on 0.4.1 |
|---|---|
| `SharedGroupTest.refusesACachedDescriptorOfAQueueThatAllShardsLost`, with the gateway's clock 60 s ahead | The owner accepted an enqueue into a queue that no shard knew |
| `CallOrderTest.refusesEarlierCallAfterWallClockStepsForward` | An enqueue from before the restore passed, and could overtake the replay |
| `TenureTest`, with a store that answers in 50 µs and loses every eighth request | 2,500 epochs in 1,000 ms. A restore assumes under 1,000, so the next one would reuse task IDs |

## Decision

The command that marks shards draws one random ID for all of them. An owner tests it for equality.

| Carrier | How it gets the ID |
|---|---|
| A receipt | From its shard. A shard that has none issues the former 68 characters, so a cluster without a loss pays nothing |
| A route | From the catalog's response that held the descriptor |
| A call order | From the stream, if the broker had reported it by the time of the task's first call |

Epochs, task IDs and attempts must also exceed those of the lost writes, which equality cannot give. Their floor still comes from the command's clock.
A tenure therefore sends nothing while its resends are ahead of one epoch per 2 ms, beyond a burst of 16. Resending without a new epoch would have cost no delay, but would leave the earlier copies unfenced.

## Requests without an ID

SDKs of 0.4.1 send only a call's age, and so does a client that was not connected at the first call. Refusing all of those would suspend a key at every retry in a cluster that was ever restored.
The owner refuses a call that is older than the shard time since its reopening. Shard time stops in an outage, so the test can only err toward a refusal.

The price: 0.4.1 accepted a pending first call that was made between the restore and the reopening, by the two wall clocks. Now the replay must wait until the brokers are ready.
A crash also loses up to 10 s of an idle shard's time, so just after a restore it can refuse a call that is a few seconds old.

No owner can avoid those refusals without a wall clock. Take two executions in which a call without an ID arrives with an age of 5 s, at an owner whose shard has served for 2 s since the loss.
In one, an outage of 5 s followed those 2 s, and the call began just before it. In the other there was no outage, and the call began before the loss. Only clocks of different processes tell them apart,
and a clock that steps forward would let the second call overtake the replay. The refusal loses nothing and names its remedy, so it stays, as the expected failure `CallOrderTest.knownIssueAcceptsCallWithoutHistoryIdThatAnOutageHasDelayed`.

## Several replica sets

`store recover` knows one set, so shards can have different IDs. These options were compared by reasoning, not measured.

| Option | Why not |
|---|---|
| Each shard's owner draws its own ID | A client does not know a key's shard, and a new gateway would have to learn every shard's ID before its routes were of use |
| A recovered shard makes the catalog draw a new ID for all | Needs requests between owners, and intact shards must then learn that ID |
| Refuse every route with another ID than the shard's | After a partial recovery, each lazy queue would store all its partitions, permanently |
| **A route lists the IDs that its gateway had seen before it read the catalog** | Chosen. The catalog commits before it answers a gateway that has seen another ID, so an owner from the lost history cannot answer it |

A client gets only the catalog's ID. Its gateway refuses a different one on the catalog's behalf, and a shard with another ID than the catalog falls back to the call's age.

## Stores that 0.4.x restored

Their markers and rows have no ID, and keep none. Receipts are still compared with the marker's epoch, and call orders are judged by age. Every route passes, because the upgrade stops all gateways.
