# Overload

The first design, down to "The throttle's minimum", is replaced by [admission at the owner](#admission-at-the-owner). Every timing of that first part is an indication from a busy, shared machine (load average 12 to 90 on 32 cores), one run each, with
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

## The throttle's minimum

On separate machines, the first throttle started while the JVMs were cold and never ended ([scale.md](scale.md)). It lowered the limit
whenever the lag exceeded 5 ms, which a busy broker that keeps up also reaches, down to 128 per link: at a latency of 100 ms, that is
less than the reference load. The limit now falls only above the lag that starts the throttle, and stops at 1,024. Unit tests cover
both; the runs above and those on separate machines were not repeated. On one quiet machine, `peer` at 100,000 tasks/s had
completed 71,000/s with 606,000 failed enqueues, and a rate search had ended at 71,875. After this change, with a JVM warm-up at
45,000/s and the lower tenuring threshold, 100,000/s passed with a p99 of 13.1 ms. The three were not separated.

## Admission at the owner

The throttle saw only the lag of core threads. `peer` at 1.5 times its capacity fell to 47% of it with 796,000 failed enqueues, and a
flood raised other queues' p99 about fivefold. Three kinds of evidence were used: `LoadModel`, a deterministic model of one broker whose
store is one server behind a round trip; runs on an idle machine, one each; and profiles from a busy one.

| Option | Result |
|---|---|
| A window per gateway and owner | Not built. With hundreds of gateways each has too few samples, and none can compare queues. |
| A fixed latency target | Not built. It starves a slow disk or a long round trip, as the first throttle did. |
| A limit at the owner, by latency above a probed base | Chosen. Enqueues beyond it wait rather than fail, so a burst or a bulk producer is not refused. |
| Always a tight target | Not built. A load between the tight throughput and the capacity would be refused forever after one pause, because its retries keep it high. So only a flood of new task keys gets the tight target. |

### Causes that were found

| Cause | How it showed | Change |
|---|---|---|
| Resent commits saturate a slow store | In the model, 3 times capacity delivered 6 to 9%. Separate machines showed the same; see [scale.md](scale.md). | A late answer postpones the other deadlines (18 to 48%). With longer deadlines for large requests, a smaller idle limit and a probe that waits for latency to stop falling: 75 to 94%. |
| A busy SDK event loop read no socket for 1 s | 900,000 calls timed out while the owners' latency was about 30 ms. One client thread spent its time failing them. | A task quantum of 1 ms, and 512 calls per iteration. Timeouts fell to 21,000 (busy machine). Workers on such a loop stalled too. |
| Refusals take the gateway's CPU | About 3 µs each in a profile. With 6 cores and 261,000/s on one queue, 23% of the other queues' enqueues were refused. | The Java SDK throttles too, and a flood no longer lowers the other queues' limit: 0.8%. |
| The first overload deoptimizes the JVMs | The brokers' compiler threads took 1.6 of 6 cores. | None. `-XX:PerMethodTrapLimit=0` was tried, and made allocating a lambda a runtime call. The benchmark warms that path up. |
| The limit on a backlog's hand-outs stayed low without enqueues | Found by reading; the model drained at 20% of capacity. | It ends 1 s after the last sample, and waiting hand-outs can start a probe: 74 to 82%. |
| Enqueues outrun workers | On 12 idle cores, 167,000/s were accepted and 88,000/s delivered. 6,000 slots at a cycle of 70 ms give that rate. | The limit also follows completions per enqueue. In the model with 128 slots: from 28% to 72%. Not measured on an idle machine. |

### Runs on an idle machine

| Version | Cores | Capacity | Delivered at 3 times | Other queues' p99: at half load, beside a flood |
|---|---|---|---|---|
| First, without warm-up of the overload | 6 | 103,000 | 67% | 44, 203 ms |
| Targets relative to the base, SDK event loop fixed | 6 | 104,000 | 78% | 28, 239 ms |
| | 12 | 166,000 | 67% (2.1 times offered) | 34, 39 ms |
| SDK throttle; one slow sample ignored | 6 | 100,000 | 56% | 26, 104 ms |
| | 12 | 158,000 | 55% | 10, 82 ms |

**Wrong guess: that single pauses kept the limit too low.** The last version ignores one slow sample, and delivered less. It also had
the SDK's throttle and a different benchmark, and these were not separated. Its owners had taken a base of 9 ms rather than 4, so their
target was looser, and more was accepted than the workers could take.

`peer` with 12 partitions per queue on 12 cores completed 123,000/s of 150,000 offered with no failed enqueue, in the first version. At
300,000 offered it completed 17,000/s; that version still had the SDK's event loop defect. The last version completed 68,000/s of
260,000 offered, on a contended host and with JVMs that were hardly warm. With 10 ms added to every store call, the second version
refused nothing at half load.

### Not solved in 0.2.0

- Neither 80% of capacity nor a doubled p99 has been shown on a real cluster. The model reaches 96 to 99% with enough slots, and 1.6 times the p99.
- Young collections of 10 to 60 ms came about once a second during a flood on 6 cores. Waiting requests survive them. They alone exceed twice an idle p99.
- Stalled workers with tasks of 256 KiB raised other queues' p99 to over 100 ms while p50 stayed. The cause was not found.
- A probe's base includes the queueing that other owners and the light queues cause, so it is often too high.
- A saturated gateway thread is not measured. It only reads less from each connection.
- The TypeScript SDK has no throttle of its own.

## Before the limit followed completions

One run each on an idle VM. With the servers on 12 cores, the capacity was 158,000 tasks/s; of 437,000 offered, 167,000 were accepted and 55% of
the capacity was delivered. On 6 cores these were 100,000, 230,000, 75,000 and 56%. With the rule, one run on 12 cores delivered 71%.

## Isolation, stage by stage

Each measuring task got a timestamp at the generator, the gateway, the owner's admission, the read, the commit and the worker, next to the
servers' collections and the limit's state. Figures from a VM are of one run each. The model was run with 8 to 16 seeds.

| Cause | Evidence | Change | Its own gain |
|---|---|---|---|
| Commits stalled in every period, with or without stalled workers | 28 to 42 ms of the slowest tasks | [Background I/O](background-io.md) | p99 at half of capacity from 97 to 17-32 ms |
| Periods of 5 s had 2,500 samples, so one stall decided a p99 | Half of capacity alone had a higher p99 than beside stalled workers | Periods of 20 s | |
| The generator's heap grew, which stalled the measuring clients too | On a shared machine, 400 ms in the generator's stages and 4 ms in the servers' | A larger, pre-touched heap | There, 73% of capacity instead of 48% |
| The base included the flood's own queueing | 8.4 ms, against a dispatch p50 of 3.4 ms without the flood | The probe withholds the whole flood, every second, and the onset's sample does not count | Base 2.4 ms; with the next three, p50 beside the flood from 12.5 to 4.5 ms |
| The limit swung between 130 and 630 | It rose by a quarter every 25 ms, and ignored single slow samples | It rises by 2%, and follows every sample | Not measured alone |
| The flood's low limit held back other queues' hand-outs | In the model, their backlog of 1,100 tasks lasted 2.5 s | They have the normal limit | Not measured alone |
| The flood counted as load, so shards moved 3 s after its onset | One move gave 90 ms, against about 35 | An isolated queue's shard is not counted | No move in the last traced run |
| A backlog's hand-outs were limited by count, not by size | With tasks of 256 KiB, an owner's and a client thread stalled for 40 ms | Each 2 KiB counts as a task | Not measured alone |
| After a pause, other queues got the flood's short wait, or were taken for the flood | 0.4 and 0.8% of their enqueues were refused on a VM; 502 in the model | They keep the normal wait, and the isolated queue stays the same | 0 in the model; not measured on a VM |

Beside the flood, the p99 was then 1.8 and 3.5 times that without it, and the flooded owner's thread was 93% busy. Its target was lowered from
1.2 × base + 1 ms to 1.2 × base + 0.25 ms afterwards, without a measurement. Beside stalled workers, the p99 was 0.8 and 1.4 times.

| Failed | Result |
|---|---|
| ZGC for the nodes; a young generation of fixed size | 82% and 85% of capacity against 75%, within the spread of single runs. Collections touched only 3 to 10% of the tasks at half of capacity. |
| A wait of 50 ms for every overloaded queue | Young collections fell from about 22 to 14 ms, but the model refused light queues. Only an isolated queue has it. |
| Taking the lowest of the probes as the base | With a round trip of 3 to 25 ms, the target became unreachable, and a load of 70% of capacity stayed isolated for 14 s. |
| A probe that leaves 16 enqueues running | The model's p99 beside a flood was 2.2 to 2.9 times on all ten seeds; with one, at most twice on all sixteen. |
| Half of the maximum limit after the base has risen | It overloaded a store with little capacity, on half of the seeds. |
| Counting a backlog until it is gone | No gain with few slots. |

## Reaching 80%

The owners' threads were 93% busy and completed about 93% of capacity, so most of the loss was in the first 2 s. The normal target fell from
2.5 × base + 40 ms to + 20 ms. In the only comparison, which also changed the overloaded target and the store's options, the onset's p50 was
40 ms instead of 76 and 92, and 87% was delivered instead of 78 and 73%. The final settings delivered 88 and 81%.

The model's tests had passed by their seed: a load of 70% of capacity was still refused 20 s after a cold start on 7 of 10 seeds. Waiting
enqueues started together and ended together, so the store idled during their round trips. Pacing their starts alone brought that to 0
of 10. With all changes, three of the model's 16 checked cases still fail on about one seed in ten, so its load now has random numbers
of its own. One case measured 3 s of a cycle of 1.1 s, and now measures 6 s against the same rate.

## Unary calls above capacity

Offered 40,000 tasks/s, HTTP completed 16,000, against 23,900 of 25,000. An iteration of a client thread serves every connection with input, and
producers had 1,536. Completions then took 53 ms, and nine workers that lease 100 tasks per call of that length complete 17,000 tasks/s.
A thread now starts 16 unary enqueues per iteration. On an idle VM with JVMs that were still warming up, completions took 13 ms and 21,700
tasks/s were completed. A refusal still passes through the HTTP server, so producers with thousands of connections each were not tried.
