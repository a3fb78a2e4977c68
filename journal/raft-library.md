# The Raft library, and what surrounds it

## Problem

The store must commit 3,000 to 6,000 commands per second of 2 to 10 KB in about 1 ms, and 150 MB/s at peak. All servers together
have 2.6 cores at 30,000 tasks/s. Writes must resume well within 1 s of a leader's death, without elections on a busy machine.

## The library

Measured before this work, with three processes and 30,000 entries/s of 400 B:

| Library | Commit p50 / p99 (ms) | Cores | |
|---|---|---|---|
| SOFAJRaft 1.4.1, own transport and log | 1.1-1.4 / 2-4 | 4.3-4.8 | Pipelined, leader fsync in parallel, joint consensus |
| MicroRaft 0.9, own transport and log | 1.6-1.7 / 4-7 | 1.7-1.8 | Snapshots in heap; an emptied follower stays stuck |
| Ratis 3.3.1 (busy machine) | 18 / 92 | 6.0 | Log not pluggable |

We use SOFAJRaft for elections, replication and configuration changes, and replace its transport, log, vote file and snapshots.

## CPU: the cost is per entry

Per-thread counts from `/proc` showed about 14 context switches per entry across the three replicas, and a thread that only sleeps and
wakes cost 48 µs per cycle on the loaded development VM. So the number of entries matters, and their size hardly does.

Three processes on one otherwise idle 32-vCPU VM with one disk (`fdatasync` p50 0.15 ms), an empty state machine, Poisson arrivals. Each row is
the last 5 s of one 42 s run, so differences of 20% mean little. Cores are for all three replicas, without the generator thread.

| Load | Variant | Entries/s | p50 / p99 (ms) | Cores |
|---|---|---|---|---|
| 4,500/s of 4 KB | Batch only while 2 entries are in flight | 2,190 | 1.02 / 2.2 | 1.83 |
| | **1 ms between entries, paced follower apply, direct append** | 920 | 1.18 / 2.0 | 0.91 |
| | The same with 2 ms | 480 | 1.88 / 3.3 | 0.72 |
| 15,000/s of 10 KB | 1 ms | 900 | 1.62 / 5.0 | 1.50 |

The two runs that were meant to separate the three changes were disturbed by the VM's host, and are not reported. By context switches,
which the noise does not hide:

- **Entry interval.** An idle group appends at once; a busy one starts an entry every 1 ms, or when 1 MiB is waiting. Limiting only the
  entries in flight was the first design. It is backwards: the faster the machine, the more entries it makes. One entry in flight had
  a p50 of 3.6 ms against 2.6 ms for two (busy machine, indication only).
- **Paced follower apply.** A follower sees the commit index advance at most every 10 ms, which cut its apply thread's wake-ups from about 0.8
  per entry to 100 per second.
- **Direct append.** The library passes each entry to a thread that only batches. Calling the method behind it by reflection removes that
  thread (1 wake-up per entry, 0.05 to 0.08 cores at 800 entries/s on the busy machine). The price is a dependency on a private method.
- **One event loop** runs the library's replication callbacks, its responses and the sockets. This was in the first version, so it has no figure.

Tried without gain: `O_DIRECT` and `O_DSYNC` (180 to 230 µs of CPU per 13 KB write on the busy machine, against 210 to 220 µs buffered).
Not built: one log shared by all groups. The default is one group, where it would save nothing.

[commit-path.md](commit-path.md) has the later changes to this path. What remained per entry on each replica was the log thread's wake-up and the two waits inside `fdatasync`. The sync marker
([raft-recovery.md](raft-recovery.md)) costs 30 to 40 µs per fsync on the busy machine; we keep it.

## Failover

One timeout cannot be both short after a kill and long on a busy machine. The library reads its election timeout from the options on
each check, so ours returns 100 ms while the connection to the leader is closed and 1 s otherwise. Pre-vote still needs a majority, so one
broken connection deposes nobody. Both followers see a kill at the same moment, and a split vote would cost 1 s, so of two simultaneous
candidates only the first by name proceeds.

Longest gap between commits at a client, three store processes with RocksDB, on the shared development machine (indication only):

| Fault | Gaps (ms) |
|---|---|
| `kill -9` of the leader | 215, 197, 211, 219, 230 |
| SIGTERM | 107, 100, 123 |
| SIGSTOP | 1,124, 1,024, 1,042, 1,072 |

Three nodes, a closed-loop client and six busy loops, all pinned to 2 cores for 45 s, held no second election, with gaps of up to 385 ms.

A leader that can send but not receive kept its followers content until it stepped down after 1 to 1.5 s, and only then did their 1 s begin.
The short timeout now also applies once the leader has not answered a follower's status polls for 1 s. In four such cuts of over 1.6 s, the
slowest task took 1,048 to 1,410 ms. Killing a broker together with the leader led to a new membership view after 467, 589 and 462 ms
([membership.md](membership.md)). Both are from the overloaded development machine.

Slow disks broke two assumptions. Both were found by reasoning, and confirmed by tests that failed before the fix:

- An election needs three vote-file writes in a row. With 400 ms per fsync, every candidate timed out first. The timeouts now grow by 1 s with each
  election that has no winner.
- Two followers can commit without the leader's fsync, so a leader with a hung disk kept leading, and would have refused all commands at its memory
  limit. It now hands leadership over when its disk is 1 s behind a follower's.

## Snapshots

The library expects a full snapshot at each log truncation, which would mean a RocksDB checkpoint that pins deleted files, every few seconds
at peak. Ours is only a log position, saved after RocksDB has flushed. The leader takes a checkpoint when a follower asks for one. That state
is ahead of the snapshot's position, and the follower skips the entries in between, as it does after a restart. The leader postpones
truncation during a copy; otherwise a copy that takes longer than the log's span would never finish.

An emptied replica with a 256 MB heap and a 128 MB memory budget was killed 935 MB into a 1.8 GB copy, under 12 MB/s of writes. Restarted, it
caught up in 14 s with a peak resident size of 527 MB, and the client saw no gap over 100 ms. The leader's verification of its table files was
added after this run.

## Pitfalls of the library

- It pings synchronously under its node lock when a peer is not connected. Our client reports every peer as connected and fails the request.
- It reads the previous entry from disk on each append, for its term. A small cache of recent entries prevents that.
- It replaces the SIGUSR2 handler, which HotSpot uses to suspend threads. We put the handler back.
- Its non-shared timers tick every millisecond on a thread each. We use the shared ones.
- Adding a replica to an idle group can hang, so the leader appends empty entries during a change.
- With a quorum of one it treats the whole log as committed at start-up, also in the middle of a change. Shrinking to one replica is refused.
- Its entry checksum is a bytewise CRC-64, so it stays off. Frames and log records have CRC-32C.

## Private members

`LibraryInternals` has every use, and refuses any release but 1.4.1 before a node starts. One starts an [election](machine-failover.md) without waiting for the timer, and three [restart timeouts on slow links](bugs/raft/elections-on-slow-links.md). The other two stay for their measured gains:

| Use | Gain |
|---|---|
| Direct append | 0.05 to 0.08 cores at 800 entries/s (above) |
| Running the log and apply queues on the event loop | Commit p50 / p99 from 1.26 / 2.61 to 1.07 / 1.89 ms, and 0.34 cores, at 30,000 tasks/s ([commit-path.md](commit-path.md)) |

## Upstream fixes after 1.4.1

From reading each change and the code of 1.4.1:

| Pull request | Fault | Here |
|---|---|---|
| 1279 | After a reconnect, a stale response blocks the follower's later ones | It is in `AppendEntriesRequestProcessor`, which our transport replaces. Responses carry a request ID and go to the connection of their request |
| 1281 | The node's lock leaks if `stepDown` throws at a vote timeout | The check that throws needs a term below an earlier one. That call passes the current term, which only grows; recovery changes the saved term only before the node starts |
| 1283 | Adding a replica to an idle group hangs | It would affect us. The leader appends an empty entry at each tick of a change, and a test grows an idle group |
