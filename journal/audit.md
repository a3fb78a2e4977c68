# Audit

## Problem

The history checker, the simulation and the product share their authors' assumptions. A language model that had written none of
the code therefore checked the manual's promises from outside, and reviewed the newest risky changes. No person has reviewed either.

## Method

The client was a set of Python scripts over HTTP/JSON that use neither the SDKs nor the checker; they are not in the repository.
The cluster came from `cluster up`, with 5% store timeouts unless noted, on one busy machine. Nodes were killed, paused and restarted
by their process IDs and commands in `cluster.json`. The load was at most a few hundred tasks/s, so these runs say nothing about speed. No
defect was planted to test the scripts themselves.

| Promise | Check | Result |
|---|---|---|
| Paths, fields, defaults, errors and limits | 189 assertions on each store, including keys such as `..`, `%2F`, NUL and 512 bytes of emoji | Two error details lacked a value; see below |
| G1-G5, built-in store | 8 producers and 24 workers that abandon, fail and outlive leases. Brokers and replicas killed and paused one at a time and all at once; one replica emptied. Checked: loss, duplicates, content, order per key across 3 queues, early hand-outs, attempts, stale receipts, watermarks, counts, and that no refused enqueue appears. | 12,345 tasks, 24 refused enqueues, no violation; the replicas' checksums agree |
| G1-G5, PostgreSQL | The same, with the server crashed and paused | 6,313 tasks, 35 refused enqueues, no violation |
| G1-G5 across a log truncation | The same client with payloads of about 100 KB, so that an emptied replica copied a checkpoint under load; then all nodes killed | 11,282 tasks, no violation; the checksums agree |
| G1-G5, repeated on 4c45aa2 | The first run again, and `chaos --seconds 45 --seed 480913` | 8,368 tasks: one first enqueue answered `duplicate` (see below), nothing else; the checksums agree. `chaos` passed with 96,141 tasks. |
| An empty or old disk does not vote | One replica lags, one returns empty or from an older copy, and the only current one is down; 40% store timeouts | No answer until the current replica returned; then no task was missing |
| Repairs keep a key's order | 350 random batches, cancellations, pauses, leases and redrives against a list per key, with 5 owners killed | No difference |
| Backup and restore | Backup under load, restore, enqueue again, resume | Everything confirmed before the backup was present; 1,880 tasks finished in order; no fencing token reused |
| Loss of a majority | Two replicas emptied | The store waited for `store recover --accept-data-loss`, and then had the survivor's tasks |
| No error in a rolling restart | Enqueues at every broker, without retries | None from the other brokers; see below |

## Review

| Change | Question | Finding |
|---|---|---|
| Delayed RocksDB writes ([row-storage.md](row-storage.md)) | Can a crash, a copied checkpoint, a log truncation or a backup expose a state that omits a mutation? | No. The consistent index is written before the rows, reads wait for it, the log is truncated only up to a flushed applied index, and checksums and backups first write everything. |
| First successors in the key row | Can they disagree with the successor index? | No. They are a prefix of the index, and the index rows are always written. A hand-over may save an empty prefix, which costs one scan. |
| Enqueue throttle | Can it refuse a request that may have been applied? | No. A request in doubt bypasses it, and each part of a batch has its own outcome. |
| `clientFollowsAReplicaThatWasAddedAfterItConnected` ends on two new nodes instead of one | Is it as strict as before? | Yes. The client knew neither node, and all original nodes are stopped. `MemberChangesTest` covers the refusal of a single replica. |

A search for repeated code found only option declarations, field lists and interface stubs.

## Findings

| Finding | Outcome |
|---|---|
| `QUEUE_CONFLICT` named the existing `orderingGroup` or `partitionCount`, but not the requested one | Fixed |
| Clients' HTTP errors were logged as warnings, with text from the request | Fixed |
| Every broker logged a warning about gRPC reflection at its start | Fixed in the log configuration |
| A restarting broker answers `UNAVAILABLE` for a moment before it closes its port, and for up to 71 ms after it opens it (seen on PostgreSQL) | Documented. Its connections are refused in between, so a client needs another broker anyway. |
| A first enqueue was answered with `duplicate: true`. The task existed once and completed in order. By the code, the gateway repeats a request in doubt, and the repeat finds the first try's row; the case was not reproduced. | Documented, not fixed. Reporting `false` after a repeat could report one task as new twice; an exact answer needs the call's ID in the task row. |
| A string in a numeric field is reported as "a string", without its value | Kept: it may be a misplaced payload |

Not checked here: gRPC streams and the SDKs, TLS, network partitions, power loss, and runs longer than two minutes.
