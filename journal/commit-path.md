# The path of a commit

## Problem

A broker saw a commit take 1.4 ms at the median and 2.5 ms at p99, although `fdatasync` took 0.3 ms. That was half of the dispatch
latency. The three store processes used about 65 µs of CPU per task at 30,000 tasks/s; the goal for all servers together is 75 µs.

## Roofline

| Stage of a commit | Needed | Before |
|---|---|---|
| Messages in sequence: broker, leader, follower, leader, broker | 4 | 4 |
| Hand-offs between threads | 0 | 4: to and from the follower's log thread, and the leader's apply thread |
| fsyncs in sequence | 1 | 1 |
| Wait for the next entry | Half an fsync, when the disk is busy | Half of 700 µs |

A read is two messages through the same loops and takes 0.29 ms. So four messages and one and a half fsyncs put the floor at about 1.0 ms.

CPU is mostly a cost per message and per entry, not per task. The leader's loop uses 0.7 cores at 30,000 tasks/s, for 8,000 writes
and 11,600 reads per second, and 0.75 cores at 80,000 tasks/s. Each replica's fsyncs take about 0.2 cores. RocksDB and its writer thread
add 0.3 cores for three replicas at 30,000 tasks/s, and 0.8 at 80,000.

## Options

`peer` on an otherwise idle 32-vCPU AMD EPYC VM, JDK 25, servers on 12 cores, one disk. Two earlier comparisons with one cluster per variant
were useless: one host was contended, and the development machine's noise exceeded every difference. So a patched build switched the variant
every 1.5 s within one run. Each figure is the median of 3 to 5 such slices. Latency is that of a write request at the broker. Cores are for
the three stores, without RocksDB, its writer and the JIT compiler. The baseline ran the library's handlers on an executor, not its own ring buffer.

| 30,000 tasks/s | Entry interval | p50 / p99 (ms) | Cores |
|---|---|---|---|
| Baseline | 700 µs | 1.40 / 2.52 | 1.61 |
| Baseline | 400 µs | 1.26 / 2.61 | 1.99 |
| A: the leader applies on its event loop | 400 µs | 1.14 / 1.97 | 1.88 |
| B: a follower writes and syncs on its event loop | 400 µs | 1.14 / 2.07 | 1.72 |
| C: batches for the third replica | 400 µs | 1.28 / 2.85 | 1.69 |
| A, B | 400 µs | 1.07 / 1.89 | 1.65 |
| **A, B** | **200 µs** | **1.00 / 1.75** | **1.77** |
| A, B | None, one entry in flight | 1.09 / 1.92 | 1.47 |
| A, B, C | 400 µs | 1.12 / 2.84 | 1.38 |
| A, B, C | 700 µs | 1.25 / 2.26 | 1.21 |
| A, B, C | None, one entry in flight | 1.13 / 2.35 | 1.30 |

| 80,000 tasks/s | Entry interval | p50 / p99 (ms) | Cores |
|---|---|---|---|
| Baseline | 400 µs | 1.62 / 3.93 | 2.19 |
| A, B | 400 µs | 1.41 / 3.69 | 1.96 |
| A, B, C | 400 µs | 1.92 / 5.75 | 1.82 |
| A, B, C | 700 µs | 1.79 / 4.65 | 1.66 |

## Outcome: withdrawn

A and B were chosen on `peer`, and removed after `reference` had run on them. Commit 26905b0 has them. On an idle VM, 25 s + 20 s:

| `reference` | p50 (ms) | p99 (ms) | p99.9 (ms) |
|---|---|---|---|
| A and B with 200 µs | 2.6, 2.5, 2.5 | 18.7, 21.7, 9.4 | 34.4, 43.7, 15.0 |
| The library's threads with 700 µs, on another VM | 3.5, 3.3, 3.2 | 9.2, 8.6, 8.3 | 14.9, 14.6, 13.9 |

One pair of runs on a third machine gave a p99 of 25.9 against 12.8 ms. Single seconds had a p99 of 20 to 50 ms. The cause was not found, and
the interval was not separated from A and B. **Wrong guess:** that a gain on `peer`, which has no store timeouts and few shards, would carry over.
With A and B, 5 brokers on 12 cores ran `peer` at 120,000 tasks/s with a p99 of 132 ms.

## The first choice

A and B with 200 µs, because latency ranks above CPU. That reaches the floor above, for 0.16 cores more than before. The CPU goal is missed:
the cheapest variant still takes 40 µs per task before RocksDB.

`LibraryQueue` replaces the library's two ring buffers and runs the library's own handlers, on the loop or on a thread. The library's
ordering is unchanged; the price is a dependency on private fields. The loop must not block for long, so:

- The leader applies there only while at most 48 KiB are in flight and a spare mutation buffer is ready. That limit was estimated, not tuned.
- A follower syncs there only in a process with one group, and not for 10 s after a write of over 50 ms. The first stall of a disk does
  block the loop, and the replica then looks paused.

**C failed.** The leader sent each entry at once only to the fastest follower, and to the other every 8 ms, or as soon as an entry was later
than twice the average. We expected that rule to protect the tail. But a commit then needs two particular disks instead of any two of
three, and the rule reacts only after the delay. Commit 342a728 has it, as `ReplicationPacer`.

One entry in flight is cheaper at nearly the same latency on one machine. It was not chosen, because between zones every commit would wait
for half of another round trip, and a group could commit only 1 MiB per round trip. That was not measured.

## Not done

- **MicroRaft.** After A and B, SOFAJRaft's own code had 7% of the CPU samples on both the leader and a follower (15,000 tasks/s, busy machine).
  The kernel had about a third, and fenceq, Netty and RocksDB half. What MicroRaft gained in [raft-library.md](raft-library.md) came from its
  single thread, which A and B gave the path. It would still need streamed snapshots.
- **Another collector.** A store paused for up to 4 to 7 ms about every 3 s, which is under 0.2% of the time and cannot explain p99.
- **Fewer reads.** They are 60% of the leader's requests, and only the brokers can avoid them.
