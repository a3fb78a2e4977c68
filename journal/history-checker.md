# The history checker and the fault harness

## Problem

The guarantees must be checkable from outside, at the full rate, and for runs of any length. Jepsen's checkers record a
history and analyse it afterwards. At 400,000 tasks/s and five events per task, one minute is 120 million events.

## Choice: an online checker, with time used only for causality

A client records a request before sending it and a response after receiving it, under the lock of the task's ordering
key. A rule fires only if no delay of any message explains the history. For example, a successor's hand-out is legal once
the predecessor's completion was *sent*; it then proves that this completion took effect, so a later attempt of the
predecessor, or a `STALE_ATTEMPT` for that completion, is a violation.

| Question | Options | Choice |
|---|---|---|
| Did an ack watermark pass an unfinished task? | An index of unfinished tasks by ID per partition, which all threads would lock; or a scan per sample | Neither. A task compares its ID with the latest sample just before each event that could finish it. That is equivalent, and costs one volatile read. |
| Is a hand-out of a finished task a delayed message or a second lease? | Keep every finished task; keep none and allow it | A ring of 32 bytes per task for the last 4 million, in one `long[]`, which the garbage collector never traces. Older ones are counted as unverified. |
| Did two leases overlap? | Trust the server's timestamps; flag any second attempt | A lease lasts until the deadline that the broker promised on the worker's own clock, and in any case for one lease duration after the enqueue call. The second bound keeps a server from passing by promising nothing. |
| Several generators | One recorder for all; or disjoint keys | Disjoint queues, keys and workers, so no event crosses a machine. Only counts and histograms are merged. |

In a loop without a network, on a busy 32-core VM (an indication only), one thread checked 2.2 million tasks/s, and four
threads 2.8 million.

The checker cannot see a read watermark that passes an ID whose enqueue was already in flight, unless the task is then
lost or handed out below the ack watermark; a client does not learn when a commit happened. Nor does it check
fairness between queues, dispatch rate limits, `maxAttempts`, bulk repairs, queue deletion or the expiry of task keys.

## Faults without privileges

| Fault | Rejected | Chosen |
|---|---|---|
| Partition | iptables and network namespaces need root | Each node listens on 127.0.0.1, and is reached through a proxy at the same port of 127.0.0.2, which learns the source from the handshake. A cut holds bytes back, so healing delivers stale messages. |
| Full disk | A small file system needs root | `prlimit --fsize` on the running process. Its writes then fail with `EFBIG` rather than `ENOSPC`, and its free space does not look low. |
| Slow disk | Saturating the disk also slows whatever else runs | A system property, unset by default, names a file with a delay for each fsync of the Raft log. RocksDB's writes are not slowed. |

An operation that timed out can be applied at any later time, and the SDK repeats it. A late "resume" would look like a
hand-out from a paused key, so the operator of the workload pauses each key and queue only once, and blocks each task only
once.

## The generator's own pauses

The generator's lag counts as dispatch latency. Against a single broker with an in-memory stand-in for the core, on the
`reference` workload for 8 s (a busy 32-core VM; one run each, indications only):

| Generator's collector | Send lag p99 / max (ms) | Dispatch p99 (ms) | Generator CPU per task (us) |
|---|---|---|---|
| G1, 10 ms pause goal | 5.65 / 19.5 | 15.0 | 205 |
| ZGC | 0.37 / 2.3 | 3.3 | 158 |

`bin/fenceq bench` therefore runs on ZGC. At 200,000 tasks/s, ZGC's default heuristics let the heap grow to 9.7 GB around
0.6 GB of live data, so a timer also starts a collection every 5 s.

## Can the checks fail?

Ten defects were planted in a copy of the servers, one at a time. Each ran under
`chaos --seed 1 --rate 500 --seconds 20 --faults KILL_BROKER,PAUSE_BROKER,ISOLATE_BROKER`.

| Planted defect | Violations | Most frequent types |
|---|---|---|
| The store checks neither owner nor epoch in a commit | 3 | `LOST_TASK`; brokers also stopped by themselves |
| An enqueue is answered before its commit | **0**, then 58 | `REGRESSED_WATERMARK`, `REORDERED_TASK`, `DUPLICATED_TASK`, `LOST_TASK` |
| A task is handed out before its commit | 10 | `CONCURRENT_LEASE` |
| The ack watermark passes leased and blocked tasks | 423 | `WRONG_STATUS`, `SKIPPED_TASK` |
| Lease expiry releases the successor | 31 | `ACCEPTED_STALE_RECEIPT`, `REORDERED_TASK` |
| The attempt number is lost when a task that is not leased is loaded | 17 | `CONCURRENT_LEASE`, `ACCEPTED_STALE_RECEIPT` |
| A stale attempt's receipt is accepted | 5 | `ACCEPTED_STALE_RECEIPT` |
| A stale epoch is accepted | **0**, then 5 | `ACCEPTED_STALE_RECEIPT` |
| Task keys are forgotten after 1.5 s | 466 | `DUPLICATED_TASK` |
| Leases expire 10% early | 12 | `CONCURRENT_LEASE` |

Two defects survived at first. The checker had rules for both, but the workload rarely reached their windows:

- A reply before its commit loses a task only if the broker dies within the few milliseconds before the commit is sent. The
  fault `KILL_BROKER_WITH_UNCOMMITTED_STATE` now slows all disks first, so that commits queue up in the broker.
- A stale epoch is provable only for a receipt that was held from before one watermark sample until after a later sample
  with another owner. Handlers took 20 ms. Now 2% of them take up to 2 s.

The second figure in each of those rows is from the same command with both changes. A missing fsync cannot be found this
way, because killing a process does not drop the page cache.

## What it found in the real system

No run has shown a violation of G1-G5, or replicas with different checksums:

| Seed | Load | Tasks |
|---|---|---|
| 1 | The default, 45 s | 96,120 |
| 2 | 1,000 tasks/s, 120 s | 123,002 |
| 11, 12 | The default, 120 s | 245,873 and 245,999 |
| 21 | 3,000 tasks/s for 60 s on 6 queues with 96 slots, so that most tasks were in a backlog | 188,739 |
| 22 | 200 tasks/s of 100 kB, 75 s | 15,543 |

With leases of 10 minutes, so that a lost hand-out would never be repaired by
expiry, three runs of 45 s with kills, pauses, cuts and quorum loss drained completely, and no task ran twice.

A fourth such run also stopped workers gracefully during an outage, and left 1,404 tasks waiting. The likely cause: a
worker that shuts down while it has no connection exits at once, and so never claims or releases the hand-outs that were
lost with its stream. Their keys then wait for the lease to expire, as after a worker's crash. That delays tasks and
breaks no guarantee.

## Operations that need a queue of their own

Search, listings, repairs by filter, rate limits, labels, deduplication and deletion have no predictable answer on a queue that thousands of tasks
pass through, and a rule that allows every answer cannot fail. They run in scripted scenarios on private queues instead, beside the load and under
the same faults. A run of 60 s completed 182 scenarios.

Eight defects were planted in one build, and run for 12 s. No scenario passed.

| Defect | Reported as |
|---|---|
| `runAt` is ignored | `EARLY_HAND_OUT` in the main load |
| The rate limit is ignored | `EARLY_HAND_OUT`: 25 hand-outs above the limit |
| A dry run repairs | `WRONG_STATUS` |
| Search finds no task | `WRONG_STATUS` |
| A copy of a change applies again | `WRONG_STATUS` |
| The deduplication window is 0 | `DUPLICATED_TASK` |
| A leased task is cancelled without `allowLeased` | `CONCURRENT_LEASE` |
| A key's batch is split | An operation that never ends: the SDK reports a partly applied batch as `OUTCOME_UNKNOWN` |
