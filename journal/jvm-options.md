# The nodes' garbage collector

## Problem

A task passes two brokers and two store replicas, so a pause in any of them delays it. Under the reference load, G1 paused a
broker for 7 to 13 ms on a quiet machine and for 35 to 80 ms on a busy one, although its pause goal was 10 ms.

## Options

`workloads/reference.json` with 18 s of warm-up and 12 s measured, 3 brokers and 3 replicas on an otherwise idle 32-vCPU VM, at
commit 2bdc94c, with a 4 GiB heap limit. One run each, on a host whose CPU contention varied between runs, so only the large
differences count. The first three runs still had a backlog from the warm-up, which dominates their p99.

| Collector | JDK | Dispatch p50 (ms) | p99 (ms) | Worst task in second 10 (ms) |
|---|---|---|---|---|
| G1, 10 ms goal, `-Xms1g` | 17 | 13.7 | 1,260 | 7,021 |
| G1, `-Xms4g -Xmn2g`, tenuring after one collection | 17 | 11.9 | 5,407 | 9,183 |
| ZGC, `-Xms4g` | 17 | 6.8 | 865 | 459 |
| ZGC, `-Xms4g`, pre-touched, 2 threads | 17 | 8.9 | 34 | 413 |
| Shenandoah, `-Xms4g`, 2 threads | 17 | 6.7 | 28 | 6,967 |
| ZGC (generational), `-Xms4g` | 25 | 5.3 | 13 | 43 |

A large young generation was expected to help G1 by making pauses rare, and gave the worst run. The likely cause, not isolated,
is the page fault at the first touch of each heap page, which is slow in a VM. A broker's CPU time over the run was about the same
with G1 (117-130 s) and ZGC (109-119 s).

## First choice

The nodes of a local cluster used ZGC when there are at least two cores per node; Shenandoah is missing from some JDK builds. Half of
the heap limit is pre-touched and set as the soft limit, so that a cluster does not take 24 GiB at once. That combination is not
among the runs above. On smaller machines G1 stayed, because a concurrent collector has no spare core there, and because ZGC cannot
use the class data sharing archive.

## Choice

The parallel collector, which the first comparison left out, won once the core threads turned out to be the bottleneck: ZGC's
barriers and 64-bit references cost them more than the pauses that it saves. On JDK 25, with other settings equal, dispatch p99 fell
from 8.5 to 6.9 ms on `peer` and from 13.4 to 8.6 ms on `reference` (one run each; [event-loop-pacing.md](event-loop-pacing.md)).
With a young generation of 2 GiB, a broker paused for 8-12 ms every 6-12 s. The cost: with a backlog of seconds in memory, young
pauses reached 60-110 ms. The heap is pre-touched, on huge pages, when there are two cores per node.

With the larger young generation, start-up objects were copied again in every collection for the first minute, and a broker paused
for 17-25 ms. A tenuring threshold of 1 brought the pauses on `reference` back to 8-11 ms. Its effect on p99 was not isolated.

A store's survivor spaces grew to 198 MiB each once a collection had copied a new mutation buffer, which left 200 MiB of the young generation's 597
for eden. A reserved heap therefore has no adaptive sizing, and a store's eden is 560 MiB. Collections per store and minute fell from 21 to 9-13 on
`reference`, and from 10-18 to 8-13 on `peer`, with pauses of 2-4 ms as before. These are separate runs; the effect on p99 is below their variation.

## One set of options

Only `cluster up` and the systemd unit had these settings, each in its own copy. They are now argument files that every launcher reads. The heap's size
is the JVM's own ergonomics with `ErgoHeapSizeLimit`, so no script computes it, and a container's limit applies.

The optimizing compiler needs 24 s of CPU for a gateway and an owner in a loop without sockets. Less inlining (`FreqInlineSize=100`, `InlineSmallCode=1000`) cut that to 13 s,
but the first 300,000 tasks took as long (5.0 against 5.4 s), and later ones 7.4 instead of 6.1 µs. Without tiers it took 18 s, with no gain either. Neither was kept.

## Less inlining after all

In a cluster under a rising load, the brokers' optimizing compiler took 24 µs per task during the first steps, on the cores that the load needed. With the two
limits above it took 9.4 µs, and the brokers' later cost was the same (18.0 against 17.8 µs). These were single runs. **Wrong guess:** that the loop without sockets,
which has idle cores for its compiler, predicts this. The limits are now set.

## What the young collections did on `peak`

At 100,000 tasks/s, a broker paused for 30 to 47 ms every 2.5 s, and promoted 10 to 20 MB/s. A heap dump with unreachable objects has each object's address as its ID, so the top of the old generation
shows what was promoted last, and references from it into the young generation show the dirty cards. This is one dump of a sixth of `peak` at half its rate, on a host with much steal:

| | Share | Cause |
|---|---|---|
| Promoted bytes | 90% | Arrays of `WriterPool`. It had two size classes, so a few buffers of a megabyte filled it, and the others were dropped and grown again. |
| Dirty cards | 61% | A task stored new totals, a name and an index into its old partition. |
| | 22% | Entries and tables of linked hash maps |

**Wrong guess:** that waiting tasks and leases were promoted. They were 0.3%.

The pool now has 14 size classes under one limit, and each survivor space is a sixteenth of the young generation instead of an eighth. With these and the owner's smaller rows and fewer objects, the same sixth of `peak` at its full rate
paused for 7 to 18 ms every 4.8 s and promoted about 1 MB/s; before, it paused for 32 to 147 ms every 3.5 s on a busier host. Neither change was measured alone.

The parallel collector stays. One run with ZGC and compact object headers lost 14 cores to steal, and shows only that its threads took 7 µs per task, against 1 to 2.

**Wrong guess:** that compact object headers would help a broker that waits for cache misses. Two brokers shared a sixth of `peak` at 18,000 tasks/s, one with the option, and a second run swapped them, so that both had the same
neighbors. With it, the gateway took 0.6% more and the owner 1.8% more, which is within the noise. It would also need a launcher that knows its JDK, because JDK 17 refuses it.
