# The log's encoding and entry interval

## Problem

At 170,000 tasks/s the leader's event loop was the cluster's limit, and LZ4 took 1.5 µs per task of it. It left 470 B per task and replica, and the goal is 450 B.
[Young rows](young-rows.md) describes the benchmark, and has the result of both changes together.

## Encoding

[Columns](store-throughput.md#columns) later replaced it.

Of a task's 768 B, about 370 B are new information: the payload, four digests, and some secrets and counters. The rest equals the previous mutation of the same table, or repeats a digest. LZ4 finds that by hashing at every byte, and pays 3 B per match.

`DeltaEncoder` is told where the mutations are. It compares each with the last one of the same kind, table and length, and looks up only differences of about 16 bytes, as digests. A match costs 1 B. The decoder knows nothing of mutations.

The input was a real log of `peer-wide`, regrouped into commits of 15 tasks and entries of 200 kB. Times are for one thread, in µs per task, on a busy machine.

| Codec | Bytes per task | Encoding | Decoding | Bytes with JSON payloads, of 747 |
|---|---|---|---|---|
| LZ4 | 468 | 1.37 | 0.31 | 287 |
| Differences, compared token by token | 420 | 0.75 | 0.31 | Not measured |
| **Differences, from a bit mask of equal bytes** | **420** | **0.66** | 0.32 | 276 |

We expected 0.2 µs. But a task has about 35 tokens, and each takes 15 ns with Java's bounds checks. In the leader's loop, encoding takes 0.7 to 0.8 µs, so it needs no thread of its own.
We also expected LZ4 to win with JSON payloads of one schema. It did not, because their fields stay nearly aligned. Payloads that repeat themselves at other offsets were not measured, and will compress less than with LZ4.

No release wrote LZ4 entries, so the new entry has a new type and there is no migration. `chaos --seed 7 --seconds 90`, with store and broker faults, passed on a build that compresses at any throughput.

## Entry interval

An entry costs about 0.5 ms of CPU over three replicas, mostly in fsyncs, renames and wake-ups. Three groups with an interval of 1 ms would spend 1.5 cores on that.
So the interval now grows with the node's throughput, from 1 ms at 128 MB/s to at most 4 ms. Below 64 MB/s nothing has changed; `reference` writes 30 MB/s.

**Its own gain was not shown.** In the only pair of runs, at 300,000 tasks/s on 6 saturated cores, the loops took 4.7 µs with 1 ms and 5.2 µs with 1.8 ms, while apply, which it does not affect, rose as much.
Saturated loops batch by themselves. On an idle machine, the loops and log threads took 6.0 µs at 400,000 tasks/s (2.4 ms) and 5.1 µs at 600,000 (3.6 ms).

## The size of the log

The log is truncated only after its range is written, which waits 3 s. Full buffers used to cut that wait short. With young rows they no longer did, so the log grew for about 10 s after each rise of the rate,
and filling its new files with zeros doubled the bytes on the disk. A range is now also written once the log has grown by the size of the buffers, which restores the earlier bound.

**Not filling the files at a high throughput failed** (commit 00ff56a6). Appends to new files raised the log thread from 0.7 to over 2 µs per task, and a commit's p99 was 119 and 405 ms against 15 ms with a recycled log, on a shared disk.

Each group kept its last 8 MiB of entries on the heap. With three groups that exceeded the survivor space of 20 MiB, so every collection promoted about 20 MiB. The groups now share the 8 MiB.
At 380,000 tasks/s, in one run of 30 s each, the mean young pause fell from 22 to 13 ms, and a full collection of 118 ms disappeared.

## What failed

- Reserving a whole frame's space in the receive buffer, instead of doubling it: 0.25 against 0.23 µs.
- The other copies in the network path take 0.03 to 0.08 µs each, and were left. With one group, the loops and log threads take about 4 µs: 0.7 for the encoding, 1.6 in the kernel, and the rest in small parts.
