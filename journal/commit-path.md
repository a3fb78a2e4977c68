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

## Choice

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

## Withdrawn, and restored

A and B were chosen on `peer`, and removed after `reference` had run on them. Release 0.2.0 lacks them. On an idle VM, 25 s + 20 s:

| `reference` | p50 (ms) | p99 (ms) | p99.9 (ms) |
|---|---|---|---|
| A and B with 200 µs | 2.6, 2.5, 2.5 | 18.7, 21.7, 9.4 | 34.4, 43.7, 15.0 |
| The library's threads with 700 µs, on another VM | 3.5, 3.3, 3.2 | 9.2, 8.6, 8.3 | 14.9, 14.6, 13.9 |

One pair of runs on a third machine gave a p99 of 25.9 against 12.8 ms. Single seconds had a p99 of 20 to 50 ms.

To find the cause, a patched build recorded ten timestamps for every fourth task, on all processes' common monotonic clock, and switched variants
every few seconds. In the first such run (`reference`, three slices of 4 s each):

| Variant | p50 (ms) | p99 of each slice (ms) |
|---|---|---|
| The library's threads, 700 µs | 3.25 | 8.4, 6.2, 8.1 |
| The library's threads, 200 µs | 2.98 | 9.5, 11.2, 10.0 |
| A, 200 µs | 2.91 | 15.9, 11.8, 10.2 |
| B, 200 µs | 3.12 | 22.4, 8.9, 11.6 |
| A and B, 200 µs | 2.82 | 7.8, 6.2, 9.0 |

In 13 of the 16 worst windows of 50 ms, no entry took over 6 ms, but every stage on the owner's thread was several times slower than usual. So the store
was not the cause. The second run also sampled `/proc/stat` and the owners' `schedstat`. Each of its 14 worst windows had 8.5 to 11 cores of
steal time, and they came with both commit paths: the worst slice had a p99 of 72 ms on the library's threads and 79 ms with A and B. Their other slices
had 7.0 to 17.3 ms and 6.5 to 9.0 ms. The host takes CPU from the VM in bursts of under a second, and an owner thread that is 75% busy falls behind
at once. The runs that led to the withdrawal had not recorded steal time, so this is their likely cause, not a proven one.

**Wrong guesses:** that the cause lay in the resend deadline or the retry budget, in a loop that blocks in `apply` (0.15 ms at p99) or in `fdatasync`.
And that runs on two VMs can be compared at p99.

## The stages of a task

`peer` at 30,000 tasks/s, from the first traced run. A p50 column is the mean of the tasks between the 45th and 55th percentile, and a p99 column of those
between the 98.5th and 99.5th. "All changes" had 8 writes and 6 entries in flight, the core paced at 100 µs, and a resend deadline of at least 5 ms.

| Stage (ms) | 0.2.0: p50 | p99 | A, B, 200 µs: p50 | p99 | All changes: p50 | p99 |
|---|---|---|---|---|---|---|
| The generator's send lag | 0.07 | 0.26 | 0.07 | 0.22 | 0.06 | 0.19 |
| SDK to gateway | 0.15 | 0.77 | 0.14 | 0.45 | 0.15 | 0.49 |
| Gateway to owner | 0.15 | 0.32 | 0.16 | 0.46 | 0.10 | 0.18 |
| Read of the task key | 0.32 | 0.51 | 0.34 | 0.73 | 0.23 | 0.42 |
| Until the lease is decided | 0.04 | 0.07 | 0.04 | 0.08 | 0.03 | 0.05 |
| Until a write request takes it | 0.15 | 0.67 | 0.07 | 0.33 | 0.04 | 0.24 |
| Commit | 1.42 | 2.67 | 1.00 | 1.92 | 0.94 | 1.46 |
| Owner to gateway | 0.14 | 0.41 | 0.12 | 0.35 | 0.11 | 0.28 |
| Gateway to worker | 0.15 | 0.56 | 0.14 | 0.51 | 0.13 | 0.93 |
| **Dispatch latency** | **2.59** | **6.15** | **2.09** | **4.99** | **1.80** | **4.16** |

Of the last commit median, 0.09 ms is the wait for the next entry, and 0.62 ms the entry's replication. That includes one `fdatasync` of 0.29 ms
and the wait for the previous one. A task without a standing pull would need a second commit; the lease stage shows that this is rare.

## Smaller changes

Each row compares slices of one run with its variant switched on and off. The medians repeat within about 0.1 ms. The p99 of a slice does not: in one
run it ranged from 4.3 to 16.6 ms for one variant, so no single row has a proven gain at p99.

| Change | `peer` p50 (ms) | `reference` p50 (ms) | Other effects |
|---|---|---|---|
| With several writes in flight, the resend deadline is 10 ms longer | Not timed alone | Not timed alone | Overdue writes per second: 39 to 1 on a contended `peer`, and 70 to 3 at 90,000-110,000 tasks/s (two runs). On `reference`, 105 to 39 (two runs), of which 35 are injected. |
| 8 writes in flight instead of 4, while the median commit takes under 2 ms | 2.29 to 2.26 | 3.09 to 3.03 (with a limit of 1.3 ms) | Halves the wait for a write request on `peer`; 0.25 cores |
| 6 entries in flight instead of 3 | 2.26 to 2.22 | 3.03 to 2.84 | The wait for an entry at p99: 0.52 to 0.36 ms, and 0.79 to 0.37 ms; 0.1-0.2 cores |
| The core is paced at 100 µs instead of 200 | 2.22 to 2.04 | 2.84 to 2.64 (with the limit raised to 2 ms) | 0.45 cores on `peer`. [Undone](event-loop-pacing.md) |
| No pacing of the core, instead of 100 µs | 2.01 to 1.93 | Not timed | Not kept |
| No entry interval, with 3 entries in flight | 2.09 to 2.21 | Not timed | Not kept: the three entries leave together, and the next command waits for a round trip |

The old deadline, twice the median, expired in every GC pause and slow fsync. With several writes in flight it is not needed to find a lost one,
because the next answer reveals the loss.

The three kept rows for latency cost 0.9 cores together, or 30 µs per task at 30,000 tasks/s. They were kept because latency ranks above CPU, and because
none of them acts near capacity, where iterations and commits take longer anyway.

## Result, and the generator's share

In one run, the two stages that include the generator's event loops were the slowest of 35 to 98% of the slowest tasks in four of five variants, while the
gateways received the owners' frames on time. The generator had 3 loops for 12 clients, each 65% busy. It now has 6 at that rate. That removes a delay of the
measurement and makes no server faster. `reference` has 9 loops, as before.

The last three runs shared one VM, whose host was contended for a part of each. So the tasks are grouped by the steal time around them.

| Dispatch p99 (ms), and the share of tasks | Under 0.1 cores of steal | Over 3 cores | Whole run |
|---|---|---|---|
| `peer`, 6 loops (three variants of the interval and pacing) | 3.9 (39%) | 59.6 (57%) | 53.1 |
| `peer`, 3 loops | 5.1 (54%) | 36.4 (21%) | 29.4 |
| `reference` (the three variants below) | 8.6 (38%) | 830 (36%) | 1,009 |

| `reference`, tasks with under 0.3 cores of steal | p50 / p99 (ms) | p99 of the first five slices | Of the three contended slices |
|---|---|---|---|
| The settings of 0.2.0 | 3.49 / 8.87 | 9.6, 8.2, 8.9, 8.6, 9.8 | 931, 528, 1,195 |
| **All changes** | **2.31 / 6.77** | 9.0, 7.5, 4.8, 6.3, 6.3 | 75, 531, 412 |
| The same with an entry every 100 µs (not kept) | 2.34 / 9.95 | 6.4, 7.8, 7.3, 17.0, 7.4 | 190, 378, 738 |

Steal is not the only cause of a long tail. In the run before, on a slower host without it, one owner thread was saturated for about a second, and the
variants' median slices had a p99 of 9.8 to 15.2 ms. That run lacked the settings of 0.2.0. Tracing adds work to that thread in all of these runs.

## CPU at a high rate

`peer` at 110,000 tasks/s, two slices of 3 s each. Cores are for the three stores with RocksDB, without the JIT compiler.

| Entry interval | Dispatch p50 (ms) | Entries per second | Cores | µs per task |
|---|---|---|---|---|
| 200 µs | 4.8 | 1,840 | 2.96 | 27 |
| **1 ms** | 5.5 | 830 | 2.68 | 24 |
| 1.5 ms, and the core paced at 500 µs | 6.2 | 590 | 2.52 | 23 |

`EntryInterval` therefore switches to 1 ms above 64 MB of log per second, which is about 75,000 tasks/s of 256 B. `peer` and `reference` write 25-28 MB/s.

The rest is flat. At 90,000 tasks/s the writers took 5.8 µs per task, half of it in RocksDB's memtables, and the apply threads 4.9 µs, half of it in
the cache misses of the hash index. The goal of 20 µs is missed. Mutations are now validated and applied in the entry's own array. The two removed copies had
9% of the apply threads' samples and less than 3% of the loops'; the gain was not timed alone.

With a standing backlog, the writers took 11 µs per task instead of 6, and the brokers paused for 18-56 ms on average. Neither was improved.

## Not done

- **MicroRaft.** After A and B, SOFAJRaft's own code had 7% of the CPU samples on both the leader and a follower (15,000 tasks/s, busy machine).
  The kernel had about a third, and fenceq, Netty and RocksDB half. What MicroRaft gained in [raft-library.md](raft-library.md) came from its
  single thread, which A and B gave the path. It would still need streamed snapshots.
- **Another collector.** Pauses of all processes together touch a tenth of the slowest 1% on `peer`, and a fifth on `reference`.
- **Direct I/O for the log.** Three processes on one disk, appending 9 kB: 237-251 µs with `O_DIRECT` and `O_DSYNC` against 244 µs. At 54 kB it
  was 280 against 362 µs, and 55 against 91 µs of CPU. Not every file system supports it.
- **Fewer reads.** They are 60% of the leader's requests, and only the brokers can avoid them.
