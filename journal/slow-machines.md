# Leaving a slow machine

## Problem

In 0.3.0, one of three machines that sent 100 ms late raised the whole cluster's p50 from 15 to 408 ms, and a broker without CPU kept its shards until tasks waited 27 s.
Failure detection saw only silence, and load balancing counted only requests. A p99 needs the machine's share of the tasks below 1%, so its work must leave completely.

All cluster figures below are single runs on a shared 32-core machine with a load average of 55 to 98.

## What to measure

Only the chosen options were built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| The latency of real requests, or pings on their links | Includes queueing, so a busy machine looks slow. A drained machine has no requests, so it always looks recovered. |
| Peers publish their round trips in the membership view | Each change is a view for all brokers, and store nodes are not in the view. |
| The lag of the event loop | Does not separate busy from starved. |
| The kernel's run-queue time | Exact, but only on Linux, and blind to steal. |
| **Probes on a separate thread and connection; each process judges itself** | Chosen. One class serves brokers and store nodes. A view changes only with a verdict. |
| **The loop's lag minus the CPU time that it used meanwhile** | Chosen for the CPU. |

- Probes are stop-and-wait. With a second one in flight, TCP repairs a loss early, and it looks like jitter.
- A loss is counted in the ticks of both ends. Otherwise two pausing peers would make the only healthy node look lossy.
- A node's delay is that to its nearest peer. A broker replaces distant and slow peers, so it finds a near one if one exists.
- A delay relative to each link's own history would never drain a distant region, but would miss a machine that is slow from its start. It is used [only between zones](regions.md#distance-or-slowness).

## What to move

`go_away` was the obvious way to move streams, but the SDKs never use a stream that starts with it, so a client that reaches only the slow broker would have had an outage.
`ServerFrame.slow` is advice instead. For a similar reason a drained broker stays ready: a rolling restart would wait for it forever.

Brokers keep their claimed groups during a drain, so the drained group's shards divide evenly (492 and 532 of 1,024), and half of them have a remote leader.
Following the substitute leader would give one machine two thirds of the load.

## What failed

| Attempt | Result | Change |
|---|---|---|
| Peers report their long-term loss rate | When 5% loss began on all 24 modelled machines, 40 of 40 seeds drained some. With the recent count too, 2 of 3 seeds did, on 12 machines. | Peers report their second-worst link, and the worst peer counts: 0 of 50. |
| Replace one distant peer per period | 1 of 40 seeds drained a broker in three regions 40 ms apart. | Two per period, and a near peer counts at once: 0 of 50. |
| A node's own wait for a CPU is part of its round trip | 8 ms of distance and 4 ms of waiting drained it in 2 of 25 seeds. | Subtracted: 0 of 50. |
| Only probes tell a drained broker that another waits | With nine brokers, or one that was slow only through its store node, recovered brokers stayed drained for their full 30 s while the slow ones kept their shards. | It reads that from the placement. |
| A probe every 20 ms, always | 1.6 to 2.0% of a core per process with two peers, which hundreds of brokers on a few machines cannot afford. | 40 or 100 ms until the first loss: 1.2% with two peers, 1.3% with four. |
| A drained node's load test reports the wait per 2 ms of CPU time | One machine had not returned 60 s after its fault. The cause was not logged, and a second run returned after 31 s. The likely cause is that the test demanded a quarter of a core on an oversubscribed machine. | The wait per 1 ms, and a log line for each interrupted recovery. |

A wrong guess: 20 busy loops on a node's CPU were expected to give waits of about 60 ms. At 1,000 tasks/s they gave 11 to 48 ms, because the scheduler favors threads that mostly sleep.
The limit of 10 ms is therefore not generous, and a milder starvation goes undetected. It was not lowered, because the limit also protects a small machine that is merely busy.

A leader with 50 ms fsyncs did not raise the p99 even before its drain, because the two followers commit without it.

## Results

Three hosts 1 ms apart, 1,000 tasks/s on 60 queues, with probes every 20 ms. The healthy p99 of a second was mostly 8 to 25 ms.

| Fault | Verdict of the first and second node | p99 of its first six seconds (ms) |
|---|---|---|
| 20 ms of delay | 2.1 s, 2.4 s | 64, 68, 569, 750, 69, 32 |
| 5% loss | 2.2 s, 2.7 s | 182, 17, 132, 14, 16, 14 |
| 50 ms fsyncs | 2.2 s | 12, 11, 31, 12, 10, 9 |
| 20 busy loops | 2.4 s, 2.7 s | 183, 206, 112, 530, 43, 62 |

None of the 259,162 tasks had a second attempt. The move itself is the worst part: a third of the shards load at once.
Two cold clusters under overload, with waits of up to 7 and 15 s, drained no healthy node.

## Saturated nodes counted as slow

Two of three cold starts of commit 366d5e7 into 60,000 tasks/s on three machines collapsed, without an injected fault.

| Nodes that counted as slow | Reasons | Afterwards |
|---|---|---|
| Two brokers in turn | `cpu_starvation`: 162 ms against 17, and 27 against 7 | Two brokers owned all shards; a p99 of 12 s |
| Two store nodes, three times in all | `network_delay`: 34 ms against 13, and 49 against 11; `packet_loss` | Completions fell from about 63,000 to 41,500 tasks/s, and 47,954 enqueues failed |

The wrong guess was that an overload slows all machines about equally. Near a limit, a few percent more load give several times the queueing delay. The comparison was right: that
node was slower. What was missing is whether the others can take its work.

| Option | Why, or why not |
|---|---|
| Larger factors | One ratio was 9.5, and 20 ms of real delay gives only 5. Not built. |
| The peers' CPU utilization | Batching hides the limit: a machine used 4.2 of 8 cores at 5,000 tasks/s and 5.3 at 20,000. The network saturated first. |
| Refusals by admission control | Store nodes have none. Not built. |
| **The peers' queueing delay: their wait for a CPU, plus the median minus the minimum round trip** | Chosen, with a limit of 5 ms. It was about 1 ms at 10,000 tasks/s, 2 to 6 ms at a steady 60,000, and 6 to 20 ms during the cold start's backlog. |
| **Revert a drain that saturates the peers, if the node is healthy without load** | Chosen too, because no measurement before a drain predicts the peers' capacity. |

A starved node must leave even then. It is recognized by its CPU time: a saturated node uses at least as much as its peers, and a starved one a fraction.

The first version drained 14 of 36 modelled machines in an overload. A broker replaces peers that look slow, so each ended up comparing itself with the few idle ones, and then with
the drained ones. It now keeps saturated peers, drops drained ones first, and while it waits for capacity renews its peers in order of age. At most 3 of 36 drained in 30 seeds.

With this change, three cold starts into 60,000 tasks/s and one into 75,000 drained no node, and no enqueue of the first three failed. They still had waits of 19 s or more in three of the four, so
draining was not the only cause of the slow recovery. One later run, with a shared group at 60,000 tasks/s, drained a broker with 25 ms of waiting against 2 ms while the cluster was behind, and
completions halved for 2 s. Its peers did not count as saturated. The gateways' threads and the second owner's are not measured, which is the likely gap.

## Clients without the SDK

A broker cannot tell an HTTP client where to go: SQS clients and gRPC do not follow redirects, and the advertised address may be unreachable. It closes the connection after a response
instead, as it does when it stops, and a load balancer selects again. Closing only connections older than 1 s bounds the cost for a client that has no other broker.
