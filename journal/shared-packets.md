# Tasks that share a packet

## Problem

On `peak` at 100,000 tasks/s, the gateway threads took 39.6 µs per task, of which 16.4 in the kernel. Ten workers share a connection there, but nearly each hand-out and each completion had its own packet:

| Share of the gateway threads | |
|---|---|
| Sending hand-outs and responses | 20% |
| `recvfrom`, of which 8% is the acknowledgment that it sends | 14% |
| Heartbeats, which left after the connection's next read or from a timer | 8% |
| Netty's HTTP/2 codec and pipeline, on objects that are not in the cache | About 15% |
| Checks of idle streams, and their timers | 4% |

**Wrong guess:** that the flushes after reads were window updates or pings. They were the heartbeats that waited for another stream's frame.

## Options

The counts are from the model in `SharedConnectionTest`: one gateway with 3,320 workers of 20 pools on 332 connections, 16,700 tasks/s, and an iteration every 2 ms.

| Option | Hand-out packets per task | Reads per completion | Verdict |
|---|---|---|---|
| One write and flush per connection and iteration, with its heartbeats aligned | 0.75 | 0.89 | Kept. By itself it saves little, because an owner gave each task to another pull. |
| Longer turns for each pull | At least 0.69 at 1 ms and 0.44 at 4 ms, in a separate trial | | Not kept: each pool still takes a packet per iteration. |
| **All pools prefer the same connections** | 0.20 | 0.70 | Kept |
| Choosing the connection at the owner only | | | Not built. An owner holds the credits of a tenth of a pool's workers, so two pools rarely have a connection in common. |
| A position that sweeps over the connections with the clock | | | Not built. It stays aligned only while its speed matches the load. |
| Reading workers' sockets less often | | | Not built. 7% of the tasks wait for a completion, so it would add to the p99. |
| io_uring | | | Not built. `epoll_pwait2` was 1% of a paced thread, and the TCP stack would remain. |

## Choice

Whichever pool first takes a connection makes it *recent*, and the others follow it (`RecentConnections`). That happens twice: when a gateway grants credits to an owner, and when the owner uses them.
Only prefetch pulls of at most 64 credits, at the gateway's own broker and on a connection with several sessions take part, so a worker with its own connection is served as before.

**The cost is an uneven load over short times.** Such a worker can get a task for each free slot within 40 ms while others are idle. Its turn comes after 0.5 to 1.5 times the pulls of a strict rotation.
On six seeds of the model, the workers of a pool got 12 to 80 tasks in 10 s, where a strict rotation gave 32 to 64. A bound of 2 gave 6 to 94, and saved no packet. Without the two bounds, a pool would never use the workers that share no connection with a busier pool.

Completions then arrive in bursts on connections that send nothing meanwhile, and Linux acknowledges each read of such a connection at once. The acknowledgments' share rose from 8.4 to 11.4%.
The broker therefore clears `TCP_QUICKACK` at the start of a burst. The share was then 10.8% in a run with shorter iterations, so its own gain is not established.
The sockets counted 0.52 acknowledgments per packet, and no option suppresses that of every second one.

## Measurements

Single runs of a sixth of `peak` on 6 cores of a busy host, with one gateway thread and one owner thread. Other changes entered between the runs, and the times vary by a tenth, so the counts and shares say more.

| | Gateway (µs per task) | Owner | Sending, as a share of the gateway |
|---|---|---|---|
| One flush per connection, and an interval of 1.15 ms; profiled | 32.5 | 35.3 | 19% |
| With the preference for recent connections; profiled | 29.3 | 36.9 | 13% |

One pair of runs in sequence, with the same generator and 1.1 and 1.5 cores of steal. *After* also has the changes of the owner and the store.

| | Before | After |
|---|---|---|
| Gateway, and of that in the kernel (µs per task) | 37.9; 16.5 | 26.5; 10.7 |
| Packets with data to workers, per task | 0.63 | 0.19 |
| Acknowledgments to workers | 0.40 | 0.48 |
| Packets with data from workers | 1.04 | 0.95 |

**The goal of 19 µs is missed.** A third of `reference` showed no gain: its gateways took 78 µs per task at a median latency of 2.7 ms, against 68 µs before at 7.0 ms, when more steal made the batches larger.

**What stands in the way.** A completion leaves its worker when its handler ends, so it has its own packet. The gateway reads 0.7 times per task, and every second packet costs it an acknowledgment.
Those system calls are a sixth of its time, and Netty's path for a read about as much. Fewer connections would need an uneven use of the workers. On `reference`, each worker has its own connection, so a task keeps
one send, which with the client's wake-up is a third of the gateway's time.

Smaller changes, each with its earlier share of the gateway: a deferred response to a completion is an ID instead of a buffer (2%), an idle session's check skips its writer (2%), a flush skips the flow controller
while nothing is queued (2%), a whole frame needs no array and no parser (2%, and about 1 kB), and a session's credits change a set only when they become or cease to be 0 (2%).
