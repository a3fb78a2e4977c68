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

## Choice

200 µs for every loop with a burst of 16 iterations, so that a lightly loaded node adds no delay; 4 writes in flight; a log entry
every 700 µs; the parallel collector; one client thread per two cores of a node's share. It favors latency, the first target.

## Not tried

- Running the gateway on the client threads. It talks to the owner only through links, so this is possible without locks. It would
  remove two hand-offs from each forwarded request and about half of the core thread's work.
- Routing from the SDK to the owner, which would remove the forwarding of two thirds of all messages.
- A filter of task keys at the owner, to skip the read. It would have to hold a week of keys to have no false negatives.
- MicroRaft, which cannot stream snapshots.
