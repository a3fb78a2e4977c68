# The cost of the Java SDK and the load generator

## Problem

The SDK and the generator together took 44 µs per task on `peer` with 1,000,000 keys at 80,000 tasks/s, and sent 0.6 to 0.8 packets per task.
At that cost 20 cores cannot offer 600,000 tasks/s. The target is 15 µs.

All figures are single runs with async-profiler on a 32-vCPU VM that other builds shared, with a load average of 25 to 120. They are indications.

| Part | Before, 80,000/s (µs) | After, 55,000/s (µs) |
|---|---|---|
| Netty's selector loop, without reading and tasks | 12.9 | 1.0 |
| Writing packets | 6.3 | 3.1 |
| The generator's sending threads, with their wake-ups of the event loops | 4.6 | 1.9 |
| Building frames | 2.9 | 2.6 |
| Accepting calls on the event loop | 2.6 | 1.8 |
| Decoding and handling frames, with the checker | 7.7 | 7.8 |
| **All threads** | **44.2** | **23.7** |
| Packets from the clients per task | 0.63 | 0.22 |

The second column is at a lower rate, where a packet's cost is shared by fewer tasks. It precedes the changes to the hashes.
With all changes, a run at 80,000/s took **17.5 and 19.8 µs** in its two windows, against 45 to 59 µs in the three of the first run, and sent 0.11 to 0.20 packets per task.
That run also had newer brokers. The generator has not been run at 600,000 tasks/s.

## Changes

- **The event loops busy-waited.** Netty's NIO handler rounds its timeout to the nearest millisecond, and polls without blocking when that is 0. Each timer
  therefore cost up to 0.5 ms of CPU, and each connection has eight timers a second. `selectNow` alone took 5.7 µs per task. `ClientEventLoop` now blocks for at least 1 ms.
  In its test, 50 timers took 5,325 iterations without this, and take at most 500. The native epoll transport has exact timers, but exists only on Linux.
- **From 8,000 calls/s on, a client polls its inbox each millisecond** instead of being woken for each call. This is the change that reduces packets and wake-ups.
  The threshold is above the 5,000 calls/s of each producer of `reference` and `peer`, so their latency does not pay for it.
- **Above 50,000 tasks/s the generator sleeps for at least 200 µs.** The schedule is unchanged, so the delay counts as send lag and as latency.
- **`TaskRequest` builds its message once.** The two copies allocated about 1 kB of the 9.7 kB per task.
- **Latencies are recorded per thread.** This gained nothing at 55,000/s (0.6 µs before and after). It removes the counters that all threads wrote for each task.
- **Hashes.** The checker's keys of one stripe shared their low bits, which made tree bins. The generated `equals` and `hashCode` of two records took 1.2 µs. Neither fix has been timed alone.

## What failed

- **Wrong guess:** that grpc-java's cost per message was second to the packets. It is under 1 µs; the selector loop was the largest cost.
- Each change was to be timed alone, but the cluster fell behind in six of nine runs, with the old and the new SDK, because the machine had no free CPU.
  The table attributes the gains by stack frames instead.

## What remains

- The per-task work is about 15 µs, spread over many methods that first touch an object which another thread wrote.
  The checker's records pass through three threads. Protobuf's builders for `Request` and `Response` allocate 1.2 kB per task.
- A worker answers each pushed frame with a frame of its own.
- Under overload, `RetryingCaller` spent about 9 µs per offered task on its retries, most of it in the sorted set of refused calls.
