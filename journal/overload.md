# Overload

Every timing here is an indication from a busy, shared machine (load average 12 to 90 on 32 cores), one run each, with
`bin/benchmark overload`. Latencies from it say little; the counts of accepted, refused and timed-out enqueues say more.

## Problem

Admission counted only unanswered requests, up to 32,768 per broker. With 3 brokers and 3 replicas on 4 cores, that is more
than a second of work. At 2.5 times the measured capacity (the generator could not reach 3), with a call timeout of 1 s:

| Delivered | Accepted in time | Refused | Timed out | Drained after the load ended | Other queues' p99 |
|---|---|---|---|---|---|
| 57% of capacity | 49,223 | 0 | 628,350 | 17.3 s | 1,912 ms |

Completions waited in the same queues as enqueues. Workers have a fixed number of slots, so their rate falls as latency
rises, while an open-loop producer's does not.

## Options

| Option | Result |
|---|---|
| A lower fixed limit | Not built. The right value differs by orders of magnitude between a 2-core machine and a distant store. |
| A limit that follows request latency | Not built. A slow disk raises latency at any load, so the limit would fall to its minimum and stay there. |
| Refusing at the owner | Kept only as the fixed limit: by then the request has been forwarded. |
| A limit per gateway and owner that follows the lag of their core threads | Chosen. The lag is how late the core's timers run, which costs no wake-up and includes the queue in front of the thread. |

`EnqueueThrottle` is off until the lag has been above 15 ms for five checks. It then lowers its limit by an eighth per 100 ms
while the lag is above 5 ms, and raises it otherwise. Beyond the limit it still admits shards below an equal share.

**Wrong guess: that lag alone means overload.** A bulk producer with 8,192 enqueues in flight keeps a broker saturated
without falling behind. The first version refused 14% of its enqueues, each of which then spent 1 to 2 s in the SDK's backoff. The same
fill ran at 50,000 tasks/s with that version and at 85,000 without a throttle (10 s each). The throttle now also requires
that requests have waited 250 ms, or that the owner has refused one.

At 3 times the measured capacity, for 10 s:

| Version | Capacity (tasks/s) | Delivered | Accepted | Refused | Timed out | Refusal p50 | Drained after | Other queues' p99, against half load |
|---|---|---|---|---|---|---|---|---|
| Lag alone, 3 cores | 14,026 | 193% | 273,041 | 147,724 | 0 | 13 ms | 0.4 s | 504 ms against 97 |
| Lag and waiting, 2 cores | 8,063 | 130% | 95,956 | 135,668 | 10,270 | 45 ms | 0.4 s | 1,364 ms against 250 |

More than 100% means that the capacity was underestimated: other work took a changing share of the cores, and the first
row's closed loop had only 2,048 tasks in flight (it now has 8,192). So these runs show that the collapse is gone, not how
close to capacity the cluster stays. In the second run, 271 of 40,315 enqueues were still refused at half load afterwards.

## Bytes on their way to a worker

Credits count tasks, so a worker with 4,096 slots could be leased 1 GiB of 256 KiB tasks at once. A session now offers only as
many credits as fit into 4 MiB at the recent task size, and none while its stream has 2 MiB unread. An owner returns the
credits of a gateway whose link has 8 MiB unsent. Writability alone was not built, because it is seen only after the owner
has committed up to 64 MiB more.

With three workers that never read and six that never finish, on 2,000 such tasks, other queues' p99 was 377 ms against 31
idle before the change, and 52 against 22 after it. A later run with 600 tasks on 2 cores, at a load average of 87, gave 2,070 against 55;
its cause was not found. `MemoryCapTest` hands 384 MiB to one worker through 192 MiB heaps.

## Input that expands

8 MiB of protobuf can hold 4 million empty messages, which take far more memory once parsed, and the batch length was checked
only after parsing. This was found by reading the code. Messages over 64 KiB are now scanned first, and JSON has a token limit.

## Not solved

- A saturated store, with idle brokers, meets only the fixed limits.
- The limit is at least 128 per pair of brokers, so in a cluster of hundreds only the fixed limits protect one owner.
- A flood that saturates a core thread raises the latency of every queue on it. The throttle bounds that, but not to twice the idle value.

## The throttle's minimum

On separate machines, the first throttle started while the JVMs were cold and never ended ([scale.md](scale.md)). It lowered the limit
whenever the lag exceeded 5 ms, which a busy broker that keeps up also reaches, down to 128 per link: at a latency of 100 ms, that is
less than the reference load. The limit now falls only above the lag that starts the throttle, and stops at 1,024. Unit tests cover
both; the runs above and those on separate machines were not repeated. On one quiet machine, `peer` at 100,000 tasks/s had
completed 71,000/s with 606,000 failed enqueues, and a rate search had ended at 71,875. After this change, with a JVM warm-up at
45,000/s and the lower tenuring threshold, 100,000/s passed with a p99 of 13.1 ms. The three were not separated.
