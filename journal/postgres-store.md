# The store on PostgreSQL

## Problem

A task costs the core about 7 mutations in 2 commits, and 2 reads of absent keys. A plain `SKIP LOCKED` queue costs one insert, one
update and one delete. The target was twice that queue's throughput on the same server. **It was missed**; see the measurements.

## Options

Only the last was built. The others were judged by counting row operations.

| Option | Why not |
|---|---|
| One table row per store row, in set-based statements | More than twice the row operations of the queue that it should beat |
| The lease rules in PL/pgSQL | A second copy of the logic that safety rests on |
| Lock the leases, decide in Java, write, commit | Three round trips, and a paused broker holds the locks that its successor needs |
| **A log table, and checkpoints of its net effect** | Chosen |

## Design

- **Commit.** The broker decides all operations of its queued requests with `LeaseRules`, against the leases that it last saw. One
  autocommit statement swaps those leases and appends one log row per commit. A shard whose lease differs is decided again under a row
  lock; with the swap alone, a takeover would race an owner that never stops committing. One writer thread keeps requests in order.
- **Checkpoint.** Every 2 s, the broker reads its shards' log rows back, and writes their net effect. A task that began and ended in
  between leaves one upsert, and a few deletes that find nothing. Reading the log back costs a transfer, but the same code then serves a
  takeover, and needs neither a lease nor a synchronous commit.
- **Read.** The broker overlays the row tables with its own commits since the checkpoint, which it keeps in memory. If the two do not
  meet, it checkpoints first.
- **Unreplicated commits.** After a restart, or a cancelled wait, a primary shows commits that its synchronous standby lacks. A repeated
  write that was answered from such a lease would be confirmed and then lost in a failover. So every write updates its lease row, even
  to the same values, and a warning at commit makes the outcome unknown. `PostgresStoreTest` scripts both cases.
- **Membership** is a table with asynchronous commits. Each member holds an advisory lock, so others see its connection close. A client
  removes members only after it has itself polled without a gap for 1.5 s, so that a failover moves no shard. View versions follow the
  server's clock, because a failover may lose one.

A chaos run with repeated failovers found that a starting broker exited when a standby cancelled the driver's role query with a recovery
conflict. The list of transient errors had been too short; now only a list of permanent errors is fatal.

## Measurements

`peer` workload; PostgreSQL 18.6 with two standbys and `ANY 1`; servers and 3 brokers (G1, JDK 17) on 12 cores of an otherwise idle
32-core virtual machine; one 8 s run each, in the order shown, after 10 s at 8,000/s. The brokers' CPU still includes JIT compilation.

| | Rate | Dispatch p50, p99 (ms) | Enqueue p99 (ms) | Server CPU per task (µs) |
|---|---|---|---|---|
| `SKIP LOCKED` | 30,000 | 5.8, 12.8 | 6.7 | 156 |
| | 45,000 | 9.1, 20.5 | 8.1 | 125 |
| | 60,000 | 10.8, 336 | 9.2 | 94 |
| | 90,000 (6 s) | 56, 835 | 36 | 72 |
| Checkpoint every 0.5 s, 64 MiB of cached commits | 30,000 | 15.5, 261 | 408 | 293 |
| | 60,000 | did not finish in 28 s | | |
| Checkpoint every 2 s, 128 MiB (chosen) | 30,000 | 11.8, 82 | 96 | 277 |
| | 60,000 | 35, 182 | 3,654 | 152 |
| | 90,000 | did not finish in 28 s | | |

By the usual criterion, a p99 under 100 ms, fenceq passed 30,000/s and the plain queue 45,000/s. In one sample at 60,000/s, the brokers
used 4.3 cores and the busier PostgreSQL processes 3.4.

On a busy machine (load average 30 to 47 on 32 cores, the servers pinned to 6), the 0.5 s version completed 12,500 of 20,000 tasks/s.
A run at 30,000/s collapsed: 659,000 tasks caused 2.5 million inserts into `fenceq.rows`. The plain queue had passed 30,000/s there a few
minutes earlier, at a load average of 21.

**The wrong guess** was to count only the steady state. Once latency nears the checkpoint interval, most tasks are unfinished at a
checkpoint, each costs about 4 inserts and 4 deletes, the cache fills, the writer waits, and latency stays high. The longer interval
moves that point but does not remove it.

Not tried: leaving out a row that a later cached commit replaces, as the Raft store's write-behind window does; skipping the deletes of
rows that never reached a table; spreading a checkpoint round over its interval; a filter for the reads of absent task keys; a profile
of the brokers.

## The cost of a backlog

One broker, one PostgreSQL 15 server with 1 GB of `shared_buffers`, the `peer` workload, and a machine with a load average of 33 to 94 on 32 cores. All queues were paused and resumed. One run each.

| Store, tasks/s | Pause | Store's CPU per task before it, and from it (µs) | After it |
|---|---|---|---|
| PostgreSQL, 10,000 | The load's last 10 s | 156, 236 | Drained at up to 44,000 tasks/s |
| Built-in store, 10,000 | The same | 57, 100 | Drained at up to 32,000 tasks/s |
| PostgreSQL, 20,000 | 5 s | 85, 105 | About 25,000 tasks/s; caught up after 22 s |

A waiting task doubled the checkpoints' page accesses, from 33 to 67, because its rows are inserted and deleted. That is the work of storing a backlog, and the built-in store's cost rose as much.
So with spare capacity, throughput did not fall. At twice the cost, the model of `ThroughputCollapseTest` keeps over half of its load too; its expected failure assumes three times.
A load above half to two thirds of the database's capacity can still keep a backlog from draining. Two runs on a saturated machine fell behind before their pause, and so showed nothing.
[Bad statistics](bugs/postgresql/postgres-statistics-of-empty-table.md) and [old snapshots](bugs/postgresql/postgres-old-snapshot.md) slowed the store far below its capacity; whether they caused the collapses above is unknown.

A checkpoint interval of 8 s was tried and rejected. One broker served 3,000 tasks/s for 30 s, on a machine with a load average of up to 130, so the CPU times are noisy. One run each.

| Pauses of all queues | Inserts into `fenceq.rows` per task, at 2 s and 8 s | Database's CPU per task (µs), at 2 s and 8 s |
|---|---|---|
| None | 1.15, 0.54 | 198, 178 |
| 3 s in every 7 | 2.87, 1.23 | 158, 108 |
| One of 20 s | 4.30, 3.50 | 214, 171 |

It halves the inserts for short waits, but a backlog's rows must still reach the table, so the step in cost remains. A takeover would have up to four times as many commits to apply.

## Beside a plain SQL queue, before 0.4.0

The `peer` workload, beside a plain SQL queue that batches its inserts and leases the oldest task of each ordering key with
`SKIP LOCKED`. That queue has no task keys, and its driver is not part of this repository. Both used PostgreSQL 18.6 with two
standbys and a quorum commit. The servers, brokers included, shared 12 cores and one disk of a 32-core AMD EPYC virtual machine.
Each figure is one 8 s run.

| Offered tasks/s | `SKIP LOCKED`: dispatch p50, p99 | CPU per task | fenceq: dispatch p50, p99 | CPU per task |
|---|---|---|---|---|
| 30,000 | 6 ms, 13 ms | 156 µs | 12 ms, 82 ms | 277 µs |
| 45,000 | 9 ms, 21 ms | 125 µs | not run | |
| 60,000 | 11 ms, 336 ms | 94 µs | 35 ms, 182 ms; enqueue p99 3.7 s | 152 µs |
| 90,000 | 56 ms, 835 ms (6 s run) | 72 µs | did not keep up | |

fenceq on PostgreSQL is thus not faster than that queue. Once tasks wait for more than about 2 s, each costs several table rows, and
throughput falls until the backlog has drained.

## Profile of the brokers

With 0.4.0 on PostgreSQL 15 and JDK 25, 30,000 tasks/s had a dispatch p50 of 5.6 ms and a p99 of 25 ms. The three database servers took 5.0 cores and the brokers 4.0.
Building the sorted indexes of cached commits and looking keys up in them took 29% of a broker's database threads. A Get now uses a hash index, and only a Scan
builds a sorted one. The figures precede that change, which was not timed.

## Figures of 0.4.0

These figures of 0.4.0 are for the `peer` workload on PostgreSQL 15, with two standbys, a quorum commit, 4 GB of `shared_buffers` and preallocated log segments. The database and 3 brokers,
with one client thread each, shared 12 cores and one disk of a 32-vCPU AMD EPYC virtual machine without steal. Each row is one run.

| Offered tasks/s | Measured for | Dispatch p50 / p99 (ms) | Brokers' CPU per task (µs) | Database's CPU per task (µs) |
|---|---|---|---|---|
| 10,000, on new JVMs | 6 s | 4.6 / 16 | 376 | Not measured |
| 30,000 | 8 s | 5.6 / 25 | 134 | 168 |

[The manual](../docs/postgresql.md#speed) has the command.
