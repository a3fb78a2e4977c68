# A gateway on each client thread

## Problem

A broker had one core thread for both of its roles, gateway and owner. That thread was 72-82% busy on `reference` and set the
tail (p99 9.4 to 11.5 ms), and it ended `peer` at 100,000 tasks/s. A forwarded request visited three threads on its way in: a client
thread, its own broker's core, and the owner's core.

## Options

| Option | Verdict |
|---|---|
| One gateway on a thread of its own | Not built. It keeps the number of links, but adds a hand-off to local requests and removes none. |
| One gateway on the first client thread | Not built. On `reference` that thread would be as busy as the core was. |
| A whole broker per thread | Not built. It multiplies the store's connections and requests, and one partition's owner would share its thread with sockets. Running more brokers has the same effect. |
| Routing from the SDK to the owner | Not built. By the profile it would save a third of a client thread and 14% of the core thread on `peer`, but workers cannot connect to every broker, and every SDK would need the placement. |
| **A gateway on each client thread** | Chosen. The gateway already reached its own broker's shards only through a link. |

To an owner, the gateways of one broker are like those of different brokers. Three things are still per broker:

- **A poll's `requestId`.** Its retry may come on any connection, so the poll runs on the gateway that the ID's hash selects.
- **A resumed session** must close its old stream. Each owner passes the news to its own broker's gateways.
- **The membership view.** The core sends each gateway an immutable snapshot.

The price is one link per gateway and owner, which is why a broker has at most 4 client threads by default. The simulation
gives each broker one or two gateways, and delays every hand-off between threads.

## Measurements

An idle 32-vCPU VM, JDK 25, one run each with 20-25 s of warm-up and 8-35 s measured.

| | Before | After |
|---|---|---|
| `reference`, p50 / p99 (ms) | 3.9 / 8.0 | 3.5 / 7-8 |
| `reference`, core threads busy | 77% | 67% |
| `reference`, server CPU per task (µs) | 240 | About 255 |
| `peer` at 30,000/s, p50 / p99 (ms) | 3.2 / 8.4 | 2.9 / 5-7 |
| `peer` offered 100,000/s after a warm-up at 45,000/s | 92,000/s, falling behind | 105,000/s, catching up |

**Wrong guess:** that the core thread would lose half of its work. It lost an eighth, because a thread with less to do iterates more
often, on smaller batches. The gain is in the hand-offs, and in what the thread can carry when batches are large.

## What the owner's thread still costs

It takes 19-23 µs per task at high rates, so a broker owns at most about 45,000 tasks/s. The same code in a loop without sockets
takes about 8 µs, and up to 1.8 times that while other threads run on the machine, presumably on the same physical core. Sockets add a
quarter. No method has more than 9% of the profile, and the largest entries are first touches of objects from the previous store round
trip. These attempts on that loop (10.6 µs for both roles, at the 2nd percentile of 20 ms windows) stayed within its noise of about 5%:

| Attempt | µs per task | Kept |
|---|---|---|
| No `volatile` in the generated protobuf classes | 11.6 | No |
| Less inlining | 11.6 | No |
| A longer allocation prefetch | 12.2 | No |
| Compact object headers (8% less allocation) | 10.7 | No |
| Task history as encoded bytes, and headers without a map field | 10.2-12.4, against 10.5-11.8 | No |
| Reading the clocks once per event | 10.3 | Yes: it also makes time behave as in the simulation |

A large gain would need rows and peer frames without protobuf objects, which means hand-written codecs for about ten messages.
That turned out to be wrong; see [owner-cost.md](owner-cost.md).

## Other runs with gateway threads

These precede the admission control at the owner and the faster [commit path](commit-path.md). One run each, on the idle VM.

| Load | Result |
|---|---|
| `reference` on JDK 17 | p50 3.6, p99 8.5, p99.9 14.2 ms |
| `reference` with 3% store timeouts, about 150 per second | p50 3.3, p99 7.9 ms |
| `peer`, 12 partitions per queue | 115,000/s with a p99 of 75 ms; offered 135,000/s, it completed 99,000/s |
| One hot key | 616 tasks/s at 600 offered, p99 4.5 ms |
| One partition | 45,000/s with a p99 of 9.4 ms and the core thread 88% busy; it fell behind at 60,000/s. A later run on a contended host did not carry 25,000/s. |
| `bin/failover-benchmark` | Longest waits: leader killed 0.24 s, paused 1.3 s; broker killed 0.50 s, paused 3.0 s |

Hand-outs and forwarded requests now leave a gateway before its other frames, heartbeats are spread over their interval, and the SDKs
leave a silent broker after 1.25 s instead of 1.5 s. These were not measured alone, and the wait after a broker's pause did not improve.
