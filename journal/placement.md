# Placement

## Problem

Placement was rendezvous hashing over the members' names. That had three faults:

- It counted shards, not load. The 24 partitions of `peer` fall unevenly on three brokers, and the busiest core thread sets the limit.
- A join or a stop moved a third of a small cluster's shards at once. They all stalled until the last had loaded, and a joining broker
  met its full load with a cold JVM.
- A broker that reached the store but not some gateways kept its shards, and those gateways' requests failed.

## Options

These were compared by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| A low-discrepancy hash, so that consecutive shards land evenly | Equal arcs move a quarter or more of all shards at each join, and it still ignores load. |
| Every broker publishes its shards' loads, and all run one greedy algorithm | The input changes every second, and each move changes who publishes it. |
| One broker collects the loads and publishes a table | The table needs a durable home, or it disappears with that broker. |
| **Each broker publishes its own decisions with its heartbeats** | Chosen. Placement stays a function of the view, and nothing is stored. |

## Design

A member has a `PlacementState`, which the store treats as opaque text.

- **Load** is requests per second, republished after a change of 3% and of 300/s. So an idle or steady cluster makes no views.
- **Transfers.** A broker above 3,000 requests/s and 8% over the mean for three seconds transfers the shards that best halve the gap to
  one other broker. It assumes the highest load that the target's published figure allows: with the figure itself, a shard that is hotter
  than a whole broker's share would move forever. The transfers end with the process, so a restart costs a few seconds of imbalance.
- **Steps.** While any broker is busy, a joining broker takes one sixteenth of its share every 300 ms, and a stopping one gives up as
  much every 100 ms. Larger clusters take larger steps, and from 64 brokers on, one.
- **Broken links.** A gateway reports a member that has been silent for 3 s. Placement excludes a greedy vertex cover of the reports, up
  to half of the brokers. An excluded broker that itself reports a remaining one sends its streams away. Relaying requests through a
  third broker would keep the shards in place, but needs a second path for pulls and notices.

## Measurements

One of three brokers was stopped and started under 30,000 tasks/s, on an otherwise idle 32-vCPU VM with JDK 25. Each cell is the highest
dispatch latency of any task, and the highest p99 of any second, in ms. One run each.

| Workload | Version | Stop | Join |
|---|---|---|---|
| `peer` | All shards at once (5ec4f76) | 270, 123 | 730, 616 |
| | Steps | 95, 34 | 206, 32 |
| | Steps and a [warm-up](warm-up.md) | 75, 29 | 30, 11 |
| `reference` | All shards at once | 1,645, 1,286 | 2,398, 1,916 |
| | Steps | 1,469, 1,030 | 484, 79 |
| | Steps and a warm-up | 961, 722 | 121, 36 |

Steps did little for a stop under `reference`, so the shards were not its cause. The likely cause is the broker's 2,000 workers: all
reconnected at once, and each owner searched its leases for them every 10 ms. A stopping broker now sends its streams away over up to 5 s.
That was measured only on separate machines whose network was near its limit, where the slowest task of a stop still took 1.8 s.

The transfers were measured by themselves with `peer` at 42,000 tasks/s, on four clusters of three separate machines, two of them with a build that never transfers.

| | Tasks/s of the three brokers | Busiest, over the mean | p50, p99 in ms |
|---|---|---|---|
| With transfers | 14,700, 13,900, 13,400 | 5% | 17, 71 |
| | 14,200, 14,000, 13,800 | 1% | 24, 51 |
| Without | 19,100, 16,000, 6,900 | 36% | 25, 56 |
| | 16,400, 12,300, 10,400 | 25% | Fell behind, on machines that were slow in other runs too |

So they even out the load, which should raise the highest rate by about a quarter. Below that rate, no gain in latency showed.

## Threads of one index

A shard's owner thread follows from its number. Balancing only the brokers' totals could give a broker's busy shards all to one thread, so placement now balances
the shards of each thread index across the brokers. The gain was not measured by itself.
