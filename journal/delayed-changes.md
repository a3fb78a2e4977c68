# Delayed copies of an operator's change

## Problem

Gateways and SDKs retry a change of settings after a lost connection, on the assumption that setting a value is idempotent. It is not
when the first copy is still in a socket buffer or in a paused process: the retry succeeds, the operator undoes the change, and the first copy
then applies it again. The simulation met this in about 1 of 10,000 seeds, with a label. The same holds for a pause of a queue or key, a creation
that follows a deletion, and a deletion that meets a drained or re-created queue. Repairs are not affected, because nothing repeats one
whose outcome is unknown.

## Options

| Option | Verdict |
|---|---|
| Do not retry, as for repairs | Every takeover would surface as `OUTCOME_UNKNOWN`, also from `createQueue` at an application's start |
| A deadline in the request | Makes a guarantee depend on synchronized clocks |
| Compare and set on the descriptor's version | The SDK needs a read before each change, a retry cannot tell its own effect from another operator's, and a resumed key has no row that could hold a version |
| A request ID whose outcome is committed with the effect | Chosen |

## Design

The SDK, or else the gateway, gives a change a random ID. The owner stores the outcome for 7 days in a row that is read in the same batch as
the queue. Refusals are stored too: a refused deletion must not succeed later.

A key's pause is committed in the key's shard, and a re-created queue can live in another shard, which has not seen the ID. So a key pause and a
deletion first resolve the name in the catalog, and that result is stored as well. A key pause therefore costs two commits instead of one.

A change that ends with `OUTCOME_UNKNOWN` may have no applied copy yet, and can still apply once at any later time, like every write.

## Checks

`ChangesApplyOnce` requires an unanswered call for each committed change, and the simulated operator delivers old copies on purpose. With the
stored outcomes ignored, 21 of the first 110 seeds failed, and so did all five tests of `DelayedChangeScenarioTest`.
