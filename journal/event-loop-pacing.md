# Where the time goes, and pacing the event loops

All runs: 3 brokers and 3 replicas on an otherwise idle 32-vCPU AMD EPYC VM, JDK 25, one run each with 14-25 s of warm-up and
6-15 s measured. `peer` had its servers on 12 cores. Differences under about 1 ms of p99 are within the variation between runs.

## Roofline

| Per task | Count | Cost on this machine |
|---|---|---|
| fsyncs before the hand-out | 1, shared by a log entry | 0.4 ms |
| Store round trips before the hand-out | 1 read, 1 commit | commit of an empty state machine: 1.2 ms at the median, with pacing |
| Broker hops | 0 or 2 | |
| Thread hand-offs before the hand-out | 2 in the broker, about 5 in the Raft library | |
| Deciding, encoding and forwarding, in a loop without sockets (60 tasks per iteration) | | 15-20 µs and 17 kB allocated |

So the floor is about 2 ms of latency and, for the core threads, 15-20 µs. The first measurement was 3.9 ms and 78 µs: a core
thread iterated for every two or three messages, and each iteration paid for a wake-up, several system calls and cold caches.
In this VM a wake-up alone costs tens of microseconds (`finish_task_switch` was a quarter of a client thread's samples).

## Options, on `peer` at 30,000 tasks/s

| Change | p50 / p99 (ms) | Server CPU (µs per task) |
|---|---|---|
| Start: ZGC, 3 client threads, 2 writes in flight | 3.9 / 8.7 | 212 |
| Loops paced at 250 µs, 4 writes in flight | 4.0 / 8.5 | 208 |
| Core 400 µs, client 200 µs, store 150 µs | 4.2 / 8.6 | 190 |
| 250 µs with the parallel collector and huge pages | 3.7 / 6.9 | 191 |
| Parallel collector, 1 client thread, no pacing | 3.1 / 7.9 | 187 |
| The same, paced at 500 µs (store 200 µs) | 4.7 / 9.3 | 137 |
| The same, with a 24 MiB young generation | 4.9 / 11.4 | 136 |

- **Wrong guess:** that pacing at 250 µs would halve the CPU. With three client threads it gained nothing, because parking is a
  wake-up too, and a paced loop that then finds nothing sleeps a second time. Fewer threads had to come first.
- **Wrong guess:** that a young generation inside the cache would remove the misses after each allocation. CPU did not change.
- Pacing trades latency for CPU at about 1.6 ms for 50 µs. No setting meets both the latency and the CPU target.

## Options, on `reference`

| Change | p50 / p99 (ms) | Core threads' utilization |
|---|---|---|
| Start, JDK 17, ZGC | 6.3 / 20.4 | 90% |
| JDK 25, ZGC, 250 µs, 4 writes in flight | 4.4 / 10.3 | 90% |
| ZGC, no pacing, 2 client threads, a log entry every 500 µs | 3.9 / 11.8 | 95% |
| ZGC, 150 µs, 6 writes in flight, an entry every 700 µs | 4.0 / 13.4 | 95% |
| The same with the parallel collector | 3.1 / 8.6 | 89% |

The tail follows the core threads' utilization, not the store timeouts. A profile also showed tree bins in a hash map: the queue
IDs of one shard differ by multiples of 1,024, so they all shared a bucket (3% of the core thread). They are now multiplied by an
odd constant first.

The first choice was 200 µs for every loop, 4 writes in flight, a log entry every 700 µs, the parallel collector, and one client
thread per two cores of a node's share.

## After the gateways moved to the client threads

One run of `peer` at 30,000 tasks/s, in which the settings changed every 5 s. The p99 is the range of four single seconds.

| Paced loops | Entry interval (µs) | p50 / p99 (ms) | Commit at the broker (ms) | Server cores |
|---|---|---|---|---|
| All, 200 µs (first and last) | 700 | 2.99, 2.85 / 4.5-8.3 | 1.62, 1.55 | 5.1, 4.9 |
| All, 100 µs | 700 | 2.51 / 4.2-6.2 | 1.36 | 5.5 |
| All, 500 µs | 1,000 | 4.54 / 6.9-8.4 | 2.24 | 3.5 |
| **Only the core, 200 µs** | 700 | 2.54 / 4.2-5.1 | 1.39 | 5.2 |
| None | 700 | 2.56 / 4.7-7.2 | 1.40 | 5.9 |
| None | 400 | 2.18 / 5.0-6.2 | 1.16 | 6.2 |
| None | 0 | 2.17 / 4.8-7.9 | 1.18 | 6.6 |
| None, and every loop polls for 300 µs before it sleeps | 700 | 2.10 / 4.2-8.4 | 1.19 | 9.3 |
| None, with 1 read and 2 writes in flight | 700 | 2.74 / 4.2-5.7 | 1.36 | 5.4 |

- Pacing the core alone costs no measurable latency and saves as much CPU as pacing everything, because the gateways and the store
  wake up mostly for the core's output.
- Polling buys 0.45 ms at the median for half again as much CPU, and nothing at p99. It was not kept.
- Even 500 µs everywhere leaves 117 µs per task, so no setting reaches half of PostgreSQL's CPU. Latency is the first target.

## Choice

Only the core's loop is paced, at 200 µs with a burst of 16 iterations, so that a lightly loaded broker adds no delay.
An interval of 100 µs [lowered the median in slices of a few seconds](commit-path.md#smaller-changes), and was undone after runs of 60 s.
There it kept the core threads 82% busy instead of 73%, and `reference` had a p99 of 8.5, 10.5, 15.2 and 9.3 ms, against 8.6, 7.6 and 9.6 ms
with 200 µs on another VM. `peer` had 1.8 / 4.0 ms against 1.9 / 3.8 ms, and 22 µs more CPU per task. **Wrong guess:** that short slices predict a
p99. A few slow seconds per minute set it.

## Not tried

- A filter of task keys at the owner, to skip the read (0.3 ms). It would have to hold a week of keys to have no false negatives, so it
  would speed up a benchmark and not a production cluster.
- A broker and a replica in one process. Only a third of the brokers' requests would stay within it.

## Pacing by load

Above 100,000 tasks/s, CPU is the limit rather than latency, and an iteration still carried only a few requests. `LoadPacing` therefore gives a thread an interval
that grows from 0 at 30,000 requests per second to 1.5 ms at 100,000. Single runs of `peer-wide` at 260,000 tasks/s on 12 cores, with steps of a few seconds on
hosts that differed:

| Variant | Brokers' CPU per task (µs) |
|---|---|
| No pacing by load | 21.0 |
| **Pacing by load** | About 18 |
| With a young generation of 48 MiB | 19.2 |
| With compact object headers | 17.8 |
| **With one client thread per broker instead of two** | 16.6; at 140,000 tasks/s, 22.3 instead of 32 |

So a broker has fewer client threads than before. Three store groups instead of one cost about 6 µs more per task, and two groups loaded three brokers unevenly.

## Pacing at the rates of `peak`

A thread has 33,000 requests per second there at 100,000 tasks/s, so its interval came only from the queueing of store writes. Whenever another change shortened that queue, the loops iterated more often and spent the gain.
Single runs of a sixth of `peak` on 6 cores of a busy host, with a fixed lower bound:

| Interval (ms) | Gateway; owner; store (µs per task) | Dispatch p50; p99 (ms) | Cores of steal |
|---|---|---|---|
| 1.15 | 28.5; 31.5; 68 | 10; 73 | 2.0 |
| **2** | 26.3; 28.5; 59 | 10; 28 | 0.5 |
| 4 | 24.5; 28.1; 60 | 18; 51 | 2.1 |

The interval now rises from 0 at 24,000 requests per second to 2 ms at 32,000, and further only from 120,000 on. The threads of `reference` and of `peer` stay below that range.
**The cost** is latency from 24,000 to 120,000 requests per thread and second. It was not measured; a task passes four paced steps, which suggests up to 4 ms at the median. Callers that wait for each answer need more concurrency to exceed that rate.

On a third of `reference`, a gateway thread iterated every 430 µs without pacing, so only an interval that its p99 cannot afford would save anything.
