# Faults near capacity

**Question for borrowed machines.** The development host is shared, and has no room for `peak`. At full size and 80% of what two machines carry, where does the time go
after a kill, a pause, a cut and a return, and do leases of `peak-slow` expire? One machine of 32 cores answers that, with busy loops for a slower machine. Separate machines were not used again.

**The goals were a longest wait of 3 s after a fault, 1 s after a return, and no expired lease.** At 80,000 tasks/s, three of six faults and five of six returns now meet theirs, and leases still expire, so all three are **missed.**

## Where the time goes

These are traces of each owner and gateway, every 250 ms, after a kill at 85,000 to 100,000 tasks/s. Two machines carried 100,000 to 115,000, depending on the host.

| Phase | Time | What limits it |
|---|---|---|
| The new view and the new leader | 0.1 to 0.25 s; 0.5 to 0.8 s after a pause or a cut | Timeouts |
| The takeover | 0.6 to 1.7 s | The new leader's machine has no idle core. It scans about 1,500 rows per shard, for 0.7 s of CPU, and its two JVMs compile for 1.3 to 1.7 cores. |
| Enqueues read the store, until the filters are loaded | About 1 s | |
| The catch-up | 2 to 8 s | One owner thread: the one on the leader's machine that gets the busiest queue. It had 27,000 to 33,000 tasks/s, and the three others 16,000 to 23,000. |

Combined rows and held requests were no large part: the owners' loads took 0.3 s of CPU per broker. The other survivor had caught up after 2 s.
**The last were last** because refusals hit the busiest queues, which then got only what all others left. So the longest wait was the whole catch-up, and not the stall.

## The changes

| Change | Entry |
|---|---|
| A saturated broker gives shards away until it keeps up, and a slow one is not drained onto peers that cannot carry it | [Five causes](bugs/overload/saturated-broker-keeps-shards.md) |
| A takeover loads the busiest shards first, and its backlog is no flood | [The takeover](bugs/overload/takeover-opens-all-shards-last.md) |
| A broker that was cut off excludes no healthy one | [The return](bugs/cluster/returning-broker-excludes-healthy-one.md) |

A flood still moves no shard, but only if its demand exceeds the owner thread's whole recent throughput. A smaller one would fit if other shards left.

**Costs.** A member's state may now have 20,480 characters instead of 2,048, for up to 512 transfers. The first build lacked that, and the store rejected its heartbeats; only a run on real processes showed it.
A machine that does 25 to 50% of its peers' work is no longer drained while they are saturated, and so keeps its store leadership. Relief overshoots, because it goes on while the backlog drains: the slow broker below ended with 11,000 tasks/s, and had served about 20,000.

## Runs

These alternated on an idle host, without traces, with a warm-up of 30 s. All passed, except that 1,440 enqueues failed in the first run of 0.5.0 (85d4e60a).

| Longest wait (s), at 80,000 tasks/s | Kill | Restart 12 s later | Cut | Its end 12 s later |
|---|---|---|---|---|
| 0.5.0 | 11.5; 10.7; 5.3 | 35; 20; 1.4 | 33; 16; 2.1 | 28; 5.8; 0.9 |
| **0.5.1** (fe48e734) | 4.7; 3.6; 1.8 | 2.5; 0.5; 0.2 | 5.6; 1.9; 2.5 | 0.9; 0.7; 0.2 |

Each further figure is one run on a shared virtual machine, with the traces on. *Before* has only the third change. *By age* adds the admission of queues that are catching up in the order of their calls' age.

| 100,000 tasks/s, and four busy loops on one machine's 6 cores for 60 s | Before | After |
|---|---|---|
| Longest wait (s) | 29, and growing | 13 |
| Shards given away | All for 7 s, and then none | 164 in 17 s |
| Until the p99 was near 50 ms again | Never | 22 s |

| 85,000 tasks/s: the longest wait after the fault; after the return 12 s later (s) | Before | After | After, by age |
|---|---|---|---|
| First kill | 7.3; 1.8 | 9.6; 1.1 | 4.5; 0.7 |
| Pause | 4.9; 4.3 | 4.7; 0.3 | 3.6; 0.6 |
| Second kill | 8.3; 4.0 | 4.2; 0.7 | 3.8; 0.7 |
| Steal (cores) | 1.0 | 0.5 | 0.6 |

So the order of the loads shows no gain by itself in these runs.

| Other runs, with faults of 20 s | Longest wait after the fault; after the return (s) |
|---|---|
| 29f30732 at 100,000 tasks/s, on a faster host | Kill 3.8; 0.9. Pause 9.6, with a stall of the generator; 0.8. Cut 8.1; 6.5. |
| After, by age, at 100,000, which was all that two machines carried there | Kill 9.0; 17.7. Cut 9.0; 17.7. |
| Before, at 135,000 with the busy loops, on the faster host | 36 |
| After, by age, at 135,000 with the busy loops, where three healthy machines were saturated | 53 |
| `peak-slow` before, with heaps of 3 GiB, which collected for 0.6 s every 8 s | Kill 11.6; 10.3. 3,576 leases expired. |
| `peak-slow` after, by age, with 8 GiB | Kill 7.1, and 786 leases expired; 21, with 122 more and 140,221 failed enqueues. The replicas' one disk was saturated. |

Three further runs failed or waited for 17 to 65 s because of their host: the generator stalled on page faults, or there were 5 cores of steal and 7 to 14 of I/O wait. No run had a violation.

**Small heaps and a distant store.** With heaps of 512 MiB, a round trip of 60 ms and 50,000 leases, the longest wait after a broker's kill was 2.4, 2.2 and 2.5 s. In 0.5.0 it was 3.9, 3.6 and 3.6 s. The builds alternated on 6 CPUs.

## What stands in the way

1. **Compilation.** The first failover runs code that the warm-up has not compiled, on the machine that has the least CPU to spare.
2. **The hash divides a failed broker's shards without regard to their load,** and a transfer follows only after 4 s.
3. **A backlog before admission is invisible.** The busiest thread's input waited for 250 to 400 ms while nothing waited for admission, so its broker was often not saturated. That delay should count too.
4. **Inherited leases need two requests each** for their next extension, because the first is refused as stale. With 170,000 of them, that competes with the catch-up, and some extensions come too late.

**The copy of a checkpoint still has no rate limit.** It ran at 50 to 150 MB/s per group, and took up to 0.9 cores of its source for 3 s. It must outrun the log to finish, so a limit like that of the log's catch-up would be about as high at this load,
and would slow the replacement of a large replica at every other load.
